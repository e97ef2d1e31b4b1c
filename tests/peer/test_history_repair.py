"""Machines that lose their disks one at a time lose no old rows of the history."""

import asyncio

from evoring.peer.ports import History
from evoring.proving.faults import Kill, Leave, Retire
from evoring.proving.workload import Shape
from tests.peer.fixtures.history_copies import SMALL, disks  # noqa: F401
from tests.peer.fixtures.recover import insist
from tests.peer.watched import calm, evolving, watch

SHAPE = Shape(cost_s=0.3, weights_bytes=100)


def run_with(script, peers, faults, duration_s):
    tasks = []

    def look(stage, machines):
        tasks.extend([] if tasks else [stage.loop.create_task(script(machines))])

    watch(calm(peers, SMALL, workload=SHAPE, warm_up=0, duration_s=duration_s, faults=faults), look)
    tasks[0].result()


def copies(disks, machines, names):  # noqa: F811
    held = [disks.get(node.ctx.history, {}) for node in evolving(machines).values()]
    return {sum(name in files for files in held) for name in names}


def files_now(disks):  # noqa: F811
    return {name for files in disks.values() for name in files}


def test_status_says_that_no_copy_is_missing_only_once_a_wiped_peer_has_its_files_again(disks):  # noqa: F811
    async def script(machines):
        await asyncio.sleep(24)
        old = files_now(disks)
        await asyncio.sleep(20)  # it has been back for 4 s
        while (await insist(machines[0], "status")).missing_copies:
            await asyncio.sleep(0.5)
        assert len(old) > 20 and min(copies(disks, machines, old)) >= 2

    run_with(script, 4, (Kill(at_s=40, for_s=1, victims=(1,), disk="empty"),), 70)


def test_the_files_of_a_machine_that_stays_down_get_another_copy(disks):  # noqa: F811
    async def script(machines):
        await asyncio.sleep(24)
        old = files_now(disks)
        await asyncio.sleep(55)
        assert len(old) > 20 and copies(disks, machines, old) == {2}

    run_with(script, 5, (Leave(at_s=40, victims=(1,)), Retire(at_s=85, victims=(1,))), 90)


def test_damage_within_one_copy_is_mended_though_nothing_moves(disks, monkeypatch):  # noqa: F811
    name, keep, damaged = "0-0.rows", History.keep, []

    async def read_back(history, name):
        return len(disks[history][name].partition(b"?")[0])

    async def mending(history, name, offset, content):
        if content and b"?" in (held := disks.get(history, {}).get(name, b"")):
            disks[history][name] = held[:offset]
        return await keep(history, name, offset, content)

    async def script(machines):
        await asyncio.sleep(30)
        damaged.append(next(files for files in disks.values() if name in files))
        damaged[0][name] = b"xxxx?xxxxx"
        await asyncio.sleep(50)
        assert damaged[0][name] == 10 * b"x"

    monkeypatch.setattr(History, "read_back", read_back)
    monkeypatch.setattr(History, "keep", mending)
    run_with(script, 3, (), 85)
