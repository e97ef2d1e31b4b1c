"""Adds a backup to a folder. `folder.py` has the layout, and the order that keeps the last backup whole."""

import errno
import hashlib
import os
import re
import shutil
import tempfile
import threading
import time
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import msgspec
from msgspec.structs import replace

from evoring.evaluate.project import snapshot
from evoring.model import segments
from evoring.model.baseline import Baseline
from evoring.model.errors import EvoringError, InvalidInput, Unsure
from evoring.model.files import write_private, write_run
from evoring.model.history import ROTATED, SEGMENT, Catalogue, catalogue, size_of
from evoring.model.record import Bundle, Record
from evoring.model.search import Run
from evoring.model.syncing import sync, sync_content
from evoring.results.backup.folder import (
    COPY,
    FILES,
    SEALS,
    THREADS,
    Backup,
    Contents,
    Place,
    encode_contents,
    has_a_later_one,
    locked,
    paths_in,
    place_of,
    read_contents,
)
from evoring.results.backup.mark import FORMAT, INCOMPLETE, MARK, PACKS, WHOLE, is_backup
from evoring.results.seal.seal import Seal, Sealed
from evoring.system.bundles.copies import Copies, on_disks
from evoring.system.bundles.format import BUNDLES

PACK_BYTES = 16_000_000
PACKS_AT_ONCE = 4  # that are hashed, written and synced while the next records are read
WRITE_BYTES = 500_000
LEAST_USED_SHARE = 0.5  # a pack of which less is still listed is written again
NO_KEY = "none"  # a run file must have a token
_OWN_NAME = re.compile(r"[0-9a-f]{64}|draft-[0-9]+")


@contextmanager
def writing(path: Path, run: Run) -> Iterator["Writer"]:
    """Raises InvalidInput, also for an error of the disk in the block."""
    try:
        others = (
            each
            for each in path.glob("*")
            if each.name not in (PACKS, FILES, BUNDLES, "lost+found") or any(each.glob("*"))
        )
        if not is_backup(path) and any(others):
            raise InvalidInput(f"{path} holds something other than a backup; give a new or empty folder as --out")
        path.mkdir(0o700, parents=True, exist_ok=True)
        for name in (PACKS, FILES, BUNDLES):
            (path / name).mkdir(exist_ok=True)
        with locked(path, to_write=True):
            if not (path / MARK).stat().st_size:
                (path / MARK).write_text('{"holds": "a backup of an evoring run; see `evoring restore --help`"}\n')
            _sweep(path, place := path.stat())  # what a killed backup has left may fill the disk
            try:
                with ThreadPoolExecutor(PACKS_AT_ONCE) as threads:
                    yield Writer(path, place, run, threads)
            finally:
                _sweep(path, place)
    except OSError as error:
        kept = ". The last backup there is as it was" * (path / WHOLE).exists()
        file = f" ({error.filename})" * bool(error.filename)  # it may be one that was being read
        raise InvalidInput(f"cannot write {path}: {error.strerror}{file}{kept}") from None


