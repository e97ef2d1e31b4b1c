"""The few events that `evoring peer` also tells on standard error. The event log has them all."""

import os
import select
import sys
import time
from collections.abc import Callable, Mapping
from contextlib import suppress

from evoring.launch.output import TAKING_TURNS
from evoring.system.terminal import plain

REPEAT_AFTER_S = 600.0

_LINES = {
    "listening": "Listening for peers at {peers} and for clients at {clients}.",
    "short_of_room": "Warning: {message}.",
    "fitness_checking": "Checking that this machine reproduces the run's results.",
    "fitness_waits": "That check waits for results from a peer at one of the --join addresses.",
    "updated": "Taking up the project's snapshot {snapshot}.",
    "taking_turns": TAKING_TURNS,
    "variables_differ": "Warning: the problem reads {names}, which had another value when the run began. If the "
    "fitness depends on that, this machine's scores are wrong; `problem.environment` would have refused it.",
    "applying": "Looking for a ring to join. If none has been started, `evoring start` does that.",
    "unreachable": "Warning: {message}.",
    "joined": "Joined the ring.",
    "removed": "This id is a member no longer. Joining as a new peer.",
    "few_copies": "Warning: only {holders} of the peers that stay could take copies; the rest are down or have failing "
    "disks. Keep this peer's folder until they are mended.",
    "left": "Has handed everything over and left the ring.",
    "replaced": "The process at {by} has this id. Handing over what is here.",
    "voting": "Caught up with the ring.",
    "restart": "{message}",
    "started": "The run has been started.",
    "missed_finish": "The run has finished without this peer, and the others have exited.",
    "importing": "Importing {results:,} results from {folder}.",
    "import_read": "Has read {folder}: {kept:,} kept, {rescored:,} scored again, {failed:,} failed, {dropped:,} "
    "dropped, {unreadable:,} unreadable.",
    "import_lacks": "Warning: no old folder holds {leaders:,} of the old leaders. No rank from {best} down is exact.",
    "imported": "Has imported all that falls to it. Once every peer says so, the old folders may go.",
    "disk_rebuilt": "Warning: the database has been made anew, with what could be saved of it.",
    "history_full": "The history has filled its room (`history.disk_mb`), so its oldest rows now make room. "
    "No result is lost by that, and `evoring backup` keeps the rows that it has seen.",
    "stopping": "Finishing up: {reason}.",
    "done": "Done. The run ends when every peer is.",
    "finished": "The run has finished.",
    "continued": "The run goes on.",
}
_LEFT_BEHIND = (
    "this peer has left the ring, but its disk would not yield all that it held ({files}), and what has no "
    "other copy is only in its folder. A peer that is started on that folder joins anew, and brings what it can read"
)
_RECURRING = {
    "evaluation_failed": "Warning: an evaluation failed (the event log has each failure): {error}",
    "disk_error": "Warning: the disk fails: {error}",
    "evaluation_paused": "Warning: evaluation waits, since no disk in reach can save the results.",
    "rate_limited": "Breeding has met a rate limit, and slows down.",
    "import_waits": "Warning: the old run's results cannot be imported just now: {error}",
    "not_updated": "Warning: cannot take up the latest snapshot: {message}",
    "refused": "Warning: {message}",
}


class Narrator:
    def __init__(self, peer: int | None, clock: Callable[[], float] = time.monotonic) -> None:
        self.not_left: str | None = None  # why, if the peer was to leave on its exit and the ring needs it
        self.left_behind: str | None = None  # what a peer that has left could not hand over
        self.has_begun = self.is_replaced = False
        self._peer: object = peer
        self._clock = clock
        self._quiet_until: dict[str, float] = {}

    def __call__(self, event: str, fields: Mapping[str, object]) -> None:
        self.has_begun |= event == "listening"
        self.is_replaced |= event == "replaced"
        if event == "boot":
            self._peer = fields["peer"]
        elif event == "not_left":
            self.not_left = str(fields["message"])
        elif event == "ring_ends":
            self.not_left = None
        elif event == "left_behind":
            self.left_behind = _LEFT_BEHIND.format_map(fields)
        elif event in _LINES and not (event == "left" and self.left_behind):
            self._tell(_LINES[event].format_map(fields))
        elif event in _RECURRING and (now := self._clock()) >= self._quiet_until.get(event, now):
            self._quiet_until[event] = now + REPEAT_AFTER_S
            self._tell(_RECURRING[event].format_map(fields))

    def _tell(self, text: str) -> None:
        """A paused terminal or a pipe that nobody reads loses the line, since waiting would stop the heartbeats."""
        if sys.stderr is None:  # it was closed, and its number may now be the database's
            return
        who = "peer" if self._peer is None else f"peer {self._peer}"
        line = f"{time.strftime('%Y-%m-%d %H:%M:%S')} {who}: {plain(' '.join(text.split()))}"
        with suppress(OSError):
            if select.select([], [sys.stderr], [], 0)[1]:
                os.write(sys.stderr.fileno(), line.encode("ascii", "backslashreplace")[: select.PIPE_BUF - 1] + b"\n")
