"""Takes the parts of one node through a start, its time as a member, and a shutdown."""

import asyncio
import itertools
import sqlite3

from msgspec.structs import replace

from evoring.peer.archive.best_copy import keep_the_best
from evoring.peer.archive.budget import budget_of
from evoring.peer.consensus.generations import Offer
from evoring.peer.consensus.handover import Handover
from evoring.peer.consensus.run_state import Floor, RunState
from evoring.peer.healing import note_healing
from evoring.peer.island_replication import witness
from evoring.peer.membership.members import MemberState
from evoring.peer.node import Node
from evoring.peer.reconfiguration.joining import APPLICANTS_ANSWER, SHELTERED, Admitted
from evoring.peer.rpc.calls import ANYONE
from evoring.peer.storage import leaders, meta
from evoring.peer.storage.store import until_readable
from evoring.peer.termination import progress
from evoring.peer.waiting import now, until, within

IDENTITY = "identity"
GRANT = "grant"  # the nonce with which that id was granted
STANDS_IN = "stands_in"  # that id, if `recover` took it from an absent member
JOIN_S = 1.0
RUN_STATE_S = 0.5
ANSWERS_S = 0.05
DRAIN_S = 1.0
FLUSH_S = 3.0
EVALUATING_SHARE = 1 / 3  # of the time to leave
GOING_SHARE, LEAST_GOING_S = 1 / 3, 30.0  # kept for leaving without the members that cannot take copies
LEAVE_FINISHED_S = 1.5  # a finished ring in which all have notice does not wait for newcomers
TOLD_THE_COUNTS = 3
FILES_NAMED = 8


