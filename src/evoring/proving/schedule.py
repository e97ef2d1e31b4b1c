"""Expands a scenario into a timed list of actions, and tells a runner whom each one hits.

`expand` is a pure function of the scenario, whose seed is part of it. Every machine of a drill therefore derives
the same list, passes all of it through its own `Cast`, and applies what concerns its own peers.

A fault becomes one or more episodes. An episode has a `begin`, an `end` if it lasts, and a `prepare` if a disk has
to be copied aside so that it can come back old. Churn and bursts become one episode for each crash.
"""

from collections.abc import Iterator, Sequence
from itertools import count
from random import Random
from typing import Literal

import msgspec
from msgspec.structs import replace

from evoring.peer.membership.placement import ring_order
from evoring.proving.faults import (
    Aimed,
    Choice,
    Churn,
    Crash,
    DiskState,
    Fault,
    FullDisk,
    Join,
    Kill,
    Lasting,
    Leave,
    Partition,
    PowerLoss,
    Preempt,
    Retire,
    Start,
    Stop,
    Terminate,
    Victims,
)
from evoring.proving.scenario import RingSettings, Scenario

Peers = tuple[int, ...]
Phase = Literal["prepare", "begin", "end"]

SHORTEST_DOWN_S = 0.1
RETIRE_AFTER_HEAL_S = 5.0


class Action(msgspec.Struct, frozen=True):
    """One step. `fault` is never a `Churn` or a `Preempt`. Its times are spent: only its kind and settings matter."""

    at_s: float  # after time zero
    phase: Phase
    episode: int
    fault: Fault
    victims: Peers | Choice  # a Choice (token_holder or best_holders) depends on the moment

    @property
    def downs(self) -> bool:
        return isinstance(self.fault, Crash | Leave) and self.phase == "begin"

    @property
    def launches(self) -> bool:
        return isinstance(self.fault, Crash) and self.phase == "end"


def expand(scenario: Scenario) -> list[Action]:
    """All actions in the order of their times, with the heal, the retirements and the final stop."""
    expansion = _Expansion(scenario)
    # Each fault has its own random stream, so editing one leaves the victims of the others as they were.
    for index, fault in enumerate(scenario.faults):
        rng = Random(f"{scenario.seed}/fault/{index}")
        for turn in range(fault.repeat):
            expansion.add(_repeated(fault, turn), rng)
    if not scenario.ring.started:
        expansion.add(Start(at_s=expansion.retire_s, victims=()), Random(0))
    expansion.add(Stop(at_s=scenario.duration_s + scenario.settle_s), Random(0))
    return sorted(expansion.actions, key=lambda action: action.at_s)


def _repeated(fault: Fault, turn: int) -> Fault:
    if isinstance(fault, Aimed) and isinstance(choice := fault.victims, Choice) and choice.choose == "consecutive":
        fault = replace(fault, victims=replace(choice, first=(choice.first or 0) + turn * (choice.count or 1)))
    return replace(fault, at_s=fault.at_s + turn * fault.every_s, repeat=1)


class _Expansion:
    def __init__(self, scenario: Scenario) -> None:
        self.ring = scenario.ring
        self.heal_s = scenario.duration_s
        self.retire_s = self.heal_s + min(RETIRE_AFTER_HEAL_S, scenario.settle_s)
        self.actions: list[Action] = []
        self._episodes = count()

    def add(self, fault: Fault, rng: Random) -> None:
        if isinstance(fault, Churn):
            for crash in _crashes(fault, self.ring.places, self._end_of(fault), rng):
                self.add(crash, rng)
            return
        victims = pick(fault.victims, self.ring, rng) if isinstance(fault, Aimed) else ()
        if isinstance(fault, Partition):
            against, bridges = (None if v is None else pick(v, self.ring, rng) for v in (fault.against, fault.bridges))
            fault = replace(fault, against=against, bridges=bridges)
        if isinstance(fault, Preempt):
            self._episode(Terminate(leave_within_s=fault.leave_within_s), victims, fault.at_s)
            self._episode(Leave(), victims, fault.at_s + fault.notice_s)
        elif isinstance(fault, Crash) and fault.spread_s and isinstance(victims, tuple):
            for peer in victims:
                self._episode(fault, (peer,), min(fault.at_s + rng.random() * fault.spread_s, self._end_of(fault)))
        else:
            self._episode(fault, victims, fault.at_s)

    def _episode(self, fault: Fault, victims: Peers | Choice, begin_s: float) -> None:
        episode = next(self._episodes)

        def step(at_s: float, phase: Phase, what: Fault = fault, whom: Peers | Choice = victims) -> None:
            self.actions.append(Action(round(at_s, 6), phase, episode, what, whom))

        if isinstance(fault, Crash) and fault.disk == "old":
            whom = victims if isinstance(victims, tuple) else tuple(range(self.ring.places))
            step(max(0.0, fault.at_s - fault.old_by_s), "prepare", whom=whom)
        step(begin_s, "begin")
        if isinstance(fault, Crash) and fault.disk == "full":
            step(begin_s, "begin", FullDisk())
            step(min(self._end_of(fault) + fault.full_for_s, self.heal_s), "end", FullDisk())
        if isinstance(fault, Lasting):
            step(self._end_of(fault), "end")
        if isinstance(fault, Leave):
            step(self.retire_s, "begin", Retire())

    def _end_of(self, fault: Lasting | Churn) -> float:
        return self.heal_s if fault.for_s is None else min(fault.at_s + fault.for_s, self.heal_s)


