"""Which config was agreed when, which one each process followed, and which place had which id."""

from bisect import bisect
from collections import defaultdict
from collections.abc import Iterator
from itertools import groupby
from math import inf
from operator import attrgetter, itemgetter
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Version
from evoring.peer.membership.peerset import NOBODY, PeerSet
from evoring.proving.check.machines import Machines, Process
from evoring.proving.history import Event, History

NOWHERE = -1  # the place of an id that no process has asked for


def decided_in(event: Event) -> Config:
    return msgspec.convert(event.fields["config"], Config)


def version_in(event: Event) -> Version:
    return event.fields["epoch"], event.fields["digest"]


def _nonce(id: int, config: Config | None) -> int | None:
    return config.by_id[id].nonce or None if config and id in config.by_id else None


class Ids:
    """An id is at a place from when a config gives it to a process there, or a process there boots with it.

    Both sides of a fork may give out one id. The nonce with which it was granted tells the two apart.
    """

    def __init__(self, history: History, roster: int) -> None:
        given = [(-inf, id, id, 0) for id in range(roster)]  # when, the id, the place, the nonce
        self._places: dict[tuple[int, int | None], list[tuple[float, int]]] = defaultdict(list)  # None: any nonce
        self._ids: dict[int, list[tuple[float, int]]] = defaultdict(list)
        lives: dict[int, int] = {}
        granted: set[tuple[int, int]] = set()
        configs: dict[Version, Config] = {}
        known: dict[tuple[int, int], Config | None] = {}  # by place and pid
        telling = (event for event in history.all(Event) if event.event in ("boot", "applying", "decided", "epoch"))
        for event in sorted(telling, key=attrgetter("time")):
            if event.event == "decided":
                config = decided_in(event)
                configs[config.version] = config
                new = [(m.id, m.nonce) for m in config.members if (m.id, m.nonce) not in granted]
                granted.update(new)
                given += [(event.time, id, lives[nonce], nonce) for id, nonce in new if nonce in lives]
            elif event.event == "epoch":
                known[event.peer, event.pid] = configs.get(version_in(event))
            else:
                lives[event.fields["life"]] = event.peer
            if event.event == "boot":
                id = event.fields.get("peer", event.peer)
                given.append((event.time, id, event.peer, _nonce(id, known.get((event.peer, event.pid))) or 0))
        held: dict[int, tuple[int, int]] = {}  # by place, the latest last: the id and the nonce
        for time, id, place, nonce in given:
            if (former := held.pop(place, None)) and former[0] != id:
                self._give_back(*former, place, [other for other, each in held.items() if each == former], time)
            held[place] = id, nonce
            for key in ((id, None), (id, nonce)):
                self._places[key].append((time, place))
            self._ids[place].append((time, id))

    def _give_back(self, id: int, nonce: int, place: int, others: list[int], time: float) -> None:
        """A stand-in that has given way, and has a new id, leaves the old one to the other place that took it."""
        for places in (self._places[id, None], self._places[id, nonce]):
            if others and places[-1][1] == place:
                places.append((time, others[-1]))

    def place_of(self, id: int, time: float, config: Config | None = None) -> int:
        """Of the peer that this config means, or else of the latest to get the id."""
        places = self._places.get((id, _nonce(id, config))) or self._places.get((id, None))
        return places[max(0, bisect(places, time, key=itemgetter(0)) - 1)][1] if places else NOWHERE

    def at(self, place: int, time: float) -> int | None:
        return next((id for since, id in reversed(self._ids.get(place, ())) if since <= time), None)

    def during(self, place: int, begin: float, end: float) -> set[int | None]:
        return {self.at(place, begin), *(id for since, id in self._ids.get(place, ()) if begin < since <= end)}


class Epoch(NamedTuple):
    time: float  # when it was first decided
    config: Config
    decider: int  # its place


