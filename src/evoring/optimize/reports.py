"""What the caller and its launcher say to each other, one line of JSON each."""

import msgspec

from evoring.model.search import Search


class Request(msgspec.Struct, frozen=True):
    dir: str
    search: Search  # its islands count only for a new run
    identity: dict[str, str]
    peers: int
    evaluators: int  # for each peer
    reevaluations: int | None = None  # None: a share of the search's


class Progress(msgspec.Struct, frozen=True, tag=True):
    evaluations: int
    failures: int
    best: float | None
    remaining_s: float | None


class Note(msgspec.Struct, frozen=True, tag=True):
    text: str


class Refusal(msgspec.Struct, frozen=True, tag=True):
    kind: str  # the name of a class in model/errors.py
    message: str


Report = Progress | Note | Refusal
