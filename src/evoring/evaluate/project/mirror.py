"""A throwaway copy of a project as it is now, which shows what a problem would do to the user's files.

It stands at the project's own path below a temporary root, among links to the project's neighbours. A file that is
declared or was left out of the snapshot is a link too, as it was in the problem's private folder. But folders are
real, so that whatever is removed or replaced in them is only a link.
"""

import filecmp
import itertools
import os
import shutil
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from evoring.evaluate.project.contents import file_digest, prefix_digest, state_of
from evoring.evaluate.project.plan import Plan
from evoring.evaluate.project.selection import MOST_BYTES
from evoring.model.search import Run

MOST_ENTRIES = 20_000  # beside those of the snapshot; the nearest come first
NEIGHBOURS = 1000  # in each folder above the project


class Mirror:
    def __init__(self, run: Run, store: Path, root: Path) -> None:
        """Raises OSError."""
        self._real = Path(os.path.realpath(run.problem.path_of(".")))
        self.path = root.resolve() / self._real.relative_to("/")
        self._pinned = {name for name, entry in run.project.files.items() if entry}
        self._outputs = set(_names(run, run.problem.outputs))
        self._shared = Plan(left_out=(*run.project.left_out, *_names(run, run.problem.inputs), *self._outputs))
        self._room, self._states = MOST_BYTES, dict[str, tuple[object, object]]()
        self.path.mkdir(parents=True)
        for name in itertools.filterfalse(Plan(left_out=(*self._outputs,)).leaves_out, self._pinned):
            (self.path / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy2(store / name, self.path / name)
            (self.path / name).chmod((store / name).stat().st_mode | 0o200)
            self._note(name)
        self._add_the_rest()
        for up in ("../" * level for level in range(1, len(self._real.parts))):
            with suppress(OSError), os.scandir(self._real / up) as neighbours:
                for each in itertools.islice(neighbours, NEIGHBOURS):
                    with suppress(FileExistsError):
                        self._link(up + each.name)

    def harmed(self) -> Iterator[tuple[str, bool]]:
        """The user's files whose stand-ins have changed, and whether each is gone."""
        for name, before in sorted(self._states.items()):
            copy, real = self.path / name, self._real / name
            if (now := self._state(name))[0] == before[0] or name in self._outputs or not real.exists():
                continue
            if now[1] != before[1] and name not in self._pinned:
                continue  # somebody else is at work on it, such as another peer on its scratch file
            if not (copy.is_file() and real.is_file() and self._has_lost_nothing(name)):
                yield name, not os.path.lexists(copy)

    def _has_lost_nothing(self, name: str) -> bool:
        """A log may grow."""
        copy, real = self.path / name, self._real / name
        if name in self._pinned:
            return filecmp.cmp(copy, real, shallow=False)
        return prefix_digest(str(copy), real.stat().st_size) == file_digest(str(real))

    def _add_the_rest(self) -> None:
        folders, entered = deque([""]), {self._real}
        while folders:
            with suppress(OSError):
                for name in (os.path.join(folders[0], each) for each in os.listdir(self._real / folders[0])):
                    with suppress(OSError):  # it has just gone, or cannot be read
                        is_full = len(entered) + len(self._states) - len(self._pinned) > MOST_ENTRIES
                        if self._add(name, is_full or (self._real / name).resolve() in entered):
                            folders.append(name)
                            entered.add((self._real / name).resolve())
            folders.popleft()

    def _add(self, name: str, goes_no_deeper: bool) -> bool:
        """Gives whether it is a folder whose entries must follow."""
        copy, real = self.path / name, self._real / name
        if name in self._states or real.name == "__pycache__":
            return False
        if name in self._outputs or (self._shared.leaves_out(name) and (goes_no_deeper or not real.is_dir())):
            self._link(name)
        elif real.is_dir():
            copy.mkdir(exist_ok=True)
            return not goes_no_deeper
        elif real.is_file():
            if (size := real.stat().st_size) <= self._room:
                self._room -= size
                shutil.copy2(real, copy)
            else:  # the problem has never seen this file, so it cannot need the contents
                copy.touch()
            self._note(name)
        return False

    def _link(self, name: str) -> None:
        (self.path / name).symlink_to(os.path.normpath(self._real / name))
        self._note(name)

    def _note(self, name: str) -> None:
        self._states[name] = self._state(name)

    def _state(self, name: str) -> tuple[object, object]:
        """Of the stand-in, and of the user's file."""
        copy = self.path / name
        return copy.is_symlink() or state_of(str(copy)), state_of(str(self._real / name))


def _names(run: Run, declared: tuple[str, ...]) -> Iterator[str]:
    return (os.path.relpath(run.problem.path_of(name), run.problem.path_of(".")) for name in declared)
