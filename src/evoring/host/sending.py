"""A peer's part in keeping a withheld file from every joiner: it looks for new bans, and passes them on."""

import asyncio
import random
import threading
from contextlib import suppress
from functools import cached_property

from evoring.evaluate.project import bans, updates, withholding
from evoring.model.errors import EvoringError, InvalidInput
from evoring.model.search import Run
from evoring.web.project import Bans, Sender

LOOK_S = 15.0


class ProjectSender(Sender):
    def __init__(self, run: Run, own_address: str) -> None:
        self._as_given, self._own = run, [own_address]

    @cached_property
    def _run(self) -> Run:
        return withholding.at_home(self._as_given)

    def require_sendable(self, names: list[str]) -> None:
        """The members that are up know of a ban before the joiner can turn to them."""
        try:
            withholding.require_sendable(self._run, names)
        except InvalidInput:
            self._look()
            withholding.require_sendable(self._run, names)  # that may have lifted it

    def trade(self, offered: Bans) -> Bans:
        bans.hear(self._run, offered)
        self._look()
        return bans.known(self._run)

    async def keep_looking(self) -> None:
        """Never returns. Nobody waits for its thread, as the project may lie on a disk that hangs."""
        threading.Thread(target=self._gossip, args=[ended := threading.Event()], name="bans", daemon=True).start()
        try:
            await asyncio.Event().wait()
        finally:
            ended.set()

    def _look(self) -> None:
        if withholding.look(self._run):
            bans.tell_the_ring(self._run, self._own)

    def _gossip(self, ended: threading.Event) -> None:
        """A ring in which nothing is banned sends nothing."""
        while not ended.wait(LOOK_S):
            with suppress(OSError, EvoringError, RuntimeError):  # the last: the process is exiting
                self._look()
                if (known := bans.known(self._run)) and known.keys() & updates.latest(self._run).project.files:
                    others = [each for each in bans.members_up(self._run, self._own) if each not in self._own]
                    bans.exchange(self._run, random.sample(others, min(len(others), 2)))
