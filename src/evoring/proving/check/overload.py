"""Overload must not feed itself: 30 s after the last change or fault, a whole ring is back to normal."""

from collections.abc import Iterator
from itertools import pairwise

from evoring.proving.check.facts import Facts
from evoring.proving.check.quorum import awaits_an_operator, can_read
from evoring.proving.check.verdict import Breach
from evoring.proving.history import OK

RECOVERY_S = 30.0
UNANSWERED_SHARE = 0.01


def lasting_overload(facts: Facts) -> Iterator[Breach]:
    changes = [time for process in facts.machines.processes for time in (process.begin, process.end)]
    changes += [time for each in facts.conditions.all for time in (each.begin, each.end)]
    changes += [event.time for name in ("boot", "started") for event in facts.events(name)]
    changes += [*facts.epochs.moves, *facts.retired.values()]  # until its retirement, a recovery waits for a peer
    changes += [call.end for call in facts.answered("recover") if awaits_an_operator(facts, call.begin)]
    last = min(facts.mark("audit"), facts.ended)
    for changed, end in pairwise(sorted([*(time for time in changes if time < last), last])):
        begin = changed + RECOVERY_S
        is_calm = not any(each.begin <= begin < each.end for each in facts.conditions.all)
        if begin < end and is_calm and all(facts.serving(peer, begin, begin) for peer in facts.members(begin)):
            yield from _abnormal(facts, begin, end - facts.skew_s)


def _abnormal(facts: Facts, begin: float, end: float) -> Iterator[Breach]:
    late = f"over {RECOVERY_S:g} s after the last fault"
    # Until a change is complete, a recovery also waits for the voters that it has removed.
    can_catch_up = can_read(facts, begin) and not awaits_an_operator(facts, begin)
    for name in ("peer_down", "token_replaced", *["voting"] * can_catch_up):
        if events := [event for event in facts.events(name) if begin < event.time < end]:
            yield facts.breach(events[0].time, events[0].peer, f"logged {name} {late}, the first of {len(events)}")
    if not can_catch_up:
        return
    members = filter(None, (facts.serving(peer, begin, end) for peer in facts.members(begin)))
    if silent := [process.peer for process in members if begin < end <= process.first("voting")]:
        yield facts.breach(begin, silent[0], f"had no vote {late}, the first of {len(silent)}")
    reads = [call for call in facts.calls("best", "top", "get") if begin < call.begin and call.end < end]
    reads = [call for call in reads if facts.serving(call.peer, call.begin, call.end)]
    failed = [call for call in reads if call.status not in (OK, 404)]
    if len(failed) > UNANSWERED_SHARE * len(reads):
        message = f"left a read unanswered {late}, the first of {len(failed)} in {len(reads)}"
        yield facts.breach(failed[0].begin, failed[0].peer, message)
