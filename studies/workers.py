"""What workers cost: their start, their memory, a replacement, and putting back what an evaluation may have changed."""

import os
import sys
import tempfile
import time
import timeit
from contextlib import ExitStack, closing
from pathlib import Path

import uvloop

from evoring.evaluate.project.snapshot import with_snapshot
from evoring.evaluate.project.workspace import Workspace
from evoring.evaluate.workers.child import start_workers
from evoring.evaluate.workers.pool import WorkerPool
from evoring.evaluate.workers.surroundings import Surroundings
from evoring.launch.creation import create_run
from evoring.model.search import ProblemSettings, Search
from evoring.peer.orders import Evaluate
from evoring.proving.drill.procfs import Family, cpu_s

PROBLEM = """
import os, evoring

class Held:
    random = breed = print

    def __init__(self, megabytes, alone):
        self.data, self.name = megabytes and __import__("numpy").ones(megabytes << 17), alone and os.getpid()

    def evaluate(self, structure, parents):
        return evoring.Result(1 / structure)
"""


def memory_mb() -> float:
    """Of all processes below this one. A shared page counts once."""
    rollups = (Path(f"/proc/{pid}/smaps_rollup").read_text() for pid in Family().of(os.getpid())[1:])
    return sum(int(each.partition("Pss:")[2].split()[0]) for each in rollups) / 1024


async def each_ms(pool: WorkerPool, structure: bytes, count: int) -> float:
    began, left = time.monotonic(), count
    pool.submit([Evaluate.one(job, bytes(16), structure) for job in range(count)])
    while left:
        left -= len(await pool.outputs())
    return 1000 * (time.monotonic() - began) / count


async def measure(workers: int = 1, megabytes: int = 0, alone: int = 0, private: int = 0) -> None:
    with ExitStack() as held:
        home = Path(held.enter_context(tempfile.TemporaryDirectory()))
        (home / "held.py").write_text(PROBLEM)
        settings = ProblemSettings("held:Held", directory=str(home), options={"megabytes": megabytes, "alone": alone})
        environment = {}
        if private:
            run = with_snapshot(create_run(Search(problem=settings), 1, {}))
            environment = held.enter_context(closing(Workspace(run))).environment
        began, processes = time.monotonic(), start_workers(settings, [environment] * workers, held)
        identities = [each.wait_until_loaded() for each in processes]
        print(f"{workers} workers with {megabytes} MB start in {time.monotonic() - began:.2f} s")
        print(f"they have used {cpu_s(Family().of(os.getpid())[1:])} s of CPU, and hold {memory_mb():.0f} MB")
        pool = held.enter_context(closing(WorkerPool(processes, identities[0], home / "spool")))
        print(f"a result takes {await each_ms(pool, b'1', 20_000):.4f} ms, and they then hold {memory_mb():.0f} MB")
        print(f"a failure and its replacement take {await each_ms(pool, b'0', 20 if alone else 500):.2f} ms")


if __name__ == "__main__":  # [WORKERS [MEGABYTES [1, if each is to load for itself [1, for private folders]]]]
    uvloop.run(measure(*map(int, sys.argv[1:])))
    print(f"putting back takes {10 * timeit.timeit(Surroundings().restore, number=100_000):.2f} µs")
