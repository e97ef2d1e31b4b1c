"""One slot's private copy of the project, in which the problem is both loaded and evaluated.

A problem keeps paths from its load, such as `__file__`, and hands them to threads, programs and native code. They
lead to the working folder only because a loaded problem never moves: the slot's workers use this folder in turn.

    SLOT/tree/       a copy of the workspace's template. SLOT is locked for as long as it is in use
    SLOT/loaded/     copies of the files that the load has changed, from which they can be restored
    SLOT/bin/        scripts that come first in PATH; see `walkers`
    SLOT/left-N/     what evaluations have left; see `leftovers`
"""

import fcntl
import itertools
import os
import shutil
import stat
from collections.abc import Collection, Iterator
from contextlib import suppress
from pathlib import Path

from evoring.evaluate.audit import Unwatched, Use, paused
from evoring.evaluate.leftovers import Leftovers
from evoring.evaluate.new_names import NewNames
from evoring.evaluate.watch import MODIFIED, Watch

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
        self.programs = str(slot / "bin")
        self._wanted = entries_of(self._template)
        self._leftovers, self._watch = Leftovers(slot, self._tree), Watch()  # forks use the watch in turn
        self._prefix = f"{self._tree}/"
        self._uses: dict[str, set[Use]] = {}  # of each file, through Python, since the last `tidy`
        self._spared: set[str] = set()  # changed files that stay
        self._logs: set[str] = set()  # those that Python last opened for appending
        self._shell_logs: set[str] = set()  # without their folders. They are cleared, since a score may come from one
        self._new_names = NewNames()
        self._has_run_a_program = False  # since the last `tidy`
        self.holds_state = False  # a file was updated in place, so the problem's memory may mirror it
        shutil.rmtree(slot / "loaded", ignore_errors=True)
        self.restore()
        os.chdir(self.path)
        os.environ["PWD"] = self.path

    def keep_as_loaded(self) -> None:
        """From now on, `restore` brings back the present contents."""
        before, self._wanted = self._wanted, entries_of(self._tree)
        for name in _changed_files(self._wanted, before):
            source, copy = self._tree / name, self._slot / "loaded" / name
            copy.parent.mkdir(parents=True, exist_ok=True)
            with suppress(FileNotFoundError):  # a thread or a program of the problem has removed it
                os.link(source, copy) if source.stat().st_size > LARGEST_COPY_BYTES else shutil.copy2(source, copy)
        self._watch_anew()

    def links_to(self, targets: Collection[str]) -> list[str]:
        return [self._prefix + name for name, entry in self._wanted.items() if entry in targets]

    def adopt(self, path: str) -> None:
        """What evoring itself has put at this path stays."""
        self._wanted |= (found := entries_of(self._tree, path.removeprefix(self._prefix)))
        self._watch_folders(found)

    def note(self, use: Use, path: str) -> None:
        self._has_run_a_program |= use is Use.RUN
        if use is Use.LOG:
            self._shell_logs.add(os.path.basename(path))
        elif path.startswith(self._prefix) and use not in (Use.REMOVE, Use.MENTION):
            self._uses.setdefault(name := path.removeprefix(self._prefix), set()).add(use)
            self._logs.add(name) if use is Use.APPEND else self._logs.discard(name)

    def restore(self) -> None:
        """Undoes all that an earlier worker did here, since it may have ended half way."""
        self._undo(entries_of(self._tree), self._wanted, (), has_failed=True)
        self._watch_anew()

    def tidy(self, has_failed: bool) -> Collection[str]:
        """Undoes what a call of the problem has done here, and gives the names of the files and folders concerned.

        A file stays while the problem holds it open for writing, and so does a log to which Python has only appended.
        A new file may go by the name of an earlier call's; see `new_names`.
        """
        has_run_a_program, self._has_run_a_program = self._has_run_a_program, False
        if (changes := self._watch.changes()) == {} and not self._uses:
            return ()
        uses, self._uses = self._uses, {}
        if changes is None or str(self._tree) in changes:
            found, wanted = entries_of(self._tree), self._wanted
        else:
            found, wanted = self._part_with({path.removeprefix(self._prefix): changes[path] for path in changes}, uses)
        if found == wanted:
            return ()
        with paused():
            files = _changed_files(found, wanted)
            spared = {name for name in files if self._is_a_log(name, uses.get(name, set()))}
            appended = {name for name in files if os.path.basename(name) in self._shell_logs}
            for name in (spared - self._spared) | {name for name in appended if Use.WRITE not in uses.get(name, ())}:
                self._leftovers.mark_as_log(name)
            if len(spared) < len(files):
                spared |= {path.removeprefix(self._prefix) for path in _open_for_writing(os.getpid())} & {*files}
            self._spared = self._spared - found.keys() | spared
            undone = self._undo(found, wanted, spared, has_failed)
            self.holds_state |= any(Use.UPDATE in uses.get(name, ()) for name in undone)
            if undone:
                self._watch.changes()  # which are our own
            self._watch_folders(found | wanted)
        if has_run_a_program:  # it may have looked for a cleared file, and no event tells of one that was not found
            return undone
        made = {name for name in undone if name not in wanted}
        return {*undone} - made | self._new_names.as_repeats(made, uses.keys() - found.keys())

    def _is_a_log(self, name: str, uses: set[Use]) -> bool:
        """`log.1` is one, if `log` was rotated to it."""
        is_rotated = uses == {Use.REPLACE} and name.rpartition(".")[0] in self._logs
        return is_rotated or (name in self._logs and uses <= {Use.APPEND})

    def _part_with(self, changes: dict[str, int], uses: Collection[str]) -> tuple[Entries, Entries]:
        """These names and all under them, as they are and as they should be."""
        found: Entries = {}
        wanted: Entries = {}
        for name in changes:
            if changes[name] == MODIFIED and name in self._spared and name not in uses:
                continue
            found |= entries_of(self._tree, name)
            if (entry := self._wanted.get(name, ())) is None:
                wanted |= {each: self._wanted[each] for each in self._wanted if f"{each}/".startswith(f"{name}/")}
            elif entry:
                wanted[name] = entry
        return found, wanted

    def _undo(self, found: Entries, wanted: Entries, spared: Collection[str], has_failed: bool) -> list[str]:
        staying = {str(each) for name in spared for each in (name, *Path(name).parents)}
        names = sorted(
            name for name in (found | wanted).keys() - staying if found.get(name, ()) != wanted.get(name, ())
        )
        files = [name for name in names if isinstance(found.get(name), tuple)]
        restored = {name: self._original(name) for name in files if isinstance(wanted.get(name), tuple)}
        for name, original in restored.items():
            if (path := self._tree / name).stat().st_nlink > 1 and not path.samefile(original):
                shutil.copy2(path, own := self._slot / "unlinked")  # its other name may be that of the user's data
                own.replace(path)
        for name in {os.path.dirname(name) for name in names if name in found} | restored.keys():
            path = self._tree / name  # a copy of read-only data is read-only too
            path.chmod(path.stat().st_mode | (0o600 if name in restored else 0o700))
        self._leftovers.take(files, restored, has_failed)
        for name in reversed(names):
            if (entry := found.get(name, ())) is None:
                shutil.rmtree(self._tree / name)
            elif isinstance(entry, str):
                os.unlink(self._tree / name)
        for name in filter(wanted.__contains__, names):
            path = self._tree / name
            if (entry := wanted[name]) is None:
                path.mkdir()
            elif isinstance(entry, str):
                path.symlink_to(entry)
            else:
                with suppress(shutil.SameFileError):
                    shutil.copy2(self._original(name), path)
        return names

    def _original(self, name: str) -> Path:
        return loaded if (loaded := self._slot / "loaded" / name).exists() else self._template / name

    def _watch_anew(self) -> None:
        self._watch.add(str(self._tree))
        self._watch_folders(self._wanted)
        self._watch.changes()
        self._uses.clear()

    def _watch_folders(self, entries: Entries) -> None:
        for name in (name for name, entry in entries.items() if entry is None):
            self._watch.add(self._prefix + name)


