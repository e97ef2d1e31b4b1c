"""The simulated evaluator. It calls the problem as a real worker does, and spends the cost in virtual time."""

import asyncio
import math
import re
from collections import deque
from collections.abc import Callable, Collection, Coroutine, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from random import Random
from typing import Any, Protocol, TypeVar, cast

import msgspec

from evoring.evaluate import children
from evoring.evaluate import problem as user_code
from evoring.evaluate.checks import records
from evoring.evaluate.checks.check import Check
from evoring.evaluate.checks.draws import Draws
from evoring.evaluate.checks.reproduction import Repeat, Works
from evoring.evaluate.checks.samples import Sample
from evoring.evaluate.no_parents import no_parents_for, were_missed
from evoring.evaluate.protocol import (
    BREEDS,
    EVALUATIONS,
    LEADER_S,
    LONGEST_BATCH_S,
    LONGEST_ORDER_S,
    URGENT,
    Hash,
    Hashed,
)
from evoring.evaluate.workers.jobs import part
from evoring.evaluate.workers.spool import KEEP_S
from evoring.model.candidate import Candidate, Infeasible, Origin, Problem, Result, Structure, fitness_of, structure_id
from evoring.model.record import SETUP, Record, Traits, seal
from evoring.model.search import SLOW_REFERENCE_S, ProblemSettings, Reference
from evoring.peer.orders import (
    COMPLAINT,
    WITHDRAWN,
    Bred,
    Breed,
    Evaluate,
    Evaluated,
    Failed,
    Job,
    Output,
    Spooled,
)
from evoring.peer.ports import Repeating, batch_s
from evoring.peer.timesheet import Reading, Timesheet
from evoring.peer.waiting import resolve
from evoring.proving.history import Child, Evaluation, Item, Paid, RecordRepeat, Repeated
from evoring.proving.sim.disk import Medium
from evoring.proving.sim.loop import Loop
from evoring.results.reference import STRUCTURES

T = TypeVar("T")

BREED_S = 0.0001
KILLED = "the evaluator process was killed by signal 9 (Killed)"


class Costed(Problem, Protocol):
    def cost_s(self, structure: Structure) -> float: ...


class WorkersFiles(Protocol):
    def written(self, record: Record) -> Record: ...

    def discard(self, names: Collection[bytes]) -> None: ...

    def open_parents(self, order: Job) -> bool: ...

    def close_parents(self, outputs: Sequence[Output]) -> None: ...


def _forward(problem: object, wrapper: object) -> None:
    """The optional parts, which no log or installation changes."""
    vars(wrapper).update({name: each for name in ("distribution", "rescore") if (each := getattr(problem, name, None))})


class Logged:
    """Gives any problem a fixed cost, and the fitness log that the workload writes for itself."""

    def __init__(
        self,
        problem: Problem,
        cost_s: float,
        peer: int,
        pid: int,
        log: Callable[[Item], None],
        now: Callable[[], float],
    ) -> None:
        self._problem = problem
        _forward(problem, self)
        self._cost_s = cost_s
        self._process = (peer, pid)
        self._log = log
        self._now = now

    def cost_s(self, structure: Structure) -> float:
        return self._cost_s

    def random(self, rng: Random) -> Structure:
        return self._problem.random(rng)

    def _paying(self, call: Callable[[], T]) -> T:
        outcome: object = None
        try:
            outcome = returned = call()
            return returned
        except Infeasible as error:
            outcome = error
            raise
        finally:
            if cost := getattr(outcome, "cost", 0.0):
                self._log(Paid(self._now(), cost))

    def breed(self, parents: Sequence[Candidate], rng: Random) -> Structure:
        child = self._paying(lambda: self._problem.breed(parents, rng))
        self._log(Child(self._now(), *self._process, structure_id(getattr(child, "structure", child)).hex()))
        return child

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        fitness, traits, now = None, None, self._now()
        kind: Any = "new" if type(parents) is list and parents else "fill"  # it must not look into `NoParents`
        try:
            result = self._paying(lambda: self._problem.evaluate(structure, parents))
            fitness = fitness_of(result) if math.isfinite(fitness_of(result)) else None
            if isinstance(result, Result) and (result.violation or len(result.niche)):
                traits = Traits(niche=tuple(result.niche), violation=result.violation)
            return result
        finally:
            id, cost_s = structure_id(structure).hex(), self._cost_s
            times = now - cost_s, now
            self._log(Evaluation(*times, *self._process, id, kind, fitness, cost_s, traits=traits))