class Writer:
    """Threads may add records and files at the same time."""

    def __init__(self, path: Path, place: os.stat_result, run: Run, threads: ThreadPoolExecutor) -> None:
        self.added_bytes = 0
        self.history: dict[str, tuple[int, str]] = {}  # the size and the hash of each file
        self.earlier: list[Seal] = []  # of this run
        self.damaged: dict[str, str] = {}  # of the files that were here
        self.unread: list[str] = []  # why weights were left out that may be intact
        self.elapsed_s = 0.0  # how long the run had been running at its last backup
        self.call: dict[str, str] = {}  # the hash of each file that `minimize` keeps beside its ring
        self._serial, self._place = 0, place
        self._path, self._run, self._began = path, run, time.time()
        self._places: dict[bytes, tuple[str, int, int]] = {}
        self._snapshots: dict[bytes, str | None] = {}  # of every record that is in a pack or about to be
        self._bundles: dict[bytes, Bundle] = {}
        self._project: dict[str, str] = {}
        self._unwritten: dict[bytes, bytes] = {}
        self._unwritten_bytes = 0
        self._threads, self._writes = threads, deque[Future[None]]()
        self._lock = threading.Lock()
        for backup in _backups_of(run, path, place):
            self._reuse(backup, backup.damaged())

    def __contains__(self, ref: object) -> bool:
        return ref in self._snapshots

    @property
    def snapshots(self) -> set[str | None]:
        """Those that scored its records."""
        return set(self._snapshots.values())

    def add(self, records: Iterable[Record], find: Callable[[Record, Bundle], Copies]) -> None:
        """Adds records and their bundles to the backup, but leaves out a record whose bundle cannot be read."""
        for record in records:
            if bundle := record.bundle:
                try:
                    self._put(BUNDLES, find(record, bundle), bundle.name.hex())
                except EvoringError as error:
                    self.unread += [str(error)] * isinstance(error, Unsure)
                    continue
                self._bundles[record.ref] = bundle
            self._add(record.ref, msgspec.msgpack.encode(record), record.snapshot)

    def add_from(self, source: Sealed, refs: Iterable[bytes]) -> None:
        """Copies those of these records that the backup lacks."""
        folders = [folder / BUNDLES for folder in source.folders]
        self.add(source.records([ref for ref in refs if ref not in self]), lambda _, each: on_disks(each, folders))

    def add_history(self, found: Catalogue) -> list[str]:
        """Copies the files that are new or have grown. Gives those of which it could not get the largest copy."""

        def copy(name: str) -> None:
            if (content := found.read(name)) is None:
                return
            if name in self.history and name.endswith(SEGMENT):
                content = _mended(content, self._path / FILES / self.history[name][1])
            if (size := size_of(name, content)) > self._size_of(name):
                self.history[name] = size, self._put(FILES, [content])

        due = [name for name, size in found.sizes.items() if size > self._size_of(name)]
        with ThreadPoolExecutor(THREADS) as threads:
            list(threads.map(copy, due))
        owed = (name for name in due if not name.endswith(ROTATED))  # a mark holds no row, and is soon replaced
        short = (name for name in owed if found.sizes[name] > self._size_of(name))
        return [name for name in short if found.size_without_gaps(name) > self._size_of(name)]

    def add_call(self, files: Mapping[str, bytes]) -> None:
        """With none, the backup keeps those of the one before."""
        self.call = {name: self._put(FILES, [content]) for name, content in files.items()} or self.call

    def add_baseline(self, baseline: Baseline) -> None:
        """One that peers have gained goes into the backup's run file."""
        self._run = self._run.with_baseline(self._run.reference.baseline.merged(baseline))

    def add_snapshot(self) -> list[str]:
        """From beside the run file, or from the project. Gives what it lacks, in words."""
        try:
            folder = snapshot.store(self._run, self._path).relative_to(self._path.absolute())
        except InvalidInput as error:
            return [f"the run's snapshot is not in reach, since {error}"]
        files = {name: entry for name, entry in self._run.project.files.items() if entry}
        self._project = {str(folder / name): entry.removesuffix(snapshot.EXECUTABLE) for name, entry in files.items()}
        if files:
            sync_content(self._path / snapshot.STORE)
        return []

    def commit(self, seal: Seal, lacks: list[str]) -> Contents:
        """The stored seal lists only what is here, and its board names the entries that are not."""
        held = [ref for ref in seal.results if ref in self]
        unheld = seal.unheld(seal.scores(ref for ref in seal.entries() if ref in self))
        unheld += [each for each, ref in seal.elites(self)[1].items() if not ref]
        seal = replace(
            seal,
            results={ref: replace(seal.results[ref], snapshot=self._snapshots[ref]) for ref in held},
            board=replace(seal.board, leaders=sorted({*seal.board.leaders, *unheld})),
            history={name: size for name, (size, _) in self.history.items()},
        )
        self._await_writes()
        self._repack(held)
        self._await_writes()
        self._write_pack(self._unwritten)
        packs = {pack: number for number, pack in enumerate(sorted({self._places[ref][0] for ref in held}))}
        places = {ref: Place(packs[self._places[ref][0]], *self._places[ref][1:]) for ref in held}
        history = {name: digest for name, (_, digest) in self.history.items()}
        about = FORMAT, self._run.run_id, _without_keys(self._run), self._began
        bundles = {ref: self._bundles[ref] for ref in held if ref in self._bundles}
        contents = Contents(list(packs), history, *about, seal, places, lacks, self._project, bundles=bundles)
        contents = replace(contents, serial=self._serial + 1, call=self.call)
        for folder in (PACKS, FILES, BUNDLES):
            sync(self._path / folder)
        _require_in_place(self._path, self._place)
        _write_seal(self._path, contents)
        for name in () if lacks else (INCOMPLETE + COPY, INCOMPLETE):
            (self._path / name).unlink(missing_ok=True)
        return contents

    def _reuse(self, backup: Backup, damaged: dict[str, str]) -> None:
        contents = backup.contents
        self._serial = max(self._serial, contents.serial)
        self.damaged |= damaged
        for ref, (pack, offset, length) in contents.places.items():
            bundle = contents.bundles.get(ref)
            if f"{PACKS}/{contents.packs[pack]}" not in damaged and not (bundle and place_of(bundle) in damaged):
                self._places[ref] = contents.packs[pack], offset, length
                self._snapshots[ref] = contents.seal.results[ref].snapshot
        self._bundles |= contents.bundles
        self.add_from(backup, contents.places)
        self.earlier.append(contents.seal)
        self.call = {name: digest for name, digest in contents.call.items() if f"{FILES}/{digest}" not in damaged}
        if _is_of(self._run, contents):
            self.elapsed_s = max(self.elapsed_s, contents.seal.progress.elapsed_s)
        for name, digest in contents.history.items():
            if f"{FILES}/{digest}" not in damaged and contents.seal.history[name] > self._size_of(name):
                self.history[name] = contents.seal.history[name], digest
        self.add_history(catalogue(backup.history()))  # what is left of damaged files

    def _size_of(self, name: str) -> int:
        return self.history[name][0] if name in self.history else -1

    def _add(self, ref: bytes, encoded: bytes, snapshot: str | None) -> None:
        with self._lock:
            self._snapshots[ref], self._unwritten[ref] = snapshot, encoded
            self._unwritten_bytes += len(encoded)
            if self._unwritten_bytes < PACK_BYTES:
                return
            full, self._unwritten, self._unwritten_bytes = self._unwritten, {}, 0
            self._writes.append(self._threads.submit(self._write_pack, full))
        self._await_writes(but=PACKS_AT_ONCE)

    def _await_writes(self, but: int = 0) -> None:
        """Raises what they have raised."""
        while True:
            with self._lock:
                if len(self._writes) <= but:
                    return
                oldest = self._writes.popleft()
            oldest.result()

    def _write_pack(self, records: dict[bytes, bytes]) -> None:
        pack, offset = self._put(PACKS, records.values()) if records else "", 0
        for ref, encoded in records.items():
            self._places[ref] = pack, offset, len(encoded)
            offset += len(encoded)

    def _repack(self, held: list[bytes]) -> None:
        """Islands turn over, so without this the folder would keep a pack for each member that has survived."""
        placed, used = [ref for ref in held if ref in self._places], Counter[str]()
        for pack, _, length in map(self._places.__getitem__, placed):
            used[pack] += length
        sparse = {each for each in used if used[each] < LEAST_USED_SHARE * (self._path / PACKS / each).stat().st_size}
        sparse = set(filter(self._is_intact, sparse))
        for (pack, offset, length), ref in sorted((self._places[ref], ref) for ref in placed):
            if pack in sparse:
                with (self._path / PACKS / pack).open("rb", buffering=0) as file:
                    self._add(ref, os.pread(file.fileno(), length, offset), self._snapshots[ref])

    def _is_intact(self, pack: str) -> bool:
        """Its check may be hours old by now, and a new pack's hash would hide its damage from the next."""
        return hashlib.sha256((self._path / PACKS / pack).read_bytes()).hexdigest() == pack

    def _put(self, folder: str, parts: Iterable[bytes], name: str = "") -> str:
        hashed, size = hashlib.sha256(), 0
        draft = self._path / folder / f"draft-{threading.get_ident()}"
        try:
            with draft.open("wb", buffering=WRITE_BYTES) as file:
                for part in parts:
                    hashed.update(b"" if name else part)
                    size += file.write(part)
                file.flush()
                os.fsync(file.fileno())
            draft.replace(draft.with_name(digest := name or hashed.hexdigest()))
        finally:
            draft.unlink(missing_ok=True)
        with self._lock:
            self.added_bytes += size
        return digest


