"""Evaluating the leaders again, in this machine's evaluator processes, when the fitness is noisy.

The archived fitness of a leader is a lucky draw, and so takes no part in its mean. Nothing goes back to the ring.
"""

import asyncio
import itertools
import tempfile
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from itertools import takewhile
from pathlib import Path

import msgspec
from msgspec.structs import replace

from evoring.evaluate.checks.figures import measured
from evoring.evaluate.checks.hashing import advice_for, hash_for, require_hashes, which_files
from evoring.evaluate.checks.memory import baseline_of, recall
from evoring.evaluate.checks.reproduction import LARGEST_SCALE, Repeat, Subject, other_traits
from evoring.evaluate.checks.samples import BEST
from evoring.evaluate.checks.shifts import advice, finding
from evoring.evaluate.checks.state import DIFFERS, Passes
from evoring.evaluate.project import updates
from evoring.evaluate.project.workspace import Workspace
from evoring.evaluate.protocol import OUTPUT, SCRATCH, Hash, Values
from evoring.evaluate.seeding import without_seeds
from evoring.evaluate.workers.child import start_workers
from evoring.evaluate.workers.devices import environment_of, within_gpus
from evoring.evaluate.workers.pool import WorkerPool
from evoring.evaluate.workers.probe import check_identity
from evoring.host.resources import allowed_cores
from evoring.model import limits
from evoring.model.candidate import Candidate, Result, Structure, canonical
from evoring.model.errors import EvaluationFailed, InvalidInput, NotFound
from evoring.model.export import Reevaluated
from evoring.model.halving import field_for, measure, successive_halving
from evoring.model.record import Record, Traits, seal
from evoring.model.rows import Evaluation
from evoring.model.search import Run
from evoring.model.winner import inherits
from evoring.peer.orders import COMPLAINT, Breed, Evaluate, Evaluated, Failed, Output, Parents
from evoring.results.baseline import Evaluator as Evaluator
from evoring.results.baseline import shift_in
from evoring.results.trial import do
from evoring.system.bundles.format import BUNDLES, DRAFT, path_of
from evoring.system.bundles.unread import copies_of, without_bundle

LEADERS_WITH_PARENTS = 30  # among which an update looks for a leader's parents
BREEDING_TRIES = 8  # of each method, in an update
MEASURING_SHARE = 0.15  # of the budget, for the winner once it is chosen