@dataclass
class Installation:
    """The problem's code and data as one machine has them."""

    error: float = 0.0  # added to every fitness, after the fitness log has had the true one
    fingerprint: bytes = b"init"
    hash: str = "init"

    @property
    def inputs(self) -> tuple[bytes, ...]:
        return (SETUP + self.fingerprint,)


class _Installed:
    def __init__(self, problem: Costed, installation: Installation) -> None:
        self._problem = problem
        self._installation = installation
        self.random, self.breed, self.cost_s = problem.random, problem.breed, problem.cost_s
        _forward(problem, self)

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        result, error = self._problem.evaluate(structure, parents), self._installation.error
        if error and isinstance(result.fitness, tuple):
            return msgspec.structs.replace(result, fitness=tuple(each + error for each in result.fitness))
        return msgspec.structs.replace(result, fitness=result.fitness + error) if error else result


def reference_of(problem: Costed, settings: ProblemSettings, hash: str = Installation.hash) -> Reference:
    """What `init` would record."""
    hashes = (hash,)
    for seed in range(STRUCTURES):
        with suppress(Exception):
            id, structure = user_code.breed(problem, Random(seed), ())
            seconds = problem.cost_s(msgspec.json.decode(structure))
            if settings.noisy or seconds >= SLOW_REFERENCE_S:
                return Reference(hashes, seconds=min(seconds, SLOW_REFERENCE_S))
            found = user_code.evaluate(problem, id, structure, (), Origin(0, 0.0, ""), settings)
            return Reference(hashes, (), seconds, structure.decode(), found.fitness, traits=found.traits)
    return Reference()


def _describe(error: Exception) -> tuple[str, str]:
    """Without folders, so that a seed replays the same wherever the code is installed."""
    line, traceback = user_code.describe(error)
    return line, re.sub(r'File "[^"]*/', 'File "', traceback)


def failure_of(job: int, error: Exception, seconds: float) -> Failed:
    return Failed(job, *_describe(error), seconds, isinstance(error, Infeasible), cost=children.cost_of(error))


class FitnessLog:
    """An evaluation that its worker keeps back for a check ends when it is handed over, or with its process."""

    def __init__(self, record: Callable[[Item], None] = lambda item: None) -> None:
        self.record = record
        self._latest: list[Evaluation] = []

    def __call__(self, item: Item) -> None:
        (self._latest.append if isinstance(item, Evaluation) else self.record)(item)  # type: ignore[arg-type]

    def take(self, began: float) -> list[Evaluation]:
        """The problem knows its cost, but not how long it has waited for a core or been paused."""
        taken, self._latest = self._latest, []
        return [msgspec.structs.replace(each, begin=began) for each in taken]


@dataclass
class Checked:
    check: Check | None
    unlogged: Costed  # the problem again, for evaluations that only repeat one
    installation: Installation
    settings: ProblemSettings
    log: FitnessLog = field(default_factory=FitnessLog)  # that the problem writes to
    peer: int = -1


