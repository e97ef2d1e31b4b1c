"""Each session's failures and costs count once, also when two lines of sessions are merged.

A version has the peer's totals, and the part of each session in its vector. A merge adds what the other version has
more of each session. A stored version may have only the totals.
"""

import functools
from collections.abc import Sequence

from msgspec.structs import replace

from evoring.model.costs import millionths
from evoring.peer.island_replication.manifest import Head, VersionVector
from evoring.peer.membership.totals import Account, Part, Totals, columnwise
from evoring.peer.orders import Failed, Spooled

Tally = tuple[int, ...]  # failed, infeasible and pruned evaluations, and then any cost
NONE: Tally = (0, 0, 0)


def tally(failures: int, infeasible: int, pruned: int, cost: int = 0) -> Tally:
    return (failures, infeasible, pruned, cost) if cost else (failures, infeasible, pruned)


def tally_in(counted: Head | Totals) -> Tally:
    return tally(counted.failures, counted.infeasible, counted.pruned, counted.cost)


class Tallies:
    def __init__(self) -> None:
        self._earlier: dict[int, Tally] = {}  # by session
        self._inherited = NONE  # the rest of the total is this session's

    @property
    def inherited_cost(self) -> int:
        return sum(self._inherited[len(NONE) :])

    def by_session(self, total: Tally, vector: VersionVector) -> dict[int, Tally]:
        parts = {each.session: self._earlier.get(each.session, NONE) for each in vector.earlier}
        parts[vector.current.session] = _minus(total, self._inherited)
        return {session: part for session, part in parts.items() if any(part)}

    def merge(self, total: Tally, vector: VersionVector, other: Head) -> Tally:
        """The new total. The vector is that from before the merge."""
        merged, theirs = total, other.stamp.vector
        for each in (*theirs.earlier, theirs.current):
            if not vector.is_past(each):
                known = self._earlier.get(each.session, NONE)
                self._earlier[each.session] = part = _most(known, other.tallies.get(each.session, NONE))
                merged = _plus(merged, _minus(part, known))
        merged = _most(merged, tally_in(other))
        self._inherited = _plus(self._inherited, _minus(merged, total))
        return merged

    def raise_to(self, total: Tally, inherited: Tally) -> Tally:
        """The new total, if earlier sessions are known to have at least this."""
        more = _minus(_most(inherited, self._inherited), self._inherited)
        self._inherited = _plus(self._inherited, more)
        return _plus(total, more)

    def credit(self, session: int, before: Tally, after: Tally) -> None:
        """The total has grown by work of an earlier session."""
        self._earlier[session] = _plus(self._earlier.get(session, NONE), _minus(after, before))
        self._inherited = _plus(self._inherited, _minus(after, before))


def tally_of(failure: Failed) -> Tally:
    return int(not failure.infeasible), int(failure.infeasible), int(failure.pruned is not None)


def with_outcomes(head: Head, more: Sequence[Spooled]) -> Head:
    """They are of its current session."""
    failed = [tally_of(each.outcome) for each in more if isinstance(each.outcome, Failed)]
    if not any(added := columnwise(sum, tally(0, 0, 0, sum(millionths(each.cost) for each in more)), *failed)):
        return head
    session, (failures, infeasible, pruned, *cost) = head.stamp.vector.current.session, _plus(added, tally_in(head))
    tallies = head.tallies | {session: _plus(added, head.tallies.get(session, NONE))}
    return replace(head, failures=failures, infeasible=infeasible, pruned=pruned, cost=sum(cost), tallies=tallies)


def account_in(head: Head) -> Account:
    """What a version shows of its peer's work."""
    vector, losses = head.stamp.vector, head.stamp.losses
    sessions = sorted(
        Part(each.began, each.incarnation, (each.evaluations, *head.tallies.get(each.session, NONE)), each.session)
        for each in (*vector.earlier, vector.current)
        if each.evaluations or each.session in head.tallies
    )
    counts = (vector.evaluations, *tally_in(head))
    rest: Tally = functools.reduce(_minus, (part.counts for part in sessions), counts)
    beyond = Part(vector.watermark.began, vector.watermark.incarnation, rest)
    return Account(Totals.of(counts, losses.recovered, losses.lost), tuple(sessions), beyond)


def _plus(one: Tally, other: Tally) -> Tally:
    return columnwise(sum, one, other)


def _minus(one: Tally, other: Tally) -> Tally:
    return columnwise(lambda pair: pair[0] - pair[1], one, other)


def _most(one: Tally, other: Tally) -> Tally:
    return columnwise(max, one, other)
