"""Writes this peer's own row of the progress table, and samples the run's progress for the charts."""

import asyncio
import itertools
import math

import msgspec

from evoring.model.views import Waste
from evoring.peer.archive.losses import LossCounter
from evoring.peer.archive.repair import Repair
from evoring.peer.archive.room import Room
from evoring.peer.archive.store import ArchiveStore
from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.island_replication.replicator import Replicator
from evoring.peer.replication.history import HistoryCopies
from evoring.peer.replication.shortfalls import Shortfalls
from evoring.peer.restart.report import Reporter
from evoring.peer.search.breeder import Breeder
from evoring.peer.search.known import KnownIds
from evoring.peer.search.state import State
from evoring.peer.search.weights import Limit
from evoring.peer.termination.finish import Termination
from evoring.peer.termination.goodput import Goodput
from evoring.peer.termination.progress import SAMPLE_EVERY_S, ProgressTable
from evoring.peer.termination.rows import HAS_A_CATALOGUE, OUTCOMES, Row
from evoring.peer.termination.silences import Silences
from evoring.peer.termination.throughput import RateMeter
from evoring.peer.termination.token import TokenRing
from evoring.peer.termination.watchdog import Watchdog
from evoring.peer.waiting import now

SAMPLES_PER_SAVE = 10
FRESH_S = 0.5  # a row's account of time, since what comes after the last row of a process is not known
IN_FLIGHT_SHOWN = 64  # in the whole ring, as every census carries them


