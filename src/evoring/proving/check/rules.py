"""An acknowledged change of the stop rules or the settings holds, and a peer stops only for a rule that is met."""

import json
from collections.abc import Iterator
from math import inf
from operator import attrgetter
from typing import Any

import msgspec

from evoring.model.costs import millionths
from evoring.model.search import StopRules
from evoring.peer.membership.config import Config, Phase
from evoring.peer.termination.finish import EXHAUSTED
from evoring.proving.check.facts import QUIET_S, SETTLE_S, Facts
from evoring.proving.check.machines import Process
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.history import OK, Call, Child, Evaluation, Event, Operation, Paid, dotted

CHANGES: tuple[Operation, ...] = ("stop_rules", "continue", "configure")
REFUSED = (400, 409)
LEAST_REPEATS = 50  # in a row, before a peer may call the space exhausted


def check_rules(facts: Facts) -> Verdict:
    acknowledged = facts.answered(*CHANGES)
    breaches = [breach for call in acknowledged for breach in _undone(facts, call)]
    breaches += [*_unasked_changes(facts), *(b for p in facts.machines.processes for b in _needless_stops(facts, p))]
    return verdict(
        "rules",
        "a change of the rules holds, and only a rule that is met stops a peer",
        breaches,
        exercised=bool(acknowledged),
        summary=f"{len(acknowledged):,} changes acknowledged; continued {len(facts.continuations):,} times",
    )


def _asked(call: Call) -> dict[str, Any]:
    wanted: dict[str, Any] = json.loads(call.argument)
    return wanted if call.operation == "configure" else dotted(wanted)


def _agreed(facts: Facts, config: Config) -> dict[str, Any]:
    return config.settings | dotted(msgspec.to_builtins(config.stop or facts.setup.stop))


def _undone(facts: Facts, call: Call) -> Iterator[Breach]:
    """Only a request that did not end before this one began may replace it. An unanswered one never ends."""
    others = (each for each in facts.calls(*CHANGES) if each.status not in REFUSED)
    rivals = [_asked(each) for each in others if each.status != OK or each.end + facts.skew_s >= call.begin]
    since = call.end + facts.skew_s
    later = [(each.time, each.decider, each.config) for each in facts.epochs.decided.values() if each.time > since]
    seen = [(since, call.peer, _agreed(facts, facts.epochs.at(since)))]
    seen += [(time, peer, _agreed(facts, config)) for time, peer, config in later]
    seen += [(c.end, c.peer, c.settings) for c in facts.answered("status") if c.epoch >= facts.epochs.at(since).epoch]
    for time, peer, values in seen:
        for name, value in _asked(call).items():
            is_replaced = all(name not in rival or rival[name] != values.get(name) for rival in rivals)
            if is_replaced and not facts.may_have_forgotten(call.begin, time):
                message = f"has {name} = {values.get(name)}, though {value} was acknowledged at {facts.when(call.end)}"
                yield facts.breach(time, peer, message)
                return


def _unasked_changes(facts: Facts) -> Iterator[Breach]:
    for time, config, decider in facts.epochs.decided.values():
        before = _agreed(facts, facts.epochs.before(config))
        asked = [_asked(call) for call in facts.calls(*CHANGES) if call.begin <= time + facts.skew_s]
        for name in sorted((now := _agreed(facts, config)).keys() | before.keys()):
            if now.get(name) != before.get(name) and all(
                name not in each or each[name] != now.get(name) for each in asked
            ):
                yield facts.breach(time, decider, f"set {name} to {now.get(name)}, which nobody had asked for")


