"""Runs a scenario on changed copies of the source, with several seeds, and tabulates the measures.

Each trial is a process of its own on a private copy of the package, so a changed constant reaches real peers too.
"""

import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

import evoring
from evoring.model.checks import convert
from evoring.proving.scenario import Scenario, as_toml, load

ROOT = Path(__file__).parent.parent

Outcome = dict[str, Any]  # `passed`, `measures`, and what else the engine reports
Columns = dict[str, Callable[[Outcome], float | None]]


class Side(NamedTuple):
    label: str
    scenario: Scenario
    constants: Mapping[str, float] = {}  # of modules in evoring.peer


class Study(NamedTuple):
    sides: Sequence[Side]
    columns: Columns
    drill: bool = False


def changed(name: str, changes: Mapping[str, object]) -> Scenario:
    """A shipped scenario with other values under dotted keys, such as `ring.peers` or `faults.0.per_minute`."""
    document = msgspec.json.decode(msgspec.json.encode(load(name)))
    for path, value in changes.items():
        *tables, key = path.split(".")
        table = document
        for step in tables:
            table = table[int(step) if step.isdigit() else step]
        table[key] = value
    return convert(document, Scenario, name)


def figure(path: str, scale: float = 1.0) -> Callable[[Outcome], float | None]:
    """Reads a dotted key of an outcome. A table of numbers gives its sum."""

    def read(outcome: Outcome) -> float | None:
        value: Any = outcome
        for key in path.split("."):
            value = value and value.get(key)
        if value is None:
            return None
        return scale * float(sum(value.values()) if isinstance(value, dict) else value)

    return read


def _set_constants(package: Path, constants: Mapping[str, float]) -> None:
    for name, value in constants.items():
        line = re.compile(rf"^{name} = .*$", re.MULTILINE)
        (module,) = (path for path in (package / "peer").rglob("*.py") if line.search(path.read_text()))
        module.write_text(line.sub(f"{name} = {value!r}", module.read_text()))


def _run(side: Side, seed: int, drill: bool, package: Path) -> Outcome:
    with tempfile.TemporaryDirectory(prefix="evoring-trial-") as folder:
        shutil.copytree(package, Path(folder, "evoring"))
        _set_constants(Path(folder, "evoring"), side.constants)
        file = Path(folder, "scenario.toml")
        file.write_text(as_toml(msgspec.structs.replace(side.scenario, seed=seed)))
        command = ["evoring", "drill", "--json", "--dir", folder] if drill else ["studies.census"]
        environment = os.environ | {"PYTHONPATH": f"{folder}:{ROOT}"}
        done = subprocess.run([sys.executable, "-m", *command, file], env=environment, stdout=subprocess.PIPE)
    if not done.stdout:
        raise RuntimeError(f"{side.label}, seed {seed}: exit status {done.returncode}, and no result")
    return {"side": side.label, "seed": seed, **json.loads(done.stdout)}


def run(study: Study, seeds: int, jobs: int, log: Path) -> None:
    """Sides alternate, so that a busy machine harms them alike. A trial that is in the log is not run again."""
    log.touch()
    done = {(outcome["side"], outcome["seed"]) for outcome in _read(log)}
    trials = [(side, seed) for seed in range(seeds) for side in study.sides if (side.label, seed) not in done]

    def one(trial: tuple[Side, int]) -> None:
        outcome = _run(*trial, study.drill, Path(evoring.__file__).parent)
        with log.open("a") as file:
            file.write(json.dumps(outcome) + "\n")

    with ThreadPoolExecutor(jobs) as pool:
        list(pool.map(one, trials))


def _read(log: Path) -> list[Outcome]:
    return [json.loads(line) for line in log.read_text().splitlines()]


def table(study: Study, log: Path) -> str:
    """Markdown. Each cell is the mean over the seeds, and their range."""
    outcomes = _read(log)
    rows = [["", "passed", *study.columns], ["---"] * (2 + len(study.columns))]
    for side in study.sides:
        if own := [outcome for outcome in outcomes if outcome["side"] == side.label]:
            passed = f"{sum(outcome['passed'] for outcome in own)} of {len(own)}"
            rows.append([side.label, passed, *(_cell([read(each) for each in own]) for read in study.columns.values())])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def _cell(figures: list[float | None]) -> str:
    known = [each for each in figures if each is not None]
    if not known:
        return "-"
    mean, least, most = (f"{each:.4g}" for each in (statistics.mean(known), min(known), max(known)))
    return mean if least == most else f"{mean} ({least} to {most})"
