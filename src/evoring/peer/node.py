"""Assembles the parts of one node. All the wiring is here."""

import itertools
import math
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from evoring.model.record import Bundle
from evoring.model.search import Run
from evoring.model.views import Obstacle
from evoring.peer.archive.catalogue import Catalogue
from evoring.peer.archive.editions import Editions
from evoring.peer.archive.elite_lists import EliteLists
from evoring.peer.archive.index import Index
from evoring.peer.archive.index_heirs import IndexHeirs
from evoring.peer.archive.leaderboard import Leaderboard
from evoring.peer.archive.listing import Listing
from evoring.peer.archive.lookup import Lookup
from evoring.peer.archive.losses import LossCounter
from evoring.peer.archive.outbox import Outbox
from evoring.peer.archive.poll import LeaderPoll
from evoring.peer.archive.promotion import Promoter
from evoring.peer.archive.repair import Repair
from evoring.peer.archive.room import Room
from evoring.peer.archive.store import ArchiveStore
from evoring.peer.archive.writes import Writer
from evoring.peer.consensus.best import BestReader
from evoring.peer.consensus.generations import Generations
from evoring.peer.consensus.reconfigure import Reconfigurer
from evoring.peer.consensus.recovery import Recovery
from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.distribution import Owner
from evoring.peer.inventory import Inventories
from evoring.peer.island_replication.adoption import Adoption
from evoring.peer.island_replication.first_results import FirstResults
from evoring.peer.island_replication.manifest import SavedState
from evoring.peer.island_replication.replica import SavedStateReplica
from evoring.peer.island_replication.replicator import Replicator
from evoring.peer.island_replication.store import SavedStateStore
from evoring.peer.membership import peerset
from evoring.peer.membership.failure_detector import FailureDetector
from evoring.peer.membership.gossip import Gossip
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.ports import Breeders, Evaluator, Ports
from evoring.peer.reconfiguration.coordinator import Coordinator
from evoring.peer.reconfiguration.joining import Joining
from evoring.peer.reconfiguration.last_votes import LastVotes
from evoring.peer.reconfiguration.operator import Operator
from evoring.peer.reconfiguration.standing_order import StandingOrder
from evoring.peer.reconfiguration.wishes import Wishes
from evoring.peer.replication import hand_over
from evoring.peer.replication.history import HistoryCopies
from evoring.peer.replication.offers import Offers
from evoring.peer.replication.stock import Stock
from evoring.peer.replication.transfer import Transfer
from evoring.peer.restart.restore import Restart
from evoring.peer.restart.survey import Surveyor
from evoring.peer.rpc.heartbeat import Heartbeat
from evoring.peer.rpc.scatter_gather import ScatterGather
from evoring.peer.rpc.shared_polls import SharedPolls
from evoring.peer.search.breeder import Breeder
from evoring.peer.search.bulletin import Bulletin
from evoring.peer.search.claim_heirs import ClaimHeirs
from evoring.peer.search.claims import Claims
from evoring.peer.search.earlier import EarlierResults
from evoring.peer.search.failures import Failures
from evoring.peer.search.lineages import Lineages
from evoring.peer.search.migration import Migration
from evoring.peer.search.pushes import Pushes
from evoring.peer.search.recent import RecentResults
from evoring.peer.search.records import Records
from evoring.peer.search.state import State
from evoring.peer.search.tallies import account_in
from evoring.peer.termination.census import Census
from evoring.peer.termination.finish import Termination
from evoring.peer.termination.progress import ProgressTable
from evoring.peer.termination.reporter import ProgressReporter
from evoring.peer.termination.shares import Shares
from evoring.peer.termination.sums import Flag
from evoring.peer.termination.token import TokenRing
from evoring.peer.termination.watchdog import Watchdog
from evoring.peer.waiting import AutoResetEvent, now
from evoring.peer.winner.hub import Contests
from evoring.peer.winner.repeats import Repeats


