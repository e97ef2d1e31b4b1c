"""The list of a folder's files. One check serves a user's folder and a list that was stored or sent."""

import os
import stat
from collections.abc import Iterable, Iterator

import msgspec

from evoring.model import limits
from evoring.model.errors import InvalidInput

NAME_BYTES = 255
PATH_BYTES = 1024


class Entry(msgspec.Struct, array_like=True, frozen=True, gc=False):
    path: bytes  # relative. A file's name need not be text
    size: int | None  # None for a folder
    is_executable: bool = False


def list_folder(folder: bytes) -> list[Entry]:
    """Raises InvalidInput or OSError."""
    return _checked(_walk(folder))


def encode_list(entries: list[Entry]) -> bytes:
    if len(encoded := msgspec.msgpack.encode(entries)) > limits.LIST_BYTES:
        raise InvalidInput(f"the files' names take more than the limit of {limits.LIST_BYTES:,} bytes")
    return encoded


def decode_list(encoded: bytes, size: int) -> list[Entry]:
    """Raises InvalidInput."""
    try:
        entries = _checked(msgspec.msgpack.decode(encoded, type=list[Entry]))
    except (msgspec.DecodeError, RecursionError) as error:
        raise InvalidInput(f"the list of files is malformed: {error}") from None
    if size_of(entries) != size:
        raise InvalidInput("the files' sizes do not add up")
    return entries


def size_of(entries: Iterable[Entry]) -> int:
    return sum(entry.size or 0 for entry in entries)


def shown(path: bytes) -> str:
    return repr(os.fsdecode(path)[-200:])


def _walk(root: bytes) -> Iterator[Entry]:
    folders = [b""]
    for folder in folders:
        for name in sorted(os.listdir(os.path.join(root, folder))):
            path = os.path.join(folder, name)
            status = os.lstat(os.path.join(root, path))
            if stat.S_ISDIR(status.st_mode):
                folders.append(path)
                yield Entry(path, None)
            elif stat.S_ISREG(status.st_mode):
                yield Entry(path, status.st_size, bool(status.st_mode & stat.S_IXUSR))
            else:
                kind = "a symbolic link" if stat.S_ISLNK(status.st_mode) else "a device, a pipe or a socket"
                raise InvalidInput(f"files may hold only plain files and folders, and {shown(path)} is {kind}")


def _checked(entries: Iterable[Entry]) -> list[Entry]:
    """Each entry is a new, plain name in a folder that came before it, so none can lead outside."""
    found, folders, size = dict[bytes, Entry](), {b""}, 0
    for entry in entries:
        folder, slash, name = entry.path.rpartition(b"/")
        if folder + slash not in folders or name in (b"", b".", b"..") or b"\0" in name:
            raise InvalidInput(f"{shown(entry.path)} is no name inside the folder of files")
        if len(name) > NAME_BYTES or len(entry.path) > PATH_BYTES:
            raise InvalidInput(
                f"{shown(entry.path)} is past the limit of {PATH_BYTES} bytes for a path or {NAME_BYTES} for a name"
            )
        if found.setdefault(entry.path, entry) is not entry or (entry.size or 0) < 0:
            raise InvalidInput(f"{shown(entry.path)} is listed twice, or with a negative size")
        if len(found) > limits.FILES:
            raise InvalidInput(f"there are more files and folders than the limit of {limits.FILES:,}")
        if entry.size is None:
            folders.add(entry.path + b"/")
        elif (size := size + entry.size) > limits.FILES_BYTES:
            raise InvalidInput(f"the files take more than the limit of {limits.FILES_BYTES:,} bytes")
    return list(found.values())
