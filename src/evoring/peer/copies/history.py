"""Keeps each file of the history on two machines: its writer's while that is a member, and the next after its name.

Files only grow, so of two copies the larger has everything, and a peer sends only what the other lacks. Whoever has a
file sees to its copies, and drops its own once two peers that come before it have confirmed theirs. A peer that is
down keeps its place for a while, since it usually returns with its disk: the longer, the more there is to copy. New
rows do not wait for it. One that has restarted is asked at once for all that it held.

A peer goes only once peers that stay have confirmed every file. It gives up none for a fault of theirs or of the
network, and only such as its own disk will not yield. It takes no files meanwhile.
"""

import asyncio
import contextlib
import hashlib
import itertools
import math
from collections.abc import Callable, Iterator
from typing import NamedTuple

from evoring.model.errors import Unsure
from evoring.model.history import ROTATED, order_of
from evoring.peer.context import Context
from evoring.peer.rpc.calls import Reply, Request, transfer_timeout_s
from evoring.peer.waiting import AutoResetEvent, now

COPIES = 2
EVERY_S = 8.0
ROUNDS_PER_AUDIT = 4
AWAITED_S = (15.0, 90.0)  # at least, and at most
AWAITED_BYTES_PER_S = 1_000_000  # of all the files here
CALL_S = 4.0
RETRY_S = 0.5
UNREADABLE_S = 20.0  # after which a leaver does without what its own disk will not yield
INTAKE_BYTES_PER_S = 8_000_000  # before compression; all its partners refill a wiped peer at once
REFUSED = -1
DAMAGED = -2
FOLDER = "history/"  # stands for all its files, if they cannot be listed


class ListHistory(Request[dict[str, int]], frozen=True):
    traffic = "archive"


class FindHistory(Request[dict[str, bytes]], frozen=True):
    traffic = "archive"
    pattern: str


class KeepHistory(Request[int], frozen=True):
    """Answered with the size of the receiver's copy, REFUSED or DAMAGED. Without content it only asks for that."""

    traffic = "repair"
    name: str
    size: int
    offset: int
    content: bytes


class _Listed(NamedTuple):
    sizes: dict[str, int]
    rows: int  # that this peer had made by then
    time: float


