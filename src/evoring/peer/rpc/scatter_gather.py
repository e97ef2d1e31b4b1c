"""One peer asks or tells all, through a tree two levels deep.

Asking 600 peers directly overflows the asker's receive buffer. So the peers are cut into about sqrt(n) groups, and
one of each relays the query and combines the answers. A set of replies carries the *set* of those who answered, so an
answer that comes by two routes counts once. Whoever is still missing is asked again in a new wave, with other
relays and twice the patience.

A broadcast goes down the same tree, so neither its sender nor a relay sends more than a few times sqrt(n) messages.
Each relay confirms that it has passed the message on. If it does not, another peer of its group is asked, so a dead or
slow relay delays its group but does not silence it. The last hop is not confirmed: like any message, a broadcast may be
lost or arrive twice. Groups keep to zones, so it crosses to another zone once for each group. Pushes are frequent and
soon out of date, so each peer hands them to one fixed relay in each group, to which it keeps a connection.
"""

import asyncio
import functools
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, ClassVar, Generic, TypeVar

import msgspec

from evoring.model.errors import Unsure
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import NOBODY, PeerSet
from evoring.peer.ports import BEAT_S
from evoring.peer.rpc.calls import Asked, Message, Request, raw, reply_decoder, request_decoder
from evoring.peer.rpc.health import SLACK_PER_DISTANCE
from evoring.peer.waiting import OVERLOADED, AutoResetEvent, first_successes, in_turn, now, resolve, within

Answer = TypeVar("Answer")

DIRECT_PEERS = 32
CHEAP_POLL_PEERS = 8
SEARCHES = 2  # at once
HASTY_WAVE_S = 0.03
WAVES_S = (0.15, 0.3, 0.6, 1.5)
LOOK_EVERY_S = 0.5
WAVES_FOR_STRAGGLERS = 2  # once a majority has answered
RELAY_S = 0.2  # with twice the slack, how long a relay has to confirm a broadcast before the next one is asked
RELAYS_TRIED = 5
RELAYS_TRIED_IF_CROWDED = 2  # on a full core, a late confirmation seldom means a dead relay


class Query(Request[Answer], frozen=True):
    awaits_the_slow: ClassVar[bool] = True  # or else peers that are passed over count as silent, and are not asked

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


class Broadcast(Request[bool], frozen=True):
    origin: int
    kind: str
    request: msgspec.Raw
    onward: bytes = b""  # the peers to which the receiver passes it on


