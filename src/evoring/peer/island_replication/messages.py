"""The messages about island state. Its candidates travel as blobs, which their refs name."""

from evoring.model.record import Record
from evoring.peer.island_replication.manifest import Head, Manifest, Session
from evoring.peer.replication.offers import Answer
from evoring.peer.rpc.calls import Request

ISLANDS = "islands"  # the kind of set, whose key is the owner


class Delta(Request[Answer], frozen=True):
    """From a peer to a holder: what has changed since step `base` of the same session."""

    traffic = "deltas"
    head: Head
    base: int
    slots: dict[int, bytes]
    records: list[Record]  # the new candidates, if they are small. Otherwise the holder pulls them


class Whole(Request[Answer], frozen=True):
    """From any peer that has the state. The receiver pulls the candidates that it lacks."""

    traffic = "repair"
    owner: int
    manifest: Manifest
    is_urgent: bool = False  # see `precedence`


class AskHeirs(Request[list[int]], frozen=True):
    """Answered with the peers to which the receiver sends its state."""


class ClaimHeir(Request[bool], frozen=True):
    """Granted if the receiver then has no more than so many urgent copies coming."""

    most: int


class Withdraw(Request[bool], frozen=True):
    """From a peer to one that is fetching its state, and is no longer meant to hold it."""

    traffic = "repair"


class GetManifest(Request[list[Manifest]], frozen=True):
    traffic = "repair"
    owner: int
    session: int


class Holding(Request[bool], frozen=True):
    """From a holder to the peer whose state it is. Answered once the peer's saved state covers it."""

    version: Session
