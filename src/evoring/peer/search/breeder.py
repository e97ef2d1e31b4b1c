"""The steady-state loop: pick parents, breed, claim, evaluate, verify, insert, commit.

More than a second of work is always under way, so the evaluator waits neither for a claim nor for the disk. But
nothing is begun while the state cannot be saved anywhere (P2).
"""

import asyncio
import itertools
import math
from collections import deque
from collections.abc import Callable

import msgspec

from evoring.model.record import Record
from evoring.peer.context import Context
from evoring.peer.ports import WITHDRAWN, Bred, Breed, Evaluate, Evaluated, Evaluator, Failed, Job
from evoring.peer.search.claims import Claim, Verdict, replicas
from evoring.peer.search.failures import Failures
from evoring.peer.search.idset import IdSet
from evoring.peer.search.migration import Migration
from evoring.peer.search.repeats import Repeats
from evoring.peer.search.state import Child, State
from evoring.peer.search.verifier import Verifier
from evoring.peer.snapshots.manifest import Waiting
from evoring.peer.snapshots.replicator import Replicator
from evoring.peer.waiting import AutoResetEvent, now, resolve, within

AHEAD_S = 1.5
AHEAD_JOBS = 4
MAX_AHEAD_JOBS = 256
MAX_AHEAD_BYTES = 2_000_000  # of structures, which travel in every manifest
LOW_S = 0.4
CLAIM_S = 0.25
CLAIM_WAIT_S = 5.0
SUSPECT_RESTARTS = 2
FATAL_RESTARTS = 5
COMMIT_WAIT_S = 1.0
LOOK_EVERY_S = 1.0
CHECKS = 2  # evaluations that a peer keeps back from its allowance until it is verified
CHANGED = "the problem's files changed before this result could be verified"


