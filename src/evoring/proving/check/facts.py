"""A history, indexed for the questions that the checks and the measures ask."""

from bisect import bisect, bisect_left
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from functools import cache, cached_property
from itertools import chain
from math import inf
from operator import attrgetter

from evoring.model.errors import InvalidInput
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Phase, Version
from evoring.peer.membership.holders import Holders, Rule
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.membership.placement import Placement
from evoring.proving.check.conditions import HARMLESS, MILD, Conditions, Limits
from evoring.proving.check.epochs import NOWHERE, Epochs, Ids
from evoring.proving.check.machines import Machines, Process
from evoring.proving.check.verdict import Breach
from evoring.proving.check.work import kept_counts
from evoring.proving.history import (
    OK,
    Call,
    ClockOffset,
    Evaluation,
    Event,
    History,
    Inherited,
    Listing,
    Mark,
    Operation,
    Setup,
)

# A peer counts as reachable once its process has been up this long: it has loaded, joined and been noticed.
SETTLE_S = 5.0
# This long after the last fault, launch or exit, nothing of it is left to excuse a refusal.
QUIET_S = 10.0
# The peers tell the time of their machines, so no reading of theirs may excuse more than this.
MOST_SKEW_S = 0.5
# A check of the fitness function repeats two results, and may have to wait for one more.
CHECK_EVALUATIONS = 3


class _Those:
    """The ids that meet a condition, which is tested only for those that are asked about."""

    def __init__(self, condition: Callable[[int], bool]) -> None:
        self._condition = condition

    def __contains__(self, id: object) -> bool:
        return isinstance(id, int) and self._condition(id)


