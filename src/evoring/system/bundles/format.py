"""A bundle is one file: a head, and then a body that is cut into chunks.

The body is the list of a folder's files, if it is a folder, and then the content. The head has the hash of every chunk,
and the hash of the head is the bundle's name. So whoever knows the name can check each chunk as it comes, from a disk
or a network alike. The head also has a random salt: no two results share a name, and one can go without the other.

A file that is named by the hex digits alone is whole and synced. That last name need not outlast a power cut, since the
one before it has, and a file under that one is read through before it counts. So its syncs can all run side by side.
"""

import contextlib
import errno
import fcntl
import hashlib
import os
import shutil
import struct
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import BinaryIO, NamedTuple, Protocol

from evoring.model import limits
from evoring.model.errors import EvoringError
from evoring.model.record import Bundle

BUNDLES = "bundles"  # in a peer's folder
WRITING, DRAFT, PARTIAL = ".writing", ".draft", ".partial"  # a writer's; whole but not synced; the start of one
SYNCING = ".syncing"  # whole, and perhaps synced
PINNED, UNPACKED = ".pinned", ".unpacked"  # a second link to one; a folder with a `lock` and one job's `files`
LOST = (errno.ENOENT, errno.EIO, errno.EBADMSG, errno.EUCLEAN)  # any other error says nothing about the file
CHUNK_BYTES = 1024 * 1024
FLUSH_BYTES = 8 * CHUNK_BYTES
SPARE_BYTES = 16 * CHUNK_BYTES  # of the disk, which are left to the database

_MAGIC = b"evoring\1"
_FIELDS = struct.Struct(">8s16sQQ")  # magic, salt, and the sizes of the list and the content
_HASH_BYTES = 32


class BundleDamaged(EvoringError):
    def __init__(self, bundle: Bundle, reason: str) -> None:
        super().__init__(f"the weights {bundle.name.hex()} are damaged: {reason}")
        self.bundle = bundle


class Stream(Protocol):
    def read(self, size: int, /) -> bytes:
        """Gives fewer bytes only at the end."""


class Head(NamedTuple):
    bundle: Bundle
    encoded: bytes
    list_bytes: int

    @property
    def hashes(self) -> bytes:
        """The hashes of the chunks, which are equal for bundles of equal content."""
        return self.encoded[_FIELDS.size :]

    def chunks(self, stream: Stream, first: int = 0) -> Iterator[bytes]:
        """The stream stands at chunk `first`. Raises BundleDamaged in place of a wrong chunk."""
        return (self.chunk(stream, index) for index in range(first, len(self.offsets)))

    def chunk(self, stream: Stream, index: int) -> bytes:
        chunk = stream.read(min(CHUNK_BYTES, self.offsets.stop - self.offsets[index]))
        if not self.encoded.startswith(_hash(chunk), _FIELDS.size + index * _HASH_BYTES):
            raise BundleDamaged(self.bundle, f"chunk {index} is wrong or cut short")
        return chunk

    @property
    def offsets(self) -> range:
        """Of the chunks, in the file."""
        return range(len(self.encoded), len(self.encoded) + self.list_bytes + self.bundle.size, CHUNK_BYTES)


def path_of(folder: Path, name: bytes, suffix: str = "") -> Path:
    return folder / (name.hex() + suffix)


def open_any(folder: Path, name: bytes, spell: Callable[[Path], str] = str) -> BinaryIO | None:
    """A whole one, synced or not. A draft comes first, as it may get its final name at any moment."""
    for suffix in (DRAFT, SYNCING, "", PINNED):
        with contextlib.suppress(FileNotFoundError):
            return open(spell(path_of(folder, name, suffix)), "rb")
    return None


def most_head_bytes(bundle: Bundle) -> int:
    """An upper bound on the size of this bundle's head. The bound is less than a chunk."""
    return _FIELDS.size + _HASH_BYTES * _chunks_in(limits.LIST_BYTES + bundle.size)


def described(file: BinaryIO, name: bytes) -> Bundle:
    """What the file says that it is. Nothing has been checked."""
    *_, list_bytes, size = _FIELDS.unpack(os.pread(file.fileno(), _FIELDS.size, 0).ljust(_FIELDS.size))
    return Bundle(name, size, list_bytes > 0)


def read_head(stream: Stream, bundle: Bundle) -> Head:
    fields = stream.read(_FIELDS.size)
    magic, _, list_bytes, size = _FIELDS.unpack(fields.ljust(_FIELDS.size))
    if (magic, size, list_bytes > 0) == (_MAGIC, bundle.size, bundle.is_folder) and list_bytes <= limits.LIST_BYTES:
        encoded = fields + stream.read(_HASH_BYTES * _chunks_in(list_bytes + min(size, limits.FILES_BYTES)))
        if _hash(encoded) == bundle.name:
            return Head(bundle, encoded, list_bytes)
    raise BundleDamaged(bundle, "the head does not match the name")


def checked(stream: Stream, bundle: Bundle) -> Iterator[bytes]:
    """The whole file, for whoever copies or verifies it. No wrong byte is given."""
    head = read_head(stream, bundle)
    yield head.encoded
    yield from head.chunks(stream)


def write_draft(
    folder: Path,
    list_bytes: int,
    size: int,
    chunks: Iterable[bytes | memoryview],
    on_chunk: Callable[[], None] = lambda: None,
) -> Bundle:
    """Makes the folder, but none above it. A failure leaves no file, and the lock shows that the writer lives."""
    require_room(folder, list_bytes + size)
    salt = os.urandom(16)
    head, path = bytearray(_FIELDS.pack(_MAGIC, salt, list_bytes, size)), path_of(folder, salt, WRITING)
    try:
        with path.open("xb") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.seek(len(head) + _HASH_BYTES * _chunks_in(list_bytes + size))
            for chunk in chunks:
                head += _hash(chunk)
                append(file, chunk)
                on_chunk()
            file.seek(0)
            file.write(head)
            file.flush()
            path.rename(path_of(folder, name := _hash(head), DRAFT))
    except BaseException:
        path.unlink(missing_ok=True)
        raise
    return Bundle(name, size, list_bytes > 0)


def append(file: BinaryIO, chunk: bytes | memoryview) -> None:
    """Sets the disk to work as it goes, so that neither its own sync nor the database's waits for gigabytes."""
    file.write(chunk)
    if (past := (end := file.tell()) % FLUSH_BYTES) < len(chunk) and end >= FLUSH_BYTES:
        os.posix_fadvise(file.fileno(), end - past - FLUSH_BYTES, FLUSH_BYTES, os.POSIX_FADV_DONTNEED)


def require_room(folder: Path, size: int) -> None:
    """Fails before the disk is full for everything else as well."""
    folder.mkdir(0o700, exist_ok=True)
    if shutil.disk_usage(folder).free < size + SPARE_BYTES:
        raise OSError(errno.ENOSPC, f"no room for {size:,} bytes of weights", str(folder))


def _chunks_in(size: int) -> int:
    return -(-size // CHUNK_BYTES)


def _hash(content: bytes | bytearray | memoryview) -> bytes:
    return hashlib.sha256(content).digest()
