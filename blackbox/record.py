"""All that a scenario leaves for the checker. Times are Unix seconds, from the one clock of this machine.

A *slot* is one address with one data folder; a *launch* is one process in it.
"""

from typing import Any, Literal

from msgspec import Struct

NEVER = 1e18
FAILING = "submit-without-a-fitness"  # the name of a structure whose evaluation raises
Disk = Literal["own", "empty", "old", "damaged"]
FaultKind = Literal[
    "pause",
    "partition",
    "one-way",
    "loss",
    "full",
    "unreadable",
    "stall",
    "overload",
    "shrunk",  # the ring may have as few members as these slots
    "split",  # `recover` has given up members that still exist, so each side is a ring
    "repeat",  # a planted record is repeated after a restart, which makes it late
]


class Setup(Struct, frozen=True):
    peers: int = 6
    numbered: bool = True  # `init --peers` and `--id`, or neither
    cost_s: float = 0.1
    weight_bytes: int = 2_000
    padding: int = 0  # random bytes in each structure, and so in the history
    ties: bool = False
    noisy: bool = False
    sign: int = 1  # -1 minimizes
    rise_per_s: float = 0.1  # against noise of 1, so over half of the best hundred are older than P8's 5 s
    population: int = 20
    size: int = 100
    copies: int = 3
    disk_mb: float = 200
    history_mb: float | None = None  # 0.2.0 has no such setting
    requests_per_s: float = 30
    submits_per_s: float = 2
    machines: tuple[int, ...] = ()  # how many peers each has; by default one
    zones: str = ""  # a letter for each slot, repeated as needed; by default the peers name none
    cores: int = 0  # shared by all peers; 0 leaves them unpinned
    small_disks: bool = False
    stalling_disks: bool = False
    evaluators: int = 1
    leave_on_exit: bool = False
    upgrade: bool = False  # it begins with the command in BLACKBOX_PREVIOUS
    stop: str = ""  # lines of the search file's [stop]
    lasts_s: float = 0  # beyond the few minutes that any may take. Such a scenario is played only by name

    def machine(self, slot: int) -> int:
        machines = [machine for machine, count in enumerate(self.machines) for _ in range(count)]
        return machines[slot] if slot < len(machines) else slot

    def zone(self, slot: int) -> str:
        return self.zones[slot % len(self.zones)] if self.zones else ""


class Evaluation(Struct):
    name: str
    fitness: float
    start: float
    end: float


class Launch(Struct):
    slot: int
    peer: int | None
    disk: Disk
    start: float
    end: float = NEVER
    signal: str = ""
    signalled: float = NEVER
    exit_status: int | None = None
    may_exit: bool = False  # the scenario expects it to give way
    leaves_on_exit: bool = False
    is_wrong: bool = False  # its machine computes another fitness
    events: list[dict[str, Any]] = []
    evaluations: list[Evaluation] = []

    @property
    def ids(self) -> set[int]:
        """A process that finds itself removed joins again under another."""
        return {peer for peer in (self.peer, *(event.get("peer") for event in self.logged("boot"))) if peer is not None}

    def logged(self, *names: str) -> list[dict[str, Any]]:
        return [event for event in self.events if event["event"] in names]


class Call(Struct):
    """An HTTP request. Status 0 means no answer."""

    kind: str
    slot: int
    start: float
    end: float
    status: int
    request: Any
    body: Any
    audit: bool = False  # made after the finish


class Command(Struct):
    words: list[str]
    slots: list[int]
    start: float
    end: float
    exit_status: int
    output: str


class Fault(Struct):
    kind: FaultKind
    sides: list[list[int]]  # of slots; one list unless the network is cut
    start: float
    end: float = NEVER

    @property
    def slots(self) -> set[int]:
        return {slot for side in self.sides for slot in side}


class Expectation(Struct):
    """What only its scenario knows to demand."""

    promise: str
    claim: str
    held: bool
    time: float


class Gauge(Struct):
    slot: int
    time: float
    resident_bytes: int
    disk_bytes: int


class Record(Struct):
    scenario: str
    setup: Setup
    start: float
    end: float = NEVER  # before the peers are shut down
    leaders_that_fit: int | None = None  # if `init` has warned that not all will
    load: float = 0  # the whole machine's load average for each core, over the last minute
    launches: list[Launch] = []
    calls: list[Call] = []
    commands: list[Command] = []
    faults: list[Fault] = []
    expectations: list[Expectation] = []
    gauges: list[Gauge] = []
    exported: list[tuple[str, float]] = []  # id and fitness, in the order of archive.csv

    @property
    def in_flight(self) -> int:
        """Each evaluator's last line in the log may be a result that never reached its peer."""
        return self.setup.evaluators

    def answers(self, *kinds: str) -> list[Call]:
        return [call for call in self.calls if call.kind in kinds and call.status == 200]

    def logged(self, *names: str) -> list[tuple[Launch, dict[str, Any]]]:
        found = [(launch, event) for launch in self.launches for event in launch.logged(*names)]
        return sorted(found, key=lambda pair: pair[1]["time"])

    def commanded(self, *names: str) -> list[Command]:
        return [command for command in self.commands if command.words[0] in names]

    def at(self, time: float) -> str:
        return f"{time - self.start:.2f} s"
