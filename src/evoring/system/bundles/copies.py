"""Reading a bundle outside a peer, from whichever of its copies has each chunk right."""

import contextlib
import io
import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import TypeVar

from evoring.model.errors import Unsure, cannot_read
from evoring.model.record import Bundle
from evoring.system.bundles.format import CHUNK_BYTES, BundleDamaged, Stream, most_head_bytes, open_any, read_head

T = TypeVar("T")
Copy = Callable[[int, int], bytes]  # gives its file from an offset, up to a count of bytes


class Copies:
    """A stream of the bundle's file, which reads nothing before it is asked to.

    It raises BundleDamaged if every copy is missing or wrong, and Unsure if one that may be right cannot be read.
    """

    def __init__(self, bundle: Bundle, copies: Sequence[Copy]) -> None:
        self.bundle, self._copies = bundle, list(copies)
        self._parts, self._rest = iter(self), b""

    def __iter__(self) -> Iterator[bytes]:
        """The head, and then each chunk."""
        head = self._from_any(0, most_head_bytes(self.bundle), lambda stream: read_head(stream, self.bundle))
        yield head.encoded
        for index, offset in enumerate(head.offsets):
            yield self._from_any(offset, CHUNK_BYTES, partial(head.chunk, index=index))

    def read(self, size: int, /) -> bytes:
        """Reads up to `size` bytes, but stops at the end of the head or of a chunk, as all readers of bundles do."""
        rest = self._rest or (next(self._parts, b"") if size else b"")
        self._rest = rest[size:]
        return rest[:size]

    def from_offset(self, offset: int = 0) -> "Copies":
        stream = Copies(self.bundle, self._copies)
        while passed := len(stream.read(offset)):
            offset -= passed
        return stream

    def exist(self) -> bool:
        with contextlib.suppress(BundleDamaged):
            return bool(next(iter(self)))
        return False

    def _from_any(self, offset: int, size: int, check: Callable[[Stream], T]) -> T:
        unsure: Unsure | None = None
        for _ in range(len(self._copies)):
            try:
                with contextlib.suppress(BundleDamaged):
                    return check(io.BytesIO(self._copies[0](offset, size)))
            except Unsure as error:
                unsure = error
            self._copies.append(self._copies.pop(0))
        raise unsure or BundleDamaged(self.bundle, "no copy in reach is whole")


def on_disks(bundle: Bundle, folders: Iterable[Path]) -> Copies:
    def read(folder: Path, offset: int, size: int) -> bytes:
        try:
            with open_any(folder, bundle.name) or contextlib.nullcontext() as file:
                return os.pread(file.fileno(), size, offset) if file else b""
        except OSError as error:
            raise Unsure(cannot_read(error.filename or folder / bundle.name.hex(), error)) from None

    return Copies(bundle, [partial(read, folder) for folder in folders])
