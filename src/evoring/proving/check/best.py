"""P4, the best never goes down: a read that begins after another has ended shows no less."""

from bisect import bisect_left
from collections.abc import Iterator
from math import inf

from evoring.proving.check.facts import SETTLE_S, Facts
from evoring.proving.check.lineage import are_apart, are_forked, must_have_met
from evoring.proving.check.quorum import is_lost, lost_at_once, low_points
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.history import OK, Call

# A read writes its value to everyone it can reach, but waits only for a majority. The rest have it this much later.
SPREAD_S = 2.0


def check_best(facts: Facts) -> Verdict:
    reads = [call for call in facts.calls("best", "top", "status") if _names_a_best(call)]
    breaches, excused, excuses = [], 0, (_wiped_out, _is_across_a_fork, _is_across_a_new_start)
    for higher, later in _falls(facts, reads):
        earlier = next((read for read in higher if not any(why(facts, read, later) for why in excuses)), None)
        if earlier is None:
            excused += 1
            continue
        message = f"{_tell(facts, later)}, although earlier {_tell(facts, earlier)}"
        breaches.append(Breach(later.end, (later.peer, earlier.peer), message))
    first, last = min((c.end for c in reads), default=inf), max((c.begin for c in reads), default=-inf)
    faults = sum(first < process.end < last for process in facts.machines.processes)
    faults += sum(condition.begin < last and first < condition.end for condition in facts.conditions.all)
    values = len({call.candidates[0] for call in reads if call.candidates})
    return verdict(
        "P4",
        "the best never goes down",
        breaches,
        exercised=values > 0 and faults > 0,
        summary=f"{len(reads):,} reads of {values:,} values across {faults:,} faults; {excused:,} falls excused",
    )


def _names_a_best(call: Call) -> bool:
    """`best` with a 404 and an empty `top` say that there is none. A status without a best says nothing."""
    if call.operation == "status":
        return bool(call.candidates)
    return call.status == OK or (call.status == 404 and call.operation == "best")


def _falls(facts: Facts, reads: list[Call]) -> Iterator[tuple[tuple[Call, Call], Call]]:
    """Each read that shows less than earlier ones, with the last and the first of those.

    A value has reached the most peers by the last, and the most old disks by the first.
    """

    def depth(call: Call) -> float:
        return -call.candidates[0][1] * facts.sign if call.candidates else inf

    by_end = sorted(reads, key=lambda call: call.end, reverse=True)
    peaks: list[Call] = []  # ended reads that no later one has matched, so highest first
    records: list[Call] = []  # ended reads that no earlier one had matched, so highest last
    for read in sorted(reads, key=lambda call: call.begin):
        while by_end and by_end[-1].end + facts.skew_s < read.begin:
            ended = by_end.pop()
            if not records or depth(ended) < depth(records[-1]):
                records.append(ended)
            del peaks[bisect_left(peaks, depth(ended), key=depth) :]
            peaks.append(ended)
        if higher := bisect_left(peaks, depth(read), key=depth):
            yield (peaks[higher - 1], next(each for each in records if depth(each) < depth(read))), read


def _wiped_out(facts: Facts, earlier: Call, later: Call) -> bool:
    """The promise's one limit: a majority lost its disks at once, and the value had reached nobody else."""
    return any(_is_gone(facts, earlier, time) for time in low_points(facts, earlier.end, later.end))


def _is_across_a_fork(facts: Facts, earlier: Call, later: Call) -> bool:
    """The reads were on two sides of a fork, and no voter on the later one had been given the value and kept it."""
    holders = set(_keepers(facts, earlier, later.end))
    if any(must_have_met(facts, later.peer, peer, later.begin) for peer in holders):
        return False
    holders = {peer for peer in holders if not facts.is_given_up(peer, earlier.begin, later.end)}
    sides = [facts.known_at(earlier.peer, time) for time in (earlier.begin, earlier.end)]
    for time in (later.begin, later.end):
        config = facts.known_at(later.peer, time)
        voters = holders.intersection(facts.places(config.voters, time, config))
        is_across = any(are_forked(facts, side, config, time=later.end) for side in sides)
        if is_across and all(are_apart(facts, later.peer, peer, time) for peer in voters):
            return True
    return False


def _keepers(facts: Facts, read: Call, until: float) -> Iterator[int]:
    """The members on the read's side whose disks surely have its value. That side need not have the agreed config."""
    since, written = read.begin - SETTLE_S, (read.begin, read.end + SPREAD_S)
    config = facts.known_at(read.peer, read.end)
    for peer in facts.places(config.everyone, read.end, config):
        process = facts.machines.running(peer, since, written[1])
        if (
            process
            and process.first("boot") < since
            and facts.conditions.clear(read.peer, peer, since, written[1])
            and facts.machines.disk_keeps(peer, *written, until)
            and not any(are_apart(facts, read.peer, peer, time) for time in (since, *written))
        ):
            yield peer


def _is_across_a_new_start(facts: Facts, earlier: Call, later: Call) -> bool:
    """With `start --anew` the operator has given up every disk that is absent, but none that is there."""
    is_across = any(earlier.end < time < later.end for time in facts.started_anew)
    written = earlier.begin, earlier.end + SPREAD_S
    holders = (peer for peer in facts.voters(earlier.end) if facts.reachable(earlier.peer, peer, *written))
    return is_across and all(is_lost(facts, p, *written, later.end) for p in holders if p in facts.voters(later.end))


def _is_gone(facts: Facts, earlier: Call, time: float) -> bool:
    written = earlier.begin, earlier.end + SPREAD_S
    there = [peer for peer in range(facts.peers) if facts.machines.ran_within(peer, earlier.begin, earlier.end)]
    holders = (peer for peer in there if facts.reachable(earlier.peer, peer, *written))
    still = facts.voters(time)
    if not all(is_lost(facts, peer, *written, time) for peer in holders if peer in still):
        return False
    # Each config since the read has taken the value over, from the voters that were up.
    for config in facts.epochs.during(earlier.begin, time):
        voters = facts.places(config.voters, time)
        had_it = [peer for peer in voters if peer in there or peer not in facts.voters(earlier.begin)]
        if 2 * lost_at_once(facts, had_it, earlier.begin, earlier.end, time) > len(voters):
            return True
    return False


def _tell(facts: Facts, read: Call) -> str:
    shown = f"{read.candidates[0][1]} ({read.candidates[0][0]})" if read.candidates else "an empty archive"
    return (
        f"{read.operation} at peer {read.peer}, from {facts.when(read.begin)} to {facts.when(read.end)}, showed {shown}"
    )
