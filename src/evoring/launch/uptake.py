"""Asks every member which snapshot it runs, so that an update succeeds only once all have taken it up."""

import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from evoring.client import Client
from evoring.model.errors import EvoringError
from evoring.web.project import InUse

ANSWER_S, PAUSE_S = 5.0, 0.5
THREADS = 64


class Uptake:
    def __init__(self, client: Client) -> None:
        """Raises Unsure if the client's peers do not answer."""
        self._run = client.run
        self._learn_members(client)
        self.uses = self._ask(self._addresses)  # of the members that have answered

    def silent(self) -> list[str]:
        return [name for name in self._addresses if name not in self.uses]

    def behind(self, snapshot: str) -> list[str]:
        return [name for name in self._addresses if name in self.uses and self.uses[name].snapshot != snapshot]

    def wait_for(self, snapshot: str, patience_s: float) -> None:
        """Until all that are up run it, or none has taken it up for that long."""
        deadline = time.monotonic() + patience_s
        while (awaited := {*self.silent(), *self.behind(snapshot)} - self._down) and time.monotonic() < deadline:
            time.sleep(PAUSE_S)
            self.uses |= (answers := self._ask(awaited))
            if any(each.snapshot == snapshot for each in answers.values()):
                deadline = time.monotonic() + patience_s
            known = [self._addresses[name] for name in self._addresses if name in self.uses]
            with suppress(EvoringError), Client(self._run, known, timeout_s=ANSWER_S) as client:
                self._learn_members(client)

    def _learn_members(self, client: Client) -> None:
        """Before the start there are none, and the peer that is asked stands for them."""
        members, asked = client.ring().members, client.this_peer().id
        self._addresses = {f"peer {each.id}": each.http or "" for each in members if not each.retired}
        self._addresses[name := client.address if asked is None else f"peer {asked}"] = client.address
        self._down = {f"peer {each.id}" for each in members if not each.up} - {name}

    def _ask(self, names: Iterable[str]) -> dict[str, InUse]:
        def ask(name: str) -> InUse | None:
            with suppress(EvoringError), Client(self._run, self._addresses[name], timeout_s=ANSWER_S) as peer:
                if name in (peer.address, f"peer {peer.this_peer().id}"):  # another may have taken its address
                    return peer.in_use()
            return None

        asked = [name for name in names if self._addresses[name]]
        with ThreadPoolExecutor(THREADS) as threads:
            return {name: use for name, use in zip(asked, threads.map(ask, asked), strict=True) if use}
