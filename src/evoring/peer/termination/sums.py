"""What the rows of a group, or of the whole ring, add up to. See `census` for how the sums travel."""

import enum
import math
import zlib
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

import msgspec

from evoring.model import vitals
from evoring.model.views import GainSource, InFlight, Obstacle
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.membership.totals import Totals
from evoring.peer.rpc.calls import Message
from evoring.peer.search.gains import added
from evoring.peer.search.weights import Limit
from evoring.peer.termination import goodput
from evoring.peer.termination.rows import LOST, Row
from evoring.peer.timesheet import Use


class GroupSum(Message, frozen=True, gc=False):
    members: int = 0  # `digest_of` those who were counted. A sum of other members may include some that have left
    totals: Totals = Totals()


class AbsentGroup(Message, frozen=True):
    """A group of an earlier census; see `absent`."""

    members: bytes
    totals: Totals
    rowless: bytes  # the members that no relay has a row of
    rest: Totals  # what they have made


class Sums(Message, frozen=True):
    """The counts of one census. The times are by the ring's clock, and so mean nothing once they have been saved."""

    total: Totals = Totals()  # with the former members
    groups: tuple[GroupSum, ...] = ()
    era: int = 0
    began: float = -math.inf
    as_of: float = -math.inf  # in each group, nine in ten of the live peers have reported since then
    next_id: int = 0  # of the config that the groups are of
    absent: tuple[AbsentGroup, ...] = ()


class Flag(enum.IntEnum):
    """What may be true of a peer. The first four are the bits of `Row.lacks`, which the watchdog sets."""

    NO_ACTIVITY = 1
    NO_WORK = 2  # no activity, and no reason to have none
    NO_COPIES = 4
    NO_DELIVERIES = 8
    DISK_FAILS = 16
    WAITS = 17
    FORGETS_IDS = 18
    STUCK = 19
    AT_ITS_LIMIT = 20  # of evaluations
    HAS_LAST_COUNTS = 21
    UNHEARD = 22  # it is up, but its row does not change
    DOUBTS_ITS_SEGMENT = 23
    SLOW_LINK = 32
    SLOW_DISK = 33
    LOST_WEIGHTS = 34
    TAKES_TURNS = 35


LACKS = (Flag.NO_ACTIVITY, Flag.NO_WORK, Flag.NO_COPIES, Flag.NO_DELIVERIES)


