"""P4, the best never goes down: a read that begins after another has ended shows no less."""

from bisect import bisect_left
from collections.abc import Iterator
from math import inf

from evoring.proving.check.facts import Facts
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.history import OK, Call

# A read writes its value to everyone it can reach, but waits only for a majority. The rest have it this much later.
SPREAD_S = 2.0


def check_best(facts: Facts) -> Verdict:
    reads = [call for call in facts.calls("best", "top", "status") if _names_a_best(call)]
    breaches, excused = [], 0
    for earlier, later in _falls(facts, reads):
        if _wiped_out(facts, earlier, later):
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


def _falls(facts: Facts, reads: list[Call]) -> Iterator[tuple[Call, Call]]:
    """Each read that shows less than an earlier one, with the latest such earlier one."""

    def depth(call: Call) -> float:
        return -call.candidates[0][1] * facts.sign if call.candidates else inf

    by_end = sorted(reads, key=lambda call: call.end, reverse=True)
    peaks: list[Call] = []  # ended reads that no later one has matched, so highest first
    for read in sorted(reads, key=lambda call: call.begin):
        while by_end and by_end[-1].end + facts.skew_s < read.begin:
            ended = by_end.pop()
            del peaks[bisect_left(peaks, depth(ended), key=depth) :]
            peaks.append(ended)
        if higher := bisect_left(peaks, depth(read), key=depth):
            yield peaks[higher - 1], read


def _wiped_out(facts: Facts, earlier: Call, later: Call) -> bool:
    """The promise's one limit: a majority lost its disks at once, and nobody else that can be asked has the value."""
    machines = facts.machines
    written = earlier.begin, earlier.end + SPREAD_S
    if any(
        facts.reachable(earlier.peer, peer, *written)
        and machines.disk_keeps(peer, *written, later.end)
        and facts.reachable(later.peer, peer, later.begin, later.end)
        for peer in range(facts.peers)
    ):
        return False
    return majority_wiped(facts, earlier.begin, earlier.end, later.end)


def majority_wiped(facts: Facts, begin: float, written: float, end: float) -> bool:
    """Whether at one moment up to `end` a majority had lost what it synced from `begin` to `written`, and not yet
    caught up again. A disk that is back, and old but not that old, has lost nothing."""
    machines = facts.machines
    kept = [machines.running(p, end, end) and machines.disk_keeps(p, begin, written, end) for p in range(facts.peers)]
    spans = [list(blank_spans(facts, peer)) for peer in range(facts.peers) if not kept[peer]]
    moments = [begin, *(first for own in spans for first, _ in own if begin < first <= end)]
    return any(sum(any(a <= at <= b for a, b in own) for own in spans) >= facts.majority for at in moments)


def blank_spans(facts: Facts, peer: int) -> Iterator[tuple[float, float]]:
    """When the peer had lost what its disk held, and had not caught up again."""
    processes = facts.machines.of_peer[peer]
    for index, process in enumerate(processes):
        later = processes[index + 1 :]
        if not later:
            yield process.end, inf  # a machine that never returns takes its disk with it
        elif later[0].launch.disk != "intact":
            yield min(process.end, later[0].begin), min(each.first("voting") for each in later)


def _tell(facts: Facts, read: Call) -> str:
    shown = f"{read.candidates[0][1]} ({read.candidates[0][0]})" if read.candidates else "an empty archive"
    return (
        f"{read.operation} at peer {read.peer}, from {facts.when(read.begin)} to {facts.when(read.end)}, showed {shown}"
    )
