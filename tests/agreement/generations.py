"""Every way in which a few peers can recover, change their rules and meet. The moves and the configs are the real ones.

Paxos is taken as given: a config that a majority of its voters holds may get one successor. `recover` may be asked of
any peers that hold one config, rightly or not. An offer that could ever have been made may arrive at any later time,
and any confirmation may fail, so crashes, partitions and delays of any length are all covered.
"""

import itertools
from collections.abc import Iterator
from typing import NamedTuple

from msgspec.structs import replace

from evoring.peer.consensus import generations
from evoring.peer.consensus.generations import Move
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Version
from tests.agreement.walk import Breached, walk

UNDONE = "a peer gives up its history for a config that never had a majority"
FALLS = "a peer's epoch falls"
NO_MAJORITY = "the latest confirmed config has lost its majority"
APART = "a generation has a majority, and another stays apart for good"


class Scene(NamedTuple):
    peers: int = 3
    recoveries: int = 2
    changes: int = 1
    overtakes: int = 1


class State(NamedTuple):
    held: tuple[Version, ...]  # by each peer
    decided: frozenset[Version]
    confirmed: frozenset[Version]  # all that a majority has ever held
    left: Scene


class Model:
    def __init__(self, scene: Scene) -> None:
        self._scene = scene
        self._first = Config.of_roster(scene.peers).succeeding(Config.unstarted(scene.peers))
        self.configs = {self._first.version: self._first}
        self._lines = {self._first.version: (self._first.version,)}  # kept here, so as not to trust the configs

    def explore(self):
        first = frozenset([self._first.version])
        return walk(State((self._first.version,) * self._scene.peers, first, first, self._scene), self._steps)

    def _steps(self, state: State) -> Iterator[tuple[str, State]]:
        meetings = list(self._meetings(state))
        if not meetings and state.left.overtakes and len(set(state.held)) > 1 and self._with_majority(state.held):
            raise Breached(APART)
        yield from meetings
        for peer, version in enumerate(state.held):
            config, left = self.configs[version], state.left
            if left.changes and self._can_decide(state, config):
                changed = replace(config, commands=config.commands + 1)
                yield self._decide(state, peer, changed, "changes the rules", changes=left.changes - 1)
            others = [each for each, held in enumerate(state.held) if held == version and each != peer]
            for present in _subsets(others) if left.recoveries and peer in config.by_id else ():
                if absent := config.by_id.keys() - {peer, *present}:
                    recovered = config.in_generation(left.recoveries).without(absent)
                    yield self._decide(state, peer, recovered, f"gives up {absent}", recoveries=left.recoveries - 1)

    def _meetings(self, state: State) -> Iterator[tuple[str, State]]:
        for (peer, version), offered in itertools.product(enumerate(state.held), sorted(state.decided)):
            mine, theirs = self.configs[version], self.configs[offered]
            outcomes = itertools.product({False, offered in state.confirmed}, {False, version in state.confirmed})
            moves = {generations.move_for(mine, theirs, *each) for each in outcomes}
            if moves & {Move.FOLLOW, Move.CROSS_OVER} or (theirs.generation == mine.generation and offered > version):
                yield self._take(state, peer, offered, f"takes {offered}")
            if Move.OVERTAKE in moves and state.left.overtakes and self._can_decide(state, mine):
                later = generations.overtaking(mine, offered)
                yield self._decide(state, peer, later, f"overtakes {offered}", overtakes=state.left.overtakes - 1)

    def _with_majority(self, held: tuple[Version, ...]) -> set[Version]:
        return {version for version in held if self._is_majority([each == version for each in held], version)}

    def _is_majority(self, counts: list[bool], version: Version) -> bool:
        peers = peerset.of(itertools.compress(itertools.count(), counts))
        return peerset.is_majority(peers, (self.configs[version].voters,))

    def _can_decide(self, state: State, config: Config) -> bool:
        kin = (each for each in state.decided if self.configs[each].generation == config.generation)
        return max(kin) == config.version and config.version in self._with_majority(state.held)

    def _decide(self, state: State, peer: int, wanted: Config, words: str, **left: int) -> tuple[str, State]:
        config = wanted.succeeding(self.configs[state.held[peer]])
        self.configs[config.version] = config
        self._lines[config.version] = (*self._lines[state.held[peer]], config.version)
        state = state._replace(decided=state.decided | {config.version}, left=state.left._replace(**left))
        return self._take(state, peer, config.version, words)

    def _take(self, state: State, peer: int, version: Version, words: str) -> tuple[str, State]:
        words, before = f"peer {peer} {words}", state.held[peer]
        if version < before:
            raise Breached(FALLS, words)
        if before not in self._lines[version] and version not in state.confirmed:
            raise Breached(UNDONE, words)
        held = (*state.held[:peer], version, *state.held[peer + 1 :])
        latest = max(confirmed := state.confirmed | self._with_majority(held))
        if not self._is_majority([latest in self._lines[each] for each in held], latest):
            raise Breached(NO_MAJORITY, words)
        return words, state._replace(held=held, confirmed=confirmed)


def _subsets(peers: list[int]) -> Iterator[tuple[int, ...]]:
    return itertools.chain.from_iterable(itertools.combinations(peers, size) for size in range(len(peers) + 1))
