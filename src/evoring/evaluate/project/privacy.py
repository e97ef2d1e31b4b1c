"""Tells which files of a project must stay on its machine until the user names them, as in `ignore = ["!data.csv"]`.

Those are the files that fewer users may read than may read the problem's code. Under `umask 077` no mode says anything,
so the usual names of credentials count too. See journal/bugs/private-files-leave-the-machine.md.
"""

import itertools
import os
import re
import stat
from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from evoring.evaluate.project.contents import some_of
from evoring.evaluate.project.plan import ADDED
from evoring.evaluate.project.selection import Withheld
from evoring.model.search import ProblemSettings

NAMING = "!"  # begins a pattern of `ignore` that names such files
_CREDENTIALS = re.compile(
    r"(\.?credentials|\.?secrets?|client_secret.*)\.(json|toml|ya?ml|ini)|\.?credentials|token\.json"
)
_SAMPLE = 100  # of the modules nearest to the top, if the factory's is not among them
_OTHERS = stat.S_IRGRP | stat.S_IROTH


class Privacy:
    def __init__(
        self,
        settings: ProblemSettings,
        files: Iterable[str],
        added: Mapping[str, Path] | None = None,
        were_private: Collection[str] = (),
    ) -> None:
        """`files` are the names in the snapshot, and the `added` ones lie elsewhere."""
        self._settings, self._added, self._were_private = settings, added or {}, were_private
        named = tuple(each.removeprefix(NAMING) for each in settings.ignore if each.startswith(NAMING))
        self._named = Withheld(replace(settings, ignore=named, inputs=(), outputs=(), trials_dir=""))
        own = [name for name in files if not name.startswith(ADDED)]
        module = settings.factory.partition(":")[0].replace(".", "/")
        code = sorted([name for name in own if name.endswith((".py", ".ipynb"))] or own, key=lambda n: n.count("/"))
        code = [name for name in code if f"/{name}".endswith((f"/{module}.py", f"/{module}/__init__.py"))][:1] or code
        modes = Counter(_readers(settings.path_of(name)) for name in code[:_SAMPLE])
        self._readers = max(modes.keys() - {None}, key=lambda each: (modes[each], each), default=0) or 0

    def reason_for(self, name: str) -> str:
        """The file, or the folder above it, that is private and not named. Empty if there is none."""
        if name.startswith(ADDED):  # the function itself is in a file of evoring's own
            path = self._added.get(name) if "/" in name else None
            way = (path, *path.parents[: name.count("/") - 1]) if path else ()
            return name * (any(map(self._is_private, map(str, way))) and not self.is_named(name))
        if self.is_named(name):
            return ""
        above = (each for each in itertools.accumulate(name.split("/"), os.path.join) if Path(each).name != "..")
        found = (each for each in above if each in self._were_private or self._is_private(self._settings.path_of(each)))
        return next(found, "")

    def is_named(self, name: str) -> bool:
        return bool(self._named.pattern_for(self._settings.path_of(plain_name(name))))

    def _is_private(self, path: str) -> bool:
        """A link is as private as the way to its target. Systems close a home and a cache, so those say nothing."""
        way = [Path(path)]
        if os.path.islink(path):
            home, target = os.path.realpath(os.path.expanduser("~")), Path(os.path.realpath(path))
            ends = Path(os.path.realpath(self._settings.path_of("."))), Path(home), Path(home, ".cache")
            way += [each for each in (target, *target.parents) if not any(end.is_relative_to(each) for end in ends)]
        if any(not (may_be_data(each.name) or os.path.isdir(each)) for each in way):
            return True
        return any(readers is not None and self._readers & ~readers for readers in map(_readers, map(str, way)))


def may_be_data(name: str) -> bool:
    """Credentials are renewed, and no score depends on them."""
    return not _CREDENTIALS.fullmatch(os.path.basename(name))


def _readers(path: str) -> int | None:
    """Who else may read a file, or enter a folder. None if it is not here."""
    with suppress(OSError):
        mode = os.stat(path).st_mode
        readers = (mode << 2 if stat.S_ISDIR(mode) else mode) & _OTHERS
        return _OTHERS if readers & stat.S_IROTH else readers
    return None


def plain_name(name: str) -> str:
    """By which `ignore` knows it."""
    return name.partition("/")[2] if name.startswith(ADDED) else name


def how_to_name(names: Iterable[str]) -> str:
    patterns = [NAMING + plain_name(name) for name in itertools.islice(names, 20)]
    return f"add `ignore = {msgspec.json.encode(patterns).decode()}` under [problem]"


def left_out_in_words(settings: ProblemSettings, names: list[str]) -> str:
    advice = how_to_name(names).replace("under [problem]", "to the call" if settings.is_a_call else "under [problem]")
    still = "No other" if settings.isolated is True else "Evaluations on this machine can still read that, but no other"
    return (
        f"the snapshot leaves out {some_of(names)}, as private. {still} machine or backup gets it. "
        f"To put it in, {advice}"
    )


def lack_in_words(names: list[str]) -> str:
    return (
        f"the problem reads {some_of(names)}, which is private, and which this machine lacks or has edited. Undo any "
        f"edit. To send it to other machines, {how_to_name(names)}, or leave out the `!` if no score depends on it. "
        "Then run `evoring update --same-fitness`"
    )
