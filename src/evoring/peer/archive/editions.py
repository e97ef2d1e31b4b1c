"""Reads of the elites, none of which is worse than an earlier one at any peer.

The elites are too many for the register, and change too often. So the register holds only the name of the latest
*edition*: a number, and the digest of one state of some peer's elites. A hub publishes one when a client asks and the
elites have changed. An edition may be shown only after a *clean read*: a quorum round that wrote it, and in which no
voter had any other edition of that number or a later one. Two clean reads share a voter, so one of them includes the
other. So at most one edition of each number is ever shown, and whoever reads that number cleanly learns of it.

A hub publishes the next number only after a clean read, with an index that covers all the editions which that read
named. It first has a majority save such an index, so that the next hub finds one. If two hubs publish at once, neither
edition may be shown, and the next covers both. tests/agreement/editions.py checks a model of this.

If every member answers and none has an index that covers the edition, the disks that had one are lost, or were given up
by `recover`. The ring then goes on from what it has.
"""

import asyncio
from typing import Literal, NamedTuple

from evoring.model.errors import Unsure
from evoring.peer.archive.index import Index, Proof
from evoring.peer.archive.leaderboard import Leaderboard
from evoring.peer.archive.poll import LeaderPoll, Outcome
from evoring.peer.archive.store import Label
from evoring.peer.consensus.register import Register
from evoring.peer.consensus.run_state import RunState
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.rpc.hubs import Hub, ask_hub
from evoring.peer.rpc.scatter_gather import Query, Replies, ScatterGather
from evoring.peer.storage.leaders import Edition
from evoring.peer.waiting import Batcher, now

SPACING_S = 0.02
HEDGE_S = 3.0  # a second hub would get in the way of the first
PUBLISH_S = 4.0
RETRY_S = 0.2


class Members(Message, frozen=True):
    """Best first."""

    front: list[Label]
    niches: list[Label]


class Shown(Message, frozen=True):
    members: Members | None = None  # None if they are those of the asker
    is_complete: bool | Literal["niches"] = False  # both lists, or only that one
    unreachable: int = 0
    refusal: str = ""


class ReadElites(Request[Shown], frozen=True):
    digest: int  # of the asker's


class Covering(Message, frozen=True):
    peers: bytes
    saved: bytes


class WhoCovers(Query[Covering], frozen=True):
    edition: Edition
    proof: Proof | None = None  # with this, a peer saves its index before it answers

    def combine(self, answers: list[Covering]) -> Covering:
        return Covering(peerset.union(each.peers for each in answers), peerset.union(each.saved for each in answers))


class _State(NamedTuple):
    """This peer's elites at one moment."""

    digest: int
    members: Members
    outcome: Outcome


