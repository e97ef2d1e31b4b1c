"""The steady-state loop: pick parents, breed, claim, evaluate, insert, commit.

A few batches of work are always under way, so the evaluator waits neither for a claim nor for the disk. But
nothing is begun while the state cannot be saved anywhere (P2).
"""

import asyncio
import itertools
import math
from collections.abc import Callable

import msgspec

from evoring.model.record import Record
from evoring.peer.context import Context
from evoring.peer.ports import (
    COMPLAINT,
    WITHDRAWN,
    Bred,
    Breed,
    Evaluate,
    Evaluated,
    Evaluator,
    Failed,
    Held,
    Job,
    batch_s,
)
from evoring.peer.saved.manifest import Waiting
from evoring.peer.saved.replicator import Replicator
from evoring.peer.search.claimant import Claimant
from evoring.peer.search.claims import Refused, Verdict
from evoring.peer.search.failures import Failures, Taken, TakeOver
from evoring.peer.search.idset import IdSet
from evoring.peer.search.migration import Migration
from evoring.peer.search.repeats import Repeats
from evoring.peer.search.retries import PACK_BYTES, UNCOUNTED
from evoring.peer.search.state import Child, State
from evoring.peer.search.submit_queue import Outcome, SubmitQueue
from evoring.peer.singly import as_order
from evoring.peer.waiting import AutoResetEvent, now, within

AHEAD_BATCHES = 3.5  # a child is bred in one, claimed in the next, and queued in the third
AHEAD_JOBS = 2  # for the whole peer
MAX_AHEAD_JOBS = 256  # for each evaluator
MAX_AHEAD_BYTES = 2_000_000  # of structures, which travel in every manifest
BREEDING_AHEAD_S = 0.5  # for each evaluator. Breeding goes first, so more would keep the children from being evaluated
LOW_S = 0.4
SLOW_S = 0.25
HAND_OVER_S = 0.1  # that the 5 s of P8 have to spare
SUSPECT_RESTARTS = 2
FATAL_RESTARTS = 5
COMMIT_WAIT_S = 1.0
LOOK_EVERY_S = 1.0
STARTING_S = 3.0  # within which peers that are started together come to answer