def _backups_of(run: Run, path: Path, place: os.stat_result) -> list[Backup]:
    """Those that a new one builds on, the latest last. Raises InvalidInput if the folder is another run's.

    A restored run may go on in the folder that it came from, even if an earlier attempt has added to that.
    """

    def read(name: str) -> Contents | None:
        if contents := read_contents(path / name):
            return contents
        _require_in_place(path, place)
        return read_contents(path / name)

    whole, other = (read(name) or read(name + COPY) for name in (WHOLE, INCOMPLETE))
    found = [each for each in (whole, other if not whole or has_a_later_one(path) else None) if each]
    if found and not any(_is_of(run, each) for each in found):
        raise InvalidInput(f"{path} holds a backup of another run, {found[0].run_id}; give another --out")
    return [Backup(path, each) for each in found]


def _is_of(run: Run, contents: Contents) -> bool:
    return contents.run_id in (run.run_id, run.fork.restores and run.fork.run_id)


def _mended(segment: bytes, earlier: Path) -> bytes:
    """A copy that has grown may also have lost a block that the earlier one has."""
    frames = segments.frames_in(segment)
    if frames and segments.count_rows(frames) < frames[-1].end:
        return segments.joined(segments.in_order([*frames, *segments.frames_in(earlier.read_bytes())]))
    return segment


