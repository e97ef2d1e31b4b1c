"""What the front's grid costs in hypervolume. It needs pymoo.

    python -m studies.front_grid SEED

Every evaluation of one run of pymoo, with a population of 100, is offered to a front. Each figure is a hypervolume as a
share of that of all the evaluations, with the number of members in brackets.
"""

import sys
import time
from concurrent.futures import ProcessPoolExecutor

import numpy
from moocore import hypervolume
from pymoo.algorithms.moo.nsga2 import NSGA2
from pymoo.algorithms.moo.nsga3 import NSGA3
from pymoo.optimize import minimize
from pymoo.problems import get_problem
from pymoo.util.ref_dirs import get_reference_directions

from evoring.model import elites
from evoring.model.record import Traits

EVALUATIONS = 25_000
BITS = {2: (6, 8, 10), 3: (4, 5, 6), 4: (3, 4, 5)}
PROBLEMS = [(f"zdt{n}", 2) for n in (1, 2, 3, 4, 6)] + [
    (name, count)
    for count in BITS
    for name in ("dtlz1", "dtlz2", "dtlz4", "dtlz5", "dtlz7", "wfg1", "wfg2", "wfg4", "wfg9")
]


def measure(name: str, count: int) -> str:
    options = {} if "zdt" in name else {"n_obj": count, "n_var": 12 if "wfg" in name else count + 4}
    seen: list[list[float]] = []
    method = NSGA2(100) if count == 2 else NSGA3(get_reference_directions("energy", count, 100, seed=1))
    result = minimize(
        get_problem(name, **options),
        method,
        ("n_eval", EVALUATIONS),
        seed=int(sys.argv[1]),
        callback=lambda run: seen.extend(run.off.get("F").tolist()),
    )
    last = result.pop.get("F")
    corner = result.F.max(0) + 0.1 * numpy.ptp(result.F, axis=0)
    whole = hypervolume(seen, ref=corner)
    row = f"{name} {count}: population {hypervolume(last, ref=corner) / whole:.4f}"
    for bits in BITS[count]:
        elites.GRID_BITS[count] = bits
        kept, began = elites.Elites([-1.0] * count), time.process_time()
        for number, objectives in enumerate(seen):
            kept.add(-objectives[0], number.to_bytes(16), elites.pack(Traits(tuple(objectives))))
        each_us = (time.process_time() - began) / len(seen) * 1e6
        members = [seen[int.from_bytes(id)] for id in kept.front]
        row += f" | {bits} bits {hypervolume(members, ref=corner) / whole:.4f} ({len(members)}, {each_us:.0f} µs)"
    return row


if __name__ == "__main__":
    with ProcessPoolExecutor(4) as pool:
        print(*pool.map(measure, *zip(*PROBLEMS, strict=True)), sep="\n")
