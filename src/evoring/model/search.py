"""The settings of a search and of a run, as the TOML files hold them."""

import math
import os
from collections.abc import Mapping
from typing import Annotated, Any, Final, Literal

import msgspec
from msgspec import Meta, field

from evoring.migrate.documents import clamp_settings
from evoring.model import limits
from evoring.model.baseline import Baseline, Flagged
from evoring.model.candidate import Result, structure_id
from evoring.model.record import Record, Traits, seal

RUN_FORMAT = 7
SLOW_REFERENCE_S = 10.0  # `init` waits no longer for an evaluation, and nor does a machine with the run's hashes
LEAST_DISK_MB = 0.001
MOST_WHOLE = 2**63 - 1  # as far as TOML's integers go

Count = Annotated[int, Meta(ge=1, le=2**53)]
Whole = Annotated[int, Meta(ge=0, le=MOST_WHOLE)]
Names = tuple[Annotated[str, Meta(min_length=1)], ...]
Seconds = Annotated[float, Meta(gt=0, le=1e12)]
Direction = Literal["maximize", "minimize"]
Objectives = Annotated[
    dict[Annotated[str, Meta(min_length=1, max_length=100)], Direction], Meta(max_length=limits.OBJECTIVES)
]
Grid = Annotated[tuple[Count, ...], Meta(max_length=limits.NICHE_SIDES)]
FOUNDERS = 8
TIDIED: Final = "tidied"
PITCH_READER = 4  # the rules by which a new run reads flight logs
PITCH = "pitch problem"  # a key in the identity of that problem and of its subclasses


class Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    pass


