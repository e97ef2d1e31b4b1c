"""Keeps a problem that was written for a private copy of its project from harming the real one.

Such a problem may fill in a template in place, or clear `*.csv`. So before it first works in a user's folder it is run
in a `Mirror`, and it is refused if it changes or removes a file there. See journal/bugs/private-folder-runs.md.
"""

import fcntl
import itertools
import os
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path

from evoring.evaluate.project import snapshot
from evoring.evaluate.project.contents import digest, own_cache, walk
from evoring.evaluate.project.mirror import MOST_ENTRIES
from evoring.evaluate.project.plan import Plan
from evoring.evaluate.watch.ledger import Ledger
from evoring.migrate.documents import began_in_private_folders
from evoring.model.errors import InvalidInput
from evoring.model.files import load_run
from evoring.model.search import SLOW_REFERENCE_S, Run

_PASSED = "dry-runs"  # a mark in a ledger
_ITSELF = "itself"  # among its names: the old run has passed, and so its updates and forks need not


def require_harmless(run: Run, store: Path, products_of: Callable[[Run], set[str]]) -> bool:
    """Gives whether it is such a problem. Raises InvalidInput.

    `products_of` gives the files that the problem is known to have made in the project.
    """
    if not (old := _old_run_of(run)):
        return False
    folder, products = os.path.realpath(run.problem.path_of(".")), products_of(run)
    name = f"dry-runs-{digest((old, folder), 12).hex()}"
    ledgers = Ledger(os.path.join(own_cache(), "projects", name)), Ledger(str(store.with_name(name)))
    with ExitStack() as held:
        with suppress(OSError):  # some file systems lock no folder
            held.callback(os.close, lock := os.open(store.parent, os.O_RDONLY))
            fcntl.flock(lock, fcntl.LOCK_EX)  # the peers of one launcher start together
        case = digest((run.snapshot, run.problem.outputs, sorted({*_new_files(run, folder)} - products))).hex()
        passed = {each for ledger in ledgers for each in ledger.names(_PASSED)}
        if case in passed or (snapshot.is_a_draft(run) and _ITSELF in passed):
            return True
        from evoring.evaluate.project.dry_run import dry_run  # it imports the event loop

        dry_run(run, store, products - run.project.files.keys())
        is_itself = old == run.run_id and not snapshot.is_a_draft(run)
        for ledger in ledgers:
            ledger.add_names(_PASSED, {case, _ITSELF} if is_itself else {case})
    return True


def _old_run_of(run: Run) -> str:
    """The id of a run whose problem worked in private folders, if this run has that problem.

    The caller of `minimize` has always had its function work in the real folder.
    """
    if run.problem.is_a_call:
        return ""
    if began_in_private_folders(run.fork.format_at_init):
        return run.fork.run_id
    alike = (each for each in _runs_in_the_project(run) if each.problem.factory == run.problem.factory)
    runs = itertools.chain([run], alike if snapshot.is_a_draft(run) else ())
    return next((each.run_id for each in runs if began_in_private_folders(each.format_at_init)), "")


def _runs_in_the_project(run: Run) -> Iterator[Run]:
    for name in run.project.left_out:
        if os.path.isfile(path := run.problem.path_of(name if name.endswith(".toml") else f"{name}/run.toml")):
            with suppress(InvalidInput):
                yield load_run(Path(path))


def _new_files(run: Run, folder: str) -> Iterator[str]:
    """Any of them calls for another dry run, unless that would hold up each start for long."""
    plan = Plan(left_out=(*run.project.left_out, *map(os.path.normpath, run.problem.outputs), ".*", "__pycache__"))

    def skips(path: str) -> bool:
        return plan.leaves_out(os.path.relpath(path, folder)) or os.path.exists(f"{path}/run.toml")

    with suppress(OSError):
        paths = walk(folder, skips) if run.reference.seconds < SLOW_REFERENCE_S else iter(())
        yield from (os.path.relpath(path, folder) for path in itertools.islice(paths, MOST_ENTRIES))
