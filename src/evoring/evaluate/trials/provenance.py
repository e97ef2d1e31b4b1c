"""An evaluation resumes only from checkpoints that were made with the code and data that it has itself.

The snapshot's name, and each file that lies outside it, are entered in the checkpoints' folder. Each state of a file is
entered before the evaluation reads it, as a kill may come at any time after that.

A file is *unsure* if the problem may write it unseen: it is open for update, or only named. It is taken for data,
unless it has changed while the evaluation ran. Then one that has merely grown is a log. Any other change costs the
checkpoints, but only once, or an evaluation that rewrites it might never end. It costs nothing if `sightings` show that
a program has written it anew.
"""

import os
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress

import msgspec

from evoring.evaluate.project.contents import Digests, digest
from evoring.evaluate.protocol import UNSURE
from evoring.evaluate.trials.checkpoints import Checkpoints
from evoring.evaluate.trials.sightings import Evaluation, Sightings
from evoring.evaluate.watch.audit import Unwatched
from evoring.evaluate.watch.inputs import Inputs

ALIVE_EVERY_S = 0.1
WATCH_EVERY_S, LAST_MOMENTS_NS = 0.5, 5 * 10**9
_CODE = ""  # in place of a file's name
_SNAPSHOT = "\0"  # likewise
_EDITED = "edited"  # in place of its name, once the evaluation has read a file that differs from it


class Entry(msgspec.Struct, array_like=True, frozen=True):
    name: str
    state: tuple[int, ...] | None = None  # it begins with the size of an unsure file
    digest: str = ""  # empty: the problem writes the file
    is_unsure: bool = False  # without a digest: it has cost the checkpoints once


_UNSEEN_READ = Entry("\0unseen")  # of a file in a listed folder, which has no entry


