"""`evoring status`."""

import time

import msgspec

from evoring.cli import words
from evoring.cli.board import Board, full_report
from evoring.cli.target import ANY, Json, RunFile, Target
from evoring.cli.terminal import print_json, say, warn
from evoring.model.errors import Unsure

WATCH_EVERY_S = 2.0


def status(
    run_file: RunFile = None, /, *, watch: bool = False, peers: bool = False, target: Target = ANY, json: Json = False
) -> None:
    """
    Parameters
    ----------
    watch
        Keep it up to date until the run has finished. With --json, one line each time.
    peers
        Also list each member's id, host and address. With --json, as `peer_list`.
    """
    if watch:
        _watch(run_file, target, json)
    with target.connect(run_file) as client:
        found = client.status()
        members = sorted(client.ring().members, key=lambda each: each.id) if peers else []
        if json:
            print_json(msgspec.to_builtins(found) | {"peer_list": members} if peers else found)
        else:
            say(full_report(client, found) + (f"\n\n{words.peer_table(members)}" if members else ""))


def _watch(run_file: str | None, target: Target, json: bool) -> None:
    with Board() as board:
        while True:
            try:
                with target.connect(run_file) as client:  # anew, as the peers of a --dir may have moved
                    while (found := client.status()).state != "finished":
                        print_json(found) if json else board.show(client, found)
                        time.sleep(WATCH_EVERY_S)
                    return
            except Unsure as error:
                (warn if json else board.show_text)(f"No answer, trying again: {error}")
                time.sleep(WATCH_EVERY_S)
