"""The folder of a backup, and how it is read.

    backup.json            marks the folder, and is locked by whoever writes or copies it
    seal, seal.copy        the last whole backup: a SHA-256, then its `Contents` as MessagePack
    incomplete, ...copy    likewise, a later one that lacks something
    packs/SHA256           records, one after another
    files/SHA256           a file of the history, or one that `minimize` keeps beside its ring
    bundles/NAME           large weights, as in a peer's folder
    evoring-snapshots/     the project's snapshots, as beside a run file

A pack or a file is synced before any seal names it, never changes, and is deleted only when no seal names it any more.
A seal is replaced by a rename. So a backup that is killed, or finds the disk full, leaves the last one as it was.
"""

import fcntl
import glob
import hashlib
import os
import tempfile
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from evoring.host.absence import exists
from evoring.host.folder import FUNCTION
from evoring.migrate.backups import files_outside_the_seal
from evoring.model.errors import Conflict, InvalidInput, NotFound, cannot_read
from evoring.model.files import load_run_as_written, with_directory
from evoring.model.history import SEGMENT, Store
from evoring.model.record import Bundle, Record
from evoring.model.search import Fork, Run
from evoring.results.backup.mark import FORMAT, INCOMPLETE, MARK, PACKS, WHOLE, is_backup
from evoring.results.seal.seal import Seal
from evoring.system.bundles.format import BUNDLES, BundleDamaged, checked
from evoring.system.terminal import warn

T = TypeVar("T")

COPY, FILES = ".copy", "files"
SEALS = [name + suffix for name in (WHOLE, INCOMPLETE) for suffix in ("", COPY)]
THREADS = 8

TAKE_WHAT_IS_LEFT = "`evoring restore --partial` goes on from what is left"
_DIGEST_BYTES = 32


class Place(NamedTuple):
    pack: int  # an index into `Contents.packs`
    offset: int
    length: int


class _Bundles(msgspec.Struct, frozen=True, kw_only=True):
    bundles: dict[bytes, Bundle] = {}  # by the ref of the record that names each
    call: dict[str, str] = {}  # the hash of each file that `minimize` keeps beside its ring, by name


class _Files(_Bundles, frozen=True):
    packs: list[str]
    history: dict[str, str]  # the hash of each file, by name

    def paths(self) -> set[str]:
        files = (*self.history.values(), *self.call.values())
        hashed = {*(f"{PACKS}/{each}" for each in self.packs), *(f"{FILES}/{each}" for each in files)}
        return hashed.union(map(place_of, self.bundles.values()))


class Contents(_Files, frozen=True):
    format: int
    run_id: str
    run_file: bytes  # without its keys
    began: float  # Unix seconds
    seal: Seal
    places: dict[bytes, Place]  # by ref
    lacks: list[str]  # in words; empty if it is whole
    snapshot: dict[str, str] = {}  # the SHA-256 of each of its files, by the path in this folder
    serial: int = 0  # above that of every seal that the folder had before


class _Format(msgspec.Struct):
    format: int


class _Age(msgspec.Struct, order=True):
    serial: int = 0
    began: float = 0.0  # orders the seals that have no serial


