"""Shares this peer's link among those that fetch its bundles.

A borrower asks for a turn, and asks again for as long as it waits or fetches. So a turn ends by itself if the borrower
dies, and can be taken away for a more urgent one: a fetch goes on later from where it stopped.

The earliest deadline goes first. A deadline is the start of the wait, plus a step for each rank of priority, so nothing
starves. Few turns run at once, since a copy counts only when it is whole. A late first copy (P2) does not share the
link with further copies or leaders, for as long as it keeps the link nearly full by itself. It never
shares the link to another zone with them, whose speed this peer cannot know (P9).
"""

import asyncio
import enum
import math
from collections.abc import Callable
from dataclasses import dataclass

from evoring.model.record import Bundle
from evoring.peer.ports import Bundles
from evoring.peer.replication.priority import Priority
from evoring.peer.rpc.calls import Request, Rpc
from evoring.peer.waiting import now, resolve

ANSWER_S = 0.4
LEASE_S = 2.0
STEP_S = 1.0
QUANTUM_BYTES = 1_600_000  # a shorter turn may be in vain, since only whole chunks, in whole frames, outlast it
LEAST_TURNS = 3  # so that a borrower whose own link or disk is slow leaves the link in use
MOST_TURNS = 8
TURNS_BYTES = 16_000_000  # small bundles wait mostly for syncs, so more of them go at once
WHOLE_TURN_BYTES = 128_000
LEAST_OF_A_TURN = 0.3  # so that all turns together need fewer connections than a host accepts
FULL_SHARE = 0.75  # of the highest speed since a first copy became late
HALF_LIFE_S = 3.0  # of the measured speed, while the link is in use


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


@dataclass
class _Loan:
    borrower: int
    size_bytes: int
    turn: asyncio.Future[None]  # done while it has one
    priority: Priority = Priority.BEST
    deadline: float = 0.0
    asked_at: float = 0.0
    arrived_bytes: int = 0

    def rank(self) -> float:
        """The delays of requests shuffle equal deadlines, which must not end a turn that has gained nothing yet."""
        return self.deadline - 0.9 * STEP_S * (self.turn.done() and 0 < self.arrived_bytes < QUANTUM_BYTES)


class Lender:
    def __init__(self, rpc: Rpc, port: Bundles) -> None:
        self.priority_of_copy: Callable[[int], Priority] = lambda holder: Priority.LATE_COPIES  # of the own islands
        self.is_remote: Callable[[int], bool] = lambda peer: False
        self.lent_bytes = 0
        self._rpc = rpc
        self._port = port
        self._loans: dict[int, _Loan] = {}
        self._asked_at: dict[int, float] = {}  # by borrower
        self._carried_bytes = self._busy_s = self._measured_at = 0.0  # the earlier parts of both sums fade
        self._full_bytes_per_s = 0.0
        rpc.serve(Borrow, self._on_borrow)
        rpc.serve(Return, self._on_return)

    @property
    def bytes_per_s(self) -> float:
        """To all borrowers together, while there were any. It is 0 until something has arrived."""
        return self._carried_bytes / self._busy_s if self._busy_s else 0.0

    def serves(self, peer: int) -> bool:
        """Whether it is fetching from here, or waits for its turn. Another peer in its place would be no quicker."""
        return now() - self._asked_at.get(peer, -math.inf) < LEASE_S

    async def _on_borrow(self, request: Borrow, borrower: int) -> Turn:
        number, priority = request.number, request.priority
        self._measure(number, request.arrived_bytes)
        if not self._port.has(request.bundle.name):
            return Turn.UNSURE if self._port.is_unsure(request.bundle.name) else Turn.LACKS
        new = _Loan(borrower, request.bundle.size, asyncio.get_running_loop().create_future())
        loan = self._loans.setdefault(number, new)
        priority = self.priority_of_copy(borrower) if priority == Priority.LATE_COPIES else priority
        loan.priority, loan.deadline = priority, now() - request.waited_s + STEP_S * priority
        loan.arrived_bytes = max(loan.arrived_bytes, request.arrived_bytes)
        self._asked_at = {peer: time for peer, time in self._asked_at.items() if self.serves(peer)}
        loan.asked_at = self._asked_at[borrower] = now()
        self._share_out()
        if loan.turn.done() or (not request.arrived_bytes and (await asyncio.wait([loan.turn], timeout=ANSWER_S))[0]):
            return Turn.GO
        return Turn.WAIT

    def _on_return(self, request: Return, borrower: int) -> bool:
        self._measure(request.number, request.arrived_bytes)
        self._loans.pop(request.number, None)
        self._share_out()
        return True

    def _share_out(self) -> None:
        self._loans = {number: loan for number, loan in self._loans.items() if now() - loan.asked_at < LEASE_S}
        late = [loan.borrower for loan in self._loans.values() if loan.priority == Priority.LATE_FIRST_COPY]
        is_late, is_crossing = bool(late), any(map(self.is_remote, late))
        self._full_bytes_per_s = max(self.bytes_per_s, self._full_bytes_per_s * is_late)
        goes_alone = is_late and self.bytes_per_s > FULL_SHARE * self._full_bytes_per_s
        served, used_bytes, turns = list[int](), 0, 0.0
        for loan in sorted(self._loans.values(), key=_Loan.rank):
            fits = turns < MOST_TURNS and used_bytes + loan.size_bytes <= TURNS_BYTES
            is_in_its_way = goes_alone or (is_crossing and self.is_remote(loan.borrower))
            yields = is_in_its_way and Priority.LATE_COPIES <= loan.priority <= Priority.FURTHER_COPIES
            if not yields and (fits or (len(served) < LEAST_TURNS and loan.borrower not in served)):
                served.append(loan.borrower)
                used_bytes += loan.size_bytes
                turns += share_of_a_turn(loan.size_bytes)
                resolve(loan.turn, None)
            elif loan.turn.done():
                loan.turn = asyncio.get_running_loop().create_future()

    def _measure(self, number: int, arrived_bytes: int) -> None:
        busy_s, self._measured_at = min(now() - self._measured_at, LEASE_S) if self._loans else 0.0, now()
        more_bytes = max(0, arrived_bytes - self._loans[number].arrived_bytes) if number in self._loans else 0
        kept = 0.5 ** (busy_s / HALF_LIFE_S)
        self._carried_bytes, self._busy_s = kept * self._carried_bytes + more_bytes, kept * self._busy_s + busy_s
        self.lent_bytes += more_bytes
        self._rpc.sent_bytes["repair"] += more_bytes
