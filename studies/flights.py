"""The search's winner against the baselines, on a flight that none of them saw.

    python -m studies.flights A.csv B.csv C.csv

Each order of the logs gives a validation flight, a test flight and the training flights. The search is a real ring
of two peers. The fixed GRU reads every channel and has about 6,000 weights. It gets as many rounds of training as
the search gets evaluations, and keeps the round that does best in validation.
"""

import argparse
import itertools
import json
import os
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import tomli_w

from evoring import Candidate
from evoring.host.evaluator.child import ONE_THREAD


def winner(options: dict[str, Any], evaluations: int) -> dict[str, float]:
    search = {
        "problem": {"options": options},
        "islands": {"count": 1, "population": 20},
        "archive": {"size": 20},
        "stop": {"evaluations": evaluations},
    }
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "search.toml").write_text(tomli_w.dumps(search))
        for command in ("run search.toml --peers 2", "export --top 1 --json"):
            argv = [sys.executable, "-m", "evoring", *command.split(), "--dir", "ring"]
            output = subprocess.check_output(argv, cwd=folder)
    (best,) = json.loads(output)["candidates"]
    return {**best["metrics"], **best["assessment"]}


def fixed_gru(options: dict[str, Any], rounds: int, seed: int) -> float:
    from evoring.pitch import PitchProblem

    problem = PitchProblem(**options)
    design = {"inputs": problem.data.channels, "lags": 1, "layers": [{"cell": "gru", "size": 16}], "parent": "last"}
    last: list[Candidate] = []
    best = None
    for number, ridge in zip(range(rounds), itertools.cycle((0.03, 0.3, 3))):
        structure = design | {"rate": 0.004, "dropout": 0.2, "ridge": ridge, "seed": seed * rounds + number}
        result = problem.evaluate(structure, last)
        last = [Candidate("last", structure, result.fitness, result.weights)]
        best = min(best or result, result, key=lambda each: float(each.metrics["validation_mse"] or 0))
    assert best is not None
    return problem.test_errors(best.weights).model


def compare(logs: list[Path], validation: Path, test: Path, seed: int, evaluations: int) -> dict[str, float]:
    options = {"data": [str(log.absolute()) for log in logs], "validation": [validation.name], "test": [test.name]}
    figures = winner(options, evaluations) | {"test_gru_mse": fixed_gru(options, evaluations, seed)}
    print(json.dumps({"validation": validation.name, "test": test.name, "seed": seed} | figures), flush=True)
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", nargs="+", type=Path, help="at least three, in one folder")
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--evaluations", type=int, default=2000)
    parser.add_argument("--jobs", type=int, default=1)
    given = parser.parse_args()
    os.environ.update(ONE_THREAD)
    with ProcessPoolExecutor(given.jobs) as pool:
        runs = [
            (test, pool.submit(compare, given.logs, validation, test, seed, given.evaluations))
            for seed in range(given.seeds)
            for validation, test in itertools.permutations(given.logs, 2)
        ]
    for log in given.logs:
        print(f"\ntested on {log.name}: mean (least to most)")
        for name in (
            "test_persistence_mse",
            "test_ridge_mse",
            "test_gru_mse",
            "test_mse",
            "test_skill",
            "validation_skill",
        ):
            values = [run.result()[name] for test, run in runs if test == log]
            print(f"  {name:<22} {statistics.fmean(values):.4f} ({min(values):.4f} to {max(values):.4f})")


if __name__ == "__main__":
    main()
