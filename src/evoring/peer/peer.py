"""One peer, from its start to its end. It is a single boot, unless a damaged database makes it start afresh."""

import asyncio
import contextlib
from collections.abc import Sequence

from evoring.model.search import Run
from evoring.peer.boot import Boot
from evoring.peer.ports import DiskDamaged, DiskError, PeerStopped, Ports
from evoring.peer.ring.rpc import ANYONE
from evoring.peer.storage.salvage import salvage

REBUILD_RETRY_S = 5.0


class _BootOver(Exception):
    """Ends a boot's task group, and with it every task."""


class Peer:
    def __init__(self, run: Run, id: int, ports: Ports, join: Sequence[str]) -> None:
        self.finished = asyncio.Event()
        self.boot = Boot(run, id, ports, join)
        self._ports = ports
        self._join = join
        self._shut_down = asyncio.Event()

    def shut_down(self) -> None:
        self._shut_down.set()

    async def run(self) -> None:
        """Returns after `shut_down`. Raises PeerStopped."""
        rebuilt = False
        while True:
            await self._run_boot(rebuilt)
            if self._shut_down.is_set():
                return
            addresses = [row.address for row in self.boot.ctx.members.table()]
            await self._rebuild()
            rebuilt = True
            self.boot = Boot(self.boot.ctx.run, self.boot.ctx.me, self._ports, [*self._join, *addresses[:16]])

    async def _run_boot(self, rebuilt: bool) -> None:
        boot, ctx = self.boot, self.boot.ctx
        stopped: list[BaseException] = []
        try:
            async with ctx.tasks:
                try:
                    ctx.spawn(boot.start(self.finished, self._ports.evaluator.salvage(), rebuilt))
                    await self._until_the_end(boot)
                finally:
                    boot.serving = False
                    ctx.rpc.close()
                raise _BootOver
        except* _BootOver:
            pass
        except* PeerStopped as group:
            stopped += group.exceptions
        if stopped:
            raise stopped[0]

    async def _until_the_end(self, boot: Boot) -> None:
        ctx = boot.ctx
        endings = (self._shut_down, ctx.store.damaged, boot.detector.twin_found)
        await asyncio.wait([ctx.spawn(event.wait()) for event in endings], return_when=asyncio.FIRST_COMPLETED)
        if ctx.store.damaged.is_set():
            self._ports.evaluator.withdraw()
            return
        await boot.wind_down()
        if (twin := boot.detector.twin) is not None:
            await boot.register.exchange_with(ANYONE, twin.address)  # it may have nobody else to learn the facts from
            await boot.repair.hand_over(twin.address)
            stranded = boot.evolving and not boot.sender.fresh_copies()
            raise PeerStopped(
                f"a newer process runs as peer {ctx.me} at {twin.address}; this one has handed over its work and exits"
                + (". No other peer took a copy of its islands, which remain only in its folder" if stranded else "")
            )

    async def _rebuild(self) -> None:
        while not self._shut_down.is_set():
            with contextlib.suppress(DiskError, DiskDamaged):
                await self._ports.disk.rebuild(salvage)
                self._ports.log("disk_rebuilt")
                return
            await asyncio.sleep(REBUILD_RETRY_S)
