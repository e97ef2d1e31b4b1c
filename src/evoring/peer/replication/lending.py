"""What a borrower and a lender of bundles say to each other. The lender is `scheduler.py`."""

import enum

from evoring.model.record import Bundle
from evoring.peer.replication.priority import Priority
from evoring.peer.rpc.calls import Request

ANSWER_S = 0.4
QUANTUM_BYTES = 1_600_000  # a shorter turn may be in vain, since only whole chunks, in whole frames, outlast it
TURNS_BYTES = 16_000_000  # small bundles wait mostly for syncs, so more of them go at once
WHOLE_TURN_BYTES = 128_000
LEAST_OF_A_TURN = 0.3  # so that all turns together need fewer connections than a host accepts


def share_of_a_turn(size_bytes: int) -> float:
    """A tiny bundle waits only for round trips, and hardly uses the link."""
    return min(max(size_bytes / WHOLE_TURN_BYTES, LEAST_OF_A_TURN), 1.0)


class Turn(enum.IntEnum):
    GO = 0
    WAIT = 1
    LACKS = 2
    UNSURE = 3  # the lender cannot read it just now


class Borrow(Request[Turn], frozen=True):
    traffic = "repair"
    number: int
    bundle: Bundle
    priority: Priority
    waited_s: float
    arrived_bytes: int  # under this number


class Return(Request[bool], frozen=True):
    traffic = "repair"
    number: int
    arrived_bytes: int