class ProblemSettings(Section, frozen=True):
    factory: str = "evoring.pitch:PitchProblem"
    direction: Direction = "maximize"  # with objectives, that of the first
    objectives: Objectives = {}  # in the order of the fitness's items
    niches: Grid = ()  # the cells along each side
    steps: dict[str, Annotated[float, Meta(gt=0, le=1e300)]] = {}  # of the front's grid, by objective; else relative
    timeout_s: Seconds = 600.0
    options: dict[str, Any] = {}
    seed_from: str = ""  # an export whose candidates seed the islands; a relative path counts from `directory`
    # The problem's code runs in this folder and imports from it. It may differ between machines; empty: no folder.
    directory: str = ""
    inputs: Names = ()  # data that is hashed, and read in place
    outputs: Names = ()  # paths that evaluations share for writing
    environment: Names = ()  # variables that the fitness reads
    ignore: Names = ()  # patterns for what the snapshot leaves out
    # On, each evaluator works in its own real copy of the snapshot, which no edit or other evaluator reaches. So those
    # with scratch files take no turns. It is off since a copy costs disk, and shares no `outputs` in the project.
    # Unset, `init` turns it on for a noisy problem that starts programs, and a later first program holds the run.
    # Turn it on if evaluations take turns. See journal/isolation.md.
    # "tidied" is for a problem that counts on a private folder; see `evaluate.isolation.tidying`.
    isolated: bool | Literal["tidied"] | None = None
    threads: Annotated[int, Meta(ge=1, le=4096)] = 1  # of BLAS and OpenMP, in each evaluator
    # On, two evaluations of one structure may differ, and machines are compared only by their hashes. That lets such a
    # function run at all, and `minimize` then repeats its leaders, for a true loss about 30% lower. It is off since
    # hashes find fewer wrong machines than a repeated score does. Turn it on only if the fitness varies.
    # See journal/one-fitness.md and journal/noisy-winner.md.
    noisy: bool = False
    tolerance: Annotated[float, Meta(ge=0, le=1e9)] = (
        1e-4  # by which they may differ otherwise, as a share of the fitness
    )
    # The objectives that vary with the machine, as times do. Unset: without `noisy`, all that vary; with it, none.
    measured: Names | None = None
    # For each evaluator; 0.5: two share one. It keeps evaluators from crowding one GPU, a gain that was never measured.
    # At 0 none is assigned, as most problems need none. Set it if yours trains on one. See journal/long-evaluations.md.
    gpus: Annotated[float, Meta(ge=0, le=1024)] = 0.0
    # On, `trial().report` may end an evaluation that lags behind. About nine in ten then end early; the gain in loss
    # over no pruning was not measured. It is off since it can drop a slow starter, and people also report only for the
    # timeout. Turn it on if early reports foretell the last. See journal/long-evaluations.md.
    prune: bool = False
    prune_after: Annotated[float, Meta(gt=0, le=1e18)] = 3.0  # the first step at which it may
    trials_dir: str = ""  # for checkpoints and rungs; empty: in the launcher's folder, or else in the peer's
    checkpoint_mb: Annotated[float, Meta(gt=0, le=1e12)] = 20_000.0  # for each evaluation
    method: Literal["auto", "es", "islands"] = "auto"  # of a function with a space; see `optimize/methods/choice.py`
    # The most structures that one call of `evaluate_batch` gets; 0: 256. With it, a function with a space gets many
    # points at once, and one of 100 floats scored 30 times as many a second. It is off since the function must be
    # written for that. Set it if one call scores many points in little more time than one. See journal/batches.md.
    batch: Annotated[int, Meta(ge=0, le=100_000)] = 0
    # How many calls of `breed` a peer runs at once, apart from its evaluators. With a model that takes 11 s to answer,
    # 32 raised the cores' use from 6% to 44%. At 0 the evaluators breed, which is far quicker for a cheap `breed`, and
    # needs none that is safe for threads. Set it if `breed` waits for something. See journal/breeders.md.
    breeders: Annotated[int, Meta(ge=0, le=limits.BREEDERS)] = 0

    def __post_init__(self) -> None:
        if (cells := math.prod(self.niches)) > limits.NICHES:
            raise ValueError(f"niches makes {cells:,} cells; the limit is {limits.NICHES:,}")
        if unknown := sorted(self.steps.keys() - list(self.objectives)[1:]):
            raise ValueError(f"steps names {unknown[0]!r}, but only the objectives after the first have a grid")
        if unknown := [name for name in self.measured or () if name not in (*self.objective_names, "violation")]:
            raise ValueError(f"measured names {unknown[0]!r}; it may name {list(self.objective_names)} or violation")
        msgspec.structs.force_setattr(self, "direction", next(iter(self.objectives.values()), self.direction))

    @property
    def is_pitch(self) -> bool:
        return self.factory == ProblemSettings().factory

    @property
    def is_a_call(self) -> bool:
        """Whether `minimize` or `maximize` has made the search."""
        return self.factory.startswith("evoring.optimize.")

    @property
    def has_project(self) -> bool:
        """The built-in problem has no code there, and its identity covers its data."""
        return bool(self.directory) and not self.is_pitch

    @property
    def objective_names(self) -> tuple[str, ...]:
        return tuple(self.objectives) or ("fitness",)

    def may_be_measured(self, objective: str) -> bool:
        return not self.noisy if self.measured is None else objective in self.measured

    def still_flagged(self, baseline: Baseline) -> list[Flagged]:
        """A shift is excused once its objective has been declared as measured."""
        return [each for each in baseline.flagged if each.was_measured or not self.may_be_measured(each.objective)]

    def path_of(self, name: str) -> str:
        return os.path.abspath(os.path.join(self.directory, os.path.expanduser(name)))

    @property
    def sign(self) -> float:
        """A fitness times this is a score, which is always better when higher."""
        return 1.0 if self.direction == "maximize" else -1.0

    @property
    def step_sizes(self) -> tuple[float, ...]:
        """One for each objective. With 0 its steps are relative."""
        return tuple(self.steps.get(name, 0.0) for name in self.objectives)

    @property
    def signs(self) -> tuple[float, ...]:
        """One for each objective. A plain fitness has none."""
        return tuple(1.0 if each == "maximize" else -1.0 for each in self.objectives.values())


