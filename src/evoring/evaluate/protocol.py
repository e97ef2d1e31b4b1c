"""What a peer and its worker say to each other. Both run the same installation, so this carries no version.

Each worker has a stream socket for frames, another that is its doorbell, and a few words of memory. The ring process
does not watch the first: outputs gather there and in a ring of `rows` until it looks, or until the doorbell rings.
Orders come from a queue that all workers share; see `jobs`.
"""

import ctypes
import mmap
import struct

import msgspec
from msgspec.structs import replace

from evoring.evaluate.workers.arena import Block
from evoring.model.candidate import Metrics
from evoring.model.costs import Receipt
from evoring.model.record import Bundle, Record, Subject, Traits
from evoring.system import taps
from evoring.system.framing import LENGTH

BATCH_S = 0.25  # the shortest time between two looks
LONGEST_BATCH_S = 1.0
LEADER_S = 0.2  # the longest that a result above the floor waits for a look
LONGEST_ORDER_S = 0.25  # a worker that has spent this long on an order gives the rest back

# The shared words. Neither side needs a system call to read or write them.
RUNNING_JOB = 0  # set by the worker: whom to blame for a crash or a timeout
FRAMES_SENT = 1  # set by the peer: tells the worker, between two jobs, whether there is anything to read
FLUSHES = 2  # set by the worker: tells the peer whether there is anything to read
OVERHEAD_NS = 3  # set by the worker: the part of its results' seconds that was not spent in the user's function
TRIAL = 4  # here begin the `TrialFields`
ORDER = 8  # here begins the ticket that the worker took last
TICKET = struct.Struct("qqiiq")  # the order's number, the count of orders to evaluate up to it, and its block
TICKET_AT = 8 * ORDER
PRINTING_AT = TICKET_AT + TICKET.size  # see `system/taps.py`
SHARED_BYTES = PRINTING_AT + taps.SHARED_BYTES
NO_JOB = -1
CHECK_JOB = -2
CHECKING = "EVORING_CHECK"  # in the environment while an evaluation only repeats an earlier one
TRIALS = "EVORING_TRIALS"  # in the environment of a peer's workers: the folder of checkpoints and rungs
EVENTS = "EVORING_PEER_EVENTS"  # likewise: the peer's event log, if that lies elsewhere
DATA = "EVORING_PEER_FOLDER"  # likewise: the peer's own folder, which has the bundles
OUTPUT = ""  # in place of the digest of a file that the problem writes
UNSURE = "00"  # likewise, for one that it may write unseen, or that may differ between right machines
MISSING = "?/"  # before the name of a file that a function has tried to read, and that did not exist
PASSING = "!/"  # before the name of one that came during its call, and so may be its own work
SCRATCH_PREFIX = "evoring-trial-"  # of the temporary folders that others get
SCRATCH = "EVORING_TRIALS_SCRATCH"  # in their environment: where those go, so that a killed worker leaves none

# The words of a worker's progress, which are in the arena, ahead of its ring of rows.
BEGUN = 0  # set by the worker: the latest job of its order, unless that is the first
CUT = 1  # set by the peer: an order of which the worker may begin no further job
HANDING_OVER = 2  # set by the worker: the job whose outcome is on its way to the spool, and then to the peer
ROWS_WRITTEN, ROWS_READ = 3, 4  # see `rows`
ROWS_OF_ORDERS = 5  # set by the worker: ROWS_WRITTEN as it was when its last order ended
MADE = 6  # set by the worker from the function's return until the hand-over: when that was, and then the score
MADE_FIELDS = struct.Struct("dd")  # the time is by the monotonic clock, and 0 while there is no such result
NO_PROGRESS = struct.pack("8q", 0, 0, NO_JOB, 0, 0, 0, 0, 0)

# The board, which all workers see. A priority's word changes when tickets are written to its pipe.
URGENT, BREEDS, EVALUATIONS = range(3)
NEXT_LOOK = 3  # by the monotonic clock
CALLED = 4  # set by a worker that rings for a pass over all slots, and cleared by the peer before each pass
HOLDS_RESULTS = 5  # set by the peer: every result is `Doubted`, as the run's baseline may have to come first
BOARD_BYTES = 48