class Editions:
    def __init__(
        self,
        ctx: Context,
        register: Register,
        scatter: ScatterGather,
        index: Index,
        polls: LeaderPoll,
        leaderboard: Leaderboard,
    ) -> None:
        self._ctx = ctx
        self._register = register
        self._scatter = scatter
        self._index = index
        self._polls = polls
        self._leaderboard = leaderboard
        self._members = index.labels, Members([], [])  # with the labels that they were taken from
        self._turn = asyncio.Lock()
        self._forwarded = Batcher(ctx.spawn, self._forward, lambda: SPACING_S)
        self._published = Batcher(ctx.spawn, self._answer, lambda: SPACING_S + ctx.health.slack_s)
        ctx.rpc.serve(ReadElites, self._on_read)
        ctx.rpc.serve(WhoCovers, self._on_who_covers)

    async def read(self, partial: bool) -> tuple[Members, Shown]:
        """Raises Unsure, unless a `partial` answer will do. That is this peer's own index, and promises nothing."""
        state, shown = await self._forwarded.join(None)
        if shown.refusal and not partial:
            raise Unsure(shown.refusal)
        down = len(self._ctx.config.everyone - self._ctx.members.up)
        return shown.members or state.members, Shown(None, shown.is_complete, max(shown.unreachable, down))

    async def _forward(self, wishes: list[None]) -> tuple[_State, Shown]:
        state, shown = self._state(), None
        if self._ctx.members.margin >= 0:
            shown = await ask_hub(self._ctx, Hub.TOP, ReadElites(state.digest), HEDGE_S, timeout_s=3 * PUBLISH_S)
        return state, shown or Shown(refusal=str(self._register.no_majority()))

    async def _on_read(self, request: ReadElites, sender: int) -> Shown:
        digest, shown = await self._published.join(None)
        return Shown(None, shown.is_complete, shown.unreachable) if digest == request.digest else shown

    async def _answer(self, wishes: list[None]) -> tuple[int | None, Shown]:
        asked = now()
        is_exact = await self._leaderboard.refresh()
        try:
            async with self._turn:
                state = await self._publish(asked + 2 * PUBLISH_S)
        except Unsure as error:
            return None, Shown(refusal=str(error))
        outcome = state.outcome
        is_complete = outcome.has_all_elites and not outcome.has_lost_elites and is_exact(outcome)
        lacks_the_front = is_complete and self._index.coverage.lacks_elites
        return state.digest, Shown(state.members, "niches" if lacks_the_front else is_complete, outcome.silent)

    async def _publish(self, deadline: float) -> _State:
        """Gives a state that may be shown. Raises Unsure."""
        ctx, index, state = self._ctx, self._index, self._state()
        deadline = min(deadline, now() + PUBLISH_S) + ctx.store.patience_s
        has_tried = False
        while now() < deadline:
            read = await self._read_cleanly()
            if read and read.digests == (state.digest,):
                return state
            if has_tried:
                await asyncio.sleep(ctx.rng.uniform(0, RETRY_S + ctx.health.slack_s))
            has_tried = True
            if read and await self._cover(read):
                state = self._state()
                edition = Edition(max(read.recoveries, len(ctx.config.origins)), read.number + 1, (state.digest,))
                index.covers = index.covers.merge(edition)
                if await self._save_on_a_majority(edition):
                    self._register.merge(RunState(edition=edition))
                else:
                    await self._polls.poll()
        raise Unsure("too few peers have saved the latest results for this peer to be sure of them; try again")

    async def _read_cleanly(self) -> Edition | None:
        """None if some voter had another edition. Raises Unsure."""
        if confirmed := await self._register.confirm():
            return confirmed.edition
        if (committed := await self._register.read_with_writeback(caught_up=True)) is None:
            raise self._register.no_majority()
        written, seen = committed.run_state.edition, (committed.votes.run_state or committed.run_state).edition
        return written if written.includes(seen) else None

    async def _cover(self, edition: Edition) -> bool:
        """Whether this peer's index covers it, after a pull if need be."""
        index = self._index
        if not index.has_covered(edition):
            replies = await self._scatter.poll(WhoCovers(edition), lambda replies: bool(replies.answer.peers))
            if peers := list(peerset.unpack(replies.answer.peers)):
                await index.pull(self._ctx.rng.choice(peers))
            elif not self._register.unretired - replies.answered:
                self._ctx.log("edition_lost", number=edition.number)
                await self._polls.poll()
                return True
        return index.has_covered(edition)

    async def _save_on_a_majority(self, edition: Edition) -> bool:
        def is_enough(replies: Replies[Covering]) -> bool:
            return self._ctx.members.is_majority(peerset.unpack(replies.answer.saved))

        return is_enough(await self._scatter.poll(WhoCovers(edition, (edition, edition.digests[0])), is_enough))

    async def _on_who_covers(self, query: WhoCovers, sender: int) -> Covering:
        index, me = self._index, peerset.pack(peerset.of([self._ctx.me]))
        index.take_proof(query.proof)
        if not index.has_covered(query.edition):
            return Covering(b"", b"")
        return Covering(me, me if query.proof and await index.save_with(query.edition) else b"")

    def _state(self) -> _State:
        labels, elites = self._index.labels, self._ctx.elites
        if self._members[0] is not labels:
            lists = ([each for each in reversed(labels) if each.id in ids] for ids in (elites.front, elites.niches))
            self._members = labels, Members(*lists)
        return _State(elites.digest, self._members[1], self._polls.outcome)