class IslandSettings(Section, frozen=True):
    count: Count = 4
    population: Count = 200
    tournament: Annotated[int, Meta(ge=1, le=1000)] = 8
    # The random structures that an island starts from. It grows towards `population` when it stalls.
    founders: Whole = 0  # 0: all of `population` for the pitch problem or with seeds, and otherwise FOUNDERS
    draw_every: Whole = 50  # the most evaluations between draws from the leaderboard; 0: never
    parents: Annotated[int, Meta(ge=2, le=1000)] = 2  # `breed` gets two tournament winners, then the island's best
    # The most children under way for each evaluator. Fewer have fresher parents: with `minimize`'s operators, the mean
    # log10 of the best loss was -4.3 at 1, -2.1 at 4 and 0.3 at 16. At 0 there is no limit, so that quick evaluations
    # never wait for a claim. Set it if `breed` fits a model to its parents. See journal/operators.md.
    lookahead: Whole = 0
    wide: bool = True  # whether children are also bred from the whole ring's best. See journal/wide-island.md

    @property
    def refusal(self) -> str | None:
        if (members := self.count * self.population) > limits.MEMBERS_PER_PEER:
            return f"islands.count times islands.population is {members}; the limit is {limits.MEMBERS_PER_PEER}"
        return None


class ArchiveSettings(Section, frozen=True):
    copies: Annotated[int, Meta(ge=1, le=9)] = 3
    size: Count = 1000
    # A peer's share; spare copies may take as much again.
    disk_mb: Annotated[float, Meta(ge=LEAST_DISK_MB, le=1e9)] = 200.0


class HistorySettings(Section, frozen=True, omit_defaults=True):
    # On each peer; beyond it the oldest rows are deleted. By default it follows the peer's evaluators and its disk.
    disk_mb: Annotated[float, Meta(ge=0.01, le=1e9)] | None = None


class MemberSettings(Section, frozen=True, omit_defaults=True):
    # A standing order to retire peers that are down for so long. With it and `--leave-on-exit`, 40 machines that were
    # replaced in waves finished with no operator, in 3 runs of 3. At 0 there is none, since retiring a peer gives up
    # its disk. Set it where machines vanish for good. See journal/next-config.md and journal/long-run.md.
    retire_after_s: Annotated[float, Meta(ge=0, le=1e12)] = 0.0


class StopRules(Section, frozen=True, omit_defaults=True):
    evaluations: Count | None = None
    evaluations_per_peer: Count | None = None
    duration_s: Seconds | None = None
    target_fitness: Annotated[float, Meta(ge=-1e308, le=1e308)] | None = None
    evaluations_without_improvement: Count | None = None
    cost: Annotated[float, Meta(gt=0, le=1e12)] | None = None  # the sum of all that `Child` and `Result` report

    @property
    def counts_evaluations(self) -> bool:
        """Otherwise only time is dear. A budget that outlasts the duration at 10,000 a second does not count."""
        budgets = self.evaluations, self.evaluations_per_peer, self.evaluations_without_improvement
        return min(filter(None, budgets), default=math.inf) < 10_000 * (self.duration_s or math.inf)


class Search(Section, frozen=True):
    problem: ProblemSettings = field(default_factory=ProblemSettings)
    islands: IslandSettings = field(default_factory=IslandSettings)
    archive: ArchiveSettings = field(default_factory=ArchiveSettings)
    members: MemberSettings = field(default_factory=MemberSettings)
    history: HistorySettings = field(default_factory=HistorySettings)
    stop: StopRules = field(default_factory=StopRules)


class Restored(Section, frozen=True, kw_only=False):
    """What a run had behind it when its backup was taken."""

    totals: tuple[int, ...]  # as in `peer/membership/totals.py`
    elapsed_s: float
    history_until_ms: int  # files of the history that were begun later are this ring's