class Breeder:
    def __init__(
        self,
        ctx: Context,
        evaluator: Evaluator,
        state: State,
        replicator: Replicator,
        migration: Migration,
        failures: Failures,
        wake: AutoResetEvent,
        allowance: Callable[[], float],
        on_progress: Callable[[], None],
    ) -> None:
        """`allowance()` is how many more evaluations may be made. `wake` is set when there may be room for more."""
        self.failures = failures
        self.slots = evaluator.slots
        self.submits = SubmitQueue(evaluator, state)
        self.takes_results = True  # those that it does not take stay in the spool, for the next process
        self.waits_for_a_save = False  # and has for long enough to tell people
        self._ctx = ctx
        self._evaluator = evaluator
        self._state = state
        self._replicator = replicator
        self._migration = migration
        self._wake = wake
        self._allowance = allowance
        self._on_progress = on_progress
        self._claimant = Claimant(
            ctx, self._on_verdicts, lambda: len(self._evaluating) < self.slots, lambda: state.evaluations
        )
        self._tried = IdSet()  # spares the owners of popular structures
        self._breeding: dict[int, tuple[int, tuple[Record, ...]]] = {}  # by job: island and parents
        self._evaluating: dict[int, tuple[Evaluate, Child]] = {}
        self._unsent: list[Job] = []
        self._turns = itertools.count()
        self._random_cost_s = self._bred_cost_s = 1.0  # apart, or a cheap fill would queue minutes of stale children
        self._repeats = Repeats(ctx, state.islands, migration, wake)
        self._blamed: Child | None = None  # for this start of the peer, in case it ends in a crash
        self._structure_bytes = 1  # the largest so far
        self._paused = self._is_running = self._is_passing_on = self._others_may_work = False
        self._all_started_by = now() + STARTING_S
        replicator.on_room = wake.set
        ctx.rpc.serve(TakeOver, self._on_take_over)

    @property
    def in_flight(self) -> bool:
        """Children that are put off for want of an allowance are saved, and hold nothing up."""
        has_submits = self.submits.begun or self.submits.unanswered
        return bool(self._claimed or self._breeding or has_submits or (self._state.inherited and self.has_room()))

    @property
    def _claimed(self) -> int:
        return len(self._state.children) - len(self._state.inherited)

    @property
    def begun(self) -> int:
        """Evaluations that have gone to the evaluator and have not been counted yet."""
        return len(self._evaluating) + self.submitted

    @property
    def submitted(self) -> int:
        return len(self.submits.begun)

    @property
    def advanced(self) -> int:
        return sum(child.waiting.has_advanced for child in self._state.children.values())

    @property
    def is_evaluating(self) -> bool:
        return self.begun > 0

    @property
    def awaits_the_evaluator(self) -> bool:
        return self.begun + len(self._breeding) > len(self._unsent)

    @property
    def is_stuck(self) -> bool:
        return self._repeats.stuck and not (self._evaluating or self._state.inherited or self.failures.to_retry)

    @property
    def dryness(self) -> int:
        """As that of `Repeats`, but a child that waits counts as found, and one to retry as not stuck."""
        if self._state.inherited or self.failures.due:
            return 0
        return min(self._repeats.dryness, 1) if self.failures.to_retry else self._repeats.dryness

    @property
    def rate(self) -> float:
        """Evaluations a second, if it lacks no work."""
        return 1 / 3600 if self.failures.room < math.inf else self.slots / self._cost_s

    def has_room(self) -> bool:
        return not (self._is_paused or self.submits.waiting) and self.begun < self._allowance()

    @property
    def _is_paused(self) -> bool:
        return self._paused or not self._replicator.keeps_up

    @property
    def _cost_s(self) -> float:
        return self._random_cost_s if self._state.islands.is_starting else self._bred_cost_s

    async def run(self) -> None:
        self._state.is_restored = True
        if self._state.inherited:
            await self._blame_the_restart_on(self._state.inherited[0])
        self._ctx.spawn(self._feed_when_woken())
        self._ctx.spawn(self._heed_saving())
        self._is_running = True
        while True:
            self.feed()
            evaluations = self._state.evaluations
            outputs = await self._evaluator.outputs()
            for output in outputs if self.takes_results else ():
                if isinstance(output, Held):
                    self._state.outbox.expect(output.record)
                elif output.job in self._breeding:
                    self._on_bred(output)
                elif isinstance(output, Failed) and output.job == COMPLAINT:
                    self.failures.log(None, output)
                elif not isinstance(output, Bred):
                    self._on_evaluated(output)
            if self._state.evaluations != evaluations:
                self._replicator.changed()
            self._stop_if_hopeless()
            self._on_progress()

    def _stop_if_hopeless(self) -> None:
        """An evaluation that still runs may yet succeed, and so may another peer."""
        if not (self._evaluating or self._is_passing_on or self._others_may_work):
            self.failures.stop_if_hopeless()

    def submit(
        self, id: bytes, structure: bytes, parents: tuple[Record, ...] = (), is_clients: bool = False
    ) -> Outcome:
        """Evaluate ahead of the children, which give back their allowance if a client's structure lacks one."""
        outcome = self.submits.add(
            Evaluate(self._state.new_number(), id, structure, parents, True, self._ctx.me), is_clients
        )
        self._begin_submits()
        if self.submits.waiting:
            self._withdraw_children()
        return outcome

    def withdraw_submit(self, id: bytes) -> None:
        """Unless it has begun."""
        self.submits.withdraw(id)

    def _begin_submits(self) -> None:
        while self.submits.waiting and self.begun < self._allowance():
            self.submits.begin_next()

    def withdraw(self) -> None:
        """Put off the children and the clients' submits that have not begun."""
        self.submits.withdraw()
        self._withdraw_children()

    def _withdraw_children(self) -> None:
        self._send()
        for child in map(self._state.children.__getitem__, self._claimant.collect(at_once=True)):
            child.was_granted = True
            self._state.inherited.append(child)
        self._evaluator.withdraw()

    def pause(self) -> None:
        """Begin nothing more, but keep the waiting children for the next incarnation. This end counts against none."""
        self._paused = True
        self._note_progress()
        if child := self._blamed:
            child.waiting, self._blamed = (
                msgspec.structs.replace(child.waiting, restarts=child.waiting.restarts - 1),
                None,
            )
        self.withdraw()

    def resume(self) -> None:
        if self._paused:
            self._paused = False
            self.feed()

    def feed(self) -> None:
        self._begin_submits()
        state = self._state
        allowance = 0 if self._is_paused or self.submits.waiting else self._allowance() - self.submitted
        for id in self._claimant.collect():
            self._take(id, Verdict.GRANTED, has_room=len(self._evaluating) < allowance)
        state.inherited.sort(key=lambda child: (child is not self._blamed, not child.waiting.has_advanced))
        under_way = len(self._breeding) + self._claimed
        copyable = under_way + self._replicator.room(state.made + under_way)
        if under_way > copyable + self.slots and len(self._evaluating) > self.slots:
            self._withdraw_children()
        while state.inherited and self._claimed < min(allowance, self.failures.room, copyable - len(self._breeding)):
            if state.inherited[0] is not self._blamed and self._is_held_back():
                break
            self._claim(state.inherited.pop(0))
        is_held_back = self._is_held_back() or self._migration.is_behind
        held = self._evaluator.held_failures()
        room = 0 if is_held_back else min(self._ahead(self._cost_s) + held, allowance, self.failures.room, copyable)
        if room > 0 and self._repeats.stuck and not self._evaluating:
            self.failures.retry(self._evaluator.works)
        while self.failures.due and self._claimed < room:
            waiting = self.failures.due.pop()
            if waiting.id not in state.children and state.to_retry.retries_of(waiting.id) is not None:
                self._begin(state.add_child(msgspec.structs.replace(waiting, number=state.new_number()), ()))
        room, room_for_bred = 0 if self._repeats.resting else room, self._ahead(self._bred_cost_s) + held
        while (under_way := len(self._breeding) + len(state.children)) < room:
            island, job = state.islands.next_island(), state.new_number()
            source = self._repeats.parents_from(island)
            if source is not None and under_way >= room_for_bred:
                break
            if len(self._breeding) >= self.slots * max(
                1.0, BREEDING_AHEAD_S / self._evaluator.breed_s(source is not None)
            ):
                break
            parents = () if source is None else state.islands.parents(source)
            self._breeding[job] = (island, parents[:2])
            self._unsent.append(Breed(job, self._ctx.rng.getrandbits(63), parents))
        self._send()

    async def _feed_when_woken(self) -> None:
        while True:
            await self._wake.wait(3600)
            self.feed()

    async def _heed_saving(self) -> None:
        """Children that are put off wait among the inherited ones, where those of a fork turn up too."""
        sender = self._replicator
        while True:
            await within(2 * LOOK_EVERY_S, sender.until(lambda: sender.keeps_up))
            if not sender.keeps_up:
                self.waits_for_a_save = True
                self._ctx.log("evaluation_paused")
                await sender.until(lambda: sender.keeps_up)
                self.waits_for_a_save = False
                self._ctx.log("evaluation_resumed")
            self.feed()
            while sender.keeps_up:
                await asyncio.sleep(self._ctx.tick_in(LOOK_EVERY_S))
                self._note_progress()
                if self._state.inherited or not self.in_flight or self._runs_low(len(self._evaluating)):
                    self.feed()
            self.withdraw()

    async def _blame_the_restart_on(self, child: Child) -> None:
        """An evaluation may take the whole peer down, by using all its memory, and would do so at every start."""
        state, waiting = self._state, child.waiting
        if waiting.restarts >= FATAL_RESTARTS:
            state.inherited.remove(state.children.pop(waiting.id))
            state.failures += 1
            self._tried.add([waiting.id])
            # The claim settles as known, or the next peer that breeds this structure would go down as often.
            self._claimant.insist(waiting.number, waiting.id)
            error = f"the peer went down {waiting.restarts + 1} times before this evaluation could end"
            self.failures.log(waiting, Failed(waiting.number, error, "", 0.0))
            return
        child.waiting = msgspec.structs.replace(waiting, restarts=waiting.restarts + 1)
        self._blamed = child
        await within(COMMIT_WAIT_S, asyncio.shield(self._replicator.commit()))

    def _note_progress(self) -> None:
        """An evaluation that advances may outlast any number of restarts."""
        for each in self._ctx.in_flight():
            child = self._state.children.get(bytes.fromhex(each.id))
            if child and (child.waiting.restarts or not child.waiting.has_advanced):
                child.waiting = msgspec.structs.replace(child.waiting, restarts=0, has_advanced=True)
                self._blamed = None if child is self._blamed else self._blamed
                self._replicator.commit()

    def _is_held_back(self) -> bool:
        """The child that is blamed goes first, and a suspect is evaluated alone."""
        child = self._blamed
        is_suspect = child is not None and (child.waiting.restarts >= SUSPECT_RESTARTS or child.turn == math.inf)
        return is_suspect and any(each is child for each in self._state.children.values())

    def _ahead(self, cost_s: float) -> int:
        """A child that is bred far ahead has stale parents. So the evaluators share what is spare, and quick ones are
        held to a part of the population. On a swamped peer slow ones wait for each child, which eases the load."""
        if cost_s >= SLOW_S and self._ctx.health.is_swamped:
            return self.slots
        slots, each = self.slots, min(AHEAD_BATCHES * batch_s(cost_s) / cost_s, MAX_AHEAD_JOBS)
        jobs = slots + AHEAD_JOBS + math.ceil(slots * each)
        jobs = min(jobs, self._ctx.run.islands.lookahead * slots or jobs)
        most = 8 * slots + len(self._state.islands.slots) // 4
        return min(jobs, most, max(MAX_AHEAD_BYTES // self._structure_bytes, 2 * slots))

    def _send(self) -> None:
        self._claimant.send()
        if self._unsent:
            jobs, self._unsent = self._unsent, []
            self._evaluator.submit(jobs)

    def _on_bred(self, output: Bred | Evaluated | Failed) -> None:
        island, parents = self._breeding.pop(output.job)
        if isinstance(output, Failed) and output.infeasible:
            self._repeats.note_repeat(island, at_random=not parents, is_infeasible=True)
        elif isinstance(output, Failed):
            self.failures.note(None, output)
        elif isinstance(output, Bred):
            state, id = self._state, output.id
            self._structure_bytes = max(self._structure_bytes, len(output.structure))
            if id in state.children or id in state.islands or self._tried.touch([id]):
                self._repeats.note_repeat(island, at_random=not parents, is_in_progress=id in state.children)
            else:
                waiting = Waiting(state.new_number(), id, output.structure, tuple(each.ref for each in parents), island)
                self._claim(state.add_child(waiting, parents))

    def _claim(self, child: Child) -> None:
        self._claimant.claim(
            child.waiting.number, [child.waiting.id], can_wait=not self._runs_low(len(self._evaluating))
        )

    def _runs_low(self, jobs: int) -> bool:
        queued = jobs - self.slots
        return queued * self._cost_s < LOW_S * self.slots or queued <= self.slots

    def _on_verdicts(self, granted: list[bytes], refused: Refused) -> None:
        for id, verdict in (dict.fromkeys(granted, Verdict.GRANTED) | refused).items():
            self._take(id, verdict, has_room=verdict != Verdict.KNOWN and self.has_room())
        # Otherwise the job goes with the next batch, which saves waking for each.
        if self._runs_low(len(self._evaluating) - len(self._unsent)):
            self._wake.set()

    def _take(self, id: bytes, verdict: Verdict, has_room: bool) -> None:
        """A child that is granted stays in the state until it has a result, since its owner then takes it as known.

        So it does not give way to another peer's grant: that peer may be giving way to this one's.
        """
        child = self._state.children[id]
        verdict = Verdict.GRANTED if child.was_granted and verdict == Verdict.IN_PROGRESS else verdict
        child.was_granted |= verdict == Verdict.GRANTED
        if verdict == Verdict.GRANTED:  # before the room counts: a peer that is stuck may have none
            self._repeats.note_new(at_random=not child.parents)
        if verdict == Verdict.GRANTED and has_room:
            self._begin(child)
        else:
            if verdict == Verdict.GRANTED or self._is_paused:
                self._state.inherited.append(child)
            else:
                del self._state.children[id]
                is_in_progress = verdict == Verdict.IN_PROGRESS
                self._repeats.note_repeat(child.waiting.island, not child.parents, is_in_progress=is_in_progress)
            if verdict == Verdict.KNOWN:
                self._tried.add([id])
            self._on_progress()

    def _begin(self, child: Child) -> None:
        waiting, child.turn = child.waiting, next(self._turns)
        floor, saved = self._state.outbox.floor_score, self._replicator.committed
        bar = min(self._state.islands.bar(waiting.island, child.parents, saved.bars if saved else ()), floor)
        order = Evaluate(waiting.number, waiting.id, waiting.structure, child.parents, False, self._ctx.me, bar, floor)
        self._evaluating[order.job] = order, child
        self._unsent.append(order)

    def _on_evaluated(self, output: Evaluated | Failed) -> None:
        order, child = self._evaluating.pop(output.job, (self.submits.begun.get(output.job), None))
        if order is None:
            return  # a job of an earlier incarnation
        state = self._state
        if isinstance(output, Failed):
            is_stuck = self._repeats.stuck and not self._others_may_work
            output = self.failures.with_patience(order.id, output, child is not None, is_stuck)
        was_made = isinstance(output, Evaluated) or (output.began and output.error != WITHDRAWN)
        if was_made:
            state.count_evaluation(output)
            self._ctx.history.add(*as_order(order, output), state.evaluations, self._ctx.session, state.made)
        if isinstance(output, Evaluated) and not output.is_loser:
            state.outbox.post(output.record, waited_s=self._waited_s(output))
        state.outbox.expected.pop(order.id, None)
        if child is None:
            if isinstance(output, Evaluated):
                state.islands.note_best(output.record)
            elif was_made and not output.infeasible:
                self.failures.log(order, output)
            self.submits.end(output)
        elif was_made:
            self._on_result(child, output)
        elif isinstance(output, Failed):
            self._put_off(child, output)

    def _put_off(self, child: Child, failure: Failed) -> None:
        if self.failures.note_vain_try(child.waiting, failure):
            self._forget(child)
            self._replicator.changed()
        else:
            self._state.inherited.append(child)
        if self.failures.are_many and failure.error != WITHDRAWN:
            self._evaluator.withdraw()  # or the queue would keep a part of the budget from peers that can use it
        if self.failures.is_in_trouble and failure.error != WITHDRAWN and not self._is_passing_on:
            self._is_passing_on = True
            self._ctx.spawn(self._pass_on())

    async def _pass_on(self) -> None:
        """The claims of these structures are this peer's, so no other peer would ever breed them for itself."""
        ctx, state = self._ctx, self._state
        await asyncio.sleep(HAND_OVER_S)  # for the withdrawn children
        others = [peer for peer in ctx.members.alive() if peer != ctx.me and ctx.members.stays(peer)]
        aside = [waiting for waiting, retries in state.to_retry if retries == UNCOUNTED]
        offered = [*(child.waiting for child in state.inherited if child.was_granted), *aside]
        offered = [each for each in offered if not each.has_advanced][: 1 + PACK_BYTES // self._structure_bytes]
        answer = None
        if others:
            answer = await ctx.rpc.call(ctx.rng.choice(others), TakeOver(offered), COMMIT_WAIT_S, tries=3)
        if answer is None and ctx.members.size > 1 and now() < self._all_started_by:
            answer = Taken.NOT_NOW
        if answer == Taken.YES:
            for waiting in offered:
                state.to_retry.pop(waiting.id)
                if (child := state.children.get(waiting.id)) and child in state.inherited:
                    state.inherited.remove(child)
                    self._forget(child)
            self._replicator.changed()
        self._is_passing_on, self._others_may_work = False, answer in (Taken.YES, Taken.NOT_NOW)
        self._stop_if_hopeless()

    async def _on_take_over(self, request: TakeOver, sender: int) -> Taken:
        if self.failures.is_in_trouble:
            return Taken.FAILS_TOO
        if not self._is_running or self._is_paused or self._allowance() <= 0:
            return Taken.NOT_NOW
        self.failures.adopt([each for each in request.structures if each.id not in self._state.islands])
        self._wake.set()
        return Taken.YES if await self._replicator.commit() else Taken.NOT_NOW

    def _forget(self, child: Child) -> None:
        id = child.waiting.id
        del self._state.children[id]
        self._tried.add([id])
        self._state.note_finished([id])

    def _waited_s(self, output: Evaluated) -> float:
        """Since it was made. On a full core an evaluator may wait long for its turn to hand a result over (P8)."""
        if not (self._ctx.health.is_crowded and (origin := output.record.open().origin)):
            return 0.0
        return max(0.0, self._ctx.wall_clock() - origin.time - output.seconds - HAND_OVER_S)

    def _on_result(self, child: Child, output: Evaluated | Failed) -> None:
        self._forget(child)
        if child.parents:
            self._bred_cost_s = _blend(self._bred_cost_s, output.seconds)
        else:
            self._random_cost_s = _blend(self._random_cost_s, output.seconds)
        if isinstance(output, Failed) and child.parents:
            self._state.islands.note_attempt(child.waiting.island)
        if isinstance(output, Failed) and not output.infeasible:
            self.failures.note(child.waiting, output)
            return
        self.failures.note_success(child.waiting.id)
        if isinstance(output, Evaluated):
            self._repeats.note_new(at_random=False)  # it may have children that nobody has tried
            self._state.islands.add_result(child.waiting.island, output.record, child.parents, output.is_loser)
            self._migration.now_and_then()


def _blend(estimate_s: float, sample_s: float) -> float:
    return estimate_s + (max(sample_s, 1e-4) - estimate_s) * (0.5 if sample_s > estimate_s else 0.3)
