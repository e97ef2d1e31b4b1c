"""What a scenario can do to a ring, and to whom. Each struct is one `[[faults]]` table, named by its `kind`."""

from collections.abc import Iterable
from random import Random
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from evoring.model import limits

GRACE_S = 10.0  # from SIGTERM to SIGKILL

Share = Annotated[float, Meta(ge=0, le=1)]
Time = Annotated[float, Meta(ge=0, le=1e7)]
Span = Annotated[float, Meta(gt=0, le=1e7)]
PeerId = Annotated[int, Meta(ge=0, lt=limits.PEERS)]
PeerCount = Annotated[int, Meta(ge=0, le=limits.PEERS)]

Rule = Literal["random", "neighbours", "consecutive", "host", "site", "token_holder", "best_holders", "everyone"]
DiskState = Literal["intact", "empty", "old", "damaged", "full"]


class Choice(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """A rule for picking victims.

    `count` or `share` (of the ring) says how many: peers for `random` and `neighbours`, hosts for `host`, sites for
    `site`, and for `token_holder` the holder and then the peers that last passed the token on. `best_holders` without
    either means all of them. `consecutive` counts up from `first`, and goes on from there each time the fault repeats.
    """

    choose: Rule
    count: PeerCount | None = None
    share: Share | None = None
    first: PeerId | None = None  # neighbours, consecutive: where they begin; host, site: a peer on it
    skip: PeerCount = 0  # neighbours: begin this many places clockwise of `first`


Victims = Rule | Choice | tuple[PeerId, ...]


class Timed(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True, tag_field="kind"
):
    at_s: Time = 0.0
    repeat: Annotated[int, Meta(ge=1, le=100_000)] = 1  # victims are drawn anew each time
    every_s: Span = 10.0

    @property
    def kind(self) -> str:
        return str(self.__struct_config__.tag)


class Aimed(Timed, frozen=True, kw_only=True):
    victims: Victims = "random"


class Lasting(Aimed, frozen=True, kw_only=True):
    for_s: Span | None = None  # None: until everything heals


class Crash(Lasting, frozen=True, kw_only=True):
    """The victims go down, and are all launched again at `at_s + for_s`."""

    spread_s: Time = 0.0  # a burst: each goes down at its own moment within this time
    disk: DiskState = "intact"
    old_by_s: Span = 30.0  # an old disk is the disk as it was this long before `at_s`
    full_for_s: Span = 10.0  # a full disk stays so this long after the launch
    new_address: bool = False


class Kill(Crash, frozen=True, kw_only=True, tag="kill"):
    """SIGKILL: connections close, and the disk keeps all that was written."""


class PowerLoss(Crash, frozen=True, kw_only=True, tag="power_loss"):
    """The machine falls silent, and what was not synced is gone."""


class Terminate(Crash, frozen=True, kw_only=True, tag="terminate"):
    """SIGTERM, and SIGKILL if the peer outstays its grace time."""

    leave_within_s: Time = 0.0  # more time, in which it leaves the ring if it can. It then comes back as a newcomer


class Leave(Aimed, frozen=True, kw_only=True, tag="leave"):
    """The machine falls silent and never returns. Once everything heals, the operator retires the peer."""


class Preempt(Aimed, frozen=True, kw_only=True, tag="preempt"):
    """A cloud takes the machines back. Each gets SIGTERM, leaves the ring if it can, and is gone after `notice_s`."""

    notice_s: Span = 15.0
    leave_within_s: Span = 7.0  # what `--grace-s 10` gives; deploy/kubernetes.yaml allows 9.8 s

    def __post_init__(self) -> None:
        if getattr(self.victims, "choose", self.victims) in ("token_holder", "best_holders"):
            raise ValueError("the victims of a preemption must be known beforehand")


class KillEvaluators(Aimed, frozen=True, kw_only=True, tag="kill_evaluators"):
    """SIGKILL for evaluator processes of the victims, as when a machine runs out of memory."""

    count: Annotated[int, Meta(ge=1)] = 1  # of each victim, or all that it has


class Pause(Lasting, frozen=True, kw_only=True, tag="pause"):
    """SIGSTOP for the peer and its evaluator; their clock runs on."""


class SlowDisk(Lasting, frozen=True, kw_only=True, tag="slow_disk"):
    sync_s: Span = 0.5


class FullDisk(Lasting, frozen=True, kw_only=True, tag="full_disk"):
    """Writes fail."""

    twins_only: bool = False  # on the disks that twins of the victims bring, and not on the victims' own


class StalledDisk(Lasting, frozen=True, kw_only=True, tag="stalled_disk"):
    """No sync returns until the fault ends, and all that follows it waits."""


class UnreadableDisk(Lasting, frozen=True, kw_only=True, tag="unreadable_disk"):
    """I/O errors on a disk that is intact."""

    share: Share = 1.0  # of the operations
    writes_fail: bool = True
    bundles: Literal["readable", "unreadable", "absent"] = "readable"  # in the simulator; "absent" gives no error


DiskFault = SlowDisk | FullDisk | StalledDisk | UnreadableDisk


def disk_error(faults: Iterable[DiskFault], rng: Random, *, writes: bool, of_twin: bool) -> str | None:
    """What SQLite would say to one operation on a disk that is under these faults."""
    for fault in faults:
        if isinstance(fault, FullDisk) and writes and (of_twin or not fault.twins_only):
            return "database or disk is full"
        if isinstance(fault, UnreadableDisk) and (fault.writes_fail or not writes) and rng.random() < fault.share:
            return "disk I/O error"
    return None


class SlowPeer(Lasting, frozen=True, kw_only=True, tag="slow_peer"):
    """A starved machine: the peer runs for one part in `factor` of every `period_s`."""

    factor: Annotated[float, Meta(gt=1, le=1000)] = 10.0
    period_s: Span = 1.0


class ClockJump(Lasting, frozen=True, kw_only=True, tag="clock_jump"):
    """The wall clock is wrong by `by_s`, and jumps back when the fault ends."""

    by_s: Annotated[float, Meta(ge=-1e9, le=1e9)] = 3600.0


class BadNetwork(Lasting, frozen=True, kw_only=True, tag="bad_network"):
    """Conditions on what the victims send."""

    victims: Victims = "everyone"
    across: bool = False  # instead on the links between the victims and the rest, each way, as between two zones
    loss: Share = 0.0
    duplicate: Share = 0.0
    reorder: Share = 0.0  # this share is held back by up to `reorder_s`, so that others pass
    reorder_s: Span = 0.05
    delay_s: Time = 0.0
    jitter_s: Time = 0.0

    def harms(self, is_from_a_victim: bool, is_for_a_victim: bool) -> bool:
        return is_from_a_victim != is_for_a_victim if self.across else is_from_a_victim


class Partition(Lasting, frozen=True, kw_only=True, tag="partition"):
    """Cuts the victims off from the rest, or only from the peers in `against`."""

    lose: Literal["both", "sent", "received"] = "both"  # as the victims see it
    against: Victims | None = None
    bridges: Victims | None = None  # these still reach both sides


class Churn(Timed, frozen=True, kw_only=True, tag="churn"):
    """Crashes at random moments. The shares say how a peer goes down and how it comes back."""

    for_s: Span | None = None
    per_minute: Annotated[float, Meta(gt=0, le=60)] = 0.03  # the share of the ring that crashes in a minute
    down_s: Span = 60.0  # the mean of an exponential distribution
    power_loss: Share = 0.0
    empty: Share = 0.0
    old: Share = 0.0
    damaged: Share = 0.0
    full: Share = 0.0
    new_address: Share = 0.0
    old_by_s: Span = 30.0

    def __post_init__(self) -> None:
        if self.empty + self.old + self.damaged + self.full > 1 + 1e-9:
            raise ValueError("the shares of empty, old, damaged and full disks add up to more than 1")


class Flood(Lasting, frozen=True, kw_only=True, tag="flood"):
    """Clients submit new structures, worse than anything that the search finds, to the victims."""

    victims: Victims = "everyone"
    per_second: Annotated[float, Meta(gt=0, le=1e6)] = 10.0
    timeout_s: Span = 10.0  # then the client closes its connection


class Stop(Timed, frozen=True, kw_only=True, tag="stop"):
    """The operator asks the ring to finish up."""


class Retire(Aimed, frozen=True, kw_only=True, tag="retire"):
    """The operator gives up on the victims. The ring refuses that for a peer that is up."""


class Recover(Aimed, frozen=True, kw_only=True, tag="recover"):
    """The operator has the victims give up every member that they cannot reach, rightly or not."""


class Start(Aimed, frozen=True, kw_only=True, tag="start"):
    """An operator at each victim asks for the start."""

    min_peers: Annotated[int, Meta(ge=1, le=limits.PEERS)] | None = None  # None: the ring's


class Join(Aimed, frozen=True, kw_only=True, tag="join"):
    """Launches the victims that are spare, or that have left the ring."""

    disk: Literal["empty", "intact"] = "empty"


class Drain(Aimed, frozen=True, kw_only=True, tag="drain"):
    """The operator drains the victims that are up. One that has left stays away until a `join`."""


class Change(Timed, frozen=True, kw_only=True):
    to: dict[str, int | float] = {}


class ChangeRules(Change, frozen=True, kw_only=True, tag="stop_rules"):
    confirmed: bool = False


class Continue(Change, frozen=True, kw_only=True, tag="continue"):
    """Takes up a finished run, with these changes to its stop rules."""


class Configure(Change, frozen=True, kw_only=True, tag="configure"):
    """The settings have their dotted names."""


class Twin(Aimed, frozen=True, kw_only=True, tag="twin"):
    """The operator starts a victim's id a second time, with an empty disk at a new address."""


class WrongMachines(Aimed, frozen=True, kw_only=True, tag="wrong_machines"):
    """Machines with stale data try to join, all at once. They share the victims' places in the network."""

    count: Annotated[int, Meta(ge=1, le=250)] = 1  # for each victim
    by: Annotated[float, Meta(ge=-1e6, le=1e6)] = 100.0  # added to every fitness


Fault = (
    Kill
    | PowerLoss
    | Terminate
    | Leave
    | Preempt
    | KillEvaluators
    | Pause
    | SlowDisk
    | FullDisk
    | StalledDisk
    | UnreadableDisk
    | SlowPeer
    | ClockJump
    | BadNetwork
    | Partition
    | Churn
    | Flood
    | Stop
    | Retire
    | Recover
    | Start
    | Join
    | Drain
    | ChangeRules
    | Continue
    | Configure
    | Twin
    | WrongMachines
)
