"""Sees a ring on this machine from its start to its finish, as an operator would: through the HTTP API alone."""

import time
from collections.abc import Callable, Mapping
from contextlib import suppress

import msgspec

from evoring.client import Client
from evoring.host.folder import id_in
from evoring.launch import resume
from evoring.launch.folder import RingFolder
from evoring.launch.hosting import CLOSED, Hosting, Listening
from evoring.launch.share import spell_ids
from evoring.launch.silence import Silence
from evoring.launch.supervisor import Supervisor, refusal_of
from evoring.model.errors import Conflict, EvoringError, InvalidInput, Unsure
from evoring.model.search import Run, StopRules
from evoring.model.views import Status

FIRST_POLL_S = 0.02
POLL_S = 0.25
ANSWER_TIMEOUT_S = 5.0
SPREAD_PATIENCE_S = 10.0


class Moved(EvoringError):
    pass


class LocalRing:
    def __init__(
        self,
        folder: RingFolder,
        run: Run,
        supervisor: Supervisor,
        report: Callable[[str], None],
        listening: Listening = CLOSED,
    ) -> None:
        self._hosting = Hosting(folder, listening, report) if listening.is_open else None
        self._folder, self._run, self._supervisor, self._report = folder, run, supervisor, report
        self._down: list[int] = []
        self._silence = Silence(folder, report)

    def connect(self, patience_s: float = 0.0) -> Client:
        addresses = list(self._supervisor.http_addresses().values())
        if not addresses:
            raise Unsure("no peer has started yet")
        return Client(self._run, addresses, timeout_s=ANSWER_TIMEOUT_S, patience_s=patience_s)

    def follow(
        self,
        stop: StopRules | None,
        show: Callable[[Client, Status], None],
        wait: Callable[[str], None],
        go_on: Mapping[str, float | None] | None = None,
    ) -> None:
        """Start the run if it is new, apply `stop` if it has changed, and return once the run has finished.

        With `go_on`, a finished run is first continued, with those changes to its rules.
        """
        began, epoch = time.monotonic(), 0
        while True:
            time.sleep(min(POLL_S, FIRST_POLL_S + (time.monotonic() - began) / 100))  # a short run must not wait long
            self._raise_refusal()
            try:
                with self.connect() as client:
                    status = client.status()
                    if status.epoch < epoch:  # it may not have heard that the run goes on
                        raise Unsure(f"peer {status.peer} is catching up")
                    self._notice_silent(status)
                    if status.state == "waiting":
                        self._start(client)
                        continue
                    if self._hosting:
                        self._hosting.look(client, status, None if stop == self._applied() else stop)
                    if go_on is not None:
                        client.continue_run(go_on)
                    if go_on is not None or self._apply(client, stop, status):
                        go_on, epoch = None, client.status().epoch
                        continue
                    if status.state == "finished":
                        self._await_spread(status)
                        return
                    show(client, status)
            except (Unsure, InvalidInput) as error:  # the latter: another run has taken the port of a dead peer
                wait(str(error))

    def _raise_refusal(self) -> None:
        is_idle = self._supervisor.idle.is_set()
        if refusals := self._supervisor.refusals:
            raise refusal_of(refusals)
        if is_idle and self._folder.contacts().peers and not self._folder.remaining(self._run):
            raise Moved("the peers here have left the ring, and the search goes on without this machine")
        if is_idle:
            raise EvoringError("no peer is running")

    def _notice_silent(self, status: Status) -> None:
        peers = range(self._run.peers if status.absent else 0)
        self._down = [peer for peer in peers if _id_of(self._folder, peer) in status.absent]
        self._silence.note(self._down)

    def _start(self, client: Client) -> None:
        """Only once every peer waits is it certain that none of them remembers a start."""
        if self._run.rescorings:
            raise Unsure("`evoring update --rescore` has yet to start the new run; repeat it if it has ended")
        if self._folder.contacts().peers:
            raise Unsure("the members on other machines have yet to answer")
        if not self._everyone(lambda peer: peer.status().state == "waiting", []):
            down = spell_ids(self._down)
            raise Unsure(f"not up yet: {down}" if down else "they are finding each other")
        if resume.told(self._folder):
            raise Conflict(
                f"the run in {self._folder.path} was started before, but no peer has any trace of it: its state is "
                f"lost. Restore the peers' folders, or delete {self._folder.memory} to begin it again from nothing"
            )
        ticket = client.ticket()
        resume.remember(self._folder, self._applied())
        while True:
            try:
                with suppress(Unsure), self.connect() as again:
                    return again.start(ticket=ticket)
            except Conflict:  # the founder died first; every peer is here, and would have said so if it knew a ring
                with suppress(Unsure), self.connect() as again:
                    ticket = again.ticket()
            self._raise_refusal()
            time.sleep(POLL_S)

    def _applied(self) -> StopRules:
        return resume.last_rules(self._folder, self._run)

    def _apply(self, client: Client, stop: StopRules | None, status: Status) -> bool:
        """Whether anything has changed. To have edited the file is taken as confirming it."""
        told, applied = resume.told(self._folder), self._applied()
        if stop is None or stop == applied:
            if not told:  # someone else ran `evoring start`
                resume.remember(self._folder, applied)
            return False
        try:
            if status.state == "finished":
                client.continue_run(msgspec.structs.asdict(stop))
                self._report("the run had finished, and goes on under its new stop rules")
            elif stop != status.stop:
                client.set_stop_rules(stop, confirm=True)
                self._report("the search file's new stop rules now apply; peers that were done stay done")
        except Conflict as error:
            if status.state != "finished":  # it is about to be
                return False
            self._report(f"the new stop rules change nothing: {error}")
        resume.remember(self._folder, stop)
        return True

    def _await_spread(self, status: Status) -> None:
        """Let every member save that the run has finished, and its dashboard read the result, before it is stopped."""
        former = [peer for peer in range(self._run.peers) if _id_of(self._folder, peer) not in status.members]
        deadline = time.monotonic() + SPREAD_PATIENCE_S
        while time.monotonic() < deadline and not self._everyone(_has_finished, former):
            time.sleep(POLL_S)

    def _everyone(self, holds: Callable[[Client], bool], but: list[int]) -> bool:
        places = {peer: where for peer, where in self._folder.all_whereabouts().items() if peer not in but}
        with suppress(Unsure, InvalidInput):
            for where in places.values():
                with Client(self._run, where.http, timeout_s=ANSWER_TIMEOUT_S) as peer:
                    if not holds(peer):
                        return False
            return len(places) + len(but) >= self._run.peers
        return False


def _id_of(folder: RingFolder, peer: int) -> int:
    """One that came back after it was retired has another."""
    return peer if (id := id_in(folder.data(peer))) is None else id


def _has_finished(peer: Client) -> bool:
    return peer.status().state == "finished" and not peer.this_peer().is_watched
