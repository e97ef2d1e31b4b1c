"""What one call of the problem has done with the project's files, by `audit`, `scripts` and `openings`."""

import os
import re
import time
from collections.abc import Callable
from fnmatch import fnmatchcase

from evoring.evaluate.watch import audit
from evoring.evaluate.watch.activity import Traffic
from evoring.evaluate.watch.audit import Use
from evoring.evaluate.watch.openings import Openings
from evoring.evaluate.watch.tree import parents
from evoring.model.search import SLOW_REFERENCE_S

_WRITES = frozenset((Use.WRITE, Use.REPLACE, Use.REMOVE))
_NOTES = re.compile(r"(?i)(^|/)(readme|notes|todo|changelog|licen[cs]e)(\.(md|rst|txt|org))?$|\.ipynb$")
_TEXTS = ".py", ".md", ".rst", ".tex", ".html", ".log", ".sbatch"


def is_a_note(name: str) -> bool:
    return bool(_NOTES.search(name))


def is_text(name: str) -> bool:
    """Code, prose or a log, which people open all day."""
    return name.endswith(_TEXTS) or is_a_note(name)


class Call:
    def __init__(self, own: Openings, is_a_load: bool = False, is_alone: bool = False) -> None:
        self.own, self.is_a_load, self.is_alone = own, is_a_load, is_alone
        self.began_ns = time.time_ns()
        self.runs_programs = False  # this call or an earlier one, whose program may still be there
        self.has_started_one = False
        self.has_helpers = False  # such as a server to which it is connected
        self.is_first = False  # on this machine
        self.logs: set[str] = set()  # an evaluation has appended to them through Python, and nothing read them
        self.reads_code = ""  # see `ledger.READS_CODE`
        self.uses: dict[str, list[Use]] = {}  # in the order of their first times
        self.changed_before: set[str] = set()  # since the last call began
        self.between: dict[str, Traffic] = {}  # see `Activity`
        self.read_between: set[str] = set()
        self.idle_since_ns = self.began_ns
        self.looked_at: set[str] = set()  # those that Python has given to `os.stat`, which makes no event
        self.missed: set[str] = set()  # Python has looked for them in vain
        self.listed: set[str] = set()  # the folders that any process has opened
        self.usual: set[str] = set()  # see `ledger.USUAL`
        self.imported: set[str] = set()  # the modules whose text came from the snapshot
        self.held: set[str] = set()  # open for reading, or mapped, in the worker or in one of its programs

    @property
    def seconds(self) -> float:
        return (time.time_ns() - self.began_ns) / 1e9

    @property
    def is_slow(self) -> bool:
        return self.seconds > SLOW_REFERENCE_S

    def note(self, use: Use, name: str) -> None:
        if use not in (uses := self.uses.setdefault(name, [])):
            uses.append(use)

    def shows_a_touch(self, is_watched: Callable[[str], bool]) -> bool:
        """Of the project, by its own process. Appending to a log is none, and starting a program may be one."""
        if self.runs_programs or self.own.names or self.held or self.imported:
            return True
        return any(map(is_watched, self.looked_at)) or not all(map(self.is_a_log, self.uses))

    def has_used(self, name: str) -> bool:
        return name in self.held or (name in self.uses and not self.is_a_log(name))

    def is_a_log(self, name: str) -> bool:
        return self.uses[name] == [Use.APPEND] if name in self.uses else name in self.logs

    def has_written(self, name: str) -> bool:
        return not _WRITES.isdisjoint(self.uses.get(name, ()))

    def has_listed(self, name: str) -> bool:
        """The folder of this file."""
        return Use.LIST in self.uses.get(os.path.dirname(name), ())

    def may_have_made_its_folder(self, name: str) -> bool:
        """By more than the lack of fanotify."""
        return self.has_helpers or any(each in self.uses or self.own.has_made(each) for each in parents(name))

    def would_have_found(self, name: str, folder: str) -> bool:
        """By Python's listing of a folder above this file."""
        parts = name.removeprefix(folder).strip("/").lower().split("/")
        is_listed = Use.LIST in self.uses.get(folder, ())
        return is_listed and any(fnmatchcase(part, each.lower()) for each in tuple(audit.patterns) for part in parts)

    def may_have_listed_unseen(self, folder: str) -> bool:
        is_native = self.own.has_read(".") and Use.LIST not in self.uses.get(folder, ())
        return folder in self.listed and (is_native or self.acts_unseen_on(folder))

    def may_have_used(self, name: str) -> bool:
        """An editor makes the same events as a program. Notes, code and a slow call's log are put down to it."""
        if self.has_used(name) or name in self.usual or self.own.has_read(name):
            return True
        if is_a_note(name) or (self.is_a_log(name) and is_text(name) and self.is_slow):
            return False
        if name.endswith(".py"):  # Pythons report what they read
            reads_code = self.reads_code == "yes" or audit.has_deaf_python or not (self.reads_code or self.is_slow)
            return self.runs_programs and reads_code
        return self.acts_unseen_on(name)

    def acts_unseen_on(self, name: str) -> bool:
        return self.runs_programs or self.has_helpers or self.own.may_have_missed(name)