class Signs(Message, frozen=True):
    """All else that the stop rules and `status` need from the rows. It is never saved."""

    flags: dict[Flag, bytes] = msgspec.field(default_factory=dict)  # the peers that have each
    fewest_evaluations: int = 0  # of any member
    fewest_at_work: float = 0  # of any that is not done
    outcomes: dict[int, int] = msgspec.field(default_factory=dict)  # how many members' last starts had each
    lost_state_at: int = 0  # the latest of those starts that lost its state
    spent: tuple[int, ...] = ()  # for this and `recent`, see `goodput`
    gains: dict[GainSource, float] = msgspec.field(default_factory=dict)
    slowest_s: float = 0.0  # until every member has made `stop.evaluations_per_peer`
    # The rest is of the live peers only.
    per_hour: int = 0
    missing_copies: int = 0
    missing_files: int = 0
    entries_at_risk: int = 0
    lineages: int = 0  # of the whole ring; a group lists them instead
    heads: tuple[int, ...] = ()
    successes: int = 0  # in a thousand children of each of the next
    breeders: int = 0
    in_flight: tuple[InFlight, ...] = ()
    outliers: tuple[Obstacle, ...] = ()  # each peer is compared with its own group
    under_replicated_s: int = 0
    recent: tuple[int, ...] = ()
    wide: tuple[int, ...] = ()  # the sum of the evaluators' percentages, and their number

    @classmethod
    def of(cls, ctx: Context, peers: PeerSet, table: Mapping[int, Row]) -> "Signs":
        rows = [table[peer] for peer in peers if peer in table]
        live = [row for row in rows if ctx.members.is_alive(row.peer)]
        successes = [row.successes for row in live if row.successes is not None]
        all_fail = [row.peer for row in live if row.evaluations_fail]
        made = {peer: table[peer].evaluations if peer in table else 0 for peer in peers}
        done = flagged(ctx, rows, Flag.HAS_LAST_COUNTS) | peerset.unpack(ctx.config.done)
        of_live = {row.peer: row.vitals for row in current(ctx, live)}
        stuck = vitals.stuck_among(of_live)
        ends: dict[int, Use] = {row.peer: "stuck" if row.peer in stuck else "running" for row in live}
        return cls(
            flags={flag: peerset.pack(named) for flag in Flag if (named := flagged(ctx, rows, flag))},
            fewest_evaluations=min(made.values(), default=0),
            fewest_at_work=min((made[peer] for peer in peers - done), default=math.inf),
            outcomes=dict(Counter(row.outcome for row in rows)),
            lost_state_at=max((row.started for row in rows if row.outcome == LOST), default=0),
            spent=goodput.total(goodput.ending_as(ends.get(row.peer, "lost"), row.spent) for row in rows),
            recent=goodput.total(
                [row.vitals.evaluators * each for each in goodput.ending_as(ends[row.peer], row.recent)] for row in live
            ),
            gains=added(row.gains for row in rows),
            wide=goodput.total(
                (r.vitals.evaluators * r.wide_percent, r.vitals.evaluators) for r in live if r.wide_percent is not None
            ),
            slowest_s=max((_left_s(ctx, table.get(peer)) for peer in peers - done), default=0.0),
            per_hour=per_hour(ctx, rows),
            missing_copies=sum(row.missing_copies for row in live),
            missing_files=sum(row.missing_files for row in live),
            entries_at_risk=sum(row.entries_at_risk for row in live),
            under_replicated_s=max((row.under_replicated_s for row in live), default=0),
            heads=tuple(sorted({lineage for row in live for lineage in row.lineages})),
            successes=sum(successes),
            breeders=len(successes),
            in_flight=tuple(each for row in live for each in row.in_flight),
            outliers=tuple(vitals.outliers(of_live, [peer for peer in all_fail if peer in of_live])),
        )

    @classmethod
    def sum(cls, groups: Sequence["Signs"]) -> "Signs":
        """Of the whole ring. The lineages are counted here, so that no list of them goes to every peer."""
        flags = {flag: peerset.union(each.flags.get(flag, b"") for each in groups) for flag in Flag}
        return cls(
            flags={flag: peers for flag, peers in flags.items() if peers},
            fewest_evaluations=min((each.fewest_evaluations for each in groups), default=0),
            fewest_at_work=min((each.fewest_at_work for each in groups), default=0),
            outcomes=dict(sum((Counter(each.outcomes) for each in groups), Counter[int]())),
            lost_state_at=max((each.lost_state_at for each in groups), default=0),
            spent=goodput.total(each.spent for each in groups),
            recent=goodput.total(each.recent for each in groups),
            gains=added(each.gains for each in groups),
            wide=goodput.total(each.wide for each in groups),
            slowest_s=max((each.slowest_s for each in groups), default=0.0),
            per_hour=sum(each.per_hour for each in groups),
            missing_copies=sum(each.missing_copies for each in groups),
            missing_files=sum(each.missing_files for each in groups),
            entries_at_risk=sum(each.entries_at_risk for each in groups),
            under_replicated_s=max((each.under_replicated_s for each in groups), default=0),
            lineages=len({lineage for each in groups for lineage in each.heads}),
            successes=sum(each.successes for each in groups),
            breeders=sum(each.breeders for each in groups),
            in_flight=tuple(one for each in groups for one in each.in_flight),
            outliers=tuple(vitals.joined(obstacle for each in groups for obstacle in each.outliers)),
        )

    def flags_among(self, peers: PeerSet) -> "Signs":
        """What still holds of a group that has fallen silent."""
        flags = {flag: peerset.pack(peerset.unpack(named) & peers) for flag, named in self.flags.items()}
        return Signs(flags, slowest_s=math.inf)


def _left_s(ctx: Context, row: Row | None) -> float:
    if (left := (ctx.run.stop.evaluations_per_peer or 0) - (row.evaluations if row else 0)) <= 0:
        return 0.0
    return 3600 * left / rate if (rate := per_hour(ctx, [row] if row else [])) else math.inf


def digest_of(members: PeerSet) -> int:
    return zlib.crc32(peerset.pack(members))


def per_hour(ctx: Context, rows: Iterable[Row]) -> int:
    return sum(row.per_hour for row in current(ctx, rows) if ctx.members.is_alive(row.peer))


def current(ctx: Context, rows: Iterable[Row]) -> Iterable[Row]:
    """The rows whose peers have not restarted since they wrote them."""
    return (row for row in rows if row.incarnation == ctx.members.incarnation_of(row.peer))


def flagged(ctx: Context, rows: Iterable[Row], flag: Flag) -> PeerSet:
    match flag:
        case Flag.DISK_FAILS:
            rows = current(ctx, [row for row in rows if row.disk_fails])
        case Flag.WAITS:
            rows = current(ctx, [row for row in rows if row.waits])
        case Flag.DOUBTS_ITS_SEGMENT:
            rows = current(ctx, [row for row in rows if row.doubts_its_segment])
        case Flag.SLOW_LINK | Flag.SLOW_DISK:
            rows = [row for row in rows if row.limit == (Limit.LINK if flag == Flag.SLOW_LINK else Limit.DISK)]
        case Flag.TAKES_TURNS:
            rows = [row for row in rows if row.limit == Limit.TURNS]
        case Flag.LOST_WEIGHTS:
            rows = [row for row in rows if row.given_up]
        case Flag.FORGETS_IDS:
            rows = [row for row in rows if row.forgets_ids]
        case Flag.STUCK:
            rows = [row for row in rows if row.stuck]
        case Flag.AT_ITS_LIMIT:
            limit = ctx.run.stop.evaluations_per_peer or math.inf
            rows = [row for row in rows if row.evaluations >= limit]
        case Flag.HAS_LAST_COUNTS:
            version = ctx.config.rules_version
            rows = [row for row in rows if row.done_under >= version]
        case _:
            rows = current(ctx, [row for row in rows if row.lacks & flag]) if flag in LACKS else ()
    return peerset.of(row.peer for row in rows)