def written(root: Path) -> Iterator[tuple[Path, str]]:
    """Each file of a workspace that the problem has written, after the copy of the template in which it lies."""
    template = entries_of(root / TREE)
    for tree in (*root.glob(f"[0-9]*/{TREE}"), *root.glob("[0-9]*/left-*")):
        yield from ((tree, name) for name in _changed_files(entries_of(tree), template))


def entries_of(tree: Path, top: str = "") -> Entries:
    """By their paths in the tree: all, or `top` and what lies under it. No link is followed."""
    found: Entries = {}
    names = [] if any(os.path.islink(tree / each) for each in Path(top).parents[:-1]) else [top]
    while names:
        name = names.pop()
        with suppress(FileNotFoundError, NotADirectoryError):
            if stat.S_ISLNK((status := os.lstat(path := f"{tree}/{name}")).st_mode):
                found[name] = os.readlink(path)
            elif not stat.S_ISDIR(status.st_mode):
                found[name] = status.st_size, status.st_mtime_ns
            elif not path.endswith("/__pycache__"):
                found[name] = None
                names += (f"{name}/{each}" if name else each for each in os.listdir(Unwatched(path)))
    found.pop("", None)
    return found


def _open_for_writing(process: int | str) -> Iterator[str]:
    """The paths that this process and its descendants hold."""
    with suppress(OSError):
        for number in os.listdir(f"/proc/{process}/fd"):
            with suppress(OSError):
                if os.lstat(link := f"/proc/{process}/fd/{number}").st_mode & stat.S_IWUSR:
                    yield os.readlink(link)
        for thread in os.listdir(f"/proc/{process}/task"):
            with suppress(OSError), open(f"/proc/{process}/task/{thread}/children", "rb", buffering=0) as children:
                for child in children.read().decode().split():
                    yield from _open_for_writing(child)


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
