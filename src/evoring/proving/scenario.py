"""The scenario file, which the simulator and the drill both run.

A run goes: launch, `start`, warm-up, then time zero. Faults and clients last until `duration_s`. Then everything
heals, the ring gets `settle_s` to repair itself, the operator stops it, and an audit reads everything back.

A scenario's numbers name *places*: a machine and a folder on it. The peers of the run file's roster begin with their
place's number as their id. Any other gets its id from the ring, as does one that comes back after it was removed.
"""

from bisect import bisect
from difflib import get_close_matches
from functools import cache
from importlib import resources
from itertools import accumulate
from pathlib import Path
from random import Random
from typing import Annotated, Any, Literal

import tomli_w
from msgspec import Meta, field, to_builtins
from msgspec.structs import force_setattr, replace

from evoring.model import limits
from evoring.model.errors import InvalidInput
from evoring.model.files import load_toml
from evoring.model.search import ProblemSettings, Search, Section
from evoring.proving.faults import Choice, Fault, PeerCount, PeerId, Preempt, Share, Span, Time
from evoring.proving.history import Targets
from evoring.proving.workload import Shape

SHIPPED = resources.files("evoring.proving") / "scenarios"

Width = Annotated[int, Meta(ge=1, le=256)]
Bandwidth = Annotated[float, Meta(gt=0, le=1e6)]
Mix = Annotated[tuple[tuple[Annotated[int, Meta(ge=1)], Width], ...], Meta(min_length=1)]


class RingSettings(Section, frozen=True):
    peers: Annotated[int, Meta(ge=1, le=limits.PEERS)] = 8  # launched before the start
    evaluators: Width | Mix = 1  # of each peer; or pairs of a number of peers, in proportion, and their evaluators
    spare: PeerCount = 0  # further places, where nothing runs until a `join`
    roster: PeerCount | None = None  # how many the run file names. None: `peers`
    min_peers: PeerCount = 0  # what the start waits for. 0: the roster if that is who is launched, else `peers`
    started: bool = True  # before time zero; or else by a `start` fault, or once everything heals
    # How many, or the peers on each. Consecutive ids share a host; 0: each peer has its own.
    hosts: PeerCount | tuple[Annotated[int, Meta(ge=1)], ...] = 0
    sites: Annotated[int, Meta(ge=1)] | tuple[Annotated[int, Meta(ge=1)], ...] = 1  # how many, or the hosts in each
    zones: bool = False  # each site is a zone, and its peers are told so
    racks: Annotated[int, Meta(ge=1)] = 1  # of each zone; its hosts are dealt to them in turn
    shuffle: Annotated[int, Meta(ge=0)] = 0  # a seed that deals the places to the hosts in random order; 0: in blocks
    aged_archive_mb: Annotated[float, Meta(ge=0, le=1e6)] = 0.0  # each disk starts with this much history

    def __post_init__(self) -> None:
        if isinstance(self.hosts, tuple) and sum(self.hosts) != self.places:
            raise ValueError(f"the hosts have {sum(self.hosts)} peers in all, but the ring has {self.places}")
        if isinstance(self.sites, tuple) and sum(self.sites) != self.host_count:
            raise ValueError(f"the sites have {sum(self.sites)} hosts in all, but the ring has {self.host_count}")
        if self.site_count > self.host_count:
            raise ValueError(f"{self.site_count} sites need as many hosts, but the ring has {self.host_count}")
        if max(self.named, self.min_peers) > self.places:
            raise ValueError(f"the roster and min_peers must fit into the ring's {self.places} places")
        if self.aged_archive_mb and self.start_argument is not None:
            raise ValueError("an aged ring must begin with its whole roster")

    @property
    def places(self) -> int:
        return self.peers + self.spare

    @property
    def named(self) -> int:
        return self.peers if self.roster is None else self.roster

    @property
    def start_argument(self) -> int | None:
        return self.min_peers or (None if self.named == self.peers else self.peers)

    @property
    def host_count(self) -> int:
        return len(self.hosts) if isinstance(self.hosts, tuple) else min(self.hosts or self.places, self.places)

    @property
    def site_count(self) -> int:
        return len(self.sites) if isinstance(self.sites, tuple) else self.sites

    @property
    def widths(self) -> tuple[int, ...]:
        """The evaluators of each place."""
        return _widths(self.places, self.mix, self.shuffle)

    @property
    def mix(self) -> Mix:
        return self.evaluators if isinstance(self.evaluators, tuple) else ((1, self.evaluators),)

    def host_of(self, peer: int) -> int:
        return _group_of(_shuffled(self.places, self.shuffle)[peer] if self.shuffle else peer, self.places, self.hosts)

    def site_of(self, peer: int) -> int:
        return _group_of(self.host_of(peer), self.host_count, self.sites)

    def zone_of(self, peer: int) -> str:
        """The label that the peer is started with."""
        rack = f"/rack{self.host_of(peer) % self.racks}" if self.racks > 1 else ""
        return f"zone{self.site_of(peer)}{rack}" if self.zones else ""