class Fork(Section, frozen=True, omit_defaults=True, kw_only=False):
    """The run whose results this one imports. The first four are that run's, which its folders do not say."""

    run_id: str = ""  # empty: this run is no fork
    peers: Annotated[int, Meta(ge=0, le=limits.PEERS)] = 0
    population: Count = 1
    sign: float = 1.0
    # On, every old result is scored again. That covers a change of data which the hashes and a sample of results miss;
    # its gain was not measured. It is off since it costs an evaluation for each result. Turn it on if the problem is
    # known to differ, or a stranger may have run a peer. See journal/forks.md.
    rescore: bool = False
    drop_peers: tuple[int, ...] = ()
    drop_code: tuple[str, ...] = ()
    format_at_init: int = 1  # the old run's
    without: tuple[Annotated[int, Meta(ge=0, lt=limits.IDS)], ...] = ()  # old peers whose folders have been given up
    earlier_run_id: str = ""  # these two are the old run's `run_id` and `without`, if that is a fork too
    earlier_without: tuple[int, ...] = ()
    restores: Restored | None = None  # if this run goes on from a backup of that one
    has_read_undeclared: bool = False  # the restored scores may depend on files that no `init` has seen
    objectives: Objectives = {}  # these three are the old run's
    niches: Grid = ()
    steps: dict[str, float] = {}
    is_of_gathered: bool = False  # it imports the old ring's gathered result, and none of its peers' folders
    is_of_backup: bool = False  # likewise, it imports a backup that `--from` names
    backup_evaluations: int = 0  # of the backup that was named. One with fewer is older, and may lack its entries
    drop_below: float | None = None  # results with a lower score in the old run are left out
    settings: str = "{}"  # JSON, as TOML has no null: what `configure` had changed, with which the ring is founded
    stop_as_written: StopRules | None = None  # the search file's or the call's, where those are not `stop`

    @property
    def imports_a_backup(self) -> bool:
        return bool(self.is_of_backup or self.is_of_gathered or self.restores)


class Reference(Section, frozen=True, omit_defaults=True, kw_only=False):
    """What a machine must reproduce before it takes part; see `evaluate.check`."""

    hashes: tuple[str, ...] = ()  # of the problem's code and data outside the snapshot
    data_files: tuple[str, ...] = ()  # that the hash covers, in a run without a snapshot
    seconds: float = 0.0
    structure: str = ""  # JSON; empty if there is no result that is known to repeat
    fitness: float = 0.0
    weights: bytes = b""  # only if the problem has `rescore`
    files: dict[str, str] = {}  # digests of undeclared files that the problem read, and of variables, as "$NAME"
    sources: dict[str, str] = {}  # the same of its code, so that a refusal can name a file
    outputs: tuple[str, ...] = ()  # like `problem.outputs`, but by exact names
    packages: dict[str, str] = {}  # the versions of those that the problem imported
    requirements: dict[str, str] = {}  # what pip calls each of them, as in "scikit-learn==1.5.0"
    traits: Traits | None = None  # of the structure's result
    installed: dict[str, str] = {}  # the version of every package on the machine of `init`, for a fork to compare
    baseline: Baseline = Baseline()  # if scores vary; see `evaluate.checks.shifts`

    def record(self) -> Record | None:
        if not self.structure:
            return None
        id = structure_id(msgspec.json.decode(self.structure))
        return seal(id, self.structure.encode(), (), Result(self.fitness, self.weights), traits=self.traits)


class Snapshot(Section, frozen=True, omit_defaults=True, kw_only=False):
    """What the fitness may depend on, with the digest of each; see `evaluate.snapshot`."""

    files: dict[str, str] = {}  # a folder has an empty one
    inputs: dict[str, str] = {}
    environment: dict[str, str] = {}
    left_out: tuple[str, ...] = ()  # these are no part of it, and workers reach them through links
    links: dict[str, str] = {}  # in an isolated run: the symbolic links among its files, each with its target's name
    private: dict[str, str] = {}  # files that are pinned, but never copied or sent
    withheld: tuple[str, ...] = ()  # what is left out although the user has not asked for that, and may be needed
    times: dict[str, int] = {}  # of a `Command`'s files, in ns, since `make` compares them. Its name is not of them

    def __post_init__(self) -> None:
        names = *self.files, *self.left_out, *self.links, *self.links.values(), *self.private
        if outside := [name for name in names if not stays_inside(name)]:
            raise ValueError(f"{outside[0]!r} is no path inside the project")