class Pushed(Broadcast, frozen=True):
    """Its bytes are counted apart."""

    traffic = "pushes"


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
        self._subscribers: dict[str, Callable[[Any, int], None]] = {}
        ctx.rpc.serve(Relay, self._relay)
        self._filters: dict[str, Callable[[int], bool]] = {}
        ctx.rpc.serve(Broadcast, self._on_broadcast)
        ctx.rpc.serve(Pushed, self._on_broadcast)

    def subscribe(
        self, kind: type[Asked], handler: Callable[[Asked, int], None], is_for: Callable[[int], bool] = lambda _: True
    ) -> None:
        """Use this in place of `Rpc.serve` for a request that may be broadcast. The handler gets the first sender.

        This peer sends and relays it only to those that it `is_for`.
        """
        self._filters[kind.__name__] = is_for
        self._subscribers[kind.__name__] = handler
        self._ctx.rpc.serve(kind, handler)

    def broadcast(self, request: Request[None]) -> None:
        """Tells every other live peer, and returns at once."""
        ctx, name = self._ctx, type(request).__name__
        others = [peer for peer in filter(self._filters[name], ctx.members.alive()) if peer != ctx.me]
        if len(others) <= DIRECT_PEERS:
            ctx.rpc.tell(others, request)
            return
        encoded, kind = raw(request), Pushed if request.traffic == Pushed.traffic else Broadcast
        for group in _groups(sorted(others, key=ctx.config.zone_of)):
            message = kind(ctx.me, name, encoded, peerset.pack(peerset.of(group)))
            ctx.spawn(self._hand_to_a_relay(message, group))

    async def _hand_to_a_relay(self, message: Broadcast, group: list[int]) -> None:
        rpc, health = self._ctx.rpc, self._ctx.health
        relays = self._relays(group, RELAYS_TRIED_IF_CROWDED if health.is_crowded else RELAYS_TRIED)
        if (
            isinstance(message, Pushed)
            and (usual := group[self._ctx.me % len(group)]) not in self._ctx.members.suspects
        ):
            relays = iter([usual])
        calls = (rpc.call(relay, message, WAVES_S[-1]) for relay in relays)
        await first_successes(calls, 1, RELAY_S, lambda: 2 * health.slack_s)

    def _on_broadcast(self, message: Broadcast, sender: int) -> bool:
        rpc = self._ctx.rpc
        if message.onward:
            onward = filter(self._filters[message.kind], peerset.unpack(message.onward))
            rpc.tell(onward, type(message)(message.origin, message.kind, message.request))
        self._subscribers[message.kind](request_decoder(rpc.kinds[message.kind])(message.request), message.origin)
        return True

    def _relays(self, group: list[int], count: int) -> Iterator[int]:
        """Draws distinct peers of a group, those first that are not suspected and that answered the latest poll."""
        untried, members = list(group), self._ctx.members
        for _ in range(min(count, len(group))):
            trusted = [peer for peer in untried if members.is_prompt(peer) and peer not in members.suspects] or untried
            relay = self._ctx.rng.choice([peer for peer in trusted if peer in self._reached] or trusted)
            untried.remove(relay)
            yield relay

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
            spared = NOBODY if query.awaits_the_slow else members.unpolled - peerset.of([members.me])
            missing = list(members.up - replies.answered - spared)
            if wave == 1:
                self._doubt(missing)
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
        health = self._ctx.health
        slack_s = max(health.load_slack_s, SLACK_PER_DISTANCE * max(map(health.distance_s, peers)))
        return bool(await within(wait_s + min(slack_s, health.prompt_s), verdict))

    def _doubt(self, silent: list[int]) -> None:
        """Between two beats, only the poll calls a peer. A relay's calls soon time out, but direct ones do not."""
        if len(self._ctx.members.alive()) <= DIRECT_PEERS and self._ctx.round_s == BEAT_S:
            for peer in silent:
                self._ctx.rpc.doubt(peer)

    def _wait_s(self, usual_s: float, is_urgent: bool) -> float:
        health = self._ctx.health
        slack_s = max(min(health.load_slack_s, health.prompt_s if is_urgent else math.inf), health.farthest_s)
        return usual_s + 2 * slack_s - (min(slack_s, health.longest_way_s) if usual_s == HASTY_WAVE_S else 0.0)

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
        rpc = self._ctx.rpc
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
        encoded = raw(query)
        for group in _groups(peers):
            request = Relay(type(query).__name__, encoded, group, wait_s)
            rpc.ask(next(self._relays(group, 1)), request, timeout_s, count_relayed)

    async def _relay(self, request: Relay, sender: int) -> Relayed:
        rpc = self._ctx.rpc
        query: Query[Any] = request_decoder(rpc.kinds[request.kind])(request.query)
        calls = {peer: rpc.call(peer, query, max(request.wait_s, WAVES_S[0]) / 2, tries=2) for peer in request.peers}
        await asyncio.wait(calls.values(), timeout=request.wait_s)
        answers = {peer: call.result() for peer, call in calls.items() if call.done() and call.result() is not None}
        return Relayed(peerset.pack(peerset.of(answers)), raw(query.combine(list(answers.values()))))


def _groups(peers: list[int]) -> list[list[int]]:
    count = math.isqrt(len(peers))
    return [peers[len(peers) * at // count : len(peers) * (at + 1) // count] for at in range(count)]
