"""A search's history as an Optuna study. Importing this needs optuna."""

import inspect
import warnings
from collections.abc import Iterable, Iterator
from datetime import datetime, timedelta
from operator import attrgetter
from typing import Any

import optuna
from optuna.distributions import CategoricalDistribution, FloatDistribution, IntDistribution
from optuna.trial import TrialState

from evoring.model.candidate import Structure, canonical
from evoring.model.errors import InvalidInput
from evoring.model.rows import Evaluation
from evoring.model.search import ProblemSettings
from evoring.optimize.space import Int
from evoring.optimize.spaces.arrays import SmallArray
from evoring.optimize.spaces.encoding import Encoding
from evoring.optimize.spaces.parts import Items, Number, OneOf, Part, Stepped, Table

Parameter = tuple[str, object, Any]  # its name, its value and its distribution


def study_of(history: Iterable[Evaluation], problem: ProblemSettings, encoding: Encoding) -> Any:
    study = optuna.create_study(directions=list(problem.objectives.values()) or [problem.direction])
    with warnings.catch_warnings(action="ignore", category=optuna.exceptions.ExperimentalWarning):
        study.set_metric_names(list(problem.objectives) or ["fitness"])
    # A fork keeps an old row whose score may not hold without its fitness.
    rows = (row for row in history if row.purpose != "check" and (row.outcome != "ok" or row.fitness is not None))
    space = _Space(encoding)
    study.add_trials(_trial(row, space.parameters(row.structure)) for row in sorted(rows, key=attrgetter("time")))
    return study


def _trial(row: Evaluation, parameters: list[Parameter]) -> Any:
    step, value = row.metrics.get("step"), row.metrics.get("value")
    has_report = row.outcome == "pruned" and isinstance(value, float)
    trial = optuna.trial.create_trial(
        state={"ok": TrialState.COMPLETE, "pruned": TrialState.PRUNED}.get(row.outcome, TrialState.FAIL),
        values=list(row.objectives or [row.fitness]) if row.outcome == "ok" else None,
        params={name: value for name, value, _ in parameters},
        distributions={name: distribution for name, _, distribution in parameters},
        intermediate_values={int(step): value} if has_report and isinstance(step, int | float) else None,
        user_attrs={name: getattr(row, name) for name in ("id", "structure", "outcome", "error", "metrics")},
        **(_constraint(row.violation) if row.outcome == "ok" else {}),
    )
    trial.datetime_start = datetime.fromtimestamp(row.time)
    trial.datetime_complete = trial.datetime_start + timedelta(seconds=row.cost_s)
    return trial


def _constraint(violation: float) -> dict[str, Any]:
    """Before Optuna 5, constraints were among a trial's system attributes."""
    if "constraints" in inspect.signature(optuna.trial.create_trial).parameters:
        return {"constraints": {"violation": violation}}
    return {"system_attrs": {"constraints": [violation]}}


class _Space:
    """Optuna allows a name one kind of distribution, so a parameter's name has the options that it belongs to."""

    def __init__(self, encoding: Encoding) -> None:
        self._encoding = encoding
        self._choices: dict[OneOf, Any] = {}

    def parameters(self, structure: Structure) -> list[Parameter]:
        try:
            self._encoding.encode(structure)
        except InvalidInput:  # a client may have submitted anything
            return []
        found = self._of(self._encoding.root, structure, "")
        return [(name.removeprefix(".") or "x", value, distribution) for name, value, distribution in found]

    def _of(self, part: Part, structure: Structure, name: str) -> Iterator[Parameter]:
        match part:
            case Number() | Stepped():
                yield name, type(part.space.low)(structure), _distribution(part)
            case SmallArray():
                for (cell, value), *ends in zip(part.cells(structure, name), part.low, part.high, strict=True):
                    yield cell, value, FloatDistribution(*(min(max(float(end), -1e300), 1e300) for end in ends))
            case OneOf():
                if part not in self._choices:
                    self._choices[part] = CategoricalDistribution(_labels(part.options))
                at, own = part.opened(structure)
                label = self._choices[part].choices[at]
                yield name, label, self._choices[part]
                yield from self._of(part.options[at], own, f"{name}[{label}]")
            case Items():
                if part.length:
                    yield from self._of(part.length, len(structure), f"{name}.length")
                for at, (item, each) in enumerate(zip(part.items, structure, strict=False)):
                    yield from self._of(item, each, f"{name}.{at}")
            case Table():
                for key, each in part.by_name(structure).items():
                    yield from self._of(part.fields[key], each, f"{name}.{key}")


def _distribution(part: Number | Stepped) -> Any:
    space, high = part.space, part.at(int(part.index.space.high)) if isinstance(part, Stepped) else part.space.high
    if isinstance(space, Int):
        return IntDistribution(space.low, high, log=space.log, step=space.step or 1)
    return FloatDistribution(space.low, high, log=space.log)  # Optuna would cut a range whose step is a third


def _labels(options: list[Part]) -> list[object]:
    """Optuna tells labels apart by equality, by which 1 is True."""
    labels = list(map(_label, options))
    return labels if len(set(labels)) == len(labels) else [f"{each} #{at}" for at, each in enumerate(labels)]


def _label(option: Part) -> object:
    """A constant stands for itself, and a space is called by its first constant."""
    if option.is_fixed():
        value = option.decode(())
        return canonical(value).decode() if isinstance(value, dict | list) else value
    parts = option.fields.values() if isinstance(option, Table) else option.items if isinstance(option, Items) else ()
    return next((str(_label(each)) for each in parts if each.is_fixed()), option.outline()[0])
