"""Leaves a record of the finish for a peer that starts after the others have exited.

Such a peer hears the same silence as one whose ring is down for a while, and that ring needs it. Only a file can tell
it more. Machines with their data on local disks often still share the problem's folder, so if some peer may have missed
the finish, the others leave an empty file there, beside the ticket of the start.

Each finish has its own file, and a `continue` adds a second. None is ever deleted, so a peer that starts from an old
disk cannot make an old finish current again.
"""

import asyncio
import glob
import time
from contextlib import suppress
from pathlib import Path
from urllib.parse import quote

from evoring.model.search import Run
from evoring.peer.peer import Peer

LOOK_S = 1.0


class FinishNotes:
    def __init__(self, run: Run, peer: Peer) -> None:
        self._folder, self._run, self._peer = Path(run.problem.directory), quote(run.run_id, safe="")[:200], peer

    async def leave(self) -> None:
        """Never returns."""
        while True:
            await asyncio.to_thread(self._note_continuation, self._peer.node.ctx.config.continuation)
            await self._peer.finished.wait()
            noted = None
            while self._peer.finished.is_set():
                register, ctx = self._peer.node.register, self._peer.node.ctx
                is_missed = ctx.config.retired or ctx.config.everyone - ctx.members.up
                if is_missed and register.finished and register.caught_up and noted != ctx.config.continuation:
                    await asyncio.to_thread(self._touch, "finished", noted := ctx.config.continuation)
                await asyncio.sleep(LOOK_S)

    async def until_found(self, for_s: float) -> None:
        """Returns once this peer has been without a majority for so long, and a note tells of a finish."""
        since = time.monotonic()
        while time.monotonic() < since + for_s:
            await asyncio.sleep(LOOK_S)
            ctx = self._peer.node.ctx
            is_alone = not self._peer.finished.is_set() and (ctx.is_applicant or ctx.members.margin < 0)
            if not is_alone or await asyncio.to_thread(self._standing) < ctx.config.continuation:
                since = time.monotonic()

    def _standing(self) -> int:
        """How often the run had been continued before its last noted finish. -1 if it has gone on since."""
        with suppress(OSError, ValueError):
            notes = self._folder.glob(f"finished-{glob.escape(self._run)}.*.ticket")
            last = max(int(path.suffixes[-2][1:]) for path in notes)
            return -1 if self._path("continued", last).exists() else last
        return -1

    def _note_continuation(self, continuation: int) -> None:
        if 0 <= (last := self._standing() if continuation else -1) < continuation:
            self._touch("continued", last)

    def _touch(self, event: str, continuation: int) -> None:
        with suppress(OSError):  # the folder may be read-only
            self._path(event, continuation).touch()

    def _path(self, event: str, continuation: int) -> Path:
        return self._folder / f"{event}-{self._run}.{continuation}.ticket"
