"""One slot's private copy of the project, in which the problem is both loaded and evaluated.

A problem keeps paths from its load, such as `__file__`, and hands them to threads, programs and native code. They
lead to the working folder only because a loaded problem never moves: the slot's workers use this folder in turn.

    SLOT/tree/       a copy of the workspace's template. SLOT is locked for as long as it is in use
    SLOT/loaded/     copies of the files that the load has changed, from which they can be restored
    SLOT/left-N/     what the Nth worker to leave any files has left
"""

import fcntl
import filecmp
import itertools
import os
import shutil
import sys
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from evoring.evaluate.audit import Unwatched

TREE = "tree"
LARGEST_COPY_BYTES = 64_000_000  # a larger file that the load has made, such as a cache, is kept by a hard link

Entries = dict[str, tuple[int, int] | str | None]  # a file's size and mtime, a link's target, or None for a folder


class PrivateFolder:
    def __init__(self, root: Path, project: str) -> None:
        """Claims a copy that no live process has, and enters it. `project` is the project's place in the template."""
        for slot in (root / str(number) for number in itertools.count()):
            (slot / TREE).mkdir(parents=True, exist_ok=True)
            with suppress(BlockingIOError):
                lock(slot)
                break
        self._slot, self._tree, self._template = slot, slot / TREE, root / TREE
        self.path = str(self._tree / project)
        self._wanted = entries_of(self._template)
        shutil.rmtree(slot / "loaded", ignore_errors=True)
        self.restore()
        os.chdir(self.path)
        os.environ["PWD"] = self.path

    def redirect_imports(self, project: str) -> None:
        """PYTHONPATH or an editable install may name a folder of the real project, where edits would reach the run."""

        def inside(entry: str) -> str:
            name = os.path.relpath(os.path.realpath(entry), os.path.realpath(project))
            copy = os.path.normpath(os.path.join(self.path, name))
            is_copied = not name.startswith("..") and os.path.exists(copy) and os.path.realpath(copy) == copy
            return copy if is_copied else entry

        sys.path[:] = map(inside, sys.path)
        if entries := os.environ.get("PYTHONPATH"):
            os.environ["PYTHONPATH"] = os.pathsep.join(map(inside, entries.split(os.pathsep)))

    def keep_as_loaded(self) -> None:
        """From now on, `restore` brings back the present contents."""
        before, self._wanted = self._wanted, entries_of(self._tree)
        for name in _changed_files(self._wanted, before):
            source, copy = self._tree / name, self._slot / "loaded" / name
            copy.parent.mkdir(parents=True, exist_ok=True)
            with suppress(FileNotFoundError):  # a thread or a program of the problem has removed it
                os.link(source, copy) if source.stat().st_size > LARGEST_COPY_BYTES else shutil.copy2(source, copy)

    def restore(self) -> None:
        """Undoes all that an earlier worker did here, since it may have ended half way. Its files are set aside."""
        found, wanted = entries_of(self._tree), self._wanted
        if found == wanted:
            return
        for name in (name for name, entry in found.items() if entry is None):
            (self._tree / name).chmod(0o755)  # a copy of read-only data is read-only too
        self._set_aside(_changed_files(found, wanted))
        for name, entry in reversed(found.items()):
            if entry != wanted.get(name, ()) and not isinstance(entry, tuple):
                shutil.rmtree(self._tree / name) if entry is None else os.unlink(self._tree / name)
        for name, entry in wanted.items():
            if entry == found.get(name, ()):
                continue
            path, loaded = self._tree / name, self._slot / "loaded" / name
            if entry is None:
                path.mkdir()
            elif isinstance(entry, str):
                path.symlink_to(entry)
            else:
                with suppress(shutil.SameFileError):
                    shutil.copy2(loaded if loaded.exists() else self._template / name, path)

    def _set_aside(self, names: list[str]) -> None:
        """A file that will be restored keeps its inode, because the loaded problem may have it open."""
        counter = self._slot / "count"  # by its size
        number = counter.stat().st_size if counter.exists() else 0
        earlier, aside = (self._slot / f"left-{each}" for each in (number, number + 1))
        is_new = filecmp.cmpfiles(self._tree, earlier, names, shallow=False)[0] != names
        if is_new:
            counter.touch()
            os.truncate(counter, number + 1)
        for name in names:
            path, stays = self._tree / name, isinstance(self._wanted.get(name), tuple)
            if stays:
                path.chmod(path.stat().st_mode | 0o600)
            if is_new:
                (aside / name).parent.mkdir(parents=True, exist_ok=True)
                shutil.copy2(path, aside / name) if stays else path.rename(aside / name)
            elif not stays:
                path.unlink()


def written(root: Path) -> Iterator[tuple[Path, str]]:
    """Each file of a workspace that the problem has written, after the copy of the template in which it lies."""
    template = entries_of(root / TREE)
    for tree in (*root.glob(f"[0-9]*/{TREE}"), *root.glob("[0-9]*/left-*")):
        yield from ((tree, name) for name in _changed_files(entries_of(tree), template))


def entries_of(tree: Path) -> Entries:
    """By their paths in the tree, and a folder before its contents. No link is followed."""
    found: Entries = {}
    folders = [""]
    while folders:
        with suppress(FileNotFoundError), os.scandir(Unwatched(f"{tree}/{(folder := folders.pop())}")) as listing:
            for each in listing:
                with suppress(FileNotFoundError):
                    if each.is_symlink():
                        found[folder + each.name] = os.readlink(each)
                    elif not each.is_dir():
                        found[folder + each.name] = each.stat().st_size, each.stat().st_mtime_ns
                    elif each.name != "__pycache__":
                        found[folder + each.name] = None
                        folders.append(f"{folder}{each.name}/")
    return found


def lock(folder: Path) -> int:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError:
        os.close(descriptor)
        raise
    return descriptor


def _changed_files(now: Entries, before: Entries) -> list[str]:
    return [name for name, entry in now.items() if isinstance(entry, tuple) and entry != before.get(name)]
