"""The files and variables that a search by `minimize` has read, which a later call must find unchanged.

Its peers note their digests as they do in any run (`evaluate.hashing`), and the search's folder keeps them. An output
has no digest. Nor has a file that Python only names, such as a database, since the function may write it unseen.
A file that the function has failed to find is noted too, since a default then stood in for it.
"""

import itertools
import os
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from evoring.evaluate.checks.hashing import comparable
from evoring.evaluate.checks.memory import recall
from evoring.evaluate.checks.state import Passes
from evoring.evaluate.project import contents
from evoring.evaluate.project.contents import SUBFOLDERS, Digests, is_listing, state_of
from evoring.evaluate.protocol import MISSING, OUTPUT, PASSING, UNSURE

MAY_GO = "?"  # follows the digest of a file that need not be there at the next call


def with_noted(known: Digests, peers: list[Path]) -> Digests:
    for noted in (recall(folder, Passes).files for folder in peers):
        known = noted | known | {name: OUTPUT for name in noted if noted[name] == OUTPUT}
    return known


def without_passing_files(known: Digests, before: Digests, began_ns: int) -> Digests:
    """At the end of a call. A file that came during it may be the function's own, and so it may go."""
    states = {name: state_of(_path(name)) for name in comparable(known)}
    came = [name for name, state in states.items() if state and state[2] >= began_ns and name not in before]
    went = [name for name, state in states.items() if not state and (PASSING + name in known or is_listing(name))]
    made = (name for name in _missed(known) if os.path.isfile(_path(name)))
    return known | {name: known[name] + MAY_GO for name in came} | dict.fromkeys((*went, *made), OUTPUT)


def with_present_listings(known: Digests) -> Digests:
    """Brings the digests of folders' listings up to date.

    That is safe at the end of a search, whose peers have found that no evaluation has read another list of files.
    """
    names = {name: contents.names_in(_path(name)) for name in comparable(known) if is_listing(name)}
    return known | {name: contents.names_digest(each) for name, each in names.items() if each}


def _missed(known: Digests) -> list[str]:
    """The files that the function has looked for, and has never found or written."""
    return [name for each in known if (name := each.removeprefix(MISSING)) not in known]


def changed(known: Digests, home: str) -> list[str]:
    """Describes each input that has changed.

    A file that has not moved with the project is looked for from the project's earlier `home`.
    """
    found = [f"the file {os.path.abspath(name)}" for name in _missed(known) if os.path.isfile(_path(name))]
    for name, digest in comparable(known).items():
        if name.endswith(SUBFOLDERS):  # only an evaluation shows whether a new one is read
            continue
        places = list(filter(state_of, (_path(name), _path(os.path.join(home, name)))))
        if not (_holds(places[0], digest.rstrip(MAY_GO)) if places else digest.endswith(MAY_GO)):
            found.append(f"the file {os.path.abspath(name)}")
    for name in (each[1:] for each in known if each.startswith("$")):
        if contents.variable_digest(name, os.environ.get(name)) != known[f"${name}"]:
            found.append(f"the variable {name}")
    return found


def in_new_subfolders(known: Digests, outputs: Iterable[str]) -> Iterator[str]:
    """From each that has come to a listed folder, a file with the extension of one that was read below that folder."""
    declared, read = tuple(os.path.abspath(each) + "/" for each in outputs), comparable(known)
    for name in (each for each in read if each.endswith(SUBFOLDERS)):
        if _holds(listing := _path(name), read[name].rstrip(MAY_GO)):
            continue
        files = [each for each in read if each.startswith(os.path.dirname(name) + "/") and "*" not in each]
        names, kinds = contents.names_in(listing), {Path(each).suffix for each in files}
        for new in sorted({*names}.difference(contents.used_names(name, names, files))):
            found = (each for each in Path(listing).with_name(new).rglob("*") if os.path.isfile(each))
            data = (each for each in found if each.suffix in kinds and not f"{each}/".startswith(declared))
            yield from map(contents.storable, map(os.path.relpath, itertools.islice(data, 1)))


def is_any_unsure_touched(known: Digests, since_ns: int) -> bool:
    states = (state_of(_path(name)) for name in known if known[name] == UNSURE)
    return any(not state or not 0 < state[2] <= since_ns for state in states)


def time_of(path: Path) -> int:
    return path.stat().st_mtime_ns if path.exists() else 0


def _holds(name: str, digest: str) -> bool:
    with suppress(OSError):
        return contents.data_digest(os.path.abspath(name)) == digest
    return False


def _path(name: str) -> str:
    return os.path.abspath(contents.on_disk(name))
