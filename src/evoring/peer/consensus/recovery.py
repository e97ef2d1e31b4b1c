"""How an incarnation *catches up*, so that its vote counts in a read.

It needs one quorum round that began after the incarnation was known to the asker. That quorum round both registers the
incarnation and reads the run state. Normally it has a quorum of caught-up peers. A hub holds the quorum round, once for
all who are waiting.

When a majority has restarted together, no such quorum round has a quorum. An old disk looks like a good one, so the
only peer that still has a value may be among the absent. The incarnation has then caught up only once every unretired
voter has answered.

Answers add up over time, since a large ring is never all up at once. Meanwhile the value may move to a peer that has
answered already, from one that then loses its disk. So unless all agreed to one quorum round, each has to answer twice.
The first time it must agree, or it might yet complete a round that this peer voted in and has forgotten.

Even all the voters' word is not enough if most of their disks are known to be lost: the value may be gone, or the ring
may have grown past them. They then wait for a later member, or for an operator's `recover`. A snapshot of a whole disk
cannot be told from the original, so peers that have all just started also give a later member time to reach them.
"""

import asyncio
import itertools
import math

from evoring.peer.consensus.differences import Update
from evoring.peer.consensus.register import Register, Votes
from evoring.peer.consensus.run_state import RunState
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Version
from evoring.peer.membership.failure_detector import FailureDetector
from evoring.peer.membership.members import TIE_BREAK_BITS, MemberState
from evoring.peer.membership.peerset import NOBODY, PeerSet
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.rpc.hubs import Hub, ask_hub
from evoring.peer.rpc.scatter_gather import DIRECT_PEERS, Replies
from evoring.peer.waiting import AutoResetEvent, Batcher, now, until, within

RETRY_S = (0.05, 0.1, 0.2, 0.4, 0.5, 0.5, 0.5, 0.5, 1.0)
LONGEST_WAIT_S = 60.0
LISTEN_S = 3.5  # a ring probes its absent members each second, and those it has given up every third


class RecoveryReply(Message, frozen=True):
    answered: bytes
    agreed: bytes
    has_quorum: bool  # among caught-up peers
    run_state: RunState
    update: Update | None  # if the asker's config is behind
    members: list[MemberState]  # where the asker's table differs
    incarnation: int  # the asker's, as the hub knew it
    lost: bytes
    is_all_new: bool  # none of those who answered has caught up


class Recover(Request[RecoveryReply], frozen=True):
    mine: MemberState
    version: Version
    digests: list[int]


