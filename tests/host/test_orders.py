"""Orders of many children, on real workers: each job has one outcome, whatever happens between two of them."""

import asyncio
import os
import random
import signal
import subprocess
import sys
import time
from collections import Counter

import msgspec
import pytest

from evoring import Result
from evoring.evaluate.problem import copier
from evoring.evaluate.protocol import CALLED, NEXT_LOOK, Hash
from evoring.evaluate.workers import pool as pool_module
from evoring.evaluate.workers import rows, slot
from evoring.evaluate.workers.spool import Spool
from evoring.model.candidate import structure_id
from evoring.model.record import seal
from evoring.peer.orders import WITHDRAWN, Breed, Failed
from tests.host.fixtures.evaluator import PID, a_pool, collect, job, parent
from tests.host.fixtures.orders import logged, order
from tests.host.support import HERE, on_uvloop, until, wait_for


async def outcomes(pool, count):
    """By job: a fitness, a structure or an error."""
    found = {}
    async with asyncio.timeout(60):
        while len(found) < count:
            for each in await pool.outputs():
                values = [each.error] if isinstance(each, Failed) else getattr(each, "fitness", None) or each.structures
                jobs = range(each.job, each.job + len(values))
                assert found.keys().isdisjoint(jobs), "a second outcome"
                found.update(zip(jobs, values, strict=True))
    return found


def times_run(tmp_path):
    return Counter(map(int, (tmp_path / "log").read_text().split()))


@on_uvloop
async def test_results_come_as_columns_and_only_those_at_their_bars_are_sealed(tmp_path):
    codes = [f"Result({n}, parents[-1].weights[:2], {{'n': {n}}} if {n % 2} else {{}})" for n in range(4)]
    with a_pool(tmp_path) as pool:
        pool.submit([order(10, codes, bar=2, parents=[(parent(9),) * (n % 2) + (parent(n),) for n in range(4)])])
        outputs = []
        while sum(len(each.jobs) for each in outputs) < 4:
            outputs += await pool.outputs()
    assert [fitness for each in outputs for fitness in each.fitness] == [0, 1, 2, 3]
    assert {each.job + at: one for each in outputs for at, one in each.metrics.items()} == {11: {"n": 1}, 13: {"n": 3}}
    kept = {each.job + at: record.open().weights for each in outputs for at, record in each.kept.items()}
    assert kept == {12: b"\2\2", 13: b"\3\3"}


@on_uvloop
async def test_small_and_large_results_keep_their_turn_through_many_laps_of_the_ring(tmp_path):
    sizes = random.Random(1).choices([0, 900, rows.LARGEST_BYTES - 300, rows.RING_BYTES], [50, 20, 5, 1], k=3000)
    codes, found = [f"Result({n}, bytes([{n % 256}]) * {size})" for n, size in enumerate(sizes)], []
    with a_pool(tmp_path) as pool:
        pool.submit([order(at, codes[at : at + 10]) for at in range(0, 3000, 10)])
        while len(found) < 3000:
            found += [(each.job + at, one) for each in await pool.outputs() for at, one in each.kept.items()]
    assert {at: one.open().weights for at, one in found} == {n: bytes([n % 256]) * size for n, size in enumerate(sizes)}
    assert len(found) == 3000


@pytest.mark.parametrize("ending", ["os._exit(1)", "1 / 0", "ctypes.string_at(0)", "after(600)"])
@on_uvloop
async def test_only_the_job_that_was_running_fails(tmp_path, ending):
    with a_pool(tmp_path, timeout_s=2.0 if "after" in ending else 600.0) as pool:
        pool.submit([order(0, [logged(tmp_path, n, ending if n == 3 else None) for n in range(7)])])
        found = await outcomes(pool, 7)
    assert isinstance(found.pop(3), str) and found == {n: n for n in range(7) if n != 3}
    assert times_run(tmp_path) == dict.fromkeys(range(7), 1)


@on_uvloop
async def test_a_crash_in_a_brood_fails_one_child(tmp_path):
    with a_pool(tmp_path, fragile=True) as pool:
        pool.submit([Breed(0, 1, [(), (), (parent(1),), (), ()])])
        found = await outcomes(pool, 5)
    assert "signal 6" in found.pop(2) and len({*map(bytes, found.values())}) == 4


