"""Decides what this peer's link carries next: batches of records (`transfer.py`), or bundles (`bundles.py`).

Both are *flows* in one table, with one measured speed, so each gives way to whatever is more urgent.

What is sent cannot be taken back, so a batch gives way by its size, as in deficit round robin. A whole one takes about
a second, as measured for each receiver apart, since the narrow link may be its own. While that path is full,
an outranked batch is a sixteenth, or half if it is a first copy. Beside a late first copy, whatever has no deadline
gets only a token. The link to other zones (`crossing.py`) carries the first copies of other peers too. So there, all
that can wait goes a window at a time, and on a congested link it waits for first copies and goes singly.

A bundle gives way by its *turn*. A borrower keeps asking while it waits or fetches, so a turn ends by itself if the
borrower dies, and can be taken away: the fetch goes on later from where it stopped. The earliest deadline goes first,
which is the start of the wait plus a step for each rank, so nothing starves. Few turns run at once, since a copy counts
only when it is whole. Further copies and leaders have none while a late first copy (P2) keeps the link nearly full by
itself, or crosses to another zone as they would (P9).

A new result or change that the link carries in a moment is sent unasked, which saves a round trip. That has no turn,
so it ends while last copies fill the link. A peer gets the leaders that it owns at the whole ring's pace, to forward
them and as migrants. Such work *for others* may have only a share of its link, and none while that is *busy*.
"""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass

from evoring.peer.context import Context
from evoring.peer.ports import DATAGRAM_PAYLOAD_BYTES
from evoring.peer.replication.crossing import FULL_S, LONGEST_WAIT_S, LOOK_S, OVERDUE_S, Crossing
from evoring.peer.replication.lending import ANSWER_S, QUANTUM_BYTES, TURNS_BYTES, Borrow, Return, Turn, share_of_a_turn
from evoring.peer.replication.priority import Priority
from evoring.peer.waiting import now, resolve

BATCH_BYTES, LEAST_BATCH_BYTES = 1_000_000, 32_000
LONG_WAY_BATCH_BYTES = 4 * BATCH_BYTES  # only one is under way in each round trip
UNASKED_BYTES, UNASKED_S = 500_000, 0.1
YIELDING_SHARE = 16
TOKEN_BYTES = LEAST_BATCH_BYTES // YIELDING_SHARE
FIRST_COPY_SHARE = 2  # it has a deadline of its own, and admission keeps it small
STEP_S = 1.0  # that a whole batch takes, and so may pass between two. Also that of a deadline, for each rank
MEMORY_S = 3.0  # for which a path counts as full. Also the speed's half-life, while the link is in use
MEASURED_FOR_S = 10.0
LEASE_S = 2.0
FIRST_GUESS = 100_000, 0.1  # bytes and seconds, which count as a batch of islands
HALF_LIFE_BYTES = 2_000_000  # of batches, which a quick link carries in far less than MEMORY_S
LEAST_TURNS = 3  # so that a borrower whose own link or disk is slow leaves the link in use
MOST_TURNS = 8
FULL_SHARE = 0.75  # of the highest speed since a first copy became late
OTHERS_SHARE = 0.5  # of the link
OTHERS_BURST_S, NARROW_BURST_S = 3.0, 0.3  # of the whole link; the latter if that has lately been backed up
NARROW_FOR_S = 60.0

FIRST_COPIES = Priority.LATE_FIRST_COPY, Priority.FIRST_COPY
URGENT = Priority.LAST_COPY, *FIRST_COPIES
OF_ISLANDS = *FIRST_COPIES, Priority.LATE_COPIES, Priority.FURTHER_COPIES


@dataclass(eq=False)
class _Flow:
    receiver: int
    priority: Priority
    has_turn: bool = False


@dataclass(eq=False)
class _Loan(_Flow):
    size_bytes: int = 0
    deadline: float = 0.0
    asked_at: float = 0.0
    arrived_bytes: int = 0
    told: asyncio.Future[None] | None = None  # of its turn

    def rank(self) -> float:
        """The delays of requests shuffle equal deadlines, which must not end a turn that has gained nothing yet."""
        return self.deadline - 0.9 * STEP_S * (self.has_turn and 0 < self.arrived_bytes < QUANTUM_BYTES)


