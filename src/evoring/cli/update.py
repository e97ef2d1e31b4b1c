"""`evoring update`, which gives a run an edited snapshot of its project."""

from collections.abc import Sequence
from contextlib import nullcontext, suppress
from pathlib import Path
from typing import Annotated

from cyclopts import Parameter, validators

from evoring.cli.export import collect
from evoring.cli.rescore import NO_OPERATOR, rescore_fleet, rescore_ring
from evoring.cli.target import ANY, USUAL_WAIT_S, RunFile, Target
from evoring.cli.up import send_the_update, vouch_for_the_modules
from evoring.evaluate.project import updates
from evoring.evaluate.project.contents import differing, some_of
from evoring.evaluate.project.edits import may_change_scores, new_imports
from evoring.evaluate.project.ignores import with_later_ignores
from evoring.evaluate.project.packages import requirements_of, with_packages
from evoring.evaluate.project.snapshot import STORE, with_snapshot
from evoring.evaluate.project.workspace import products_of
from evoring.launch.uptake import Uptake
from evoring.model.candidate import Candidate
from evoring.model.errors import EvoringError, InvalidInput, Unsure
from evoring.model.search import Run
from evoring.results.reevaluate import LEADERS_WITH_PARENTS, refuse_broken_breeding, refuse_other_scores
from evoring.system.terminal import say

PATIENCE_S = 90.0  # a joined machine asks one member for news every 15 s


def update(
    run_file: RunFile = None,
    /,
    *,
    same_fitness: bool = False,
    rescore: bool = False,
    top: Annotated[int | None, Parameter(validator=validators.Number(gte=1))] = None,
    search: Path | None = None,
    target: Target = ANY,
) -> None:
    """Take a new snapshot of the project, check that it gives the run's best results their scores, and sign it.

    It succeeds once every peer has taken the snapshot up, and may be repeated until then.

    Parameters
    ----------
    same_fitness
        Your word that the edit changes no score, where the command cannot prove that.
    rescore
        For an edit that changes the fitness: score the results again, and go on from them.
    top
        With --rescore: keep only about so many of the best results.
    search
        With --rescore: the search file, if that has changed. A fleet remembers it.
    """
    if ((top or search) and not rescore) or (rescore and same_fitness):
        raise InvalidInput("give --same-fitness, or --rescore with or without --top and --search")
    if rescore:
        fleet = target.fleet()
        return rescore_fleet(fleet, top, search) if fleet else rescore_ring(run_file, target, top, search)
    try:
        _update(run_file, same_fitness, target)
    except InvalidInput as error:
        advice = ". `evoring update --rescore` makes such a fork in place" * ("fork" in str(error))
        advice *= str(error) != NO_OPERATOR
        raise InvalidInput(f"{error}{advice}") from None


def _update(run_file: RunFile, same_fitness: bool, target: Target) -> None:
    run = target.load_run(run_file)
    if not run.operator:
        raise InvalidInput(NO_OPERATOR)
    if run.problem.is_pitch:
        raise InvalidInput("the built-in problem has no code here. For new flights or options, give --rescore")
    if same_fitness and (fleet := target.fleet()):  # first, since its hosts may be down
        vouch_for_the_modules(fleet)
    ring = _ring(run_file, target := target.bound_to(run))
    uses = list(ring.uses.values()) if ring else []
    run = updates.sharing(run, sorted({folder for each in uses for folder in each.folders}))
    products = products_of(run) | products_of(present := updates.latest(run))
    edited = with_snapshot(with_later_ignores(run, present.project.files, products))
    if names := _edited_files(present, edited):
        by_the_user = [name for name in names if name not in products]
        repeated = _check(present, edited, by_the_user, same_fitness, leaders := _leaders(run, run_file, target))
        packages = refuse_broken_breeding(edited, leaders)
        edited = updates.with_packages(edited, packages, requirements_of(packages))
        edited = with_packages(edited, new_imports(present, edited))
        news = f"Snapshot {edited.snapshot} changes {some_of(names)}. It repeated {repeated} of the run's results."
    else:
        edited = updates.with_packages(edited, present.reference.packages, present.reference.requirements)
        news = f"The project is as in the run's snapshot, {present.snapshot}."
    if names or present is not run or any(each.snapshot != edited.snapshot for each in uses):
        updates.publish(run, edited, max((each.serial for each in uses), default=0))
    say(news)
    if fleet := target.fleet():
        send_the_update(fleet, edited.reference.packages != present.reference.packages)
    if ring:
        ring.wait_for(edited.snapshot, PATIENCE_S if target.wait is None else target.wait)
    _confirm(ring, target, edited.snapshot, Path(run.folder, STORE))


def _ring(run_file: str | None, target: Target) -> Uptake | None:
    """None if the peers of the given folder are stopped, and no others answer."""
    try:
        with target.connect(run_file, 0.0 if target.stopped_folder() else USUAL_WAIT_S) as client:
            return Uptake(client)
    except EvoringError:
        if target.stopped_folder():
            return None
        raise


def _edited_files(present: Run, edited: Run) -> list[str]:
    old, new = present.project, edited.project
    names = [name for name in differing(old.files, new.files) if old.files.get(name) or new.files.get(name)]
    if names and not any(new.files.get(name) for name in old.files):  # the folder only stands in for the project
        raise InvalidInput(f"{edited.problem.directory} has none of the project's files; update it where they are")
    if inputs := differing(old.inputs, new.inputs) + differing(old.environment, new.environment):
        raise InvalidInput(f"the run's declared inputs have changed: {some_of(inputs)}. `evoring fork` the run")
    return sorted({*names, *differing(old.private, new.private)})


def _leaders(run: Run, run_file: str | None, target: Target) -> Sequence[Candidate]:
    with suppress(EvoringError) if run.problem.noisy else nullcontext():  # a noisy run needs them only as parents
        return collect(run_file, target, (), LEADERS_WITH_PARENTS).candidates
    return ()


def _check(present: Run, edited: Run, names: list[str], same_fitness: bool, leaders: Sequence[Candidate]) -> int:
    """Gives how many results it has repeated. Raises InvalidInput."""
    repeated, values = (0, None) if edited.problem.noisy else refuse_other_scores(edited, leaders)
    if not same_fitness and (doubted := may_change_scores(present, edited, names, values) if values else names):
        raise InvalidInput(
            f"no result of this run can show whether the edit of {some_of(doubted)} changes other scores. "
            "If it does not, give --same-fitness. Otherwise `evoring fork` the run"
        )
    return repeated


def _confirm(ring: Uptake | None, target: Target, snapshot: str, store: Path) -> None:
    """Raises Unsure unless every peer runs the snapshot, or will from its next start."""
    behind, silent = (ring.behind(snapshot), ring.silent()) if ring else ([], ["any peer"])
    if not (behind or silent):
        say("Every peer has taken it up.")
    elif (folder := target.stopped_folder()) and not folder.launched.exists():
        say("The peers take it up when they start again.")
    else:
        facts = {"other code still runs at": behind, "there is no answer from": silent}
        doubts = ", and ".join(f"{fact} {some_of(who)}" for fact, who in facts.items() if who)
        raise Unsure(
            f"the snapshot is stored, but {doubts}. Copy {store} beside the run file of each machine that neither "
            "shares that folder nor joined by invitation. Then repeat this command while the peers are up"
        )
