"""An actor's incremental checkpoints on shared storage, for which a local folder stands in at no cost."""

import os
from collections.abc import Iterator
from pathlib import Path

import msgspec

from evoring.model.candidate import Candidate
from evoring.model.syncing import sync

_LENGTH_BYTES = 4


class Checkpoint(msgspec.Struct):
    evaluated: list[tuple[str, int]] = []  # each id, with the process that evaluated it
    entered: list[tuple[int, Candidate]] = []  # each with its island. Only these keep their weights


class Log:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._file = path.open("ab")
        self.size_bytes = 0

    def replay(self) -> Iterator[Checkpoint]:
        """Call this first. It cuts off a checkpoint that a crash left half written."""
        data = memoryview(self._path.read_bytes())
        while True:
            begin = self.size_bytes + _LENGTH_BYTES
            if (end := begin + int.from_bytes(data[self.size_bytes : begin])) > len(data):
                break
            yield msgspec.msgpack.decode(data[begin:end], type=Checkpoint)
            self.size_bytes = end
        self._file.truncate(self.size_bytes)

    def append(self, checkpoint: Checkpoint) -> None:
        data = msgspec.msgpack.encode(checkpoint)
        self.size_bytes += self._file.write(len(data).to_bytes(_LENGTH_BYTES)) + self._file.write(data)
        self._file.flush()
        os.fdatasync(self._file.fileno())

    def replace(self, whole: Checkpoint) -> None:
        self._file.close()
        self._file, self.size_bytes = self._path.with_suffix(".new").open("wb"), 0
        self.append(whole)
        self._path.with_suffix(".new").replace(self._path)
        sync(self._path.parent)
