"""Later snapshots of a run, as after an edit of `breed`.

A peer runs the snapshot that its run file names, or the latest one that the operator has signed for this run. The
operator's key stays with whoever made the run: it is in no run file, client file or peer's folder. So neither the
ring's secret nor its token gives the power to run code.
"""

import os
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from msgspec.structs import replace

from evoring.evaluate.project import snapshot
from evoring.evaluate.project.credentials import key_file
from evoring.evaluate.project.workspace import remember_the_project
from evoring.model.errors import InvalidInput, Unsure
from evoring.model.files import write_private
from evoring.model.search import Run, Snapshot
from evoring.model.syncing import sync_written

IN_USE = "update.json"  # in a peer's folder


class Update(msgspec.Struct, frozen=True):
    run_id: str
    serial: int
    project: Snapshot
    signature: bytes = b""
    packages: dict[str, str] | msgspec.UnsetType = msgspec.UNSET  # these two add to those of the run's reference
    requirements: dict[str, str] | msgspec.UnsetType = msgspec.UNSET

    @property
    def signed_part(self) -> bytes:
        return b"evoring update\0" + msgspec.json.encode(replace(self, signature=b""), order="sorted")


def operator_key() -> Ed25519PrivateKey:
    """It is made at its first use."""
    try:
        if not (path := key_file()).exists():
            path.parent.mkdir(0o700, parents=True, exist_ok=True)
            with suppress(FileExistsError):
                write_private(path, os.urandom(32).hex().encode(), overwrite=False)
        return Ed25519PrivateKey.from_private_bytes(bytes.fromhex(path.read_text()))
    except (OSError, ValueError) as error:
        raise InvalidInput(f"cannot use the operator's key in {key_file()}: {error}") from None


def key_of(run: Run) -> Ed25519PrivateKey:
    if (key := operator_key()).public_key().public_bytes_raw().hex() != run.operator:
        raise InvalidInput(f"{key_file()} is not the key with which the run was made; copy that file from there")
    return key


def is_signed(run: Run, signature: bytes, text: bytes) -> bool:
    with suppress(ValueError, InvalidSignature):
        Ed25519PublicKey.from_public_bytes(bytes.fromhex(run.operator)).verify(signature, text)
        return True
    return False


def stores_of(run: Run) -> list[str]:
    return list(dict.fromkeys((run.folder, *(each for each in run.copied_from if _holds_snapshots(run, each)))))


def sharing(run: Run, folders: Iterable[str]) -> Run:
    """Adds to the places for updates those of the peers' folders in which this machine sees the run's snapshots."""
    return replace(run, copied_from=(*run.copied_from, *(each for each in folders if _holds_snapshots(run, each))))