def _crashes(churn: Churn, peers: int, until_s: float, rng: Random) -> Iterator[Kill | PowerLoss]:
    disks: tuple[DiskState, ...] = ("empty", "old", "damaged", "full", "intact")
    shares = [churn.empty, churn.old, churn.damaged, churn.full]
    shares.append(max(0.0, 1 - sum(shares)))
    back_at_s = [0.0] * peers
    now_s = churn.at_s
    while (now_s := now_s + rng.expovariate(churn.per_minute * peers / 60)) < until_s:
        if not (up := [peer for peer in range(peers) if back_at_s[peer] < now_s]):
            continue
        peer = rng.choice(up)
        down_s = max(SHORTEST_DOWN_S, rng.expovariate(1 / churn.down_s))
        back_at_s[peer] = now_s + down_s
        yield (PowerLoss if rng.random() < churn.power_loss else Kill)(
            at_s=now_s,
            for_s=down_s,
            victims=(peer,),
            disk=rng.choices(disks, shares)[0],
            old_by_s=churn.old_by_s,
            new_address=rng.random() < churn.new_address,
        )


def pick(victims: Victims, ring: RingSettings, rng: Random) -> Peers | Choice:
    """The peers that `victims` stands for, or the choice itself if only the moment can tell."""
    if isinstance(victims, tuple):
        return tuple(dict.fromkeys(victims))
    choice = Choice(choose=victims) if isinstance(victims, str) else victims
    everyone = range(ring.places)
    first = rng.randrange(ring.places) if choice.first is None else choice.first
    match choice.choose:
        case "everyone":
            return tuple(everyone)
        case "random":
            return tuple(rng.sample(everyone, _how_many(choice, ring.places)))
        case "neighbours":
            return _walk(first, choice.skip, 1, ring.places)[: _how_many(choice, ring.places)]
        case "consecutive":
            return tuple(everyone[first:][: _how_many(choice, ring.places)])
        case "host" | "site":
            is_host = choice.choose == "host"
            group_of, groups = (ring.host_of, ring.host_count) if is_host else (ring.site_of, ring.site_count)
            chosen = {(group_of(first) + step) % groups for step in range(_how_many(choice, groups))}
            return tuple(peer for peer in everyone if group_of(peer) in chosen)
        case "token_holder" | "best_holders":
            return choice


def _how_many(choice: Choice, among: int, default: int = 1) -> int:
    if choice.count is not None:
        return min(choice.count, among)
    return default if choice.share is None else max(1, int(choice.share * among + 1e-9))


def _walk(first: int, skip: int, direction: int, peers: int) -> Peers:
    order = ring_order(peers)
    start = order.index(first) + skip
    return tuple(order[(start + direction * step) % peers] for step in range(peers))


def severed(partition: Partition, side: Sequence[int], peers: int) -> list[tuple[frozenset[int], frozenset[int]]]:
    """For an expanded partition, pairs of (senders, receivers) between which everything is lost."""
    bridges = partition.bridges if isinstance(partition.bridges, tuple) else ()
    inside = frozenset(side).difference(bridges)
    outside = frozenset(partition.against if isinstance(partition.against, tuple) else range(peers))
    outside = outside.difference(inside, bridges)
    cuts = {"sent": [(inside, outside)], "received": [(outside, inside)]}
    return cuts.get(partition.lose, [(inside, outside), (outside, inside)])


class Cast:
    """Keeps track of who is in which episode, so that overlapping faults make sense.

    A peer is down while any episode holds it down: only the first takes it down, and only the last launches it,
    with that episode's disk. One that is gone is never launched, and a spare one is held down until it joins.
    """

    def __init__(self, peers: int, spare: int = 0) -> None:
        self._peers = peers + spare
        self._spare = set(range(peers, peers + spare))
        self._victims: dict[int, Peers] = {}
        self._holds = [0] * peers + [1] * spare
        self.gone: set[int] = set()

    def is_down(self, peer: int) -> bool:
        return self._holds[peer] > 0

    def question(self, action: Action) -> Literal["token_holder", "best_holders"] | None:
        """What the runner must find out about the ring before it calls `hit`."""
        if isinstance(action.victims, tuple) or action.episode in self._victims:
            return None
        return "token_holder" if action.victims.choose == "token_holder" else "best_holders"

    def hit(self, action: Action, answer: Sequence[int] = ()) -> Peers:
        """The peers to apply the action to now. Call it once for every action, in order."""
        victims = action.victims
        if isinstance(victims, Choice):
            if self.question(action):
                self._victims[action.episode] = self._resolve(victims, answer)
            victims = self._victims[action.episode]
        if action.downs:
            for peer in victims:
                self._holds[peer] += 1
            if isinstance(action.fault, Leave):
                self.gone.update(victims)
            return tuple(peer for peer in victims if self._holds[peer] == 1)
        if isinstance(action.fault, Join):
            for peer in self._spare.intersection(victims):
                self._holds[peer] -= 1
            self._spare.difference_update(victims)
        if action.launches:
            for peer in victims:
                self._holds[peer] -= 1
            return tuple(peer for peer in victims if self._holds[peer] == 0)
        return victims

    def _resolve(self, choice: Choice, answer: Sequence[int]) -> Peers:
        if choice.choose == "best_holders" or not answer:
            return tuple(answer[: _how_many(choice, self._peers, default=len(answer))])
        backwards = [peer for peer in _walk(answer[0], 0, -1, self._peers) if not self.is_down(peer)]
        return tuple(backwards[: _how_many(choice, self._peers)])
