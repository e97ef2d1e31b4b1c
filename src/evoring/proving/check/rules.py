"""An acknowledged change of the stop rules or the settings holds, and a peer stops only for a rule that is met."""

import json
from collections.abc import Iterator
from math import inf
from typing import Any

import msgspec

from evoring.model.search import StopRules
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Phase
from evoring.peer.termination.finish import EXHAUSTED
from evoring.proving.check.facts import Facts
from evoring.proving.check.machines import Process
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.history import OK, Call, Evaluation, Operation, dotted

CHANGES: tuple[Operation, ...] = ("stop_rules", "continue", "configure")
REFUSED = (400, 409)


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
        config, until = facts.epochs.known(process, event.time), event.time + facts.skew_s
        since = facts.continuations.get(config.period, -inf) - facts.skew_s
        was_asked = any(
            call.begin <= until and (call.end >= since or call.status != OK) for call in facts.calls("stop")
        )
        was_done = any(each.first("done", since=since) <= until for each in facts.machines.lives_of(process))
        is_out = not peerset.has(facts.unretired(config.everyone, until), process.id or 0)
        if was_asked or was_done or is_out or config.phase == Phase.FINISHED or event.fields["reason"] == EXHAUSTED:
            continue
        if not _is_met(facts, config.stop or facts.setup.stop, process, until):
            yield facts.breach(event.time, process.peer, f"stopped, since {event.fields['reason']}; no rule was met")


def _is_met(facts: Facts, rules: StopRules, process: Process, time: float) -> bool:
    made = [each for each in facts.history.all(Evaluation) if each.begin <= time]
    own = sum(each.begin <= time for life in facts.machines.lives_of(process) for each in life.evaluations)
    began = min((call.begin for call in facts.calls("start")), default=facts.began)
    target = inf if rules.target_fitness is None else rules.target_fitness * facts.sign
    return (
        len(made) >= (rules.evaluations or inf)
        or len(made) > (rules.evaluations_without_improvement or inf)  # what the ring knew of as its best is not logged
        or own >= (rules.evaluations_per_peer or inf)
        or time - began >= (rules.duration_s or inf)
        or max(map(facts.score, made), default=-inf) >= target
    )
