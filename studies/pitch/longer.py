"""The test error of a pitch search as its CPU time grows: one population in one process, with no ring.

    python studies/pitch/longer.py LOGS --horizon 10 --cpu-s 30 100 300 --seed 0

It uses only what the ring uses of a problem, so the Python of an earlier install can run it too. At each of the times
it prints the errors of the best network, and of the average that `evoring export` would write.
"""

import argparse
import json
import os
import tempfile
import time
from pathlib import Path
from random import Random

os.environ["OPENBLAS_NUM_THREADS"] = "1"

from evoring.model.candidate import Candidate, structure_id
from evoring.pitch import PitchProblem

POPULATION, TOURNAMENT, ARCHIVE = 40, 3, 1000


def child(problem: PitchProblem, ranked: list[Candidate], rng: Random) -> Candidate:
    ranks = sorted(min(rng.choices(range(POPULATION), k=TOURNAMENT)) for _ in range(2))
    parents = [ranked[rank] for rank in ranks] if len(ranked) >= POPULATION else []
    structure = problem.breed(parents, rng) if parents else problem.random(rng)
    result = problem.evaluate(structure, parents)
    return Candidate(structure_id(structure).hex(), structure, result.fitness, result.weights, dict(result.metrics))


def errors(problem: PitchProblem, ranked: list[Candidate]) -> dict[str, object]:
    began = time.process_time()
    with tempfile.TemporaryDirectory() as folder:
        average = problem.export_average(ranked, Path(folder, "average"))
    return {
        "export_s": round(time.process_time() - began, 1),
        "validation": ranked[0].metrics["validation_mse"],
        "best": problem.test_errors(ranked[0].weights).model,
        "average": average.assessment["test_mse"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs")
    parser.add_argument("--horizon", type=int, default=1)
    parser.add_argument("--options", type=json.loads, default={}, help="more of the problem's, as JSON")
    parser.add_argument("--cpu-s", type=float, nargs="+", default=[30, 100, 300])
    parser.add_argument("--seed", type=int, default=0)
    given = parser.parse_args()
    problem, rng = PitchProblem(data=given.logs, horizon=given.horizon, **given.options), Random(given.seed)
    ranked: list[Candidate] = []
    spent_s, evaluations = 0.0, 0
    for cpu_s in given.cpu_s:
        while spent_s < cpu_s:
            began = time.process_time()
            ranked = sorted([*ranked, child(problem, ranked, rng)], key=lambda each: -each.fitness)[:ARCHIVE]
            spent_s, evaluations = spent_s + time.process_time() - began, evaluations + 1
        run = {"horizon": given.horizon, "seed": given.seed, "cpu_s": cpu_s, "evaluations": evaluations}
        print(json.dumps(run | errors(problem, ranked)), flush=True)


if __name__ == "__main__":
    main()
