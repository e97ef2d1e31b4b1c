"""The drill's evaluations in a bare loop: what these cores give with no ring on them.

A machine's own agents, its kernel and its host take some of every core. Waste is counted from what they leave.
"""

import multiprocessing
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from itertools import count

import msgspec

from evoring.proving.drill.plan import Plan
from evoring.proving.history import BareLoop
from evoring.proving.workload import PLACE, Workload


def run(plan: Plan, for_s: float) -> list[BareLoop]:
    """One loop for each evaluator of this machine, on the cores that the evaluator will have."""
    cores = plan.cores()
    ring = plan.scenario.ring
    peers = [peer for peer in plan.layout.own_peers if peer < ring.peers for _ in range(ring.widths[peer])]
    if not peers:
        return []
    until = time.time() + for_s
    with (
        tempfile.TemporaryDirectory(prefix="evoring-bare-") as log,
        ProcessPoolExecutor(len(peers), multiprocessing.get_context("fork")) as pool,
    ):
        loops = [pool.submit(_loop, plan, peer, cores.get(peer), log, until) for peer in peers]
        return [loop.result() for loop in loops]


def _loop(plan: Plan, peer: int, cores: set[int] | None, log: str, until: float) -> BareLoop:
    """Only the second half counts, since a host takes seconds to find room for cores that were idle."""
    if cores:
        os.sched_setaffinity(0, cores)
    os.environ[PLACE] = str(peer)
    workload = Workload(cost=plan.cost, log=log, **msgspec.structs.asdict(plan.scenario.shape))
    marks: list[tuple[float, float]] = []
    for n in count():
        workload.evaluate({"kind": "new", "age": 0, "n": n}, ())
        if (now := time.time()) >= until and len(marks) > 1:
            break
        marks.append((now, workload.worked_s))
    (begin, before_s), (end, after_s) = marks[len(marks) // 2 - 1], marks[-1]
    return BareLoop(begin, end, peer, after_s - before_s)
