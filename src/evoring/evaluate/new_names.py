"""Lets a file with a new name count as a repeat of an earlier call's, so that unique names cost no new worker.

A cache with a file for each key makes new names too, and the problem may remember a file that has been cleared away.
But a call that counts on one nearly always makes fewer files than before, or names it. Then it repeats too little.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Collection

RANDOM_FROM_LENGTH = 8  # of a name that may be random though it has no digit
_NUMBERED = re.compile(r"[\w-]*\d[\w-]*")
_LIKENESSES: tuple[Callable[[str], object], ...] = (
    lambda name: _NUMBERED.sub("0", name),
    lambda name: tuple(len(part) if len(part) >= RANDOM_FROM_LENGTH else part for part in name.split("/")),
)


class NewNames:
    def __init__(self) -> None:
        self._cleared: set[str] = set()
        self._told: set[str] = set()

    def as_repeats(self, made: Collection[str], used: Collection[str]) -> set[str]:
        """The names that a call has made, with each new one replaced by a like one that it has not made again."""
        names = set(made)
        if self._cleared.isdisjoint(set(used) - names):
            for likeness in _LIKENESSES:
                earlier = defaultdict[object, list[str]](list)
                for name in self._told - names:
                    earlier[likeness(name)].append(name)
                for name in names - self._told:
                    if like := earlier[likeness(name)]:
                        names ^= {name, like.pop()}
        self._cleared.update(made)
        self._told |= names
        return names
