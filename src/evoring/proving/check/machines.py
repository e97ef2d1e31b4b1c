"""Which processes ran when, and what each peer's disk still held."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import pairwise
from math import inf
from operator import attrgetter

from msgspec.structs import replace

from evoring.proving.history import DiskState, Evaluation, Event, Exit, History, Launch, Usage

MEETING_S = 1.0  # in which a new process reaches a join address


@dataclass(eq=False)
class Process:
    launch: Launch
    exit: Exit | None = None
    events: dict[str, list[Event]] = field(default_factory=dict)  # by name, in order of time
    evaluations: list[Evaluation] = field(default_factory=list)  # in the order in which they ended
    usage: list[Usage] = field(default_factory=list)
    id: int | None = None  # with which it booted, or else the one before it at its place

    @property
    def peer(self) -> int:
        return self.launch.peer

    @property
    def begin(self) -> float:
        return self.launch.time

    @property
    def end(self) -> float:
        return self.exit.time if self.exit else inf

    @property
    def life(self) -> int | None:
        """The name that later restart reports know this process by."""
        named = self.events.get("restart") or self.events.get("boot")
        return int(named[-1].fields["life"]) if named else None

    def first(self, *names: str, since: float = -inf) -> float:
        """When it first logged one of these events; infinity if it never did."""
        return min((e.time for name in names for e in self.events.get(name, ()) if e.time >= since), default=inf)

    @property
    def handed_over(self) -> float:
        """When it first wished to go; infinity if it never did."""
        return min((each.time for each in self.events.get("wish", ()) if each.fields["to"] == "go"), default=inf)


class Machines:
    def __init__(self, history: History, peers: int) -> None:
        named = {(launch.peer, launch.pid): Process(launch) for launch in history.all(Launch)}
        for exit in sorted(history.all(Exit), key=attrgetter("time"), reverse=True):
            named[exit.peer, exit.pid].exit = exit
        for event in sorted(history.all(Event), key=attrgetter("time")):
            named[event.peer, event.pid].events.setdefault(event.event, []).append(event)
        for sample in sorted(history.all(Usage), key=attrgetter("time")):
            named[sample.peer, sample.pid].usage.append(sample)
        evaluations = defaultdict(list)
        for evaluation in history.all(Evaluation):
            evaluations[evaluation.peer, evaluation.pid].append(evaluation)
        for name, own in evaluations.items():
            named[name].evaluations = sorted(own, key=attrgetter("end"))
        self._lives = {
            name: [each for part in _split_at_new_ids(process) for each in _split_at_rebuilds(part)]
            for name, process in named.items()
        }
        self.processes = sorted((life for lives in self._lives.values() for life in lives), key=attrgetter("begin"))
        self.of_peer: list[list[Process]] = [[] for _ in range(peers + 1)]  # the last is nowhere
        for process in self.processes:
            there = self.of_peer[process.peer]
            boots = process.events.get("boot")
            process.id = boots[0].fields.get("peer", process.peer) if boots else there[-1].id if there else None
            there.append(process)

    def lives_of(self, process: Process) -> list[Process]:
        """All that ran at its place with its id."""
        return [each for each in self.of_peer[process.peer] if each.id == process.id]

    def that_logged(self, peer: int, pid: int, time: float) -> Process:
        lives = self._lives[peer, pid]
        return next((life for life in lives if time <= life.end), lives[-1])

    def running(self, peer: int, begin: float, end: float) -> Process | None:
        """The process of this peer that was up for the whole span, if there is one."""
        return next((p for p in reversed(self.of_peer[peer]) if p.begin <= begin and end < p.end), None)

    def ran_within(self, peer: int, begin: float, end: float) -> bool:
        return any(process.begin <= end and begin <= process.end for process in self.of_peer[peer])

    def up_at(self, time: float) -> list[int]:
        return [peer for peer in range(len(self.of_peer)) if self.running(peer, time, time)]

    def has_twin(self, process: Process, begin: float = -inf, end: float = inf) -> bool:
        others = (other for other in self.of_peer[process.peer] if other is not process)
        return any(other.begin < min(process.end, end) and max(process.begin, begin) < other.end for other in others)

    def is_stranded(self, process: Process, until: float) -> bool:
        """Whether it has moved, no process has been told its address, and all the addresses that it can know are dead.

        No protocol can join such a peer to the others. A process that it has shared only a moment with does not count.
        """
        launch = next(each.launch for each in self.of_peer[process.peer] if each.launch.pid == process.launch.pid)
        last_end = max((each.end for each in self.of_peer[process.peer] if each.begin < launch.time), default=inf)

        def may_meet(other: Process) -> bool:
            moves = (each.begin for each in self.of_peer[other.peer] if each.launch.has_moved)
            there_since = max((time for time in moves if time <= other.begin), default=-inf)
            is_known = there_since <= (launch.time if other.peer in launch.join else last_end)
            return is_known or (other.begin >= launch.time and process.peer in other.launch.join)

        return launch.has_moved and not any(
            may_meet(other)
            for other in self.processes
            if other.peer != process.peer and min(other.end, until) - max(other.begin, launch.time) > MEETING_S
        )

    def host(self, peer: int) -> str:
        return (self.of_peer[peer] and self.of_peer[peer][-1].launch.host) or f"peer {peer}"

    def disk_keeps(self, peer: int, first: float, last: float, at: float) -> bool:
        """Whether the peer's disk at time `at` surely holds what it synced at some moment from `first` to `last`."""
        for process in reversed(self.of_peer[peer]):
            launch = process.launch
            if any(first < rebuilt.time <= at for rebuilt in process.events.get("disk_rebuilt", ())):
                return False  # a rebuild that had to wait for room can come long after the launch
            if not first < launch.time <= at or launch.disk == "intact" or process is self.of_peer[peer][0]:
                continue
            if launch.disk != "old" or launch.copied_at is None or launch.copied_at < last:
                return False
            at = launch.copied_at  # whatever happened to the disk after the copy is undone
        # A twin has its own disk, and it may be either process that wrote or that answers.
        return not any(self.has_twin(p) for p in self.of_peer[peer] if p.begin <= at and first <= p.end)