class Backup:
    """One seal of a backup's folder, with its records and files."""

    def __init__(self, path: Path, contents: Contents) -> None:
        self.path, self.contents, self.seal = path, contents, contents.seal
        self.folders = [path]
        self.errors = ()  # it raises them
        self.notes = [f"incomplete: {each}" for each in contents.lacks]

    @classmethod
    def open(cls, path: Path, latest: bool = False) -> "Backup":
        """The last whole one if there is any, or with `latest` the last of all. Raises InvalidInput."""
        order = (INCOMPLETE, WHOLE) if latest and has_a_later_one(path) else (WHOLE, INCOMPLETE)
        names = [name + suffix for name in order for suffix in ("", COPY)]
        damaged: list[str] = []
        for name in names:
            if contents := read_contents(path / name):
                backup = cls(path, contents)
                backup.notes += damaged
                return backup
            if (path / name).exists() or (path / (name + COPY)).exists():
                damaged.append(_damage(path / name))
        raise InvalidInput("; ".join(damaged) or f"{path} holds no backup that came to its end")

    @classmethod
    def to_import(cls, path: Path, fork: Fork) -> "Backup":
        """Raises InvalidInput if it is another run's, is incomplete, or is older than the fork's own."""
        if (backup := cls.open(path)).contents.run_id != (run_id := fork.run_id):
            raise InvalidInput(f"{path} belongs to run {backup.contents.run_id}, but this run goes on from {run_id}")
        if lacks := backup.contents.lacks:
            raise InvalidInput(f"the backup in {path} is incomplete: {'; '.join(lacks)}. {TAKE_WHAT_IS_LEFT}")
        if (evaluations := backup.seal.progress.totals.evaluations) < fork.backup_evaluations:
            raise InvalidInput(
                f"this run imports a backup of {fork.backup_evaluations:,} evaluations, and {path} has only "
                f"{evaluations:,}; a machine that lacks that backup needs no --from"
            )
        return backup

    def load_run(self) -> Run:
        """The run that was backed up, with placeholders for its keys. Flight logs may be in the current folder."""
        with tempfile.TemporaryDirectory() as scratch:
            (file := Path(scratch, "run.toml")).write_bytes(self.contents.run_file)
            run = replace(load_run_as_written(file), folder=os.path.abspath(self.path), copied_from=())
        logs = run.problem.options.get("data", ()) if run.problem.is_pitch else ()
        are_here = logs and all(map(glob.glob, [logs] if isinstance(logs, str) else logs))
        return with_directory(run, os.getcwd()) if are_here and not os.path.isdir(run.problem.directory) else run

    def records(self, refs: Iterable[bytes]) -> Iterator[Record]:
        places = self.contents.places
        for (pack, offset, length), ref in sorted((places[ref], ref) for ref in refs if ref in places):
            path, record = self.path / PACKS / self.contents.packs[pack], None
            with self._unless_missing(path), suppress(msgspec.DecodeError, UnicodeError), path.open("rb", 0) as file:
                record = _decode_record(os.pread(file.fileno(), length, offset))
            if record and record.is_intact() and record.ref == ref:
                yield record
            elif (note := _damage(path)) not in self.notes:
                self.notes.append(note)

    def history(self) -> list[Store]:
        return [Store(str(self.path), lambda: self.seal.history, self._history_file)]

    def file(self, digest: str, may_be_damaged: bool = False) -> bytes:
        """Raises NotFound if it is missing or damaged, and InvalidInput if it cannot be read."""
        with self._unless_missing(path := self.path / FILES / digest):
            if hashlib.sha256(content := path.read_bytes()).hexdigest() == digest or may_be_damaged:
                return content
        raise NotFound(_damage(path))

    def files_of_the_call(self) -> dict[str, bytes]:
        """Those that are intact."""
        found = {}
        with self._unless_missing(self.path / FUNCTION):
            found = {} if self.contents.call else files_outside_the_seal(self.path)
        for name, digest in self.contents.call.items():
            with suppress(NotFound):
                found[name] = self.file(digest)
        return found

    def _history_file(self, name: str) -> bytes:
        """Each block of a segment has a checksum of its own, so damage costs only that block."""
        return self.file(self.contents.history[name], may_be_damaged=name.endswith(SEGMENT))

    def damaged(self) -> dict[str, str]:
        """Reads every pack and file. Gives those that do not have their hash, each with a sentence that says so."""

        def is_intact(name: str) -> bool:
            with self._unless_missing(self.path / name), suppress(BundleDamaged), (self.path / name).open("rb") as file:
                if name in bundles:
                    return all(checked(file, bundles[name]))
                return hashlib.file_digest(file, "sha256").hexdigest() == self.contents.snapshot.get(
                    name, Path(name).name
                )
            return False

        bundles = {place_of(each): each for each in self.contents.bundles.values()}
        names = sorted({*self.contents.paths(), *self.contents.snapshot})
        with ThreadPoolExecutor(THREADS) as threads:
            verdicts = zip(names, threads.map(is_intact, names), strict=True)
            return {name: _damage(self.path / name) for name, verdict in verdicts if not verdict}

    @contextmanager
    def _unless_missing(self, path: Path) -> Iterator[None]:
        """Any other error may pass, as may a volume's absence. A file that is taken for damaged is deleted."""
        try:
            try:
                yield
            except FileNotFoundError as error:
                if not is_backup(self.path) or exists(Path(error.filename or path)):
                    raise
        except OSError as error:
            raise InvalidInput(cannot_read(path, error)) from None


def has_a_later_one(path: Path) -> bool:
    """Whether an incomplete backup has followed the whole one. A kill may have left one that came before it."""
    if not ((path / INCOMPLETE).exists() and (path / WHOLE).exists()):
        return False
    whole, other = (_read(path / name, _Age) or _read(path / (name + COPY), _Age) for name in (WHOLE, INCOMPLETE))
    return not (whole and other) or other > whole


def warn_of_a_later_one(path: Path) -> None:
    """For whoever reads the last whole backup, which may be weeks older."""
    if has_a_later_one(path):
        warn(f"{path} also holds a later backup, which is incomplete; `export` and `restore` take that with --partial")


def place_of(bundle: Bundle) -> str:
    return f"{BUNDLES}/{bundle.name.hex()}"


def read_contents(path: Path) -> Contents | None:
    return _read(path, Contents)


def paths_in(path: Path) -> set[str] | None:
    """Of the packs and files that a seal names."""
    return files.paths() if (files := _read(path, _Files)) else None


def _read(path: Path, shape: type[T]) -> T | None:
    """None if the file is missing or damaged."""
    try:
        content = memoryview(path.read_bytes())
    except (FileNotFoundError, NotADirectoryError):
        return None
    except OSError as error:
        raise InvalidInput(f"cannot read {path}: {error.strerror}") from None
    if hashlib.sha256(body := content[_DIGEST_BYTES:]).digest() != content[:_DIGEST_BYTES]:
        return None
    if (found := msgspec.msgpack.decode(body, type=_Format).format) > FORMAT:
        raise InvalidInput(f"{path} has format {found}, and this evoring reads formats up to {FORMAT}; upgrade evoring")
    return msgspec.msgpack.decode(body, type=shape)


def encode_contents(contents: Contents) -> bytes:
    return hashlib.sha256(body := msgspec.msgpack.encode(contents)).digest() + body


@contextmanager
def locked(path: Path, to_write: bool) -> Iterator[None]:
    """A backup deletes files that its last seal named, so nobody else may write or copy the folder meanwhile."""
    with (path / MARK).open("ab" if to_write else "rb") as mark:
        try:
            fcntl.flock(mark, (fcntl.LOCK_EX if to_write else fcntl.LOCK_SH) | fcntl.LOCK_NB)
        except BlockingIOError:
            raise Conflict(f"another backup or restore is using {path}; try again when it has ended") from None
        yield


def _damage(path: Path) -> str:
    return f"{path} is {'damaged' if path.exists() else 'missing'}"


_decode_record = msgspec.msgpack.Decoder(Record).decode
