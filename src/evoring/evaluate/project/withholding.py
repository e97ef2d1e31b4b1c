"""Which files of a stored snapshot may no longer leave this machine, for a joiner or for a backup.

It is asked whenever they would leave, since the user may have ignored them, or made them private, at any time since.
"""

import os
from collections.abc import Iterable

from msgspec.structs import replace

from evoring.evaluate.project import updates
from evoring.evaluate.project.contents import some_of
from evoring.evaluate.project.ignores import likeliest_searches
from evoring.evaluate.project.privacy import Privacy, how_to_name
from evoring.evaluate.project.selection import ignored_among
from evoring.evaluate.watch.ledger import Ledger
from evoring.model.errors import InvalidInput
from evoring.model.files import STORE
from evoring.model.search import ProblemSettings, Run


def require_sendable(run: Run, names: Iterable[str] | None = None) -> None:
    """Of these names, or else of all in the latest snapshot. Raises InvalidInput.

    Where several search files may be the run's, a file is withheld only if all agree.
    """
    files = [name for name, entry in updates.latest(run).project.files.items() if entry]
    if not (run.problem.has_project and (names := files if names is None else list(names))):
        return
    try:
        later = [] if run.problem.is_a_call else likeliest_searches(run, files)
    except InvalidInput as error:
        raise InvalidInput(f"files that may be ignored, and evoring {error}") from None
    problems = [replace(run.problem, ignore=(*run.problem.ignore, *each.ignore)) for each in later] or [run.problem]
    remedy = "Take it out with `evoring update --same-fitness`, or fork the run"
    if ignored := sorted(set.intersection(*(set(ignored_among(each, names)) for each in problems))):
        raise InvalidInput(f"{some_of(ignored)}, which the run's snapshot holds though it is now ignored. {remedy}")
    if private := _private_among(run, problems, files, names):
        remedy = "Repeat the call without it, in a new dir" if run.problem.is_a_call else remedy
        raise InvalidInput(
            f"{some_of(private)}, which the run's snapshot holds though it is private. {remedy}. To send it, "
            f"{how_to_name(private)}"
        )


def _private_among(run: Run, problems: list[ProblemSettings], files: list[str], names: Iterable[str]) -> list[str]:
    """A refusal is remembered, since the user may answer it by moving the file away, and its mode goes with it."""
    ledger, mark = Ledger(os.path.join(run.folder, STORE)), f"private-{run.run_id}"
    gone = {name for name in ledger.names(mark) if not os.path.exists(run.problem.path_of(name))}
    found = ({*map(Privacy(each, files, were_private=gone).reason_for, names)} for each in problems)
    if (private := set.intersection(*found) - {""}) and run.folder:
        ledger.add_names(mark, private)
    return sorted(private)
