"""What one process of a peer prints and logs, read sparingly: thousands of peers may share one file server."""

import itertools
import os
import shutil
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from evoring.model.views import RestartReport

SOONEST_LOOK_S = 0.5
LATEST_LOOK_S = 10.0
TAIL_BYTES = 256 * 1024
LOG_BYTES = 16 * 1024 * 1024
TAKING_TURNS = (
    "Evaluations here run one at a time, since {files} changed in the project while they ran. "
    "Write scratch files in a temporary folder, and list logs and results in `problem.outputs`. "
    "Or give each evaluator its own copy of the project, with `isolated = true` under [problem]."
)
_MILESTONES = {
    b'"event":"joined"': "Joined the ring.",
    b'"event":"finished"': "The run has finished.",
    b'"event":"continued"': "The run goes on.",
}


class Failure(msgspec.Struct):
    time: float
    error: str


class Output:
    """Covers what is written from now on."""

    def __init__(self, log: Path, events: Path) -> None:
        self._log, self._events = log, events
        self._log_start, self._events_read = _size(log), _size(events)
        self._events_start = self._events_read
        self.turns = ""  # the warning, once a look has shown that its evaluations take turns
        self._is_checking = False  # whether it may evaluate, and no failure of that check has been told
        self._trimmed = ""  # the end of what was cut from the log
        self._began = time.monotonic()
        self._next_look = self._began + SOONEST_LOOK_S

    def is_due(self) -> bool:
        return time.monotonic() >= self._next_look

    def look(self, with_milestones: bool = False) -> list[str]:
        """Trim the log, and give the new restart reports. Those come early, so looks grow rarer with age."""
        now = time.monotonic()
        self._next_look = now + min(LATEST_LOOK_S, max(SOONEST_LOOK_S, (now - self._began) / 2))
        self._trim_log()
        return self._news(with_milestones)

    def last_words(self) -> str:
        """The message with which the process exited."""
        return (self._trimmed + _tail(self._log, self._log_start)).rpartition("evoring: ")[2].strip()[-4000:]

    def saw_finish(self) -> bool:
        """A peer exits with 0 after the finish, but also after a SIGTERM. A finish may have been continued since."""
        tail = _tail(self._events, 0)
        return max(("started", "continued", "finished"), key=lambda name: tail.rfind(f'"event":"{name}"')) == "finished"

    @property
    def has_events(self) -> bool:
        return _size(self._events) != self._events_start

    def saw(self, event: str) -> bool:
        return f'"event":"{event}"' in self._own_events()

    def last_failures(self) -> list[Failure]:
        """The failed evaluations that no other event has followed, latest first."""
        lines = reversed(self._own_events().split("\n")[1:-1])
        failed = itertools.takewhile(lambda line: '"event":"evaluation_failed"' in line, lines)
        with suppress(msgspec.DecodeError):
            return [msgspec.json.decode(line, type=Failure) for line in failed]
        return []

    def _own_events(self) -> str:
        start = self._events_start if _size(self._events) >= self._events_start else 0  # or it was rotated
        return _tail(self._events, start)

    def _news(self, with_milestones: bool) -> list[str]:
        """A first start is no news."""
        if (size := _size(self._events)) == self._events_read:
            return []
        start = self._events_read if size > self._events_read else 0  # it was rotated
        messages = []
        with suppress(OSError), self._events.open("rb") as file:
            file.seek(start)
            *lines, unfinished = file.read().split(b"\n")
            self._events_read = file.tell() - len(unfinished)
            for line in lines:
                if with_milestones:
                    messages += [text for event, text in _MILESTONES.items() if event in line]
                with suppress(msgspec.DecodeError):
                    if b'"event":"restart"' in line:
                        report = msgspec.json.decode(line, type=RestartReport)
                        messages += [] if report.outcome == "new" else [report.message]
                    elif b'"event":"unreachable"' in line:
                        messages.append(str(msgspec.json.decode(line).get("message")))
                    elif b'"event":"fitness_' in line:
                        self._is_checking = b'"event":"fitness_checking"' in line
                    elif self._is_checking and with_milestones and b'"event":"evaluation_failed"' in line:
                        self._is_checking, error = False, msgspec.json.decode(line, type=Failure).error
                        messages.append(f"Its trial evaluation fails, and it keeps trying; see {self._log}: {error}")
                    elif b'"event":"taking_turns"' in line:
                        self.turns = TAKING_TURNS.format(files=msgspec.json.decode(line).get("files"))
        return messages

    def _trim_log(self) -> None:
        """A problem that prints would fill the disk in three weeks. The peer appends, so it survives the cut."""
        with suppress(OSError):
            if self._log.stat().st_size > LOG_BYTES:
                with suppress(OSError):  # a full disk needs the cut all the more
                    (older := self._log.with_suffix(".log.1")).touch(0o600)
                    shutil.copymode(self._log, older)
                    shutil.copyfile(self._log, older)
                self._trimmed = _tail(self._log, self._log_start)
                os.truncate(self._log, 0)
                self._log_start = 0


def _size(path: Path) -> int:
    try:
        return path.stat().st_size
    except OSError:
        return 0


def _tail(path: Path, start: int) -> str:
    with suppress(OSError), path.open("rb") as file:
        file.seek(max(start, file.seek(0, os.SEEK_END) - TAIL_BYTES))
        return file.read().decode(errors="replace")
    return ""
