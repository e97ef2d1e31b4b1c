"""An evaluation resumes only from checkpoints that were made with the code and data that it has itself.

Each file is entered in the folder before the evaluation reads it, as a kill may come at any time after that.

A file is *unsure* if the problem may write it unseen: it is open for update, or only named. One that has merely grown
is a log. Any other change costs the checkpoints, but only once: at the second the file is taken for an output.
"""

import hashlib
from collections.abc import Callable
from contextlib import suppress

import msgspec

from evoring.evaluate.checkpoints import Checkpoints
from evoring.evaluate.contents import State, digest, opened, state_of
from evoring.evaluate.inputs import LATE_FILES, Inputs, Use, portable_name
from evoring.evaluate.rungs import Stamp

PIECE_BYTES = 1024 * 1024
_CODE = ""  # in place of a file's name


class Entry(msgspec.Struct, array_like=True, frozen=True):
    name: str
    state: State | None = None  # None: the problem writes it
    digest: str = ""
    is_unsure: bool = False  # without a state: it has cost the checkpoints once


class Provenance:
    def __init__(self, inputs: Inputs, is_alive: Callable[[], None]) -> None:
        """`is_alive` is called while a file is read, which is no part of the evaluation's timeout."""
        self._inputs, self._is_alive = inputs, is_alive
        self._digests: dict[tuple[str, bool], tuple[State, int, str]] = {}  # the latest of a file, and of a part of it
        self._stamped: tuple[object, Stamp] = None, ("", "")

    def follow(self, checkpoints: Checkpoints) -> None:
        """Empties a folder that other inputs have made, and enters those of this evaluation from now on."""
        entries, code = _entries(checkpoints.inputs()), Entry(_CODE, (0, 0), self._inputs.hash_of_code)
        marks = {each for each in entries if each.state is None}
        outputs = {each.name for each in marks if not each.is_unsure} | self._inputs.outputs()
        outputs |= self._inputs.partly_read()
        changed = {each for each in entries - marks - {code} if each.name not in outputs and not self._holds(each)}
        suspects = {each for each in marks if each.is_unsure}
        if any(not each.is_unsure or _mark(each) not in suspects for each in changed):
            checkpoints.clear()
            entries.clear()

        def enter(entry: Entry) -> None:
            if entry not in entries:
                entries.add(entry)
                checkpoints.add_input(b"\n" + msgspec.json.encode(entry))

        def note(use: Use) -> None:
            if checkpoints.is_open and len(entries) < 2 * LATE_FILES:
                enter(self._entry(use))

        for entry in (code, *suspects, *(_mark(each) for each in changed if each.is_unsure)):
            enter(entry)
        self._inputs.follow(note)

    def stamp(self) -> Stamp:
        """Of the code, and of the data that this worker has read."""
        if (mark := self._inputs.mark()) != self._stamped[0]:
            self._stamped = mark, self._new_stamp()
        return self._stamped[1]

    def _new_stamp(self) -> Stamp:
        uses = self._inputs.uses()
        written = {use.path for use in uses if use.state is None}
        read = sorted({(each.name, each.digest) for each in (self._entry(u) for u in uses if u.path not in written)})
        return digest(sorted({name for name, _ in read})).hex(), digest((self._inputs.hash_of_code, read)).hex()

    def _entry(self, use: Use) -> Entry:
        name, state = portable_name(use.path), use.state
        return Entry(name, state, self._digest(name, state, state[0]), use.is_unsure) if state else Entry(name)

    def _holds(self, entry: Entry) -> bool:
        """A copy has another time, as when a job stages its data at each start, so only its contents can tell."""
        if entry.name == _CODE or entry.state is None:
            return False
        if (now := state_of(entry.name)) is None or now == entry.state:
            return True
        size = entry.state[0] if entry.is_unsure else now[0]
        return bool(entry.digest) and entry.digest == self._digest(entry.name, now, size)

    def _digest(self, name: str, state: State, size: int) -> str:
        """Of its first bytes. Empty if the file is no longer in that state."""
        if (known := self._digests.get(key := (name, size == state[0]))) and known[:2] == (state, size):
            return known[2]
        if state_of(name) != state:
            return ""
        found = hashlib.sha256()
        with suppress(OSError), opened(name) as file:
            for offset in range(0, size, PIECE_BYTES):
                found.update(file.read(min(PIECE_BYTES, size - offset)))
                self._is_alive()
        self._digests[key] = state, size, found.hexdigest()[:16] if state_of(name) == state else ""
        return self._digests[key][2]


def _mark(entry: Entry) -> Entry:
    return Entry(entry.name, is_unsure=True)


def _entries(lines: bytes) -> set[Entry]:
    entries = set()
    for line in lines.splitlines():
        with suppress(msgspec.DecodeError, UnicodeError):  # a kill cut it short, so the file was not read
            entries.add(msgspec.json.decode(line, type=Entry))
    return entries