@on_uvloop
async def test_an_error_in_a_brood_fails_one_child(tmp_path):
    lacking = seal(structure_id(0), b"{}", (), Result(0))
    with a_pool(tmp_path) as pool:
        pool.submit([Breed(0, 1, [(parent(1),), (lacking,), (parent(1),), (parent(1),)])])
        found = await outcomes(pool, 4)
    assert "KeyError" in found.pop(1) and {*found.values()} == {b'{"n":2,"weights":[1000]}'}


@on_uvloop
async def test_the_first_random_child_of_a_brood_is_the_one_that_is_given(tmp_path):
    with a_pool(tmp_path) as pool:
        pool.first_random = parent(5)
        pool.submit([Breed(0, 1, [(parent(1),), (), ()])])
        found = await outcomes(pool, 3)
    assert [found[n][:7] for n in range(3)] == [b'{"n":2,', b'{"n":5}', b'{"b":1.']


@pytest.mark.parametrize("long", ["gate('{}/a')", "os.kill(os.getpid(), 19) or Result(0)"])
@on_uvloop
async def test_nothing_waits_behind_a_long_evaluation_or_a_stopped_worker(tmp_path, long):
    with a_pool(tmp_path, workers=2) as pool:
        pool.submit([order(0, [logged(tmp_path, n, long.format(tmp_path) if n == 2 else None) for n in range(6)])])
        assert await outcomes(pool, 5) == {n: n for n in range(6) if n != 2}
        (tmp_path / "a").touch()
        for pid in pool.pids():
            os.kill(pid, signal.SIGCONT)
        assert await outcomes(pool, 1) == {2: 0}
        pool.submit([job(9, PID)])
        assert list(await outcomes(pool, 1)) == [9]
    assert times_run(tmp_path) == dict.fromkeys(range(6), 1)


@on_uvloop
async def test_children_that_turn_out_slow_are_shared_without_a_look(tmp_path, monkeypatch):
    monkeypatch.setattr(pool_module, "batch_s", lambda _: 10**6)
    with a_pool(tmp_path, workers=2) as pool:
        pool.submit([order(0, ["after(0.3)", *(f"gate('{tmp_path}/{n}')" for n in range(2))])])
        await until(lambda: len(list(tmp_path.glob("*.begun"))) == 2)


@on_uvloop
async def test_a_leader_waits_neither_for_a_look_nor_for_the_end_of_its_order(tmp_path, monkeypatch):
    monkeypatch.setattr(pool_module, "batch_s", lambda _: 10**6)
    with a_pool(tmp_path) as pool:
        await asyncio.sleep(0.3)
        pool.submit([order(0, ["Result(0)", "Result(5)", f"gate('{tmp_path}/a')"], floor=1.0)])
        assert await outcomes(pool, 2) == {0: 0, 1: 5}


@on_uvloop
async def test_workers_are_told_of_the_next_look_and_count_on_none_that_has_begun(tmp_path, monkeypatch):
    monkeypatch.setattr(pool_module, "batch_s", lambda _: 10**10)
    with a_pool(tmp_path) as pool:
        pool.submit([order(0, ["Result(5)", f"gate('{tmp_path}/a')"], floor=1.0)])
        await outcomes(pool, 1)
        await until(lambda: pool._soon is None)
        board, told = pool._queue._figures, []
        assert board[NEXT_LOOK] > time.monotonic()
        monkeypatch.setattr(slot.Slot, "look", lambda *_: told.append(board[NEXT_LOOK]))
        pool._timer.cancel()
        pool._look(0.0)
        assert told == [0.0]
        assert board[NEXT_LOOK] > time.monotonic()


