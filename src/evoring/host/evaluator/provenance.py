"""An evaluation resumes only from checkpoints that were made with the code and data that it has itself.

Each file is entered in the folder before the evaluation reads it, as a kill may come at any time after that.
"""

import functools
import hashlib
import os
from contextlib import suppress

import msgspec

from evoring.host.evaluator.checkpoints import Checkpoints
from evoring.host.evaluator.contents import State, Unwatched, state_of
from evoring.host.evaluator.inputs import LATE_FILES, Inputs, portable_name

PIECES = 16  # of a large file, which would take too long to read whole
PIECE_BYTES = 256 * 1024
_CODE = ""  # in place of a file's name


class Entry(msgspec.Struct, array_like=True, frozen=True):
    name: str
    state: State | None = None  # None: the problem writes it
    digest: str = ""

    def holds(self) -> bool:
        """A copy has another time, as when a job stages its data at each start, so only its contents can tell."""
        now = state_of(self.name)
        return now is None or now == self.state or self.digest == _digest(self.name, now)


def follow(checkpoints: Checkpoints, inputs: Inputs) -> None:
    """Empties a folder that other inputs have made, and enters those of this evaluation from now on."""
    entries = _entries(checkpoints.inputs())
    outputs = {each.name for each in entries if each.state is None} | inputs.outputs()
    code = Entry(_CODE, (0, 0), inputs.hash_of_code)
    if not all(each == code if each.name == _CODE else each.name in outputs or each.holds() for each in entries):
        checkpoints.clear()
        entries.clear()

    def enter(entry: Entry) -> None:
        if entry not in entries:
            entries.add(entry)
            checkpoints.add_input(b"\n" + msgspec.json.encode(entry))

    def note(path: str, state: State | None) -> None:
        if checkpoints.is_open and len(entries) < 2 * LATE_FILES:
            name = portable_name(path)
            enter(Entry(name, state, _digest(name, state)) if state else Entry(name))

    enter(code)
    inputs.follow(note)


def _entries(lines: bytes) -> set[Entry]:
    entries = set()
    for line in lines.splitlines():
        with suppress(msgspec.DecodeError, UnicodeError):  # a kill cut it short, so the file was not read
            entries.add(msgspec.json.decode(line, type=Entry))
    return entries


@functools.lru_cache(2 * LATE_FILES)
def _digest(path: str, state: State) -> str:
    """Empty if the file is no longer in that state."""
    size, found = state[0], hashlib.sha256(str(state[0]).encode())
    with suppress(OSError), open(Unwatched(path), "rb") as file:
        for offset in range(0, size, max(PIECE_BYTES, size // PIECES)):
            found.update(os.pread(file.fileno(), PIECE_BYTES, offset))
    return found.hexdigest()[:16] if state_of(path) == state else ""
