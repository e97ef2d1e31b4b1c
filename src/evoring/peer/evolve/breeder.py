"""The steady-state loop: pick parents, breed, claim, evaluate, insert, commit.

More than a second of work is always under way, so the evaluator waits neither for a claim nor for the disk.
"""

import asyncio
import itertools
import math
from collections.abc import Callable

import msgspec

from evoring.model.record import Record
from evoring.peer.context import Context
from evoring.peer.copies.manifest import Waiting
from evoring.peer.copies.sender import Sender
from evoring.peer.evolve.claims import Claim, Verdict
from evoring.peer.evolve.failures import Failures
from evoring.peer.evolve.idset import IdSet
from evoring.peer.evolve.migration import Migration
from evoring.peer.evolve.repeats import Repeats
from evoring.peer.evolve.state import Child, State
from evoring.peer.ports import WITHDRAWN, Bred, Breed, Evaluate, Evaluated, Evaluator, Failed, Job
from evoring.peer.ring.placement import segment_of
from evoring.peer.waiting import now, resolve, within

AHEAD_S = 1.5
AHEAD_JOBS = 4
MAX_AHEAD_JOBS = 256
MAX_AHEAD_BYTES = 2_000_000  # of structures, which travel in every manifest
LOW_S = 0.4
CLAIM_S = 0.25
CLAIM_PATIENCE_S = 5.0
SUSPECT_RESTARTS = 2
FATAL_RESTARTS = 5
COMMIT_WAIT_S = 1.0