@on_uvloop
async def test_the_rest_of_a_running_order_is_withdrawn(tmp_path, monkeypatch):
    monkeypatch.setattr(pool_module, "batch_s", lambda _: 10**6)
    with a_pool(tmp_path) as pool:
        pool.submit([order(0, [logged(tmp_path, n, f"gate('{tmp_path}/a')" if n == 0 else None) for n in range(3)])])
        await until((tmp_path / "a.begun").exists)
        pool.withdraw()
        (tmp_path / "a").touch()
        pool.submit([job(9, "Result(9)", urgent=True)])
        assert await outcomes(pool, 4) == {0: 0, 1: WITHDRAWN, 2: WITHDRAWN, 9: 9}
    assert times_run(tmp_path) == {0: 1}


@on_uvloop
async def test_no_job_is_both_withdrawn_and_evaluated(tmp_path):
    found, rng = {}, random.Random(1)
    with a_pool(tmp_path, workers=2) as pool:
        for first in range(0, 20_000, 200):
            pool.submit([order(at, [logged(tmp_path, n) for n in range(at, at + 100)]) for at in (first, first + 100)])
            await asyncio.sleep(rng.random() / 200)
            pool.withdraw()
            found |= await outcomes(pool, 200)
    evaluated = {n: 1 for n, outcome in found.items() if outcome != WITHDRAWN}
    assert times_run(tmp_path) == evaluated and 0 < len(evaluated) < len(found)


def after_the_spool(action):
    """It happens between this result's two writes."""
    spool = "sys.modules['evoring.evaluate.workers.spool']"
    return f"setattr({spool}, 'observer', lambda: setattr({spool}, 'observer', None) or {action})"


@pytest.mark.parametrize("size", [0, 10**6])
@on_uvloop
async def test_a_result_outlives_a_worker_that_is_killed_before_it_has_handed_it_over(tmp_path, size):
    doomed = f"{after_the_spool('os.kill(os.getpid(), 9)')} or Result(1, bytes({size}))"
    with a_pool(tmp_path) as pool:
        pool.submit([order(0, [logged(tmp_path, n, doomed if n == 1 else None) for n in range(3)])])
        assert await outcomes(pool, 3) == {0: 0, 1: 1, 2: 2}
    assert times_run(tmp_path) == {0: 1, 1: 1, 2: 1}


@on_uvloop
async def test_a_worker_that_is_stopped_between_two_writes_is_kept_and_holds_up_nothing_else(tmp_path, monkeypatch):
    stopped = f"{after_the_spool('os.kill(os.getpid(), 19)')} or Result(1)"
    with a_pool(tmp_path, workers=2) as pool:
        await until(lambda: len(pool.pids()) == 2)
        monkeypatch.setattr(slot, "HUNG_S", 0.6)
        pids = pool.pids()
        pool.submit([order(0, ["Result(0)", stopped, "Result(2)", "after(1.5, 3)"])])
        assert await outcomes(pool, 3) == {0: 0, 2: 2, 3: 3}
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        assert await outcomes(pool, 1) == {1: 1} and pool.pids() == pids


@on_uvloop
async def test_a_worker_that_stays_stopped_outside_user_code_is_replaced_and_loses_nothing(tmp_path, monkeypatch):
    monkeypatch.setattr(slot, "STOPPED_S", 0.3)
    stopped = f"{after_the_spool('os.kill(os.getpid(), 19)')} or Result(1)"
    with a_pool(tmp_path) as pool:
        pool.submit([order(0, [logged(tmp_path, n, stopped if n == 1 else None) for n in range(3)])])
        assert await outcomes(pool, 3) == {0: 0, 1: 1, 2: 2}
        os.kill(pool.first_pid, signal.SIGSTOP)
        assert (await asyncio.wait_for(pool.first_worker.hash(Hash(())), 60)).hash
    assert times_run(tmp_path) == {0: 1, 1: 1, 2: 1}


@on_uvloop
async def test_a_worker_whose_own_write_to_the_spool_hangs_is_replaced(tmp_path):
    hang = f"os.path.exists('{tmp_path}/a') or os.mkdir('{tmp_path}/a') or setattr(os, 'pwrite', lambda *_: after(600))"
    with a_pool(tmp_path) as pool:
        pool.submit([order(0, ["Result(0)", f"[{hang}] and Result(1)", "Result(2)"])])
        assert await outcomes(pool, 3) == {0: 0, 1: 1, 2: 2}


