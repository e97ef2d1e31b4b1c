"""All that a worker knows of the folder in which it calls the problem.

That is the project itself, which `project` watches, or an isolated copy of the snapshot, which needs no watch.
"""

import enum
from abc import ABC, abstractmethod
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from typing import NamedTuple

from evoring.evaluate.watch import ledger
from evoring.evaluate.watch.audit import Use

HELD = "evaluations wait, since "  # so begins the error of a call that no repeat can mend
STALE = (
    "it read {} as an earlier evaluation had left it, so its program may have failed. Remove the old file first. If it "
    "is meant to be used again, list it in `ignore` under [problem]"
)


class Kind(enum.Enum):
    LOAD = ledger.LOADS_IN_TURN
    EVALUATION = ledger.TURNS
    BREEDING = ""  # it gives no score, so it needs no turn


class Verdict(NamedTuple):
    """On a call that does not count."""

    needs_a_new_process: bool
    error: str = ""  # if a repeat would fare no better
    is_a_failure: bool = False  # of the structure


class WorkingFolder(ABC):
    def __init__(self) -> None:
        self.waiting: Callable[[], AbstractContextManager[object]] = nullcontext  # wraps each long wait
        self.on_edit: Callable[[], None] | None = None  # called once, as soon as this call has read an edited file
        self.foreign: set[str] = set()  # files that the problem has read, and that the user may have added
        self.runs_programs = False  # or forks, in any call so far

    @abstractmethod
    def begin(self, kind: Kind, subject: bytes) -> None:
        """Waits until a call may run. `subject` is the id of the structure that it evaluates."""

    @abstractmethod
    def note(self, use: Use, path: str) -> None:
        """What `audit` has seen the call do, in this folder or outside it."""

    @abstractmethod
    def note_preparation(self, use: Use, path: str) -> None:
        """Likewise, for a load's use of a file that is no library's cache. Other evaluators may share that file."""

    def note_fork(self) -> None:
        self.runs_programs = True

    @abstractmethod
    def look(self) -> None:
        """During a call: calls `on_edit` if that is due."""

    @abstractmethod
    def end(self, has_failed: bool) -> Verdict | None:
        """None if the call counts, or if it has been ended before."""

    def pause(self) -> None:  # noqa: B027
        """Before the worker waits for anything."""

    @abstractmethod
    def pinned_name(self, path: str) -> str | None:
        """If it is a file of the snapshot that others may edit, and that the problem does not write."""
