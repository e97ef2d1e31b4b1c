"""An evaluation resumes only from checkpoints that were made with the code and data that it has itself.

The snapshot cannot change, so only what lies outside it is entered in the checkpoints' folder. Each state of a file is
entered before the evaluation reads it, as a kill may come at any time after that.
"""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

import msgspec

from evoring.evaluate.checkpoints import Checkpoints
from evoring.evaluate.contents import digest
from evoring.evaluate.inputs import Inputs
from evoring.evaluate.protocol import UNSURE
from evoring.evaluate.rungs import Stamp

ALIVE_EVERY_S = 0.1
_CODE = ""  # in place of a file's name


class Entry(msgspec.Struct, array_like=True):
    name: str
    state: Any = None  # not used
    digest: str = ""  # empty: the problem writes the file


class Provenance:
    def __init__(self, inputs: Inputs, is_alive: Callable[[], None]) -> None:
        """`is_alive` is called while a file is read or a folder unfolded, which is no part of the timeout."""
        self._inputs, self._is_alive = inputs, is_alive
        if inputs.links:
            inputs.links.untimed = lambda: _repeating(is_alive)
        self._read: dict[str, tuple[object, str]] = {}  # the latest state of each input, and its digest
        self.look: Callable[[], None] = inputs.look_at_declared  # a report calls it, after the step has been saved

    def follow(self, checkpoints: Checkpoints) -> None:
        """Empties a folder that other inputs have made, and enters those of this evaluation from now on."""
        inputs, entries = self._inputs, set(_entries(checkpoints.inputs()))
        outputs = inputs.outputs | {name for name, each in entries if each in ("", UNSURE)}
        if any(self._digest(name) not in (each, "", UNSURE) for name, each in entries if name not in outputs):
            checkpoints.clear()
            entries.clear()

        def enter(name: str) -> None:
            if checkpoints.is_open and (entry := (name, self._as_read(name))) not in entries:
                entries.add(entry)
                checkpoints.add_input(b"\n" + msgspec.json.encode(Entry(name, None, entry[1])))

        inputs.on_read = enter
        for name in (_CODE, *inputs.states):
            enter(name)

    def stamp(self) -> Stamp:
        """Of the code, and of the data that this worker has read."""
        names = sorted(self._inputs.states)
        return digest(names).hex(), digest([self._as_read(name) for name in (_CODE, *names)]).hex()

    def _as_read(self, name: str) -> str:
        if name in self._inputs.outputs:
            return ""
        if name not in self._read or self._read[name][0] is not self._inputs.states.get(name):
            self._read[name] = self._inputs.states.get(name), self._digest(name)
        return self._read[name][1]

    def _digest(self, name: str) -> str:
        if name == _CODE:
            return digest(sorted(map(bytes.fromhex, self._inputs.sources.values())), 8).hex()
        with _repeating(self._is_alive):
            return self._inputs.digest_of(name)[:16]


@contextmanager
def _repeating(call: Callable[[], None]) -> Iterator[None]:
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


def _entries(lines: bytes) -> Iterator[tuple[str, str]]:
    for line in lines.splitlines():
        with suppress(msgspec.DecodeError, UnicodeError):  # a kill cut it short, so the file was not read
            entry = msgspec.json.decode(line, type=Entry)
            yield entry.name, entry.digest
