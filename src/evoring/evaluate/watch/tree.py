"""The part of the project's folder that evaluators watch: all but what is declared, and what tools keep there."""

import fnmatch
import hashlib
import os
import re
import tempfile
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress

from evoring.evaluate.project.contents import State, own_cache, state_of, walk
from evoring.evaluate.project.plan import Plan
from evoring.evaluate.protocol import DATA, EVENTS, SCRATCH, TRIALS
from evoring.evaluate.watch.audit import Unwatched
from evoring.model.search import ProblemSettings

MOST_FOLDERS = 10_000  # nearest first. A snapshot has at most half as many
_MARKS = "pyvenv.cfg", "conda-meta", "launcher.lock", "peer.db", "check.passes", "evoring-v*.peer-*"
marks_a_tools_folder = re.compile("|".join(map(fnmatch.translate, _MARKS))).match
_OF_TOOLS = (
    ".git", ".hg", ".svn", ".idea", ".vscode", ".ipynb_checkpoints", ".mypy_cache", ".ruff_cache", ".pytest_cache",
    "__pycache__", ".DS_Store", ".*.sw?", "*~", "#*#", ".#*", ".nfs*", "nohup.out", "slurm-*.out", ".*_history",
    "evoring-snapshots", ".evoring-*", "peer-[0-9m]*.l*", "*.ticket", "*-shm",
)  # fmt: skip
_is_a_tools = re.compile("|".join(map(fnmatch.translate, _OF_TOOLS))).match
_EMPTY = hashlib.sha256().hexdigest()

Listing = dict[str, State | None]


class Tree:
    """A file goes by its path from the folder, which passes through no link. So each has one name."""

    def __init__(self, settings: ProblemSettings, plan: Plan) -> None:
        self.root = os.fsdecode(plan.project)
        self._prefix = os.path.join(self.root, "")
        self.on_exempt: Callable[[str], None] = lambda path: None
        self.entries: dict[str, str] = {}  # of the snapshot's files
        self.private: set[str] = set()  # those of them that the store lacks
        self.links: dict[str, str] = {}  # those on the way to them, and where each leads
        pinned = plan.files | plan.private
        folders = {name: os.path.realpath(self._prefix + name) for name in set(map(os.path.dirname, pinned))}
        for name, entry in pinned.items():
            if name[:-4] in plan.files and (name.endswith("-shm") or (name.endswith("-wal") and entry == _EMPTY)):
                continue  # an older snapshot may hold these, which every reader of a SQLite database makes
            path = os.path.join(folders[os.path.dirname(name)], os.path.basename(name))
            real = self.name_of(os.path.realpath(path) if os.path.islink(path) else path)
            self.entries[real] = pinned.get(real, entry)
            self.private.update([real] * (name in plan.private and real not in plan.files))
            if real != name:
                links = (each for each in (name, *parents(name)) if os.path.islink(self._prefix + each))
                self.links |= {each: os.path.realpath(self._prefix + each) for each in links}
        self.folders = {each for name in (*self.entries, *self.links) for each in parents(name)}
        targets = {link: self.name_of(path) for link, path in self.links.items()}
        self.switched = {link: to for link, to in targets.items() if _differ(plan, link, to)}
        self._outside = tuple(f"{to}/" for to in targets.values() if to.startswith("/") and to in self.folders)
        self._older_events = re.compile(re.escape(self.name_of(os.environ.get(EVENTS) or "/")) + r"\.\d+")
        self._inputs = list(map(settings.path_of, settings.inputs))
        ours = *(os.environ.get(each) for each in (DATA, EVENTS, SCRATCH, TRIALS)), own_cache(), tempfile.gettempdir()
        paths = (*map(settings.path_of, (*settings.inputs, *settings.outputs)), *filter(None, ours))
        self._exempt = {self.name_of(each) for path in paths for each in (path, os.path.realpath(path))}
        self._exempt -= {self.name_of(os.path.realpath(path)) for path in filter(None, ours)} & self.folders

    def name_of(self, path: str) -> str:
        """A path outside the folder stays as it is."""
        return "" if path == self.root else path.removeprefix(self._prefix)

    def path_of(self, name: str) -> str:
        return os.path.join(self.root, name) if name else self.root

    def is_a_link_to_an_input(self, name: str) -> bool:
        """A hard one, to a declared file."""
        with suppress(OSError):
            file = os.stat(self.path_of(name))
            paths = (path for each in self._inputs for path in walk(each, lambda _: False) if os.path.isfile(path))
            return file.st_nlink > 1 and any(os.path.samestat(file, os.stat(path)) for path in paths)
        return False

    def is_watched(self, name: str) -> bool:
        if name.startswith("/") and not name.startswith(self._outside):
            return name in self.entries or name in self.folders
        return not any(map(self._skips, (name, *parents(name))))

    def exempt(self, folder: str) -> None:
        """It has turned out to be a tool's."""
        if folder and folder not in self.folders:
            self._exempt.add(folder)
            self.on_exempt(self.path_of(folder))

    def files(self, top: str = "", before_listing: Callable[[str], None] = lambda path: None) -> Iterator[str]:
        waiting, room = deque([top]), MOST_FOLDERS
        while waiting:
            before_listing(path := self.path_of(folder := waiting.popleft()))
            with suppress(OSError), os.scandir(Unwatched(path)) as listing:
                found = {each.name: each.is_dir(follow_symlinks=False) for each in listing}
                if folder and folder not in self.folders and any(map(marks_a_tools_folder, found)):
                    self.exempt(folder)
                    continue
                for each, is_a_folder in found.items():
                    if self._skips(name := os.path.join(folder, each)):
                        continue
                    if not is_a_folder:
                        yield name
                    elif (room := room - 1) > 0 or name in self.folders:
                        waiting.append(name)

    def listing(self, before_listing: Callable[[str], None] = lambda path: None) -> Listing:
        return {name: state_of(self.path_of(name)) for name in (*self.files("", before_listing), *self.entries)}

    def _skips(self, name: str) -> bool:
        is_a_tools = _is_a_tools(os.path.basename(name)) or self._older_events.fullmatch(name)
        is_pinned = name in self.entries or name in self.folders
        return name in self._exempt or (not is_pinned and bool(is_a_tools))


def _differ(plan: Plan, link: str, target: str) -> bool:
    """Whether a link leads to another part of the snapshot than the one that it stood for."""
    if link in (files := plan.files):
        return files.get(target, files[link]) != files[link]
    old, new = ({n.removeprefix(top): files[n] for n in files if n.startswith(f"{top}/")} for top in (link, target))
    others = (link + name for name, _ in new.items() - old.items())
    return any(name in files or not (plan.leaves_out(name) or _leads_back(plan, name)) for name in others)


def _leads_back(plan: Plan, name: str) -> bool:
    """Whether the way to a file has a link to a folder above, at which a snapshot stops."""
    way = [os.path.realpath(os.path.join(os.fsdecode(plan.project), each)) + "/" for each in parents(name)]
    return any(above.startswith(folder) for index, folder in enumerate(way) for above in way[index + 1 :])


def parents(name: str) -> Iterator[str]:
    while (name := os.path.dirname(name)).strip("/"):
        yield name


def changed_between(before: Listing, after: Listing) -> list[str]:
    return sorted(name for name in before | after if before.get(name, ()) != after.get(name, ()))
