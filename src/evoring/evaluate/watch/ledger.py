"""What a machine's evaluators have learnt of one snapshot's files in one folder. It lies in the user's cache.

    files/NAME   a `Note` on that file of the project
    grown/NAME   how that file was last left, if it begins as the snapshot's does
    MARK         one of the marks below, with some words

Losing it can cost a repeat, or hold the run until a file that the problem writes is declared. So a peer keeps `WHOLE`
and `PRODUCTS`, which cannot be learnt again, in a second ledger beside the stored snapshot.
"""

import enum
import os
from contextlib import suppress

import msgspec

from evoring.evaluate.project.contents import State
from evoring.evaluate.watch.audit import Unwatched

MOST_NAMES = 1000
WHOLE = "whole"  # the folder has once held the whole snapshot, and so is the project itself
TURNS, LOADS_IN_TURN = "turns", "loads-in-turn"  # evaluations, or loads, write these files in the project
GLANCE = "glance"  # those turns are only for logs that something has read, which may have been the user
SCRATCH = "scratch"  # the names of files through which evaluation after evaluation passes its data
STALE = "stale"  # the structures that were repeated for an unseen read of such a file, with the number of each repeat
PRODUCTS = "products"  # the names of undeclared files that the problem was seen to write
LOGS = "logs"  # the names of files to which an evaluation has appended through Python, while nothing read them
SHELL_LOGS = "shell-logs"  # likewise, files of the snapshot to which a shell has sent its output
USUAL = "usual"  # a slash, and the names of the snapshot's files that every evaluation so far may have read
SCORED = "scored"  # an evaluation has counted
SOUGHT = "sought"  # the names of files that a call has looked for, and done without. With a slash: a command named it
UNTRIED = "untried"  # no evaluation has shown yet whether they write, so the first runs alone if it can
WARNED = "warned"  # a slow evaluation has met a change, and is made again beside the others: the time of that
READS_CODE = "reads-code"  # whether the last evaluation read Python files unseen, as `python -I` does
QUIET = "quiet"  # a slow evaluation has ended with no change in the project


class Role(enum.IntEnum):
    UNKNOWN = 0
    INPUT = 1  # the problem reads it as the snapshot has it
    SUSPECT = 2  # it was once written during a call, perhaps by the user
    OWN = 3  # the problem writes it. `startup.sitecustomize` knows this number


class Note(msgspec.Struct, array_like=True):
    role: Role = Role.UNKNOWN
    state: State | None = None  # the last that was judged
    is_sound: bool = False  # in that state it is as in the snapshot, or as a load has written it
    strikes: int = 0  # calls in a row during which it was read in that state although it is not sound
    struck_ns: int = 0


class Ledger:
    def __init__(self, folder: str) -> None:
        self._folder = folder

    def note_on(self, name: str) -> Note:
        with suppress(msgspec.DecodeError):
            return msgspec.json.decode(self.read(f"files/{name}"), type=Note)
        return Note()

    def keep(self, name: str, note: Note) -> None:
        self.write(f"files/{name}", msgspec.json.encode(note).decode())

    def names(self, mark: str) -> set[str]:
        return set(self.read(mark).split("\0")) - {""}

    def add_names(self, mark: str, names: set[str]) -> None:
        if not names <= (known := self.names(mark)):
            self.write(mark, "\0".join([*names, *known - names][:MOST_NAMES]))

    def read(self, mark: str) -> str:
        """Empty if there is none."""
        with suppress(OSError), open(Unwatched(f"{self._folder}/{mark}"), "rb", buffering=0) as file:
            return os.fsdecode(file.read())
        return ""

    def write(self, mark: str, words: str) -> None:
        path, draft = Unwatched(f"{self._folder}/{mark}"), Unwatched(f"{self._folder}/draft-{os.urandom(6).hex()}")
        with suppress(OSError):
            os.makedirs(os.path.dirname(path), 0o700, exist_ok=True)
            try:
                with open(draft, "wb") as file:
                    file.write(os.fsencode(words))
                os.replace(draft, path)
            except OSError:
                os.unlink(draft)

    def remove(self, mark: str) -> None:
        with suppress(OSError):
            os.unlink(Unwatched(f"{self._folder}/{mark}"))
