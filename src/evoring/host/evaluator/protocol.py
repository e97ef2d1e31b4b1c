"""What a peer and its worker say to each other. Both run the same installation, so this carries no version.

They share a stream socket for frames, a pipe that is the worker's doorbell, and two words of memory. The ring process
does not watch the socket: outputs gather there until it looks, every BATCH_S, or until the doorbell rings.

These structs mirror those of `peer.ports`, which a worker does not import because that would load asyncio and SQLite.
"""

import mmap

import msgspec

from evoring.host.framing import LENGTH
from evoring.model.record import Record
from evoring.model.search import ProblemSettings

BATCH_S = 0.25  # the peers' beat

# The shared words. Neither side needs a system call to read or write them.
RUNNING_JOB = 0  # set by the worker: whom to blame for a crash or a timeout
FRAMES_SENT = 1  # set by the peer: tells the worker, between two jobs, whether there is anything to read
SHARED_BYTES = 16
NO_JOB = -1


def shared_words(descriptor: int) -> memoryview:
    return memoryview(mmap.mmap(descriptor, SHARED_BYTES)).cast("q")


class Message(msgspec.Struct, array_like=True, tag=True, frozen=True, gc=False):
    pass


class Load(Message, frozen=True):
    """The first frame."""

    settings: ProblemSettings


class SpoolTo(Message, frozen=True):
    stem: bytes  # a path, which need not be valid Unicode


class BreedOrder(Message, frozen=True):
    job: int
    seed: str  # hex, as it may not fit 64 bits
    parents: list[bytes]


class EvaluateOrder(Message, frozen=True):
    job: int
    id: bytes
    structure: bytes
    parents: list[bytes]
    urgent: bool
    peer: int
    claimed: Record | None


class Orders(Message, frozen=True):
    """Orders name parents by `Record.ref`. The peer decides what the worker caches, so there is never a miss."""

    cache: list[Record]
    orders: list[BreedOrder | EvaluateOrder]
    evict: list[bytes]  # once the orders have taken their parents


class Withdraw(Message, frozen=True):
    jobs: set[int]


class Loaded(Message, frozen=True):
    identity: dict[str, str]
    setup: bytes  # its first fingerprint


class Child(Message, frozen=True):
    job: int
    id: bytes
    structure: bytes


class Scored(Message, frozen=True):
    job: int
    record: Record
    seconds: float
    inputs: tuple[bytes, ...] = ()
    agrees: bool | None = None


class Raised(Message, frozen=True):
    job: int  # NO_JOB if the problem could not be loaded
    error: str
    traceback: str
    seconds: float
    infeasible: bool = False


class Withdrawn(Message, frozen=True):
    job: int


Request = Load | SpoolTo | Orders | Withdraw
Reply = Loaded | Child | Scored | Raised | Withdrawn

decode_request = msgspec.msgpack.Decoder[Request](Request).decode
decode_reply = msgspec.msgpack.Decoder[Reply](Reply).decode
_encode_into = msgspec.msgpack.Encoder().encode_into


def append_frame(buffer: bytearray, message: Request | Reply) -> int:
    """Encode straight into `buffer`, and say where the message begins."""
    start = len(buffer) + LENGTH.size
    _encode_into(message, buffer, start)
    LENGTH.pack_into(buffer, start - LENGTH.size, len(buffer) - start)
    return start
