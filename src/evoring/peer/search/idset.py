"""A bounded set of ids that forgets the coldest first. It takes them in batches."""

import itertools
from collections.abc import Iterable


class IdSet:
    def __init__(self, least: int) -> None:
        """It remembers between that many and half as many again."""
        self.ids: dict[bytes, None] = {}  # the coldest first
        self._least = least

    def touch(self, ids: Iterable[bytes]) -> set[bytes]:
        """Those that are here, which become the warmest."""
        known = list(filter(self.ids.__contains__, ids))
        for id in known:
            self.ids[id] = self.ids.pop(id)
        return set(known)

    def add(self, ids: Iterable[bytes]) -> None:
        """An id that is already here gets no warmer."""
        self.ids.update(dict.fromkeys(ids))
        if len(self.ids) > self._least * 1.5:
            self.ids = dict.fromkeys(itertools.islice(self.ids, len(self.ids) - self._least, None))
