"""Clears the reports of `rungs` when a file has changed that any evaluator of this folder had read.

A report names only some of its files, and an evaluator compares only those that it has read itself. So each file is
also entered in a log beside the rungs. The cleared lines stay in their files, or other peers would send them again.
"""

import os
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from evoring.evaluate.project.contents import Digests, State, data_digest, digest, on_disk, state_of
from evoring.evaluate.protocol import OUTPUT, UNSURE
from evoring.evaluate.watch.audit import Unwatched
from evoring.model.search import ProblemSettings

_FILES, _CLEARED = "noted-files", "cleared"
_decode = msgspec.json.Decoder(tuple[str, str]).decode


class NotedFiles:
    def __init__(self, settings: ProblemSettings) -> None:
        self._settings = settings
        self._digests: dict[str, tuple[State, str]] = {}
        self._entered: Digests = {}  # each only once, or a file that is never read again would clear them for ever

    def enter(self, folder: Path, inputs: Digests) -> None:
        """With this evaluator's report."""
        files = {name: each for name, each in inputs.items() if name[:1] not in "\0" and each not in (OUTPUT, UNSURE)}
        if news := files.items() - self._entered.items():
            self._entered |= files
            _append(folder, news - _noted(folder).items())

    def cleared(self, folder: Path, held: Iterable[bytes]) -> set[str]:
        """The digests of the lines that count no longer. `held` are all that are there."""
        noted = _noted(folder).items()
        if changed := [name for name, each in noted if each and not self._digest_now(name).startswith(each)]:
            with suppress(OSError):
                (draft := folder / f"{_CLEARED}.{os.urandom(4).hex()}").write_text(" ".join(map(mark_of, held)))
                draft.replace(folder / _CLEARED)
                _append(folder, [(name, OUTPUT) for name in changed])
        return set(_read(folder / _CLEARED).decode(errors="replace").split())

    def _digest_now(self, name: str) -> str:
        """Empty if the file is gone."""
        if not (state := state_of(path := self._settings.path_of(on_disk(name)))):
            return ""
        if name not in self._digests or self._digests[name][0] != state:
            self._digests[name] = state, ""
            with suppress(OSError):
                self._digests[name] = state, data_digest(path)
        return self._digests[name][1]


def mark_of(line: bytes) -> str:
    return digest(line, 8).hex()


def _noted(folder: Path) -> Digests:
    found: Digests = {}
    for line in _read(folder / _FILES).splitlines():
        with suppress(msgspec.DecodeError, UnicodeError):
            found.update([_decode(line)])
    return found


def _read(path: Path) -> bytes:
    with suppress(OSError), open(Unwatched(path), "rb") as file:
        return file.read()
    return b""


def _append(folder: Path, files: Iterable[tuple[str, str]]) -> None:
    with suppress(OSError), open(Unwatched(folder / _FILES), "ab", buffering=0) as log:
        log.write(b"".join(b"\n" + msgspec.json.encode(each) for each in files))
