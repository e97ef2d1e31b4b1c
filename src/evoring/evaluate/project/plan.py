"""What a worker knows of the run's snapshot. It reads that from a nameless file, which its `Workspace` holds open."""

import os
from fnmatch import fnmatchcase
from pathlib import Path

import msgspec

from evoring.evaluate.project.contents import Digests

VARIABLE = "EVORING_WORKSPACE"  # the path of that file
ADDED = ".evoring-"  # so begin the names of a snapshot's files that are not the project's


class Layout(msgspec.Struct, frozen=True):
    """What an isolated copy holds beside the snapshot's files."""

    homes: tuple[bytes, ...]  # the paths of the real project, if this machine has it
    inputs: tuple[str, ...]  # the declared ones that lie in the project
    links: dict[str, bytes]  # the user's own, and where each leads
    lies_apart: bool = False  # from the project, in a peer's folder, so `..` is not the user's folder


class Plan(msgspec.Struct, frozen=True):
    """Paths are bytes, since they need not be valid Unicode."""

    snapshot: str = ""
    inputs: Digests = {}  # the declared ones
    project: bytes = b""  # the real path of the folder in which the problem works. Empty: it has no snapshot of one
    store: bytes = b""  # the folder of the snapshot's copies
    ledger: bytes = b""
    files: Digests = {}  # the snapshot's entries, without folders
    left_out: tuple[str, ...] = ()  # names and patterns
    lasting_ledger: bytes = b""  # for what must outlast the cache
    copies: Layout | None = None  # of an isolated run. `ledger` then has their records, and `files` has folders
    private: Digests = {}  # pinned like `files`, though the store lacks them
    program_mark: bytes = b""  # if the first program holds the run: the file that tells of one; see `watch.starts`
    withheld: tuple[str, ...] = ()  # this and the next are the snapshot's
    times: dict[str, int] = {}

    def leaves_out(self, name: str) -> bool:
        if name == ".":
            return False
        spellings = (each for path in (Path(name), *Path(name).parents[:-1]) for each in (str(path), path.name))
        return any(each == pattern or fnmatchcase(each, pattern) for each in spellings for pattern in self.left_out)


def given_plan() -> Plan:
    path = os.environ.get(VARIABLE)
    return msgspec.msgpack.decode(Path(path).read_bytes(), type=Plan) if path else Plan()
