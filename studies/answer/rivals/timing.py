"""Times a tool from its first evaluation's start to the end of the one that meets the target. Nobody has to read it."""

import json
import os
import subprocess
import tempfile
import time
from dataclasses import asdict
from pathlib import Path
from typing import Any

from studies.answer.problems import PROBLEMS
from studies.answer.race import Race
from studies.answer.rivals.trial import VARIABLE, Trial

OPERATORS = {"pygmo": ("breed", "sade", "cmaes"), "propulate": ("breed", "default", "cmaes")}


def run(tool: str, race: Race, **settings: Any) -> None:
    if (environment := getattr(race.conditions, tool)) is None:
        raise ValueError(f"--{tool} must name a virtual environment that has {tool}")
    name = next(name for name, kind in PROBLEMS.items() if kind is type(race.problem))
    if (operators := settings.get("operators", "breed")) not in OPERATORS[tool]:
        raise ValueError(f"the operators of {tool} are one of {', '.join(OPERATORS[tool])}")
    if operators != "breed" and name != "ellipsoid":
        raise ValueError("a tool's own operators apply to ellipsoid alone")
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as home:  # a dying process may still write there
        (log := Path(home, "log")).touch()
        trial = Trial(tool, name, race.cores, race.seed, race.conditions.cost_s, str(log), settings)
        variables = {VARIABLE: json.dumps(asdict(trial)), "PYTHONPATH": str(Path(__file__).parents[3]), "TMPDIR": home}
        with subprocess.Popen(
            [Path(environment).absolute() / "bin/python", "-m", "studies.answer.rivals"],
            cwd=home,
            env=os.environ | variables,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
        ) as process:
            try:
                _read_until_over(race, process, log)
            finally:
                process.kill()  # and with it all in its namespace


def _read_until_over(race: Race, process: subprocess.Popen[bytes], log: Path) -> None:
    """Raises Over. The busy share is taken as in `live.py`."""
    while process.poll() is None:
        time.sleep(1)
        if not (rows := [tuple(map(float, line.split())) for line in log.read_text().split("\n")[:-1]]):
            continue
        began, best = min(row[0] for row in rows), min(row[3] for row in rows)
        now = min((row[2] for row in rows if row[3] <= race.target), default=time.time())
        if (ended := now - 2 * race.conditions.cost_s) > began:
            race.outcome.notes["busy"] = sum(row[1] for row in rows if row[0] < ended) / race.cores / (ended - began)
        race.answer(best, now - began)
    raise RuntimeError(f"the tool stopped early, with status {process.returncode}")
