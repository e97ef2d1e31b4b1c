"""Turns weights or a folder into a bundle, and back. Bytes are always copied, so no later write can reach a bundle.

InvalidInput blames what the user gave, BundleDamaged the bundle, and OSError the disk.
"""

import io
import os
from collections.abc import Callable, Iterator
from pathlib import Path

from evoring.model.errors import InvalidInput
from evoring.model.record import Bundle
from evoring.system.bundles.format import CHUNK_BYTES, BundleDamaged, Stream, read_head, write_draft
from evoring.system.bundles.listing import decode_list, encode_list, list_folder, shown, size_of


class Source:
    """A user's folder that is fit to be packed."""

    def __init__(self, path: str | os.PathLike[str]) -> None:
        if not os.fspath(path):
            raise InvalidInput("files is empty text; give a folder, or None")
        self._root = os.fsencode(os.path.abspath(path))
        try:
            self._entries = list_folder(self._root)
        except OSError as error:
            raise _unreadable(error, self._root) from None
        self._list = encode_list(self._entries)

    def __fspath__(self) -> str:
        return os.fsdecode(self._root)

    def pack(self, folder: Path, on_chunk: Callable[[], None] = lambda: None) -> Bundle:
        """Writes the files to that folder as the draft of a bundle."""
        return write_draft(folder, len(self._list), size_of(self._entries), self._chunks(), on_chunk)

    def _chunks(self) -> Iterator[bytes]:
        before = self._stamps()
        whole = len(self._list) - len(self._list) % CHUNK_BYTES
        yield from (self._list[at : at + CHUNK_BYTES] for at in range(0, whole, CHUNK_BYTES))
        parts, room = [self._list[whole:]], whole + CHUNK_BYTES - len(self._list)
        for entry in self._entries:
            for part in _read(os.path.join(self._root, entry.path), entry.size, room) if entry.size else ():
                parts.append(part)
                if not (room := room - len(part)):
                    yield b"".join(parts)
                    parts, room = [], CHUNK_BYTES
        for path, _ in sorted(before.items() ^ self._stamps().items()):
            raise _changed(os.path.join(self._root, path))
        if room < CHUNK_BYTES:
            yield b"".join(parts)

    def _stamps(self) -> dict[bytes, int]:
        """When each file was last written. A folder that something still writes to would be kept torn."""
        try:
            for path in sorted(entry.path for entry in set(self._entries) ^ set(list_folder(self._root))):
                raise _changed(os.path.join(self._root, path))
            files = (entry.path for entry in self._entries if entry.size)
            return {path: os.lstat(os.path.join(self._root, path)).st_mtime_ns for path in files}
        except OSError as error:
            raise _unreadable(error, self._root) from None


def pack_weights(folder: Path, weights: bytes, on_chunk: Callable[[], None] = lambda: None) -> Bundle:
    """Writes the weights to that folder as the draft of a bundle."""
    view = memoryview(weights)
    chunks = (view[at : at + CHUNK_BYTES] for at in range(0, len(view), CHUNK_BYTES))
    return write_draft(folder, 0, len(view), chunks, on_chunk)


class Reader:
    """Gives a bundle's content in order: the weights, or each entry's bytes after those of the entry before."""

    def __init__(self, stream: Stream, bundle: Bundle) -> None:
        head = read_head(stream, bundle)
        self._chunks, self._rest = head.chunks(stream), memoryview(b"")
        try:
            self.entries = decode_list(b"".join(self.take(head.list_bytes)), bundle.size) if bundle.is_folder else []
        except InvalidInput as error:
            raise BundleDamaged(bundle, str(error)) from None

    def take(self, size: int) -> Iterator[memoryview]:
        while size:
            rest = self._rest or memoryview(next(self._chunks))
            part, self._rest = rest[:size], rest[size:]
            size -= len(part)
            yield part


def read_weights(stream: Stream, bundle: Bundle) -> bytes:
    reader = Reader(stream, bundle)
    weights = io.BytesIO(bytes(bundle.size))  # unlike a bytearray, it gives bytes without a copy
    weights.writelines(reader.take(bundle.size))
    return weights.getvalue()


def unpack(stream: Stream, bundle: Bundle, target: Path, *, is_read_only: bool = False) -> None:
    """Fills an empty folder, and syncs nothing. After a failure the caller deletes the folder."""
    reader, root = Reader(stream, bundle), os.fsencode(target)
    mask = 0o555 if is_read_only else 0o777  # for files alone, or neither the folder nor a copy could be deleted
    for entry in reader.entries:
        path = os.path.join(root, entry.path)
        if entry.size is None:
            os.mkdir(path)
        else:
            mode = mask & (0o777 if entry.is_executable else 0o666)
            with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
                file.writelines(reader.take(entry.size))


def _read(path: bytes, size: int, first_bytes: int) -> Iterator[bytes]:
    """In parts that end where chunks do."""
    try:
        with open(os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK), "rb") as file:
            left, most = size, first_bytes
            while left and len(part := file.read(min(left, most)) or b"") == min(left, most):
                left, most = left - len(part), CHUNK_BYTES
                yield part
    except OSError as error:
        raise _unreadable(error, path) from None
    if left:
        raise _changed(path)


def _changed(path: bytes) -> InvalidInput:
    return InvalidInput(f"{shown(path)} changed after evaluate had returned; finish writing the files first")


def _unreadable(error: OSError, path: bytes) -> InvalidInput:
    name = shown(error.filename if isinstance(error.filename, bytes) else path)
    return InvalidInput(f"files must be a folder that can be read once evaluate has returned: {name}: {error.strerror}")
