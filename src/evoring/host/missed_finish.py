"""Leaves a record of the finish for a peer that starts after the others have exited.

Such a peer hears the same silence as one whose ring is down for a while, and that ring needs it. Only a file can tell
it more. Machines with their data on local disks often still share the problem's folder, so if some peer may have missed
the finish, the others leave an empty file there, beside the ticket of the start.

Each finish has its own file, and a ring that runs after it adds a second, as after `continue`, `recover` or
`start --anew`. None is ever deleted, so a peer that starts from an old disk cannot make an old finish current again.
"""

import asyncio
import glob
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote

from evoring.model.search import Run
from evoring.peer.membership.config import Config
from evoring.peer.peer import Peer

LOOK_S = 1.0


class _Finish(NamedTuple):
    ring: int
    generation: int
    continuation: int

    @classmethod
    def of(cls, config: Config) -> "_Finish":
        return cls(config.ring, config.generation, config.continuation)

    def may_end(self, config: Config) -> bool:
        """Another generation may have given this peer up, and finished without it."""
        return config.ring in (0, self.ring) and self.continuation >= config.continuation


class FinishNotes:
    def __init__(self, run: Run, peer: Peer) -> None:
        self._folder, self._run, self._peer = Path(run.problem.directory), quote(run.run_id, safe="")[:200], peer

    async def leave(self) -> None:
        """Never returns."""
        noted = None
        while True:
            register, ctx = self._peer.node.register, self._peer.node.ctx
            state = finish, is_over = _Finish.of(ctx.config), register.finished
            is_missed = ctx.config.retired or ctx.config.everyone - ctx.members.up
            if register.caught_up and state != noted and (is_missed if is_over else ctx.members.margin >= 0):
                noted = state
                await asyncio.to_thread(self._note_finished if is_over else self._note_running, finish)
            await asyncio.sleep(LOOK_S)

    async def until_found(self, for_s: float) -> None:
        """Returns once this peer has been without a majority for so long, and a note tells of a finish."""
        since = time.monotonic()
        while True:
            await asyncio.sleep(LOOK_S)
            ctx = self._peer.node.ctx
            is_alone = not self._peer.finished.is_set() and (ctx.is_applicant or ctx.members.margin < 0)
            notes = await asyncio.to_thread(self._standing) if is_alone else []
            if not any(each.may_end(ctx.config) for each in notes):
                since = time.monotonic()
            elif time.monotonic() >= since + for_s:
                return

    def _standing(self) -> list[_Finish]:
        with suppress(OSError, ValueError):
            paths = self._folder.glob(f"finished-{glob.escape(self._run)}.*.*.*.ticket")
            notes = [_Finish(*map(int, path.name.split(".")[-4:-1])) for path in paths]
            return [each for each in notes if not self._path("continued", each).exists()]
        return []

    def _note_finished(self, finish: _Finish) -> None:
        self._touch("finished", finish)

    def _note_running(self, coming: _Finish) -> None:
        """This peer may just not have heard yet of the coming finish, or of a later one."""
        for each in self._standing():
            if each[:2] != coming[:2] or each.continuation < coming.continuation:
                self._touch("continued", each)

    def _touch(self, event: str, finish: _Finish) -> None:
        with suppress(OSError):  # the folder may be read-only
            self._path(event, finish).touch()

    def _path(self, event: str, finish: _Finish) -> Path:
        return self._folder / f"{event}-{self._run}.{'.'.join(map(str, finish))}.ticket"
