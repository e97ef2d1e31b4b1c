"""The CPU that the evaluator port costs, apart from the user's code: `python -m tests.host.bench_evaluator`.

The worker has a snapshot and every guard, and shares one core with the pool. The driver breeds 10 children for 7
evaluations, each from 2 of 800 members. A quarter of the results are kept, and take the place of a member.
An evaluation of 50 ms sweeps 8 MB, so the caches are cold after it. Each figure is the least of many rounds.
"""

import contextlib
import itertools
import os
import random
import sys
import tempfile
import time
from pathlib import Path

import uvloop

from evoring import Result
from evoring.evaluate.project.snapshot import with_snapshot
from evoring.evaluate.project.workspace import Workspace
from evoring.evaluate.workers.child import WorkerProcess
from evoring.evaluate.workers.pool import WorkerPool
from evoring.model.record import seal
from evoring.model.search import ProblemSettings
from evoring.peer.orders import Bred, Breed, Evaluate
from tests.host.support import a_run

# Seconds an evaluation, bytes of weights, evaluations in an order, orders in a round.
CASES = {"quick": (0.0, 100, 70, 20), "single": (0.0, 100, 1, 350), "cold": (0.05, 25_000, 1, 28)}
CASES["logs"] = CASES["quick"]  # each evaluation appends to a log in the project
CASES["fresh"] = (0.05, 100, 0, 28)  # each child is bred once the last has been evaluated
SETTINGS = {"inputs": {"inputs": ("data",)}, "noisy": {"noisy": True}, "isolated": {"isolated": True}}
CASES |= dict.fromkeys(SETTINGS, CASES["quick"])
PROBLEM = """
from time import thread_time
from evoring import Result

class Burner:
    def __init__(self, cost_s, size, logs):
        self.cost_s, self.weights, self.own_s = cost_s, bytes(size), 0.0
        self.log = logs and open("fitness.log", "ab", buffering=0)
        self.memory = bytearray(8_000_000 if cost_s else 0)

    def breed(self, parents, rng):
        x = (n := rng.getrandbits(32)) % 977 + 0.5
        return {"kind": "new", "age": 7, "n": n, "x": [x, x + 1, x + 2, x + 3, x + 4, x + 5, x + 6, x + 7, x + 8]}

    random = print

    def evaluate(self, structure, parents):
        if self.log:
            self.log.write(b"1")
        if not self.cost_s:
            return Result(structure["n"] / 2**32, self.weights)
        began = thread_time()
        while thread_time() - began < self.cost_s:
            self.memory.reverse()
        self.own_s += thread_time() - began
        return Result(structure["n"] / 2**32, self.weights, {"own_s": self.own_s})
"""


def cpu_s(pid):
    return sum(int(each.read_text().split()[0]) for each in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


async def one_round(pool, members, together, orders, numbers):
    """Gives the last figure of the problem's own."""
    own_s, at_once, together = 0.0, 7 if together == 1 else 1, together or 1
    for _ in range(orders // at_once):
        parents = [tuple(random.sample(members, 2)) for _ in range(together * at_once * 10 // 7)]
        pool.submit([Breed(first := next(numbers), first, parents)])
        columns = [], [], parents, [0.75] * len(parents)
        while len(columns[0]) < len(parents):  # a busy machine cuts the order
            for bred in await pool.outputs():
                assert isinstance(bred, Bred)
                columns[0].extend(bred.ids)
                columns[1].extend(bred.structures)
        starts = range(0, left := together * at_once, together)
        pool.submit([Evaluate(next(numbers), *(each[at : at + together] for each in columns)) for at in starts])
        while left:
            for each in await pool.outputs():
                left -= len(each.jobs)
                own_s = each.metrics[0]["own_s"] if each.metrics else 0.0
                for record in each.kept.values():
                    members[random.randrange(len(members))] = record
    return own_s


async def measure(name, home):
    cost_s, size, together, orders = CASES[name]
    (project := home / "project").mkdir()
    (project / "burner.py").write_text(PROBLEM)
    (project / "data").mkdir()
    for number in range(3):
        (project / f"data/{number}").write_text("1")
    options = {"cost_s": cost_s, "size": size, "logs": name == "logs"}
    settings = ProblemSettings("burner:Burner", options=options, directory=str(project), **SETTINGS.get(name, {}))
    members = [seal(os.urandom(16), b'{"kind":"gru"}', (), Result(0, os.urandom(size))) for _ in range(800)]
    numbers, figures, loops, own_s = itertools.count(1000, 1000), [], [], 0.0
    with contextlib.closing(Workspace(run := with_snapshot(a_run(problem=settings)))) as workspace:
        process = WorkerProcess(run.problem, workspace.environment)
        with contextlib.closing(WorkerPool([process], process.wait_until_loaded(), home / "spool")) as pool:
            for _ in range(7 if cost_s else 100):
                before_s, loop_s, count = cpu_s(pool.first_pid) - own_s, time.thread_time(), (together or 1) * orders
                own_s = await one_round(pool, members, together, orders, numbers)
                figures.append((cpu_s(pool.first_pid) - own_s - before_s) / count)
                loops.append((time.thread_time() - loop_s) / count)
    print(f"{name:6} {min(figures[1:]) * 1e6:5.1f} us of the worker's, {min(loops) * 1e6:.1f} of the pool's")


if __name__ == "__main__":
    os.sched_setaffinity(0, [random.choice(list(os.sched_getaffinity(0)))])
    for case in sys.argv[1:] or CASES:
        with tempfile.TemporaryDirectory() as folder:
            uvloop.run(measure(case, Path(folder)))