# The fields of `Breed` and `Evaluate`. Parents go as the count for each child, and all their names; see `parents`.
BreedOrder = tuple[int, str, list[int], bytes]  # the seed is in hex, as it may not fit 64 bits
EvaluateOrder = tuple[int, list[bytes], list[bytes], list[float], list[int], bytes, float, int, dict[bytes, Receipt]]


class TrialFields(ctypes.Structure):
    """The peer sets the first and the last. The rest tell of the evaluation that is running; see `trial`."""

    _fields_ = (
        ("deadline", ctypes.c_double),  # once there is notice: when it must have ended, by the monotonic clock
        ("step", ctypes.c_double),
        ("value", ctypes.c_double),
        ("reports", ctypes.c_uint32),  # of this worker, in all
        ("has_advanced", ctypes.c_bool),  # further than it has ever been, to that step and value
        ("saves", ctypes.c_bool),  # it has asked for its folder
        ("has_folders", ctypes.c_bool),  # it or an earlier one has made a folder
        ("is_hurried", ctypes.c_bool),  # it should stop as soon as it has saved
    )


def trial_fields(words: memoryview) -> TrialFields:
    return TrialFields.from_buffer(words, 8 * TRIAL)


def printing_in(words: memoryview) -> memoryview:
    return words.cast("B")[PRINTING_AT : PRINTING_AT + taps.SHARED_BYTES]


def progress_in(block: memoryview | None = None) -> memoryview:
    """Without a block, those of a worker that has not started."""
    return (block or memoryview(bytearray(NO_PROGRESS)))[: len(NO_PROGRESS)].cast("q")


def shared_words(descriptor: int) -> memoryview:
    return memoryview(mmap.mmap(descriptor, SHARED_BYTES)).cast("q")


class Message(msgspec.Struct, array_like=True, tag=True, frozen=True, gc=False):
    pass


class GivenBack(Message, frozen=True):
    """The rest of an order that has been cut, or whose children have turned out slow."""

    order: int


class RowsUpTo(Message, frozen=True):
    """The rows up to this position come before the next frame."""

    position: int


class Leaving(Message, frozen=True):
    """A worker that has ended in good order, so that a new one can take its place."""

    spool: tuple[int, int, int] | None = None  # see `SpoolWriter.position`
    previous: int = 0  # the job of its last evaluation
    leaves_after_changes: bool = False  # so must the next workers, as a change may be a set-up that is made once


class Start(Message, frozen=True):
    """The worker has passed its check, and may take jobs. The queue's pipes come through the doorbell."""

    stem: bytes  # of its spool: a path, which need not be valid Unicode
    board: Block
    rows: Block  # with the words of its progress
    workers: int
    after: Leaving  # the last message of the slot's previous worker, whose spool this one goes on with


class Amend(Message, frozen=True):
    """An entry for the spool, which replaces any for the same job: the verdict on an outcome of an earlier worker."""

    entry: "Scored | Raised"


class Leave(Message, frozen=True):
    """The worker is to end before its next job."""


class Reproduce(Message, frozen=True):
    """This and the next three are answered ahead of any job."""

    sample: tuple[Record, ...]  # a result, then its parents
    scale: float
    tests_the_machine: bool = True  # and not the result, so that no other peer's checkpoints will do


class Invent(Message, frozen=True):
    """A random structure, for a check that has nothing to repeat."""

    seed: int


class Inspect(Message, frozen=True):
    """Asks for the `Values`."""


class Hash(Message, frozen=True):
    data_files: tuple[str, ...] = ()
    others: tuple[str, ...] | None = None  # whose digests are wanted too; None: all that the worker has seen
    given: dict[str, str] = {}  # digests to take instead of reading those files


class Resume(Message, frozen=True):
    record: Record | None  # to hand over as the result; None: the job is done again
    stands: bool = False  # instead, for an evaluation that raised


class Loaded(Message, frozen=True):
    identity: dict[str, str]
    inputs: tuple[bytes, ...]
    rescores: bool
    pid: int = 0
    shared_bytes: int = 0  # of its memory, with the other forks of its server
    snapshot: str = ""  # this and the next are for the origin of its results
    code: str = ""
    has_distribution: bool = False
    batch: int = 0


class Children(Message, frozen=True):
    """The fields of `Bred`."""

    job: int
    ids: list[bytes]
    structures: list[bytes]
    seconds: float
    receipts: dict[int, Receipt] = {}


