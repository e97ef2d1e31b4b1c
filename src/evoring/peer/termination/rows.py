"""What one peer reports of its progress. Only that peer writes its row, and a later row replaces an earlier one."""

import typing

import msgspec

from evoring.model.views import GainSource, InFlight, Outcome
from evoring.model.vitals import Vitals
from evoring.peer.island_replication.manifest import Losses
from evoring.peer.membership.totals import Totals
from evoring.peer.rpc.calls import Message

OUTCOMES: tuple[Outcome, ...] = typing.get_args(Outcome)
LOST = OUTCOMES.index("lost")
HAS_A_CATALOGUE = ((0, 0),)  # as `cells_held`


class Row(Message, frozen=True, gc=False):
    peer: int
    incarnation: int
    tick: int  # grows within an incarnation
    session: int
    step: int  # of the last commit
    time: int  # Unix seconds, of that commit
    evaluations: int
    failures: int
    settled_claims: int
    missing_copies: int
    disk_fails: bool
    outcome: int  # index into OUTCOMES
    started: int  # Unix seconds
    evaluations_fail: bool
    stuck: bool  # it finds no new structure
    infeasible: int = 0
    forgets_ids: bool = False
    reserved: int = 0  # this and `rate` are no longer used
    rate: int = 0
    made: int = 0  # evaluations of this session, saved or not
    losses: Losses = Losses()
    waits: bool = False  # for its state to be saved
    vitals: Vitals = Vitals()
    per_hour: int = 0  # its recent evaluations
    archive_percent: int = 0
    http: str = ""
    state_time: int = 0  # these two are of its last start, if that lost work
    lost_evaluations: int = 0
    open_lineage: int = 0  # this and the next are no longer used
    sheltered_lineages: int = 0
    successes: int | None = None  # in a thousand recent children
    tally: tuple[int, int] = (0, 0)  # no longer used
    pruned: int = 0
    in_flight: tuple[InFlight, ...] = ()
    advanced: int = 0  # evaluations that a restart would take up again
    done_under: int = -1  # this version of the rules, so that these counts are its last
    reach: object = None  # no longer used
    lacks: int = 0  # see `watchdog`
    missing_files: int = 0  # of the history
    reported: float = 0.0  # when, by the ring's clock
    cells_held: tuple[tuple[int, int], ...] = ()  # empty if its release kept no catalogue. The cells are no longer used
    doubts_its_segment: bool = False  # see `archive.losses`
    entries_at_risk: int = 0  # whose known copies are in one zone
    lineages: tuple[int, ...] = ()  # digests of those that head its islands
    limit: int = 0  # for this and the next, see `search.weights`
    given_up: int = 0
    forgotten: int = 0  # see `search.state`
    under_replicated_s: int = 0  # the age of the oldest thing here that lacks copies
    spent: tuple[int, ...] = ()  # for these three, see `goodput`
    timed: int = 0  # the evaluations in that
    recent: tuple[int, ...] = ()
    cost: int = 0  # in millionths
    prices: tuple[int | None, int | None] = (None, None)  # this and the next two are for `shares`, while it is absent
    under_way: tuple[int, int] = (0, 0)
    paid: int = 0
    gains: dict[GainSource, float] = msgspec.field(default_factory=dict)  # see `search.gains`
    wide_percent: int | None = None
    source: typing.Literal["disk", "copy"] | None = None  # of its last start
    latest_ms: int = 0  # what an evaluation has lately taken

    @property
    def totals(self) -> Totals:
        made, losses = self.evaluations + self.forgotten, self.losses
        return Totals(made, self.failures, self.infeasible, self.pruned, losses.recovered, losses.lost, self.cost)
