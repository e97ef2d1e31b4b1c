import asyncio
import os
import subprocess
import sys
import time
from pathlib import Path

from evoring.proving import history
from evoring.proving.drill import procfs
from evoring.proving.drill.fleet import Fleet

WITH_CHILD = ["sh", "-c", "sleep 600 & wait", "peer"]

DRILL = """
import asyncio, pathlib, sys
from evoring.proving.drill.fleet import Fleet

async def main():
    fleet = Fleet(lambda item: None, pathlib.Path(sys.argv[1]), {})
    processes = [fleet.launch(peer, ["sh", "-c", "exec sleep 600"], None, "host:1", "empty") for peer in range(2)]
    fleet.silence(processes[0])
    print(*(process.pid for process in processes), flush=True)
    await asyncio.sleep(600)

asyncio.run(main())
"""


def state(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]


async def until(condition):
    deadline = time.monotonic() + 20
    while not condition():
        assert time.monotonic() < deadline
        await asyncio.sleep(0.01)


def with_fleet(tmp_path, body, cores=None):
    items = []

    async def main():
        fleet = Fleet(items.append, tmp_path, cores or {})
        try:
            await body(fleet)
        finally:
            await fleet.close()

    asyncio.run(main())
    return [item for item in items if isinstance(item, history.Exit)]


def has_exited(pid):
    try:
        return state(pid) == "Z"
    except (FileNotFoundError, ProcessLookupError):
        return True


def test_no_peer_outlives_a_drill_that_is_killed(tmp_path):
    with subprocess.Popen([sys.executable, "-c", DRILL, tmp_path], stdout=subprocess.PIPE) as drill:
        pids = drill.stdout.readline().split()
        assert [has_exited(int(pid)) for pid in pids] == [False, False]
        drill.kill()
    asyncio.run(until(lambda: all(has_exited(int(pid)) for pid in pids)))


def test_a_peer_and_its_evaluator_stand_still_until_every_pause_is_over(tmp_path):
    async def body(fleet):
        process = fleet.launch(0, WITH_CHILD, tmp_path, "host:1", "empty")
        await until(lambda: len(procfs.Family().of(process.pid)) == 2)
        pids = procfs.Family().of(process.pid)
        fleet.freeze(process, "one")
        fleet.freeze(process, "other")
        fleet.thaw(process, "one")
        await until(lambda: list(map(state, pids)) == ["T", "T"])
        fleet.thaw(process, "other")
        await until(lambda: list(map(state, pids)) == ["S", "S"])

    assert with_fleet(tmp_path, body) == []


def test_a_peer_that_ends_by_itself_is_recorded_with_its_last_words(tmp_path):
    async def body(fleet):
        await fleet.launch(3, ["sh", "-c", "echo port in use; exit 2"], tmp_path, "host:1", "empty").gone.wait()

    (end,) = with_fleet(tmp_path, body)
    assert (end.peer, end.how, end.error) == (3, "exited", "exit status 2: port in use")


def test_a_pinned_peer_has_its_core_and_the_drill_keeps_off_it(tmp_path):
    allowed = os.sched_getaffinity(0)
    core = max(allowed)

    async def body(fleet):
        assert os.sched_getaffinity(fleet.launch(0, WITH_CHILD, tmp_path, "host:1", "empty").pid) == {core}
        assert os.sched_getaffinity(0) == (allowed - {core} or allowed)

    with_fleet(tmp_path, body, {0: [core]})
    assert os.sched_getaffinity(0) == allowed