@pytest.mark.deadline
@on_uvloop
async def test_kills_at_any_moment_cost_at_most_the_evaluation_in_flight(tmp_path):
    rng, kills, log = random.Random(2), 0, tmp_path / "log"
    log.touch()
    with a_pool(tmp_path) as pool:
        pool.submit([order(at, [logged(tmp_path, n) for n in range(at, at + 50)]) for at in range(0, 20_000, 50)])
        all_done = asyncio.create_task(outcomes(pool, 20_000))
        while not all_done.done() and kills < 30:
            await until(pool.pids)
            # Each worker gives a result first, or the pool would conclude that none can start.
            enough = log.stat().st_size + 20
            await until(lambda size=enough: all_done.done() or log.stat().st_size > size)
            await asyncio.sleep(rng.random() / 200)
            os.kill(pid := pool.first_pid, signal.SIGKILL)
            kills += 1
            await until(lambda pid=pid: pid not in pool.pids())
        assert await all_done == {n: n for n in range(20_000)}
    assert kills and times_run(tmp_path).total() <= 20_000 + kills


DOOMED = """
import asyncio, pathlib, sys
from tests.host.fixtures.evaluator import a_pool
from tests.host.fixtures.orders import logged, order
async def main(folder):
    with a_pool(folder, workers=2) as pool:
        for first in range(1, 10**9, 1000):
            firsts = range(first, first + 1000, 50)
            pool.submit([order(at, [logged(folder, n) for n in range(at, at + 50)], bar=at + 40) for at in firsts])
            while pool.is_worth_waiting_for:
                print(*(job for each in await pool.outputs() for job in each.jobs), "", flush=True)
asyncio.run(main(pathlib.Path(sys.argv[1])))
"""


@pytest.mark.parametrize("stops_first", [False, True])
def test_all_that_had_finished_is_in_the_spool_after_a_kill_of_the_peer(tmp_path, stops_first):
    command = [sys.executable, "-c", DOOMED, tmp_path]
    with (
        (tmp_path / "counted").open("w") as counted,
        subprocess.Popen(command, cwd=HERE.parent.parent, stdout=counted) as doomed,
    ):
        try:
            wait_for(lambda: (tmp_path / "counted").stat().st_size > 5000)
            if stops_first:
                doomed.send_signal(signal.SIGSTOP)
        finally:
            doomed.kill()
    finished = times_run(tmp_path)
    spooled = {each.job for each in Spool(tmp_path / "spool").salvage()}
    assert {*map(int, (tmp_path / "counted").read_text().rpartition(" ")[0].split())} <= spooled
    assert len(finished.keys() - spooled) <= 2, "one in flight for each worker"


@on_uvloop
async def test_a_worker_that_stopped_before_it_could_ring_silences_the_others_only_until_the_next_look(tmp_path):
    with a_pool(tmp_path) as pool:
        pool.submit([order(1, ["Result(1)"])])
        await outcomes(pool, 1)
        await until(lambda: pool._soon is None)
        pool._queue._posted[CALLED] = 1
        pool.submit([order(2, ["Result(2)"])])
        assert await outcomes(pool, 1) == {2: 2}
        await until(lambda: not pool._queue._posted[CALLED])


@pytest.mark.parametrize("nest", [list, lambda x: [x, {}], lambda x: {"a": x, "b": "["}, lambda x: {"a": [x]}])
def test_no_change_to_a_parents_structure_reaches_the_next_call(nest):
    def ruin(part):
        if isinstance(part, list | dict):
            for each in part.values() if isinstance(part, dict) else part:
                ruin(each)
            part.clear()

    copy = copier(msgspec.json.encode(structure := nest([0.5] * 200)))
    ruin(copy())
    assert copy() == structure


@on_uvloop
async def test_a_pool_names_the_parents_of_a_job_until_its_outcome(tmp_path):
    with a_pool(tmp_path) as pool:
        pool.submit([job(1, "Result(1)", [parent(1), parent(2)])])
        assert pool.parents() == [parent(1), parent(2)]
        await collect(pool, 1)
        assert pool.parents() == []
