"""Makes a ring's folder from a backup.

A backup has no keys, so the run goes on under a new id with new ones. No disk of the old ring can then talk to the new
one, or undo anything in it. Its first config carries the old counts, and its peers import the backup as a fork would,
with every score kept. So it needs no particular number of machines.
"""

import os
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import astuple, replace

from evoring.evaluate.project.snapshot import STORE, store
from evoring.host.beside import OF_A_CALL
from evoring.host.folder import FUNCTION, GIVEN
from evoring.launch.creation import create_run
from evoring.launch.folder import REMEMBERED, RingFolder
from evoring.model.errors import InvalidInput
from evoring.model.files import write_private, write_run
from evoring.model.history import catalogue, order_of
from evoring.model.search import Contacts, Fork, Restored, Run, configured
from evoring.model.syncing import sync_content
from evoring.results.backup.folder import TAKE_WHAT_IS_LEFT, Backup, locked
from evoring.results.backup.mark import RESTORED, is_backup
from evoring.results.backup.writer import writing
from evoring.results.fork import given
from evoring.results.history import history_of
from evoring.results.seal.seal import Seal

NAMED = 10
_CHANGED = "went missing or changed while they were copied; try again"
_HARMLESS = {RESTORED, REMEMBERED, STORE, GIVEN, *OF_A_CALL}  # left by a restore that was killed


def restore(path: Path, folder: RingFolder, peers: int | None, partial: bool) -> tuple[Backup, list[str]]:
    """Gives what was restored, and what it lacks. The run file comes last, so a restore that is killed leaves none."""
    if not is_backup(path):
        raise InvalidInput(f"{path} is not a folder that `evoring backup` has written")
    try:
        harmless = _HARMLESS if (folder.path / RESTORED).is_dir() else ()
        drafts = (each.name for each in folder.path.glob(".evoring-*") if harmless)
        if folder.path.exists() and set(os.listdir(folder.path)) - {*harmless, *drafts, "lost+found"}:
            raise InvalidInput(f"{folder.path} is not empty, and a restore never replaces anything; give a new --dir")
        with locked(path, to_write=False):
            backup = Backup.open(path, latest=partial)
            faults = faults_of(backup) if partial else require_whole(backup)
            old = backup.load_run()
            run = _going_on(old, backup.seal, peers)
            folder.create()
            backup.seal = _copy(backup, old, folder.path / RESTORED, partial)
            _copy_the_call(backup, old, folder, partial)
            with suppress(*(InvalidInput,) * partial):  # the peers then name the files that they lack
                store(run, folder.path)
        if (folder.path / STORE).exists():
            sync_content(folder.path / STORE)
        write_private(folder.path / REMEMBERED, RESTORED.encode(), overwrite=True)
    except OSError as error:
        raise InvalidInput(f"cannot restore {path} to {folder.path}: {error}") from None
    write_run(run, folder.run_file)
    return backup, faults


def _copy(backup: Backup, run: Run, path: Path, partial: bool) -> Seal:
    """The copy is judged by what has reached it, since a file that was intact a moment ago may fail now."""
    with writing(path, run) as writer:
        writer.history.clear()  # a restore that was killed may have been of another backup
        writer.add_from(backup, backup.seal.results)
        unread_files = writer.add_history(catalogue(backup.history()))
        if writer.unread:
            raise InvalidInput(writer.unread[0])
        if not partial and (unread_files or not all(ref in writer for ref in backup.seal.results)):
            raise InvalidInput(f"files of {backup.path} {_CHANGED}")
        seal = replace(backup.seal, board=backup.seal.board_for(writer), is_half_imported=False)
        return writer.commit(seal, []).seal


def _copy_the_call(backup: Backup, run: Run, folder: RingFolder, partial: bool) -> None:
    """Restores the files that `minimize` keeps beside its ring."""
    files = backup.files_of_the_call()
    if not partial and backup.contents.call.keys() - files.keys():
        raise InvalidInput(f"files of {backup.path} {_CHANGED}")
    if GIVEN in files:
        batches = msgspec.json.decode(files[GIVEN], type=given.Batches)
        ids = {*backup.seal.scores(backup.seal.results), *(bytes.fromhex(row.id) for row in history_of(run, backup))}
        files[GIVEN] = msgspec.json.encode(given.without_the_taken(batches, ids))
    for name in (GIVEN, *OF_A_CALL):
        (folder.path / name).unlink(missing_ok=True)
        if name in files:
            write_private(folder.path / name, files[name], overwrite=True)
    if FUNCTION in files:  # a call trusts inputs that are older than this file
        os.utime(folder.path / FUNCTION, (0, 0))


def faults_of(backup: Backup) -> list[str]:
    """Reads all of it."""
    damaged = list(backup.damaged().values())
    return [*backup.notes, *damaged[:NAMED], *[f"so are {len(damaged) - NAMED:,} more files"] * (len(damaged) > NAMED)]


def require_whole(backup: Backup) -> list[str]:
    if faults := faults_of(backup):
        raise InvalidInput(f"the backup is not whole: {'; '.join(faults)}. {TAKE_WHAT_IS_LEFT}")
    return faults


def _going_on(old: Run, seal: Seal, peers: int | None) -> Run:
    fresh, made = create_run(old, peers, old.identity), seal.progress
    until_ms = max((order_of(name)[0] for name in seal.history), default=0)
    restores = Restored(astuple(made.totals), made.elapsed_s, until_ms)
    stop, as_written = old.stop if seal.stop is None else seal.stop, old.fork.stop_as_written or old.stop
    settings = {name: each for name, each in seal.settings.items() if not name.startswith("fork.")}
    return replace(
        configured(old, seal.settings),
        stop=stop,
        contacts=Contacts(),
        fork=Fork(
            old.run_id,
            sign=old.problem.sign,
            restores=restores,
            has_read_undeclared=seal.has_read_undeclared is not False,
            objectives=old.problem.objectives,
            niches=old.problem.niches,
            steps=old.problem.steps,
            backup_evaluations=made.totals.evaluations,
            settings=msgspec.json.encode(settings).decode(),
            stop_as_written=None if as_written == stop else as_written,
        ),
        **{name: getattr(fresh, name) for name in ("run_id", "secret", "api_token", "certificate", "peers")},
    )