class Node:
    def __init__(self, run: Run, me: int, ports: Ports, seeds: Sequence[str]) -> None:
        """A few parts need one that is made after them, and look it up when they call it."""
        ctx = self.ctx = Context(run, me, ports)
        scatter = ScatterGather(ctx)
        self.gossip = Gossip(ctx, scatter)
        self.detector = FailureDetector(ctx, self.gossip, seeds)

        self.register = Register(ctx, scatter, self.gossip, lambda: self._is_busy())
        self.recovery = Recovery(ctx, self.register, self.detector)
        self.best = BestReader(ctx, self.register)
        self.reconfigurer = Reconfigurer(ctx, self.register)

        self.offers, self.transfer = Offers(ctx), Transfer(ctx)
        self._wire_the_archive(scatter)
        self._wire_the_progress()

        self.snapshots = SavedStateStore(ctx)
        surveyor = Surveyor(ctx, self.snapshots, scatter, self.progress.heard_of)
        self.restart = Restart(
            ctx,
            self.snapshots,
            surveyor,
            self.detector,
            self.register,
            self.recovery,
            self.state,
            ports.evaluator,
            self.transfer,
        )
        self._wire_the_copies_of_the_state()

        self.claims = Claims(ctx, self.progress.settled_claims)
        self.recent = RecentResults(ctx, self.state, self.replicator)
        self._wire_the_search(scatter, ports.evaluator, ports.breeders)
        self.bulletin = Bulletin(
            ctx,
            self.state,
            ports.merge_rungs,
            self.migration.take_in,
            lambda: self.breeder.evaluation_s,
            lambda: self.progress.total.evaluations,
            self.replicator.copied_until,
            self.transfer.uplink,
        )
        parts = self.archive, self.index, self.leader_poll, scatter
        self.losses = LossCounter(ctx, self.register, *parts, self.catalogue, self._without_a_catalogue)
        self._wire_the_changes(seeds, ports)
        self._wire_the_reports()
        self._wire_the_distribution(scatter, ports.evaluator)
        self._wire_the_contests(ports.evaluator)
        self.has_rescore = ports.evaluator.rescores
        self.stock = Stock(ctx, scatter, self._named_bundles)
        self.inventories = Inventories(ctx, self.register, self.state, self.replicator, lambda: self.catalogue)

        self.import_obstacle: Callable[[], Obstacle] | None = None  # of a fork's importer, once that has begun
        self.loaded = False
        self.serving = False
        self.evolving = False
        self.is_replaced = False
        self.evaluates_until = math.inf  # if it has notice. Later results are saved, but the hand-over does not wait
        self.awaits_all_until = 0.0  # likewise: the members that stay, even if they are down or cannot store
        self.not_handed_over: list[str] = []  # at the last look

    def _wire_the_copies_of_the_state(self) -> None:
        ctx = self.ctx
        self.history = HistoryCopies(ctx, lambda: self.breeder.rows, self.offers, self.transfer)
        self.replicator = Replicator(
            ctx,
            self.snapshots,
            self._snapshot,
            self.restart.take_from,
            self.offers,
            self.transfer.uplink,
            self.history.is_falling_behind,
            self.restart.uncopied_commits,
        )
        self.adoption = Adoption(
            ctx, self.replicator, self.state.deferred, self.state.owed, lambda: bool(self.termination.reason())
        )
        self.replica = SavedStateReplica(
            ctx,
            self.snapshots,
            self.replicator,
            self._adopt,
            self.adoption,
            self.restart.is_fetching,
            self.offers,
            self.transfer,
        )

    def _wire_the_archive(self, scatter: ScatterGather) -> None:
        ctx = self.ctx
        self.archive = ArchiveStore(ctx, self.register)
        self.catalogue = Catalogue(ctx, self.archive)
        self.index = Index(ctx, self.register, scatter)
        self.index_heirs = IndexHeirs(ctx, self.index, self.offers)
        self.outbox = Outbox(ctx, self.register, self.index)
        self.writer = Writer(ctx, self.archive, self.index, self.register, self.transfer)
        self.writer.is_on_the_beat = lambda: self.outbox.beat.carries_leaders
        self.writer.on_archived = self.catalogue.acknowledge
        self.repair = Repair(ctx, self.archive, self.register, self.writer, self.offers, self.transfer)
        self.state = State(ctx, self.outbox)
        self.lineages = Lineages(ctx, self.state, scatter, lambda: self.replica.has_orphans, lambda: self.replicator)
        polls = SharedPolls(ctx, scatter)
        self.lookup = Lookup(ctx, self.archive, self.register, polls, self.repair, self.lineages.kept, self.transfer)
        self.room = Room(ctx, self.archive, self.index, self.writer, scatter)
        self.earlier = EarlierResults(ctx, self.state, self.archive, self.index, polls)
        self.listing = Listing(ctx, self.archive, self.register, scatter)
        self.leader_poll = LeaderPoll(
            ctx,
            self.register,
            scatter,
            self.index,
            self.archive,
            self.outbox,
            lambda: self.state.islands.records.values(),
            self._hear_the_poll,
            lambda: self.token.hold_a_round(),
            lambda heartbeat: self.census.answer_the_poll(heartbeat),
            self._take_stock,
        )
        self.leaderboard = Leaderboard(ctx, self.register, self.index, self.leader_poll, self.listing, self.best)
        editions = Editions(ctx, self.register, scatter, self.index, self.leader_poll, self.leaderboard)
        self.elite_lists = EliteLists(ctx, editions, self.lookup)

    def _wire_the_progress(self) -> None:
        ctx = self.ctx
        self.progress: ProgressTable = ProgressTable(
            ctx, self.catalogue, lambda: self.progress_reporter.own_row(), self._on_progress_merged
        )
        self.state.clock = lambda: (int(self.progress.clock.counts_from_s), int(self.progress.elapsed_s))
        self.promoter = Promoter(
            ctx,
            self.archive,
            self.register,
            self.writer,
            self.repair,
            self.room,
            self.index,
            self.leader_poll,
            lambda: self.progress.elapsed_s,
        )
        self.census: Census = Census(ctx, self.register, self.progress, lambda: self.watchdog.unheard())
        self.token = TokenRing(ctx, self.register, self.progress.clock, self._on_heartbeat)

    def _wire_the_search(self, scatter: ScatterGather, evaluator: Evaluator, breeders: Breeders | None) -> None:
        """The ending looks at the breeder, and the breeder asks the ending, so some links are looked up late."""
        ctx, state, register, wake = self.ctx, self.state, self.register, AutoResetEvent()

        def look() -> None:
            self.progress_reporter.note_results()
            self.termination.look()
            self.pushes.look()

        def follow_the_settings() -> None:
            state.islands.configure(ctx.run.islands)
            evaluator.timeout_s = ctx.run.problem.timeout_s

        def has_ever_worked() -> bool:
            return bool(register.run_state.best or state.islands.records or state.infeasible)

        register.listeners.append(follow_the_settings)
        ctx.members.listeners.append(lambda peer: wake.set() if peer == ctx.me else None)
        self.migration = Migration(ctx, state, self.archive, self.writer, self.index, evaluator.slots, look)
        self.failures = Failures(ctx, state.to_retry, wake, has_ever_worked, self.progress.note_failure)
        self.records = Records(
            ctx, register, self.index, state, evaluator, lambda: self.termination.reason(), look, self.failures.log
        )
        parts = evaluator, breeders, state, self.replicator, self.migration, self.failures
        self.breeder: Breeder = Breeder(ctx, *parts, wake, lambda: self.termination.allowance(), look)
        self.breeder.at_first = FirstResults(ctx, self.writer.link.speed_up_to, wake.set).most
        self.breeder.calls.left_s = lambda: (ctx.run.stop.duration_s or math.inf) - self.progress.elapsed_s
        self.pushes: Pushes = Pushes(
            ctx,
            scatter,
            state.islands,
            register,
            self.lookup,
            self.replicator,
            self.transfer.uplink,
            lambda: self.progress.elapsed_s,
            lambda: self.breeder.evaluation_s,
        )
        counts = self.progress, self.census, self.claims, state
        shares = Shares(ctx, scatter, *counts, self.breeder, lambda: self.termination.may_work())
        self.breeder.affordable, self.breeder.affords_a_submit = shares.affordable, shares.affords_a_submit
        self.breeder.awaits_orphans = self._awaits_orphans
        self.termination: Termination = Termination(
            ctx,
            register,
            self.progress,
            state,
            self.breeder,
            self.migration,
            self.replicator,
            shares,
            self.reconfigurer,
        )

    def _wire_the_changes(self, seeds: Sequence[str], ports: Ports) -> None:
        ctx, register, reconfigurer = self.ctx, self.register, self.reconfigurer
        coordinator = self.coordinator = Coordinator(
            ctx, register, reconfigurer, self.progress.accounts, self.census.accounts_of, lambda: self.progress.is_whole
        )
        self.joining = Joining(ctx, register, coordinator, self.repair.intake, seeds, ports.seat, ports.unnamed_seat)
        self.claim_heirs = ClaimHeirs(ctx, self.offers, self.claims)
        self.generations = Generations(ctx, register, reconfigurer)
        self.wishes = Wishes(ctx, register, self.gossip, coordinator, self.repair, self._hand_over)
        self.last_votes = LastVotes(ctx, register)
        self.standing_order = StandingOrder(ctx, register, self.gossip, self.detector, coordinator)
        parts = self.detector, self.losses, self.room, self.termination.rule_met, self.census.require_fresh_counts
        self.operator = Operator(ctx, register, reconfigurer, coordinator, *parts)

    def _wire_the_reports(self) -> None:
        ctx, register, progress, state = self.ctx, self.register, self.progress, self.state
        parts = self.breeder, self.migration, self.replicator, self.termination
        self.watchdog: Watchdog = Watchdog(ctx, register, progress, state, *parts)
        self.progress_reporter: ProgressReporter = ProgressReporter(
            ctx,
            progress,
            self.token,
            register,
            state,
            self.breeder,
            self.replicator,
            self.restart.reporter,
            self.repair,
            self.termination,
            self.claims.known,
            self.archive,
            self.room,
            self.watchdog,
            self.history,
            self.losses,
        )

    def _wire_the_distribution(self, scatter: ScatterGather, evaluator: Evaluator) -> None:
        parts = self.state, self.breeder, self.transfer.uplink, lambda: self.progress_reporter.evaluations
        self.distribution = Owner(self.ctx, scatter, *parts) if evaluator.has_distribution else None

    def _wire_the_contests(self, evaluator: Evaluator) -> None:
        def progress() -> tuple[int, float]:
            return self.progress_reporter.evaluations, self.progress.elapsed_s

        repeats = Repeats(self.ctx, self.register, self.lookup, evaluator)
        parts = self.index, self.leader_poll, self.lookup, self.writer, repeats
        self.contests = Contests(self.ctx, self.register, *parts, progress, lambda: self.breeder.sampler.centre)

    def _named_bundles(self) -> list[Bundle | None]:
        best, committed = self.lookup.best_record, self.replicator.committed
        heads = [each.head for owner in self.snapshots.manifests for each in self.snapshots.of(owner)]
        return [
            *self.archive.bundles.values(),
            *(record.bundle for record, _ in self.archive.aside.values()),
            *(bundle for head in heads for bundle in head.bundles + head.lacking),
            *self.state.bundles(committed.manifest.version.step if committed else 0),
            *self.replicator.bundles_offered(),
            *(record.bundle for record in (*self.breeder.parents, *self.earlier.refused, best) if record),
            centre.bundle if (centre := self.breeder.sampler.centre) else None,
        ]

    def _snapshot(self, holders: tuple[int, ...]) -> SavedState:
        self.lineages.drop_the_outdone()
        return self.state.snapshot(holders)

    def _adopt(self, owner: int, snapshot: SavedState) -> None:
        self.progress.note_former([(owner, account := account_in(snapshot.manifest.head))])
        known = self.ctx.config.former.credited(self.progress.accounts()).listed
        latest, before = dict(known).get(owner, account).totals, self.state.owed()
        is_current = latest.evaluations <= account.totals.evaluations and latest.cost <= account.totals.cost
        is_current &= snapshot.manifest.head.stamp.time >= self.ctx.began  # or an earlier process may have adopted it
        self.state.adopt(snapshot, owner, is_current)
        self.adoption.defer(self.state.owed().keys() - before - {each.bundle for each in self.outbox.saved()})
        self.evaluates_until = max(self.evaluates_until, now())

    async def _without_a_catalogue(self, peers: PeerSet) -> set[int]:
        return {row.peer for row in (await self.census.rows_of(peers)).rows if not row.cells_held}

    def _on_progress_merged(self) -> None:
        self.ctx.members.failing_disks = self.progress.failing_disks() - peerset.of([self.ctx.me])
        self.claims.settle()
        if self.evolving and self.ctx.members.stays(self.ctx.me):
            bests, members = self.state.islands.bests.values(), self.state.islands.records.values()
            for record in self.losses.still_in(itertools.chain(bests, members)):
                if record in bests or self.state.may_list(record) or self.losses.is_acknowledged(record):
                    self.outbox.post(record, submitted=True)
        self.termination.look()

    def _is_busy(self) -> bool:
        return self.termination.is_busy() or self.promoter.is_busy or self._awaits_orphans()

    def _awaits_orphans(self) -> bool:
        """A retired peer's state becomes an orphan only once a config has removed it."""
        return self.replica.has_orphans or self.register.unretired != self.ctx.config.everyone

    def _on_heartbeat(self, heartbeat: Heartbeat | None) -> None:
        is_due = not self.census.can_wait
        request = self.census.request_for_the_poll() if heartbeat and is_due else b""
        self.ctx.spawn(self.leader_poll.poll(heartbeat and replace(heartbeat, census=request)))
        if is_due and not request:
            self.ctx.spawn(self._take_stock())
        elif not is_due:  # readers may take every census
            self.ctx.spawn(self._count_losses())
        self.ctx.spawn(self.termination.on_heartbeat())
        self.ctx.spawn(self.coordinator.on_heartbeat())

    def _hear_the_poll(self, heartbeat: Heartbeat) -> bool:
        self.outbox.beat.note_poll()
        return self.token.hear(heartbeat)

    async def _take_stock(self, polled: list[bytes] | None = None) -> None:
        await self.census.take(polled)
        await self._count_losses()

    async def _count_losses(self) -> None:
        await self.losses.check(self.progress.flagged(Flag.DOUBTS_ITS_SEGMENT))

    def _heirs(self) -> PeerSet:
        """Those that stay. A peer with notice goes in any case, so it waits only a while for any that cannot store."""
        members, staying = self.ctx.members, self.ctx.config.staying
        if now() <= max(self.evaluates_until, self.awaits_all_until) or members.margin < 0:
            return staying
        return staying & members.up - self.progress.failing_disks() or staying & members.up or staying

    def _hand_over(self) -> bool:
        """Stops the search. Whether peers that stay have confirmed all that this one holds."""
        if not self.evolving or (self.state.is_importing and not self.register.puts_imports_off):
            return False
        self.breeder.pause()
        heirs = self._heirs()
        # What cannot get its copies goes with the islands.
        is_delivering = self.outbox.holds_up_the_finish and len(heirs) >= self.register.copies
        is_working = is_delivering or (self.breeder.is_evaluating and now() < self.evaluates_until)
        holdings: dict[str, hand_over.Holdings] = {
            hand_over.OWN_ISLANDS: self.replicator,
            hand_over.OTHERS_ISLANDS: self.replica,
            hand_over.ENTRIES: self.repair,
            hand_over.INDEX: self.index_heirs,
            hand_over.KNOWN_IDS: self.claim_heirs,
            hand_over.HISTORY: self.history,
        }
        behind = hand_over.hand_over(holdings, heirs, self.evaluates_until)
        behind = behind or [hand_over.ENTRIES] * self.losses.may_have_a_last_copy()
        self.not_handed_over = behind or ["its latest results"] * is_working
        if hand_over.OWN_ISLANDS in behind and self.replicator.has_unsaved_results and not is_working:
            self.replicator.commit()
        if is_complete := not is_working and not behind:
            self.census.tell_the_group()
            if len(heirs) < min(self.register.copies, len(self.register.unretired & self.ctx.config.staying)):
                self.ctx.log("few_copies", holders=len(heirs))
        return is_complete
