"""What the caller and its launcher say to each other, one line of JSON each."""

from typing import Any

import msgspec

from evoring.launch.hosting import CLOSED, Listening
from evoring.model.candidate import Metrics
from evoring.model.record import Traits
from evoring.model.search import ProblemSettings, Search
from evoring.optimize.resuming.prints import Prints

EXIT_SAVED = 130  # of a launcher that was interrupted, and whose peers have all saved


class Trial(msgspec.Struct, frozen=True):
    structure: Any
    tries: int


def aims_of(problem: ProblemSettings) -> list[str]:
    """Its objectives and niches, as a call gives them."""
    return [f"{name}={value!r}" for name in ("objectives", "steps", "niches") if (value := getattr(problem, name))]


class Earlier(msgspec.Struct, frozen=True):
    """The search to start from, in terms of the present space. Both lists have the best first."""

    dir: str
    run_id: str
    results: list[tuple[Any, float, Metrics]]  # the structure, fitness and metrics of those that lie in it
    leaders: list[Any]  # with a random value for each parameter that they lack
    changed: list[str]  # of the function's parts in the run's identity
    excused: list[str]  # the fingerprint's parts that may differ, since a parameter is new
    ids: list[str]  # that `results` had there
    traits: list[Traits | None] = []  # of `results`
    elites: int = 0  # so many of the first `results` hold all that were on its front or best in a niche
    cost_s: float = 0.0  # of one evaluation there, on average
    retyped: list[Any] = []  # leaders that lie in it only with a value of another type, such as 1.0 for 1
    left_out: int = 0  # results that do not lie in it
    has_idle_defaults: bool = False  # no result lacked their parameters


class Shipment(msgspec.Struct, frozen=True):
    """What a snapshot for other machines needs beside the working folder."""

    files: dict[str, str] = {}  # paths by name
    variables: set[str] = set()  # that must have the same value there
    assigned: set[str] = set()  # variables that the calling program has set. So must these, if the function reads them
    imports: list[str] = []  # the packages that its code imports as it runs, perhaps only for some structures
    template: list[str] = []  # the files that a `Command` holds


class Request(msgspec.Struct, frozen=True):
    dir: str
    is_named: bool  # by the user; otherwise a folder of another function is passed over
    scratch: str
    search: Search  # its islands count only for a new run
    identity: dict[str, str]
    prints: Prints | None  # None if a version stands for the function
    outline: Any  # of the space
    peers: int | None  # counts only for a new run
    workers: int
    reevaluations: int | None = None  # None: a share of the search's
    points: list[Any] = []
    earlier: Earlier | None = None
    trial: Trial | None = None  # instead of the search
    listening: Listening = CLOSED
    shipment: Shipment = msgspec.field(default_factory=Shipment)
    labels: dict[str, list[str]] = {}  # the hashes that each name may have in a folder without a fingerprint
    voucher: str = ""  # see `identities.voucher_for`
    own_dir: str = ""  # in which this very call has searched before
    are_forks: bool = False  # its evaluators, as they were then


class Opened(msgspec.Struct, frozen=True, tag=True):
    dir: str
    evaluations: int  # that it had before


class Tried(msgspec.Struct, frozen=True, tag=True):
    fitnesses: list[float]
    error: str  # of the last try that gave none


class Progress(msgspec.Struct, frozen=True, tag=True):
    evaluations: int
    failures: int
    best: float | None
    remaining_s: float | None
    standard_error: float | None = 0.0  # of the best; None if that is one draw


class Note(msgspec.Struct, frozen=True, tag=True):
    text: str


class Refusal(msgspec.Struct, frozen=True, tag=True):
    kind: str  # the name of a class in model/errors.py
    message: str


Report = Opened | Tried | Progress | Note | Refusal
