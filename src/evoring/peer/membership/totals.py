"""Counts of evaluations and of losses, which outlive the members that made them.

The config credits each member that it removes with what is known of it then. More may come out later, as when a retired
peer returns. So the latest former members are listed one by one. Two states of one member may each hold work that the
other lacks, so each session counts once, with the most that any state has of it. A row has only totals: a lower bound.
"""

import functools
import itertools
from collections.abc import Callable, Iterable, Mapping, Sequence

import msgspec
from msgspec.structs import astuple, replace

from evoring.model import costs

LISTED = 512
SESSIONS_LISTED = 2048


class Totals(msgspec.Struct, array_like=True, frozen=True, gc=False):
    evaluations: int = 0
    failures: int = 0
    infeasible: int = 0
    pruned: int = 0  # of the infeasible
    recovered: int = 0  # this and the next count starts that reported a loss of work
    lost: int = 0
    cost: int = 0  # in millionths

    @classmethod
    def of(cls, counts: Sequence[int], recovered: int = 0, lost: int = 0) -> "Totals":
        """From the counts of a `Part`."""
        evaluations, failures, infeasible, pruned, *cost = counts
        return cls(evaluations, failures, infeasible, pruned, recovered, lost, *cost)

    @classmethod
    def sum(cls, parts: Iterable["Totals"]) -> "Totals":
        return cls(*[min(sum(each), costs.MOST) for each in zip(*map(astuple, parts), strict=True)])

    def merge(self, other: "Totals") -> "Totals":
        return Totals(*map(max, msgspec.structs.astuple(self), msgspec.structs.astuple(other)))


def columnwise(combine: Callable[[tuple[int, ...]], int], *rows: Sequence[int]) -> tuple[int, ...]:
    """A row may lack the last column, which is the cost."""
    return tuple(map(combine, itertools.zip_longest(*rows, fillvalue=0)))


class Part(msgspec.Struct, array_like=True, frozen=True, order=True, gc=False):
    """The work of one session, or of all those beyond a watermark. See `island_replication/manifest.py`."""

    began: int = 0
    incarnation: int = 0
    counts: tuple[int, ...] = (0, 0, 0, 0)  # the first four of the totals, and then any cost
    session: int = 0

    def merge(self, other: "Part") -> "Part":
        counts = columnwise(max, self.counts, other.counts)
        return Part(max(self.began, other.began), max(self.incarnation, other.incarnation), counts, self.session)

    def hides(self, part: "Part") -> bool:
        return part.incarnation <= self.incarnation and part.began <= self.began


class Account(msgspec.Struct, array_like=True, frozen=True):
    """What is known of one member's work. Accounts merge in any order."""

    totals: Totals = Totals()
    sessions: tuple[Part, ...] | None = ()  # None: too long ago to be told apart
    rest: Part = Part()
    # A digest and the sum of its group, if that was removed as a whole and nobody had its rows.
    group: tuple[int, Totals] | None = None

    def merge(self, other: "Account") -> "Account":
        return _merged(self, other)


@functools.lru_cache(maxsize=4 * LISTED)
def _merged(one: Account, other: Account) -> Account:
    """After a wave, every heartbeat compares the same accounts with the same credits."""
    totals = one.totals.merge(other.totals)
    if one.sessions is None or other.sessions is None:
        return Account(totals, None, group=one.group)
    rest, parts = max(one.rest, other.rest), {part.session: part for part in one.sessions}
    for part in other.sessions:
        parts[part.session] = part.merge(parts.get(part.session, part))
    sessions = tuple(sorted(part for part in parts.values() if not rest.hides(part)))
    added = Totals.of(columnwise(sum, rest.counts, *(part.counts for part in sessions)))
    return Account(totals.merge(added), sessions, rest, one.group)


class FormerTotals(msgspec.Struct, array_like=True, frozen=True):
    listed: tuple[tuple[int, Account], ...] = ()  # by id, in the order of removal
    earlier: Totals = Totals()

    def as_hashed(self) -> object:
        """For a config's digest. An unset group or cost is left out, so that stored digests from before those hold."""

        def counts(totals: Totals) -> tuple[int, ...]:
            return astuple(totals) if totals.cost else astuple(totals)[:-1]

        def fields(each: Account) -> list[object]:
            group = [(each.group[0], counts(each.group[1]))] if each.group else []
            return [counts(each.totals), each.sessions, each.rest, *group]

        return [(id, fields(account)) for id, account in self.listed], counts(self.earlier)

    @property
    def total(self) -> Totals:
        return Totals.sum([self.earlier, *(account.totals for _, account in self.listed), *_unassigned(self.listed)])

    def news_in(self, known: Mapping[int, Account]) -> dict[int, Account]:
        """Those that would add to a credit."""
        return {id: known[id] for id, credit in self.listed if id in known and credit.merge(known[id]) != credit}

    def credited(self, known: Mapping[int, Account], removed: Iterable[int] = ()) -> "FormerTotals":
        """With the members that are removed now, and with whatever more is known of those that are listed."""
        listed, sessions = [], 0
        new = [(id, known.get(id, Account())) for id in removed]
        sums = {account.group for _, account in new} - {None}
        for id, credit in reversed([*self.listed, *new]):
            account = credit.merge(known[id]) if id in known else credit
            if id in known and known[id].group in sums and not account.group:  # it went before the rest of its group
                account = replace(account, group=known[id].group)
            sessions += len(account.sessions or ())
            listed.append(
                (id, account if sessions <= SESSIONS_LISTED else Account(account.totals, None, group=account.group))
            )
        # Once any member of a group is listed no more, the rest of that group's sum is settled too.
        closed = {account.group for _, account in listed[LISTED:] if account.group}
        rests = _unassigned(each for each in listed if each[1].group in closed)
        earlier = Totals.sum([self.earlier, *(account.totals for _, account in listed[LISTED:]), *rests])
        kept = [(id, replace(each, group=None) if each.group in closed else each) for id, each in listed[:LISTED]]
        return FormerTotals(tuple(reversed(kept)), earlier)


def _unassigned(listed: Iterable[tuple[int, Account]]) -> list[Totals]:
    """For each group, what its sum has beyond its members' accounts. That shrinks as their own counts turn up."""
    known: dict[tuple[int, Totals], list[Totals]] = {}
    for _, account in listed:
        if account.group:
            known.setdefault(account.group, []).append(account.totals)
    pairs = (zip(astuple(whole), astuple(Totals.sum(parts)), strict=True) for (_, whole), parts in known.items())
    return [Totals(*(max(0, whole - part) for whole, part in each)) for each in pairs]