class Breeder:
    def __init__(self, ctx: Context, evaluator: Evaluator, state: State, sender: Sender, migration: Migration) -> None:
        self.allowance: Callable[[], float] = lambda: math.inf  # how many more evaluations may be begun
        self.on_progress: Callable[[], None] = lambda: None
        self.failures = Failures(ctx, self.feed)
        self._ctx = ctx
        self._evaluator = evaluator
        self._state = state
        self._sender = sender
        self._migration = migration
        self._tried = IdSet(512)  # spares the owners of popular structures
        self._breeding: dict[int, tuple[int, tuple[Record, ...]]] = {}  # by job: island and parents
        self._evaluating: dict[int, Child] = {}
        self._submitted: dict[int, tuple[bytes, asyncio.Future[Record | Failed]]] = {}
        self._unsent: list[Job] = []
        self._next_island = itertools.cycle(range(state.islands.count))
        self._random_cost_s = self._bred_cost_s = 1.0  # apart, or a cheap fill would queue minutes of stale children
        self._repeats = Repeats(ctx, state.islands, migration, self.feed)
        self._alone: Child | None = None  # nothing else is begun until it has ended
        self._structure_bytes = 1  # the largest so far
        self._paused = False

    @property
    def in_flight(self) -> bool:
        return bool(self._state.children or self._breeding or self._submitted)

    @property
    def is_evaluating(self) -> bool:
        return bool(self._evaluating or self._submitted)

    @property
    def is_stuck(self) -> bool:
        return self._repeats.stuck and not self._evaluating

    @property
    def _cost_s(self) -> float:
        islands = self._state.islands
        return self._random_cost_s if len(islands.records) < len(islands.slots) else self._bred_cost_s

    async def run(self) -> None:
        if self._state.inherited:
            await self._blame_the_restart_on(self._state.inherited[0])
        while True:
            self.feed()
            evaluations = self._state.evaluations
            for output in await self._evaluator.outputs():
                if output.job in self._breeding:
                    self._on_bred(output)
                elif not isinstance(output, Bred):
                    self._on_evaluated(output)
            if self._state.evaluations != evaluations:
                self._sender.changed()
            self.failures.stop_if_hopeless()
            self.on_progress()

    def submit(self, id: bytes, structure: bytes) -> asyncio.Future[Record | Failed]:
        """Evaluate for a client, ahead of everything else. The result goes to the outbox whatever its rank."""
        job = self._state.new_number()
        self._submitted[job] = id, asyncio.get_running_loop().create_future()
        self._evaluator.submit([Evaluate(job, id, structure, (), urgent=True)])
        return self._submitted[job][1]

    def withdraw(self) -> None:
        """Give up the children that have not begun."""
        self._send()
        self._evaluator.withdraw()

    def pause(self) -> None:
        """Begin nothing more, but keep the waiting children for the next boot."""
        self._paused = True
        self.withdraw()

    def feed(self) -> None:
        state = self._state
        while state.inherited and (state.inherited[0] is self._alone or not self._is_held_back()):
            self._claim(state.inherited.pop(0))
        rests = self._paused or self._repeats.resting or self._is_held_back()
        room = 0 if rests else min(self._ahead(self._cost_s), self.allowance(), self.failures.room)
        while (under_way := len(self._breeding) + len(state.children)) < room:
            island, job = next(self._next_island), state.new_number()
            source = self._repeats.parents_from(island)
            if source is not None and under_way >= self._ahead(self._bred_cost_s):
                break
            parents = () if source is None else state.islands.parents(source)
            self._breeding[job] = (island, parents[:2])
            self._unsent.append(Breed(job, self._ctx.rng.getrandbits(63), parents))
        self._send()

    async def _blame_the_restart_on(self, child: Child) -> None:
        """An evaluation may take the whole peer down, by using all its memory, and would do so at every start."""
        state, waiting = self._state, child.waiting
        if waiting.restarts >= FATAL_RESTARTS:
            state.inherited.remove(state.children.pop(waiting.id))
            state.failures += 1
            self._tried.add(waiting.id)
            # The claim settles as known, or the next peer that breeds this structure would go down as often.
            self._ctx.spawn(self._ask_owner(Claim(waiting.id, self._ctx.members.mine.boot, waiting.number)))
            error = f"the peer went down {waiting.restarts + 1} times before this evaluation could end"
            self.failures.log(waiting.id, Failed(waiting.number, error, "", 0.0))
            return
        child.waiting = msgspec.structs.replace(waiting, restarts=waiting.restarts + 1)
        if child.waiting.restarts >= SUSPECT_RESTARTS:
            self._alone = child
        await within(COMMIT_WAIT_S, asyncio.shield(self._sender.commit()))

    def _is_held_back(self) -> bool:
        return self._alone is not None and self._state.children.get(self._alone.waiting.id) is self._alone

    def _ahead(self, cost_s: float) -> int:
        """Capped by the population, since a child bred far ahead has stale parents."""
        jobs = min(AHEAD_JOBS + math.ceil(AHEAD_S / cost_s), MAX_AHEAD_JOBS, 8 + len(self._state.islands.slots) // 4)
        jobs = min(jobs, self._ctx.run.islands.lookahead or jobs)
        slots = self._evaluator.slots
        return min(jobs * slots, max(MAX_AHEAD_BYTES // self._structure_bytes, 2 * slots))

    def _send(self) -> None:
        if self._unsent:
            jobs, self._unsent = self._unsent, []
            self._evaluator.submit(jobs)

    def _on_bred(self, output: Bred | Evaluated | Failed) -> None:
        island, parents = self._breeding.pop(output.job)
        if isinstance(output, Failed):
            self.failures.note(None, output)
        elif isinstance(output, Bred):
            state, id = self._state, output.id
            self._structure_bytes = max(self._structure_bytes, len(output.structure))
            if id in state.children or id in state.islands or self._tried.touch(id):
                self._repeats.note_repeat(at_random=not parents)
            else:
                waiting = Waiting(state.new_number(), id, output.structure, tuple(each.ref for each in parents), island)
                self._claim(state.add_child(waiting, parents))

    def _claim(self, child: Child) -> None:
        """Nearly every claim is settled by its first call, which is therefore made without the cost of a task."""
        members = self._ctx.members
        claim = Claim(child.waiting.id, members.mine.boot, child.waiting.number)

        async def insist() -> None:
            self._on_verdict(child, await self._ask_owner(claim))

        def on_reply(verdict: Verdict | None) -> None:
            if verdict is None or verdict == Verdict.NOT_THE_OWNER:
                self._ctx.spawn(insist())
            else:
                self._on_verdict(child, verdict)

        self._ctx.rpc.ask(members.owner_of(claim.id), claim, CLAIM_S, on_reply)

    def _on_verdict(self, child: Child, verdict: Verdict) -> None:
        id = child.waiting.id
        if self._paused:
            return
        if verdict == Verdict.GRANTED and len(self._evaluating) < self.allowance():
            self._repeats.note_new(at_random=not child.parents)
            self._evaluating[child.waiting.number] = child
            self._unsent.append(Evaluate(child.waiting.number, id, child.waiting.structure, child.parents))
        else:
            del self._state.children[id]
            if verdict == Verdict.KNOWN:
                self._tried.add(id)
            if verdict != Verdict.GRANTED:
                self._repeats.note_repeat(at_random=not child.parents)
            self.on_progress()
        # Otherwise the job goes with the next batch, which saves a system call for each.
        queued = len(self._evaluating) - len(self._unsent) - self._evaluator.slots
        if queued * self._cost_s < LOW_S * self._evaluator.slots or queued <= self._evaluator.slots:
            self.feed()

    async def _ask_owner(self, claim: Claim) -> Verdict:
        """A claim that nobody answers counts as granted: better a repeat than an idle evaluator."""
        members, began = self._ctx.members, now()
        while True:
            for peer in list(itertools.islice(members.clockwise(segment_of(claim.id, members.size)), 3)):
                verdict = await self._ctx.rpc.call(peer, claim, CLAIM_S)
                if verdict is not None and verdict != Verdict.NOT_THE_OWNER:
                    return verdict
            is_idle = len(self._evaluating) < self._evaluator.slots
            if now() - began > (2 * CLAIM_S if is_idle else CLAIM_PATIENCE_S):
                return Verdict.GRANTED
            await asyncio.sleep(CLAIM_S / 2)

    def _on_evaluated(self, output: Evaluated | Failed) -> None:
        state = self._state
        if output.job in self._submitted:
            id, client = self._submitted.pop(output.job)
            state.count_evaluation(failed=isinstance(output, Failed))
            if isinstance(output, Evaluated):
                state.outbox.post(output.record)
            else:
                self.failures.log(id, output)
            resolve(client, output.record if isinstance(output, Evaluated) else output)
            return
        if (child := self._evaluating.pop(output.job, None)) is None:
            return  # a job from before the database was rebuilt
        id = child.waiting.id
        withdrawn = isinstance(output, Failed) and output.error == WITHDRAWN
        if not (withdrawn and self._paused):
            del state.children[id]
        if withdrawn:
            return
        self._tried.add(id)
        self._repeats.note_new(at_random=False)  # it may have children that nobody has tried
        if child.parents:
            self._bred_cost_s = _blend(self._bred_cost_s, output.seconds)
        else:
            self._random_cost_s = _blend(self._random_cost_s, output.seconds)
        state.count_evaluation(failed=isinstance(output, Failed))
        if isinstance(output, Failed):
            self.failures.note(id, output)
        else:
            self.failures.in_a_row = 0
            state.islands.add(child.waiting.island, output.record)
            state.outbox.post(output.record)
            self._migration.now_and_then()


def _blend(estimate_s: float, sample_s: float) -> float:
    return estimate_s + (max(sample_s, 1e-4) - estimate_s) * (0.5 if sample_s > estimate_s else 0.3)
