"""Whether the snapshots beside a run file are from before an `evoring update`, as a copy of them may be."""

from collections.abc import Iterable, Sequence
from pathlib import Path

from evoring.cli.target import Target
from evoring.client import Client
from evoring.evaluate.project import updates
from evoring.launch.uptake import Uptake
from evoring.model.candidate import Candidate
from evoring.model.errors import InvalidInput, Unsure
from evoring.model.search import Run

OLD_CODE = "the code here is from before an `evoring update` (copy the ring's evoring-snapshots beside this run file)"


def beside_disks(run: Run, data: Sequence[Path]) -> Run:
    """A run that also finds the updates of the ring's folders in which these disks lie."""
    return updates.sharing(run, sorted({str(each.absolute().parent) for each in data} - {run.folder}))


def is_behind_the_ring(run: Run, client: Client) -> bool:
    """For a run with the snapshot that is to be used. Raises Unsure."""
    if not (run.operator and run.problem.has_project):
        return False
    if not (uses := Uptake(client).uses.values()):
        raise Unsure("no peer has said which code it runs")
    newest = max(uses, key=lambda each: each.serial)
    later = updates.later(run, newest.serial)  # the peers may have yet to take it up
    return run.snapshot != (later[0].snapshot if later else newest.snapshot)


def is_behind_its_disks(run: Run, data: Sequence[Path], snapshots: Iterable[str | None]) -> bool:
    """For a run as it is written. Unless it was restored or knows of an update, it has had only one snapshot."""
    if updates.is_older_than_that_of(run, data):
        return True
    has_only_one = run.operator and updates.latest(run) is run and not run.fork.restores
    return bool(has_only_one) and any(each and each != run.snapshot for each in snapshots)


def with_present_code(
    run: Run, run_file: str | None, target: Target, data: Sequence[Path], leaders: Iterable[Candidate]
) -> Run:
    """Raises InvalidInput if that is not in reach."""
    if target.backup:
        return run
    if data or target.folder_to_read():
        run = beside_disks(run, data)
        is_behind = is_behind_its_disks(run, data, (each.origin.snapshot for each in leaders if each.origin))
    else:
        with target.connect(run_file, usual_wait_s=10.0) as client:
            is_behind = is_behind_the_ring(updates.latest(run), client)
    if is_behind:
        raise InvalidInput(OLD_CODE)
    return run
