"""How soon a real ring lowers the validation error of the pitch search, and what that does to the test error.

    OLD/bin/python studies/pitch/sooner.py run LOGS --seconds 120 >> old.jsonl      # in turn, three times or more
    python studies/pitch/sooner.py run LOGS --seconds 120 >> new.jsonl
    python studies/pitch/sooner.py compare old.jsonl new.jsonl

A run's curve has a point for each best network that a client read: the seconds since the ring began to search, the
fitness, and the mean squared errors in validation and test. The test flights are scored once the ring has stopped.
"""

import argparse
import json
import math
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple, cast

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import tomli_w

from evoring import Candidate, Client, EvoringError
from evoring.model.views import Status
from evoring.pitch import PitchProblem

LOOK_EVERY_S, STATUS_EVERY_S = 0.25, 10


class Point(NamedTuple):
    seconds: float
    fitness: float
    validation: float
    test: float


@contextmanager
def ring(search: dict[str, Any], folder: Path, arguments: list[str]) -> Iterator[Client]:
    folder.mkdir(parents=True)
    (folder / "search.toml").write_text(tomli_w.dumps(search))
    command = [sys.executable, "-m", "evoring", "run", "search.toml", "--dir", "ring", "--keep-serving", *arguments]
    with subprocess.Popen(command, cwd=folder, stdout=sys.stderr) as process:
        try:
            while not (peer := folder / "ring/peer-0.json").exists():
                if process.poll() is not None:
                    sys.exit("the ring did not start")
                time.sleep(LOOK_EVERY_S)
            with Client(folder / "ring/run.toml", json.loads(peer.read_text())["http"], patience_s=60) as client:
                yield client
        finally:
            process.send_signal(signal.SIGINT)


def watch(client: Client, seconds: float) -> tuple[list[tuple[float, Candidate]], list[Status]]:
    """Each best with the time at which it was read, and the status now and then, until the run has finished."""
    while client.status().state != "running":
        time.sleep(LOOK_EVERY_S)
    status = client.status()
    began = time.monotonic() - status.elapsed_s
    statuses: list[Status] = []
    bests: dict[str, tuple[float, Candidate]] = {}
    while status.state != "finished":
        time.sleep(LOOK_EVERY_S)
        elapsed_s = time.monotonic() - began
        if (is_due := elapsed_s > STATUS_EVERY_S * (len(statuses) + 1)) or elapsed_s > seconds:
            status = client.status()
            statuses += [status] * is_due
        with suppress(EvoringError):  # there is none yet
            if (id := client.best().id) not in bests:
                bests[id] = time.monotonic() - began, client.candidate(id)
    return list(bests.values()), statuses


def run(given: argparse.Namespace) -> None:
    options = {"data": str(given.logs.absolute()), "horizon": given.horizon}
    problem = PitchProblem(**options)
    search = {"problem": {"options": options}, "islands": given.islands, "stop": {"duration_s": given.seconds}}
    with (
        tempfile.TemporaryDirectory() as scratch,
        ring(search, given.keep or Path(scratch, "run"), given.ring.split()) as client,
    ):
        bests, statuses = watch(client, given.seconds)
    curve = [
        Point(
            round(seconds, 1),
            round(best.fitness, 4),
            round(cast(float, best.metrics["validation_mse"]), 4),
            round(problem.test_errors(best.weights).model, 4),
        )
        for seconds, best in bests
    ]
    report = {
        "curve": curve,
        "evaluations": [each.evaluations for each in statuses],
        "wide_share": [round(getattr(each, "wide_share", 0) or 0, 2) for each in statuses],
        "gains": {name: round(share, 2) for name, share in getattr(statuses[-1], "gains", {}).items()},
        "goodput": round(getattr(statuses[-1], "goodput", 0) or 0, 3),
        "lineages": statuses[-1].lineages,
        "largest_bytes": max(len(best.weights) for _, best in bests),
    }
    print(json.dumps(report, separators=(",", ":")))


def compare(given: argparse.Namespace) -> None:
    """The target is the median final validation error of the first file's runs."""
    files = {
        path.stem: [[Point(*each) for each in json.loads(line)["curve"]] for line in path.read_text().splitlines()]
        for path in given.files
    }
    target = statistics.median(curve[-1].validation for curve in next(iter(files.values())))
    print(f"target {target:.4f}\nrun: seconds to it, test error then; final fitness, validation and test error")
    for name, curves in files.items():
        for curve in curves:
            then = next((each for each in curve if each.validation <= target), Point(math.inf, *[math.nan] * 3))
            print(f"{name}: {then.seconds}, {then.test};", *curve[-1][1:])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    (command := commands.add_parser("run")).set_defaults(do=run)
    command.add_argument("logs", type=Path)
    command.add_argument("--horizon", type=int, default=1)
    command.add_argument("--seconds", type=float, default=120)
    command.add_argument("--islands", type=json.loads, default={}, help="their settings, as JSON")
    command.add_argument("--ring", default="", help="more arguments of `evoring run`")
    command.add_argument("--keep", type=Path, help="a new folder for the ring, to export its average from")
    (command := commands.add_parser("compare")).set_defaults(do=compare)
    command.add_argument("files", nargs="+", type=Path)
    given = parser.parse_args()
    given.do(given)


if __name__ == "__main__":
    main()
