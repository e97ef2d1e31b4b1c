"""When a peer's id moved into the folder that it runs in. A fork tells the live folder from an abandoned one by that.

A peer has moved in anew unless its disk has its own state, is no copy, and knows of no later move than the states that
it merges. So a restart is no move, even one on a disk that takes no write, or one in an abandoned folder that meets no
newer state. A move is later than all that it descends from, whatever the clocks say.
"""

from collections.abc import Iterable

from evoring.peer.saved.manifest import Stamp


class Residence:
    def __init__(self, began: int) -> None:
        self._began = began
        self._on_disk: int | None = None
        self._latest = 0

    @property
    def since(self) -> int:
        if self._on_disk is not None and self._on_disk >= self._latest:
            return self._on_disk
        return max(self._began, self._latest + 1)

    def note_own_disk(self, stamps: Iterable[Stamp]) -> None:
        self._on_disk = max((stamp.last_move for stamp in stamps), default=None)

    def note_merged(self, stamp: Stamp) -> None:
        self._latest = max(self._latest, stamp.last_move)
