"""The names of undeclared files, which are the same on every machine, and which files do not count as data."""

import os
import re
import sys
from collections.abc import Callable, Iterable, Iterator

from evoring.evaluate.project import contents, snapshot
from evoring.evaluate.project.contents import SUBFOLDERS, listing_of
from evoring.evaluate.project.plan import Plan
from evoring.evaluate.protocol import SCRATCH_PREFIX, TRIALS
from evoring.evaluate.watch import audit
from evoring.model.search import ProblemSettings

_MACHINES = re.compile(f"/(usr|lib|bin|run(?!/media/))/|{re.escape(os.path.join(sys.prefix, 'bin', ''))}")
HIDDEN = re.compile(r"/\.[^./]")  # such folders hold settings and caches


def portable_name(path: str, home: str) -> str:
    """A file in or near the project moves with it."""
    near = os.path.relpath(path, home)
    return path if near.startswith("../../../") else near


def is_checkpoint(path: str) -> bool:
    trials = os.environ.get(TRIALS)
    return f"/{SCRATCH_PREFIX}" in path or bool(trials and path.startswith((trials, os.path.realpath(trials))))


def above(name: str) -> Iterator[str]:
    while (name := os.path.dirname(name)).strip("./"):
        yield name


class Names:
    def __init__(self, settings: ProblemSettings, plan: Plan, copy: str = "") -> None:
        """`copy` is the worker's own, in an isolated run."""
        self._project, self._plan, self._has_snapshot = settings.path_of("."), plan, bool(plan.project)
        self._folder = os.fsdecode(plan.project) or self._project  # where the problem works
        declared = map(settings.path_of, (*settings.inputs, *settings.outputs, contents.own_cache()))
        self._exempt = tuple(f"{each}/" for path in declared for each in (path, os.path.realpath(path)))
        self._exempt += (f"{copy}/",) * bool(copy)
        self._chosen: set[str] = set()  # in hidden folders outside the project, by the problem's own code

    def exempt(self, paths: Iterable[str]) -> None:
        self._exempt += tuple(f"{path}/" for path in paths)

    def choose(self, name: str) -> None:
        self._chosen.update((name, listing_of(name), *(each + SUBFOLDERS for each in above(name))))

    def is_machines(self, path: str, is_chosen: Callable[[str], bool]) -> bool:
        """What the problem's own code picks from the system's folders is data, unless it is a program or a setting."""
        if audit.is_installed(path) or path.startswith(f"{self._project}/"):
            return audit.is_installed(path)
        if _MACHINES.match(path):
            return os.path.basename(os.path.dirname(path)) in ("bin", "sbin") or not is_chosen(path)
        return path.startswith("/etc/")

    def path_of(self, name: str) -> str:
        return os.path.normpath(os.path.join(self._project, contents.on_disk(name)))

    def is_hidden(self, name: str) -> bool:
        """Among settings and caches. A project without a snapshot may keep its data in a hidden folder of its own."""
        if not HIDDEN.search(f"/{name}") or name in self._chosen:
            return False
        is_users = self.path_of(name).startswith(os.path.expanduser("~/."))
        return self._has_snapshot or name.startswith(("/", "../")) or is_users

    def name_of(self, path: str) -> str | None:
        """None for a file that the run accounts for: `project` watches it, or it is declared or a checkpoint."""
        for folder in (self._folder, self._project) if self._has_snapshot and not self._plan.copies else ():
            if f"{path}/".startswith(f"{folder}/"):
                if (name := os.path.relpath(path, folder)) in self._plan.files or not self._plan.leaves_out(name):
                    return None
                path = self.path_of(name)
                break
        is_exempt = f"{path}/".startswith(self._exempt) or f"/{snapshot.STORE}/" in path or is_checkpoint(path)
        return None if is_exempt else contents.storable(portable_name(path, self._project))
