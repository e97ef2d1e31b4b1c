"""The evaluations of the check, on their way into the history. The first are made before the peer has an id."""

from collections import deque

from evoring.evaluate.checks.samples import Sample
from evoring.evaluate.protocol import Scored
from evoring.evaluate.workers.replies import evaluated
from evoring.peer.orders import WITHDRAWN, Evaluate, Evaluated, Failed
from evoring.peer.ports import History

WAITING = 1000
UNCOUNTED = 0  # the number of such a row


class Repeats:
    def __init__(self) -> None:
        self._waiting: deque[tuple[Sample, Evaluated | Failed]] = deque(maxlen=WAITING)
        self._writer: tuple[History, int] | None = None

    def add(self, sample: Sample, output: Scored | Failed) -> None:
        if isinstance(output, Scored):
            origin = output.record.open().origin if output.record else None
            self._waiting.append((sample, evaluated([output], "", origin.code if origin else "")))
        elif output.error != WITHDRAWN:
            self._waiting.append((sample, output))
        if self._writer:
            self.write_to(*self._writer)

    def write_to(self, history: History, peer: int) -> None:
        """From now on."""
        self._writer = history, peer
        while self._waiting:
            (claimed, *parents), output = self._waiting.popleft()
            job = Evaluate.one(output.job, claimed.id, claimed.open().structure, tuple(parents), peer=peer)
            history.add(job, output, UNCOUNTED)
