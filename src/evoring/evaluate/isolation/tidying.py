"""`isolated = "tidied"`: a copy that has links to all that the snapshot lacks, and whose files are put back.

It serves a problem that treats its folder as private, and may fill in a template in place or clear `*.csv`. Whatever
that removes is a copy or a link, unless it lies in an output or in another folder that is linked as a whole.

    COPY/tree/         stands for the third folder above the project. The folders on the way hold links to neighbours
    COPY/tree/a/b/P/   stands for the project
    COPY/changed/      the latest version of each file that was put back, or all that was appended to it

See journal/bugs/private-folder-runs.md.
"""

import itertools
import os
import shutil
import stat
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from evoring.evaluate.project.contents import file_digest, prefix_digest, private_digest, walk
from evoring.evaluate.project.plan import Plan
from evoring.evaluate.project.selection import MOST_FILES
from evoring.evaluate.project.snapshot import STORE, input_files
from evoring.evaluate.watch.inotify import Watch
from evoring.model.search import ProblemSettings

LEVELS, NEIGHBOURS = 3, 1000  # of folders above the project, and in each
COPIED_INPUT_BYTES = 32_000_000  # larger inputs are links to their files, which `find -type f` skips
_OURS = ".evoring-", "evoring-work-", STORE


class Source(NamedTuple):
    path: str  # empty for a folder
    is_linked: bool = False
    is_an_output: bool = False

    def is_in(self, place: str) -> bool:
        with suppress(OSError):
            if not self.path:
                return stat.S_ISDIR(os.lstat(place).st_mode)
            if self.is_linked:
                return os.readlink(place) == self.path
            found, wanted = os.lstat(place), os.stat(self.path)
            return (found.st_size, found.st_mtime_ns) == (wanted.st_size, wanted.st_mtime_ns)
        return False


def place_of(project: str) -> str:
    """Within a copy."""
    return os.path.join("tree", *Path(project).parts[1:][-LEVELS:])


class Tidier:
    """The files that calls add stay, as in any copy."""

    def __init__(self, settings: ProblemSettings, plan: Plan, copy: Path) -> None:
        self._copy, self._project = copy, os.fsdecode(plan.project)
        self.path = str(copy / place_of(self._project))
        self._loaded = Path(os.fsdecode(plan.ledger), f"{copy.name}.loaded")
        self.sources = {self.path: Source("")}  # by their paths in the copy
        for name, source in _sources(settings, plan):
            self._add(os.path.normpath(f"{self.path}/{name}"), source)
        self._watch = Watch()
        self._put_back(self.sources)

    def close(self) -> None:
        self._watch.close()

    def tidy(self) -> None:
        """After a call."""
        if (changes := self._watch.changes()) != {}:
            are_files = changes is not None and all(self.sources.get(each) != Source("") for each in changes)
            self._put_back(self.sources.keys() & changes if changes and are_files else self.sources)

    def keep_as_loaded(self) -> None:
        """From now on a file is put back as the load has left it."""
        self._loaded.mkdir(exist_ok=True)
        self._put_back(place for place, source in self.sources.items() if source.is_an_output)
        for number, place in enumerate([each for each, source in self.sources.items() if not source.is_in(each)]):
            del self.sources[place]
            if os.path.isfile(place) and not os.path.islink(place):
                self.sources[place] = Source(shutil.copy2(place, f"{self._loaded}/{number}"))

    def real(self, path: str) -> str:
        """The user's file, if this path leads there by a link."""
        places = (path, *map(str, Path(path).parents)) if path.startswith(f"{self._copy}/") else ()
        link = next((each for each in places if self.sources.get(each, Source("")).is_linked), "")
        return self.sources[link].path + path.removeprefix(link) if link else path

    def _add(self, place: str, source: Source) -> None:
        """The first of a name counts, and nothing is made through a link."""
        above = [str(each) for each in Path(place).parents if each.is_relative_to(self._copy / "tree")]
        if above and not any(self.sources.get(each, Source("")).path for each in above):
            self.sources.update(dict.fromkeys(above, Source("")))
            self.sources.setdefault(place, source)

    def _put_back(self, places: Iterable[str]) -> None:
        for place in sorted(places):
            if not (source := self.sources[place]).is_in(place):
                self._set_aside(place, source)
            if not source.path:
                os.makedirs(place, exist_ok=True)
                self._watch.add(place)
            elif source.is_linked and not os.path.lexists(place):
                os.symlink(source.path, place)
            elif not source.is_in(place):
                shutil.copy2(source.path, place)
                os.chmod(place, os.stat(place).st_mode | 0o200)
        self._watch.changes()  # which are our own

    def _set_aside(self, place: str, source: Source) -> None:
        """A log is cut back in place, since the problem may hold it open."""
        if os.path.islink(place):  # kept, it could lead later ones into the user's folders
            os.unlink(place)
        elif source.is_an_output and os.path.isfile(place):  # a draft was renamed to it
            os.replace(shutil.move(place, f"{source.path}.{os.getpid()}"), source.path)
        if not os.path.lexists(place):
            return
        (kept := self._copy / "changed" / os.path.relpath(place, self._copy / "tree")).parent.mkdir(0o700, True, True)
        size = os.path.getsize(source.path) if source.path and not source.is_linked else -1
        is_own = size >= 0 and os.path.isfile(place) and os.lstat(place).st_nlink == 1
        if is_own and os.access(place, os.W_OK) and prefix_digest(place, size) == file_digest(source.path):
            with open(place, "rb") as log, kept.open("ab") as rows:
                log.seek(size)
                shutil.copyfileobj(log, rows)
            return
        shutil.rmtree(kept, ignore_errors=True)
        kept.unlink(missing_ok=True)
        os.rename(place, kept)


