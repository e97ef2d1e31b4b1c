"""Real peers on this machine, with slept evaluations and no crashes. The clock is that of `ring.py`."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from random import Random

import tomli_w

from evoring import Candidate, Result
from evoring.cli.target import Target
from evoring.model.candidate import Structure
from evoring.model.errors import EvoringError
from studies.answer.problems import PROBLEMS
from studies.answer.race import Conditions, Race
from studies.answer.ring import READS_PER_S, Adapted


class Slept(Adapted):
    def __init__(self, name: str, cost_s: float, weights_bytes: int, log: str) -> None:
        super().__init__(Race(PROBLEMS[name](), Conditions(cost_s, weights_bytes=weights_bytes), 1, os.getpid()))
        self._log = os.open(log, os.O_WRONLY | os.O_CREAT | os.O_APPEND) if "EVORING_PEER" in os.environ else None

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        began, seconds = time.time(), self._race.conditions.cost_s * Random().uniform(0.5, 1.5)
        time.sleep(seconds)
        if self._log is not None:
            os.write(self._log, f"{began} {seconds} {bool(parents)}\n".encode())
        return super().evaluate(structure, parents)


def run(race: Race) -> None:
    given, width = race.conditions, min(race.conditions.width, race.cores)
    name = next(name for name, kind in PROBLEMS.items() if kind is type(race.problem))
    with tempfile.TemporaryDirectory() as home:
        (project := Path(home, "project")).mkdir()
        folder, log = Path(home, "ring"), Path(home, "log")
        options = {"name": name, "cost_s": given.cost_s, "weights_bytes": given.weights_bytes, "log": str(log)}
        problem = {"factory": f"{__name__}:Slept", "direction": "minimize", "options": options, "outputs": [str(log)]}
        (project / "search.toml").write_text(tomli_w.dumps({"problem": problem, "islands": json.loads(given.islands)}))
        command = ["run", "search.toml", "--dir", folder, "--peers", race.cores // width, "--evaluators", width]
        environment = os.environ | {"PYTHONPATH": str(Path(__file__).parents[2])}
        with subprocess.Popen(
            [sys.executable, "-m", "evoring", *map(str, command)],
            cwd=project,
            env=environment,
            stdout=subprocess.DEVNULL,
        ) as ring:
            try:
                _read_until_over(race, ring, folder, log)
            finally:
                ring.send_signal(signal.SIGTERM)


def _read_until_over(race: Race, ring: subprocess.Popen[bytes], folder: Path, log: Path) -> None:
    """The search begins about one evaluation before the first bred child does; earlier ones may be checks."""
    while ring.poll() is None and not (log.exists() and "True" in log.read_text()):
        time.sleep(0.5)
    rows = [line.split() for line in log.read_text().splitlines()]
    began = min(float(row[0]) for row in rows if row[2] == "True") - race.conditions.cost_s
    with Target(dir=folder).connect(None) as client:
        try:
            while ring.poll() is None:
                time.sleep(1 / READS_PER_S)
                with suppress(EvoringError):
                    race.answer(client.best().fitness, time.time() - began)
        finally:
            ended, spans = began + race.outcome.ended_s - 2 * race.conditions.cost_s, log.read_text().splitlines()
            worked_s = sum(float(each[1]) for each in map(str.split, spans) if began <= float(each[0]) < ended)
            race.outcome.notes["busy"] = worked_s / race.cores / (ended - began)
