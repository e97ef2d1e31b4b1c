"""Reads the database of a peer that has stopped. The reader sees the present format, and the folder stays as it is."""

import shutil
import sqlite3
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

from evoring.host.folder import ids_in, refuse_later_format, run_in
from evoring.host.owner import owner_of
from evoring.migrate import unnamed
from evoring.migrate.database import is_old, rescue, upgrade
from evoring.migrate.step import Source
from evoring.model.errors import InvalidInput, Unsure
from evoring.model.search import Fork, Run
from evoring.peer.consensus import stored
from evoring.peer.consensus.run_state import RunState
from evoring.peer.membership.config import Config
from evoring.peer.ports import DiskError
from evoring.peer.storage.errors import translate
from evoring.peer.storage.schema import version_of

DAMAGE = (OSError, sqlite3.Error, UnicodeDecodeError)


class View(sqlite3.Connection):
    is_rescued = False  # opening it met damage, so it has only the rows that are intact


@contextmanager
def untouched(database: Path, run: Run | Fork | None = None) -> Iterator[View]:
    """Give the database's run, or a fork's account of it, to read anything but results and islands.

    A database that was killed, or needs migrating, is copied for each call. Raises OSError, sqlite3.Error or
    InvalidInput. A reader may still meet damage that opening did not.
    """
    folder, log = database.parent, database.with_name(database.name + "-wal")
    refuse_later_format(folder)
    source = Source(folder, ids_in(folder), run.peers if run else 0)
    source = source._replace(archive=run.archive) if isinstance(run, Run) else source
    with ExitStack() as held:
        scratch = Path(held.enter_context(tempfile.TemporaryDirectory()))

        def connect(path: Path, options: str = "") -> View:
            uri = path.absolute().as_uri() + options
            return held.enter_context(closing(sqlite3.connect(uri, uri=True, factory=View)))

        def copy() -> View:
            return connect(shutil.copyfile(database, scratch / database.name))

        # Even to read, SQLite would write beside a database; and a killed peer's last commits are only in its log.
        if has_log := log.exists() and log.stat().st_size:
            shutil.copyfile(log, scratch / log.name)
        view = copy() if has_log else connect(database, "?mode=ro&immutable=1")
        try:
            _refuse_if_foreign(view, database, run.format_at_init if run else 1)
            if is_old(view):
                view = view if has_log else copy()
                with _unsynced_transaction(view):
                    upgrade(view, source)
        except (sqlite3.Error, UnicodeDecodeError) as error:
            if isinstance(error, sqlite3.Error) and isinstance(translate(error), DiskError):
                raise
            damaged, view = view, connect(scratch / "rescued")
            with _unsynced_transaction(view):
                rescue(source, damaged, view)
            _refuse_if_foreign(view, database, 1)
            view.is_rescued = True
        yield view


@contextmanager
def noting_errors(database: Path, errors: list[Unsure]) -> Iterator[None]:
    """Passes over a database that is missing or damaged. An error that may pass is noted, as it is no answer."""
    try:
        yield
    except (OSError, sqlite3.Error) as error:
        may_pass = isinstance(error, OSError) or isinstance(translate(error), DiskError)
        if may_pass and database.exists():
            errors.append(Unsure(f"cannot read {database}: {error}"))


def agreed_on(run: Run, database: Path) -> tuple[RunState, Config | None]:
    with suppress(*DAMAGE), untouched(database, run) as connection:
        return stored.read(connection)
    return RunState(), None


def _refuse_if_foreign(view: View, database: Path, format_at_init: int) -> None:
    if (owner := owner_of(view)) and run_in(database.parent) not in (None, owner.run_id):
        raise InvalidInput(f"{database} belongs to another run than its folder; move it away")
    if refusal := unnamed.refusal(version_of(view), database.parent, format_at_init):
        raise InvalidInput(f"{database} {refusal}. To go on without it, move it away")


def _unsynced_transaction(view: View) -> View:
    view.execute("PRAGMA synchronous = OFF")
    view.execute("BEGIN")
    return view
