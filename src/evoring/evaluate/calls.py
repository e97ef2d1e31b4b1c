"""What one call of the problem is known to have done with the project's files, as `audit` and `scripts` tell it."""

import os
import re
import time

from evoring.evaluate.audit import Use
from evoring.model.search import SLOW_REFERENCE_S

_WRITES = frozenset((Use.WRITE, Use.REPLACE, Use.REMOVE))
_NOTES = re.compile(r"(?i)(^|/)(readme|notes|todo|changelog|licen[cs]e)(\.(md|rst|txt|org))?$|\.ipynb$")
_TEXTS = ".py", ".md", ".rst", ".tex", ".html", ".log", ".sbatch"
_FOR_PROGRAMS = ".sh", ".out", ".toml"  # like those, they are no native library's data


def is_text(name: str) -> bool:
    """Code, prose or a log, which people open all day."""
    return name.endswith(_TEXTS) or bool(_NOTES.search(name))


class Call:
    def __init__(self, is_a_load: bool = False, is_alone: bool = False) -> None:
        self.is_a_load, self.is_alone = is_a_load, is_alone
        self.began_ns = time.time_ns()
        self.runs_programs = False  # this call or an earlier one, whose program may still be there
        self.is_first = False  # on this machine
        self.logs: set[str] = set()  # earlier calls have only appended to them through Python
        self.reads_code = ""  # see `ledger.READS_CODE`
        self.uses: dict[str, list[Use]] = {}  # in the order of their first times
        self.changed_before: set[str] = set()  # since the last call began
        self.looked_at: set[str] = set()  # the paths that Python has given to `os.stat`, which makes no event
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

    def has_used(self, name: str) -> bool:
        return name in self.held or (name in self.uses and not self.is_a_log(name))

    def is_a_log(self, name: str) -> bool:
        return self.uses[name] == [Use.APPEND] if name in self.uses else name in self.logs

    def has_written(self, name: str) -> bool:
        return not _WRITES.isdisjoint(self.uses.get(name, ()))

    def has_listed(self, name: str) -> bool:
        """The folder of this file."""
        return Use.LIST in self.uses.get(os.path.dirname(name), ())

    def may_have_used(self, name: str) -> bool:
        """An editor and a program of the problem's make the same events, so only a file's kind can rule it out."""
        if self.has_used(name) or not (is_text(name) or self.is_a_log(name) or name.endswith(_FOR_PROGRAMS)):
            return True
        if _NOTES.search(name) or not self.runs_programs or (self.is_a_log(name) and is_text(name)):
            return False
        if name.endswith(".py"):  # other Pythons report what they read
            return self.reads_code == "yes" or not (self.reads_code or self.is_slow)
        return True