def publish(run: Run, updated: Run, above: int = 0) -> None:
    """Signs the new snapshot, and stores it beside the run file and the other copies of that.

    The serial follows the clock, so that it also exceeds those of updates which lie only in folders out of sight.
    """
    key = key_of(run)
    update = Update(run.run_id, max(_latest(run).serial, above, time.time_ns() // 1_000_000) + 1, updated.project)
    if added := {name: each for name, each in updated.reference.packages.items() if name not in run.reference.packages}:
        pins = {name: each for name, each in updated.reference.requirements.items() if name in added}
        update = replace(update, packages=added, requirements=pins)
    update = replace(update, signature=key.sign(update.signed_part))
    for folder in stores_of(run):
        try:
            remember_the_project(updated, snapshot.store(updated, Path(folder)))
            _write(run, update, folder)
            give_to_the_owner(Path(folder, snapshot.STORE))
        except OSError as error:
            if folder == run.folder:  # the peers of any other will be found to lack it
                raise InvalidInput(f"cannot store the snapshot in {run.folder}: {error.strerror}") from None


def give_to_the_owner(store: Path) -> None:
    """The peers of a service run as the user who owns its project, and could not read root's private files."""
    if os.geteuid() == 0 and (owner := store.stat()).st_uid != 0:
        for _, folders, files, parent in os.fwalk(store):
            for name in (*folders, *files):
                with suppress(FileNotFoundError):
                    os.chown(name, owner.st_uid, owner.st_gid, dir_fd=parent, follow_symlinks=False)


def _holds_snapshots(run: Run, folder: str) -> bool:
    return os.path.isdir(Path(folder, snapshot.STORE, run.snapshot)) or os.path.exists(_path(run, folder))


def latest(run: Run) -> Run:
    """With the snapshot that its peers should run now."""
    return _with(run, _latest(run))


def later(run: Run, serial: int) -> tuple[Run, int] | None:
    """The same, with the number of its update, if that is above `serial`."""
    update = _latest(run)
    return (_with(run, update), update.serial) if update.serial > serial else None


def note_in_use(run: Run, data: Path) -> None:
    """Leaves the latest update in a peer's folder, which may be moved away from the snapshots. Raises OSError."""
    if (update := _latest(run)).serial > _noted(run, data).serial:
        write_private(data / IN_USE, msgspec.json.encode(update), overwrite=True)


def is_older_than_that_of(run: Run, disks: Iterable[Path]) -> bool:
    """Whether the peers of these folders ran later code than the run's latest. Raises OSError."""
    here = _latest(run)
    newest = max([here, *(_noted(run, each) for each in disks)], key=lambda update: update.serial)
    return newest.project != here.project


def _noted(run: Run, data: Path) -> Update:
    with suppress(FileNotFoundError, NotADirectoryError, ValueError, msgspec.DecodeError):
        if update := _verified(run, (data / IN_USE).read_bytes()):
            return update
    return Update(run.run_id, 0, run.project)


def accept(run: Run, offered: bytes, store: Callable[[Run], object]) -> None:
    """Takes up what another machine offers, if it is signed and later. `store` must bring its files here first."""
    try:
        update = _verified(run, offered)
    except (ValueError, msgspec.DecodeError):
        return
    if update and update.serial > _latest(run).serial:
        store(_with(run, update))
        _write(run, update, run.folder)


def _verified(run: Run, encoded: bytes) -> Update | None:
    """None if it is not the operator's, or not for this run. Raises DecodeError or ValueError if it is damaged."""
    update = msgspec.json.decode(encoded, type=Update)
    return update if is_signed(run, update.signature, update.signed_part) and update.run_id == run.run_id else None


def with_packages(run: Run, packages: dict[str, str], requirements: dict[str, str]) -> Run:
    """Those that the run names already keep their versions."""
    old = run.reference
    return replace(
        run, reference=replace(old, packages=packages | old.packages, requirements=requirements | old.requirements)
    )


def _with(run: Run, update: Update) -> Run:
    if update.packages:
        run = with_packages(run, update.packages, update.requirements or {})
    return replace(run, snapshot=snapshot.name_of(update.project), project=update.project) if update.serial else run


def _latest(run: Run) -> Update:
    """Raises Unsure if the file is damaged or unreadable. A launcher's copy stands in for an original that is away."""
    found, damaged = Update(run.run_id, 0, run.project), None
    for folder in filter(None, (run.folder, *run.copied_from)) if run.operator else ():
        has_copy = run.folder not in ("", folder)
        try:
            update = _verified(run, _path(run, folder).read_bytes())
            if update and update.serial > found.serial:
                found = update
                if has_copy:
                    with suppress(InvalidInput):  # its files are still being copied there
                        snapshot.store(_with(run, update), Path(run.folder))
                        _write(run, update, run.folder)
        except (ValueError, msgspec.DecodeError):
            damaged = _path(run, folder)
        except OSError as error:
            if not (has_copy or isinstance(error, FileNotFoundError | NotADirectoryError)):
                raise Unsure(f"cannot tell which code to run, from {_path(run, folder)}: {error.strerror}") from None
    if damaged and not found.serial:
        raise Unsure(
            f"cannot tell which code to run, as {damaged} is damaged. Copy it from another machine, or delete it "
            "and repeat `evoring update`"
        )
    return found


def _write(run: Run, update: Update, folder: str) -> None:
    """Whoever stored its files may have been killed before they were synced."""
    sync_written(Path(folder, snapshot.STORE, snapshot.name_of(update.project)))
    write_private(_path(run, folder), msgspec.json.encode(update), overwrite=True)


def _path(run: Run, folder: str) -> Path:
    return Path(folder, snapshot.STORE, f"update-{run.run_id}.json")
