"""Digests of a problem's files that are the same on every machine, and the files that its source names.

A *listing*, such as `data/*.csv`, stands for a file that holds the names of those files.
"""

import hashlib
import importlib.util
import io
import os
import re
import stat
import tokenize
import zlib
from collections.abc import Iterable, Iterator
from contextlib import suppress

from evoring.model.record import FINGERPRINT_BYTES

FILE_CLOCK_S = 0.01  # by which the times of files lag
_QUOTED = re.compile(rb"""["']([\w./-]+)["']""")

State = tuple[int, int]  # of a file: its size and time


class Unwatched(str):
    """A path that evoring opens, and not the problem."""

    __slots__ = ()


def state_of(path: str) -> State | None:
    with suppress(OSError):
        if stat.S_ISREG((found := os.stat(path)).st_mode):
            return found.st_size, found.st_mtime_ns
    return (len(names), -zlib.crc32(names)) if (names := _listed(path)) else None


def listing_of(path: str) -> str:
    return os.path.join(os.path.dirname(path), "*" + os.path.splitext(path)[1])


def opened(path: str) -> io.BufferedIOBase:
    return io.BytesIO(names) if (names := _listed(path)) else open(Unwatched(path), "rb")


def files_in(listing: str) -> list[str]:
    folder, suffix = os.path.dirname(listing), os.path.splitext(listing)[1]
    with suppress(OSError), os.scandir(Unwatched(folder)) as entries:
        alike = (each for each in entries if os.path.splitext(each.name)[1] == suffix)
        return [each.path for each in alike if each.is_file() and not each.name.startswith(".")]
    return []


def _listed(path: str) -> bytes:
    is_listing = "*" in path and path == listing_of(path)
    return os.fsencode("/".join(sorted(map(os.path.basename, files_in(path))))) if is_listing else b""


def digest(value: object, size: int = FINGERPRINT_BYTES // 2) -> bytes:
    return hashlib.blake2b(ascii(value).encode(), digest_size=size).digest()


def source_digest(source: bytes) -> bytes:
    return digest(_without_comments(source), 8)


def file_digest(path: str) -> bytes:
    with opened(path) as file:
        return source_digest(file.read()) if path.endswith(".py") else hashlib.file_digest(file, "sha256").digest()


def read(path: str) -> bytes:
    with suppress(OSError), open(Unwatched(path), "rb") as file:
        return file.read()
    return b""


def quoted_files(text: bytes) -> Iterator[str]:
    return existing(name.decode() for name in _QUOTED.findall(text))


def quoted_folders(text: bytes) -> Iterator[str]:
    names = (name.decode() for name in dict.fromkeys(_QUOTED.findall(text)) if name.strip(b"./"))
    return map(os.path.abspath, filter(os.path.isdir, names))


def existing(names: Iterable[str]) -> Iterator[str]:
    return map(os.path.abspath, filter(os.path.isfile, dict.fromkeys(names)))


def _without_comments(source: bytes) -> list[str]:
    lines = source.decode(errors="replace").split("\n")
    with suppress(tokenize.TokenError, SyntaxError, UnicodeError):  # a file that is not Python
        lines = importlib.util.decode_source(source).split("\n")
        for token in tokenize.tokenize(io.BytesIO(source).readline):
            if token.type == tokenize.COMMENT:
                lines[token.start[0] - 1] = lines[token.start[0] - 1][: token.start[1]]
    return [line.rstrip() for line in lines if line.strip()]
