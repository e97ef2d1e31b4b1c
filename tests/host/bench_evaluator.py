"""The CPU that the evaluator port costs, apart from the user's code: `python -m tests.host.bench_evaluator`.

Both processes share one core. An evaluation burns its time sweeping 8 MB, so the caches are cold after it. The driver
breeds 10 children for 7 evaluations, each from 2 of 800 members of 25 KB, and commits what it collects to a real disk.
"""

import os
import random
import sys
import tempfile
import time
from collections import deque
from pathlib import Path

import uvloop

from evoring import Result
from evoring.evaluate import slot
from evoring.evaluate.child import WorkerProcess
from evoring.evaluate.pool import WorkerPool
from evoring.host.disk import ThreadedDisk
from evoring.model.record import seal
from evoring.model.search import ProblemSettings
from evoring.peer.orders import Bred, Breed, Evaluate

VARIANTS = ("shipped", "wake-per-result", "no-spool", "no-parent-cache")


class Burner:
    def __init__(self, variant, cost_s):
        import numpy

        self.array, self.cost_s, self.weights, self.user_s = numpy.ones(1_000_000), cost_s, os.urandom(25_000), 0.0
        worker = sys.modules["__main__"]
        if variant == "wake-per-result":
            flush = worker.Worker._flush
            worker.Worker._flush = lambda self, urgent: flush(self, True)
        if variant in ("wake-per-result", "no-spool"):
            worker.SpoolWriter = lambda stem: None

    def random(self, rng): ...

    def breed(self, parents, rng):
        return {"cells": [16, 32], "kind": "gru", "seed": rng.getrandbits(60)}

    def evaluate(self, structure, parents):
        began = time.thread_time()
        while time.thread_time() - began < self.cost_s:
            self.array += 1
        now = time.thread_time()
        self.user_s += now - began
        return Result(now - self.user_s, self.weights)  # the fitness is all CPU so far that was not the user's


async def measure(variant, cost_s, count, commit):
    slot.PARENT_CACHE_BYTES = 0 if variant == "no-parent-cache" else 4 * 1024 * 1024
    options = {"variant": variant, "cost_s": cost_s}
    process = WorkerProcess(ProblemSettings(factory="tests.host.bench_evaluator:Burner", options=options), {})
    members = [seal(os.urandom(16), b'{"kind":"gru"}', (), Result(0, os.urandom(25_000))) for _ in range(800)]
    with tempfile.TemporaryDirectory() as folder:
        pool = WorkerPool([process], process.wait_until_loaded(), Path(folder))
        disk = ThreadedDisk(Path(folder, "peer.db"))
        await disk.write(lambda db: db.execute("CREATE TABLE t (n INTEGER PRIMARY KEY, body BLOB)").close())
        parents, children, samples, number, queued, wakes = {}, deque(), [], 0, 0, 0
        while len(samples) < count:
            jobs = []
            while len(parents) + len(children) < 16:
                parents[number := number + 1] = tuple(random.sample(members, 2))
                jobs.append(Breed(number, number, parents[number]))
            while children and queued < 12:
                jobs.append(Evaluate(number := number + 1, *children.popleft()))
                queued += 1
            pool.submit(jobs)
            kept = []
            for output in await pool.outputs():
                if isinstance(output, Bred):
                    child = (output.id, output.structure, parents.pop(output.job))
                    children.extend([child] if random.random() < 0.7 else [])
                else:
                    queued -= 1
                    samples.append((output.record.fitness, time.process_time(), time.monotonic(), wakes))
                    kept.extend([(random.randrange(50), output.record.body)] if random.random() < 0.25 else [])
                    kept.append((-1, os.urandom(2000)))
            wakes += 1
            if commit and kept:
                disk.write(lambda db, kept=kept: db.executemany("REPLACE INTO t VALUES (?, ?)", kept).close())
        pool.close()
        await disk.close()
    steady = samples[len(samples) * 2 // 5 :]
    worker_s, ring_s, wall_s, wakes = (
        (end - start) / len(steady) for start, end in zip(steady[0], steady[-1], strict=True)
    )
    print(
        f"{variant:16} commit={commit:d} worker {worker_s * 1e6:4.0f} us  ring {ring_s * 1e6:4.0f} us  "
        f"sum {(worker_s + ring_s) * 1e6:4.0f} us  {wakes / wall_s:4.1f} batches/s  {1 / wall_s:.1f} evaluations/s",
        flush=True,
    )


async def main(*variants):
    os.sched_setaffinity(0, [random.choice(list(os.sched_getaffinity(0)))])
    for variant in variants or VARIANTS:
        for commit in (False, True):
            await measure(variant, 0.05, 500, commit)
    await measure("shipped", 0, 20_000, False)


if __name__ == "__main__":
    uvloop.run(main(*sys.argv[1:]))
