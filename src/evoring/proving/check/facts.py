"""A history, indexed for the questions that the checks and the measures ask."""

from bisect import bisect, bisect_left
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property
from math import inf
from operator import attrgetter

from evoring.model.errors import InvalidInput
from evoring.peer.ring.placement import ring_order
from evoring.proving.check.conditions import HARMLESS, Conditions
from evoring.proving.check.machines import Machines
from evoring.proving.check.verdict import Breach
from evoring.proving.check.work import kept_counts
from evoring.proving.history import OK, Call, Evaluation, Event, History, Listing, Mark, Operation, Setup

# A peer counts as reachable once its process has been up this long: it has loaded, joined and been noticed.
SETTLE_S = 5.0
# This long after the last fault, launch or exit, nothing of it is left to excuse a refusal.
QUIET_S = 10.0


class Facts:
    def __init__(self, history: History) -> None:
        if not history.all(Setup):
            raise InvalidInput("the history does not say what was run")
        self.history = history
        self.setup = history.all(Setup)[0]
        self.peers = self.setup.peers
        self.majority = self.peers // 2 + 1
        self.skew_s = self.setup.skew_s
        self.sign = 1.0 if self.setup.direction == "maximize" else -1.0
        self.machines = Machines(history, self.peers)
        self.conditions = Conditions(history, self.peers, self.skew_s)
        self.began = min((process.begin for process in self.machines.processes), default=0.0)
        self.kept = kept_counts(self.machines)
        self.order = ring_order(self.peers)
        self.position = {peer: position for position, peer in enumerate(self.order)}
        self._calls: dict[str, list[Call]] = defaultdict(list)
        for call in sorted(history.all(Call), key=attrgetter("begin")):
            self._calls[call.operation].append(call)
        self._events: dict[str, list[Event]] = defaultdict(list)
        for event in sorted(history.all(Event), key=attrgetter("time")):
            self._events[event.event].append(event)
        # A drill may shorten the ids in the fitness log.
        self.id_digits = next((len(evaluation.id) for evaluation in history.all(Evaluation)), None)

    def calls(self, *operations: Operation) -> list[Call]:
        return [call for operation in operations for call in self._calls[operation]]

    def answered(self, *operations: Operation) -> list[Call]:
        return [call for call in self.calls(*operations) if call.status == OK]

    def events(self, name: str) -> list[Event]:
        return self._events[name]

    def mark(self, name: str) -> float:
        """When a phase began; infinity if it never did."""
        return max((mark.time for mark in self.history.all(Mark) if mark.name == name), default=inf)

    @cached_property
    def ended(self) -> float:
        """The last moment that the history shows."""
        times = [items[-1].time for items in self._events.values() if items]
        times += [calls[-1].end for calls in self._calls.values() if calls]
        times += [mark.time for mark in self.history.all(Mark)]
        times += [process.evaluations[-1].end for process in self.machines.processes if process.evaluations]
        return max(times, default=self.began)

    @cached_property
    def finished_at(self) -> float:
        """The first time that anyone said so."""
        told = [call.end for call in self.answered("status") if call.state == "finished"]
        return min([*told, *(event.time for event in self.events("finished"))], default=inf)

    @cached_property
    def changes(self) -> list[float]:
        """When a process, a boot or a fault began or ended, or a peer was retired."""
        times = [time for process in self.machines.processes for time in (process.begin, process.end)]
        times += [event.time for name in ("boot", "renumbered", "retired") for event in self.events(name)]
        return sorted(times + [time for each in self.conditions.all for time in (each.begin, each.end)])

    def is_steady(self, begin: float, end: float) -> bool:
        return bisect_left(self.changes, begin) == bisect(self.changes, end)

    def is_calm(self, begin: float, end: float) -> bool:
        """Every unretired peer was up, and nothing was wrong with any."""
        members = (peer for peer in range(self.peers) if self.retired.get(peer, inf) > begin)
        return (
            self.is_steady(begin, end)
            and all(each.fault.kind in HARMLESS for each in self.conditions.during(begin, end))
            and all(self.machines.running(peer, begin, end) for peer in members)
        )

    def is_connected(self, peer: int, begin: float, end: float) -> bool:
        """No link was slow or lossy, and all whom this peer could reach could reach each other, throughout."""
        faults = list(self.conditions.on_links(begin, end))
        if any(each.fault.kind != "partition" or each.begin > begin or each.end < end for each in faults):
            return False
        side = [
            other for other in range(self.peers) if not any(c.cuts(peer, other) or c.cuts(other, peer) for c in faults)
        ]
        return not any(each.cuts(one, other) for each in faults for one in side for other in side)

    def score(self, evaluation: Evaluation) -> float:
        return -inf if evaluation.fitness is None else evaluation.fitness * self.sign

    @cached_property
    def shown(self) -> dict[str, list[Evaluation]]:
        """For every id that the ring showed to anyone, its evaluations in the order in which they ended."""
        ids = {id for _, _, id, _ in self.sightings()}
        return {id: self.results_of(id) for id in ids}

    def results_of(self, id: str) -> list[Evaluation]:
        return self._results.get(id[: self.id_digits], [])

    @cached_property
    def _results(self) -> dict[str, list[Evaluation]]:
        by_id = defaultdict(list)
        for evaluation in sorted(self.history.all(Evaluation), key=attrgetter("end")):
            by_id[evaluation.id].append(evaluation)
        return by_id

    def sightings(self) -> Iterator[tuple[float, int, str, float]]:
        """Every (time, peer, id, fitness) in an answer or an event."""
        for call in self.history.all(Call):
            for candidates in (call.candidates, *call.islands):
                yield from ((call.end, call.peer, *candidate) for candidate in candidates)
        for listing in self.history.all(Listing):
            yield from ((listing.time, listing.peer, *candidate) for candidate in listing.candidates)
        for event in (*self.events("archived"), *self.events("replicated")):
            yield event.time, event.peer, event.fields["id"], event.fields["fitness"]

    @cached_property
    def retired(self) -> dict[int, float]:
        """When each peer was retired. The event's own `peer` field names it."""
        return {event.fields["peer"]: event.time for event in reversed(self.events("retired"))}

    def copies_due(self, time: float) -> int:
        unretired = self.peers - sum(when <= time + self.skew_s for when in self.retired.values())
        return min(self.setup.copies, unretired)

    @property
    def segment_bytes(self) -> float:
        """The budget of one segment of the key space."""
        return self.setup.archive_disk_mb * 1e6 / min(self.setup.copies, self.peers)

    @cached_property
    def longest_evaluation_s(self) -> float:
        return self.setup.slowdown * max((each.work_s for each in self.history.all(Evaluation)), default=0.0)

    def disks_lost(self, since: float, until: float) -> list[int]:
        """The peers that may have lost something that they synced in the span."""
        changes = ((p.peer, p.launch.disk != "intact", p.begin) for p in self.machines.processes)
        lost = {peer for peer, is_other_disk, time in changes if is_other_disk and since < time <= until}
        lost.update(peer for peer in range(self.peers) if not self.machines.disk_keeps(peer, since, since, until))
        return sorted(lost.union(peer for peer, time in self.retired.items() if time <= until))

    def segment(self, id: str) -> int:
        return int(id[:16], 16) * self.peers >> 64

    def clockwise(self, position: int) -> Iterator[int]:
        return (self.order[(position + step) % self.peers] for step in range(self.peers))

    def reachable(self, asker: int, peer: int, begin: float, end: float) -> bool:
        """Whether `peer` surely could have answered `asker` at any moment of the span."""
        since = begin - SETTLE_S
        return bool(self.machines.running(peer, since, end)) and self.conditions.clear(asker, peer, since, end)

    def sure_holders(self, source: int, position: int, count: int, begin: float, end: float) -> Iterator[int]:
        """The peers that, throughout the span, were among the first `count` live ones from a position on the ring,
        whatever `source` believed about the doubtful ones, and that it could reach."""
        hosts = {self.machines.host(source)}
        one_host = len({self.machines.host(peer) for peer in range(self.peers)}) == 1
        for peer in self.clockwise(position):
            if not self.machines.ran_within(peer, begin - SETTLE_S, end):
                continue
            passed_over = peer != source and self.machines.host(peer) in hosts and not one_host
            if not passed_over and self.reachable(source, peer, begin, end):
                yield peer
            hosts.add(self.machines.host(peer))
            if (count := count - 1) == 0:
                return

    def when(self, time: float) -> str:
        return f"{time - self.began:.2f} s"

    def breach(self, time: float, peer: int, message: str) -> Breach:
        return Breach(time, (peer,), f"peer {peer} {message}")
