"""How long the things on this peer have been short of copies. Only `status` asks, and nothing waits for it."""

from collections.abc import Hashable, Iterable

from evoring.peer.waiting import now


class Shortfalls:
    def __init__(self) -> None:
        self._since: dict[Hashable, float] = {}

    def oldest_s(self, short: Iterable[Hashable]) -> float:
        """Given all that is short now. Each counts from the first of the looks in a row that found it so."""
        self._since = {each: self._since.get(each, now()) for each in short}
        return now() - min(self._since.values()) if self._since else 0.0
