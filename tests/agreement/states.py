"""Real run states and configs, numbered, so that the model compares integers and runs each real call once."""

import functools
from collections.abc import Iterable
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from evoring.peer.consensus.agreement import Agreement
from evoring.peer.consensus.committee import committee, read_quorum
from evoring.peer.consensus.run_state import Best, RunState
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config
from evoring.peer.membership.peerset import PeerSet


def mask_of(peers: Iterable[int]) -> int:
    return sum(1 << peer for peer in peers)


def peers_in(mask: int) -> PeerSet:
    return peerset.of(peer for peer in range(mask.bit_length()) if mask >> peer & 1)


class Change(NamedTuple):
    """What one proposer wants. With no field, it changes only a setting."""

    promote: tuple[int, ...] = ()
    remove: tuple[int, ...] = ()
    committee: tuple[int, ...] = ()  # a change without any restores the usual one

    def of(self, config: Config, name: str) -> Config:
        changed = config.changed(self.promote, voter=True).without(self.remove)
        return replace(
            changed, settings=config.settings | {name: True}, committee=peerset.pack(peerset.of(self.committee))
        )


class View(NamedTuple):
    """What a run state means for a round that writes it."""

    epoch: int
    version: tuple[int, int]
    electorates: tuple[int, ...]  # the model's sets of peers are bit masks
    required: int
    must_answer: int
    committees: tuple[tuple[int, int], ...]  # each with its read quorum
    has_best: bool


class States:
    def __init__(self, first: Config) -> None:
        self.real: list[RunState] = []
        self.views: list[View] = []
        self.configs = {first.version: first}
        self._numbers: dict[bytes, int] = {}
        self.merge = functools.cache(self._merge)
        self.advance = functools.cache(self._advance)
        self.may_skip_the_write_back = functools.cache(self._may_skip_the_write_back)
        self.choices = functools.cache(self._choices)
        self.empty = self.number(RunState())
        self.best = self.number(RunState(best=Best(1.0, b"best", b"")))

    def number(self, state: RunState) -> int:
        config = self.configs[state.agreement.version]
        electorates = state.agreement.electorates(config)
        counted = config.everyone | electorates[-1]
        state = replace(state, retired=peerset.pack(peerset.unpack(state.retired) & counted))
        number = self._numbers.setdefault(msgspec.msgpack.encode(state), len(self.real))
        if number == len(self.real):
            self.real.append(state)
            required, must_answer = mask_of(state.required_voters(config)), mask_of(state.must_answer(config))
            electorates = tuple(map(mask_of, electorates))
            committees = tuple(
                (mask_of(committee(*of)), read_quorum(of[0])) for of in state.agreement.committees(config)
            )
            self.views.append(
                View(config.epoch, config.version, electorates, required, must_answer, committees, bool(state.best))
            )
        return number

    def _merge(self, one: int, other: int) -> int:
        return self.number(self.real[one].merge(self.real[other]))

    def _may_skip_the_write_back(self, written: int, read: int) -> bool:
        state = self.real[written]
        return state.dominates(state.due_without_scores(self.real[read], self.configs[state.agreement.version]))

    def promise(self, known: int, count: int) -> int:
        agreement = replace(self.real[known].agreement, promised=(count, 0))
        return self.merge(known, self.number(RunState(agreement)))

    def _advance(self, committed: int, count: int, change: Change) -> int | None:
        """One turn of `Reconfigurer.change`. None if the proposer is outbid, or has its change."""
        agreement = self.real[committed].agreement
        config, name = self.configs[agreement.version], f"proposer {count}"
        if agreement.transferred and name in config.settings:
            return None
        following = agreement.advance((count, 0), config, lambda: change.of(config, name).succeeding(config))
        if following is None:
            return None
        if following.accepted:
            self.configs[following.accepted.difference.version] = following.accepted.difference.applied_to(config)
        return self.merge(committed, self.number(RunState(following)))

    def _choices(self, known: int, written: frozenset[int], proposes: bool) -> list[int]:
        """All that gossip can make of a state, but for those that would act the same while they know more."""
        reached = {known}
        for each in sorted(written):
            reached |= {self.merge(state, each) for state in reached}

        def acts_as(state: int) -> object:
            agreement = self.number(RunState(self.real[state].agreement)) if proposes else None
            return agreement, self.views[state][:-1], self.real[state].retired

        def is_needless(state: int) -> bool:
            less = (other for other in reached if other != state and self.merge(state, other) == state)
            return any(acts_as(other) == acts_as(state) for other in less)

        return [state for state in sorted(reached) if not is_needless(state)]

    def describe(self, number: int) -> str:
        state = self.real[number]
        agreement: Agreement = state.agreement
        words = [f"epoch {agreement.version[0]} {self._voters(self.configs[agreement.version])}"]
        words += ["joint"] * (not agreement.transferred) + [f"promise {agreement.promised[0]}"] * any(
            agreement.promised
        )
        if agreement.accepted:
            proposed = self.configs[agreement.accepted.difference.version]
            words.append(f"proposal {agreement.accepted.number[0]} {self._voters(proposed)}")
        words += ["the best"] * bool(state.best)
        words += [f"{peer} retired" for peer in peerset.unpack(state.retired)]
        return f"[{', '.join(words)}]"

    def _voters(self, config: Config) -> str:
        by = "".join(name.removeprefix("proposer ") for name in config.settings)
        return f"of {''.join(map(str, config.voters))}" + f" by {by}" * bool(by)
