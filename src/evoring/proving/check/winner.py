"""The winner of a noisy run comes from fresh repeats, is not forgotten, stays readable, and costs little.

Only a simulation logs the repeats themselves.
"""

import itertools
import math
import statistics
from collections.abc import Iterator
from math import inf

from evoring.proving.check.facts import SETTLE_S, Facts
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.history import Call, Evaluation, Event, Listing, Repeated, ShownWinner

MOST_SHARE = 0.03  # of the evaluations, which leaves room for the tests for shifts
SHORT_SHARE, SHORT_REPEATS = 0.1, 128
MOST_BATCHES = 12  # of which every subset is tried


def check_winner(facts: Facts) -> Verdict:
    reads = [call for call in facts.answered("status") if call.winner]
    first = {call.winner: call for call in reversed(reads) if call.winner and call.winner.repeats}
    breaches = [*_at_the_finish(facts, reads)]
    if facts.setup.cost == "simulated":
        breaches += [*(b for shown, call in first.items() for b in _stale(facts, shown, call)), *_too_many(facts)]
    repeats = sum(len(each.fitness) for each in facts.history.all(Repeated))
    return verdict(
        "winner",
        "a noisy run's winner comes from fresh repeats, and is kept",
        breaches,
        exercised=bool(reads),
        summary=f"{len(first):,} figures shown, from {repeats:,} repeats",
    )


def _stale(facts: Facts, shown: ShownWinner, call: Call) -> Iterator[Breach]:
    """Its figures must be those of repeats that began after it was chosen. Faults may have lost whole batches."""
    if facts.setup.old_folders:
        return
    measured = (each for each in facts.events("measured") if each.fields["id"] == shown.id and each.time <= call.end)
    for event in measured:
        batches, is_calm = _batches_for(facts, event), facts.is_calm(_chosen_at(facts, event) - SETTLE_S, event.time)
        if not is_calm and len(batches) > MOST_BATCHES and sum(map(len, batches)) > shown.repeats:
            return
        sizes = [len(batches)] if is_calm or len(batches) > MOST_BATCHES else range(1, len(batches) + 1)
        for counted in itertools.chain.from_iterable(itertools.combinations(batches, size) for size in sizes):
            if len(fresh := [*itertools.chain(*counted)]) == shown.repeats > 1:
                figures = statistics.mean(fresh), statistics.stdev(fresh) / math.sqrt(len(fresh))
                if all(map(math.isclose, figures, (shown.mean, shown.standard_error or 0.0))):
                    return
    message = f"showed {shown.id} at {shown.mean} from {shown.repeats} repeats, which its fresh repeats do not give"
    yield facts.breach(call.end, call.peer, message)


def _chosen_at(facts: Facts, measured: Event) -> float:
    own = (each for each in facts.events("chosen") if (each.peer, each.pid) == (measured.peer, measured.pid))
    return max((each.time for each in own if each.time <= measured.time), default=inf)


def _batches_for(facts: Facts, measured: Event) -> list[list[float]]:
    since = _chosen_at(facts, measured)
    batches = (each for each in facts.history.all(Repeated) if since <= each.begin and each.end <= measured.time)
    return [[one for one in each.fitness if one is not None] for each in batches if each.id == measured.fields["id"]]


def _at_the_finish(facts: Facts, reads: list[Call]) -> Iterator[Breach]:
    """All name one winner. It is a measured one if any was shown before, and the archive has it."""
    last = [call for call in reads if call.begin >= facts.mark("audit") and call.state == "finished"]
    earlier = [call for call in reads if call.winner and call.winner.repeats]
    for call in last if earlier and not facts.may_have_forgotten(earlier[0].begin, facts.ended) else ():
        assert call.winner
        if call.winner != last[0].winner:
            yield facts.breach(call.end, call.peer, f"names {call.winner}, and peer {last[0].peer} {last[0].winner}")
        elif not call.winner.repeats:
            yield facts.breach(call.end, call.peer, f"has forgotten the winner of {facts.when(earlier[-1].end)}")
        elif len(facts.disks_lost(facts.began, facts.ended)) <= (facts.peers > 2):  # it is pinned on two disks
            for listing in (each for each in facts.history.all(Listing) if not each.unreachable):
                if call.winner.id not in dict(listing.candidates):
                    yield facts.breach(listing.time, listing.peer, f"does not list the winner, {call.winner.id}")


def _too_many(facts: Facts) -> Iterator[Breach]:
    """A fault may have a round played again, and a target calls for contests of its own. So may a continuation."""
    batches, made = facts.history.all(Repeated), len(facts.history.all(Evaluation))
    if batches and facts.is_calm(batches[0].begin, facts.ended) and facts.setup.stop.target_fitness is None:
        repeats = sum(len(each.fitness) for each in batches)
        allowed = max(MOST_SHARE * made, min(SHORT_SHARE * made, SHORT_REPEATS))
        if repeats > allowed + SHORT_REPEATS * sum(each > 0 for each in facts.continuations):
            yield Breach(batches[-1].end, (), f"the ring made {repeats:,} repeats for {made:,} evaluations")
