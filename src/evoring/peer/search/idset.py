"""A bounded set of ids that forgets the coldest first."""

from collections.abc import Collection, Iterable

GENERATION = 4800  # ids, which is nearly as many as a set holds before its table grows fourfold


class IdSet:
    """Ids enter the young generation. When that is full it becomes the old one, and the old one is forgotten."""

    def __init__(self) -> None:
        self._young: set[bytes] = set()
        self._old: set[bytes] = set()

    def touch(self, ids: Collection[bytes]) -> set[bytes]:
        """Those that are here. They become young again."""
        found = self._young.intersection(ids) | self._old.intersection(ids)
        self.add(found)
        return found

    def add(self, ids: Iterable[bytes]) -> None:
        self._young.update(ids)
        if len(self._young) >= GENERATION:
            self._young, self._old = set(), self._young
