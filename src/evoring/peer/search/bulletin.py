"""Makes a small or slow search one search, however it is spread. See journal/one-search.md.

If evaluations are pruned, or `breed` fits a model to its parents, every evaluation should count on every peer. So each
keeps a *bulletin* of the latest notes: results that have entered an open island, and the lines of pruning's rungs.
Others' results come in as migrants, and so are founders and parents here too.

The live peers form a tree by their ids, and each swaps new notes with the one above it. Two that meet for the first
time swap all that they have, which serves a newcomer, a restart and the end of a partition alike. Notes may be lost or
repeated, and come in any order. The bulletin is never saved, and nothing waits for it.

A result costs the uplink each time that it is passed on, and again with each copy of the island that it enters. Those
copies come first (P2), so swaps are put off while the results since the oldest copy would fill a few seconds of it.
"""

import asyncio
import bisect
from collections import deque
from collections.abc import Callable, Iterable
from typing import NamedTuple

from evoring.model.record import Record
from evoring.peer.context import Context
from evoring.peer.membership.placement import ISLAND_COPIES
from evoring.peer.ports import MergeRungs, RungLine
from evoring.peer.replication.scheduler import Scheduler
from evoring.peer.rpc.calls import Message, Request, transfer_timeout_s
from evoring.peer.search.islands import OPEN
from evoring.peer.search.state import State
from evoring.peer.waiting import now

BRANCHES = 32
NOTES = 1024
NOTE_BYTES = 16_000  # a larger result is left to migration
PAGE_BYTES = 64_000
SMALL_SEARCH = 10_000  # evaluations, after which the peers' islands go their own ways
QUICK_RING = 100  # evaluations a second, with which a peer soon knows enough by itself
SWAPS_PER_EVALUATION = 16
LONGEST_PAUSE_S = 10.0
UPLINK_S = 3.0

Note = Record | RungLine


class Page(Message, frozen=True):
    session: int  # of its writer
    last: int  # the number of the last note that it covers
    results: list[Record]
    lines: list[RungLine]
    is_put_off: bool = False  # its writer has taken nothing, and gives nothing


class SwapNotes(Request[Page], frozen=True):
    traffic = "archive"
    page: Page
    session: int  # the receiver's, as far as the sender knows
    read: int  # the last of that session's notes that the sender has


class Posted(NamedTuple):
    number: int
    source: int  # a session
    note: Note


