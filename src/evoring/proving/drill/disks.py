"""What a drill does to peers' data folders."""

import contextlib
import os
import shutil
import sqlite3
import time
from functools import partial
from pathlib import Path
from random import Random

from evoring.host.folder import DATABASE
from evoring.model.errors import InvalidInput
from evoring.proving.history import Holdings
from evoring.proving.holdings import read_holdings
from evoring.proving.scenario import Scenario

_BLOCK_BYTES = 256 * 1024
_FLIPPED_BYTES = 16
_ISLAND_COPIES = 14  # as measured: its own, three predecessors', caches, free pages and the first archive entries
_FIXED_BYTES = 20e6  # the write-ahead log and the drill's logs


def require_space(folder: Path, scenario: Scenario, peers: int) -> None:
    islands_bytes = scenario.shape.members * scenario.shape.weights_bytes
    needed = peers * (_FIXED_BYTES + _ISLAND_COPIES * islands_bytes + 1.3e6 * scenario.ring.aged_archive_mb)
    if (free := shutil.disk_usage(folder).free) < needed:
        raise InvalidInput(
            f"{peers} peers of {scenario.name} need about {needed / 1e9:.1f} GB, and {folder} has {free / 1e9:.1f} GB "
            "free; give another --dir or fewer --peers"
        )


def wipe(data: Path) -> None:
    with contextlib.suppress(FileNotFoundError):
        shutil.rmtree(data)


class Copy:
    """What a crash at one moment would have left of a running peer's folder.

    The peer stands still only while its files are read and compared with a draft. Writing them may take a slow disk
    many seconds, and that would be a fault which the scenario does not have.
    """

    def __init__(self, data: Path, aside: Path) -> None:
        self._data, self._aside, self._draft = data, aside, aside.with_suffix(".draft")
        self._files: dict[Path, tuple[int, dict[int, bytes]]] = {}  # the size, and the blocks that differ by offset
        self._taken_at = 0.0

    def draft(self) -> None:
        self._data.mkdir(exist_ok=True)
        wipe(self._draft)
        with contextlib.suppress(shutil.Error):  # files come and go meanwhile
            shutil.copytree(self._data, self._draft)

    def take(self) -> None:
        """The peer must stand still."""
        for path in filter(Path.is_file, self._data.rglob("*")):
            drafted = self._draft / path.relative_to(self._data)
            with path.open("rb") as new, (drafted if drafted.exists() else Path(os.devnull)).open("rb") as old:
                blocks = enumerate(iter(partial(new.read, _BLOCK_BYTES), b""))
                changed = {n * _BLOCK_BYTES: block for n, block in blocks if block != old.read(_BLOCK_BYTES)}
                self._files[drafted] = new.tell(), changed
        self._taken_at = time.time()

    def finish(self) -> None:
        for path in set(filter(Path.is_file, self._draft.rglob("*"))).difference(self._files):
            path.unlink()
        for path, (size_bytes, changed) in self._files.items():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.touch(0o600)
            with path.open("r+b") as file:
                for offset, block in changed.items():
                    os.pwrite(file.fileno(), block, offset)
                file.truncate(size_bytes)
        os.utime(self._draft, (self._taken_at, self._taken_at))
        _sync(self._draft)
        self._draft.rename(self._aside)


def _sync(folder: Path) -> None:
    """Or a power cut would turn an old disk into a damaged one."""
    for path in [*folder.rglob("*"), folder]:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def put_back(aside: Path, data: Path) -> None:
    wipe(data)
    aside.rename(data)


def damage(data: Path, rng: Random) -> None:
    """Cut the database and its log short, flip scattered bytes in them, or blank their headers."""
    how = rng.choice(("truncate", "flip", "flip", "header"))
    for path in (data / DATABASE, data / f"{DATABASE}-wal"):
        if not (size := path.stat().st_size if path.exists() else 0):
            continue
        with path.open("r+b") as file:
            if how == "truncate":
                file.truncate(rng.randrange(size))
            elif how == "header":
                file.write(bytes(min(size, 100)))
            else:
                for offset in rng.sample(range(size), min(size, _FLIPPED_BYTES)):
                    file.seek(offset)
                    flipped = file.read(1)[0] ^ 0xFF
                    file.seek(offset)
                    file.write(bytes([flipped]))


def holdings(data: Path, time: float, peer: int) -> Holdings:
    """Of a peer that is no longer running."""
    with contextlib.closing(sqlite3.connect(data / DATABASE)) as database:
        return read_holdings(database, time, peer)


def used_bytes(data: Path) -> int:
    total = 0
    for path in data.rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            total += 512 * path.stat().st_blocks
    return total
