"""Which files the option `data` means, and what each is called."""

import glob
import os
import re
import zlib
from collections.abc import Sequence
from pathlib import Path

from evoring.model.errors import InvalidInput
from evoring.model.search import PITCH_READER

_SUFFIXES = (".csv", ".tsv")
_PACKED_SUFFIXES = (".csv.gz", ".tsv.gz")


def find_logs(entries: str | Sequence[str], reader: int = PITCH_READER, keep_missing: bool = False) -> dict[str, Path]:
    """By name: the path below the folder that all share, so that it is the same wherever a machine keeps them."""
    paths = {
        os.path.abspath(path): path
        for entry in ([entries] if isinstance(entries, str) else entries)
        for path in _expand(Path(entry).expanduser(), reader, keep_missing)
    }
    shared = os.path.commonpath([os.path.dirname(path) for path in paths])
    return {
        os.fsencode(os.path.relpath(path, shared)).decode(errors="backslashreplace"): paths[path]
        for path in sorted(paths)
    }


def name_marks(name: str) -> list[str]:
    """What stands for a flight's log in a record of the split. It counts for two landmarks, which are enough."""
    stem = re.sub(r"(\.[ct]sv)?(\.gz)?(#\d+)?$", "", name, flags=re.IGNORECASE)
    return [f"{zlib.crc32(stem.encode()):x}"] * 2


def passed_over(entries: str | Sequence[str], reader: int) -> list[str]:
    """The compressed logs in these folders that are not read, each with the reason."""
    found = set(find_logs(entries, reader).values())
    folders = (Path(each).expanduser() for each in ([entries] if isinstance(entries, str) else entries))
    packed = (path for folder in folders if folder.is_dir() for path in _files_in(folder, _PACKED_SUFFIXES))
    older = "this run reads no compressed log beside plain ones; fork it with its search file"
    return [
        f"{str(path)!r}: {'it is there uncompressed too' if path.with_suffix('') in found else older}"
        for path in packed
        if path not in found
    ]


def _files_in(folder: Path, suffixes: tuple[str, ...]) -> list[Path]:
    """glob passes over hidden files, such as the ._ twins that macOS leaves on a card."""
    names = (name for name in glob.glob("**", root_dir=folder, recursive=True) if name.lower().endswith(suffixes))
    return [path for name in names if (path := folder / name).is_file()]


def _expand(entry: Path, reader: int, keep_missing: bool) -> list[Path]:
    if entry.is_file():
        return [entry]
    if entry.is_dir():
        plain = set(found := _files_in(entry, _SUFFIXES))
        if reader > 3 or not plain:
            found += [path for path in _files_in(entry, _PACKED_SUFFIXES) if path.with_suffix("") not in plain]
        if not found:
            raise InvalidInput(f"there is no .csv file in {entry.absolute()}")
    else:
        found = [Path(name) for name in glob.glob(str(entry), recursive=True) if os.path.isfile(name)]
        if not found and not keep_missing:
            raise InvalidInput(f"there is no flight log at {entry.absolute()}")
    return found or [entry]
