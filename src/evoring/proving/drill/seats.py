"""Launches this machine's peers, each with the disk and at the address that the schedule has left it."""

import asyncio
import os
import sys
from collections import Counter
from collections.abc import Mapping
from pathlib import Path
from random import Random

from evoring.host.folder import id_in
from evoring.host.setup import LEAVING_SHARE
from evoring.launch.process import PeerCommand
from evoring.model.files import write_private
from evoring.proving import history
from evoring.proving.drill import disks
from evoring.proving.drill.fleet import Fleet, Process
from evoring.proving.drill.layout import SEATS, Layout
from evoring.proving.faults import Crash
from evoring.proving.schedule import Cast
from evoring.web.access import is_loopback

_JOINS_SHARED = 3  # the same for all, so that a ring that starts together forms one whole
_JOINS_DRAWN = 5


class Seats:
    def __init__(
        self,
        layout: Layout,
        fleet: Fleet,
        cast: Cast,
        folder: Path,
        seed: int,
        filtered: bool,
        leave_within_s: Mapping[int, float],
    ) -> None:
        """If `filtered`, peers run with their ports wrapped by the conditions in `board_file`.

        Those in `leave_within_s` try to leave the ring at every SIGTERM.
        """
        self.leave_within_s = leave_within_s
        self._layout, self._fleet, self._cast = layout, fleet, cast
        self._folder, self._filtered = folder, filtered
        self._rng = Random(f"{seed}/seats")
        self._moves: Counter[int] = Counter()  # of all peers, since any may be named in a --join
        self._twins: Counter[int] = Counter()
        self._data = {peer: folder / f"peer-{peer}" for peer in layout.own_peers}
        self._next_disk: dict[int, tuple[history.DiskState, float | None]] = {}  # with the time of an old one
        self.lost_disks: set[int] = set()
        self.drained: set[int] = set()  # of all machines, by the schedule; some may not have left
        self.run_file = folder / "run.toml"
        self.board_file = folder / "conditions.json"

    def data(self, peer: int) -> Path:
        return self._data[peer]

    def http_address(self, peer: int) -> str:
        processes = self._fleet.up(peer)
        return processes[-1].http_address if processes else self._layout.http_address(peer)

    def left_at(self, peer: int) -> float | None:
        """When its last process left the ring by a drain. This outlasts the drill, as the disks do."""
        return self._left_file(peer).stat().st_mtime if self._left_file(peer).exists() else None

    def note_leaving(self, peer: int) -> None:
        write_private(self._left_file(peer), b"", overwrite=True)

    def forget_leaving(self, peer: int) -> None:
        self._left_file(peer).unlink()

    def _left_file(self, peer: int) -> Path:
        return self._folder / f"peer-{peer}.left"

    def note_return(self, peer: int, crash: Crash) -> None:
        """Called for the peers of every machine."""
        self._moves[peer] += crash.new_address
        if crash.disk in ("empty", "old", "damaged"):
            self.lost_disks.add(peer)

    def launch(self, peer: int, http_address: str | None = None, id: int | None = None) -> Process:
        id = peer if id is None and peer < self._layout.ring.named else id
        http_address = http_address or self._layout.http_address(peer)
        address = self._address(peer)
        options: tuple[str, ...] = ("--advertise", address, "--evaluators", str(self._layout.ring.widths[peer]))
        options += ("--zone", zone) if (zone := self._layout.ring.zone_of(peer)) else ()
        if peer in self.leave_within_s:
            options += ("--leave-on-exit", "--grace-s", str(self.leave_within_s[peer] / LEAVING_SHARE))
        listen, http = _listening(address), _listening(http_address)
        argv = PeerCommand(self.run_file, id, self.data(peer), listen, http, self._joins(peer), options).argv()
        if self._filtered:
            entry = ["evoring.proving.drill.faulty_peer", str(self.board_file)]
            argv = [sys.executable, "-P", "-m", *entry, *argv[argv.index("peer") + 1 :]]
        disk, copied_at = self._next_disk.pop(peer, ("intact", None))
        disk = disk if self.data(peer).exists() else "empty"
        return self._fleet.launch(peer, argv, self.data(peer), http_address, disk, copied_at)

    def launch_twin(self, peer: int) -> Process:
        """Its boot outranks the first one's, so its seat is the peer's from now on."""
        id = id_in(self.data(peer))
        self._moves[peer] += 1
        self._twins[peer] += 1
        self._data[peer] = self._folder / f"peer-{peer}-twin-{self._twins[peer]}"
        return self.launch(peer, self._layout.http_address(peer, self._twins[peer] % SEATS), id)

    async def copy_aside(self, peer: int, episode: int) -> None:
        aside = self._aside(peer, episode)
        if aside.exists():  # made before this machine's drill was restarted
            return
        copy = disks.Copy(self.data(peer), aside)
        await asyncio.to_thread(copy.draft)
        processes = self._fleet.up(peer)
        try:
            for process in processes:
                self._fleet.freeze(process, "copy", evaluators=False)
                await asyncio.to_thread(_wait_until_still, process.pid)
            await asyncio.to_thread(copy.take)
        finally:
            for process in processes:
                self._fleet.thaw(process, "copy")
        await asyncio.to_thread(copy.finish)

    async def change_disk(self, peer: int, crash: Crash, episode: int) -> None:
        """The peer must be gone."""
        data, aside = self.data(peer), self._aside(peer, episode)
        if crash.disk == "empty":
            await asyncio.to_thread(disks.wipe, data)
        elif crash.disk == "damaged":
            await asyncio.to_thread(disks.damage, data, Random(self._rng.random()))
            self._next_disk[peer] = ("damaged", None)
        elif crash.disk == "old" and aside.exists():
            self._next_disk[peer] = ("old", aside.stat().st_mtime)
            await asyncio.to_thread(disks.put_back, aside, data)

    def _aside(self, peer: int, episode: int) -> Path:
        return self._folder / f"peer-{peer}-before-{episode}"

    def _address(self, peer: int) -> str:
        return self._layout.address(peer, self._moves[peer] % SEATS)

    def _joins(self, peer: int) -> tuple[str, ...]:
        others = [other for other in range(self._layout.ring.places) if other != peer]
        others = [other for other in others if not self._cast.is_down(other) and other not in self.drained] or others
        shared, rest = others[:_JOINS_SHARED], others[_JOINS_SHARED:]
        return tuple(map(self._address, shared + self._rng.sample(rest, min(len(rest), _JOINS_DRAWN))))


def _listening(address: str) -> str:
    """A machine's own name often resolves to another of its addresses than the one at which it is reached."""
    host, _, port = address.rpartition(":")
    return address if is_loopback(host) else f"0.0.0.0:{port}"


def _wait_until_still(pid: int) -> None:
    """A signal is only a request: threads may write for a little longer."""
    try:
        os.waitid(os.P_PID, pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    except ChildProcessError:
        return
