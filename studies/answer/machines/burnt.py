"""A problem whose evaluations burn CPU time, so that the ring's own work delays them. Each writes a line to a log."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path
from random import Random

import tomli_w

from evoring import Candidate, Result
from evoring.model.candidate import Structure, structure_id
from studies.answer.problems import PROBLEMS
from studies.answer.race import Conditions, Race
from studies.answer.ring import Adapted

LOG = "BURNT_LOG"


class Burnt(Adapted):
    def __init__(self, name: str, cost_s: float, weights_bytes: int) -> None:
        super().__init__(Race(PROBLEMS[name](), Conditions(cost_s, weights_bytes=weights_bytes), 1, os.getpid()))
        self._log = None
        if log := os.environ.get(LOG):
            self._log = os.open(log, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        began, cost_s = time.time(), self._race.cost_s()
        until = time.thread_time() + cost_s
        result = super().evaluate(structure, parents)
        result = Result(result.fitness, Random(result.fitness).randbytes(self._race.conditions.weights_bytes))
        while time.thread_time() < until:
            sum(range(5000))
        if self._log is not None:
            parent = f"{parents[0].fitness:.4f}" if parents else "inf"
            line = f"{began:.4f} {time.time():.4f} {cost_s:.4f} {result.fitness:.4f} {parent}"
            os.write(self._log, f"{line} {int.from_bytes(structure_id(structure)[:6])}\n".encode())
        return result


def prepare(
    project: Path,
    name: str,
    machines: int,
    /,
    *,
    cost_s: float = 0.8,
    weights_bytes: int = 25_000,
    islands: str = "{}",
) -> None:
    project.mkdir(parents=True)
    options = {"name": name, "cost_s": cost_s, "weights_bytes": weights_bytes}
    problem = {"factory": f"{__name__}:Burnt", "direction": "minimize", "options": options}
    (project / "search.toml").write_text(tomli_w.dumps({"problem": problem, "islands": json.loads(islands)}))
    command = [sys.executable, "-m", "evoring", "init", "search.toml", "--peers", str(machines)]
    subprocess.run(command, cwd=project, check=True)