def _sources(settings: ProblemSettings, plan: Plan) -> Iterator[tuple[str, Source]]:
    """By their names as seen from the project."""
    project, store = os.fsdecode(plan.project), os.fsdecode(plan.store)

    def named(path: str, is_linked: bool = True) -> tuple[str, Source]:
        return os.path.relpath(path, project), Source(path, is_linked)

    def near(declared: tuple[str, ...]) -> Iterator[str]:
        """Any that lie deeper are reached through a neighbour."""
        paths = (os.path.normpath(os.path.join(project, os.path.expanduser(each))) for each in declared)
        return (each for each in paths if Path(project).is_relative_to(Path(each).parent) or _lies_in(each, project))

    yield from ((os.path.relpath(each, project), Source(each, True, True)) for each in near(settings.outputs))
    yield from ((name, Source(entry and f"{store}/{name}")) for name, entry in plan.files.items())
    yield from _private_files(plan)
    inputs = [path for each in near(settings.inputs) for path in input_files(settings, each)]
    is_large = len(inputs) > MOST_FILES or sum(map(os.path.getsize, inputs)) > COPIED_INPUT_BYTES
    yield from (named(path, is_large) for path in inputs)
    for folder in (".", *(name for name, entry in plan.files.items() if not entry)):
        for path in _entries(os.path.normpath(f"{project}/{folder}")):
            if plan.leaves_out(name := os.path.relpath(path, project)):
                has_copies = any(_lies_in(each, name) for each in plan.private)
                links = ((os.path.relpath(each, project), source) for each, source in _links_for(path, has_copies))
                yield from (each for each in links if each[0] not in plan.private)
    for above in Path(project).parents[:LEVELS]:
        yield from map(named, itertools.islice(_entries(str(above)), NEIGHBOURS))


def _private_files(plan: Plan) -> Iterator[tuple[str, Source]]:
    """The store lacks them, so the records keep each as it was pinned. One that has been edited is left out."""
    for number, (name, pinned) in enumerate(plan.private.items()):
        kept = os.path.join(os.fsdecode(plan.ledger), f"{number}.private")
        with suppress(FileNotFoundError, PermissionError):
            if not os.path.exists(kept):
                draft = shutil.copy2(os.path.join(os.fsdecode(plan.project), name), f"{kept}.{os.getpid()}")
                os.rename(draft, kept) if private_digest(draft) == pinned else os.unlink(draft)
        if os.path.exists(kept):
            yield name, Source(kept)


def _lies_in(path: str, folder: str) -> bool:
    return path.startswith(f"{folder}/")


def _entries(folder: str) -> Iterator[str]:
    with suppress(OSError), os.scandir(folder) as entries:
        yield from (each.path for each in entries if not each.name.startswith(_OURS))


def _links_for(path: str, has_copies: bool) -> list[tuple[str, Source]]:
    """To each file of a folder, so that a removal there takes only links. A hidden or large one is linked whole."""
    if _is_a_ring(path):
        return []
    with suppress(OSError):
        if has_copies or not (os.path.basename(path).startswith(".") or os.path.exists(f"{path}/pyvenv.cfg")):
            found = list(itertools.islice(walk(path, _is_a_ring), MOST_FILES + 1))
            if len(found) <= MOST_FILES:
                return [(each, Source("") if os.path.isdir(each) else Source(each, True)) for each in found]
    return [(path, Source(path, True))]


def _is_a_ring(path: str) -> bool:
    return os.path.exists(f"{path}/run.toml")
