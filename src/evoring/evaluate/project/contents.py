"""The states and digests of files. A state is cheap to take and holds on one machine; a digest holds on all.

A *listing*, such as `data/*.csv`, stands for a file that holds the names of the files that match it.
The listing `data/*(subfolders)` holds the names of the folders in `data`, and "." for that folder itself.
"""

import fcntl
import functools
import hashlib
import importlib.util
import io
import os
import stat
import time
import tokenize
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress

from evoring.evaluate.watch.audit import Unwatched
from evoring.model.record import FINGERPRINT_BYTES

CACHED_FROM_BYTES = 4_000_000
FOLDER = "/**"  # follows the name of a folder that was listed
GUESSABLE_BYTES = 256
SUBFOLDERS = "/*(subfolders)"  # likewise
NAMES_SHOWN = 5
_PIECE_BYTES = 1 << 20
_CACHES = ".", "__pycache__"
_CLOCK_OF_FILES = 5  # CLOCK_REALTIME_COARSE
_STAND_INS = {0xDC00 + byte: 0x10FE00 + byte for byte in range(128, 256)}  # characters for private use
_BYTES = {stand_in: byte for byte, stand_in in _STAND_INS.items()}

State = tuple[int, int, int]  # a file's size, mtime and ctime. No tool sets the last back
Digests = dict[str, str]  # by a file's name


def file_clock_ns() -> int:
    return time.clock_gettime_ns(_CLOCK_OF_FILES)


def storable(name: str) -> str:
    """A file's name may have bytes that are no UTF-8, which no message or stored file can hold."""
    return name if name.isascii() else name.translate(_STAND_INS)


def on_disk(name: str) -> str:
    return name if name.isascii() else name.translate(_BYTES)


def state_of(path: str) -> State | None:
    with suppress(OSError, ValueError):
        if stat.S_ISREG((found := os.stat(path.removesuffix(FOLDER))).st_mode) or path.endswith(FOLDER):
            return found.st_size, found.st_mtime_ns, found.st_ctime_ns
    return (len(names), zlib.crc32(names), 0) if (names := _listed(path)) else None


def listing_of(path: str) -> str:
    return os.path.join(os.path.dirname(path), "*" + os.path.splitext(path)[1])


def is_listing(name: str) -> bool:
    return name == listing_of(name) or name.endswith(SUBFOLDERS)


def names_in(listing: str) -> list[str]:
    with suppress(OSError), os.scandir(Unwatched(os.path.dirname(listing))) as entries:
        if listing.endswith(SUBFOLDERS):
            return [".", *sorted(each.name for each in entries if each.is_dir() and not each.name.startswith(_CACHES))]
        names = [each.name for each in entries if listing_of(each.path) == listing and each.is_file()]
        return sorted(name for name in names if not name.startswith("."))
    return []


def used_names(listing: str, names: list[str], files: Iterable[str]) -> list[str]:
    """Those of a listing's names that are among the files, or that are folders above one of them."""
    folder = os.path.dirname(listing) + "/"
    used = {".", *(file.removeprefix(folder).partition("/")[0] for file in files if file.startswith(folder))}
    return [name for name in names if storable(name) in used]


def names_digest(names: list[str]) -> str:
    """That of a listing with these names."""
    return hashlib.sha256(os.fsencode("/".join(names))).hexdigest()


def _listed(path: str) -> bytes:
    return os.fsencode("/".join(names_in(path))) if "*" in path else b""


def walk(path: str, skips: Callable[[str], bool], above: tuple[str, ...] = ()) -> Iterator[str]:
    """The path and all that lies under it. Links are followed, unless they lead back to a folder above."""
    yield path
    if os.path.isdir(path):
        above = (*above, os.path.realpath(path) + "/")
        for each in sorted(os.path.join(path, name) for name in os.listdir(Unwatched(path))):
            leads_to = os.path.join(os.path.realpath(each), "") if os.path.islink(each) else None
            if not (skips(each) or (leads_to and any(folder.startswith(leads_to) for folder in above))):
                yield from walk(each, skips, above)


