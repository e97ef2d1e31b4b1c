"""What a peer knows of the run's fitness function: results that it must be able to reproduce, and the inputs with which
it has. Both are saved and copied with the islands, so a peer that has not changed is never checked again at its start.
"""

from evoring.model.record import SETUP, Record
from evoring.peer.snapshots.manifest import Head

FINGERPRINTS = 64

Reference = tuple[Record, ...]  # a result, then the parents that it was evaluated with


class Baseline:
    def __init__(self, sign: float) -> None:
        self.references: list[Reference] = []  # this peer's first result, which is typical, and its best
        self.accepted: tuple[bytes, ...] = ()  # fingerprints, oldest first
        self.in_doubt = False  # then no fingerprint is saved, so that the doubt outlasts a restart
        self._sign = sign

    @property
    def trusted(self) -> tuple[bytes, ...]:
        return () if self.in_doubt else self.accepted

    def dominates(self, inputs: tuple[bytes, ...]) -> bool:
        """A file that is read for the first time is no change."""
        new = [each[: len(SETUP)] for each in inputs if each not in self.accepted]
        return not any(name == SETUP or any(each.startswith(name) for each in self.accepted) for name in new)

    def accept(self, inputs: tuple[bytes, ...]) -> None:
        if any(each not in self.accepted for each in inputs):
            self.accepted = (*(each for each in self.accepted if each not in inputs), *inputs)[-FINGERPRINTS:]

    def note(self, reference: Reference) -> None:
        if not self.references or (reference[0].fitness - self.references[-1][0].fitness) * self._sign > 0:
            self.references[1:] = [reference]

    def merge(self, head: Head, records: dict[bytes, Record]) -> None:
        if not self.references:
            whole = (refs for refs in head.references if all(ref in records for ref in refs))
            self.references = [tuple(records[ref] for ref in refs) for refs in whole]
            self.accepted = head.accepted