class Evaluator:
    """The Evaluator port of one process. As in the real pool, its workers share one queue and each has a spool."""

    timeout_s = math.inf  # a simulated evaluation always ends
    files: WorkersFiles | None = None  # where results have bundles

    def __init__(
        self,
        problem: Costed,
        medium: Medium,
        loop: Loop,
        burnt: bool = False,
        slots: int = 1,
        checked: Checked | None = None,
    ) -> None:
        checked = checked or Checked(None, problem, Installation(), ProblemSettings())
        self.slots = slots
        self.check, self.installation, self.log = checked.check, checked.installation, checked.log
        self.problem = _Installed(problem, self.installation)
        self.has_distribution, self.rescores = hasattr(self.problem, "distribution"), hasattr(self.problem, "rescore")
        self.batch = 0
        self.unlogged = _Installed(checked.unlogged, self.installation)
        self.tolerance, self.sign = checked.settings.tolerance, checked.settings.sign
        self.settings, self.peer = checked.settings, checked.peer
        self.repeats_records = False  # just now
        self.has_passed = self.check.has_passed if self.check else asyncio.Event()
        if self.check:
            self.check.state.pass_on = lambda failure: self.emit([failure], at_once=True)
            self.check.network.is_evaluating = lambda: any(each.busy_since > -math.inf for each in self._workers)
        self.medium = medium
        self.timesheet = Timesheet(slots, loop.clock.now)
        self.loop = loop
        self.call_after = loop.call_after_burning if burnt else loop.call_later
        self.salvaged = medium.spool
        self.queues: tuple[deque[Job], ...] = deque(), deque(), deque()  # by priority
        self._workers = [_Worker(self) for _ in range(slots)]
        if self.check:
            self.check.shifts.workers, self.check.shifts.slots = lambda: self._workers, slots
        self._draws = Draws(self.check, [(each, each.is_ready) for each in self._workers])
        self._unseen: dict[_Worker | None, list[Output]] = {}
        self._outputs: list[Output] = []
        self._has_outputs = asyncio.Event()
        self._looking = self._looks_soon = False
        self.evaluation_s = 0.0  # of the latest result

    @property
    def repeating(self) -> Repeating:
        return records.repeating(self.check)

    async def repeat(self, bests: Sequence[records.Best]) -> list[Record]:
        assert self.check
        workers = sorted(self._workers, key=lambda worker: worker.busy_since)
        finders = [next((each for each in workers if best()[0].id in each.recent), workers[0]) for best in bests]
        finders, others = records.assign(finders, workers)
        self.repeats_records = True
        try:
            return await records.repeat_records(self.check, finders, others, bests, is_alone=len(workers) == 1)
        finally:
            self.repeats_records = False

    def read_timesheet(self) -> Reading:
        time = self.loop.clock.now
        running_s = [time - each.busy_since for each in self._workers if each.is_at_work]
        return self.timesheet.read(time, running_s, running_s)

    def held_failures(self) -> int:
        return 0

    def parents(self) -> list[Record]:
        orders = (job for some in (*self.queues, *(each.orders for each in self._workers)) for job in some)
        return [each for order in orders for parents in order.parents for each in parents]

    def submit(self, jobs: Sequence[Job]) -> None:
        for job in jobs:
            if self.files and not self.files.open_parents(job):
                self.emit([Failed(each, WITHDRAWN, "", 0.0) for each in job.jobs], at_once=True)
                continue
            self.queues[BREEDS if isinstance(job, Breed) else URGENT if job.urgent else EVALUATIONS].append(job)
        for worker in self._workers:
            worker.wake()

    async def outputs(self) -> list[Output]:
        while not self._outputs:
            self._has_outputs.clear()
            await self._has_outputs.wait()
        outputs, self._outputs = self._outputs, []
        if self.files:
            self.files.close_parents(outputs)
        return outputs

    def withdraw(self, jobs: Collection[int] | None = None) -> None:
        queues, dropped = self.queues[URGENT if jobs is not None else BREEDS :], list[Job]()
        for worker in self._workers if jobs is None else ():
            dropped += worker.take_the_rest()
        for queue in queues:
            dropped += [job for job in queue if jobs is None or job.job in jobs]
            kept = [job for job in queue if jobs is not None and job.job not in jobs]
            queue.clear()
            queue.extend(kept)
        self.emit([Failed(job, WITHDRAWN, "", 0.0) for order in dropped for job in order.jobs], at_once=True)

    async def draw(self, samples: Sequence[Sample]) -> dict[bytes, list[float | None]] | None:
        began, drawn = self.loop.clock.now, await self._draws.make(samples)
        for id, fitness in (drawn or {}).items():
            self.log.record(Repeated(began, self.loop.clock.now, id.hex(), tuple(fitness)))
        return drawn

    async def works(self, with_new: bool = False) -> bool:
        if self.check is None or with_new:
            return not with_new  # it invents no structure
        await asyncio.wait([task := self._workers[0].spawn(self.check.works(self._workers[0]))])
        return not task.cancelled() and task.result()

    async def salvage(self) -> list[Spooled]:
        if self.check and not await self.check.trusts_spool():
            self.salvaged.clear()
        return list(self.salvaged)

    def kill_workers(self, count: int, rng: Random, launch_s: float) -> list[tuple[Evaluate, float]]:
        """Gives the evaluations that fail for it, and how long each had run."""
        killed = [
            each for worker in rng.sample(self._workers, min(count, self.slots)) for each in worker.kill(launch_s)
        ]
        self.emit([Failed(job.job, KILLED, "", seconds) for job, seconds in killed], at_once=True)
        return [(job, seconds) for job, seconds in killed if isinstance(job, Evaluate)]

    def emit(
        self, outputs: Sequence[Output], at_once: bool, worker: "_Worker | None" = None, may_lead: bool = False
    ) -> None:
        """A worker that rings is heard before others that finished earlier."""
        if self.check and self.check.refusal:
            outputs = [each for each in outputs if each.job == COMPLAINT]
        unseen = self._unseen.setdefault(worker, [])
        for output in outputs:
            self.timesheet.note(output)
            joined = _joined(unseen[-1], output) if unseen and worker and worker.first_job < output.job else None
            unseen[len(unseen) - bool(joined) :] = [joined or output]
        if (at_once or may_lead) and not self._looks_soon:
            at_once = self._looks_soon = True
            self.loop.call_later(LEADER_S, self._look_soon)
        if at_once:
            self._hand_over(sorted(self._unseen, key=lambda other: worker is None or other is not worker))
        elif not self._looking:
            self._looking = True
            tick_s = batch_s(self.evaluation_s)
            self.loop.call_later(tick_s - self.loop.clock.now % tick_s, self._look)

    def _look_soon(self) -> None:
        self._looks_soon = False
        self._hand_over(list(self._unseen))

    def _look(self) -> None:
        self._looking = False
        self._hand_over(list(self._unseen))

    def _hand_over(self, workers: Sequence["_Worker | None"]) -> None:
        self._outputs += [output for worker in workers for output in self._unseen.pop(worker)]
        if self._outputs:
            self._has_outputs.set()