def _require_in_place(path: Path, place: os.stat_result) -> None:
    """An absence counts only if it is seen both before and after this."""
    if not os.path.samestat(path.stat(), place):
        raise OSError(errno.ESTALE, "a volume was mounted or unmounted there meanwhile")


def _sweep(path: Path, place: os.stat_result) -> None:
    """Deletes the files that no seal names. If a seal is damaged, nobody can tell which those are."""
    named: set[str] = set()
    for seal in (path / name for name in SEALS):
        paths = paths_in(seal)
        _require_in_place(path, place)
        if paths is None and seal.exists():
            return
        named |= paths or set()
    sync(path)
    for folder in (PACKS, FILES, BUNDLES):
        for name in os.listdir(path / folder):
            if f"{folder}/{name}" not in named and _OWN_NAME.fullmatch(name):
                _require_in_place(path, place)
                (path / folder / name).unlink()
    for drafts in path.glob(".evoring-*"):
        shutil.rmtree(drafts)


def _write_seal(path: Path, contents: Contents) -> None:
    """Twice, since the packs say nothing of what they are without it."""
    name, encoded = INCOMPLETE if contents.lacks else WHOLE, encode_contents(contents)
    for each in (name, name + COPY):
        write_private(path / each, encoded, overwrite=True)


def _without_keys(run: Run) -> bytes:
    with tempfile.TemporaryDirectory() as scratch:
        write_run(replace(run, secret="", api_token=NO_KEY, certificate=""), file := Path(scratch, "run.toml"))
        return file.read_bytes()
