"""Parsed logs, kept so that the peers of one machine parse them once and map the same pages.

An entry is one file: the rows, the layout, and a trailer with the layout's length and a checksum of both. It is
named after the options and each log's size, times and inode, so a changed log is never served stale. A lock that
the kernel drops with its holder picks one builder. The entry appears by a rename, and one that fails its checksum
is built again, so neither SIGKILL nor a power cut leaves anything to clean up.

The builder is a process of its own (`logs/build.py`): the parser's memory does not stay in an evaluator.
"""

import fcntl
import hashlib
import os
import struct
import subprocess
import sys
import tempfile
import zlib
from contextlib import suppress
from pathlib import Path
from typing import IO

import msgspec
import numpy as np

from evoring.evaluate.workers.child import ONE_THREAD
from evoring.host.resources import allowed_cores
from evoring.model.errors import InvalidInput
from evoring.model.extras import require_pitch_extra
from evoring.pitch.data.dataset import Dataset, Layout
from evoring.pitch.logs.finding import find_logs
from evoring.pitch.logs.workers import MOST_WORKERS
from evoring.pitch.options import DataOptions

VERSION = 16  # changes whenever the same logs would give another entry
EXIT_REFUSED, EXIT_DISK = 3, 4
_ENTRIES_KEPT = 8
_TRAILER = struct.Struct("<QI")


def load_logs(options: DataOptions) -> Dataset:
    require_pitch_extra("polars", "reading flight logs")
    order = msgspec.json.encode({name: getattr(options, name) for name in DataOptions.__struct_fields__})
    stamps = [(os.fsencode(path.absolute()), _stamp(path)) for path in find_logs(options.data, options.reader).values()]
    name = hashlib.sha256(order + msgspec.msgpack.encode([VERSION, stamps])).hexdigest()[:32] + ".flights"
    with suppress(OSError, RuntimeError):  # a home that is full, read-only or unknown must not stop a run
        folder = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache").absolute() / "evoring"
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        return _open(folder / name) or _build(folder / name, order)
    try:
        with tempfile.TemporaryDirectory() as private:
            return _build(Path(private, name), order)
    except OSError as error:
        raise InvalidInput(f"the parsed logs fit neither in the cache nor in a temporary folder: {error}") from None


def seal(file: IO[bytes], layout: Layout) -> None:
    """Finish an entry whose rows have been written."""
    file.seek(0, os.SEEK_END)
    layout_bytes = file.write(msgspec.msgpack.encode(layout))
    file.write(_TRAILER.pack(layout_bytes, _checksum(file, file.tell())))


def _stamp(path: Path) -> tuple[int, ...]:
    status = path.stat()
    return status.st_size, status.st_mtime_ns, status.st_ctime_ns, status.st_ino


def _open(entry: Path) -> Dataset | None:
    with suppress(FileNotFoundError), entry.open("rb") as file:
        size = file.seek(0, os.SEEK_END) - _TRAILER.size
        if size <= 0:
            return None
        file.seek(size)
        layout_bytes, checksum = _TRAILER.unpack(file.read())
        if not 0 < layout_bytes < size or checksum != _checksum(file, size):
            return None
        file.seek(size - layout_bytes)
        with suppress(msgspec.DecodeError):
            layout = msgspec.msgpack.decode(file.read(layout_bytes), type=Layout)
            rows = np.memmap(file, np.float32, "r", shape=((size - layout_bytes) // 4,))
            os.utime(file.fileno())
            return Dataset(np.asarray(rows).reshape(-1, len(layout.channels)), layout)
    return None


def _build(entry: Path, order: bytes) -> Dataset:
    with (entry.parent / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if built_meanwhile := _open(entry):
            return built_meanwhile
        for old in sorted(entry.parent.glob("*.flights"), key=os.path.getmtime, reverse=True)[_ENTRIES_KEPT - 1 :]:
            old.unlink()  # whoever has it mapped keeps it
        builder = subprocess.run(
            [sys.executable, "-P", "-m", "evoring.pitch.logs.build", entry],
            input=order,
            capture_output=True,
            pass_fds=[lock.fileno()],  # if this process is killed, nobody else starts on the same draft
            env={"POLARS_MAX_THREADS": str(min(allowed_cores(), MOST_WORKERS)), **os.environ, **ONE_THREAD},
        )
        cause = builder.stderr.decode(errors="replace").strip()
        if builder.returncode == EXIT_DISK:
            raise OSError(cause)
        if builder.returncode == EXIT_REFUSED:
            raise InvalidInput(cause)
        if built := _open(entry):
            return built
        raise InvalidInput(f"the process that parses the logs ended with status {builder.returncode}: {cause[-500:]}")


def _checksum(file: IO[bytes], size: int) -> int:
    """Read, not mapped: only the pages that training touches count as this process's memory."""
    file.seek(0)
    checksum = 0
    for start in range(0, size, 2**18):
        checksum = zlib.crc32(file.read(min(2**18, size - start)), checksum)
    return checksum
