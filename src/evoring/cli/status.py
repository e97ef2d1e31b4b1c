"""`evoring status`."""

import math
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import replace
from pathlib import Path
from threading import Thread

import msgspec

from evoring.cli import words
from evoring.cli.board import Board, full_report
from evoring.cli.target import ANY, Json, RunFile, Target, WithOthers
from evoring.client import Client
from evoring.launch.folder import RingFolder
from evoring.launch.invitation import MOST_CONTACTS, contacts_of
from evoring.model.errors import EvoringError, Unsure
from evoring.model.views import Status
from evoring.results.ending import finish_on
from evoring.system.terminal import print_json, say, warn

WATCH_EVERY_S = 2.0
WATCH_PATIENCE_S = 600.0
FINISH_WAIT_S = 60


def status(
    run_file: RunFile = None, /, *, watch: bool = False, peers: bool = False, target: Target = ANY, json: Json = False
) -> None:
    """
    Parameters
    ----------
    watch
        Keep it up to date until the run has finished. With --json, one line each time.
        If the peers have exited by then, the last line has only the `state`.
        Without --dir, it fails once no peer has answered for 10 minutes, or for --wait.
    peers
        Also list each member's id, host and address. With --json, as `peer_list`.
    """

    def report(client: Client, found: Status) -> None:
        members = sorted(client.ring().members, key=lambda each: each.id) if peers else []
        if json:
            print_json(msgspec.to_builtins(found) | {"peer_list": members} if peers else found)
        else:
            say(full_report(client, found) + (f"\n\n{words.peer_table(members)}" if members else ""))

    if watch:
        return _watch(run_file, target, json, report)
    with target.connect(run_file) as client:
        return report(client, client.status())


def _watch(run_file: str | None, target: Target, json: bool, report: Callable[[Client, Status], None]) -> None:
    """The peers may exit at once after the finish, between two looks or during the last.

    Without their folder, only a request that waits at a peer can tell that from a crash.
    """
    finish, answered_at = _Finish(run_file, target), time.monotonic()
    patience_s = math.inf if target.dir else WATCH_PATIENCE_S if target.wait is None else target.wait
    is_invited = not (target.at or target.dir)
    Thread(target=finish.keep_waiting, daemon=True).start()
    if target.at or is_invited:
        target = replace(target, wait=0.0)
    with ExitStack() as shown:
        board = shown.enter_context(Board())
        while True:
            try:
                with target.connect(run_file, follows=True) as client:  # anew, as the peers of a --dir may have moved
                    while (found := client.status()).state != "finished":
                        if is_invited:
                            target = finish.target = _following(target, client, found.epoch != finish.running_in)
                        finish.running_in = found.epoch
                        print_json(found) if json else board.show(client, found)
                        time.sleep(WATCH_EVERY_S)
                        answered_at = time.monotonic()
                    if found.epoch < (finish.running_in or 0):
                        raise Unsure(f"peer {found.peer} has not heard that the run was continued")
                    shown.close()
                    return report(client, found)
            except Unsure as error:
                time.sleep(WATCH_EVERY_S)
                if finish.holds or _finished_on_disk(run_file, target, finish.running_in, answered_at):
                    shown.close()
                    return print_json({"state": "finished"}) if json else say("Finished. Its peers have exited.")
                if time.monotonic() - answered_at > patience_s:
                    raise Unsure(
                        f"no answer for {patience_s:g} s: {error}. The run may have finished, or these peers may be "
                        "down. Name others with --at, or give --wait more seconds"
                    ) from None
                (warn if json else board.show_text)(f"No answer, trying again: {error}")


def _following(target: Target, client: Client, has_changed: bool) -> Target:
    """The members that an invitation names may leave. A newcomer's address is known only a moment after it joined."""
    if isinstance(target, WithOthers) and len(target.others) == MOST_CONTACTS and not has_changed:
        return target
    return WithOthers(wait=0.0, others=contacts_of(client.ring().members).http)


class _Finish:
    """A finish holds only until the run is seen to go on, as after `continue`."""

    def __init__(self, run_file: str | None, target: Target) -> None:
        self.target, self._run_file = target, run_file
        self.running_in: int | None = None  # the epoch of the last look
        self._finished_in = -1

    @property
    def holds(self) -> bool:
        return self._finished_in >= (self.running_in or 0)

    def keep_waiting(self) -> None:
        while True:
            next_at = time.monotonic() + WATCH_EVERY_S
            with suppress(EvoringError):  # the watch says it
                run, addresses = self.target.load_run(self._run_file), self.target.addresses(self._run_file)
                with Client(run, addresses, timeout_s=FINISH_WAIT_S + 15) as client:
                    found = client.status_at_the_finish(FINISH_WAIT_S)
                self._finished_in = found.epoch if found.state == "finished" else -1
            time.sleep(max(0.0, next_at - time.monotonic()))


def _finished_on_disk(run_file: str | None, target: Target, running_in: int | None, since: float) -> bool:
    """Without --dir, the run file may be that in the ring's folder.

    A few disks may have missed a `continue`, so their finish counts only if the watch saw the run before it.
    """
    folder = RingFolder(target.dir or Path(run_file or "").parent)
    if folder.any_running() or not (finish := finish_on(target.load_run(run_file), folder.all_data())):
        return False
    if running_in is not None:
        return finish.epoch >= running_in
    if not finish.is_on_a_majority and not target.at and time.monotonic() > since + (target.wait or 0.0):
        raise Unsure(
            f"the run had finished when the peers of {folder.path} stopped, but the other machines may have continued "
            "it. Ask one of them with --at"
        )
    return finish.is_on_a_majority
