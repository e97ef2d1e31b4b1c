"""A function's fingerprint as a folder keeps it. Two are the same, are different, or leave it unsure."""

from collections.abc import Container
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

Hashes = dict[str, str]  # by name, so that a refusal can say which has changed


class Comparison(NamedTuple):
    """With neither, the function is the same."""

    changed: list[str]  # names
    doubts: list[str]  # clauses


class Prints(msgspec.Struct, frozen=True):
    sure: Hashes = {}  # of what the code names
    doubtful: Hashes = {}  # of what it could reach otherwise, and of what may differ at each start
    unread: list[str] = []  # values that keep some of their state where Python cannot read it
    loaded: Hashes = {}  # of what the caller had loaded, which the evaluators would otherwise be seen to read
    packages: Hashes = {}  # their versions, and the numbers that the code names in them

    def since(self, earlier: "Prints", excused: Container[str] = ()) -> Comparison:
        before, now = earlier.sure | earlier.doubtful, self.sure | self.doubtful
        names = [name for name in before | now if before.get(name) != now.get(name) and name not in excused]
        changed = [name for name in names if name in earlier.sure and name in self.sure]
        names += [name for name, each in earlier.loaded.items() if self.loaded.get(name) != each]
        names += [name for name, each in earlier.packages.items() if self.packages.get(name, each) != each]
        doubts = [f"{name} is not as it was" for name in names if name not in changed]
        return Comparison(changed, doubts + [f"{name} cannot be compared" for name in self.unread])

    def after(self, earlier: "Prints | None") -> "Prints":
        return replace(self, packages=earlier.packages | self.packages) if earlier else self
