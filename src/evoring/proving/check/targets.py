"""The targets that a scenario sets for itself: how soon a drain ends, and how fresh the counts of a status are."""

from collections.abc import Iterator
from math import inf

from evoring.proving.check.facts import Facts
from evoring.proving.check.verdict import Breach
from evoring.proving.history import Evaluation


def missed_targets(facts: Facts) -> Iterator[Breach]:
    targets = facts.setup.targets
    if targets.drain_s:
        yield from _slow_drains(facts, targets.drain_s)
    if targets.count_age_s:
        yield from _stale_counts(facts, targets.count_age_s)


def _slow_drains(facts: Facts, limit_s: float) -> Iterator[Breach]:
    """The time runs from the first request, whether or not the ring answered it."""
    asked_at = {id: call.begin for call in reversed(facts.calls("drain")) for id in call.ids}
    exited_at = {each.id: each.end for each in facts.machines.processes if "left" in each.events}
    for id, time in asked_at.items():
        if exited_at.get(id, inf) > time + limit_s + facts.skew_s:
            message = f"had not left and exited {limit_s:g} s after it was drained"
            yield facts.breach(time + limit_s, facts.ids.place_of(id, time), message)


def _stale_counts(facts: Facts, limit_s: float) -> Iterator[Breach]:
    """A count is as old as the first evaluation that it lacks, so this suits only scenarios that lose no work."""
    ends = sorted(each.end for each in facts.history.all(Evaluation))
    for call in facts.answered("status"):
        if call.evaluations < len(ends) and (age_s := call.begin - ends[call.evaluations]) > limit_s + facts.skew_s:
            yield facts.breach(call.begin, call.peer, f"gave a count of evaluations that was {age_s:.1f} s old")