def _group_of(item: int, items: int, groups: int | tuple[int, ...]) -> int:
    """Consecutive items share a group. `groups` is their number, or the size of each."""
    if isinstance(groups, tuple):
        return bisect(list(accumulate(groups)), item)
    return item * groups // items if 0 < groups < items else item


@cache
def _widths(places: int, mix: Mix, seed: int) -> tuple[int, ...]:
    counts = tuple(count for count, _ in mix)
    widths = [mix[_group_of(place * sum(counts) // places, sum(counts), counts)][1] for place in range(places)]
    return tuple(Random(f"widths/{seed}").sample(widths, places) if seed else widths)


@cache
def _shuffled(places: int, seed: int) -> list[int]:
    return Random(seed).sample(range(places), places)


class Link(Section, frozen=True):
    """Of one place, if it differs from the rest."""

    peer: PeerId
    up_mb_s: Bandwidth
    down_mb_s: Bandwidth


class Machines(Section, frozen=True):
    """The hardware when nothing is wrong. A drill has real hardware, and on one machine reads only the sites' delay."""

    latency_s: Time = 0.0005  # one way
    jitter_s: Time = 0.0005
    site_round_trip_s: Time = 0.0  # added to a round trip between two sites, half each way
    bandwidth_mb_s: Bandwidth = 100.0
    links: tuple[Link, ...] = ()
    tcp_window: bool = False  # CUBIC's. Without it, streams take long and lossy links about as well as with BBR
    sync_s: Time = 0.004
    launch_s: Time = 0.5  # from the launch of a process until the peer in it runs
    cores: PeerCount = 0  # that all the peers share; launches then burn `launch_s`. 0: work costs no CPU time
    burnt: bool = False  # evaluations use those cores too
    backups: Literal["snapshots", "files"] = "snapshots"  # a peer can tell that files were copied back

    def link_of(self, peer: int) -> Link | None:
        return next((each for each in self.links if each.peer == peer), None)

    @property
    def least_mb_s(self) -> float:
        return min([self.bandwidth_mb_s, *(min(each.up_mb_s, each.down_mb_s) for each in self.links)])


class Load(Section, frozen=True):
    """Requests arrive at random moments, at Zipf-chosen peers and keys. The five shares are weights."""

    per_second: Annotated[float, Meta(ge=0, le=1e6)] = 2.0
    best: Share = 0.5
    get: Share = 0.39
    top: Share = 0.1
    submit: Share = 0.01
    status: Share = 0.0
    elites_per_second: Annotated[float, Meta(gt=0, le=1e6)] = 0.5  # further reads, if there is a front or niches
    zipf: Annotated[float, Meta(ge=0, le=10)] = 1.0  # the exponent; 0 is uniform
    top_k: Annotated[int, Meta(ge=1, le=limits.TOP_K)] = 10
    timeout_s: Span = 10.0

    def __post_init__(self) -> None:
        if self.best + self.get + self.top + self.submit + self.status == 0:
            raise ValueError("the shares of best, get, top, submit and status are all 0")


class ForkSettings(Section, frozen=True):
    """The run is a fork of one that lost its power after a few seconds. Only the simulator reads this."""

    peers: Annotated[int, Meta(ge=0, le=16)] = 0  # of the old run; 0: there is none
    fitness: Literal["same", "declared", "undeclared"] = "same"  # or changed, and whether the run file says so


class Scenario(Section, frozen=True):
    version: Literal[1] = 1
    name: str = ""
    description: str = ""
    seed: Annotated[int, Meta(ge=0, le=2**62)] = 0
    warm_up: Time | Literal["full"] = 0.0  # seconds, or long enough to fill the islands with founders
    duration_s: Span = 30.0
    settle_s: Time = 25.0
    finish_within_s: Span = 90.0  # how long to wait for "finished" after the stop
    ring: RingSettings = field(default_factory=RingSettings)
    machines: Machines = field(default_factory=Machines)
    search: Search = field(default_factory=Search)
    workload: Shape = field(default_factory=Shape)
    real_problem: bool = False  # a drill runs `search.problem` in place of the workload
    clients: Load = field(default_factory=Load)
    fork: ForkSettings = field(default_factory=ForkSettings)
    targets: Targets = field(default_factory=Targets)
    faults: tuple[Fault, ...] = ()

    def __post_init__(self) -> None:
        if self.warm_up == "full":
            islands = replace(self.search.islands, founders=self.search.islands.population)
            force_setattr(self, "search", replace(self.search, islands=islands))
        if self.real_problem and (self.clients.submit or any(fault.kind == "flood" for fault in self.faults)):
            raise ValueError("clients submit the workload's structures, so a real problem needs clients.submit = 0")
        if self.real_problem and (self.shape.signs or self.shape.niches):
            raise ValueError("only the workload logs objectives and niches, so a real problem can have neither")
        if self.search.problem.steps:
            raise ValueError("the checker knows only the relative grid, so a scenario can have no problem.steps")
        if (last := max((each.peer for each in self.machines.links), default=0)) >= self.ring.places:
            raise ValueError(f"machines.links names peer {last}; the ring has 0 to {self.ring.places - 1}")
        for number, fault in enumerate(self.faults, 1):
            where = f"fault {number} ({fault.kind})"
            if fault.at_s + (fault.repeat - 1) * fault.every_s >= self.duration_s:
                raise ValueError(f"{where} would begin after the faults end, at duration_s = {self.duration_s:g}")
            if (
                isinstance(fault, Preempt)
                and fault.at_s + (fault.repeat - 1) * fault.every_s + fault.notice_s > self.duration_s
            ):
                raise ValueError(f"the notice of {where} would outlast the faults, at duration_s = {self.duration_s:g}")
            for victims in (getattr(fault, key, None) for key in ("victims", "against", "bridges")):
                named = (victims.first or 0,) if isinstance(victims, Choice) else victims
                if isinstance(named, tuple) and max(named, default=0) >= self.ring.places:
                    raise ValueError(f"{where} names peer {max(named)}; the ring has 0 to {self.ring.places - 1}")

    @property
    def shape(self) -> Shape:
        """The workload, with what follows from the search filled in."""
        islands, problem = self.search.islands, self.search.problem
        shape = replace(self.workload, members=islands.count * islands.population, minimize=problem.sign < 0)
        return replace(shape, signs=problem.signs * (len(problem.signs) > 1), niches=problem.niches)

    @property
    def problem(self) -> ProblemSettings:
        return replace(self.search.problem, noisy=self.search.problem.noisy or self.workload.noise > 0)

    @property
    def warm_up_s(self) -> float:
        """From `start` to time zero. It is fixed beforehand, so that the machines of a drill agree on it."""
        if self.warm_up != "full":
            return self.warm_up
        return 10.0 + self.shape.members * (1.1 * self.shape.fill_cost_s / min(self.ring.widths) + 0.01)


def shipped_names() -> list[str]:
    return sorted(entry.name.removesuffix(".toml") for entry in SHIPPED.iterdir() if entry.name.endswith(".toml"))


def as_toml(scenario: Scenario) -> str:
    """A file that gives this very scenario, with only what differs from the defaults."""

    def changed(table: dict[str, Any], defaults: dict[str, Any]) -> dict[str, Any]:
        differing = {key: value for key, value in table.items() if value != defaults.get(key)}
        return {k: changed(v, defaults.get(k, {})) if isinstance(v, dict) else v for k, v in differing.items()}

    return tomli_w.dumps(changed(to_builtins(scenario), to_builtins(Scenario())))


def load(file_or_name: str | Path) -> Scenario:
    """Read a scenario file, or the shipped scenario of that name."""
    path = Path(file_or_name)
    if not path.is_file() and str(file_or_name) in shipped_names():
        path = Path(str(SHIPPED / f"{file_or_name}.toml"))
    elif not path.exists() and not path.suffix:
        nearest = get_close_matches(str(file_or_name), shipped_names(), 1)
        hint = f"did you mean {nearest[0]}?" if nearest else "`evoring simulate --list` shows the shipped ones"
        raise InvalidInput(f"{file_or_name} is neither a file nor a shipped scenario; {hint}")
    scenario = load_toml(path, Scenario)
    return scenario if scenario.name else replace(scenario, name=path.stem)