def _needless_stops(facts: Facts, process: Process) -> Iterator[Breach]:
    """By the rules that the peer knew, which may be old ones. So a cut-off peer idles for nothing else."""
    for event in process.events.get("stopping", ()):
        config, until = facts.epochs.known_when_logged(process, event), event.time + facts.skew_s
        since = facts.continuations.get(config.continuation, -inf) - facts.skew_s
        was_asked = any(
            call.begin <= until and (call.end >= since or call.status != OK) for call in facts.calls("stop")
        )
        was_done = any(each.first("done", since=since) <= until for each in facts.machines.lives_of(process))
        is_out = (process.id or 0) not in facts.unretired(config.everyone, until)
        if was_asked or was_done or is_out or config.phase == Phase.FINISHED:
            continue
        rules, reason = config.stop or facts.setup.stop, event.fields["reason"]
        if reason == EXHAUSTED:
            if objection := _why_not_exhausted(facts, process, until):
                yield facts.breach(event.time, process.peer, f"stopped for an exhausted space, though {objection}")
        elif not _is_met(facts, rules, process, until) and not _has_stalled(facts, rules, event, since):
            yield facts.breach(event.time, process.peer, f"stopped, since {reason}; no rule was met")


def has_spent(facts: Facts, rules: StopRules, time: float) -> bool:
    spent = sum(millionths(each.cost) for each in facts.history.all(Paid) if each.time <= time)
    return rules.cost is not None and spent >= millionths(rules.cost)


def _is_met(facts: Facts, rules: StopRules, process: Process, time: float) -> bool:
    made = [each for each in facts.history.all(Evaluation) if each.begin <= time]
    own = sum(each.begin <= time for life in facts.machines.lives_of(process) for each in life.evaluations)
    began = min((call.begin for call in facts.calls("start")), default=facts.began)
    target = inf if rules.target_fitness is None else rules.target_fitness * facts.sign
    return (
        len(made) >= (rules.evaluations or inf)
        or has_spent(facts, rules, time)
        or own >= (rules.evaluations_per_peer or inf)
        or time - began >= (rules.duration_s or inf)
        or max(map(facts.score, made), default=-inf) >= target
    )


def _has_stalled(facts: Facts, rules: StopRules, stopping: Event, since: float) -> bool:
    """Enough evaluations were made since the best that clients had been shown when the first peer stopped for this.

    Those from before it count too, if the ring may not have heard of them yet.
    """
    if not (limit := rules.evaluations_without_improvement):
        return False
    alike = (each.time for each in facts.events("stopping") if each.fields == stopping.fields and each.time >= since)
    decided = min(alike, default=stopping.time)
    shown = [call.candidates[0] for call in facts.answered("best") if call.end < decided - SETTLE_S]
    best = max((fitness * facts.sign for _, fitness in shown), default=-inf)
    made = [each for each in facts.history.all(Evaluation) if each.begin <= decided + facts.skew_s]
    found = min((each.end for each in made if facts.score(each) >= best), default=-inf)
    moments = sorted([found, *(time - 0.001 for time in facts.changes if time < found)], reverse=True)
    counted = next((time - QUIET_S for time in moments if facts.is_calm(time - QUIET_S, time)), -inf)
    if facts.disks_lost(facts.began, decided):  # counts fall with a lost disk, and rise again
        counted = -inf
    return sum(each.end > counted for each in made) >= limit


def _why_not_exhausted(facts: Facts, process: Process, time: float) -> str:
    """Its latest children must all have been repeats, and somebody must have evaluated each that it ever bred."""
    children = sorted(facts.history.all(Child), key=attrgetter("time"))
    first = {child.id: child for child in reversed(children)}
    own = [c for c in children if (c.peer, c.pid) == (process.peer, process.launch.pid) and c.time <= time]
    latest = (child for child in own[-LEAST_REPEATS:] if first[child.id] is child)  # random ones are not logged
    if any(all(e.begin > c.time for e in facts.results_of(c.id)) for c in latest):
        return "it was still breeding new structures"
    if not facts.disks_lost(facts.began, time):  # or a claim may have been lost with the child that it was for
        for child in (child for child in own if not facts.results_of(child.id)):
            return f"nobody ever evaluated its child {child.id}"
    return ""