class ProgressReporter:
    def __init__(
        self,
        ctx: Context,
        progress: ProgressTable,
        token: TokenRing,
        register: Register,
        state: State,
        breeder: Breeder,
        replicator: Replicator,
        reporter: Reporter,
        repair: Repair,
        termination: Termination,
        known: KnownIds,
        archive: ArchiveStore,
        room: Room,
        watchdog: Watchdog,
        history: HistoryCopies,
        losses: LossCounter,
    ) -> None:
        self._ctx = ctx
        self._progress = progress
        self._token = token
        self._register = register
        self._state = state
        self._breeder = breeder
        self._replicator = replicator
        self._reporter = reporter
        self._repair = repair
        self._termination = termination
        self._known = known
        self._archive = archive
        self._room = room
        self._watchdog = watchdog
        self._history = history
        self._losses = losses
        self._rate = RateMeter()
        self._shortfalls = Shortfalls()
        self._ticks = itertools.count()
        self._is_restored = self._counts_time = False
        self._read_at = math.inf
        self._goodput, self._silences = Goodput(), Silences()

    @property
    def evaluations(self) -> int:
        """Ring-wide, as far as this peer has heard."""
        if self._ctx.me not in self._ctx.config.by_id:  # the config has credited it
            return self._progress.total.evaluations
        own = self._progress.rows.get(self._ctx.me)
        mine = own.totals.evaluations if own and not self._is_restored else self._state.counted
        return self._progress.others_evaluations + mine

    @property
    def cost(self) -> int:
        """Likewise, in millionths."""
        is_own_current = self._is_restored and self._ctx.me in self._ctx.config.by_id
        return self._progress.others_cost + self._state.spent if is_own_current else self._progress.total.cost

    def note_results(self) -> None:
        if self._termination.done:  # if the run is continued, the time until then is no part of its rate
            self._rate = RateMeter()
        elif self._is_restored:
            self._rate.note(self._state.vector.current.evaluations)

    async def run(self) -> None:
        """From when the islands are restored."""
        progress = self._progress
        self._is_restored = True
        self._register.listeners.append(self._note_the_finish)
        self._read_the_timesheet()
        for turn in itertools.count(1):
            self.note_results()
            await asyncio.sleep(self._ctx.tick_in(SAMPLE_EVERY_S))
            self._read_the_timesheet()
            self._watchdog.look()
            last = progress.history[-1] if progress.history else None
            if not (self._register.finished and last and last.best_score == self._token.best_score):
                progress.record_sample(self.evaluations, self._token.best_score)
            if turn % SAMPLES_PER_SAVE == 0 or (turn < SAMPLES_PER_SAVE and turn % 2 == 0):
                self._ctx.spawn(progress.save(commit_delay_s=SAMPLE_EVERY_S))

    def _note_the_finish(self) -> None:
        if self._register.finished == self._counts_time:
            self._read_the_timesheet()

    def _read_the_timesheet(self) -> None:
        """The time for which the run stays finished is left out."""
        ctx, state, reading = self._ctx, self._state, self._ctx.timesheet()
        is_first, self._read_at = not self._goodput.spent, now()
        if self._counts_time or (is_first and not self._register.finished):
            self._goodput.note(reading, self._why_idle(has_begun=bool(state.made or reading.running_s)))
        self._counts_time = not self._register.finished
        earlier = [row for row in self._progress.rows_of(ctx.me) if row.session != ctx.session]
        self._goodput.count_on(earlier, state.evaluations - state.made)
        self._silences.note(now(), reading, self._breeder.gains.children)
        for row in earlier:
            self._breeder.gains.take_on(row.gains)
            self._silences.take_on(row.vitals)

    def _why_idle(self, has_begun: bool) -> Waste:
        if self._termination.done or self._termination.reason():
            return "finishing"
        if self._ctx.takes_turns():
            return "taking_turns"
        if self._breeder.waits_for_a_save or self._breeder.weights.limit:
            return "held_back"
        return "waiting" if has_begun or self._breeder.is_stuck else "starting"

    async def close(self) -> None:
        run_state = self._register.run_state
        if self._is_restored:
            self._read_the_timesheet()
        if self._register.finished and run_state.best:
            self._progress.record_sample(self.evaluations, run_state.best.score)
        await self._progress.save()

    def _under_replicated_s(self) -> int:
        short = itertools.chain(self._repair.short_segments(), self._history.short_files)
        return int(max(self._shortfalls.oldest_s(short), self._replicator.under_replicated_s))

    def own_row(self) -> Row | None:
        ctx, state, breeder, report = self._ctx, self._state, self._breeder, self._reporter.latest
        if report is None or not self._is_restored:
            return None
        if now() >= self._read_at + FRESH_S:
            self._read_the_timesheet()
        saved = self._replicator.committed.manifest if self._replicator.committed else None
        # Being stuck outlasts a restart, or under churn the peers would never all be stuck at once.
        last = self._progress.rows.get(ctx.me)
        was_stuck = last is not None and last.stuck and last.evaluations == state.evaluations
        islands = state.islands
        vitals, build = ctx.history.vitals()
        self._progress.builds = self._progress.builds | {vitals.build: build}
        pinned_bytes = max((segment.pinned_bytes for segment in self._archive.segments.values()), default=0)
        return Row(
            peer=ctx.me,
            incarnation=ctx.members.mine.incarnation,
            tick=next(self._ticks),
            session=ctx.session,
            step=saved.version.step if saved else 0,
            time=int(saved.head.stamp.time) if saved else ctx.began,
            evaluations=state.evaluations,
            failures=state.failures,
            settled_claims=self._replicator.settled_claims,
            missing_copies=self._repair.missing_copies(),
            missing_files=self._history.missing_copies,
            entries_at_risk=self._repair.entries_at_risk(),
            under_replicated_s=self._under_replicated_s(),
            disk_fails=ctx.store.trouble is not None,
            outcome=OUTCOMES.index(report.outcome),
            started=ctx.began,
            evaluations_fail=breeder.failures.are_many or breeder.failures.block_the_check,
            stuck=breeder.is_stuck or (was_stuck and not breeder.is_evaluating and not state.to_retry),
            made=state.vector.current.evaluations,
            losses=state.losses,
            waits=breeder.waits_for_a_save,
            infeasible=state.infeasible,
            forgets_ids=self._known.forgetting,
            lineages=tuple({int(head.lineage[:7] or "0", 16) for head in islands.heads()}),
            successes=None if islands.success_share is None else round(1000 * islands.success_share),
            vitals=msgspec.structs.replace(self._silences.added_to(vitals), evaluators=max(1, breeder.slots)),
            per_hour=0 if self._termination.done else self._rate.per_hour(),
            archive_percent=math.ceil(100 * pinned_bytes / self._room.submits_share_bytes),
            http=ctx.http,
            cells_held=HAS_A_CATALOGUE,
            doubts_its_segment=self._losses.doubts_own_segment(),
            state_time=int(report.state_time or 0) if report.outcome == "recovered" else 0,
            lost_evaluations=self._reporter.lost_evaluations,
            forgotten=state.forgotten,
            pruned=state.pruned,
            cost=state.spent,
            prices=msgspec.structs.astuple(state.prices),
            under_way=breeder.under_way if ctx.run.stop.cost and not self._termination.reason() else (0, 0),
            paid=0 if self._termination.reason() else breeder.paid,
            limit=Limit.TURNS if ctx.takes_turns() and not self._termination.done else breeder.weights.limit,
            given_up=breeder.weights.given_up,
            lacks=self._watchdog.lacks,
            spent=self._goodput.spent,
            timed=self._goodput.evaluations,
            recent=self._goodput.recent,
            latest_ms=self._goodput.latest_ms,
            gains=breeder.gains.weights,
            wide_percent=round(100 * islands.wide_share) if islands.wide and not breeder.sampler.makes_all else None,
            source=report.source,
            reported=ctx.ring_time(),
            done_under=-1 if ctx.me in self._register.awaited else ctx.config.rules_version,
            advanced=0 if self._termination.reason() else breeder.advanced,
            in_flight=tuple(ctx.in_flight()[: (IN_FLIGHT_SHOWN + ctx.me % ctx.members.size) // ctx.members.size]),
        )
