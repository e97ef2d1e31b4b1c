"""One peer asks all, through a tree two levels deep.

Asking 600 peers directly overflows the asker's receive buffer. So the peers are cut into about sqrt(n) groups, and
one of each relays the query and combines the answers. A set of replies carries the *set* of those who answered, so an
answer that comes by two routes counts once. Whoever is still missing is asked again in a new wave, with other
relays and twice the patience.
"""

import asyncio
import functools
import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

import msgspec

from evoring.model.errors import Unsure
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import NOBODY, PeerSet
from evoring.peer.rpc.calls import Message, Request, raw, reply_decoder, request_decoder
from evoring.peer.waiting import OVERLOADED, AutoResetEvent, in_turn, now, resolve, within

Answer = TypeVar("Answer")

DIRECT_PEERS = 32
CHEAP_POLL_PEERS = 8
SEARCHES = 2  # at once
HASTY_WAVE_S = 0.03
WAVES_S = (0.15, 0.3, 0.6, 1.5)
LOOK_EVERY_S = 0.5
WAVES_FOR_STRAGGLERS = 2  # once a majority has answered


class Query(Request[Answer], frozen=True):
    def combine(self, answers: list[Answer]) -> Answer:
        """Must not depend on order or on repeats."""
        raise NotImplementedError


class Relayed(Message, frozen=True):
    answered: bytes
    answer: msgspec.Raw


class Relay(Request[Relayed], frozen=True):
    kind: str
    query: msgspec.Raw
    peers: list[int]
    wait_s: float


@dataclass
class Replies(Generic[Answer]):
    answered: PeerSet
    answer: Answer
    silent: PeerSet = NOBODY  # the members that did not answer; all of them, if the asker may not know who they are


class ScatterGather:
    def __init__(self, ctx: Context) -> None:
        self._ctx = ctx
        self._reached = NOBODY  # who answered the latest poll, and so will do as relays
        self._searches = asyncio.Semaphore(SEARCHES)
        ctx.rpc.serve(Relay, self._relay)

    async def poll(
        self,
        query: Query[Answer],
        enough: Callable[[Replies[Answer]], bool] = lambda replies: False,
        hasty: bool = False,
        straggler_waves: int = WAVES_FOR_STRAGGLERS,
        for_readers: bool = False,
    ) -> Replies[Answer]:
        """Ask every live peer, this one included. Ends early once the set of replies is `enough`.

        If `hasty`, a short wave comes first, whose relays do not wait for the silent. If `for_readers`, only the last
        wave waits for peers on poor links.
        """
        members = self._ctx.members
        replies, everyone = Replies(NOBODY, query.combine([])), members.config.everyone
        arrived: list[tuple[PeerSet, Answer]] = []
        wake = AutoResetEvent()

        def count(answered: PeerSet, answer: Answer) -> None:
            arrived.append((answered, answer))
            wake.set()

        for wave, usual_s in enumerate((HASTY_WAVE_S, *WAVES_S) if hasty else WAVES_S, -hasty):
            is_last = usual_s == WAVES_S[-1]
            wait_s = functools.partial(
                self._wait_s,
                usual_s + is_last * self._ctx.store.patience_s,  # a vote waits for a sync
                for_readers and not is_last,
            )
            missing = [peer for peer in members.alive() if peer not in replies.answered]
            if not missing or (wave >= straggler_waves and members.is_majority(replies.answered)):
                break
            awaited = peerset.of(missing)
            self._ask(query, missing, wait_s(), count)
            began = now()
            while awaited - replies.answered and await self._is_woken(wake, began, wait_s):
                replies.answer = query.combine([replies.answer, *(answer for _, answer in arrived)])
                for answered, _ in arrived:
                    replies.answered |= answered
                self._reached = replies.answered
                arrived.clear()
                if enough(replies):
                    return replies
        replies.silent = (everyone | members.config.everyone) - (
            NOBODY if self._ctx.rpc.is_behind else replies.answered
        )
        return replies

    async def first(
        self, query: Query[Answer], peers: list[int], needed: int, is_yes: Callable[[Answer], bool], wait_s: float
    ) -> bool:
        """Asks a few peers once. Whether enough say yes in time."""
        verdict: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        awaited = {True: needed, False: len(peers) - needed + 1}

        def count(answer: Answer | None) -> None:
            awaited[said := answer is not None and is_yes(answer)] -= 1
            if not awaited[said]:
                resolve(verdict, said)

        for peer in peers:
            self._ctx.rpc.ask(peer, query, 2 * WAVES_S[-1], count)
        return bool(await within(wait_s + self._ctx.health.readers_slack_s, verdict))

    def _wait_s(self, usual_s: float, is_urgent: bool) -> float:
        return usual_s + 2 * (self._ctx.health.readers_slack_s if is_urgent else self._ctx.health.slack_s)

    async def _is_woken(self, wake: AutoResetEvent, began: float, wait_s: Callable[[], float]) -> bool:
        """Before the wave ends. The slack is that of now, since what a pause has caused is soon gone."""
        while (left_s := began + 1.5 * wait_s() - now()) > LOOK_EVERY_S:
            if await wake.wait(LOOK_EVERY_S):
                return True
        return await wake.wait(left_s)

    async def search(self, query: Query[Answer], enough: Callable[[Replies[Answer]], bool]) -> Replies[Answer]:
        """A poll that any peer may want at any time, and so the first work to be shed. Raises Unsure."""
        if self._ctx.members.size <= CHEAP_POLL_PEERS:
            return await self.poll(query, enough)
        async with in_turn(self._searches):
            if self._ctx.health.is_overloaded:
                raise Unsure(OVERLOADED)
            return await self.poll(query, enough)

    def _ask(
        self, query: Query[Answer], peers: list[int], wait_s: float, count: Callable[[PeerSet, Answer], None]
    ) -> None:
        rpc, members = self._ctx.rpc, self._ctx.members
        timeout_s = wait_s + 2 * WAVES_S[-1]  # an answer to an early wave still counts in a later one

        def ask_directly(peer: int) -> None:
            rpc.ask(
                peer, query, timeout_s, lambda answer: None if answer is None else count(peerset.of([peer]), answer)
            )

        def count_relayed(reply: Relayed | None) -> None:
            if reply is not None:
                count(peerset.unpack(reply.answered), reply_decoder(type(query))(reply.answer))

        if len(peers) <= DIRECT_PEERS:
            for peer in peers:
                ask_directly(peer)
            return
        encoded, size = raw(query), math.isqrt(len(peers)) + 1
        for start in range(0, len(peers), size):
            group = peers[start : start + size]
            trusted = [peer for peer in group if peer not in members.suspects] or group
            relay = self._ctx.rng.choice([peer for peer in trusted if peer in self._reached] or trusted)
            request = Relay(type(query).__name__, encoded, group, wait_s)
            rpc.ask(relay, request, timeout_s, count_relayed)

    async def _relay(self, request: Relay, sender: int) -> Relayed:
        rpc = self._ctx.rpc
        query: Query[Any] = request_decoder(rpc.kinds[request.kind])(request.query)
        calls = {peer: rpc.call(peer, query, max(request.wait_s, WAVES_S[0]) / 2, tries=2) for peer in request.peers}
        await asyncio.wait(calls.values(), timeout=request.wait_s)
        answers = {peer: call.result() for peer, call in calls.items() if call.done() and call.result() is not None}
        return Relayed(peerset.pack(peerset.of(answers)), raw(query.combine(list(answers.values()))))