class HistoryCopies:
    def __init__(self, ctx: Context, rows: Callable[[], int]) -> None:
        self.hurry = AutoResetEvent()
        self._ctx = ctx
        self._rows = rows
        self._to_hand_over: _Listed | None = None
        self._unreadable_since: dict[str, float] = {}
        self._confirmed: dict[str, dict[int, int]] = {}  # by file and peer: the size of its copy
        self._placed: dict[str, int] = {}  # the size with which each file last had its copies
        self._failing_since: dict[int, float] = ctx.members.by_peer()
        self._intake_free_at = 0.0
        self._doubted: set[str] = set()  # files of which a holder has gone or restarted since they were placed
        self._awaiting: set[str] = set()  # files of which a holder is down, and keeps its place
        self._awaited_s = AWAITED_S[0]
        self._is_back = AutoResetEvent()
        ctx.members.listeners.append(self._on_change)
        ctx.rpc.serve(ListHistory, lambda request, _: ctx.history.sizes())
        ctx.rpc.serve(FindHistory, lambda request, _: ctx.history.find(request.pattern))
        ctx.rpc.serve(KeepHistory, self._on_keep)

    async def ask(self, peer: int, request: Request[Reply]) -> Reply:
        found = await self._ctx.rpc.call(peer, request, CALL_S, tries=2) if self._ctx.members.is_alive(peer) else None
        if found is None:
            raise Unsure(f"peer {peer} is down, is no member, or cannot read its history")
        return found

    async def run(self) -> None:
        self._ctx.spawn(self._hand_over_when_asked())
        with contextlib.suppress(Unsure):
            self._placed = await self._ctx.history.sizes()
        if self._placed:
            self._doubted.update(self._placed)
            self._is_back.set()
        due: set[str] = set()
        audited = self._ctx.config
        for turn in itertools.count():
            if await self._is_back.wait(self._ctx.tick_in(EVERY_S)):
                await asyncio.sleep(RETRY_S)  # peers return in bursts
            if not self._ctx.members.stays(self._ctx.me) and self._to_hand_over:
                continue
            with contextlib.suppress(Unsure):
                sizes, ends, failed = await self._ctx.history.sizes(), now() + EVERY_S, set[int]()
                for name in list(filter(self._is_of_no_use, sizes)):
                    await self._ctx.history.discard(name, sizes.pop(name))
                is_audit = turn % ROUNDS_PER_AUDIT == 0 or not self._ctx.members.stays(self._ctx.me)
                if is_audit and audited is not self._ctx.config:  # a holder that lost its place has dropped its copy
                    self._confirmed, audited = {}, self._ctx.config
                self._doubted.intersection_update(sizes)
                self._awaiting.intersection_update(sizes)
                self._awaited_s = min(max(AWAITED_S[0], sum(sizes.values()) / AWAITED_BYTES_PER_S), AWAITED_S[1])
                due |= self._doubted | self._awaiting
                due = {name for name in sizes if is_audit or name in due or sizes[name] != self._placed.get(name)}
                self._confirmed = {name: peers for name, peers in self._confirmed.items() if name in sizes}
                self._unreadable_since = {n: t for n, t in self._unreadable_since.items() if n in sizes or n == FOLDER}
                self._placed = {name: size for name, size in self._placed.items() if name in sizes}
                for name in sorted(due, key=lambda name: (sizes[name] != self._placed.get(name), order_of(name)))[::-1]:
                    if now() < ends and await self._place(name, sizes[name], failed):
                        due.remove(name)

    async def flush(self) -> None:
        """For a peer that exits and stays a member. Its disk may not come back with it."""
        with contextlib.suppress(Unsure):
            await self._ctx.history.set_aside()
            sizes, failed = await self._ctx.history.sizes(), set[int]()
            for name in sorted(sizes, key=order_of, reverse=True):
                if sizes[name] != self._placed.get(name):
                    await self._place(name, sizes[name], failed)

    @property
    def missing_copies(self) -> int:
        """Of the files here. A holder that is down, and may yet return, is not missed."""
        return len(self._doubted)

    @property
    def left_behind(self) -> list[str]:
        """The files that lack copies, and that this disk has not yielded for long."""
        sizes = self._to_hand_over.sizes if self._to_hand_over else {}
        return list(
            filter(self._is_given_up, [FOLDER, *(name for name in sizes if not self._copies(name, sizes[name]))])
        )

    @property
    def lacking(self) -> int:
        """How many copies are still to be made in a hand-over."""
        sizes = self._to_hand_over.sizes if self._to_hand_over else {}
        return sum(max(0, COPIES - self._copies(name, size)) for name, size in sizes.items())

    def has_handed_over(self, until: float = math.inf) -> bool:
        """Whether enough peers that stay have every row. After that time one will do, with those made by then."""
        listed = self._to_hand_over
        if self._is_given_up(FOLDER):
            return True
        if listed is None or (listed.rows != self._rows() and listed.time <= until):
            return False
        enough = 1 if now() > until else min(COPIES, len(self._ctx.config.staying))
        return all(self._copies(name, size) >= enough or self._is_given_up(name) for name, size in listed.sizes.items())

    def _is_of_no_use(self, name: str) -> bool:
        """Readers say why rows are missing only of members."""
        return name.endswith(ROTATED) and self._ctx.config.is_former(order_of(name)[1])

    def _is_given_up(self, name: str) -> bool:
        return now() - self._unreadable_since.get(name, math.inf) >= UNREADABLE_S

    def _copies(self, name: str, size: int) -> int:
        holders = (peer for peer, held in self._confirmed.get(name, {}).items() if held >= size)
        return sum(map(self._ctx.members.stays, holders)) if size else COPIES

    async def _hand_over_when_asked(self) -> None:
        """In case time runs out, every file gets one copy before any gets a second, and the latest go first."""
        ctx = self._ctx
        while True:
            if not await self.hurry.wait(3600):
                continue
            rows, began, failed = self._rows(), now(), set[int]()
            if self._to_hand_over is None:
                self._confirmed = {}  # as above
            self._unreadable_since.setdefault(FOLDER, began)
            with contextlib.suppress(Unsure):
                await ctx.history.set_aside()
                sizes = await ctx.history.sizes()
                self._to_hand_over = _Listed(sizes, rows, began)
                self._unreadable_since = {n: since for n, since in self._unreadable_since.items() if n in sizes}
                for copies, name in itertools.product((1, COPIES), sorted(sizes, key=order_of, reverse=True)):
                    if self._copies(name, sizes[name]) < copies and (copies == 1 or rows == self._rows()):
                        await self._place(name, sizes[name], failed, copies)
            if failed or self._unreadable_since:
                await asyncio.sleep(RETRY_S)

    async def _place(self, name: str, size: int, failed: set[int], copies: int = COPIES) -> bool:
        """Whether the file has as many copies as the live members can keep. Peers in `failed` are not asked again."""
        ctx, members, writer = self._ctx, self._ctx.members, order_of(name)[1]
        can_wait = size == self._placed.get(name) and members.stays(ctx.me)
        holders: list[int] = []
        awaited = 0
        for peer in self._candidates(name, writer, holders):
            held = size if peer == ctx.me else REFUSED if peer in failed else await self._supply(peer, name, size)
            if held == DAMAGED:  # no fault of that peer's
                self._unreadable_since.setdefault(name, now())
                return False
            if held >= size:
                holders.append(peer)
                self._failing_since.pop(peer, None)
            else:
                failed.add(peer)
                awaited += now() - self._failing_since.setdefault(peer, now()) < self._awaited_s and can_wait
            if len(holders) + awaited == copies:
                break
        self._confirmed[name] = dict.fromkeys(holders, size)
        if len(holders) == COPIES and ctx.me not in holders and members.stays(ctx.me):
            await self._discard(name, size, holders)
        if len(holders) + awaited < copies and any(map(members.is_alive, failed)):
            return False
        self._placed[name] = size
        is_back = any(map(members.is_alive, failed)) and len(holders) < copies
        (self._doubted.add if is_back else self._doubted.discard)(name)
        (self._awaiting.add if awaited else self._awaiting.discard)(name)
        return True

    async def _discard(self, name: str, size: int, holders: list[int]) -> None:
        """Only on the holders' word of now, and in this config. In another they may count on this peer."""
        ctx, config = self._ctx, self._ctx.config
        del self._confirmed[name]
        held = [await self._supply(peer, name, size) for peer in holders]
        if min(held) >= size and config is ctx.config and not ctx.rpc.is_behind:
            await ctx.history.discard(name, size)

    def _candidates(self, name: str, writer: int, holders: list[int]) -> Iterator[int]:
        """Those on a holder's machine come last, with those whose disks fail."""
        members, near = self._ctx.members, []
        order = members.order
        first = members.position_of(hashlib.blake2b(name.encode()).digest())
        ring = (peer for step in range(len(order)) if (peer := order[(first + step) % len(order)]) != writer)
        for peer in filter(members.stays, itertools.chain([writer], ring)):
            hosts = [row.host for each in (peer, *holders) if (row := members.rows.get(each))]
            if len(set(hosts)) < len(hosts) or peer in members.failing_disks:
                near.append(peer)
            else:
                yield peer
        yield from sorted(near, key=lambda peer: peer in members.failing_disks)

    async def _supply(self, peer: int, name: str, size: int) -> int:
        """As the answer to `KeepHistory`."""
        held = self._confirmed.get(name, {}).get(peer)
        for _ in range(3):  # to ask, to send, and to send again from where the copy really ends
            if not 0 <= (held or 0) < size or not self._ctx.members.is_alive(peer):
                break
            if (content := b"" if held is None else await self._read(name, held)) is None:
                return DAMAGED
            timeout_s, tries = (transfer_timeout_s(len(content)), 1) if content else (0.5, 4)
            held = await self._ctx.rpc.call(peer, KeepHistory(name, size, held or 0, content), timeout_s, tries)
            if content and held != DAMAGED:
                self._unreadable_since.pop(name, None)
            if held is None:
                return REFUSED
        return held or 0

    async def _read(self, name: str, offset: int) -> bytes | None:
        self._unreadable_since.setdefault(FOLDER, now())  # in case it hangs
        try:
            return (await self._ctx.history.find(name, offset)).get(name)
        except Unsure:
            return None
        finally:
            self._unreadable_since.pop(FOLDER, None)

    async def _on_keep(self, request: KeepHistory, sender: int) -> int:
        if not self._ctx.members.stays(self._ctx.me):
            return REFUSED
        self._to_hand_over = None  # a drain may have been called off
        self._confirmed.setdefault(request.name, {})[sender] = request.size
        with contextlib.suppress(Unsure):
            held = await self._ctx.history.keep(request.name, request.offset, request.content)
            if held >= request.size:
                return held
            if request.content and held >= request.offset:
                return DAMAGED
            if self._intake_free_at < now() + 1:
                self._intake_free_at = max(self._intake_free_at, now()) + (request.size - held) / INTAKE_BYTES_PER_S
                return held
        return REFUSED

    def _on_change(self, peer: int) -> None:
        held = [name for name, peers in self._confirmed.items() if peers.pop(peer, None) is not None]
        if peer != self._ctx.me:
            self._doubted.update(held, self._awaiting)
            if self._doubted and self._ctx.members.is_alive(peer):
                self._is_back.set()
