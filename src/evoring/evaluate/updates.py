"""Later snapshots of a run, as after an edit of `breed`.

A peer runs the snapshot that its run file names, or the latest one that the operator has signed for this run. The
operator's key stays with whoever made the run: it is in no run file, client file or peer's folder. So neither the
ring's secret nor its token gives the power to run code.
"""

import ast
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from msgspec.structs import replace

from evoring.evaluate import snapshot
from evoring.evaluate.credentials import key_file
from evoring.model.errors import InvalidInput, Unsure
from evoring.model.files import write_private
from evoring.model.search import Run, Snapshot


class Update(msgspec.Struct, frozen=True):
    run_id: str
    serial: int
    project: Snapshot
    signature: bytes = b""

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


def publish(run: Run, updated: Run) -> None:
    """Stores the new snapshot beside the run file, and signs it."""
    if (key := operator_key()).public_key().public_bytes_raw().hex() != run.operator:
        raise InvalidInput(f"{key_file()} is not the key with which the run was made; copy that file from there")
    update = Update(run.run_id, _latest(run).serial + 1, updated.project)
    try:
        snapshot.store(updated, Path(run.folder))
        _write(run, replace(update, signature=key.sign(update.signed_part)))
    except OSError as error:
        raise InvalidInput(f"cannot store the snapshot in {run.folder}: {error.strerror}") from None


def may_change_scores(present: Run, edited: Run, names: list[str]) -> list[str]:
    """The edited files that differ in more than comments and the bodies of the methods `random` and `breed`."""
    folders = [snapshot.store(run, Path(run.folder)) for run in (present, edited)]

    def is_alike(name: str) -> bool:
        with suppress(OSError, SyntaxError, ValueError):
            return name.endswith(".py") and len({_without_breeding(folder / name) for folder in folders}) == 1
        return False

    return [name for name in names if not is_alike(name)]


def _without_breeding(source: Path) -> str:
    tree = ast.parse(source.read_bytes())
    for node in ast.walk(tree):
        for method in node.body if isinstance(node, ast.ClassDef) else ():
            if isinstance(method, ast.FunctionDef) and method.name in ("random", "breed"):
                method.body = []
    return ast.dump(tree)


def latest(run: Run) -> Run:
    """With the snapshot that its peers should run now."""
    return _with(run, _latest(run))


def later(run: Run, serial: int) -> tuple[Run, int] | None:
    """The same, with the number of its update, if that is above `serial`."""
    update = _latest(run)
    return (_with(run, update), update.serial) if update.serial > serial else None


def accept(run: Run, offered: bytes, store: Callable[[Run], object]) -> None:
    """Takes up what another machine offers, if it is signed and later. `store` must bring its files here first."""
    if (update := _verified(run, offered)) and update.serial > _latest(run).serial:
        store(_with(run, update))
        _write(run, update)


def _verified(run: Run, encoded: bytes) -> Update | None:
    with suppress(ValueError, msgspec.DecodeError, InvalidSignature):
        update = msgspec.json.decode(encoded, type=Update)
        Ed25519PublicKey.from_public_bytes(bytes.fromhex(run.operator)).verify(update.signature, update.signed_part)
        return update if update.run_id == run.run_id else None
    return None


def _with(run: Run, update: Update) -> Run:
    return replace(run, snapshot=snapshot.name_of(update.project), project=update.project) if update.serial else run


def _latest(run: Run) -> Update:
    """Raises Unsure if the file cannot be read. A launcher's copy stands in for an original that is away."""
    found = Update(run.run_id, 0, run.project)
    for folder in filter(None, (run.folder, *run.copied_from)) if run.operator else ():
        has_copy = run.folder not in ("", folder)
        try:
            if (update := _verified(run, _path(run, folder).read_bytes())) and update.serial > found.serial:
                found = update
                if has_copy:
                    _write(run, update)
        except OSError as error:
            if not (has_copy or isinstance(error, FileNotFoundError | NotADirectoryError)):
                raise Unsure(f"cannot tell which code to run, from {_path(run, folder)}: {error.strerror}") from None
    return found


def _write(run: Run, update: Update) -> None:
    write_private(_path(run, run.folder), msgspec.json.encode(update), overwrite=True)


def _path(run: Run, folder: str) -> Path:
    return Path(folder, snapshot.STORE, f"update-{run.run_id}.json")
