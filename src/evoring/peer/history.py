"""Keeps each file of the history on two machines: its writer's while that is a member, and the next after its name.

Files only grow, so of two copies the larger has everything, and a peer sends only what the other lacks. Whoever has a
file sees to its copies, and drops its own once two peers that come before it have confirmed theirs. A peer that is
down keeps its place for a while, since it usually returns with its disk. New rows do not wait for it.
"""

import asyncio
import contextlib
import hashlib
import itertools
from collections.abc import Iterator

from evoring.model.errors import Unsure
from evoring.model.history import order_of
from evoring.peer.context import Context
from evoring.peer.rpc.calls import Reply, Request, transfer_timeout_s
from evoring.peer.waiting import now

COPIES = 2
EVERY_S = 8.0
ROUNDS_PER_AUDIT = 4
AWAITED_S = 300.0
CALL_S = 4.0
STALLED_S = 60.0  # on one file, after which a leaver gives up
INTAKE_BYTES_PER_S = 8_000_000  # before compression; all its partners refill a wiped peer at once
REFUSED = -1


class ListHistory(Request[dict[str, int]], frozen=True):
    traffic = "archive"


class FindHistory(Request[dict[str, bytes]], frozen=True):
    traffic = "archive"
    pattern: str


class KeepHistory(Request[int], frozen=True):
    """Answered with the size of the receiver's copy, or REFUSED. Without content it only asks for that."""

    traffic = "repair"
    name: str
    size: int
    offset: int
    content: bytes


class HistoryCopies:
    def __init__(self, ctx: Context) -> None:
        self._ctx = ctx
        self._confirmed: dict[str, dict[int, int]] = {}  # by file and peer: the size of its copy
        self._placed: dict[str, int] = {}  # the size with which each file last had its copies
        self._failing_since: dict[int, float] = ctx.members.by_peer()
        self._intake_free_at = 0.0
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
        with contextlib.suppress(Unsure):
            self._placed = await self._ctx.history.sizes()
        due: set[str] = set()
        for turn in itertools.count():
            await asyncio.sleep(self._ctx.tick_in(EVERY_S))
            with contextlib.suppress(Unsure):
                sizes, ends, failed = await self._ctx.history.sizes(), now() + EVERY_S, set[int]()
                is_audit = turn % ROUNDS_PER_AUDIT == 0 or not self._ctx.members.stays(self._ctx.me)
                due = {name for name in sizes if is_audit or name in due or sizes[name] != self._placed.get(name)}
                self._confirmed = {name: peers for name, peers in self._confirmed.items() if name in sizes}
                self._placed = {name: size for name, size in self._placed.items() if name in sizes}
                for name in sorted(due, key=lambda name: (sizes[name] != self._placed.get(name), order_of(name)))[::-1]:
                    if now() < ends and await self._place(name, sizes[name], failed):
                        due.remove(name)

    async def hand_over(self) -> None:
        """For a peer that has left. In case time runs out, the files that no member is known to have go first."""

        def urgency(name: str) -> tuple[bool, object]:
            return not any(map(self._ctx.members.stays, self._confirmed.get(name, ()))), order_of(name)

        with contextlib.suppress(Unsure, TimeoutError):
            for name in sorted(sizes := await self._ctx.history.sizes(), key=urgency, reverse=True):
                async with asyncio.timeout(STALLED_S):
                    while not await self._place(name, sizes[name], set()):
                        await asyncio.sleep(EVERY_S / 10)

    async def _place(self, name: str, size: int, failed: set[int]) -> bool:
        """Whether the file has as many copies as the live members can keep. Peers in `failed` are not asked again."""
        ctx, members, writer = self._ctx, self._ctx.members, order_of(name)[1]
        can_wait = size == self._placed.get(name) and members.stays(ctx.me)
        holders: list[int] = []
        awaited = 0
        for peer in self._candidates(name, writer, holders):
            if peer == ctx.me or (peer not in failed and await self._supply(peer, name, size)):
                holders.append(peer)
                self._failing_since.pop(peer, None)
            else:
                failed.add(peer)
                awaited += now() - self._failing_since.setdefault(peer, now()) < AWAITED_S and can_wait
            if len(holders) + awaited == COPIES:
                break
        self._confirmed[name] = dict.fromkeys(holders, size)
        if len(holders) == COPIES and ctx.me not in holders and members.stays(ctx.me):
            await ctx.history.discard(name, size)
        if len(holders) + awaited < COPIES and any(map(members.is_alive, failed)):
            return False
        self._placed[name] = size
        return True

    def _candidates(self, name: str, writer: int, holders: list[int]) -> Iterator[int]:
        """Those on a holder's machine come last."""
        members, near = self._ctx.members, []
        order = members.order
        first = members.position_of(hashlib.blake2b(name.encode()).digest())
        ring = (peer for step in range(len(order)) if (peer := order[(first + step) % len(order)]) != writer)
        for peer in filter(members.stays, itertools.chain([writer], ring)):
            hosts = [row.host for each in (peer, *holders) if (row := members.rows.get(each))]
            if len(set(hosts)) < len(hosts):
                near.append(peer)
            else:
                yield peer
        yield from near

    async def _supply(self, peer: int, name: str, size: int) -> bool:
        held = self._confirmed.get(name, {}).get(peer)
        for _ in range(3):  # to ask, to send, and to send again from where the copy really ends
            if (held or 0) >= size or held == REFUSED or not self._ctx.members.is_alive(peer):
                break
            content = b"" if held is None else (await self._ctx.history.find(name, held)).get(name, b"")
            request = KeepHistory(name, size, held or 0, content)
            timeout_s, tries = (transfer_timeout_s(len(content)) / 2, 1) if content else (0.5, 4)
            if (held := await self._ctx.rpc.call(peer, request, timeout_s, tries)) is None:
                return False
        return (held or 0) >= size

    async def _on_keep(self, request: KeepHistory, sender: int) -> int:
        self._confirmed.setdefault(request.name, {})[sender] = request.size
        with contextlib.suppress(Unsure):
            held = await self._ctx.history.keep(request.name, request.offset, request.content)
            if held >= request.size:
                return held
            if self._intake_free_at < now() + 1:
                self._intake_free_at = max(self._intake_free_at, now()) + (request.size - held) / INTAKE_BYTES_PER_S
                return held
        return REFUSED

    def _on_change(self, peer: int) -> None:
        for peers in self._confirmed.values():
            peers.pop(peer, None)
