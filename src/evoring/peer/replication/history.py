"""Keeps each history file in two zones or machines: at its writer while that is a member, and where its name says.

A file is a set whose version is its size. Files only grow, so of two copies the larger has everything, and the one blob
that a holder lacks is the end of the file. A peer that is no holder drops its copy once both holders have confirmed
theirs. It confirms nothing meanwhile, so two peers never drop a file on each other's word. A size shows no
damage, so before a copy is dropped or leaves, the holders read theirs back, and fill their gaps from it.
They do so for every file in turn, too, so that damage is mended while another copy is intact.

A holder that is down or fails keeps its place for a while, since it usually returns with its disk: the longer, the more
there is to copy. New rows do not wait for it.

A peer that leaves gives up no file for a fault of its heirs or of the network, but only such as its own disk will not
yield.
"""

import asyncio
import contextlib
import hashlib
import math
import zlib
from collections import Counter
from collections.abc import Awaitable, Callable, Collection
from typing import NamedTuple, TypeVar

from evoring.model.errors import Unsure
from evoring.model.history import ROTATED, order_of
from evoring.peer.context import Context
from evoring.peer.membership.config import Config
from evoring.peer.membership.holders import Rule
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.replication.keeper import RETRY_S, Confirmation, Keeper
from evoring.peer.replication.offers import Answer, Offers, Stored
from evoring.peer.replication.priority import Priority
from evoring.peer.replication.slots import Slots
from evoring.peer.replication.transfer import Blob, Transfer, Wanted
from evoring.peer.rpc.calls import Reply, Request
from evoring.peer.waiting import now

T = TypeVar("T")

HISTORY = "history"  # the kind of set
COPIES = 2
EVERY_S = 8.0
LATE_S = 5.0  # rows that wait this long beyond EVERY_S are about to be 15 s old
PILE = 4, 1.0  # so many segments that wait for one holder, for so long, would be too late as well
AUDIT_S = 30.0  # after a change of members, since a holder that lost its place has dropped its copy
SCRUB_S = 60.0  # for each file
AWAITED_S = (15.0, 90.0)  # at least, and at most
AWAITED_ROWS_PER_S = 1500  # of all the files here
FAILING_FOR_S = 3 * EVERY_S
FILES_AT_ONCE = 8
CALL_S = 4.0
FLUSH_LOOK_S = 0.02
UNREADABLE_S = 20.0  # after which a leaver does without what its own disk will not yield
FOLDER = "history/"  # stands for all its files, if they cannot be listed


class ListHistory(Request[dict[str, int]], frozen=True):
    traffic = "archive"


class FindHistory(Request[dict[str, bytes]], frozen=True):
    traffic = "archive"
    pattern: str


class KeepHistory(Request[Answer], frozen=True):
    traffic = "repair"
    name: str
    size: int
    read_back: bool = False  # the receiver looks for damage in its copy


class _Placed(NamedTuple):
    size: int
    holders: list[int]  # other than this peer


