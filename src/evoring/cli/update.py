"""`evoring update`, which gives a run an edited snapshot of its project."""

from collections.abc import Sequence
from contextlib import nullcontext, suppress

from evoring.cli.export import collect
from evoring.cli.target import ANY, RunFile, Target
from evoring.evaluate import updates
from evoring.evaluate.contents import differing, some_of
from evoring.evaluate.snapshot import STORE, with_snapshot
from evoring.model.candidate import Candidate
from evoring.model.errors import EvoringError, InvalidInput
from evoring.results.reevaluate import LEADERS_WITH_PARENTS, refuse_broken_breeding, refuse_other_scores
from evoring.system.terminal import say


def update(run_file: RunFile = None, /, *, same_fitness: bool = False, target: Target = ANY) -> None:
    """Take a new snapshot of the project, check that it gives the run's best results their scores, and sign it.

    Peers take it up within seconds once it lies beside their run file.

    Parameters
    ----------
    same_fitness
        Your word that the edit changes no score, in a noisy run or beyond the bodies of `random` and `breed`.
    """
    run = target.load_run(run_file)
    if not run.operator:
        raise InvalidInput("this run has no operator's key, so its snapshot cannot change; `evoring fork` the run")
    present, edited = updates.latest(run), with_snapshot(run)
    old, new = present.project, edited.project
    if names := differing(old.inputs, new.inputs) + differing(old.environment, new.environment):
        raise InvalidInput(f"the run's declared inputs have changed: {some_of(names)}. `evoring fork` the run")
    names = [name for name in differing(old.files, new.files) if old.files.get(name) or new.files.get(name)]
    if not names:
        say(f"The project is as in the run's snapshot, {present.snapshot}.")
        return
    leaders: Sequence[Candidate] = ()
    with suppress(EvoringError) if run.problem.noisy else nullcontext():  # a noisy run needs them only as parents
        leaders = collect(run_file, target, (), LEADERS_WITH_PARENTS).candidates
    repeated = 0 if run.problem.noisy else refuse_other_scores(edited, leaders)
    if not same_fitness and (doubted := updates.may_change_scores(present, edited, names) if repeated else names):
        raise InvalidInput(
            f"no result of this run can show whether the edit of {some_of(doubted)} changes other scores. "
            "If it does not, give --same-fitness. Otherwise `evoring fork` the run"
        )
    refuse_broken_breeding(edited, leaders)
    updates.publish(run, edited)
    say(f"Snapshot {edited.snapshot} changes {some_of(names)}. It repeated {repeated} of the run's results.")
    say(f"Machines that joined by invitation fetch it. Others need to see, or get a copy of, {run.folder}/{STORE}.")