class Recovery:
    def __init__(self, ctx: Context, register: Register, detector: FailureDetector) -> None:
        self._ctx = ctx
        self._register = register
        self._detector = detector
        self._answered = NOBODY  # in this pass
        self._changed = AutoResetEvent()
        self._listens_until = math.inf
        self._batcher = Batcher(ctx.spawn, self._hold_round, lambda: 0.1 + ctx.members.size / 3000 + ctx.health.slack_s)
        ctx.rpc.serve(Recover, self._on_request)
        ctx.members.listeners.append(lambda peer: self._changed.set())
        register.listeners.append(self._changed.set)

    @property
    def _unheard(self) -> PeerSet:
        return self._register.run_state.must_answer(self._ctx.config) - self._answered

    async def listen(self) -> None:
        """Until a later member that is up would have been heard from."""
        register = self._register
        self._listens_until = min(self._listens_until, now() + (0.0 if self._ctx.is_local else LISTEN_S))
        await within(self._listens_until - now(), until(register.listeners, lambda: register.caught_up))

    async def run(self) -> None:
        self._ctx.spawn(self.listen())
        await self._detector.joined.wait()
        while True:
            if not self._register.caught_up:
                await self._recover(self._ctx.members.mine.incarnation)
            else:
                await self._changed.wait(3600)

    async def _recover(self, incarnation: int) -> None:
        members, register = self._ctx.members, self._register
        self._answered, is_second_pass, attempt = peerset.of([self._ctx.me]), False, 0
        while not register.caught_up and members.mine.incarnation == incarnation:
            if members.margin >= 0 and (reply := await self._ask()) and reply.incarnation == incarnation:
                self._answered |= peerset.unpack(reply.answered if is_second_pass else reply.agreed)
                all_agreed = not register.run_state.must_answer(members.config) - peerset.unpack(reply.agreed)
                is_complete = all_agreed or (is_second_pass and not self._unheard)
                is_complete = is_complete and not register.has_lost_a_majority
                if (reply.has_quorum or (is_complete and await self._is_latest(reply))) and await register.sync():
                    if not reply.has_quorum:
                        self._begin_an_era()
                    register.admit(incarnation)
                elif not (self._unheard or is_second_pass):
                    self._answered, is_second_pass, attempt = peerset.of([self._ctx.me]), True, 0
                    continue
            wait_s = RETRY_S[min(attempt, len(RETRY_S) - 1)] * (1 + members.size / 300)
            await asyncio.sleep(wait_s + 2 * self._ctx.health.slack_s * self._ctx.rng.random())
            if members.is_majority(self._answered) and len(self._unheard) <= members.size // 10 + 1:
                wait_s = min(attempt**2 / 4, LONGEST_WAIT_S) * (1 + members.size / 300)
                await self._await_the_unheard(wait_s, must_agree=not is_second_pass)
            attempt += 1

    def _begin_an_era(self) -> None:
        """No quorum has kept the ring's clock going."""
        restarts = sum(row.incarnation >> TIE_BREAK_BITS for row in self._ctx.members.rows.values())
        self._ctx.rpc.clock.begin_era(self._ctx.config.epoch, restarts)

    async def _is_latest(self, reply: RecoveryReply) -> bool:
        """The ring may have grown past these voters, or been recovered without them. Only its members can tell."""
        version = self._ctx.config.version
        if reply.is_all_new:
            await self.listen()
        await self._detector.ask_seeds()
        return max(self._ctx.rpc.ahead[0], self._ctx.config.version) == version and not self._ctx.rpc.hears_a_rival

    async def _await_the_unheard(self, wait_s: float, must_agree: bool) -> None:
        """They may stay away for days, which is too long to keep the hub busy. Or the hub may not reach them."""
        ends = now() + wait_s
        while self._unheard and not self._register.caught_up and now() < ends:
            present = list(self._unheard & self._ctx.members.up)[:DIRECT_PEERS]
            answers = await asyncio.gather(*(self._register.exchange_with(peer) for peer in present))
            counts = (votes is not None and (votes.agreed or not must_agree) for votes in answers)
            self._answered |= peerset.of(itertools.compress(present, counts))
            if self._unheard:  # one that is up may abstain at first, and nothing tells when it would agree
                await self._changed.wait(min(ends - now(), RETRY_S[-1]))

    async def _ask(self) -> RecoveryReply | None:
        members = self._ctx.members
        request = Recover(members.mine, members.config.version, list(members.digests))
        if reply := await ask_hub(self._ctx, Hub.RECOVERY, request, 1.0 + members.size / 300, timeout_s=6.0):
            self._register.merge(reply.run_state, self._register.config_after(reply.update))
            members.merge(reply.members)
            self._register.note_lost_disks(peerset.unpack(reply.answered), reply.lost)
        return (
            reply if reply and self._register.run_state.agreement.version >= reply.run_state.agreement.version else None
        )

    async def _on_request(self, request: Recover, sender: int) -> RecoveryReply:
        members = self._ctx.members
        members.merge([request.mine])
        incarnation = members.incarnation_of(sender)
        replies, has_quorum = await self._batcher.join(None)
        update = self._register.update_for(request.version)
        run_state, rows = self._register.run_state, members.differences(request.digests)
        votes, answered = replies.answer, peerset.pack(replies.answered)
        return RecoveryReply(
            answered, votes.agreed, has_quorum, run_state, update, rows, incarnation, votes.lost, not votes.caught_up
        )

    async def _hold_round(self, wishes: list[None]) -> tuple[Replies[Votes], bool]:
        replies = await self._register.quorum_round(caught_up=True, retry=True, registers_incarnations=True)
        return replies, self._register.has_quorum(replies, caught_up=True)
