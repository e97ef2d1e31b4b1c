"""Names processes that run but do not answer. None is replaced, and the ring's advice is for machines that are gone."""

import math
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress

from evoring.client import Client
from evoring.launch.folder import PeerName, RingFolder
from evoring.model.errors import EvoringError
from evoring.model.search import Run

SILENT_S = 10.0
ANSWER_S = 3.0


class Silence:
    def __init__(self, folder: RingFolder, report: Callable[[str], None]) -> None:
        self._folder, self._report = folder, report
        self._since: dict[tuple[PeerName, int], float] = {}  # by peer and pid
        self._ask_at = time.monotonic() + SILENT_S

    def note(self, silent: Iterable[PeerName]) -> None:
        now, folder = time.monotonic(), self._folder
        places = ((peer, folder.whereabouts(peer)) for peer in silent if folder.is_running(peer))
        processes = ((peer, where.pid) for peer, where in places if where and where.pid and where.is_here())
        self._since = {process: self._since.get(process, now) for process in processes}
        for (peer, pid), since in self._since.items():
            if now - since > SILENT_S:
                self._since[peer, pid] = math.inf
                self._report(
                    f"peer {peer} runs but does not answer (see {folder.log(peer)}). "
                    f"If it hangs, `kill -9 {pid}` has it started again"
                )

    def ask_if_due(self, run: Run, addresses: Mapping[PeerName, str]) -> None:
        """For a launcher that does not follow the ring's status."""
        if time.monotonic() >= self._ask_at:
            silent = [peer for peer, address in addresses.items() if _keeps_waiting(run, address)]
            with suppress(OSError):
                self.note(silent)
            self._ask_at = time.monotonic() + SILENT_S


def _keeps_waiting(run: Run, address: str) -> bool:
    """A refusal is an answer, even one of the connection."""
    began = time.monotonic()
    with suppress(EvoringError), Client(run, [address], timeout_s=ANSWER_S) as client:
        client.this_peer()
        return False
    return time.monotonic() - began > ANSWER_S / 2