def digest(value: object, size: int = FINGERPRINT_BYTES // 2) -> bytes:
    return hashlib.blake2b(ascii(value).encode(), digest_size=size).digest()


def variable_digest(name: str, value: str | None) -> str:
    """The hash is a slow one, because the value may be a password."""
    return hashlib.scrypt(ascii(value).encode(), salt=os.fsencode(name), n=4096, r=8, p=1, dklen=8).hex()


def private_digest(path: str) -> str:
    """Likewise for a file that is short enough to be guessed."""
    whole = file_digest(path)
    return variable_digest("file", whole) if os.path.getsize(path) <= GUESSABLE_BYTES else whole


def own_cache() -> str:
    return os.path.join(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"), "evoring")


def file_digest(path: str) -> str:
    """SHA-256. The user's cache keeps that of a large file, so that a machine reads it once for all its processes."""
    if (before := state_of(path)) and before[0] >= CACHED_FROM_BYTES and before[2] < file_clock_ns():
        folder = os.path.join(own_cache(), "digests")
        with suppress(OSError):
            os.makedirs(folder, exist_ok=True)
            name = digest((os.path.realpath(path), os.stat(path).st_ino, before), 16).hex()
            with open(Unwatched(os.path.join(folder, name)), "a+", errors="replace") as entry:
                fcntl.flock(entry, fcntl.LOCK_EX)
                entry.seek(0)
                if len(found := entry.read()) != 64:
                    found = _sha256(path)
                    entry.truncate(0)
                    entry.write(found * (state_of(path) == before))
                return found
    return _sha256(path)


def _sha256(path: str) -> str:
    with io.BytesIO(names) if (names := _listed(path)) else open(Unwatched(path), "rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def prefix_digest(path: str, size: int) -> str:
    """What `file_digest` gave when the file had that size, if it has only grown since."""
    found = hashlib.sha256()
    with open(Unwatched(path), "rb") as file:
        for offset in range(0, size, _PIECE_BYTES):
            found.update(file.read(min(_PIECE_BYTES, size - offset)))
    return found.hexdigest()


def held_open() -> set[str]:
    """The real paths of the files that this process has open. Python's `mmap` keeps a descriptor too."""
    paths = set()
    for descriptor in os.listdir(Unwatched("/proc/self/fd")):
        with suppress(OSError):
            paths.add(os.readlink(f"/proc/self/fd/{descriptor}"))
    return paths


def family(process: int) -> Iterator[int]:
    """The process and its descendants."""
    yield process
    with suppress(OSError):
        for thread in os.listdir(f"/proc/{process}/task"):
            with suppress(OSError), open(f"/proc/{process}/task/{thread}/children", "rb", buffering=0) as children:
                for child in children.read().split():
                    yield from family(int(child))


def mapped() -> set[str]:
    """The real paths of the files that this process or one of its programs has mapped."""
    paths = set()
    for process in family(os.getpid()):
        with suppress(OSError), open(f"/proc/{process}/maps", "rb") as maps:
            paths |= {line[line.index(b"/") : -1] for line in maps if b"/" in line}
    return set(map(os.fsdecode, paths))


def held_by_family() -> set[str]:
    """Likewise, with those that are open for reading."""
    paths = mapped()
    for process in family(os.getpid()):
        with suppress(OSError):
            for descriptor in os.listdir(f"/proc/{process}/fd"):
                with suppress(OSError):
                    if os.lstat(link := f"/proc/{process}/fd/{descriptor}").st_mode & stat.S_IRUSR:
                        paths.add(os.readlink(link))
    return paths


def is_an_idle_journal(path: str) -> bool:
    """SQLite keeps two files beside a database while any reader has it open. Only a log with entries is data."""
    if not (path.endswith(("-shm", "-wal")) and os.path.isfile(path[:-4])):
        return False
    return path.endswith("-shm") or not (state_of(path) or (0,))[0]


def is_read_only(path: str) -> bool:
    """Root may write any file, so the mode counts too."""
    return not (os.access(path, os.W_OK) and os.stat(path).st_mode & 0o222)


def source_digest(path: str) -> str:
    """A digest of Python source without its comments and blank lines."""
    with open(Unwatched(path), "rb") as file:
        return _without_comments(file.read())


@functools.lru_cache(maxsize=4096)
def _without_comments(source: bytes) -> str:
    """Python 3.11 takes milliseconds for a file, and a function that imports by name may depend on thousands."""
    lines = source.decode(errors="replace").split("\n")
    with suppress(tokenize.TokenError, SyntaxError, UnicodeError):  # a file that is not Python
        lines = importlib.util.decode_source(source).split("\n")
        for token in tokenize.tokenize(io.BytesIO(source).readline) if b"#" in source else ():
            if token.type == tokenize.COMMENT:
                lines[token.start[0] - 1] = lines[token.start[0] - 1][: token.start[1]]
    return digest([line.rstrip() for line in lines if line.strip()], 8).hex()


def data_digest(path: str) -> str:
    return source_digest(path) if path.endswith(".py") else file_digest(path)


def differing(one: Digests, other: Digests) -> list[str]:
    return sorted(name for name in one | other if one.get(name) != other.get(name))


def some_of(names: list[str]) -> str:
    more = len(names) - NAMES_SHOWN
    return ", ".join(names[:NAMES_SHOWN]) + f" and {more:,} more" * (more > 0)
