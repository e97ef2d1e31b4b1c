"""The files in a problem's folder that an evaluation may read under a name that it builds, for a fork to compare.

However a name is built, its end is nearly always written out, as in `f"set_{name}.csv"`. So those are the files that
end as one of the problem's strings does. Most may be nothing to the problem, so only an edit of one counts.
A path that has every word of such a built name is likely data. It counts too if it comes or goes, or ends like a log.
"""

import os
import re
import time
from collections.abc import Container, Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple

from evoring.evaluate.contents import file_digest, state_of
from evoring.evaluate.hashing import Digests
from evoring.evaluate.inputs import LATE_FILES
from evoring.evaluate.watched import LOGS
from evoring.host.folder import LAUNCHER_LOCK

WITHIN_S = 2.0
MOST_BYTES = 10**9
DIGITS = 16
_BLANK = r"""\{(?!["'])[^{}\n]{0,99}\}|%(?:\(\w+\))?[\d.]*\w|\$\w+"""  # "{name}", "%s" or "$name"
_ENDING = re.compile(rf"""(?:{_BLANK})?([\w-]{{0,32}}\.[a-zA-Z]\w{{0,15}})["']""")
_NAME = re.compile(rf"""((?:{_BLANK}|[\w./-])++)(["']?)""")
_NOT_THE_USERS = ("pyvenv.cfg", "conda-meta", "export.json", "peer.db", LAUNCHER_LOCK)  # each marks its folder


class Nearby(NamedTuple):
    files: Digests
    likely: list[str]  # of those
    is_all: bool


def nearby_files(home: str, texts: Sequence[str], known: Container[str]) -> Nearby:
    """The nearest first, as many as can be read in a moment."""
    endings = tuple({each for text in texts for each in _ENDING.findall(text) if not each.endswith(".py")})
    built = {each for text in texts for each in _built_names(text)}
    found: Digests = {}
    likely: list[str] = []
    deadline = time.monotonic() + WITHIN_S
    for path in _by_depth(home) if endings else ():
        if len(found) > LATE_FILES or time.monotonic() > deadline:
            return Nearby({}, [], is_all=False)
        if not path.endswith(endings) or (name := os.path.relpath(path, home)) in known or not name.isprintable():
            continue
        is_likely = any(path.endswith(ending) and all(word in path for word in words) for words, ending in built)
        if (state := state_of(path)) and (is_likely or not path.endswith(LOGS)):
            if state[0] > MOST_BYTES:
                return Nearby({}, [], is_all=False)
            found[name] = _digest(path)
            likely += [name] * is_likely
    return Nearby(found, likely, is_all=True)


def _built_names(text: str) -> Iterator[tuple[tuple[str, ...], str]]:
    """The words and the ending of each name that has a blank, or is no more than an ending."""
    for name, quote in _NAME.findall(text):
        if quote and (match := _ENDING.search(name + quote)) and (name.rfind(".") == 0 or re.search(_BLANK, name)):
            yield tuple(re.findall(r"\w+", re.sub(_BLANK, " ", name))), match[1]


def is_any_edited(home: str, files: Digests) -> bool:
    paths = {os.path.join(home, name): digest for name, digest in files.items()}
    return any(os.path.exists(path) and _digest(path) != digest for path, digest in paths.items())


def _by_depth(home: str) -> Iterator[str]:
    folders, seen = [home], {os.path.realpath(home)}
    for folder in folders:
        with suppress(OSError):
            names = sorted(os.listdir(folder))
            is_the_users = folder == home or set(names).isdisjoint(_NOT_THE_USERS)
            for name in names if is_the_users else ():
                yield (path := os.path.join(folder, name))
                if not name.startswith((".", "__")) and os.path.isdir(path) and os.path.realpath(path) not in seen:
                    seen.add(os.path.realpath(path))
                    folders.append(path)


def _digest(path: str) -> str:
    """Empty if it is no file, or cannot be read in a moment."""
    with suppress(OSError):
        if (state := state_of(path)) and state[0] <= MOST_BYTES:
            return file_digest(path).hex()[:DIGITS]
    return ""
