"""Stops a problem that was written for a private folder just before it removes or overwrites a file of the user's.

Its trial in a copy shows only what common structures do. See journal/bugs/private-folder-runs.md.
"""

import glob
import os
import sys
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

from evoring.evaluate.project.contents import walk
from evoring.evaluate.project.plan import Plan
from evoring.evaluate.watch import audit, ledger
from evoring.evaluate.watch.project import Project
from evoring.evaluate.watch.working_folder import HELD, Kind, Verdict
from evoring.migrate.documents import BEGAN_IN_PRIVATE_FOLDERS
from evoring.model.search import ProblemSettings

_REMOVALS = {"os.remove": 1, "shutil.rmtree": 1, "os.rename": 2}  # each with its number of paths
_COMMANDS = "subprocess.Popen", "os.system", "os.posix_spawn"
_HARM = (
    f"the problem was about to remove or overwrite {{!a}}, which is untouched. It {BEGAN_IN_PRIVATE_FOLDERS}. "
    "Move the file away, or list it in `outputs` if it is the problem's own. Or have "
    "the problem work in a `tempfile.TemporaryDirectory()`, and run `evoring update --same-fitness`"
)


class GuardedProject(Project):
    """The user's files are those that were there when its peer began, and that the problem is not known to write."""

    def __init__(self, settings: ProblemSettings, plan: Plan) -> None:
        super().__init__(settings, plan)
        self._plan, self._harm, self._is_hooked = plan, "", False

    def begin(self, kind: Kind, subject: bytes) -> None:
        if not self._is_hooked:  # after the hook of `audit`, which reads a command's `rm`
            self._is_hooked = True
            sys.addaudithook(self._hook)
        super().begin(kind, subject)

    def end(self, has_failed: bool) -> Verdict | None:
        """The call does not count, even if the problem has caught the error."""
        harm, self._harm = self._harm, ""
        if harm and self._call:
            self._call.uses.clear()  # or the file would pass for the problem's own
        verdict = super().end(has_failed)
        return Verdict(True, HELD + harm) if harm else verdict

    def _hook(self, event: str, arguments: tuple[Any, ...]) -> None:
        if self._call and (event in _REMOVALS or event in _COMMANDS or (event == "open" and arguments[2] & os.O_TRUNC)):
            name = ""
            with audit.paused(), suppress(OSError, TypeError, ValueError):  # the call itself will refuse those
                name = next(filter(self._is_the_users, self._at_risk(event, arguments)), "")
            if name:
                self._harm = _HARM.format(name)
                raise RuntimeError(self._harm)

    def _at_risk(self, event: str, arguments: tuple[Any, ...]) -> Iterator[str]:
        if event == "open":  # its folder had links to the files that are left out, so writes did reach them
            name = self._tree.name_of(os.path.realpath(os.fsdecode(arguments[0])))
            yield from [name] * (not self._plan.leaves_out(name))
            return
        if event in _COMMANDS:
            paths = [path for pattern in tuple(audit.removals) for path in glob.glob(pattern)]
        elif arguments[-1] in (-1, None):  # otherwise it leads from a folder's descriptor, as within `rmtree`
            paths = list(map(os.fsdecode, arguments[: _REMOVALS[event]]))
        else:
            return
        for folder, base in map(os.path.split, map(os.path.abspath, paths)):
            if (path := os.path.join(os.path.realpath(folder), base)).startswith(self._tree.root):
                yield from map(self._tree.name_of, walk(path, os.path.islink))

    def _is_the_users(self, name: str) -> bool:
        """One of the snapshot is safe in the store."""
        if name.startswith("/") or name in self._plan.files or not self._tree.is_watched(name):
            return False
        path = self._tree.path_of(name)
        is_old = os.path.isfile(path) and os.lstat(path).st_ctime_ns < self._plan.guards_before_ns
        return is_old and name not in self._lasting.names(ledger.PRODUCTS) | self._ledger.names(ledger.PRODUCTS)
