"""Faults of the network, the disk and the wall clock, as wrappers around a real peer's ports.

The drill keeps the conditions that are in force in one file, and each peer looks at it on every use of a port, so
a change takes effect at once. The wrappers sit above the real adapters: what they let through goes over real
sockets and onto the real disk. A message is judged where it is sent, so a machine needs only its own file.
"""

import asyncio
import dataclasses
import math
import os
import sqlite3
import threading
import time
from collections.abc import Callable
from pathlib import Path
from random import Random
from typing import Any, TypeVar

import msgspec

from evoring.peer.ports import Disk, DiskError, Network, Ports
from evoring.proving.drill.layout import Layout
from evoring.proving.faults import BadNetwork, ClockJump, DiskFault, Partition, SlowDisk, StalledDisk, disk_error
from evoring.proving.schedule import severed

T = TypeVar("T")

PortFault = Partition | BadNetwork | DiskFault | ClockJump

_STALL_LOOK_S = 0.05


class Condition(msgspec.Struct, frozen=True):
    fault: PortFault
    victims: tuple[int, ...]


class Board(msgspec.Struct, frozen=True):
    """The content of the file."""

    layout: Layout
    conditions: tuple[Condition, ...] = ()
    site_round_trip_s: float = 0.0

    def post(self, path: Path) -> None:
        draft = path.with_suffix(".draft")
        draft.write_bytes(msgspec.json.encode(self))
        draft.replace(path)


class Plight:
    """What the conditions mean for one peer."""

    def __init__(self, board: Board, peer: int) -> None:
        self.peer_at = board.layout.peer_at
        ring = board.layout.ring
        self.site_delay_s = board.site_round_trip_s / 2
        others = range(ring.places) if self.site_delay_s else ()
        self.far = {other for other in others if ring.site_of(other) != ring.site_of(peer)}
        cuts = [
            cut
            for each in board.conditions
            if isinstance(each.fault, Partition)
            for cut in severed(each.fault, each.victims, board.layout.ring.places)
        ]
        self.unreachable = {other for senders, receivers in cuts if peer in senders for other in receivers}
        self.unheard = {other for senders, receivers in cuts if peer in receivers for other in senders}
        own = [each.fault for each in board.conditions if peer in each.victims]
        self._peer = peer
        self._bad_networks = [
            (each.fault, each.victims) for each in board.conditions if isinstance(each.fault, BadNetwork)
        ]
        self.disk_faults = [fault for fault in own if isinstance(fault, DiskFault)]
        self.disk_stalled = any(isinstance(fault, StalledDisk) for fault in own)
        self.sync_s = max((fault.sync_s for fault in own if isinstance(fault, SlowDisk)), default=0.0)
        self.clock_error_s = sum(fault.by_s for fault in own if isinstance(fault, ClockJump))

    def on_the_way_to(self, other: int | None) -> list[BadNetwork]:
        return [bad for bad, victims in self._bad_networks if bad.harms(self._peer in victims, other in victims)]


class Watcher:
    """Gives the current plight. It keeps the file open, and so can tell for certain when it has been replaced."""

    def __init__(self, path: Path, peer: int) -> None:
        self._path, self._peer = path, peer
        self._lock = threading.Lock()  # a stalled disk asks from its own thread
        self._open()

    def __call__(self) -> Plight:
        with self._lock:
            if os.fstat(self._file.fileno()).st_nlink == 0:
                self._file.close()
                self._open()
            return self._plight

    def _open(self) -> None:
        self._file = self._path.open("rb")
        self._plight = Plight(msgspec.json.decode(self._file.read(), type=Board), self._peer)


def afflict(ports: Ports, plight: Callable[[], Plight], *, is_twin: bool = False) -> Ports:
    return dataclasses.replace(
        ports,
        network=FaultyNetwork(ports.network, plight, Random()),
        disk=FaultyDisk(ports.disk, plight, is_twin=is_twin),
        wall_clock=lambda: ports.wall_clock() + plight().clock_error_s,
    )


class FaultyNetwork:
    def __init__(self, real: Network, plight: Callable[[], Plight], rng: Random) -> None:
        self.address, self.host = real.address, real.host
        self._real, self._plight, self._rng = real, plight, rng

    def attach(self, receive: Callable[[bytes], None], hung_up: Callable[[str], None]) -> None:
        def hung_up_if_it_shows(address: str) -> None:
            plight = self._plight()
            if plight.peer_at(address) not in plight.unheard:
                hung_up(address)

        self._real.attach(receive, hung_up_if_it_shows)

    def send(self, address: str, payload: bytes) -> bool:
        plight = self._plight()
        if plight.peer_at(address) in plight.unreachable:
            return True
        delays_s = [plight.site_delay_s * (plight.peer_at(address) in plight.far)]  # one for each copy that arrives
        for fault in plight.on_the_way_to(plight.peer_at(address)):
            delays_s = [so_far_s + more_s for so_far_s in delays_s for more_s in self._fates(fault)]
        for delay_s in filter(None, delays_s):
            asyncio.get_running_loop().call_later(delay_s, self._release, address, payload)
        return all(self._real.send(address, payload) for delay_s in delays_s if not delay_s)

    def _release(self, address: str, payload: bytes) -> None:
        plight = self._plight()
        if plight.peer_at(address) not in plight.unreachable:
            self._real.send(address, payload)

    def _fates(self, fault: BadNetwork) -> list[float]:
        draw = self._rng.random
        copies = 0 if draw() < fault.loss else 2 if draw() < fault.duplicate else 1
        return [
            fault.delay_s + draw() * fault.jitter_s + (draw() * fault.reorder_s if draw() < fault.reorder else 0.0)
            for _ in range(copies)
        ]


class FaultyDisk:
    def __init__(self, real: Disk, plight: Callable[[], Plight], *, is_twin: bool = False) -> None:
        self._real, self._plight, self._is_twin = real, plight, is_twin
        self._rng = Random()
        self._last_stall_began = -math.inf

    def read(self, work: Callable[[sqlite3.Connection], T]) -> asyncio.Future[T]:
        return self._refusal(writes=False) or self._real.read(work)

    def write(self, work: Callable[[sqlite3.Connection], T], *, commit_delay_s: float = 0.0) -> asyncio.Future[T]:
        plight, asked = self._plight(), time.monotonic()

        def slowly(connection: sqlite3.Connection) -> T:
            while self._plight().disk_stalled:
                time.sleep(_STALL_LOOK_S)
            # Writes that wait together share one stall, as they share one sync.
            if asked > self._last_stall_began:
                self._last_stall_began = time.monotonic()
                time.sleep(plight.sync_s)
            return work(connection)

        is_slow = plight.sync_s or plight.disk_stalled
        return self._refusal(writes=True) or self._real.write(
            slowly if is_slow else work, commit_delay_s=commit_delay_s
        )

    async def flush(self) -> None:
        await self._real.flush()

    async def rebuild(self, salvage: Callable[[sqlite3.Connection, sqlite3.Connection], None]) -> None:
        await (self._refusal(writes=False) or self._refusal(writes=True) or self._real.rebuild(salvage))

    def note(self, content: bytes, is_saved: bool) -> None:
        self._real.note(content, is_saved)

    async def last_note(self) -> bytes | None:
        return await self._real.last_note()

    def _refusal(self, *, writes: bool) -> asyncio.Future[Any] | None:
        if not (error := disk_error(self._plight().disk_faults, self._rng, writes=writes, of_twin=self._is_twin)):
            return None
        refusal = asyncio.get_running_loop().create_future()
        refusal.set_exception(DiskError(error))
        refusal.exception()  # a write need not be awaited
        return refusal