def stays_inside(name: str) -> bool:
    """Whether this path leads below the folder that it is joined to."""
    return "\0" not in name and {"", ".", ".."}.isdisjoint(name.split("/"))


class Contacts(Section, frozen=True, omit_defaults=True, kw_only=False):
    """Where some members were last seen, each as HOST:PORT."""

    peers: tuple[str, ...] = ()
    http: tuple[str, ...] = ()


class Run(Search, frozen=True, kw_only=True):
    """A search bound to one ring. A client's copy has no `secret`."""

    format: int = RUN_FORMAT
    format_at_init: int = 1  # no database of this run has an earlier one
    run_id: str
    peers: Annotated[int, Meta(ge=0, le=limits.PEERS)] = 0  # with ids from 0; others get theirs when they join
    api_token: str
    secret: str = ""
    certificate: str = ""  # PEM; what clients trust when a peer serves TLS
    identity: dict[str, str] = {}  # the problem's, when the run was created
    candidate_bytes: int = 0  # these two are from a trial evaluation when the run was created; 0: not known
    evaluator_bytes: int = 0
    shared_bytes: int = 0  # of those, what the evaluators of a peer hold only once
    fork: Fork = field(default_factory=Fork)
    reference: Reference = field(default_factory=Reference)
    snapshot: str = ""  # the name of the project's snapshot; empty: evaluators work in the project's own folder
    project: Snapshot = field(default_factory=Snapshot)  # what that snapshot holds
    operator: str = ""  # the public key that must have signed any later snapshot
    folder: str = ""  # that of the run file, beside which the snapshot lies; it is not written
    copied_from: tuple[str, ...] = ()  # in launchers' copy: the folders of their run files, the latest first
    contacts: Contacts = Contacts()  # only an invitation has any

    @property
    def is_pitch(self) -> bool:
        """Whether the problem is the built-in one, or a subclass of it."""
        return self.problem.is_pitch or PITCH in self.identity

    @property
    def rescorings(self) -> int:
        return rescorings_before(self.run_id)

    def with_baseline(self, baseline: Baseline) -> "Run":
        return msgspec.structs.replace(self, reference=msgspec.structs.replace(self.reference, baseline=baseline))

    def with_founders(self) -> "Run":
        """Pitch's random networks are cheap, and its average needs their variety. Seeds all need a place."""
        default = self.islands.population if PITCH in self.identity or self.problem.seed_from else FOUNDERS
        islands = msgspec.structs.replace(self.islands, founders=self.islands.founders or default)
        return msgspec.structs.replace(self, islands=islands)


CONFIGURABLE = (
    *(f"islands.{name}" for name in IslandSettings.__struct_fields__),
    "archive.size",
    "archive.disk_mb",
    "problem.timeout_s",
    "problem.breeders",
    "members.retire_after_s",
    "fork.without",
)


def rescorings_before(run_id: str) -> int:
    """How many runs have had its keys before it. `update --rescore` puts that after a dot in the id."""
    number = run_id.partition(".")[2].partition(".")[0]
    return int(number) if number.isdecimal() else 0


def configured(run: Run, settings: Mapping[str, Any]) -> Run:
    """The run with some settings replaced, each by its dotted name. Raises msgspec.ValidationError."""
    fields = msgspec.to_builtins(run)
    for name, value in settings.items():
        section, key = name.split(".")
        fields[section][key] = value
    clamp_settings(fields)
    return msgspec.convert(fields, Run).with_founders()
