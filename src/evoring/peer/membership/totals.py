"""Counts of evaluations and of losses, which outlive the members that made them.

The config credits each member that it removes with what is known of it then. More may come out later, as when a retired
peer returns. So the latest former members are listed one by one, and the larger of two accounts of one is the true one.
"""

from collections.abc import Iterable, Mapping

import msgspec

LISTED = 512


class Totals(msgspec.Struct, array_like=True, frozen=True, gc=False):
    evaluations: int = 0
    failures: int = 0
    infeasible: int = 0
    pruned: int = 0  # of the infeasible
    recovered: int = 0  # this and the next count starts that reported a loss of work
    lost: int = 0

    @classmethod
    def sum(cls, parts: Iterable["Totals"]) -> "Totals":
        return cls(*map(sum, zip(*map(msgspec.structs.astuple, parts), strict=True)))

    def merge(self, other: "Totals") -> "Totals":
        return Totals(*map(max, msgspec.structs.astuple(self), msgspec.structs.astuple(other)))


class FormerTotals(msgspec.Struct, array_like=True, frozen=True):
    listed: tuple[tuple[int, Totals], ...] = ()  # by id, in the order of removal
    earlier: Totals = Totals()

    @property
    def total(self) -> Totals:
        return Totals.sum([self.earlier, *(totals for _, totals in self.listed)])

    def news_in(self, known: Mapping[int, Totals]) -> dict[int, Totals]:
        """Those that would raise a credit."""
        return {id: known[id] for id, totals in self.listed if id in known and totals.merge(known[id]) != totals}

    def credited(self, known: Mapping[int, Totals], removed: Iterable[int] = ()) -> "FormerTotals":
        """With the members that are removed now, and with whatever more is known of those that are listed."""
        before = [*self.listed, *((id, Totals()) for id in removed)]
        listed = [(id, totals.merge(known.get(id, totals))) for id, totals in before]
        earlier = Totals.sum([self.earlier, *(totals for _, totals in listed[:-LISTED])])
        return FormerTotals(tuple(listed[-LISTED:]), earlier)