class Scored(Message, frozen=True):
    """It is stored in spools, so a new field goes last and has a default."""

    job: int
    record: Record | None  # a loser has one only while it is doubted, and that has no weights
    seconds: float
    inputs: tuple[bytes, ...] = ()  # this and the next are for `Doubted` and `Reproduce`
    agrees: bool | None = None
    previous: int = 0  # the job of this worker's evaluation before
    is_loser: bool = False
    id: bytes = b""
    fitness: float = 0.0
    began: float = 0.0  # Unix seconds
    metrics: Metrics | None = None
    traits: Traits | None = None
    subject: Subject | None = None  # only in a spool
    missed_parents: bool = False  # for `Reproduce`; see `no_parents`
    cost: float = 0.0


def settled(doubted: Scored, record: Record) -> Scored:
    """What is handed over for a result, given the record that the check has let pass. That may be a repeat's."""
    is_loser = doubted.is_loser and record == doubted.record
    return replace(
        doubted,
        record=None if is_loser else record,
        inputs=(),
        is_loser=is_loser,
        fitness=record.fitness,
        metrics=record.open().metrics,
        traits=record.traits,
    )


class Doubted(Message, frozen=True):
    """An outcome with inputs that are new to its worker, or with a shared file. No job runs until `Resume`."""

    outcome: "Scored | Raised"
    inputs: tuple[bytes, ...]
    shared: tuple[str, ...] = ()  # see `scratch`
    parents: tuple[Record, ...] = ()  # only in a spool, if it has shared a file: the next process repeats it


class Hashed(Message, frozen=True):
    hash: str  # empty if a data file cannot be read
    files: dict[str, str] = {}  # digests, by name: of those asked for that exist, and of outputs
    inputs: tuple[bytes, ...] = ()  # as they are now
    sources: dict[str, str] = {}  # digests, by name
    compared: tuple[bytes, ...] = ()  # how the fingerprints of the `others` begin
    broken: tuple[str, ...] | None = ()  # the declared inputs that are not the run's; None if one cannot be read
    packages: dict[str, str] = {}
    parts: dict[str, tuple[str, ...]] = {}  # the digests that listings would have without names that are never read
    differing: tuple[str, ...] = ()  # from the run's; the peer fills it in


class Values(Message, frozen=True):
    """Variables of the user's modules, and members of the problem as in `self.step`."""

    mutable: frozenset[str] = frozenset()  # or they lead to something that is
    active: frozenset[str] = frozenset()  # a mere read may run code, or use them up


class Wrote(Message, frozen=True):
    """A file that the run takes for an input. It is told at once, as others may meet the change before the job ends."""

    name: str


class Raised(Message, frozen=True):
    job: int  # NO_JOB if the problem could not be loaded
    error: str
    traceback: str
    seconds: float
    infeasible: bool = False
    previous: int = 0
    pruned: Metrics | None = None
    is_interrupted: bool = False
    blames_machine: bool = False  # like the last, no outcome of the structure
    may_be_at_fault: bool = False  # the structure, although the machine is blamed
    id: bytes = b""  # of the structure, if it was being evaluated
    lacks: Bundle | None = None  # a parent's, which was missing or damaged, and so interrupted the job
    subject: Subject | None = None  # only in a spool
    may_fill_the_disk: bool = False  # with its own checkpoints
    cost: float = 0.0
    rest_s: float | None = None  # as in `Failed`


Request = Start | Amend | Leave | Reproduce | Invent | Inspect | Hash | Resume
Reply = Loaded | Leaving | GivenBack | RowsUpTo | Children | Scored | Raised | Doubted | Hashed | Values | Wrote

decode_request = msgspec.msgpack.Decoder[Request](Request).decode
decode_reply = msgspec.msgpack.Decoder[Reply](Reply).decode
decode_rows = msgspec.msgpack.Decoder(list[Scored]).decode
decode_breed_order = msgspec.msgpack.Decoder(BreedOrder).decode
decode_evaluate_order = msgspec.msgpack.Decoder(EvaluateOrder).decode
encode = msgspec.msgpack.Encoder().encode
_encode_into = msgspec.msgpack.Encoder().encode_into


def append_frame(buffer: bytearray, message: Request | Reply | msgspec.Raw) -> None:
    """Encode straight into `buffer`."""
    start = len(buffer) + LENGTH.size
    _encode_into(message, buffer, start)
    LENGTH.pack_into(buffer, start - LENGTH.size, len(buffer) - start)
