"""The old run's folders that `--from` leads to: one peer's folder, a launcher's folder with many, or a backup."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from msgspec.structs import replace

from evoring.host.folder import DATABASE, id_in, run_in
from evoring.launch.folder import RingFolder
from evoring.migrate.documents import names_what_it_imports
from evoring.model.errors import InvalidInput
from evoring.model.files import write_private
from evoring.model.search import Fork, Run
from evoring.results.backup.mark import is_backup


def data_folders(old: Path | None) -> list[Path]:
    folders = [] if old is None else [old] if run_in(old) else RingFolder(old).all_data()
    return [folder for folder in folders if (folder / DATABASE).exists() and id_in(folder) is not None]


def backup_in(run: Run, old: Path) -> Path | None:
    """The backup to import, or None for the peers' folders. Raises InvalidInput.

    The parts of a backup and the folders have the same numbers, so neither must be read in place of the other.
    """
    if is_backup(old):
        if names_what_it_imports(run.format_at_init):
            _require_a_fork_of_a_backup(run, old)
        return old
    if run.fork.is_of_backup or run.fork.restores:
        raise InvalidInput(
            f"this run imports a backup, and {old} is none; a machine that lacks the backup needs no --from"
        )
    if not run.fork.is_of_gathered:
        return None
    if not is_backup(gathered := RingFolder(old).gathered):
        raise InvalidInput(
            f"this run imports the old ring's gathered result, and {gathered} is missing; a machine that had only "
            "joined that ring needs no --from"
        )
    return gathered


def _require_a_fork_of_a_backup(run: Run, old: Path) -> None:
    if not run.fork.imports_a_backup:
        raise InvalidInput(
            f"this run imports the old peers' folders, and {old} is a backup. To import that instead, write a new "
            f"run file with `evoring fork --from {old}`, and launch every machine with it"
        )


def check(run: Run, old: Path, new: Path) -> None:
    """Raises InvalidInput."""
    if not run.fork.run_id:
        raise InvalidInput("--from is for a run that `evoring fork` has made, and this one is no fork")
    if new.resolve().is_relative_to(old.resolve()):
        raise InvalidInput(f"{old} is to be left as it is; give the new run a folder outside it")
    if backup := backup_in(run, old):
        from evoring.results.backup.folder import Backup, warn_of_a_later_one  # slow, and a launcher should stay small

        Backup.to_import(backup, run.fork)
        _require_a_fork_of_a_backup(run, old)
        warn_of_a_later_one(backup)
        return
    if not (folders := data_folders(old)):
        raise InvalidInput(f"{old} holds no peer's data; a peer that has nothing to import needs no --from")
    for folder in folders:
        if (found := run_in(folder)) != run.fork.run_id:
            raise InvalidInput(f"{folder} belongs to run {found}, but this run is a fork of {run.fork.run_id}")
    require_rest(old)
    refuse_half_an_import(run_before(run), old)


def require_rest(old: Path) -> None:
    for folder in data_folders(old):
        with at_rest(folder):
            pass


def run_before(run: Run) -> Run:
    """The old run, as far as is needed to read its folders. Its own file may be on another machine, or gone."""
    fork = run.fork
    earlier = Fork(fork.earlier_run_id, without=fork.earlier_without)
    direction = "maximize" if fork.sign > 0 else "minimize"
    problem = replace(
        run.problem, direction=direction, objectives=fork.objectives, niches=fork.niches, steps=fork.steps
    )
    run = replace(run, problem=problem, islands=replace(run.islands, population=fork.population))
    return replace(run, run_id=fork.run_id, peers=fork.peers, format_at_init=fork.format_at_init, fork=earlier)


def refuse_half_an_import(before: Run, old: Path | None) -> None:
    """Refuses an old run whose own import had not ended, if the folders here can tell.

    A few folders may be from before that end, as a former member's is. The new ring then judges by all of them.
    """
    if not (folders := [each for each in data_folders(old) if before.fork.run_id and run_in(each) == before.run_id]):
        return
    from evoring.results.seal.folders import Folders  # slow to import too

    with Folders(before, folders) as source:
        seal = source.seal
    if seal.is_half_imported and 2 * seal.read >= len(seal.members):
        raise InvalidInput(
            f"the run in {old} is a fork that has not imported all of its old run, as far as these folders show, so a "
            "fork of it would lack the rest. Resume it on all its machines, or `continue` it if it was stopped, until "
            "`status` no longer names the import"
        )


@contextmanager
def at_rest(folder: Path) -> Iterator[None]:
    """Keeps the old peer from starting meanwhile. Raises InvalidInput if it runs."""
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InvalidInput(f"{folder} is in use by a peer of the old run; end that first") from None
        yield
    finally:
        os.close(descriptor)


def remember(run: Run, old: Path | None, folder: RingFolder) -> None:
    """Notes the old run's path in a launcher's folder, where its peers read it. Raises InvalidInput."""
    if old is not None and old.absolute() != remembered(RingFolder(folder.path.absolute())):
        check(run, old, folder.path)
        folder.create()
        write_private(folder.origin, os.fsencode(old.absolute()), overwrite=True)


def remembered(folder: RingFolder) -> Path | None:
    with suppress(FileNotFoundError, NotADirectoryError):
        return folder.path / os.fsdecode(folder.origin.read_bytes())
    return None


def of_the_old_run(run: Run, old: Path) -> dict[int, list[Path]]:
    """The old run's folders by peer id.

    An id that was given to another machine has two. Raises InvalidInput if there is none: the path may be away, or have
    gone to another run.
    """
    found: dict[int, list[Path]] = {}
    for folder in data_folders(old):
        if run_in(folder) == run.fork.run_id and (id := id_in(folder)) is not None:
            found.setdefault(id, []).append(folder)
    if not found:
        raise InvalidInput(f"{old} holds no folder of run {run.fork.run_id}")
    return found


def own(old: Path, new: Path) -> list[Path]:
    """The old folders that the peer in `new` reads even if the ring has read another folder of their id.

    They are its namesake, and its share of the others that were launched by id on one machine, since such a peer may
    have replaced one elsewhere.
    """
    folders, ring = data_folders(old), RingFolder(old)
    names = [_name(each) for each in RingFolder(new.parent).all_data()]
    found = [each for each in folders if each == old or _name(each) == _name(new)]
    if ring.launched.exists() and len({where.machine for where in ring.all_whereabouts().values()}) == 1:
        others = [each for each in folders if _name(each) not in names and _name(each).removeprefix("peer-").isdigit()]
        found += others[names.index(_name(new)) :: len(names)] if _name(new) in names else []
    return found


def _name(data: Path) -> str:
    """The same after a launcher has moved the peer to a copy of its folder."""
    return data.stem if data.suffix[1:].isdigit() else data.name
