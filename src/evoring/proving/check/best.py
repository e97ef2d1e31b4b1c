"""P4, the best never goes down: a read that begins after another has ended shows no less."""

from bisect import bisect_left
from collections.abc import Iterator
from math import inf

from evoring.proving.check.facts import Facts
from evoring.proving.check.quorum import is_lost, lost_at_once, low_points
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.history import OK, Call

# A read writes its value to everyone it can reach, but waits only for a majority. The rest have it this much later.
SPREAD_S = 2.0


def check_best(facts: Facts) -> Verdict:
    reads = [call for call in facts.calls("best", "top", "status") if _names_a_best(call)]
    breaches, excused = [], 0
    for higher, later in _falls(facts, reads):
        earlier = next((read for read in higher if not _wiped_out(facts, read, later)), None)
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