class HistoryCopies(Keeper[str, int]):
    look_every_s = EVERY_S

    def __init__(self, ctx: Context, rows: Callable[[], int], offers: Offers, transfer: Transfer) -> None:
        super().__init__(ctx, offers)
        self._rows = rows
        self._transfer = transfer
        self._sizes: dict[str, int] = {}  # the latest file first
        self._listed_to_leave: tuple[int, float] | None = None  # this peer's count of rows at that time, and the time
        self._placed: dict[str, _Placed] = {}  # how each file stood when it last had all its copies
        self._holders: dict[str, list[int]] = {}  # the other ones, at the last look
        self._files_of: dict[int, list[str]] = {}  # the same, by holder
        self._doubted: set[str] = set()  # files of which a holder has gone or restarted since they were placed
        self._dropping: set[str] = set()
        self._away_since: dict[int, float] = ctx.members.by_peer()
        self._failed_at: dict[int, float] = ctx.members.by_peer()
        self._unreadable_since: dict[str, float] = {}
        self._reading_since: list[float] = []
        self._new_rows_since: dict[tuple[str, int], float] = {}  # by file and holder, while they are being offered
        self._turns, self._turns_of_new_rows = Slots(FILES_AT_ONCE), Slots(FILES_AT_ONCE)
        self._has_told_of_rotation = False
        self._began = self._audited_at = -math.inf
        self._listed_at = now()
        self._audited = ctx.config
        self._scrubbed, self._scrubbed_at = "", now()
        self._awaited_s = AWAITED_S[0]
        ctx.history.watch_segments(self.hurry.set)
        ctx.members.config_listeners.append(self._widen)
        transfer.serve(HISTORY, self._read, lambda _: Priority.HISTORY)
        ctx.rpc.serve(ListHistory, lambda request, _: ctx.history.sizes())
        ctx.rpc.serve(FindHistory, lambda request, _: ctx.history.find(request.pattern))
        ctx.rpc.serve(KeepHistory, lambda offer, sender: offers.take(lambda: self._take(offer, sender)))

    async def ask(self, peer: int, request: Request[Reply]) -> Reply:
        found = await self._ctx.rpc.call(peer, request, CALL_S, tries=2) if self._ctx.members.is_alive(peer) else None
        if found is None:
            raise Unsure(f"peer {peer} is down, is no member, or cannot read its history")
        return found

    async def flush(self) -> None:
        """For a peer that exits and stays a member. Its disk may not come back with it."""
        for _ in range(2):  # the first look skips holders that are still busy with an earlier offer
            await self._look()
            while self._offering:
                await asyncio.sleep(FLUSH_LOOK_S)

    @property
    def missing_copies(self) -> int:
        """Of the files here. A holder that is down, and may yet return, is not missed. Unlisted files may lack any."""
        return len(self._doubted) or int(now() - self._listed_at > 2 * EVERY_S)

    @property
    def short_files(self) -> frozenset[str]:
        return frozenset(self._doubted)

    def is_falling_behind(self) -> bool:
        """Whether this peer's latest rows are about to be 15 s late at a healthy holder."""
        if not self._new_rows_since:
            return False
        ages = [(peer, now() - t) for (_, peer), t in self._new_rows_since.items() if peer not in self._failed_at]
        piles = Counter(peer for peer, age_s in ages if age_s > PILE[1])
        late = (peer for peer, age_s in ages if age_s > LATE_S or piles[peer] >= PILE[0])
        return not all(self._ctx.health.is_mute(peer) or peer in self._ctx.members.slow for peer in late)

    @property
    def left_behind(self) -> list[str]:
        """The files that lack copies, and that this disk has not yielded for long."""
        given_up = filter(self._is_given_up, [FOLDER, *self._sizes])
        return [name for name in given_up if name == FOLDER or not self._current_copies(name)]

    def has_handed_over(self, heirs: PeerSet, until: float = math.inf) -> bool:
        """After `until`, one copy of each file will do."""
        if self._is_given_up(FOLDER):
            return True
        if (listed := self._listed_to_leave) is None or (listed[0] != self._rows() and listed[1] <= until):
            return False
        enough = 1 if now() > until else min(COPIES, len(heirs))
        left = (name for name in reversed(self._sizes) if not self._is_handed_over(name, enough, heirs))
        return all(map(self._is_given_up, left))

    def _widen(self, last: Config, config: Config) -> None:
        """Or a small machine would delete the second copies of rows for which their writers have room."""
        if config.members != last.members:
            placement = config.placement(self._ctx.members.placement.copies)
            self._ctx.history.widen(placement.shares_of_copies(self._ctx.me))

    def _sets(self) -> Collection[str]:
        return self._sizes

    def _rule(self, key: str) -> Rule | None:
        if not self._ctx.config.spans:
            return None
        position = self._ctx.members.position_by_capacity(hashlib.blake2b(key.encode()).digest())
        return Rule(position, COPIES, by_capacity=True, first=order_of(key)[1])

    def _version(self, key: str) -> int:
        return self._sizes[key]

    def _offer(self, key: str, version: int, peer: int) -> KeepHistory:
        is_given_up = key in self._dropping or not self._ctx.members.stays(self._ctx.me)
        return KeepHistory(key, version, is_given_up or key == self._scrubbed)

    def _others(self, key: str) -> list[int]:
        return self._holders.get(key, [])

    def _unable(self, key: str) -> set[int]:
        return {*self._failed_at, *self._ctx.members.failing_disks}

    def _note_refusal(self, key: str, peer: int) -> None:
        """A peer that fails to take one file would fail to take the others."""
        self._failed_at[peer] = now()
        self._away_since.setdefault(peer, now())

    def _is_current(self, key: str, peer: int) -> bool:
        confirmed = self._confirmation(key, peer)
        return confirmed is not None and confirmed.version >= self._sizes[key] and self._ctx.members.stays(peer)

    def _is_due(self, key: str, peer: int) -> bool:
        if self._is_current(key, peer):
            return self._confirmed[key, peer].time < max(
                self._audited_at, self._scrubbed_at if key == self._scrubbed else -math.inf
            )
        rest_s = EVERY_S / 2 if self._ctx.members.stays(self._ctx.me) else RETRY_S
        return now() - self._failed_at.get(peer, -math.inf) >= rest_s and not self._can_wait(key, peer)

    def _can_wait(self, name: str, peer: int) -> bool:
        """Whether the peer would only stand in, with old rows, for a holder that may yet return."""
        members, placed = self._ctx.members, self._placed.get(name)
        if not placed or placed.size != self._sizes[name] or peer in placed.holders or not members.stays(members.me):
            return False
        if not placed.holders:  # an earlier process placed it, and perhaps the whole ring is starting
            return now() - self._began < AWAITED_S[0] and len(members.alive()) < members.size
        away_s = (now() - self._away_since.get(each, -math.inf) for each in placed.holders if members.stays(each))
        return min(away_s, default=math.inf) < self._awaited_s

    def _pause_s(self) -> float:
        """A look visits every file, and members come and go all the time in a large ring."""
        return 1.0 if self._ctx.members.stays(self._ctx.me) else 0.0

    def _on_change(self, peer: int) -> None:
        self._failed_at.pop(peer, None)
        if self._ctx.members.is_alive(peer):
            self._away_since.pop(peer, None)
        elif peer in self._files_of and peer in self._ctx.members.positions:
            self._away_since.setdefault(peer, now())
        self._doubted.update(self._files_of.pop(peer, ()))
        self.hurry.set()

    async def _look(self) -> None:
        ctx = self._ctx
        try:
            await self._timed(self._list())
        except Unsure:
            self._unreadable_since.setdefault(FOLDER, now())
            return
        sizes, self._listed_at = self._sizes, now()
        if self._began == -math.inf:
            self._began, self._placed = now(), {name: _Placed(size, []) for name, size in sizes.items()}
        if self._audited is not ctx.config and now() - self._audited_at > AUDIT_S:
            self._audited, self._audited_at = ctx.config, now()
        if now() - self._scrubbed_at > SCRUB_S:
            later = min((name for name in sizes if name > self._scrubbed), default="")
            self._scrubbed, self._scrubbed_at = later or min(sizes, default=""), now()
        for peer in [peer for peer, time in self._failed_at.items() if now() - time > FAILING_FOR_S]:
            del self._failed_at[peer]
        self._awaited_s = min(max(AWAITED_S[0], sum(sizes.values()) / AWAITED_ROWS_PER_S), AWAITED_S[1])
        self._placed = {name: placed for name, placed in self._placed.items() if name in sizes}
        self._unreadable_since = {name: since for name, since in self._unreadable_since.items() if name in sizes}
        self._holders, self._files_of, self._doubted = {}, {}, set()
        for name in sizes:
            self._holders[name] = super()._others(name)
            for peer in self._holders[name]:
                self._files_of.setdefault(peer, []).append(name)
            self._review(name)
        await super()._look()

    async def _list(self) -> None:
        ctx, listed, is_leaving = self._ctx, (self._rows(), now()), not self._ctx.members.stays(self._ctx.me)
        await ctx.history.set_aside()
        sizes = await ctx.history.sizes()
        for name in [name for name in sizes if name.endswith(ROTATED) and ctx.config.is_former(order_of(name)[1])]:
            await ctx.history.discard(name, sizes.pop(name))  # readers say why rows are missing only of members
        if f"{ctx.me}-0{ROTATED}" in sizes and not self._has_told_of_rotation:
            self._has_told_of_rotation = True
            ctx.log("history_full")
        if is_leaving and self._listed_to_leave is None:
            self._confirmed = {}  # a leaver cannot wait for the audit
        self._listed_to_leave = listed if is_leaving else None
        self._sizes = {name: sizes[name] for name in sorted(sizes, key=order_of, reverse=True) if sizes[name]}

    def _review(self, name: str) -> None:
        members, holders = self._ctx.members, self._others(name)
        self._doubted.discard(name)
        is_holder = members.me in self.holders(name)
        current = [peer for peer in holders if self._is_current(name, peer) and peer not in members.failing_disks]
        having, willing = [*current, *[members.me] * is_holder], set(holders) - self._unable(name)
        if len(having) >= min(COPIES, len(members.config.staying)) and members.are_apart(having, willing):
            self._placed[name] = _Placed(self._sizes[name], current)
            is_spare = not is_holder and members.are_apart(current, [*current, members.me])
            if members.stays(members.me) and is_spare and name not in self._dropping:
                self._dropping.add(name)
                self._ctx.spawn(self._drop(name, self._placed[name]))
        elif name in self._placed and not all(self._confirmation(name, p) or self._can_wait(name, p) for p in holders):
            self._doubted.add(name)

    async def _on_supplied(self, key: str, peer: int, is_new_holder: bool) -> None:
        if key in self._sizes:
            self._review(key)

    async def _drop(self, name: str, placed: _Placed) -> None:
        """Only on the holders' word of now, and in this config. In another they may count on this peer."""
        ctx, config = self._ctx, self._ctx.config
        confirmed = [await self._supply(name, placed.size, peer) for peer in placed.holders]
        if confirmed.count(Stored.YES) >= COPIES and config is ctx.config and not ctx.rpc.is_behind:
            with contextlib.suppress(Unsure):
                await ctx.history.discard(name, placed.size)
        self._dropping.remove(name)

    async def _supply(self, key: str, version: int, peer: int) -> Stored | None:
        began, placed = now(), self._placed.get(key)
        if order_of(key)[1] == self._ctx.me and (placed is None or placed.size < version):
            self._new_rows_since[key, peer] = began
        is_new = (key, peer) in self._new_rows_since  # those must not queue behind old files
        async with (self._turns_of_new_rows if is_new else self._turns).slot(peer):
            is_in_vain = self._failed_at.get(peer, -math.inf) > began or not self._ctx.members.is_alive(peer)
            stored = None if is_in_vain or key not in self._sizes else await super()._supply(key, version, peer)
        self._new_rows_since.pop((key, peer), None)
        if stored == Stored.UNREADABLE and key in self._sizes:
            self._unreadable_since.setdefault(key, now())
        elif stored == Stored.YES:
            self._unreadable_since.pop(key, None)
            self._away_since.pop(peer, None)
            if self._failed_at.get(peer, math.inf) < began:
                del self._failed_at[peer]
        return stored

    def _is_given_up(self, name: str) -> bool:
        since = [self._unreadable_since.get(name, math.inf), *(self._reading_since if name == FOLDER else ())]
        return now() - min(since) >= UNREADABLE_S

    async def _timed(self, read: Awaitable[T]) -> T:
        """The read may hang."""
        self._reading_since.append(began := now())
        try:
            return await read
        finally:
            self._reading_since.remove(began)

    async def _read(self, wanted: Wanted, room_bytes: int) -> list[Blob]:
        """The set's key is the offset from which the file is wanted."""
        with contextlib.suppress(Unsure):
            found = await self._timed(self._ctx.history.find(wanted.names[0].decode(), wanted.key))
            return [Blob(name.encode(), _head_of(content), content) for name, content in found.items()]
        return []

    async def _take(self, offer: KeepHistory, sender: int) -> Stored:
        ctx, name = self._ctx, offer.name
        held = await ctx.history.keep(name, 0, b"")
        start = await ctx.history.read_back(name) if offer.read_back and held else held
        has_all = start >= offer.size

        async def keep(blobs: list[Blob]) -> bool:
            nonlocal has_all
            for blob in (each for each in blobs if each.head == _head_of(each.content)):
                has_all = await ctx.history.keep(name, start, blob.content) >= offer.size
            return True

        is_wanted = not has_all and ctx.members.stays(ctx.me)
        if is_wanted and not await self._transfer.pull(sender, (HISTORY, start), [name.encode()], keep):
            return Stored.CANNOT
        if name in self._dropping or not ctx.members.stays(ctx.me):
            return Stored.NOT_YET
        self._listed_to_leave = None  # a drain may have been called off
        self._confirmed[name, sender] = Confirmation(ctx.members.incarnation_of(sender), offer.size, now())
        self._placed.setdefault(name, _Placed(offer.size, []))  # the sender may be lost before the next look
        return Stored.YES if has_all else Stored.UNREADABLE


def _head_of(content: bytes) -> bytes:
    return zlib.crc32(content).to_bytes(4)