class Breeder:
    def __init__(
        self,
        ctx: Context,
        evaluator: Evaluator,
        state: State,
        replicator: Replicator,
        migration: Migration,
        failures: Failures,
        verifier: Verifier,
        wake: AutoResetEvent,
        allowance: Callable[[], float],
        on_progress: Callable[[], None],
    ) -> None:
        """`allowance()` is how many more evaluations may be made. `wake` is set when there may be room for more."""
        self.failures = failures
        self.slots = evaluator.slots
        self.waits_for_a_save = False  # and has for long enough to tell people
        self._ctx = ctx
        self._evaluator = evaluator
        self._state = state
        self._replicator = replicator
        self._migration = migration
        self._verifier = verifier
        self._wake = wake
        self._allowance = allowance
        self._on_progress = on_progress
        self._tried = IdSet(512)  # spares the owners of popular structures
        self._breeding: dict[int, tuple[int, tuple[Record, ...]]] = {}  # by job: island and parents
        self._evaluating: dict[int, tuple[Evaluate, Child]] = {}
        self._submitted: dict[int, tuple[Evaluate, asyncio.Future[Record | Failed]]] = {}
        self._held: deque[Evaluated | Failed] = deque()  # the first is in doubt
        self._unsent: list[Job] = []
        self._turns = itertools.count()
        self._random_cost_s = self._bred_cost_s = 1.0  # apart, or a cheap fill would queue minutes of stale children
        self._repeats = Repeats(ctx, state.islands, migration, wake)
        self._blamed: Child | None = None  # for this start of the peer, in case it ends in a crash
        self._is_verifying = False
        self._structure_bytes = 1  # the largest so far
        self._paused = False

    @property
    def in_flight(self) -> bool:
        return bool(self._state.children or self._breeding or self.begun)

    @property
    def begun(self) -> int:
        """Evaluations that have gone to the evaluator and have not been counted yet."""
        return len(self._evaluating) + len(self._submitted) + len(self._verifier.jobs)

    @property
    def is_evaluating(self) -> bool:
        return self.begun > 0

    @property
    def is_stuck(self) -> bool:
        return self._repeats.stuck and not self._evaluating and not self.failures.to_retry

    @property
    def rate(self) -> float:
        """Evaluations a second, if it lacks no work."""
        return self.slots / self._cost_s

    def has_room(self) -> bool:
        return not self._is_paused and self.begun < self._allowance()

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
        while True:
            self.feed()
            for output in await self._evaluator.outputs():
                if output.job in self._breeding:
                    self._on_bred(output)
                elif not isinstance(output, Bred):
                    self._verifier.note(output)
                    self._held.append(output)
            self._release()

    def submit(self, id: bytes, structure: bytes, parents: tuple[Record, ...] = ()) -> asyncio.Future[Record | Failed]:
        """Evaluate for a client, ahead of everything else."""
        order = Evaluate(self._state.new_number(), id, structure, parents, True, self._ctx.me)
        self._submitted[order.job] = order, asyncio.get_running_loop().create_future()
        self._evaluator.submit([order])
        return self._submitted[order.job][1]

    def withdraw_submit(self, id: bytes) -> None:
        """Unless it has begun."""
        self._evaluator.withdraw([job for job, (order, _) in self._submitted.items() if order.id == id])

    def withdraw(self) -> None:
        """Give up the children that have not begun."""
        self._send()
        self._evaluator.withdraw()

    def pause(self) -> None:
        """Begin nothing more, but keep the waiting children for the next incarnation. None is to blame for this end."""
        self._paused = True
        if child := self._blamed:
            child.waiting, self._blamed = (
                msgspec.structs.replace(child.waiting, restarts=child.waiting.restarts - 1),
                None,
            )
        self.withdraw()

    def feed(self) -> None:
        state = self._state
        while (
            state.inherited and not self._is_paused and (state.inherited[0] is self._blamed or not self._is_held_back())
        ):
            self._claim(state.inherited.pop(0))
        allowance = self._allowance()
        if self._verifier.is_due and allowance > 0:  # one evaluator has no queue, so that the first check comes soon
            allowance = max(1, min(allowance - CHECKS, 2 * self.slots - 1))
        else:
            allowance -= len(self._verifier.jobs)
        rests = self._is_paused or self._is_held_back()
        room = 0 if rests else min(self._ahead(self._cost_s), allowance, self.failures.room)
        if room > 0 and self._repeats.stuck and not self._evaluating:
            self.failures.retry(self._evaluation_works)
        while self.failures.due and len(self._evaluating) < room:
            if (waiting := self.failures.due.pop()).id not in state.children:
                self._begin(state.add_child(msgspec.structs.replace(waiting, number=state.new_number()), ()))
        room = 0 if self._repeats.resting else room
        while (under_way := len(self._breeding) + len(state.children)) < room:
            island, job = state.islands.next_island(), state.new_number()
            source = self._repeats.parents_from(island)
            if source is not None and under_way >= self._ahead(self._bred_cost_s):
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
                if self._state.inherited or self._is_verifying or not self.in_flight:
                    self.feed()
            self.withdraw()

    async def _evaluation_works(self) -> bool:
        return not self.has_room() or await self._verifier.evaluation_works()

    async def _blame_the_restart_on(self, child: Child) -> None:
        """An evaluation may take the whole peer down, by using all its memory, and would do so at every start."""
        state, waiting = self._state, child.waiting
        if waiting.restarts >= FATAL_RESTARTS:
            state.inherited.remove(state.children.pop(waiting.id))
            state.failures += 1
            self._tried.add(waiting.id)
            # The claim settles as known, or the next peer that breeds this structure would go down as often.
            self._ctx.spawn(self._ask_owner(self._claim_for(child)))
            error = f"the peer went down {waiting.restarts + 1} times before this evaluation could end"
            self.failures.log(waiting, Failed(waiting.number, error, "", 0.0))
            return
        child.waiting = msgspec.structs.replace(waiting, restarts=waiting.restarts + 1)
        self._blamed = child
        await within(COMMIT_WAIT_S, asyncio.shield(self._replicator.commit()))

    def _is_held_back(self) -> bool:
        """The child that is blamed goes first, and a suspect is evaluated alone."""
        child = self._blamed
        is_suspect = child is not None and (child.waiting.restarts >= SUSPECT_RESTARTS or child.turn == math.inf)
        return is_suspect and any(each is child for each in self._state.children.values())

    def _ahead(self, cost_s: float) -> int:
        """Capped by the population, since a child bred far ahead has stale parents."""
        jobs, slots = min(AHEAD_JOBS + math.ceil(AHEAD_S / cost_s), MAX_AHEAD_JOBS), self._evaluator.slots
        jobs = min(jobs, self._ctx.run.islands.lookahead or jobs) * slots
        most = 8 * slots + len(self._state.islands.slots) // 4
        return min(jobs, most, max(MAX_AHEAD_BYTES // self._structure_bytes, 2 * slots))

    def _send(self) -> None:
        if self._unsent:
            jobs, self._unsent = self._unsent, []
            self._evaluator.submit(jobs)

    def _on_bred(self, output: Bred | Evaluated | Failed) -> None:
        island, parents = self._breeding.pop(output.job)
        if isinstance(output, Failed) and output.infeasible:
            self._repeats.note_repeat(island, at_random=not parents)
        elif isinstance(output, Failed):
            self.failures.note(None, output)
        elif isinstance(output, Bred):
            state, id = self._state, output.id
            self._structure_bytes = max(self._structure_bytes, len(output.structure))
            if id in state.children or id in state.islands or self._tried.touch(id):
                self._repeats.note_repeat(island, at_random=not parents)
            else:
                waiting = Waiting(state.new_number(), id, output.structure, tuple(each.ref for each in parents), island)
                self._claim(state.add_child(waiting, parents))

    def _claim_for(self, child: Child) -> Claim:
        return Claim(
            child.waiting.id, self._ctx.members.mine.incarnation, child.waiting.number, self._state.evaluations
        )

    def _claim(self, child: Child) -> None:
        """Nearly every claim is settled by its first call, which is therefore made without the cost of a task."""
        members, claim = self._ctx.members, self._claim_for(child)

        async def insist() -> None:
            self._on_verdict(child, await self._ask_owner(claim))

        def on_reply(verdict: Verdict | None) -> None:
            if verdict is None or verdict == Verdict.ASK_ANOTHER:
                self._ctx.spawn(insist())
            else:
                self._on_verdict(child, verdict)

        self._ctx.rpc.ask(members.owner_of(claim.id), claim, CLAIM_S, on_reply, self._ctx.health.tries(1))

    def _on_verdict(self, child: Child, verdict: Verdict) -> None:
        id = child.waiting.id
        if self._is_paused:
            self._state.inherited.append(child)
            return
        if verdict == Verdict.GRANTED and self.has_room():
            self._repeats.note_new(at_random=not child.parents)
            self._begin(child)
        else:
            del self._state.children[id]
            if verdict == Verdict.KNOWN:
                self._tried.add(id)
            if verdict != Verdict.GRANTED:
                self._repeats.note_repeat(child.waiting.island, at_random=not child.parents)
            self._on_progress()
        # Otherwise the job goes with the next batch, which saves a system call for each.
        queued = len(self._evaluating) - len(self._unsent) - self._evaluator.slots
        if queued * self._cost_s < LOW_S * self._evaluator.slots or queued <= self._evaluator.slots:
            self.feed()

    def _begin(self, child: Child) -> None:
        waiting, child.turn = child.waiting, next(self._turns)
        order = Evaluate(waiting.number, waiting.id, waiting.structure, child.parents, False, self._ctx.me)
        self._evaluating[order.job] = order, child
        self._unsent.append(order)

    async def _ask_owner(self, claim: Claim) -> Verdict:
        """A claim that nobody answers counts as granted: better a repeat than an idle evaluator."""
        members, began = self._ctx.members, now()
        while True:
            for peer in replicas(self._ctx, members.position_of(claim.id)):
                verdict = await self._ctx.rpc.call(peer, claim, CLAIM_S)
                if verdict is not None and verdict != Verdict.ASK_ANOTHER:
                    return verdict
            is_idle = len(self._evaluating) < self._evaluator.slots
            if now() - began > (2 * CLAIM_S if is_idle else CLAIM_WAIT_S):
                return Verdict.GRANTED
            await asyncio.sleep(CLAIM_S / 2)

    def _release(self) -> None:
        """Results are counted in the order in which they were made, so none passes one that is in doubt."""
        evaluations = self._state.evaluations
        while self._held and not self._is_verifying:
            output = self._held[0]
            if (order := self._order_of(output.job)) is None:
                self._state.outbox.unverified.pop(self._held.popleft().job, None)  # a job of an earlier incarnation
            elif isinstance(output, Evaluated) and self._verifier.doubts(output):
                self._is_verifying = True
                self._ctx.spawn(self._verify(output, order))
            else:
                self._on_evaluated(self._held.popleft(), order)
        for output in self._held:
            if isinstance(output, Evaluated):
                self._state.outbox.unverified.setdefault(output.job, (output.record, now()))
        if self._state.evaluations != evaluations:
            self._replicator.changed()
        self.failures.stop_if_hopeless()
        self._on_progress()

    def _order_of(self, job: int) -> Evaluate | None:
        begun = self._evaluating.get(job) or self._verifier.jobs.get(job) or self._submitted.get(job)
        return begun[0] if begun else None

    async def _verify(self, result: Evaluated, order: Evaluate) -> None:
        self._replicator.commit()  # of the doubt, which the verifier notes before this can begin
        stands = await self._verifier.verify(result, order.parents, submitted=result.job in self._submitted)
        self._held.popleft()
        self._is_verifying = False
        self._on_evaluated(result if stands else Failed(result.job, CHANGED, "", result.seconds), order)
        self._replicator.changed()
        self._release()
        self.feed()

    def _on_evaluated(self, output: Evaluated | Failed, order: Evaluate) -> None:
        state, is_check = self._state, self._verifier.jobs.pop(output.job, None) is not None
        (_, child), submit = self._evaluating.pop(output.job, (None, None)), self._submitted.pop(output.job, None)
        was_made = isinstance(output, Evaluated) or (output.began and output.error != WITHDRAWN)
        if was_made:
            state.count_evaluation(output)
            self._ctx.history.add(order, output, state.evaluations)
        if isinstance(output, Evaluated):
            self._verifier.admit(output, order.parents)
            state.outbox.post(output.record, job=output.job)
            if is_check:
                state.islands.add_migrant(output.record)
        state.outbox.unverified.pop(output.job, None)
        if submit:
            if was_made and isinstance(output, Failed) and not output.infeasible:
                self.failures.log(order, output)
            resolve(submit[1], output.record if isinstance(output, Evaluated) else output)
        elif child and was_made:
            self._on_result(child, output)
        elif child and isinstance(output, Failed) and not output.began:
            state.inherited.append(child)
            self.failures.note(None, output)
        elif child and (self._paused or self._allowance() > self.begun):
            state.inherited.append(child)
        elif child:
            del state.children[child.waiting.id]

    def _on_result(self, child: Child, output: Evaluated | Failed) -> None:
        id = child.waiting.id
        del self._state.children[id]
        self._tried.add(id)
        if child.parents:
            self._bred_cost_s = _blend(self._bred_cost_s, output.seconds)
        else:
            self._random_cost_s = _blend(self._random_cost_s, output.seconds)
        if isinstance(output, Failed) and child.parents:
            self._state.islands.note_attempt(child.waiting.island)
        if isinstance(output, Failed) and not output.infeasible:
            self.failures.note(child.waiting, output)
            return
        self.failures.note_success(id)
        if isinstance(output, Evaluated):
            self._repeats.note_new(at_random=False)  # it may have children that nobody has tried
            self._state.islands.add_result(child.waiting.island, output.record, child.parents)
            self._migration.now_and_then()


def _blend(estimate_s: float, sample_s: float) -> float:
    return estimate_s + (max(sample_s, 1e-4) - estimate_s) * (0.5 if sample_s > estimate_s else 0.3)