def _joined(one: Output, other: Output) -> Output | None:
    """Two outputs of one order as one, if they are of a kind and the second follows the first."""
    if isinstance(one, Bred) and isinstance(other, Bred) and one.jobs.stop == other.job:
        return Bred(
            one.job,
            [*one.ids, *other.ids],
            [*one.structures, *other.structures],
            one.seconds + other.seconds,
            one.receipts | other.receipts,
        )
    if isinstance(one, Evaluated) and isinstance(other, Evaluated) and one.jobs.stop == other.job:
        shift = len(one.jobs)
        return msgspec.structs.replace(
            one,
            fitness=[*one.fitness, *other.fitness],
            began=[*one.began, *other.began],
            seconds=[*one.seconds, *other.seconds],
            metrics=one.metrics | {shift + offset: each for offset, each in other.metrics.items()},
            kept=one.kept | {shift + offset: each for offset, each in other.kept.items()},
            traits=one.traits | {shift + offset: each for offset, each in other.traits.items()},
            costs=one.costs | {shift + offset: each for offset, each in other.costs.items()},
        )
    return None


def _singly(order: Job) -> list[Job]:
    return [part(order, range(job, job + 1)) for job in order.jobs]


class _Worker:
    """It runs the evaluations of an order one after another, and spools each. It breeds a whole order in one step."""

    def __init__(self, pool: Evaluator) -> None:
        self.first_job = 0  # of its latest order
        self._pool = pool
        self._loop = pool.loop
        self._rest: deque[Job] = deque()  # the evaluations of that order that have not begun
        self._running: Sequence[Job] | None = None  # empty while its process loads
        self._began = 0.0
        self._kills = 0
        self._evaluation_s = 0.0
        self._last_lap: list[Spooled] = []
        self._lap: list[Spooled] = []
        self._lap_began = self._loop.time()
        self._previous = 0
        self._may_lead = False
        self._repeats: deque[tuple[Sample, float, asyncio.Future[Repeat | Failed]]] = deque()
        self._checks: dict[asyncio.Task[Any], None] = {}
        self._doubted: Evaluate | None = None
        self.recent: deque[bytes] = deque(maxlen=records.RECENT)
        self._unlogged: list[Evaluation] = []
        self._load()

    @property
    def orders(self) -> list[Job]:
        return [*(self._running or ()), *self._rest, *filter(None, [self._doubted])]

    @property
    def busy_since(self) -> float:
        return -math.inf if self._running is None else self._began

    async def hash(self, request: Hash) -> Hashed:
        return Hashed(self._pool.installation.hash)

    async def new_one_works(self, works: Works) -> bool:
        raise AssertionError("a simulated machine lacks no file")

    async def invent(self) -> Record | None:
        return seal(*user_code.breed(self._pool.unlogged, Random(0), ()), (), Result(0.0))

    def renew(self) -> None:
        """A simulated worker has no state of its own."""

    async def repeat(self, sample: Sample, scale: float) -> Repeat | Failed:
        answer: asyncio.Future[Repeat | Failed] = self._loop.create_future()
        self._repeats.append((sample, scale, answer))
        self.wake()
        return await answer

    def is_ready(self) -> bool:
        return not self._is_held

    def spawn(self, check: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        self._checks[task := self._loop.create_task(check)] = None
        task.add_done_callback(self._checks.pop)
        return task

    def _load(self) -> None:
        async def admit(check: Check) -> None:
            await check.admit(self, self._passed_inputs)
            self._is_held = False
            self.wake()

        self._passed_inputs, self._is_held = self._pool.installation.inputs, self._pool.check is not None
        if self._pool.check:
            self.spawn(admit(self._pool.check))

    @property
    def is_at_work(self) -> bool:
        return bool(self._running or (self._repeats and self._running is not None))

    def wake(self) -> None:
        if self._running is not None:
            return
        self._began, (urgent, breeds, evaluations) = self._loop.clock.now, self._pool.queues
        if self._repeats:
            self._running = []
            cost_s = self._pool.problem.cost_s(msgspec.json.decode(self._repeats[0][0][0].open().structure))
            self._pool.call_after(cost_s, self._finish_repeat, self._kills, cost_s)
        elif self._is_held:
            self._give_back()
        elif self._rest:
            self._begin(self._rest.popleft())
        elif breeds and not urgent:
            self._running, self.first_job = [order := breeds.popleft()], order.job
            self._loop.call_later(BREED_S * len(order.jobs), self._finish, self._kills)
        elif queue := urgent or evaluations:
            first, *rest = _singly(queue.popleft())
            self.first_job, self._rest = first.job, deque(rest)
            if rest:
                self._loop.call_later(LONGEST_ORDER_S, self._cut_short, first.job)
            self._begin(first)

    def _begin(self, job: Job) -> None:
        self._running = [job]
        self._evaluation_s = self._pool.problem.cost_s(msgspec.json.decode(cast(Evaluate, job).structures[0]))
        self._pool.call_after(self._evaluation_s, self._finish, self._kills)

    def take_the_rest(self) -> list[Job]:
        rest, self._rest = self._rest, deque()
        return list(rest)

    def _give_back(self) -> None:
        if self._rest:
            self._loop.call_soon(self._pool.submit, [])
            self._pool.queues[EVALUATIONS].extend(self.take_the_rest())

    def _cut_short(self, first_job: int) -> None:
        if first_job == self.first_job:
            self._give_back()

    def kill(self, launch_s: float) -> list[tuple[Job, float]]:
        """Only the job that was running fails. A new process takes the others."""
        running, self._running = [job for order in self._running or () for job in _singly(order)], []
        self._loop.call_soon(self._pool.submit, running[1:])
        self._give_back()
        self._kills += 1
        for check in self._checks:
            check.cancel()
        while self._repeats:
            resolve(self._repeats.popleft()[2], Failed(0, KILLED, "", 0.0))
        running, self._doubted = [self._doubted] if self._doubted else running, None
        self._loop.call_after_burning(launch_s, self._reload, self._kills)
        return [(job, self._loop.clock.now - self._began) for job in running[:1]]

    def _reload(self, kills: int) -> None:
        if kills == self._kills:
            self._running = None
            self._load()
            self.wake()

    def _finish_repeat(self, kills: int, cost_s: float) -> None:
        if kills != self._kills:
            return
        ((claimed, *parents), scale, answer), self._running = self._repeats.popleft(), None
        self._pool.timesheet.spent_s["repeats"] += cost_s
        if self._pool.repeats_records:
            self._pool.log.record(RecordRepeat(self._began, self._loop.clock.now, self._pool.peer, cost_s))
        problem, origin = self._pool.unlogged, claimed.open().origin or Origin(0, 0.0, "")
        try:
            structure, cached = claimed.open().structure, [*map(user_code.Parent, parents)]
            no_parents = no_parents_for(claimed, parents)
            found = user_code.evaluate(problem, claimed.id, structure, cached, origin, self._pool.settings, no_parents)
            agrees = user_code.reproduces(problem, claimed, found, self._pool.tolerance, scale)
            resolve(answer, Repeat(found, self._pool.installation.inputs, agrees, were_missed(no_parents)))
        except Exception as error:
            resolve(answer, Failed(0, *_describe(error), cost_s, isinstance(error, Infeasible)))
        self.wake()

    def _finish(self, kills: int) -> None:
        if kills != self._kills:
            return
        jobs, self._running = self._running or (), None
        outputs = [
            each for job in jobs for each in (self._breed(job) if isinstance(job, Breed) else self._evaluate(job))
        ]
        self._hand_over(outputs, any(isinstance(job, Evaluate) and job.urgent for job in jobs))

    def _hand_over(self, outputs: list[Output], is_urgent: bool) -> None:
        urgent, breeds, evaluations = self._pool.queues
        is_low = not evaluations or (len(evaluations) <= self._pool.slots and self._evaluation_s < LONGEST_BATCH_S)
        starving = is_low and not (urgent or breeds or self._rest)
        self._pool.emit(outputs, starving or is_urgent, self, self._may_lead)
        self._may_lead = False
        self.wake()

    def _breed(self, order: Breed) -> Iterator[Output]:
        rng = Random(order.seed)
        for job, parents in zip(order.jobs, order.parents, strict=True):
            try:
                id, structure, receipt = user_code.child_of(self._pool.problem, rng, [*map(user_code.Parent, parents)])
                yield Bred(job, [id], [structure], BREED_S, {job: receipt} if receipt else {})
            except Exception as error:
                yield msgspec.structs.replace(failure_of(job, error, 0.0), rest_s=children.rest_s(error))

    def _evaluate(self, job: Evaluate) -> list[Output]:
        """An order of one."""
        problem, parents = self._pool.problem, [*map(user_code.Parent, job.parents[0])]
        try:
            origin = Origin(job.peer, self._loop.clock.now - self._evaluation_s, "simulated")
            origin = user_code.paid(origin, job.receipts.get(job.ids[0]))
            record = user_code.evaluate(problem, job.ids[0], job.structures[0], parents, origin, self._pool.settings)
        except Exception as error:
            self._unlogged = self._pool.log.take(self._began)
            failure = failure_of(job.job, error, self._evaluation_s)
            self._spool(job, failure, failure.cost)
            return [failure]
        self._unlogged = self._pool.log.take(self._began)
        if self._pool.files and record.fitness * self._pool.sign >= job.bars[0]:
            record = self._pool.files.written(record)
        check, inputs = self._pool.check, self._pool.installation.inputs
        if check and (inputs != self._passed_inputs or check.shifts.holds_results):
            self._doubted, self._is_held = job, True
            self.spawn(self._await_verdict(check, job, record, inputs))
            return []
        return [self._conclude(job, record, record)]

    async def _await_verdict(self, check: Check, job: Evaluate, found: Record, inputs: tuple[bytes, ...]) -> None:
        record = await check.confirm(self, (found, *job.parents[0]), inputs)
        if record and await check.shifts.precede(self, record, bool(job.parents[0]), self._evaluation_s):
            record = None
        self._doubted, self._is_held = None, False
        if self._pool.files and found.bundle and record != found:
            self._pool.files.discard([found.bundle.name])
        if record is None:
            self._pool.submit([job])
        else:
            self.log(end=self._loop.clock.now)
            self._passed_inputs = inputs
        self._hand_over([self._conclude(job, record, found)] if record else [], is_urgent=True)

    def _conclude(self, job: Evaluate, record: Record, found: Record) -> Evaluated:
        self._pool.evaluation_s = self._evaluation_s
        self.recent.append(record.id)
        self._may_lead = record.fitness * self._pool.sign > job.floor
        is_loser = record is found and record.fitness * self._pool.sign < job.bars[0] and not record.traits
        body = record.open()
        cost = body.origin.evaluation_cost if body.origin else 0.0
        self._spool(job, record.fitness if is_loser else record, cost)
        began, metrics = body.origin.time if body.origin else 0.0, {0: body.metrics} if body.metrics else {}
        kept, traits = {} if is_loser else {0: record}, {0: body.traits} if body.traits else {}
        result = Evaluated(job.job, [record.fitness], [began], [self._evaluation_s], metrics, kept, traits=traits)
        result = msgspec.structs.replace(result, costs={0: cost}) if cost else result
        if (check := self._pool.check) and check.note(job, result):
            self.spawn(check.recheck(self))
        return result

    def _spool(self, job: Evaluate, outcome: Record | Failed | float, cost: float) -> None:
        """Like the real spool, this keeps two laps, and the last process's until this one has a result."""
        medium = self._pool.medium
        if medium.spool is self._pool.salvaged:
            medium.spool, self._pool.salvaged = [], []
        if self._lap and self._loop.time() - self._lap_began >= KEEP_S:
            overwritten = {each.job for each in self._last_lap}
            medium.spool = [each for each in medium.spool if each.job not in overwritten]
            self._last_lap, self._lap, self._lap_began = self._lap, [], self._loop.time()
        self._lap.append(entry := Spooled(self._previous, job.job, job.ids[0], outcome, cost=cost))
        medium.spool.append(entry)
        self._previous = job.job
        self.log()

    def log(self, end: float | None = None) -> None:
        while self._unlogged:
            made = self._unlogged.pop(0)
            held = made if end is None else msgspec.structs.replace(made, end=round(end, 6), found=made.end)
            self._pool.log.record(held)
