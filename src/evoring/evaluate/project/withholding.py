"""Which files of a stored snapshot may no longer leave this machine, for a joiner or for a backup.

It is asked whenever they would leave, since the user may have ignored them, or made them private, at any time since.
"""

import os
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from evoring.evaluate.project import bans, updates
from evoring.evaluate.project.contents import some_of
from evoring.evaluate.project.credentials import Credentials
from evoring.evaluate.project.ignores import likeliest_searches
from evoring.evaluate.project.outgoing import Reason, staying
from evoring.evaluate.project.privacy import Privacy, how_to_name
from evoring.evaluate.project.selection import ignored_among
from evoring.evaluate.watch.ledger import Ledger
from evoring.model.errors import InvalidInput
from evoring.model.files import STORE, load_run, with_directory
from evoring.model.search import ProblemSettings, Run

IGNORED, PRIVATE = "ignored", "private"


def require_sendable(run: Run, names: Iterable[str] | None = None) -> None:
    """Of these names, or else of all in the latest snapshot. Raises InvalidInput."""
    files = _files_of(updates.latest(run))
    names = files if names is None else list(names)
    ignored, private, _ = _withheld_here(run, files, names)
    remedy = "Take it out with `evoring update --same-fitness`, or fork the run"
    if ignored:
        raise InvalidInput(f"{some_of(ignored)}, which the run's snapshot holds though it is now ignored. {remedy}")
    remedy = "Repeat the call without it, in a new dir" if run.problem.is_a_call else remedy
    if private:
        raise InvalidInput(
            f"{some_of(private)}, which the run's snapshot holds though it is private. {remedy}. To send it, "
            f"{how_to_name(private)}"
        )
    if dropped := sorted({*names} - {*files}):
        raise InvalidInput(f"{some_of(dropped)}, which an update has taken out of the run's snapshot")
    require_unbanned(run, names)


def staying_now(
    run: Run, files: Mapping[str, Path], code: Collection[str] = (), copies: Mapping[str, Path] | None = None
) -> dict[str, Reason]:
    """Of files that are not in the snapshot, by the search file as it is now. Raises InvalidInput."""
    if not files:
        return {}
    pinned = _files_of(updates.latest(run))
    later = likeliest_searches(run, pinned) if run.problem.directory else []
    ignore = (*run.problem.ignore, *(pattern for each in later for pattern in each.ignore))
    return staying(replace(run.problem, ignore=ignore), files, code or pinned, Credentials([run], ()), copies)


def require_unbanned(run: Run, names: Iterable[str]) -> None:
    """By the word of any machine that this one has heard of. Raises InvalidInput."""
    known = bans.known(run)
    if banned := [name for name in names if name in known and known[name].reason]:
        ban = known[banned[0]]
        remedy = "repeat the call in a new dir" if run.problem.is_a_call else "run `evoring update --same-fitness`"
        raise InvalidInput(
            f"{some_of(banned)}, which the run's snapshot holds though it is now {ban.reason} in {ban.by}. "
            f"Undo that, or {remedy} there"
        )


def look(run: Run) -> bool:
    """Bans what this machine has come to withhold, or lifts that, and says if either is news.

    It lifts a ban only if it sees the file, and for an ignored one a search file too, as a volume may just be away.
    """
    with suppress(InvalidInput):
        ignored, private, has_search = _withheld_here(run, files := _files_of(updates.latest(run)), files)
        here = {name for name in files if os.path.exists(run.problem.path_of(name))}
        lifted = [name for name, ban in bans.known(run).items() if has_search or ban.reason == PRIVATE]
        reasons = {name: "" for name in lifted if name in here}
        reasons |= {name: PRIVATE for name in here if f"{name}/".startswith(tuple(f"{each}/" for each in private))}
        return bans.decide(run, reasons | dict.fromkeys(ignored, IGNORED))
    return False


def at_home(run: Run) -> Run:
    """On the caller's machine, a run of `minimize` has its project's folder only in the file that was shipped."""
    if run.problem.is_a_call and run.folder and (shipped := Path(run.folder, "shipped.toml")).exists():
        return with_directory(run, load_run(shipped).problem.directory)
    return run


def _files_of(run: Run) -> list[str]:
    return [name for name, entry in run.project.files.items() if entry]


def _withheld_here(run: Run, files: list[str], names: list[str]) -> tuple[list[str], list[str], bool]:
    """What is ignored, what is private, and whether a search file is here. Of several, all must agree."""
    if not (run.problem.has_project and names):
        return [], [], False
    try:
        later = [] if run.problem.is_a_call else likeliest_searches(run, files)
    except InvalidInput as error:
        raise InvalidInput(f"files that may be ignored, and evoring {error}") from None
    problems = [replace(run.problem, ignore=(*run.problem.ignore, *each.ignore)) for each in later] or [run.problem]
    ignored = sorted(set.intersection(*(set(ignored_among(each, names)) for each in problems)))
    return ignored, _private_among(run, problems, files, names), bool(later)


def _private_among(run: Run, problems: list[ProblemSettings], files: list[str], names: Iterable[str]) -> list[str]:
    """A refusal is remembered, since the user may answer it by moving the file away, and its mode goes with it."""
    ledger, mark = Ledger(os.path.join(run.folder, STORE)), f"private-{run.run_id}"
    gone = {name for name in ledger.names(mark) if not os.path.exists(run.problem.path_of(name))}
    found = ({*map(Privacy(each, files, were_private=gone).reason_for, names)} for each in problems)
    if (private := set.intersection(*found) - {""}) and run.folder:
        ledger.add_names(mark, private)
    return sorted(private)