def _split_at_new_ids(process: Process) -> Iterator[Process]:
    """One that was removed goes on as a newcomer, on the same disk. The other side of a fork may still have its id."""
    for earlier, later in pairwise(process.events.get("boot", [])):
        was_removed = (
            process.first("removed", since=earlier.time)
            < later.time
            < process.first("disk_rebuilt", since=earlier.time)
        )
        has_crossed = process.first("crossing", since=earlier.time) < later.time  # and starts again under its id
        if earlier.fields.get("peer") != later.fields.get("peer") or was_removed or has_crossed:
            before, process = _split(process, later.time - 1e-6, "intact")
            # It knew the config that gave it the id.
            process.events["epoch"] = before.events.get("epoch", [])[-1:] + process.events.get("epoch", [])
            yield before
    yield process


def _split_at_rebuilds(process: Process) -> Iterator[Process]:
    """A running peer that finds its database damaged starts afresh inside its process. That is a restart too."""
    for rebuilt in process.events.get("disk_rebuilt", []):
        time = rebuilt.time
        if process.first("restart") > time:
            # It had no state to lose yet, but its vote is gone.
            for name in ("voting", "sure"):
                if later := [event for event in process.events.pop(name, ()) if event.time > time]:
                    process.events[name] = later
            continue
        before, process = _split(process, time, "damaged")
        yield before
    yield process


def _split(process: Process, time: float, disk: DiskState) -> tuple[Process, Process]:
    launch = process.launch
    before = Process(launch, Exit(time, launch.peer, launch.pid, "exited"))
    after = Process(replace(launch, time=time, disk=disk, has_moved=False), process.exit)
    for event in (event for events in process.events.values() for event in events):
        (before if event.time <= time else after).events.setdefault(event.event, []).append(event)
    # The evaluator lives on. The job that it had in hand is the old life's, however late a stall makes it seem.
    in_hand = next((each for each in process.evaluations if time < each.end < after.first("restart")), None)
    for evaluation in process.evaluations:
        was_submitted = evaluation.kind == "submitted" and evaluation.end < after.first("restart")
        is_old = evaluation.begin <= time or evaluation is in_hand or was_submitted
        (before if is_old else after).evaluations.append(evaluation)
    before.usage = [sample for sample in process.usage if sample.time <= time]  # some counters start again
    return before, after