class Epochs:
    """The agreed config is the latest that any process has known. It goes back only if no disk has that any more."""

    def __init__(self, history: History, machines: Machines, roster: int) -> None:
        self.first = Config.unstarted(roster)
        self.decided: dict[Version, Epoch] = {}  # in order of time
        self._lines = {id(event): line for line, event in enumerate(history.all(Event))}
        for event in sorted((each for each in history.all(Event) if each.event == "decided"), key=attrgetter("time")):
            config = decided_in(event)
            self.decided.setdefault(config.version, Epoch(event.time, config, event.peer))
        self._by_digest = {version[1]: each.config for version, each in self.decided.items()}
        self._machines = machines
        self._known_as_carried: dict[Version, list[tuple[float, float]]] = defaultdict(list)
        for process in machines.processes:
            for event in process.events.get("epoch", ()):
                if not event.fields["joint"]:
                    self._known_as_carried[version_in(event)].append((max(event.time, process.begin), process.end))
        changes = [next(same) for _, same in groupby(self._agreed(), key=lambda change: change[1].version)]
        self._times, self._configs = [time for time, _ in changes], [config for _, config in changes]
        layouts = groupby(changes, key=lambda change: change[1].members)
        # The first config moves nothing, since nothing was there.
        self.moves = [next(same)[0] for _, same in layouts][2:]  # when the members changed
        holdings = {tuple(replace(each, voter=False) for each in config.members) for config in self._configs}
        self.have_moved_copies = len(holdings - {()}) > 1  # a change of votes moves none

    def at(self, time: float) -> Config:
        return self._configs[max(0, bisect(self._times, time) - 1)]

    def during(self, begin: float, end: float) -> list[Config]:
        return self._configs[max(0, bisect(self._times, begin) - 1) : bisect(self._times, end)]

    def named(self, version: Version) -> Config:
        return self.decided[version].config if version in self.decided else self.first

    def before(self, config: Config) -> Config:
        usual = config.epoch - 1, config.ancestors[-1]  # unless it has overtaken another generation
        return self.named(usual) if usual in self.decided else self._by_digest.get(usual[1], self.first)

    def known(self, process: Process, time: float) -> Config:
        events = process.events.get("epoch", [])
        count = bisect(events, time, key=attrgetter("time"))
        return self.named(version_in(events[count - 1])) if count else self.first

    def known_when_logged(self, process: Process, event: Event) -> Config:
        """Only the order of the log tells what came first within one instant."""
        when = event.time, self._lines[id(event)]
        earlier = [each for each in process.events.get("epoch", ()) if (each.time, self._lines[id(each)]) < when]
        return self.named(version_in(earlier[-1])) if earlier else self.first

    def followed(self, process: Process) -> Iterator[tuple[float, Config]]:
        return ((event.time, self.named(version_in(event))) for event in process.events.get("epoch", ()))

    def removed_at(self, process: Process) -> float:
        """When it learned that it was a member no longer."""
        id = process.id
        return next((time for time, config in self.followed(process) if id is not None and config.is_former(id)), inf)

    def electorates(self, time: float) -> list[PeerSet]:
        """The previous voters count too, until a process that is up knows that they are not needed."""
        config = self.at(time)
        previous = peerset.unpack(config.previous_voters)
        if previous in (NOBODY, config.voters):
            return [config.voters]
        is_carried = any(since <= time < until for since, until in self._known_as_carried[config.version])
        return [config.voters] if is_carried else [config.voters, previous]

    def _agreed(self) -> Iterator[tuple[float, Config]]:
        steps: list[tuple[float, int, Version, bool]] = []  # when, where, what it knows, whether a disk may have lost
        unread: set[int] = set()  # places with another disk, which no process has read yet
        for process in self._machines.processes:
            unread |= {process.peer} if process.launch.disk != "intact" else set()
            steps += [(time, process.peer, config.version, False) for time, config in self.followed(process)]
            if (loaded := process.first("boot", "applying")) < inf:
                version = self.known(process, loaded).version
                steps.append((loaded, process.peer, version, process.peer in unread or not version[0]))
                unread.discard(process.peer)
        steps += [(own[-1].end, own[-1].peer, (0, 0), False) for own in self._machines.of_peer if own]
        known: dict[int, Version] = {}
        agreed: Version = (0, 0)
        yield -inf, self.first
        for time, place, version, is_loss in sorted(steps):
            known[place] = version
            agreed = max(known.values()) if is_loss else max(agreed, version)
            if time < inf:
                yield time, self.named(agreed)