class Provenance:
    def __init__(self, inputs: Inputs, is_alive: Callable[[], None]) -> None:
        """`is_alive` is called while a file is read, which is no part of the timeout."""
        self._inputs, self._is_alive = inputs, is_alive
        self.has_read_an_edit = False  # this evaluation, of a file of the snapshot
        self._read: dict[str, tuple[object, Entry]] = {}  # the latest state of each input, and its entry
        self._sightings = Sightings(inputs)

    def look(self) -> None:
        """A report calls it, after the step has been saved."""
        self._inputs.look()
        if self._inputs.project:
            self._inputs.project.look()

    def follow(self, checkpoints: Checkpoints) -> None:
        """Empties a folder of other or unknown inputs, and enters those of this evaluation from now on."""
        inputs, entries = self._inputs, set(_entries(checkpoints.inputs()))
        marks = {each for each in entries if each.digest in ("", UNSURE)}
        outputs = inputs.outputs | {each.name for each in marks if not each.is_unsure}
        suspects = {each for each in marks if each.is_unsure}
        busy = self._busy(checkpoints, {each.name for each in entries if each.is_unsure})
        read = None if _UNSEEN_READ in entries else [each.name for each in entries - marks if each.name not in outputs]
        changed = {each for each in entries - marks if each.name not in outputs and not self._holds(each, busy, read)}
        unentered = inputs.changed_reads(str(checkpoints.reads)) - outputs - {each.name for each in entries}
        is_recorded = any(each.name == (_SNAPSHOT if inputs.snapshot else _CODE) for each in entries)
        is_unknown = not is_recorded and any(checkpoints.files.iterdir())
        excused = {each for each in changed if each.is_unsure and each.name in busy and _mark(each) in suspects}
        if is_unknown or unentered or changed - excused:
            checkpoints.clear()
            entries.clear()

        watched: dict[str, object] = {}  # the unsure files, as this evaluation first met them

        def enter(entry: Entry) -> None:
            if entry not in entries:
                entries.add(entry)
                checkpoints.add_input(b"\n" + msgspec.json.encode(entry))

        def note(name: str) -> None:
            if checkpoints.is_open:
                enter(entry := self._as_read(name))
                if entry.is_unsure and name not in watched:
                    watched[name] = inputs.states.get(name)
                    if len(watched) == 1:
                        _show_life(checkpoints, [])
                        threading.Thread(target=self._watch, args=(checkpoints, watched), daemon=True).start()

        def note_edit() -> None:
            self.has_read_an_edit = True
            enter(Entry(_SNAPSHOT, None, _EDITED))

        inputs.keep_reads_in(str(checkpoints.reads))
        inputs.has_had_checkpoints = True
        inputs.on_read, inputs.has_checkpoints = note, lambda: checkpoints.is_open
        for entry in (*suspects, *(_mark(each) for each in changed if each.is_unsure)):
            enter(entry)
        for name in (_CODE, _SNAPSHOT, *inputs.states):
            note(name)
        self._sightings.follow(
            Evaluation(checkpoints, watched, lambda name: enter(_mark(Entry(name))), lambda: enter(_UNSEEN_READ))
        )
        if inputs.project:
            inputs.project.on_edit = note_edit
            inputs.project.look()

    def digests(self) -> Digests:
        """Of the code, and of the data that this worker has read."""
        return {name: self._as_read(name).digest for name in (_CODE, *self._inputs.states)}

    def _watch(self, checkpoints: Checkpoints, watched: dict[str, object]) -> None:
        told: set[str] = set()
        while checkpoints.is_open:
            changed = {name for name, first in watched.copy().items() if self._inputs.state_now(name) != first}
            _show_life(checkpoints, changed - told)
            told |= changed
            time.sleep(WATCH_EVERY_S)

    def _busy(self, checkpoints: Checkpoints, unsure: set[str]) -> set[str]:
        """Those that have changed while an earlier run of the evaluation lasted. All, if it has left no record."""
        with suppress(FileNotFoundError), open(Unwatched(checkpoints.alive), "rb") as alive:
            ended_ns = os.fstat(alive.fileno()).st_mtime_ns + LAST_MOMENTS_NS
            later = {name for name in unsure if (now := self._inputs.state_now(name)) and max(now[1:]) > ended_ns}
            return unsure - later.difference(os.fsdecode(alive.read()).split("\0"))
        return unsure

    def _holds(self, entry: Entry, busy: set[str], read: list[str] | None) -> bool:
        if self._inputs.is_outdated(entry.name):
            return False
        is_of_this_snapshot = entry == Entry(_SNAPSHOT, None, self._inputs.snapshot)
        if is_of_this_snapshot or self._entry(entry.name).digest in (entry.digest, "", UNSURE):
            return True
        with repeating(self._is_alive):
            size = entry.state[0] if entry.is_unsure and entry.name in busy and entry.state else None
            return self._inputs.has_only_grown(entry.name, size, entry.digest, read)

    def _as_read(self, name: str) -> Entry:
        if name in self._inputs.outputs:
            return Entry(name)
        if name not in self._read or self._read[name][0] is not self._inputs.states.get(name):
            self._read[name] = self._inputs.states.get(name), self._entry(name)
        return self._read[name][1]

    def _entry(self, name: str) -> Entry:
        if name == _SNAPSHOT:
            return Entry(name, None, self._inputs.basis)
        if name == _CODE:
            return Entry(name, None, digest(sorted(map(bytes.fromhex, self._inputs.sources.values())), 8).hex())
        with repeating(self._is_alive):
            size, found = self._inputs.sized_digest(name)
        return Entry(name, None, found[:16]) if size is None else Entry(name, (size,), found[:16], is_unsure=True)


def _show_life(checkpoints: Checkpoints, changed: Iterable[str]) -> None:
    with suppress(OSError), open(Unwatched(checkpoints.alive), "ab", buffering=0) as alive:
        alive.write(b"".join(os.fsencode(f"{name}\0") for name in changed))
        os.utime(alive.fileno())


def _mark(entry: Entry) -> Entry:
    return Entry(entry.name, is_unsure=True)


@contextmanager
def repeating(call: Callable[[], None]) -> Iterator[None]:
    ended = threading.Event()

    def repeat() -> None:
        while not ended.wait(ALIVE_EVERY_S):
            call()

    (thread := threading.Thread(target=repeat)).start()
    try:
        yield
    finally:
        ended.set()
        thread.join()


def _entries(lines: bytes) -> Iterator[Entry]:
    for line in lines.splitlines():
        with suppress(msgspec.DecodeError, UnicodeError):  # a kill cut it short, so the file was not read
            yield msgspec.json.decode(line, type=Entry)