class Bulletin:
    def __init__(
        self,
        ctx: Context,
        state: State,
        merge_rungs: MergeRungs,
        take_in: Callable[[Record], None],
        evaluation_s: Callable[[], float],
        ring_evaluations: Callable[[], int],
        copied_until: Callable[[], float],
        uplink: Scheduler,
    ) -> None:
        self.notes: dict[bytes | RungLine, Posted] = {}  # the oldest first
        self._ctx = ctx
        self._state = state
        self._merge_rungs = merge_rungs
        self._take_in = take_in
        self._evaluation_s = evaluation_s
        self._ring_evaluations = ring_evaluations
        self._copied_until = copied_until
        self._uplink = uplink
        self._costs: deque[tuple[float, int]] = deque()  # of the latest pages: when, and bytes on the uplink
        self._posted = 0
        self._held: set[bytes | RungLine] = set()  # by the island and the rungs, at the last look
        self._merged = 0  # the last note that the rungs have been given
        self._above = self._sent = self._read = 0  # that peer's session, and how far each has the other's notes
        ctx.rpc.serve(SwapNotes, self._on_swap)

    async def run(self) -> None:
        """The time without a result tells how slow evaluations are before the first has ended."""
        ctx, made, made_at = self._ctx, 0, now()
        while True:
            if made != self._state.made or not self._state.children:
                made, made_at = self._state.made, now()
            evaluation_s, pause_s = max(self._evaluation_s(), now() - made_at), LONGEST_PAUSE_S
            is_modelled = ctx.run.islands.parents > 2 and self._is_small()
            is_of_use = (is_modelled or ctx.run.problem.prune) and self._workers() <= QUICK_RING * evaluation_s
            self._state.islands.every_result_counts = is_modelled and is_of_use
            if is_of_use:
                pause_s = min(pause_s, evaluation_s / SWAPS_PER_EVALUATION)
                if ctx.members.size > 1:
                    await self._look()
                    await self._swap()
            await asyncio.sleep(ctx.tick_in(pause_s))

    def _workers(self) -> int:
        return sum(each.place.capacity for each in self._ctx.config.members)

    def _is_small(self) -> bool:
        return self._ring_evaluations() < SMALL_SEARCH

    async def _look(self) -> None:
        """Gives the rungs the lines that have come, and posts what is new on this peer."""
        held: list[Note] = []
        if self._ctx.run.problem.prune:
            unmerged, self._merged = self._since(self._merged), self._posted
            held += await self._merge_rungs([each.note for each in unmerged if not isinstance(each.note, Record)])
        if self._is_small():
            held += [each for each in self._state.islands.members(OPEN) if not each.bundle]
        self._post([each for each in held if _key(each) not in self._held], self._ctx.session)
        self._held = set(map(_key, held))

    async def _swap(self) -> None:
        alive = self._ctx.members.alive()
        if (place := bisect.bisect_left(alive, self._ctx.me)) and self._has_room():
            request = SwapNotes(self._page(self._sent, self._above), self._above, self._read)
            page = await self._ctx.rpc.call(alive[(place - 1) // BRANCHES], request, transfer_timeout_s(PAGE_BYTES))
            if page and not page.is_put_off:
                self._sent = request.page.last if page.session == self._above or not self._sent else 0
                self._above, self._read = page.session, page.last
                self._take(page)
                if page.lines:
                    await self._look()

    def _on_swap(self, request: SwapNotes, sender: int) -> Page | None:
        if not self._state.is_restored:
            return None
        if not self._has_room():
            return Page(self._ctx.session, 0, [], [], is_put_off=True)
        self._take(request.page)
        return self._page(request.read if request.session == self._ctx.session else 0, request.page.session)

    def _has_room(self) -> bool:
        while self._costs and self._costs[0][0] < self._copied_until():
            self._costs.popleft()
        return sum(cost for _, cost in self._costs) < UPLINK_S * self._uplink.bytes_per_s

    def _charge(self, results: list[Record], times: int) -> None:
        if results:
            self._costs.append((now(), times * sum(map(_size_bytes, results))))

    def _take(self, page: Page) -> None:
        results = [each for each in page.results if each.id not in self.notes and each.is_intact()]
        self._post([*results, *page.lines], page.session)
        self._charge(results, ISLAND_COPIES)
        for record in results if self._is_small() else ():
            self._take_in(record)

    def _post(self, notes: Iterable[Note], source: int) -> None:
        for note in notes:
            if _key(note) not in self.notes and _size_bytes(note) <= NOTE_BYTES:
                self._posted += 1
                self.notes[_key(note)] = Posted(self._posted, source, note)
                if len(self.notes) > NOTES:
                    del self.notes[next(iter(self.notes))]

    def _since(self, number: int) -> list[Posted]:
        return [each for each in self.notes.values() if each.number > number] if number < self._posted else []

    def _page(self, last: int, reader: int) -> Page:
        """The notes after `last` that fit, but for those that came from its reader."""
        notes, room_bytes = list[Note](), PAGE_BYTES
        for number, source, note in self._since(last):
            if source != reader:
                if (room_bytes := room_bytes - _size_bytes(note)) < 0:
                    break
                notes.append(note)
            last = number
        results = [each for each in notes if isinstance(each, Record)]
        self._charge(results, 1)
        return Page(self._ctx.session, last, results, [each for each in notes if not isinstance(each, Record)])


def _key(note: Note) -> bytes | RungLine:
    return note.id if isinstance(note, Record) else note


def _size_bytes(note: Note) -> int:
    return len(note.body if isinstance(note, Record) else note[1])
