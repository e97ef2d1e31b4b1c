"""One peer asks all, through a tree two levels deep.

Asking 600 peers directly overflows the asker's receive buffer. So the peers are cut into about sqrt(n) groups, and
one of each relays the question and combines the answers. A tally carries the *set* of those who answered, so an
answer that comes by two routes counts once. Whoever is still missing is asked again in a new wave, with other
relays and twice the patience.
"""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

import msgspec

from evoring.model.errors import Unsure
from evoring.peer.context import Context
from evoring.peer.ring import peerset
from evoring.peer.ring.rpc import Message, Request, raw, reply_decoder, request_decoder
from evoring.peer.waiting import OVERLOADED, Bell, in_turn, now

Answer = TypeVar("Answer")

DIRECT_PEERS = 32
CHEAP_POLL_PEERS = 8
SEARCHES = 2  # at once
WAVES_S = (0.15, 0.3, 0.6, 1.5)
WAVES_FOR_STRAGGLERS = 2  # once a majority has answered


class Question(Request[Answer], frozen=True):
    def combine(self, answers: list[Answer]) -> Answer:
        """Must not depend on order or on repeats."""
        raise NotImplementedError


class Relayed(Message, frozen=True):
    answered: bytes
    answer: msgspec.Raw


class Relay(Request[Relayed], frozen=True):
    kind: str
    question: msgspec.Raw
    peers: list[int]
    patience_s: float


@dataclass
class Tally(Generic[Answer]):
    answered: int
    answer: Answer
    silent: int = 0  # the members that did not answer; all of them, if the asker may not know who they are


class Poller:
    def __init__(self, ctx: Context) -> None:
        self._ctx = ctx
        self._searches = asyncio.Semaphore(SEARCHES)
        ctx.rpc.serve(Relay, self._relay)

    async def poll(
        self,
        question: Question[Answer],
        enough: Callable[[Tally[Answer]], bool] = lambda tally: False,
        thrifty: bool = False,
    ) -> Tally[Answer]:
        """Ask every live peer, this one included. Ends early once the tally is `enough`.

        If `thrifty`, the first wave asks only a majority and a margin.
        """
        members = self._ctx.members
        tally, everyone = Tally(0, question.combine([])), members.config.everyone
        arrived: list[tuple[int, Answer]] = []
        bell = Bell()

        def count(answered: int, answer: Answer) -> None:
            arrived.append((answered, answer))
            bell.ring()

        for wave, usual_s in enumerate(WAVES_S):
            patience_s = usual_s + 2 * self._ctx.health.slack_s
            missing = [peer for peer in members.alive() if not tally.answered >> peer & 1]
            if not missing or (wave >= WAVES_FOR_STRAGGLERS and members.is_majority(tally.answered)):
                break
            if thrifty and wave == 0:
                first = self._ctx.rng.randrange(len(missing))
                voters = members.config.voters & ~peerset.of(members.suspects)
                trusted = [peer for peer in missing[first:] + missing[:first] if voters >> peer & 1]
                missing = trusted[: members.config.voters.bit_count() * 6 // 10 + 2]
            awaited = peerset.of(missing)
            self._ask(question, missing, patience_s, count)
            ends = now() + 1.5 * patience_s
            while awaited & ~tally.answered and await bell.wait(ends - now()):
                tally.answer = question.combine([tally.answer, *(answer for _, answer in arrived)])
                for answered, _ in arrived:
                    tally.answered |= answered
                arrived.clear()
                if enough(tally):
                    return tally
        is_behind = self._ctx.rpc.ahead[0] > members.config.version
        tally.silent = (everyone | members.config.everyone) & (-1 if is_behind else ~tally.answered)
        return tally

    async def search(self, question: Question[Answer], enough: Callable[[Tally[Answer]], bool]) -> Tally[Answer]:
        """A poll that any peer may want at any time, and so the first work to be shed. Raises Unsure."""
        if self._ctx.members.size <= CHEAP_POLL_PEERS:
            return await self.poll(question, enough)
        async with in_turn(self._searches):
            if self._ctx.health.is_overloaded:
                raise Unsure(OVERLOADED)
            return await self.poll(question, enough)

    def _ask(
        self, question: Question[Answer], peers: list[int], patience_s: float, count: Callable[[int, Answer], None]
    ) -> None:
        rpc, members = self._ctx.rpc, self._ctx.members
        timeout_s = patience_s + 2 * WAVES_S[-1]  # an answer to an early wave still counts in a later one

        def ask_directly(peer: int) -> None:
            rpc.ask(peer, question, timeout_s, lambda answer: None if answer is None else count(1 << peer, answer))

        def count_relayed(reply: Relayed | None) -> None:
            if reply is not None:
                count(peerset.unpack(reply.answered), reply_decoder(type(question))(reply.answer))

        if len(peers) <= DIRECT_PEERS:
            for peer in peers:
                ask_directly(peer)
            return
        encoded, size = raw(question), math.isqrt(len(peers)) + 1
        for start in range(0, len(peers), size):
            group = peers[start : start + size]
            relay = self._ctx.rng.choice([peer for peer in group if peer not in members.suspects] or group)
            request = Relay(type(question).__name__, encoded, group, patience_s)
            rpc.ask(relay, request, timeout_s, count_relayed)

    async def _relay(self, request: Relay, sender: int) -> Relayed:
        rpc = self._ctx.rpc
        question: Question[Any] = request_decoder(rpc.kinds[request.kind])(request.question)
        calls = {peer: rpc.call(peer, question, request.patience_s / 2, tries=2) for peer in request.peers}
        await asyncio.wait(calls.values(), timeout=request.patience_s)
        answers = {peer: call.result() for peer, call in calls.items() if call.done() and call.result() is not None}
        return Relayed(peerset.pack(peerset.of(answers)), raw(question.combine(list(answers.values()))))
