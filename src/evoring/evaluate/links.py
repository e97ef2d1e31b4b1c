"""Makes the links from a private folder to declared inputs and outputs behave like the files that they stand for."""

import errno
import functools
import os
import shutil
import threading
from collections.abc import Callable, Collection
from contextlib import AbstractContextManager, nullcontext, suppress
from typing import Any

from evoring.evaluate import walkers
from evoring.evaluate.audit import Unwatched
from evoring.evaluate.contents import digest
from evoring.evaluate.private import PrivateFolder
from evoring.model.search import ProblemSettings


class Links:
    def __init__(self, settings: ProblemSettings, private: PrivateFolder, root: str, large: Collection[str]) -> None:
        """`root` is the workspace's. `large` has the snapshot's files that are linked."""
        self._project, self._folder, self._private = settings.path_of("."), private.path, private
        self._shared = os.path.join(root, "links")
        self._inputs = tuple(f"{settings.path_of(name)}/" for name in settings.inputs)
        self._outputs = {self.place_of(path): path for path in map(settings.path_of, settings.outputs)}
        self._linked = set(filter(self._is_ours, self._outputs))
        self._unfolding = threading.Lock()
        self._is_unfolded = False
        self.untimed: Callable[[], AbstractContextManager[None]] = nullcontext  # stops the evaluation's timeout
        if data := [*map(self.place_of, self._inputs), *private.links_to(large)]:
            walkers.install(private.programs, data)
        if self._outputs:
            os.rename, os.replace = self._through_links(os.rename), self._through_links(os.replace)

    def place_of(self, path: str) -> str:
        """What stands for a path in or near the real project."""
        return os.path.normpath(os.path.join(self._folder, os.path.relpath(path, self._project)))

    def unfold_in(self, folder: str) -> None:
        """Call it before the folder is listed, because a walk does not enter a link to a folder."""
        if self._inputs and f"{os.path.realpath(folder)}/".startswith(f"{self._folder}/"):
            with self._unfolding, os.scandir(Unwatched(folder)) as listing:
                for link in [each.path for each in listing if each.is_symlink() and each.is_dir()]:
                    self.unfold(link)

    def unfold_all(self) -> None:
        """Call it before a program starts, because nothing shows which folders that will list."""
        with self._unfolding:
            for path in () if self._is_unfolded else self._inputs:
                self.unfold(self.place_of(path), is_deep=True)
            self._is_unfolded = True

    def unfold(self, link: str, is_deep: bool = False) -> None:
        """Replaces a link to a declared folder of the project by a folder of links to its contents."""
        if link.startswith(f"{self._folder}/") and os.path.isdir(link) and self._is_private(os.path.dirname(link)):
            if os.path.islink(link) and self._leads_to_an_input(link):
                with self.untimed():
                    self._replace(link)
            if is_deep and not os.path.islink(link):
                with os.scandir(Unwatched(link)) as listing:
                    folders = [each.path for each in listing if each.is_dir()]
                for each in folders:
                    self.unfold(each, is_deep)

    def _leads_to_an_input(self, link: str) -> bool:
        target = os.readlink(link)
        return link not in self._outputs and not os.path.islink(target) and f"{target}/".startswith(self._inputs)

    def _replace(self, link: str) -> None:
        target = os.readlink(link)
        outputs = [each for each in self._outputs if os.path.dirname(each) == link]  # they need not exist yet
        os.makedirs(shared := f"{self._shared}/{digest(target, 16).hex()}", exist_ok=True)
        os.mkdir(draft := _draft_of(link))
        for name in {*os.listdir(Unwatched(target)), *map(os.path.basename, outputs)}:
            with suppress(FileExistsError):
                os.symlink(f"{target}/{name}", f"{shared}/{name}")
            os.link(f"{shared}/{name}", f"{draft}/{name}", follow_symlinks=False)  # so all slots share one inode
        os.unlink(link)
        os.rename(draft, Unwatched(link))
        self._linked.update(outputs)
        self._private.adopt(link)

    def complete_writes(self) -> None:
        """A program that renames a draft to a declared output replaces only the link."""
        for link in self._linked:
            if not os.path.islink(link):
                with suppress(OSError):
                    if os.path.exists(link):
                        _move(link, self._outputs[link], may_merge=True)
                    os.symlink(self._outputs[link], link)

    def _is_ours(self, link: str) -> bool:
        """A link of the user's own, which is seen through one of ours, is not."""
        return os.path.islink(link) and self._is_private(os.path.dirname(link))

    @staticmethod
    def _is_private(folder: str) -> bool:
        return os.path.realpath(folder) == folder

    def _through_links(self, rename: Callable[..., None]) -> Callable[..., None]:
        """Renaming an output moves its file, and not the link. The project may be on another file system."""

        @functools.wraps(rename)
        def call(src: Any, dst: Any, **folders: int | None) -> None:
            if any(folders.values()):
                return rename(src, dst, **folders)
            if (path := os.path.abspath(os.fsdecode(src))) in self._linked and os.path.islink(path):
                src = self._outputs[path]
            try:
                return rename(src, dst)
            except OSError as error:
                if error.errno != errno.EXDEV:
                    raise
            return _move(os.fsdecode(src), os.fsdecode(dst))

        return call


def _move(source: str, target: str, may_merge: bool = False) -> None:
    """The target appears whole, as after a rename, unless a folder is merged into it."""
    draft = _draft_of(target)
    if not os.path.isdir(source) or os.path.islink(source):
        shutil.copy2(Unwatched(source), draft, follow_symlinks=False)
        os.replace(draft, target)
        os.unlink(source)
        return
    shutil.copytree(source, target if may_merge else draft, symlinks=True, dirs_exist_ok=True)
    if not may_merge:
        os.replace(draft, target)
    shutil.rmtree(source)


def _draft_of(path: str) -> str:
    return Unwatched(os.path.join(os.path.dirname(path.rstrip("/")), f".evoring-{os.urandom(6).hex()}"))