@dataclass
class _Path:
    """What the batches to one receiver have shown."""

    batch_bytes: int = BATCH_BYTES // 4
    full_until: float = -math.inf
    measured_at: float = -math.inf


class Scheduler:
    def __init__(self, ctx: Context) -> None:
        self.crossing = Crossing(ctx)
        self.priority_of_copy: Callable[[int], Priority] = lambda holder: Priority.LATE_COPIES  # of the own islands
        self.islands_need: Callable[[], Priority] = lambda: Priority.BEST  # though no flow may show that
        self.lent_bytes = 0
        self._ctx = ctx
        self._batches: list[_Flow] = []
        self._loans: dict[int, _Loan] = {}  # by number
        self._ended_at = dict.fromkeys(Priority, -math.inf)  # the last batch of each
        self._asked_at: dict[int, float] = {}  # by borrower
        self._paths: dict[int, _Path] = ctx.members.by_peer()
        self._last_full = _Path()  # it stands for the paths that have not been measured lately
        self._carried: tuple[float, float] = FIRST_GUESS
        self._others_carried_at = -math.inf  # when their share will have carried all that was admitted
        self._carried_at = self._full_bytes_per_s = 0.0
        ctx.rpc.serve(Borrow, self._on_borrow)
        ctx.rpc.serve(Return, self._on_return)

    @property
    def bytes_per_s(self) -> float:
        """What bundles and the copies of islands have got lately, to all receivers together, while any was wanted."""
        return self._carried[0] / self._carried[1]

    def _measure(self, size_bytes: int, took_s: float, half_life_bytes: float = math.inf) -> None:
        used_s, self._carried_at = max(min(took_s, now() - self._carried_at), 1e-6), now()
        kept = 0.5 ** (size_bytes / half_life_bytes + used_s / MEMORY_S)
        self._carried = max(kept * self._carried[0] + size_bytes, 1), kept * self._carried[1] + used_s

    def _flows(self) -> list[_Flow]:
        return [*self._batches, *(loan for loan in self._loans.values() if now() - loan.asked_at < LEASE_S)]

    def _wanted(self) -> set[Priority]:
        lately = (priority for priority, time in self._ended_at.items() if now() - time < STEP_S)
        return {self.islands_need(), *lately, *(flow.priority for flow in self._flows())}

    @property
    def is_filled_by_last_copies(self) -> bool:
        return now() < self._last_full.full_until and Priority.LAST_COPY in self._wanted()

    @property
    def is_busy(self) -> bool:
        return self.is_filled_by_last_copies or self._ctx.health.is_backed_up

    @property
    def is_narrow(self) -> bool:
        return now() - self._ctx.health.backed_up_at < NARROW_FOR_S

    def admits_for_others(self, size_bytes: int) -> bool:
        """A leaky bucket. Nothing counts for longer than a burst, since the speed may have been misjudged."""
        carried_at = max(self._others_carried_at, now())
        if self.is_busy or OTHERS_SHARE * (carried_at - now()) > (NARROW_BURST_S if self.is_narrow else OTHERS_BURST_S):
            return False
        self._others_carried_at = carried_at + min(size_bytes / self.bytes_per_s, OTHERS_BURST_S) / OTHERS_SHARE
        return True

    def unasked_bytes(self, receiver: int) -> float:
        if self.is_filled_by_last_copies:
            return DATAGRAM_PAYLOAD_BYTES / 2
        if self._ctx.is_remote(receiver):  # that link may have narrowed just now
            return DATAGRAM_PAYLOAD_BYTES / 2 if self.crossing.is_doubtful else LEAST_BATCH_BYTES
        return min(max(UNASKED_S * self.bytes_per_s, LEAST_BATCH_BYTES), UNASKED_BYTES)

    def room_bytes(self, priority: Priority, receiver: int) -> int:
        room_bytes = self._share(priority, path := self._path_to(receiver))
        if self._ctx.is_remote(receiver) and priority not in URGENT:
            room_bytes = min(room_bytes, int(self.crossing.window_bytes(receiver)))
        is_a_guess = path.measured_at == -math.inf and priority >= Priority.LEADERS  # which must not block the link
        return min(room_bytes, LEAST_BATCH_BYTES) if is_a_guess else room_bytes

    def delay_s(self, size_bytes: int, priority: Priority) -> float:
        """About how long a blob may take because a link is full."""
        path = self._last_full
        return STEP_S * size_bytes / self._share(priority, path) if now() < path.full_until else 0.0

    def _path_to(self, receiver: int) -> _Path:
        if (path := self._paths.get(receiver)) and now() - path.measured_at < MEASURED_FOR_S:
            return path
        batch_bytes = max(int(STEP_S * self.bytes_per_s / 4), LEAST_BATCH_BYTES)
        return _Path(min(batch_bytes, _Path.batch_bytes), self._last_full.full_until)

    def _share(self, priority: Priority, path: _Path) -> int:
        if now() >= path.full_until or min(wanted := self._wanted()) >= priority:
            return path.batch_bytes
        if priority >= Priority.LATE_COPIES and Priority.LATE_FIRST_COPY in wanted:
            return TOKEN_BYTES
        return path.batch_bytes // (FIRST_COPY_SHARE if priority in FIRST_COPIES else YIELDING_SHARE)

    @contextlib.contextmanager
    def used_by(self, priority: Priority, receiver: int) -> Iterator[_Flow]:
        self._batches.append(flow := _Flow(receiver, priority))
        try:
            yield flow
        finally:
            self._batches.remove(flow)
            self._ended_at[priority] = now()

    @contextlib.asynccontextmanager
    async def turn(self, priority: Priority, receiver: int) -> AsyncIterator[bool]:
        """For a batch. Gives False if its turn did not come, and it may only be a token.

        The history does not wait, as its rows are small and have the same deadline as a first copy.
        """
        with self.used_by(priority, receiver) as flow:
            if priority in (*URGENT, Priority.HISTORY) or not self._ctx.is_remote(receiver):
                yield True
                return
            began = now()
            while (must_wait := self._must_wait(flow, now() - began)) and now() < began + LONGEST_WAIT_S:
                await asyncio.sleep(LOOK_S)
            flow.has_turn = not must_wait
            yield flow.has_turn

    def _must_wait(self, flow: _Flow, waited_s: float) -> bool:
        """Clients or evaluations wait for what is more urgent than leaders."""
        crossing, priority, can_wait = self.crossing, flow.priority, flow.priority >= Priority.LEADERS
        is_second = any(each.priority == Priority.FIRST_COPY for each in self._batches)
        if is_second and priority == Priority.FURTHER_COPIES and waited_s < STEP_S:
            return True  # the link may have narrowed just now, which the first copy is about to show
        if not crossing.is_congested:
            return can_wait and crossing.is_doubtful and waited_s < OVERDUE_S
        if is_second or Priority.LATE_FIRST_COPY in self._wanted():
            return True
        going = [each for each in self._batches if each.has_turn and (can_wait or each.priority < Priority.LEADERS)]
        goes_singly = can_wait or now() < self._path_to(flow.receiver).full_until  # others' repair does not wait (P1)
        return (goes_singly and bool(going)) or (priority >= Priority.LATE_COPIES and crossing.is_catching_up)

    def note_batch(self, receiver: int, size_bytes: int, took_s: float, priority: Priority) -> None:
        """Takes the time from sending a batch until its receiver reported it. A small batch says little of the link."""
        if not self._ctx.members.is_sibling(receiver):
            self._ctx.health.note_payload(receiver, took_s)
        is_telling = self._ctx.is_remote(receiver) or not self.crossing.is_congested  # of the narrowest link
        if priority in OF_ISLANDS and is_telling and not self._ctx.members.is_sibling(receiver):
            self._measure(size_bytes, took_s, HALF_LIFE_BYTES)
        path = self._paths[receiver] = self._path_to(receiver)
        path.measured_at = now()
        if took_s > FULL_S:
            path.full_until, self._last_full = now() + MEMORY_S, path
        if 2 * size_bytes >= path.batch_bytes:
            way_s = self._ctx.health.long_way_s(receiver)  # which no smaller batch would shorten
            factor = STEP_S / min(max(took_s - way_s, STEP_S / 2), 2 * STEP_S)
            most_bytes = LONG_WAY_BATCH_BYTES if way_s else BATCH_BYTES
            path.batch_bytes = min(max(int(factor * size_bytes), LEAST_BATCH_BYTES), most_bytes)

    def serves(self, peer: int) -> bool:
        """Whether it is fetching from here, or waits for its turn. Another peer in its place would be no quicker."""
        return now() - self._asked_at.get(peer, -math.inf) < LEASE_S

    async def _on_borrow(self, request: Borrow, borrower: int) -> Turn:
        port, priority = self._ctx.bundles.port, request.priority
        self._note_arrival(request)
        if not port.has(request.bundle.name):
            return Turn.UNSURE if port.is_unsure(request.bundle.name) else Turn.LACKS
        loan = self._loans.setdefault(request.number, _Loan(borrower, priority, size_bytes=request.bundle.size))
        loan.priority = self.priority_of_copy(borrower) if priority == Priority.LATE_COPIES else priority
        loan.deadline = now() - request.waited_s + STEP_S * loan.priority
        loan.arrived_bytes = max(loan.arrived_bytes, request.arrived_bytes)
        self._asked_at = {peer: time for peer, time in self._asked_at.items() if self.serves(peer)}
        loan.asked_at = self._asked_at[borrower] = now()
        self._share_out()
        if not (loan.has_turn or request.arrived_bytes):
            loan.told = asyncio.get_running_loop().create_future()
            await asyncio.wait([loan.told], timeout=ANSWER_S)
        return Turn.GO if loan.has_turn else Turn.WAIT

    def _on_return(self, request: Return, borrower: int) -> bool:
        self._note_arrival(request)
        self._loans.pop(request.number, None)
        self._share_out()
        return True

    def _note_arrival(self, report: Borrow | Return) -> None:
        loan = self._loans.get(report.number)
        more_bytes = max(0, report.arrived_bytes - loan.arrived_bytes) if loan else 0
        if not (loan and self._ctx.members.is_sibling(loan.receiver)):
            self._measure(more_bytes, LEASE_S * bool(self._loans))
        self.lent_bytes += more_bytes
        self._ctx.rpc.sent_bytes["repair"] += more_bytes

    def _share_out(self) -> None:
        is_remote = self._ctx.is_remote
        self._loans = {number: loan for number, loan in self._loans.items() if now() - loan.asked_at < LEASE_S}
        late = [flow.receiver for flow in self._flows() if flow.priority == Priority.LATE_FIRST_COPY]
        self._full_bytes_per_s = max(self.bytes_per_s, self._full_bytes_per_s * bool(late))
        goes_alone = late and self.bytes_per_s > FULL_SHARE * self._full_bytes_per_s
        served, used_bytes, turns = list[int](), 0, 0.0
        for loan in sorted(self._loans.values(), key=_Loan.rank):
            fits = turns < MOST_TURNS and used_bytes + loan.size_bytes <= TURNS_BYTES
            is_in_its_way = goes_alone or (is_remote(loan.receiver) and any(map(is_remote, late)))
            yields = is_in_its_way and Priority.LATE_COPIES <= loan.priority <= Priority.FURTHER_COPIES
            loan.has_turn = not yields and (fits or (len(served) < LEAST_TURNS and loan.receiver not in served))
            if loan.has_turn:
                served.append(loan.receiver)
                used_bytes += loan.size_bytes
                turns += share_of_a_turn(loan.size_bytes)
                if loan.told:
                    resolve(loan.told, None)
