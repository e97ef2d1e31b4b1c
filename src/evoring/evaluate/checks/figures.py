"""Compares a result's *figures* with those of its repeats: its later objectives, its niche and its violation.

Only the fitness has to repeat. A figure may vary, as a measured time does.
"""

from collections.abc import Container, Sequence

from msgspec.structs import replace

from evoring.evaluate.problem import is_close
from evoring.model.record import Record, Traits
from evoring.model.search import ProblemSettings

VIOLATION, OBJECTIVE = "the violation", "objective"


def measured(problem: ProblemSettings) -> set[str]:
    """The figures that are declared to vary."""
    figures = {name: f"{OBJECTIVE} {at}" for at, name in enumerate(problem.objective_names[1:], 2)}
    return {each for name, each in ({"violation": VIOLATION} | figures).items() if name in (problem.measured or ())}


def beside_repeats(old: Traits | None, repeats: Sequence[Record]) -> dict[str, tuple[float, list[float]]]:
    """By its name in words, each figure's old value and its new ones."""
    found = [_figures(each.traits) for each in repeats]
    return {
        name: (before, now)
        for name, before in _figures(old).items()
        if (now := [each[name] for each in found if name in each])
    }


def unrepeated(old: Traits | None, repeats: Sequence[Record], tolerance: float) -> set[str]:
    """The figures that have another value in any repeat."""
    figures = beside_repeats(old, repeats).items()
    return {name for name, (before, now) in figures if not all(is_close(each, before, tolerance) for each in now)}


def steady_change(
    old: Traits | None, repeats: Sequence[Record], tolerance: float, varying: Container[str] = ()
) -> str | None:
    """In words, a figure on which the repeats agree with each other and not with `old`."""
    for name, (before, now) in beside_repeats(old, repeats).items():
        is_steady = all(is_close(each, now[0], tolerance) and not is_close(each, before, tolerance) for each in now)
        if is_steady and name not in varying:
            return f"gives {now[0]!r} for {name}, which was {before!r}"
    return None


def without_violation(old: Traits | None) -> Traits | None:
    """What to compare repeats with, if the violation may be a measured one.

    Every repeat within the limit gives exactly 0, which would pass for a steady change. Those beyond it still vary.
    """
    return old and replace(old, violation=0.0)


def _figures(traits: Traits | None) -> dict[str, float]:
    traits = traits or Traits()
    return {
        **{f"{OBJECTIVE} {at}": each for at, each in enumerate(traits.objectives[1:], 2)},
        **{f"niche.{at}": each for at, each in enumerate(traits.niche)},
        VIOLATION: traits.violation,
    }
