"""The host's part in `peer/consensus/handover.py`: it vouches that the folder is as the last process left it."""

from collections.abc import Awaitable
from contextlib import AbstractContextManager, suppress
from pathlib import Path

import msgspec

from evoring.host.mark import mark_of
from evoring.host.witness import Witness
from evoring.peer.consensus.handover import Handover
from evoring.peer.peer import Peer
from evoring.peer.ports import EventLog


class _Sealed(msgspec.Struct):
    handover: Handover
    folder: str


class Handovers(AbstractContextManager["Handovers"]):
    """For a block in which the database is opened and closed. That in turn is held to the witness's commits."""

    def __init__(self, token: str, folder: Path, log: EventLog) -> None:
        self._folder, self._log = folder, log
        self._taken: Handover | None = None
        self._left: Handover | None = None
        with suppress(msgspec.DecodeError):
            if (sealed := msgspec.json.decode(token, type=_Sealed)).folder == self._state():
                self._taken = sealed.handover

    async def around(self, peer: Peer, life: Awaitable[None]) -> None:
        peer.handed = self._taken
        await life
        self._left = peer.handover()

    def __exit__(self, failure: type[BaseException] | None, *_: object) -> None:
        """The event counts only for whoever has watched this very process end."""
        if self._left and not failure:
            self._log("handover", token=msgspec.json.encode(_Sealed(self._left, self._state())).decode())

    def _state(self) -> str:
        return f"{mark_of(self._folder)} {Witness(self._folder).read_commits()}"
