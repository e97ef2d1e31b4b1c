"""Has the ring agree on `next_config`. Whoever waits for a change keeps asking a hub, which does so once for all.

The token's holder asks too when nothing has happened for a while, so a change outlives those who asked for it.

Every epoch costs each member a few rounds, so a wave of wishes should make one epoch. A hub therefore waits until no
new asker has come for a moment, and until the agreement has been still for a while. Both waits grow with the ring.

An asker that hears nothing turns to the next hub, and two hubs outbid each other. On slow disks or full cores a change
takes longer than any asker waits, so a hub says in time that it is still at work. It is silent only if it has failed.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Mapping
from typing import Any

from msgspec.structs import replace

from evoring.model.errors import Unsure
from evoring.peer.consensus.differences import Update
from evoring.peer.consensus.reconfigure import ABANDONED_S, Reconfigurer
from evoring.peer.consensus.register import Committed, Register
from evoring.peer.consensus.run_state import RunState
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Version
from evoring.peer.membership.members import MemberState, Wish
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.membership.place import Place
from evoring.peer.membership.totals import Account
from evoring.peer.reconfiguration.founding import as_received
from evoring.peer.reconfiguration.next_config import Application, Seen, has_a_stand_in, next_config
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.rpc.hubs import Hub, ask_hub, usual_hub
from evoring.peer.waiting import Batcher, now, until

SPACING_S = 0.05
SPACING_PER_PEER_S = 0.001
LULL_PER_PEER_S = 0.0005
LONGEST_WAIT_SPACINGS = 3
ANSWER_S = 1.5
ASKERS_AT_ONCE = 100  # a whole wave learns of an epoch together, and its requests would overflow the hub's socket
STAGGER_S = 0.04
CROWDED_WAIT_S = 2.0
LONG_DOWN_S = 2.0  # a peer that was wrongly declared down has refuted that by then


class Settled(Message, frozen=True):
    is_complete: bool  # the previous voters are not needed for this state any more; or else the hub is still at work
    run_state: RunState
    update: Update | None  # if the asker's config is behind


class Settle(Request[Settled], frozen=True):
    mine: MemberState
    version: Version
    application: Application | None
    place: Place | None = None  # the asker's, if the config has another


class Coordinator:
    def __init__(
        self,
        ctx: Context,
        register: Register,
        reconfigurer: Reconfigurer,
        accounts: Callable[[], Mapping[int, Account]],
        fetch_accounts: Callable[[PeerSet], Awaitable[Mapping[int, Account]]],
        has_all_rows: Callable[[], bool],
    ) -> None:
        self._ctx = ctx
        self._register = register
        self._reconfigurer = reconfigurer
        self._accounts = accounts
        self._fetch_accounts = fetch_accounts
        self._has_all_rows = has_all_rows
        self._fetched: dict[int, Account] = ctx.members.by_peer()
        self._of_their_groups: dict[int, Account] = {}  # also former members, who share a sum with some of those
        self._applications: list[Application] = []  # whose askers are waiting
        self._places: dict[int, Place] = {}  # likewise
        self._batcher = Batcher(ctx.spawn, self._settle, lambda: max(SPACING_S, self._lull_s / 2))
        self._askers: set[tuple[int, int]] = set()  # since this peer's last change, each with its wish or nonce
        self._new_asker_at = -math.inf
        self._has_failed = False  # in its last attempt at a change
        self._asking: set[Application | None] = set()  # in the background
        self._turn = asyncio.Lock()
        self._looked_ahead_in: Version | None = None
        ctx.rpc.serve(Settle, self._on_request)
        register.listeners.append(self._look_ahead)

    def _look_ahead(self) -> None:
        """A leaver's or a newcomer's next epoch is bound to come. On slow disks its hub prepares for that meanwhile."""
        ctx, config = self._ctx, self._ctx.config
        if self._looked_ahead_in != config.version and self._register.run_state.agreement.accepted is None:
            self._looked_ahead_in = config.version
            in_between = config.everyone - (config.staying & config.voters) - config.observers
            is_bound_to_change = self._reconfigurer.has_slow_disks and in_between
            if is_bound_to_change and self._register.caught_up and usual_hub(ctx, Hub.MEMBERS) == ctx.me:
                self._reconfigurer.promise_ahead()

    @property
    def _lull_s(self) -> float:
        return LULL_PER_PEER_S * self._ctx.members.size

    @property
    def _is_settled(self) -> bool:
        committed = self._register.last_committed.agreement
        return committed.transferred and committed.version == self._ctx.config.version

    async def ask(self, application: Application | None = None) -> bool:
        """Whether the ring has settled the matter. The config then shows what came of it."""
        settled = await self._call_a_hub(application)
        return settled is not None and settled.is_complete

    async def ask_once(self, application: Application | None = None) -> None:
        """Does nothing while the same question is on its way."""
        if application not in self._asking:
            self._asking.add(application)
            await self._call_a_hub(application)
            self._asking.remove(application)

    async def retire(self, peers: PeerSet, allowed: Callable[[Committed], PeerSet]) -> None:
        """Removes those of the peers that the agreed state allows, in one step. Raises Unsure."""

        def propose(committed: Committed) -> Config:
            retired = peerset.pack(committed.run_state.given_up | allowed(committed) & peers)
            return self._propose(
                Committed(replace(committed.run_state, retired=retired), committed.config, committed.votes)
            )

        async with self._turn:
            await self._await_a_lull()
            if peers & self._ctx.config.everyone:
                await self.fetch_totals(peers | self._removable())
                await self._reconfigurer.change(propose)

    async def fetch_totals(self, peers: PeerSet) -> None:
        """Call this before proposing to remove these peers, since in a large ring only their groups have their rows."""
        accounts = await self._fetch_accounts(peers)
        self._fetched |= accounts
        sums = {each.group for each in self._fetched.values()} - {None}
        accounts = {**self._of_their_groups, **accounts}
        self._of_their_groups = {peer: each for peer, each in accounts.items() if each.group in sums}

    def totals(self) -> Mapping[int, Account]:
        here, fetched = self._accounts(), self._of_their_groups | self._fetched
        return {**here, **{peer: each.merge(here.get(peer, each)) for peer, each in fetched.items()}}

    async def on_heartbeat(self) -> None:
        is_quiet = now() - self._register.agreement_changed_at > ABANDONED_S or self._reconfigurer.promises_lead_nowhere
        if is_quiet and not self._reconfigurer.is_under_way and self._seems_due():
            await self.ask_once()

    async def _call_a_hub(self, application: Application | None) -> Settled | None:
        if turn := self._ctx.me % self._ctx.members.size // ASKERS_AT_ONCE:
            await asyncio.sleep(STAGGER_S * turn)
        ctx = self._ctx
        place = None if ctx.config.place_of(ctx.me) == ctx.place else ctx.place
        request = Settle(ctx.members.mine, ctx.config.version, application, place)
        if settled := await ask_hub(ctx, Hub.MEMBERS, request, hedge_s=4.0, timeout_s=8.0):
            self._register.merge(settled.run_state, self._register.config_after(settled.update))
        return settled

    async def _on_request(self, request: Settle, sender: int) -> Settled | None:
        register = self._register
        self._ctx.members.merge([request.mine])
        # A peer that has been removed only waits to hear that it may exit, which the next change must not delay.
        is_complete = not request.application and self._is_settled and self._ctx.config.is_former(request.mine.peer)
        if not is_complete:
            outcome = self._join(request)
            await self._await_news(outcome, request)
            if (is_complete := outcome.done()) and not outcome.result():
                return None
        return Settled(is_complete, register.run_state, register.update_for(request.version))

    async def _await_news(self, outcome: asyncio.Future[bool], request: Settle) -> None:
        """No later round goes to a peer that has been removed, so it is told at once."""
        ctx = self._ctx

        def is_removed() -> bool:
            is_news = request.mine.wish == Wish.GO and request.version < ctx.config.version
            return is_news and not request.application and ctx.config.is_former(request.mine.peer)

        removal = ctx.spawn(until(self._register.listeners, is_removed))
        timeout_s = None if self._has_failed else ANSWER_S
        either: list[asyncio.Future[Any]] = [outcome, removal]
        await asyncio.wait(either, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
        removal.cancel()

    def _join(self, request: Settle) -> asyncio.Future[bool]:
        asker = request.mine.peer, request.application.nonce if request.application else request.mine.wish
        if asker not in self._askers:
            self._askers.add(asker)
            self._new_asker_at = now()
        outcome = self._batcher.join(None)
        if application := request.application:
            self._applications.append(application)
            outcome.add_done_callback(lambda _: self._applications.remove(application))
        peer = request.mine.peer
        if request.place and request.mine.incarnation == self._ctx.members.incarnation_of(peer):
            self._places[peer] = request.place
            outcome.add_done_callback(lambda _: self._places.pop(peer, None))
        return outcome

    async def _settle(self, askers: list[None]) -> bool:
        async with self._turn:
            if not self._is_settled or self._seems_due():
                await self._await_other_leavers()
                await self._await_a_lull()
                self._askers.clear()
                try:
                    await self.fetch_totals(self._removable())
                    await self._reconfigurer.change(self._propose)
                except Unsure:
                    self._has_failed = True
                    return False
            self._has_failed = False
        return True

    async def _await_other_leavers(self) -> None:
        """A removal waits a little for those who are nearly done.

        On slow disks a notice has time for only one. On a full core, each slows the hand-over of all the others.
        """
        began = now()
        while self._are_others_leaving() and now() < began + self._wait_for_leavers_s:
            await asyncio.sleep(SPACING_S)

    @property
    def _wait_for_leavers_s(self) -> float:
        ctx = self._ctx
        return ctx.store.patience_s if self._reconfigurer.has_slow_disks else CROWDED_WAIT_S * ctx.health.is_crowded

    def _are_others_leaving(self) -> bool:
        config, wishes = self._ctx.config, self._wishes()
        handing_over = (wishes.get(peer) != Wish.GO for peer in self._ctx.members.up & config.everyone - config.staying)
        return Wish.GO in wishes.values() and (Wish.LEAVE in wishes.values() or any(handing_over))

    async def _await_a_lull(self) -> None:
        began, next_step_s = now(), 0.0
        while True:
            # One quick write on this disk does not show that another hub's round has stalled.
            next_step_s = max(next_step_s, latest_s) if (latest_s := self._reconfigurer.next_step_s) else 0.0
            spacing_s = SPACING_S + self._ctx.members.size * SPACING_PER_PEER_S + next_step_s
            lull_at = max(self._register.agreement_changed_at + spacing_s, self._new_asker_at + self._lull_s)
            if (left_s := min(lull_at, began + LONGEST_WAIT_SPACINGS * spacing_s) - now()) <= 0:
                return
            await asyncio.sleep(min(left_s, SPACING_S))

    def _seems_due(self) -> bool:
        """By gossip alone, which costs no round."""
        config, run_state, up, wishes = self._ctx.config, self._register.run_state, self._ctx.members.up, self._wishes()
        exiting = up & peerset.of(peer for peer, wish in wishes.items() if wish >= Wish.LEAVE)
        seen = Seen(wishes, up, up, up, exiting, self._applying(), long_down=self._long_down(), places=self._places)
        is_due = next_config(config, run_state, seen) is not config
        return is_due or not run_state.agreement.is_at_rest

    def _propose(self, committed: Committed) -> Config:
        votes = committed.votes
        of_the_round = map(peerset.unpack, (votes.agreed, votes.caught_up, votes.exiting))
        agreed, caught_up, exiting = of_the_round
        # A member whose counts have not been fetched is left to the next change, so that it is credited in full.
        totals = self.totals()
        if any(peer not in totals for peer in committed.config.everyone & committed.run_state.given_up):
            return committed.config
        final = totals if self._has_all_rows() else self._fetched  # a leaver sends its last row only to its group
        wishes = {peer: wish for peer, wish in self._wishes().items() if wish != Wish.GO or peer in final}
        seen = Seen(
            wishes,
            self._ctx.members.up,
            agreed,
            caught_up,
            exiting,
            self._applying(),
            totals,
            self._long_down(),
            self._places,
        )
        config = next_config(committed.config, committed.run_state, seen)
        is_left_to_newcomers = config.stop is None and config.everyone - committed.config.everyone
        return replace(config, stop=as_received(self._ctx.run_file.stop)) if is_left_to_newcomers else config

    def _applying(self) -> list[Application]:
        stand_ins = [row for row in self._ctx.members.table() if row.stands_in and row.peer in self._ctx.config.by_id]
        return [each for each in self._applications if not has_a_stand_in(each.seat, stand_ins)]

    def _removable(self) -> PeerSet:
        going = peerset.of(peer for peer, wish in self._wishes().items() if wish == Wish.GO)
        return self._ctx.config.everyone - (self._register.unretired - going)

    def _long_down(self) -> PeerSet:
        """On a full core, peers that seem to be down may only be late, and an epoch would add to the load."""
        members = self._ctx.members
        rows = () if self._ctx.health.is_crowded else map(members.rows.get, members.counted - members.up)
        return peerset.of(row.peer for row in rows if row and row.down_s >= LONG_DOWN_S)

    def _wishes(self) -> dict[int, Wish]:
        """On slow disks, an epoch that only grants votes would take a third of a notice. They wait for its next one."""
        members = self._ctx.members
        wishes = {row.peer: row.wish for row in members.table() if row.wish}
        handing_over = (peer for peer in members.config.everyone - members.config.staying if members.is_alive(peer))
        if self._reconfigurer.has_slow_disks and any(wishes.get(peer) == Wish.LEAVE for peer in handing_over):
            return {peer: wish for peer, wish in wishes.items() if wish != Wish.VOTE}
        return wishes
