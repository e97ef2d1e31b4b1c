"""P6, a lost token is replaced within 20 s of its loss.

Whoever holds the token logs a pulse every 2 s, so a token is lost no later than 2 s after its last pulse. A longer
silence than those 22 s is a breach, on any side of a partition, if a peer there was well for all of it.
"""

from bisect import bisect
from collections.abc import Iterator
from itertools import pairwise
from math import inf
from typing import NamedTuple

from evoring.proving.check.facts import Facts
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.history import Event

REPLACE_S = 20.0
PULSE_S = 2.0
HOLD_S = 0.1  # a peer that dies this soon after it said that it held the token took the token with it


class Silence(NamedTuple):
    begin: float
    end: float
    side: frozenset[int]


def signs(facts: Facts) -> list[Event]:
    names = ("token_made", "token_replaced", "token_pulse")
    return sorted((event for name in names for event in facts.events(name)), key=lambda event: event.time)


def silences(facts: Facts) -> Iterator[Silence]:
    """The spans between signs of a token: in the whole ring, and on each side while it is split."""
    seen = signs(facts)
    spans = [Silence(facts.began, facts.ended, frozenset(range(facts.peers)))]
    changes = [facts.began, *facts.conditions.partition_changes(facts.began, facts.ended), facts.ended]
    for begin, end in pairwise(changes):
        spans += [Silence(begin, end, side) for side in facts.conditions.sides(begin) if len(side) < facts.peers]
    for begin, end, side in spans:
        times = [event.time for event in seen if begin < event.time < end and event.peer in side]
        yield from (Silence(*pair, side) for pair in pairwise([begin, *times, end]))


def check_token(facts: Facts) -> Verdict:
    limit_s = REPLACE_S + PULSE_S + facts.skew_s
    long = (silence for silence in silences(facts) if silence.end - silence.begin > limit_s)
    breaches = [breach for silence in long if (breach := _waited_out(facts, silence, limit_s))]
    replaced = len(replacement_times_s(facts))
    holders = (call for call in facts.answered("peer") if call.holds_token)
    holder_died = any(not facts.machines.running(call.peer, call.begin, call.end + HOLD_S) for call in holders)
    return verdict(
        "P6",
        "a lost token is replaced within 20 s",
        breaches,
        exercised=replaced > 0 or holder_died,
        summary=f"{len(facts.events('token_pulse')):,} pulses; {replaced:,} replacements",
    )


def _waited_out(facts: Facts, silence: Silence, limit_s: float) -> Breach | None:
    for process in facts.machines.processes:
        since = max((e.time for e in process.events.get("continued", ()) if e.time < silence.end), default=-inf)
        begin = max(silence.begin, process.first("started", "token_pulse"), process.first("restart"), since)
        end = min(silence.end, process.end, facts.epochs.removed_at(process), process.first("finished", since=since))
        if process.peer not in silence.side or end - begin <= limit_s:
            continue
        recoveries = (c.end + 0.001 for c in facts.conditions.all if begin < c.end < end - limit_s)
        spans = ((time, time + limit_s) for time in (begin, *recoveries))
        if any(
            facts.conditions.well(process.peer, *span) and not _may_hear_one(facts, silence, *span) for span in spans
        ):
            where = "the ring" if len(silence.side) == facts.peers else f"its side of {len(silence.side)}"
            message = f"was well, yet {where} had no token from {facts.when(begin)} to {facts.when(end)}"
            return facts.breach(begin + limit_s, process.peer, message)
    return None


def _may_hear_one(facts: Facts, silence: Silence, begin: float, end: float) -> bool:
    """Pulses cross a one-way cut until their senders give this side up, which poor links delay. No token is lost."""
    faults = [each.fault for each in facts.conditions.on_links(begin, end)]
    is_heard = any(fault.one_way and silence.side <= set(fault.sides[0]) for fault in faults)
    return is_heard and any(fault.kind == "network" for fault in faults)


def replacement_times_s(facts: Facts) -> list[float]:
    """For each replacement, the time since the last sign of a token on that side, which the loss cannot precede.

    A token that a watcher sends again keeps its generation; that shows as a late pulse with a crash before it.
    Time in which the replacing peer was not yet there, or was stalled, is left out.
    """
    seen, times = signs(facts), []
    first_pulse = min((event.time for event in facts.events("token_pulse")), default=inf)
    crashes = sorted(process.end for process in facts.machines.processes)
    for index, event in enumerate(seen):
        after_a_crash = bisect(crashes, seen[index - 1].time) < bisect(crashes, event.time)
        if event.time <= first_pulse or not (event.event == "token_replaced" or after_a_crash):
            continue
        side = next(side for side in facts.conditions.sides(event.time) if event.peer in side)
        earlier = (seen[back] for back in range(index - 1, -1, -1))
        last = next((e.time for e in earlier if e.peer in side or _together(facts, e, event.peer)), facts.began)
        since = max(last, facts.machines.that_logged(event.peer, event.pid, event.time).begin)
        times.append(event.time - since - facts.conditions.stalled_s(event.peer, since, event.time))
    return [time_s for time_s in times if time_s > PULSE_S]  # any sooner, and there was a token


def _together(facts: Facts, sign: Event, peer: int) -> bool:
    return any(sign.peer in side and peer in side for side in facts.conditions.sides(sign.time))