def reevaluate(
    run: Run,
    leaders: Sequence[Candidate],
    budget: int,
    workers: int | None,
    report: Callable[[str], None],
    disks: Sequence[Path] = (),
) -> list[Reevaluated]:
    """The best first. `leaders` are in the archive's order; as many take part as the budget of evaluations allows.

    The peers' `disks` say which files the problem writes.
    """
    measuring = int(budget * MEASURING_SHARE) if budget * MEASURING_SHARE >= 2 else 0
    leaders = leaders[: min(run.archive.size, field_for(budget - measuring))]
    _check(run, leaders)
    require_hashes(run)
    sign, errors = run.problem.sign, list[str]()
    workers = min(workers or max(1, allowed_cores() // run.problem.threads), budget)
    with evaluators(updates.latest(run), workers, leaders[0], disks) as evaluate:

        def score(output: Output) -> float | None:
            if isinstance(output, Evaluated) and not output.record.violation:
                return output.record.fitness * sign
            errors.append(output.error if isinstance(output, Failed) else "its result had a violation")
            return None

        def sample(indices: list[int]) -> list[float | None]:
            report(f"{len(indices):,} evaluations of the best {len(set(indices)):,}")
            outputs = evaluate([(bytes.fromhex(leaders[index].id), subject_of(leaders[index])) for index in indices])
            return list(map(score, outputs))

        arms = [arm for arm in successive_halving(len(leaders), budget - measuring, sample) if arm.scores]
        if arms and measuring:
            arms[0] = measure(arms[0], sample([arms[0].index] * measuring))
        if shift := shift_in(evaluate, workers, run.problem, baseline_of(run, disks)):
            raise InvalidInput(f"{DIFFERS}, so no repeat counts: {finding(shift)}. {advice(shift, run)}")
    if not arms:
        raise EvaluationFailed(f"no leader could be evaluated again: {errors[-1]}")
    if errors:
        report(f"{len(errors):,} evaluations gave no fitness, and are in no mean. The last: {errors[-1]}")
    return [
        Reevaluated(
            id=leaders[arm.index].id,
            mean=arm.mean * sign + 0.0,
            standard_error=arm.standard_error,
            repeats=len(arm.scores),
            failures=arm.failures,
            archived_rank=arm.index + 1,
            archived_fitness=leaders[arm.index].fitness,
            structure=leaders[arm.index].structure,
        )
        for arm in arms
    ]


def leaders_with_weights(run: Run) -> int:
    """How many need theirs to be repeated."""
    return run.archive.size if limits.LARGE_ARRAYS in run.identity else 1


def subject_of(result: Candidate | Evaluation) -> Structure:
    """What an `Evaluator` needs to repeat it. One that inherits is itself scored again, by its weights."""
    return result if isinstance(result, Candidate) and _inherits(result) else result.structure


def has_a_subject(result: Candidate | Evaluation) -> bool:
    return not _inherits(result) or (isinstance(result, Candidate) and bool(copies_of(result) or result.weights))


def _check(run: Run, leaders: Sequence[Candidate]) -> None:
    if not leaders:
        raise NotFound("the archive is empty, so there is nothing to evaluate again")
    for each in leaders:
        if _inherits(each) and limits.LARGE_ARRAYS not in run.identity:
            raise InvalidInput(f"{each.id} inherits from a parent, so its evaluation cannot be repeated without it")


@contextmanager
def evaluators(
    run: Run, workers: int, leader: Candidate | None = None, disks: Sequence[Path] = ()
) -> Iterator[Evaluator]:
    """Of this machine, outside any ring. With a `leader` of the run, they must have the run's fitness function."""
    numbers = itertools.count()
    with asyncio.Runner() as runner, ExitStack() as held:
        spool = Path(held.enter_context(tempfile.TemporaryDirectory()))
        pool = runner.run(_pool(run, workers, spool, held))
        if leader and (run.reference.hashes or run.problem.inputs):
            runner.run(_refuse_another_fitness(run, pool.first_worker, leader, disks, spool))

        def evaluate(structures: Sequence[tuple[bytes, Structure]]) -> list[Output]:
            whole = {id: each for id, each in structures if isinstance(each, Candidate)}
            own = {id: (_sealed(each, spool),) for id, each in whole.items()}
            plain = ((id, msgspec.json.encode(each.structure if id in own else each)) for id, each in structures)
            jobs = [Evaluate.one(next(numbers), id, structure, own.get(id, ())) for id, structure in plain]
            return runner.run(_evaluate(pool, jobs, spool))

        yield evaluate


def refuse_other_scores(run: Run, leaders: Sequence[Candidate]) -> tuple[int, Values | None]:
    """Repeats the reference, and the best leaders whose parents are at hand or not needed. Gives how many that were.

    The same evaluator breeds in between, so the later ones show what breeding leaves behind. Breeders run apart.
    """
    by_id = {each.id: each for each in leaders[:LEADERS_WITH_PARENTS]}
    whole = [each for each in by_id.values() if by_id.keys() >= set(each.parents) or not _inherits(each)]
    families = ([each, *map(by_id.__getitem__, takewhile(by_id.get, each.parents))] for each in whole[:BEST])
    scale = min(abs(run.reference.fitness), LARGEST_SCALE)
    with asyncio.Runner() as runner, ExitStack() as held:
        spool = Path(held.enter_context(tempfile.TemporaryDirectory()))
        samples = [tuple(_sealed(each, spool) for each in family) for family in families]
        samples += [(each,) for each in [run.reference.record()] if each]
        pool, numbers = runner.run(_pool(run, 1, spool, held)), itertools.count(1)
        worker = pool.first_worker
        for sample in samples:
            if isinstance(again := runner.run(worker.repeat(sample, scale)), Repeat) and again.agrees:
                now = runner.run(
                    other_traits(worker, sample, again.record, run.problem.tolerance, measured(run.problem))
                )
            else:
                now = f"fails: {again.error}" if isinstance(again, Failed) else f"gives {again.record.fitness!r}"
            if now:
                raise InvalidInput(
                    f"{sample[0].id.hex()} scored {sample[0].fitness!r} in this run, but the edited project {now}. "
                    "To change the fitness, `evoring fork` the run"
                )
            for parents in ([()] if run.problem.breeders else [(), (sample[0], sample[0])]) * BREEDING_TRIES:
                runner.run(do(pool, Breed(job := next(numbers), job, [parents])))
        return len(samples), runner.run(worker.values()) if samples else None


def refuse_broken_breeding(run: Run, leaders: Sequence[Candidate]) -> dict[str, str]:
    """Gives the packages that were imported. A method that fails only now and then passes, as a run outlives that."""
    numbers = itertools.count(1)
    with asyncio.Runner() as runner, ExitStack() as held:
        spool = Path(held.enter_context(tempfile.TemporaryDirectory()))
        best = [_sealed(each, spool) for each in leaders[:2]]
        methods: dict[str, Parents] = {"random": (), "breed": (best[0], best[-1])} if best else {"random": ()}
        pool = runner.run(_pool(run, 1, spool, held))
        for name, parents in methods.items():
            for tries, job in enumerate(numbers, 1):
                bred = runner.run(do(pool, Breed(job, job, [parents])))
                if not isinstance(bred, Failed) or bred.infeasible or bred.rest_s is not None:
                    break
                if tries == BREEDING_TRIES:
                    raise InvalidInput(f"the edited project's `{name}` failed {tries} times in a row: {bred.error}")
        return runner.run(pool.first_worker.hash(Hash())).packages


def _inherits(candidate: Candidate | Evaluation) -> bool:
    return bool(candidate.parents) and inherits(canonical(candidate.structure), candidate.parents)


def _sealed(each: Candidate, spool: Path) -> Record:
    """Its bundle is put where the workers look."""
    if copies := copies_of(each):
        (spool / BUNDLES).mkdir(exist_ok=True)
        with path_of(spool / BUNDLES, copies.bundle.name).open("wb") as file:
            file.writelines(copies)
    result, bundle = Result(each.fitness, without_bundle(each).weights, each.metrics), copies.bundle if copies else None
    traits = Traits(each.objectives, each.niche) if each.objectives or each.niche else None
    return seal(bytes.fromhex(each.id), msgspec.json.encode(each.structure), (), result, traits=traits, bundle=bundle)


async def _pool(run: Run, workers: int, spool: Path, held: ExitStack) -> WorkerPool:
    settings, identity = replace(run.problem, seed_from=""), without_seeds(run.identity)
    environments = [environment_of(slot, settings.gpus) for slot in range(within_gpus(workers, settings.gpus))]
    workspace = held.enter_context(closing(Workspace(run, evaluators=len(environments))))
    environments = [each | workspace.environment | {SCRATCH: str(spool)} for each in environments]
    processes = start_workers(settings, environments, held)
    for process in processes:
        check_identity(process.wait_until_loaded(), identity)
    return held.enter_context(closing(WorkerPool(processes, identity, spool)))


async def _refuse_another_fitness(
    run: Run, worker: Subject, leader: Candidate, disks: Sequence[Path], spool: Path
) -> None:
    """An evaluation shows which files are the problem's outputs, and, without noise, whether an edit matters."""
    outputs = {name: each for disk in disks for name, each in recall(disk, Passes).files.items() if each == OUTPUT}
    if (found := await hash_for(run, outputs, worker.hash)).broken != ():
        raise InvalidInput(f"the problem's declared inputs are missing, or are not the run's.{which_files(found)}")
    if found.hash in run.reference.hashes or not run.reference.hashes:
        return
    again = await worker.repeat((_sealed(leader, spool),), 0.0)
    if isinstance(again, Repeat) and again.agrees and not run.problem.noisy:
        return
    if not (found := await hash_for(run, outputs, worker.hash)).hash:
        raise InvalidInput(f"cannot read {', '.join(sorted(set(run.reference.data_files) - found.files.keys()))}")
    if found.hash not in run.reference.hashes:
        raise InvalidInput(f"the problem's code or data is not the run's.{which_files(found)} {advice_for(found)}")


async def _evaluate(pool: WorkerPool, jobs: list[Evaluate], spool: Path) -> list[Output]:
    """In the order of the jobs, and without their weights."""
    outputs: dict[int, Output] = {}
    pool.submit(jobs)
    while len(outputs) < len(jobs):
        for each in await pool.outputs():
            if isinstance(each, Evaluated):
                if bundle := each.record.bundle:
                    path_of(spool / BUNDLES, bundle.name, DRAFT).unlink(missing_ok=True)
                bare = seal(each.record.id, b"null", (), Result(each.record.fitness), traits=each.record.traits)
                each = replace(each, kept={0: bare})
            if each.job != COMPLAINT:
                outputs[each.job] = each
    return [outputs[job.job] for job in jobs]
