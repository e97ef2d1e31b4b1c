"""Which files the option `data` means, and what each is called."""

import glob
import os
import re
import zlib
from collections.abc import Sequence
from pathlib import Path

from evoring.model.errors import InvalidInput

_SUFFIXES = (".csv", ".tsv")
_PACKED_SUFFIXES = (".csv.gz", ".tsv.gz")


def find_logs(entries: str | Sequence[str], keep_missing: bool = False) -> dict[str, Path]:
    """By name: the path below the folder that all share, so that it is the same wherever a machine keeps them."""
    paths = {
        os.path.abspath(path): path
        for entry in ([entries] if isinstance(entries, str) else entries)
        for path in _expand(Path(entry).expanduser(), keep_missing)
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


def _expand(entry: Path, keep_missing: bool) -> list[Path]:
    if entry.is_file():
        return [entry]
    if entry.is_dir():
        # glob passes over hidden files, such as the ._ twins that macOS leaves on a card
        inside = [path for name in glob.glob("**", root_dir=entry, recursive=True) if (path := entry / name).is_file()]
        found = [path for path in inside if path.suffix.lower() in _SUFFIXES]
        # Beside plain logs they may be copies, and would change the flights of a run that is under way.
        found = found or [path for path in inside if path.name.lower().endswith(_PACKED_SUFFIXES)]
        if not found:
            raise InvalidInput(f"there is no .csv file in {entry.absolute()}")
    else:
        found = [Path(name) for name in glob.glob(str(entry), recursive=True) if os.path.isfile(name)]
        if not found and not keep_missing:
            raise InvalidInput(f"there is no flight log at {entry.absolute()}")
    return found or [entry]
