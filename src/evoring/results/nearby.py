"""The files in a problem's folder that an evaluation may read under a name that it builds, for a fork to compare.

However a name is built, its end is nearly always written out, as in `f"set_{name}.csv"`. So those are the files that
end as one of the problem's strings does. Most may be nothing to the problem, so only an edit of one counts.
"""

import os
import re
import time
from collections.abc import Container, Iterable, Iterator
from contextlib import suppress

from evoring.host.evaluator.contents import file_digest, state_of
from evoring.host.evaluator.hashing import Digests
from evoring.host.evaluator.inputs import LATE_FILES
from evoring.host.evaluator.watched import LOGS

WITHIN_S = 2.0
MOST_BYTES = 10**9
DIGITS = 16
_ENDING = re.compile(r"""(?:%(?:\(\w+\))?[\d.]*\w|\$\w+)?([\w-]{0,32}\.[a-zA-Z]\w{0,15})["']""")  # after any "%s"
_NOT_THE_USERS = ("pyvenv.cfg", "conda-meta", "export.json", "peer.db")  # each marks its folder


def nearby_files(home: str, texts: Iterable[str], known: Container[str]) -> Digests:
    """The nearest first, as many as can be read in a moment."""
    endings = {each for text in texts for each in _ENDING.findall(text) if not each.endswith((".py", *LOGS))}
    found: Digests = {}
    deadline, wanted = time.monotonic() + WITHIN_S, tuple(endings)
    for path in _by_depth(home) if wanted else ():
        if len(found) >= LATE_FILES or time.monotonic() > deadline:
            break
        is_wanted = path.endswith(wanted) and (name := os.path.relpath(path, home)) not in known
        if is_wanted and name.isprintable() and (digest := _digest(path)):
            found[name] = digest
    return found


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
