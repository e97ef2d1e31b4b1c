"""The evaluations of the check, on their way into the history. The first are made before the peer has an id."""

from collections import deque

from evoring.evaluate.samples import Sample
from evoring.peer.ports import WITHDRAWN, Evaluate, Evaluated, Failed, History
from evoring.peer.singly import as_order

WAITING = 1000
UNCOUNTED = 0  # the number of such a row


class Repeats:
    def __init__(self) -> None:
        self._waiting: deque[tuple[Sample, Evaluated | Failed]] = deque(maxlen=WAITING)
        self._writer: tuple[History, int] | None = None

    def add(self, sample: Sample, output: Evaluated | Failed) -> None:
        if isinstance(output, Evaluated) or output.error != WITHDRAWN:
            self._waiting.append((sample, output))
        if self._writer:
            self.write_to(*self._writer)

    def write_to(self, history: History, peer: int) -> None:
        """From now on."""
        self._writer = history, peer
        while self._waiting:
            (claimed, *parents), output = self._waiting.popleft()
            job = Evaluate(output.job, claimed.id, claimed.open().structure, tuple(parents), peer=peer)
            history.add(*as_order(job, output), UNCOUNTED)
