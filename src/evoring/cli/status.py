"""`evoring status`."""

import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import msgspec

from evoring.cli import words
from evoring.cli.board import Board, full_report
from evoring.cli.target import ANY, Json, RunFile, Target
from evoring.cli.terminal import print_json, say, warn
from evoring.client import Client
from evoring.launch.folder import RingFolder
from evoring.model.errors import Unsure
from evoring.model.views import Status

WATCH_EVERY_S = 2.0


def status(
    run_file: RunFile = None, /, *, watch: bool = False, peers: bool = False, target: Target = ANY, json: Json = False
) -> None:
    """
    Parameters
    ----------
    watch
        Keep it up to date until the run has finished. With --json, one line each time.
        If the peers have exited by then, the last line has only the `state`.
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
    """The peers may exit at once after the finish, between two looks or during the last."""
    with ExitStack() as shown:
        board = shown.enter_context(Board())
        while True:
            try:
                with target.connect(run_file) as client:  # anew, as the peers of a --dir may have moved
                    while (found := client.status()).state != "finished":
                        print_json(found) if json else board.show(client, found)
                        time.sleep(WATCH_EVERY_S)
                    shown.close()
                    return report(client, found)
            except Unsure as error:
                if _finished_on_disk(run_file, target):
                    shown.close()
                    return print_json({"state": "finished"}) if json else say("Finished. Its peers have exited.")
                (warn if json else board.show_text)(f"No answer, trying again: {error}")
                time.sleep(WATCH_EVERY_S)


def _finished_on_disk(run_file: str | None, target: Target) -> bool:
    """Without --dir, the run file may be that in the ring's folder."""
    from evoring.results.ending import has_finished

    folder = RingFolder(target.dir or Path(run_file or "").parent)
    return not folder.any_running() and has_finished(target.load_run(run_file), folder.all_data())