class Lifecycle:
    def __init__(self, node: Node, admitted: Admitted | None, disk_was_damaged: bool) -> None:
        self.is_over = asyncio.Event()  # it has left the ring, or has another id
        self.next: Admitted | None = None
        self.stays_a_member = False  # it had notice, and has given up leaving or had no ring to leave
        self.handed: Handover | None = None
        self._node = node
        self._ctx = node.ctx
        self._admitted = admitted
        self._disk_was_damaged = disk_was_damaged

    @property
    def _is_newcomer(self) -> bool:
        return self._admitted is not None and self._admitted.is_new and self._ctx.me in self._ctx.config.by_id

    @property
    def _is_founder(self) -> bool:
        return self._is_newcomer and self._ctx.config.by_id[self._ctx.me].voter

    async def start(self, finished: asyncio.Event) -> None:
        """Nothing is answered before the disk has been read, so an answer of "I hold nothing" is true."""
        node, ctx = self._node, self._ctx
        ctx.spawn(node.generations.run(self._cross_over))
        if not await self._get_an_id() or not await self._load():
            return
        ctx.rpc.open(node.detector)
        node.loaded = node.serving = True
        ctx.is_applicant = False
        for work in (self._belong(), self._give_up_a_foreign_id(), self._resume_if_kept(), self._search(finished)):
            ctx.spawn(work)
        for early in (node.register, node.detector, node.gossip, node.recovery):
            ctx.spawn(early.run())
        await within(JOIN_S, node.detector.joined.wait())
        keepers = node.repair, node.replica, node.index_heirs, node.history, node.claim_heirs
        for part in (*keepers, node.token, node.promoter, node.standing_order):
            ctx.spawn(part.run())
        for work in (
            node.archive.scrub(),
            node.lookup.mend(),
            keep_the_best(ctx, node.register, node.lookup, node.archive),
        ):
            ctx.spawn(work)
        ctx.spawn(node.census.run())
        ctx.spawn(node.recent.run())
        ctx.spawn(node.lineages.run())
        if ctx.run.problem.noisy:
            ctx.spawn(node.contests.run())
        await node.claims.run()

    async def leave(self, ends: float) -> None:
        """For a process that has notice. An applicant may have been granted an id, so it sees that through first."""
        node, ctx = self._node, self._ctx
        node.register.exiting = True
        node.evaluates_until = now() + (ends - now()) * EVALUATING_SHARE
        node.awaits_all_until = ends - max((ends - now()) * GOING_SHARE, LEAST_GOING_S)
        node.wishes.take_notice(ends - now())
        node.breeder.pause()
        began = now()

        def may_be_a_member() -> bool:
            return ctx.config.is_started or not node.loaded

        while not self.is_over.is_set() and now() < (ends if may_be_a_member() else min(ends, began + JOIN_S)):
            await within(min(ends - now(), JOIN_S), self.is_over.wait())
            if self._ends_with_the_ring() and now() > began + LEAVE_FINISHED_S:
                break
        has_left = ctx.config.is_former(ctx.me) and not ctx.config.is_retired(ctx.me)
        if may_be_a_member() and not self.is_over.is_set() and not has_left:
            if self._ends_with_the_ring():
                self.note_not_left("no other member stays")
                ctx.log("ring_ends")
            else:
                self.note_not_left(self._why_not_left())

    def _ends_with_the_ring(self) -> bool:
        """The run has finished, and every other member has said that it has notice too. A silent one may be staying."""
        node = self._node
        return node.register.finished and self._ctx.members.stays(self._ctx.me) and not node.last_votes.without_notice()

    def note_not_left(self, why: str) -> None:
        self._ctx.log("not_left", message=f"this peer could not leave the ring, since {why}")

    def _why_not_left(self) -> str:
        members = self._ctx.members
        if not self._node.loaded:
            return "it could not read its disk"
        if self._ctx.config.is_retired(members.me):
            return "it had been retired, and was not let in again in time; its work is in its folder"
        if self._ctx.is_applicant:
            return "it has had no answer to its application, which may have been granted"
        if members.margin < 0 or not self._node.register.caught_up:
            return "it reached no majority"
        able = members.up - self._node.progress.failing_disks()
        if not members.is_majority(able) or not (able & self._ctx.config.staying or members.stays(members.me)):
            return "too many disks are full or fail; what it holds may be only in its folder"
        if members.stays(members.me):
            heirs = self._node.last_votes.without_notice() & able
            return "the ring did not agree on it in time" if heirs else "no other member stays"
        work = " or ".join(self._node.not_handed_over) or "its work"
        return f"it had too little time to hand over {work}; the rest is in its folder"

    async def wind_down(self) -> None:
        """Save everything, here and on the holders. An evaluation that takes long is left to the next node."""
        node = self._node
        node.register.exiting = True
        has_left = self.is_over.is_set() and self.next is None  # then nobody takes a copy from it
        if node.evolving and not has_left:
            node.breeder.pause()
            if not self.stays_a_member:  # or it has waited through its notice, and little of the grace is left
                await within(DRAIN_S, self._finish_evaluating())
            if not node.detector.duplicate:  # the holders would fetch from the other process
                await asyncio.gather(within(FLUSH_S, node.replicator.flush()), within(DRAIN_S, node.history.flush()))
        if node.serving and not self._ctx.is_applicant:
            saves = node.register.sync(), node.progress_reporter.close(), node.recent.close(), node.claims.save()
            await within(DRAIN_S, asyncio.gather(*saves, node.gossip.save(with_downtimes=True)))

    def give_way(self) -> None:
        """To another peer with its id. It then applies as a newcomer."""
        ctx = self._ctx
        ctx.log("removed", epoch=ctx.config.epoch)
        self._go_on_as(Admitted(ANYONE, 0, self._node.register.run_state, ctx.config, taken=(ctx.me,)))

    async def _finish_evaluating(self) -> None:
        while self._node.breeder.is_evaluating or self._node.outbox or self._node.outbox.doubted():
            await asyncio.sleep(0.05)

    async def _get_an_id(self) -> bool:
        """From the disk, or as an applicant. False if it is not this node's."""
        node, ctx, admitted = self._node, self._ctx, self._admitted
        await until_readable(ctx.store.open)
        id = await until_readable(lambda: ctx.store.get(IDENTITY, int))
        saved = await until_readable(lambda: ctx.store.get(GRANT, int))
        granted = admitted.granted if admitted else saved or 0
        if admitted is None and id is not None and id != ctx.me:
            self._go_on_as(Admitted(id, granted, RunState(), ctx.config))
            return False
        ctx.members.mine = replace(ctx.members.mine, granted=granted)
        for part in (node.register, node.snapshots):
            await until_readable(part.load)
        is_rolled_back = witness.shows_a_rollback(node.snapshots.of(ctx.me), ctx.me, await ctx.store.last_note())
        if is_rolled_back or (admitted and admitted.stands_in):
            node.register.distrust_the_disk()
        if admitted and admitted.crosses_from:
            node.register.merge(*admitted.crosses_from)  # which the disk may not have taken
            await self._leave_the_generation(admitted)
        elif admitted:
            node.register.merge(admitted.run_state, admitted.config)
        if (ctx.me in ctx.config.by_id or ctx.config.is_former(ctx.me)) and not ctx.members.is_displaced:
            return True
        await until_readable(node.archive.load)
        node.loaded = node.serving = True
        await ctx.has_passed.wait()
        ctx.log("applying", life=ctx.session)
        ctx.rpc.open_only(*APPLICANTS_ANSWER)
        taken, known = admitted.taken if admitted else (), ctx.config
        admitted = self._admitted = await node.joining.apply(bool(node.snapshots.manifests), taken)
        if admitted is None:
            self._go_on_as(Admitted(ctx.me, granted, RunState(), known, taken=taken))
            return False
        if admitted.is_new and ctx.config.by_id[admitted.id].voter:  # a founder, which has promised nothing
            node.register.trust_the_disk()
        if admitted.id != ctx.me:
            await asyncio.gather(within(FLUSH_S, node.register.sync()), asyncio.sleep(ANSWERS_S))
            self._go_on_as(admitted)
        return admitted.id == ctx.me

    def _cross_over(self, offer: Offer) -> None:
        """This node ends in its own generation, so nothing that it has in memory reaches the other."""
        ctx = self._ctx
        if not self.is_over.is_set():
            ctx.log("crossing", epoch=offer.config.epoch)
            granted, own = ctx.members.mine.granted, (self._node.register.run_state, ctx.config)
            self._go_on_as(Admitted(ctx.me, granted, offer.run_state, offer.config, offer.rows, crosses_from=own))

    async def _leave_the_generation(self, admitted: Admitted) -> None:
        """The peer stays where it is if its own epoch has passed the other's meanwhile."""

        def write(connection: sqlite3.Connection) -> bool:
            meta.delete(connection, progress.KEY)  # these counts are by id
            leaders.add_coverage(connection, coverage)  # the old generation's floor may have been higher
            return True

        if admitted.config.version > self._ctx.config.version:
            self._node.register.merge(admitted.run_state, admitted.config)
            coverage = self._node.index.coverage
            await self._ctx.store.write(write)  # before the config is

    async def _load(self) -> bool:
        """False if the id turns out to be another peer's."""
        node, ctx = self._node, self._ctx
        stood_in = not self._is_newcomer and await until_readable(lambda: ctx.store.get(STANDS_IN, int)) == ctx.me
        stands_in = stood_in or (self._admitted is not None and self._admitted.stands_in)
        if member := ctx.config.by_id.get(ctx.me):
            seat = node.joining.seat_for_the_row(member, stands_in)
            ctx.members.mine = replace(ctx.members.mine, granted=member.nonce, seat=seat, stands_in=stands_in)
        handed = None if self._admitted or self._disk_was_damaged or node.register.may_be_rolled_back else self.handed
        succeeds = handed.incarnation if handed else None
        if not await until_readable(lambda: node.detector.load(self._is_newcomer, succeeds)):
            self.give_way()
            return False
        for part in (node.catalogue, node.archive, node.index, node.progress, node.claims, node.recent):
            if not (part is node.progress and self._admitted and self._admitted.crosses_from):  # the disk may be full
                await until_readable(part.load)
        if self._admitted and self._admitted.stands_in and not node.index.coverage.is_built:
            # It cannot know how many leaders there were, so no list is exact until it is full again (P8).
            node.register.merge(RunState(floor=Floor(leaders=budget_of(ctx).leaders)))
        ctx.log("boot", life=ctx.session, boot=ctx.members.mine.incarnation, peer=ctx.me)
        ctx.members.merge(self._admitted.rows if self._admitted else ())
        if handed:
            handed.take(ctx, node.register)
        if self._is_founder:  # it has promised nothing
            if len(ctx.members.rows) == ctx.members.size:
                node.detector.joined.set()
            node.register.admit(MemberState.first(ctx.config.by_id[ctx.me], "", "").incarnation)
            ctx.spawn(node.register.sync())
            ctx.spawn(node.gossip.save())
        return True

    async def _belong(self) -> None:
        node, ctx = self._node, self._ctx
        if ctx.members.mine.granted:
            ctx.spawn(self._remember_the_id())
        has_left = await node.wishes.run(is_seated=lambda: node.joining.id is not None)
        # The config credits it only with the counts that were known when it was removed.
        told = ctx.spawn(node.census.exchange(itertools.islice(ctx.members.staying(ctx.me), TOLD_THE_COUNTS)))
        if has_left:
            islands = [f"a copy of former peer {peer}'s islands" for peer in node.replica.unreadable]
            weights = [f"the weights of {count} entries"] if (count := node.archive.count_weightless()) else []
            if files := weights + islands + node.history.left_behind:
                ctx.log("left_behind", files=", ".join(files[:FILES_NAMED]))
            ctx.log("left", epoch=ctx.config.epoch)
            try:
                await asyncio.gather(node.wishes.note_left(), told, within(FLUSH_S, self._hand_late_rows_over()))
                return None
            finally:  # it has left, even if it is told to exit meanwhile
                self.is_over.set()
        ctx.log("removed", epoch=ctx.config.epoch)
        await ctx.has_passed.wait()
        admitted = await node.joining.apply()
        assert admitted, "a former member has recalled no ring"
        return self._go_on_as(admitted)

    async def _hand_late_rows_over(self) -> None:
        """With notice, a peer does not wait for every evaluation before it goes."""
        while not self._node.history.has_handed_over(self._ctx.config.staying):
            self._node.history.hurry.set()
            await asyncio.sleep(ANSWERS_S)

    async def _give_up_a_foreign_id(self) -> None:
        ctx = self._ctx
        await until(self._node.register.listeners, lambda: ctx.members.is_displaced)
        ctx.log("removed", epoch=ctx.config.epoch)
        self._go_on_as(Admitted(ctx.me, ctx.members.mine.granted, self._node.register.run_state, ctx.config))

    async def _resume_if_kept(self) -> None:
        """A drain is called off if nobody else is left."""
        register, members = self._node.register, self._ctx.members
        while True:
            await until(register.listeners, lambda: not members.stays(members.me))
            await until(register.listeners, lambda: members.stays(members.me) and not register.exiting)
            self._node.breeder.resume()

    async def _remember_the_id(self) -> None:
        def write(connection: sqlite3.Connection) -> bool:
            meta.put(connection, IDENTITY, self._ctx.me)
            meta.put(connection, GRANT, self._ctx.members.mine.granted)
            meta.put(connection, STANDS_IN, self._ctx.me if self._ctx.members.mine.stands_in else ANYONE)
            meta.delete(connection, SHELTERED)
            return True

        while not await self._ctx.store.write(write):
            await asyncio.sleep(FLUSH_S)

    def _go_on_as(self, admitted: Admitted) -> None:
        self.next = admitted
        self.is_over.set()

    async def _search(self, finished: asyncio.Event) -> None:
        node, ctx, reporter = self._node, self._ctx, self._node.restart.reporter
        await until(self._node.register.listeners, lambda: ctx.me in ctx.config.by_id)
        has_a_past = node.snapshots.of(ctx.me) or (self._is_founder and ctx.config.founded_on_islands)
        if is_first_start := self._is_newcomer and not has_a_past:
            reporter.report_first_start(self._disk_was_damaged)
        if self._is_newcomer:
            ctx.log("joined", peer=ctx.me, epoch=ctx.config.epoch)
        ctx.log("started")
        ctx.spawn(node.termination.follow_the_phase(finished))
        if not is_first_start:
            await node.restart.restore(self._disk_was_damaged)
            ctx.spawn(node.restart.keep_asking())
            # An old disk may not know that this peer is done.
            await within(RUN_STATE_S, until(self._node.register.listeners, lambda: node.register.caught_up))
        node.evolving = True
        if reporter.latest and reporter.latest.outcome == "lost":
            ctx.spawn(node.migration.refill())
        node.pushes.begin()
        for part in (
            node.replicator,
            node.migration,
            node.bulletin,
            node.breeder,
            node.records,
            node.progress_reporter,
        ):
            ctx.spawn(part.run())
        if node.distribution:
            ctx.spawn(node.distribution.run())
        ctx.spawn(node.stock.run(node.lookup.knows_its_best))
        ctx.spawn(note_healing(ctx, node.register, node.progress, lambda: node.state.losses))
        ctx.on_evolving(node)
        await node.termination.run()
