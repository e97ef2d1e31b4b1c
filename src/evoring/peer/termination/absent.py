"""Keeps the counts of a group whose peers are all down, when its members change or the groups are redrawn.

Only its own peers had its rows. Its last sum is therefore set apart, with the members that it covers. Each census adds
what that sum has beyond their rows and credits, until every one of them has a row again or has been removed.
"""

import itertools
from collections.abc import Iterator, Mapping, Sequence

from msgspec.structs import astuple, replace

from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.membership.totals import Account, Totals
from evoring.peer.rpc.calls import Message
from evoring.peer.termination.groups import cut, groups_of, index_of
from evoring.peer.termination.rows import Row
from evoring.peer.termination.sums import AbsentGroup, Sums, digest_of


class Found(Message, frozen=True):
    """What one relay has of an absent group's members."""

    with_rows: bytes
    totals: Totals

    @classmethod
    def among(cls, members: PeerSet, rows: list[Row]) -> "Found":
        rows = [row for row in rows if row.peer in members]
        return cls(peerset.pack(peerset.of(row.peer for row in rows)), Totals.sum(row.totals for row in rows))


def absent_groups(last: Sums, config: Config, up: PeerSet) -> list[AbsentGroup]:
    """Those of the last census, and any of its groups that is down and is no group of this config."""
    groups, absent = groups_of(config.everyone), list(last.absent)
    if last.groups and [each.members for each in last.groups] != list(map(digest_of, groups)):
        earlier = cut(peerset.of(peer for peer in config.everyone if peer < last.next_id), len(last.groups))
        for index, (left, part) in enumerate(zip(earlier, last.groups, strict=True)):
            if left and not left & up and (members := _covered(left, index, last, config)) and members not in groups:
                absent.append(AbsentGroup(peerset.pack(members), part.totals, peerset.pack(members), part.totals))
    return absent


def _covered(left: PeerSet, index: int, last: Sums, config: Config) -> PeerSet | None:
    """Whom a group's last sum covers, by its digest: those that are left of it, and any that were removed since."""
    removed = (peer for peer, _ in reversed(config.former.listed) if peer < last.next_id)
    of_the_group = (peerset.of([peer]) for peer in removed if index_of(peer, len(last.groups)) == index)
    candidates = itertools.accumulate(of_the_group, lambda members, peer: members | peer, initial=left)
    return next((each for each in candidates if digest_of(each) == last.groups[index].members), None)


def still_absent(
    absent: list[AbsentGroup], found: list[Sequence[Found]], config: Config, accounts: Mapping[int, Account]
) -> Iterator[AbsentGroup]:
    """`found` has each relay's answers, in the order of `absent`. A rest only shrinks, so nothing counts twice."""
    credits = dict(config.former.credited(accounts).listed) if absent else {}
    for at, group in enumerate(absent):
        members, answers = peerset.unpack(group.members), [each[at] for each in found]
        rowless = members & config.everyone - peerset.unpack(peerset.union(each.with_rows for each in answers))
        if rowless and all(peer in credits for peer in members - config.everyone):
            known = [*(each.totals for each in answers), *(credits[peer].totals for peer in members - config.everyone)]
            columns = zip(*map(astuple, (group.rest, group.totals, Totals.sum(known))), strict=True)
            rest = Totals(*(max(0, min(before, whole - part)) for before, whole, part in columns))
            yield replace(group, rowless=peerset.pack(rowless), rest=rest)
