"""Candidates whose large weights are read only if somebody asks for them, and are saved without being held."""

import atexit
import hashlib
import shutil
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from msgspec.structs import astuple, force_setattr

from evoring.model.candidate import Candidate, require_weights
from evoring.model.errors import InvalidInput, NotFound
from evoring.model.record import Bundle, Record
from evoring.model.syncing import is_vacant, whole_file, whole_folder
from evoring.system.bundles.copies import Copies, on_disks
from evoring.system.bundles.format import BUNDLES
from evoring.system.bundles.packing import Reader, read_weights, unpack

HAS_FILES = "has files and no weights; `evoring get ID --files DIR` saves them"


class _Unread(Candidate, frozen=True, dict=True):
    """Its `weights` or its `files` are unset until they are asked for, so that nothing can take them for empty."""

    def __getattr__(self, name: str) -> object:
        if name not in ("weights", "files"):
            raise AttributeError(f"a Candidate has no attribute {name!r}")
        force_setattr(self, name, value := self.__dict__["load"]())
        return value

    def __copy__(self) -> Candidate:
        return loaded(self)

    def __reduce__(self) -> str | tuple[Any, ...]:
        return loaded(self).__reduce__()

    def __eq__(self, other: object) -> bool:
        return self is other or (isinstance(other, Candidate) and self.id == other.id and loaded(self) == other)

    def __repr__(self) -> str:
        return f"Candidate(id={self.id!r}, structure={self.structure!r}, fitness={self.fitness!r}, ...)"


def unread(
    bare: Candidate, bundle: Bundle, load: Callable[[], bytes | Path], copies: Copies | None = None
) -> Candidate:
    candidate = _Unread(*astuple(bare))
    candidate.__dict__.update(bare=bare, load=load, copies=copies)
    vars(Candidate)["files" if bundle.is_folder else "weights"].__delete__(candidate)
    return candidate


def candidate_of(record: Record, find: Callable[[Bundle], Copies]) -> Candidate:
    """Its `files` are a temporary copy, which lasts as long as the process."""
    if (bundle := record.bundle) is None:
        return record.candidate()

    def load() -> bytes | Path:
        if not bundle.is_folder:
            return read_weights(find(bundle), bundle)
        atexit.register(shutil.rmtree, files := Path(tempfile.mkdtemp(prefix="evoring-files-")), ignore_errors=True)
        unpack(find(bundle), bundle, files, is_read_only=True)
        return files

    return unread(record.without_weights(), bundle, load, find(bundle))


def candidate_in(record: Record, folders: Sequence[Path]) -> Candidate:
    """The folders are those of peers or backups."""
    return candidate_of(record, lambda bundle: on_disks(bundle, [folder / BUNDLES for folder in folders]))


def copies_of(candidate: Candidate) -> Copies | None:
    return candidate.__dict__["copies"] if isinstance(candidate, _Unread) else None


def without_bundle(candidate: Candidate) -> Candidate:
    return candidate.__dict__["bare"] if isinstance(candidate, _Unread) else candidate


def loaded(candidate: Candidate) -> Candidate:
    return Candidate(*(getattr(candidate, name) for name in Candidate.__struct_fields__))


def save_current(save: Callable[[Candidate, Path], object], find: Callable[[], Candidate], path: Path) -> None:
    """It begins again if the ring has meanwhile kept another evaluation of that structure, unless it feeds a pipe."""
    try:
        save(find(), path)
    except NotFound:
        if path.is_fifo() or path.is_char_device() or path.is_socket():
            raise
        save(find(), path)


def save_weights(candidate: Candidate, path: Path) -> str:
    """Gives their SHA-256. The path may be a pipe; a failure leaves a file as it was."""
    require_weights(candidate.metrics)
    copies, hashed = copies_of(candidate), hashlib.sha256()
    if copies and copies.bundle.is_folder:
        raise InvalidInput(f"{candidate.id} {HAS_FILES}")
    parts = Reader(copies.from_offset(), copies.bundle).take(copies.bundle.size) if copies else [candidate.weights]
    try:
        with whole_file(path) as draft, draft.open("wb") as file:
            for part in parts:
                hashed.update(part)
                file.write(part)
    except OSError as error:
        raise InvalidInput(f"cannot write {path}: {error.strerror}") from None
    return hashed.hexdigest()


def save_files(candidate: Candidate, path: Path) -> None:
    """As a new folder, or in place of an empty one. It appears whole or not at all."""
    require_weights(candidate.metrics)
    if not ((copies := copies_of(candidate)) and copies.bundle.is_folder):
        raise InvalidInput(f"{candidate.id} has no files; `evoring get ID --weights FILE` saves its weights")
    try:
        if not is_vacant(path):
            raise InvalidInput(f"{path} exists, and files never replace anything; give a new or empty folder")
        with whole_folder(path) as draft:
            unpack(copies.from_offset(), copies.bundle, draft)
    except OSError as error:
        raise InvalidInput(f"cannot write {path}: {error.strerror}") from None