class Facts:
    def __init__(self, history: History) -> None:
        if not history.all(Setup):
            raise InvalidInput("the history does not say what was run")
        self.history = history
        self.setup = history.all(Setup)[0]
        self.peers = self.setup.peers  # places
        self.roster = self.peers if self.setup.roster is None else self.setup.roster
        self.skew_s = max(self.setup.skew_s, min(_measured_skew_s(history.all(ClockOffset)), MOST_SKEW_S))
        self.sign = 1.0 if self.setup.direction == "maximize" else -1.0
        self.machines = Machines(history, self.peers)
        self.conditions = Conditions(history, self.peers, self.skew_s)
        self.began = min((process.begin for process in self.machines.processes), default=0.0)
        self.kept = kept_counts(self.machines)
        self.ids = Ids(history, self.roster)
        self.epochs = Epochs(history, self.machines, self.roster)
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
    def finishes(self) -> list[tuple[float, float]]:
        """From when anyone first said that the run had finished, until it was continued."""
        told = [(call.end, call.peer) for call in self.answered("status") if call.state == "finished"]
        first: dict[int, float] = {}  # by continuation
        for time, peer in [*told, *((event.time, event.peer) for event in self.events("finished"))]:
            process = self.machines.running(peer, time, time)
            known = [config for at, config in self.epochs.followed(process) if at <= time] if process else []
            continuation = next((each.continuation for each in reversed(known) if each.phase == Phase.FINISHED), None)
            if continuation is not None or not known or not self.continuations:
                first[continuation or 0] = min(time, first.get(continuation or 0, inf))
        spans = [(time, self.continuations.get(continuation + 1, inf)) for continuation, time in sorted(first.items())]
        if spans and spans[-1][1] < inf and self.epochs.at(inf).phase == Phase.FINISHED:
            # The disks that knew of the continuation were lost, and the run finished as it had before that.
            spans += [(event.time, inf) for event in self.events("finished") if event.fields["declared"]][-1:]
        return spans

    @cached_property
    def continuations(self) -> dict[int, float]:
        """When each began."""
        return {
            each.config.continuation: each.time
            for each in reversed(self.epochs.decided.values())
            if each.config.continuation
        }

    @property
    def finished_at(self) -> float:
        """For good."""
        return next((time for time, continued in self.finishes if continued == inf), inf)

    def finished_since(self, begin: float, end: float) -> float:
        """When the run finished, if it was finished throughout the span; else infinity."""
        return next((time for time, continued in self.finishes if time < begin and end < continued), inf)

    @cached_property
    def changes(self) -> list[float]:
        """When a process, a boot or a fault began or ended, or the members changed."""
        times = [time for process in self.machines.processes for time in (process.begin, process.end)]
        times += [event.time for name in ("boot", "renumbered", "retired") for event in self.events(name)]
        times += self.epochs.moves
        return sorted(times + [time for each in self.conditions.all for time in (each.begin, each.end)])

    def is_steady(self, begin: float, end: float) -> bool:
        return bisect_left(self.changes, begin) == bisect(self.changes, end)

    def is_calm(self, begin: float, end: float) -> bool:
        """Every member was up, and nothing was wrong with any."""
        return (
            self.is_steady(begin, end)
            and all(each.fault.kind in HARMLESS for each in self.conditions.during(begin, end))
            and all(self.serving(peer, begin, end) for peer in self.members(begin))
        )

    def is_connected(self, peer: int, begin: float, end: float) -> bool:
        """This peer was not slow or lossy, and all whom it could reach could reach each other, throughout."""
        faults = [each for each in self.conditions.on_links(begin, end) if peer in each.peers]
        if any(each.fault.kind != "partition" or each.begin > begin or each.end < end for each in faults):
            return False
        side = [
            other for other in range(self.peers) if not any(c.cuts(peer, other) or c.cuts(other, peer) for c in faults)
        ]
        return not any(each.cuts(one, other) for each in faults for one in side for other in side)

    def score(self, evaluation: Evaluation) -> float:
        return -inf if evaluation.fitness is None or evaluation.violation else evaluation.fitness * self.sign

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
        for old in (each for each in self.history.all(Inherited) if each.is_unchanged):
            by_id[old.id].append(Evaluation(self.began, self.began, NOWHERE, 0, old.id, "submitted", old.fitness, 0.0))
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
        """When each id was retired, as far as anyone has said."""
        told = [(event.time, event.fields["peer"]) for event in self.events("retired")]
        told += [(each.time, id) for each in self.epochs.decided.values() for id in each.config.retired]
        return {id: time for time, id in sorted(told, reverse=True)}

    @cached_property
    def started_anew(self) -> list[float]:
        return [mark.time for mark in self.history.all(Mark) if mark.name == "anew"]

    @cached_property
    def stand_ins(self) -> dict[Process, int]:
        """Each process to which `recover` gave an absent member's id, with that member's place."""
        return {
            process: place
            for call in self.calls("recover")
            if call.argument == "True"
            for process in self.machines.of_peer[call.peer]
            if process.id is not None and call.begin <= (boot := process.first("boot")) <= call.end
            if (place := self.ids.place_of(process.id, boot - 0.001)) not in (process.peer, NOWHERE)
        }

    def is_given_up(self, peer: int, since: float, at: float) -> bool:
        """Whether the ring has stopped counting on what this place held. A new start gives up all that are absent."""
        for time in (time for time in self.started_anew if since < time <= at):
            if self.machines.ran_within(peer, -inf, time) and not self.machines.running(peer, time, time):
                return True
        if any(place == peer and since < each.first("boot") <= at for each, place in self.stand_ins.items()):
            return True
        return any(id in self.retired and self.retired[id] <= at for id in self.ids.during(peer, since, at))

    def places(self, ids: Iterable[int], time: float, config: Config | None = None) -> list[int]:
        """As this config means the ids, by default the agreed one."""
        config = config or self.epochs.at(time)
        return [self.ids.place_of(id, time, config) for id in ids]

    def known_at(self, peer: int, time: float) -> Config:
        """The config that the process at this place followed, or else the last one there."""
        begun = (each for each in self.machines.of_peer[peer] if each.begin <= time)
        process = max(begun, key=lambda each: (time < each.end, time < each.end or each.end), default=None)
        return self.epochs.known(process, time) if process else self.epochs.first

    def unretired(self, ids: PeerSet, time: float) -> PeerSet:
        return ids - peerset.of(id for id, when in self.retired.items() if when <= time)

    def members(self, time: float) -> list[int]:
        """The places of the agreed members that are not retired."""
        return self.places(self.unretired(self.epochs.at(time).everyone, time), time)

    def voters(self, time: float) -> list[int]:
        return self.places(self.epochs.at(time).voters, time)

    def majority(self, time: float) -> int:
        return len(self.epochs.at(time).voters) // 2 + 1

    def is_majority(self, places: Collection[int], time: float, of: list[PeerSet] | None = None) -> bool:
        """Of each electorate, by default the agreed ones."""
        places = set(places)
        electorates = (self.places(voters, time) for voters in of or self.epochs.electorates(time))
        return all(2 * sum(peer in places for peer in voters) > len(voters) for voters in electorates)

    def serving(self, peer: int, begin: float, end: float) -> Process | None:
        """The process at this place that was up, and a member, for the whole span."""
        process = self.machines.running(peer, begin, end)
        if process is None or ("applying" in process.events and process.first("boot") > begin):
            return None
        return process if all(process.id in each.by_id for each in self.epochs.during(begin, end)) else None

    def copies_due(self, time: float, config: Config | None = None) -> int:
        """On the members that stay. For an acknowledgement, give its config: those that are leaving count too."""
        members = config.everyone if config else self.epochs.at(time).staying
        return min(self.setup.copies, len(self.unretired(members, time + self.skew_s)))

    def values_of(self, name: str, first: float) -> list[float]:
        """All that a setting has had."""
        return [first, *(each.config.settings.get(name, first) for each in self.epochs.decided.values())]

    def segment_bytes(self, disk_mb: float, time: float) -> float:
        """The budget of one segment of the key space."""
        return disk_mb * 1e6 / max(1, min(self.setup.copies, len(self.epochs.at(time).spans)))

    @cached_property
    def longest_evaluation_s(self) -> float:
        return self.setup.slowdown * max((each.work_s for each in self.history.all(Evaluation)), default=0.0)

    def checked_by(self, peer: int, begin: float) -> float:
        """When a check of the fitness function that began then is due to have ended."""
        limit_s = SETTLE_S + CHECK_EVALUATIONS * max(self.longest_evaluation_s, self.setup.cost_s)
        for each in sorted(self.conditions.all, key=attrgetter("begin")):
            if peer in each.peers and each.fault.kind not in HARMLESS and each.begin <= begin + limit_s:
                begin = max(begin, each.end)
        return begin + limit_s

    def disks_lost(self, since: float, until: float) -> list[int]:
        """The peers that may have lost something that they synced in the span."""
        later = (process for own in self.machines.of_peer for process in own[1:])
        lost = {process.peer for process in later if process.launch.disk != "intact" and since < process.begin <= until}
        lost.update(peer for peer in range(self.peers) if not self.machines.disk_keeps(peer, since, since, until))
        return sorted(lost.union(peer for peer in range(self.peers) if self.is_given_up(peer, since, until)))

    def may_have_forgotten(self, since: float, until: float) -> bool:
        """Whether most voters of some config of the span may have lost their disks in it."""
        stand_ins = (each.peer for each in self.stand_ins if since < each.first("boot") <= until)
        lost = list({*self.disks_lost(since, until), *stand_ins})
        return any(self.is_majority(lost, until, [each.voters]) for each in self.epochs.during(since, until))

    def segment(self, id: str, time: float) -> int:
        """The position of its usual owner."""
        config = self.epochs.at(time)
        return config.spans[config.span_of(bytes.fromhex(id[:16]))] if config.spans else 0

    def position(self, process: Process, time: float) -> int:
        return next((at for at, each in enumerate(self.epochs.at(time).members) if each.id == process.id), 0)

    def knows_the_members(self, peer: int, begin: float, end: float) -> bool:
        """They did not change in the span, and the process at this place knew them from its beginning."""
        process, agreed = self.machines.running(peer, begin, begin), self.epochs.at(begin)
        if bisect_left(self.epochs.moves, begin - SETTLE_S) != bisect(self.epochs.moves, end):
            return False
        return not self.epochs.moves or (
            process is not None and self.epochs.known(process, begin).members == agreed.members
        )

    def reachable(self, asker: int, peer: int, begin: float, end: float, limits: Limits = MILD) -> bool:
        """Whether `peer` surely could have answered `asker` at any moment of the span."""
        since = begin - SETTLE_S
        return bool(self.serving(peer, since, end)) and self.conditions.clear(asker, peer, since, end, limits)

    def holders(self, rule: Rule, time: float, is_up: Callable[[int], object]) -> list[int]:
        """The places that should hold a set, if those places are up.

        The ring's own placement says only which come first. So a bug in it cannot lower the number that are owed.
        """
        config = self.epochs.at(time)

        def is_live(id: int) -> bool:
            return id in config.staying and bool(is_up(self.ids.place_of(id, time, config)))

        if config.version not in self._placements:
            self._placements[config.version] = config.placement(max(self.setup.copies, 2))
        named = Holders(self._placements[config.version], _Those(is_live)).in_order(rule)
        ids: list[int] = []
        for id in chain(named, (member.id for member in config.members)):
            if id not in ids and id != rule.owner and is_live(id):
                ids.append(id)
            if len(ids) == rule.copies:
                break
        return [self.ids.place_of(id, time, config) for id in ids]

    def islands_rule(self, process: Process, time: float, copies: int) -> Rule:
        return Rule(self.position(process, time), copies, by_capacity=True, owner=process.id)

    def sure_holders(self, source: int, rule: Rule, begin: float, end: float, limits: Limits = MILD) -> list[int]:
        """The peers that were a set's holders throughout the span, whether `source` believed the doubtful ones to be
        up or down, and that it could reach."""
        if not self.knows_the_members(source, begin, end):
            return []
        is_sure = cache(lambda peer: self.reachable(source, peer, begin, end, limits))
        at_most = self.holders(rule, begin, lambda peer: self.machines.ran_within(peer, begin - SETTLE_S, end))
        return [peer for peer in self.holders(rule, begin, is_sure) if peer in at_most]

    @cached_property
    def _placements(self) -> dict[Version, Placement]:
        return {}

    def when(self, time: float) -> str:
        return f"{time - self.began:.2f} s"

    def breach(self, time: float, peer: int, message: str) -> Breach:
        return Breach(time, (peer,), f"peer {peer} {message}")


def _measured_skew_s(offsets: list[ClockOffset]) -> float:
    return max([0.0, *(each.most_s for each in offsets)]) - min([0.0, *(each.least_s for each in offsets)])
