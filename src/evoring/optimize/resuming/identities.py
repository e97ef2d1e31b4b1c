"""A search's identity: its space, its seed, and its function's labels or version. It names the default folder."""

import functools
import os
import re
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from types import FunctionType
from typing import Any

import msgspec

from evoring.host.folder import FUNCTION
from evoring.launch.folder import RingFolder
from evoring.model.errors import EvoringError
from evoring.model.search import Run
from evoring.optimize.resuming import own_changes
from evoring.optimize.resuming.fingerprint import Fingerprint
from evoring.optimize.resuming.labels import Labels
from evoring.optimize.resuming.own_changes import OwnChanges, State
from evoring.optimize.spaces.encoding import Encoding

Identity = dict[str, str]
_VOUCHER = re.compile("(?:(.*) )?(same-as-[0-9a-f]{8})")


class _Named(msgspec.Struct):
    imported: dict[str, str] = {}


def voucher_for(run: Run) -> str:
    """The version by which a user says that what evoring is unsure of is as it was in this run.

    It may follow a version of the user's own.
    """
    return f"same-as-{run.run_id[:8]}"


class Identities:
    """A folder of format 2 keeps the one that it was made with."""

    def __init__(
        self, function: Callable[..., Any], encoding: Encoding, noisy: bool, version: str | None, seed: int | None
    ) -> None:
        self._function, self._encoding, self._noisy = function, encoding, noisy
        vouched = _VOUCHER.fullmatch(version or "")
        self.voucher = vouched[2] if vouched else ""
        self._version: str | None = vouched[1] if vouched else version
        self._rest = encoding.description | ({} if seed is None else {"seed": str(seed)})
        self._changes: OwnChanges | None = None  # that a sample of the chosen search has left in this process

    @functools.cached_property
    def _labels(self) -> Labels:
        return Labels(self._function, self._noisy)

    def fingerprint(self, new: Iterable[str] = ()) -> Fingerprint | None:
        """None if a version stands for it."""
        if self._version is not None:
            return None
        found = self._as_it_is(new)
        found.prints = self._changes.prints_without(found.prints) if self._changes else found.prints
        return found

    def _as_it_is(self, new: Iterable[str] = ()) -> Fingerprint:
        return Fingerprint(self._function, self._encoding.objects_by_label(), self._encoding.words(), self._noisy, new)

    @contextmanager
    def noting_own_changes(self, dir: str) -> Iterator[None]:
        """Around calls of the function in this process, for the search in the folder that `choose` gave."""

        def state() -> State:
            return State(Labels(self._function, self._noisy).own, self._as_it_is().prints)

        path, before = os.path.abspath(dir), state() if self._version is None else None
        if before and (earlier := self._changes):
            before = State(earlier.labels_without(before.labels), earlier.prints_without(before.prints))
        try:
            yield
        finally:
            if before and (after := state()) != before:
                own_changes.by_folder[path] = OwnChanges(before, after)

    def choose(self, folder_of: Callable[[Identity], str]) -> tuple[str, Identity]:
        """The folder, and the identity to open it with."""
        for path, changes in own_changes.by_folder.copy().items() if self._version is None else ():
            labels = changes.labels_without(self._labels.own)
            is_that = os.path.abspath(folder_of(self._rest | labels)) == path and labels == changes.before.labels
            if is_that and _identity_in(path) and changes.are_all(self._as_it_is().prints):
                self._changes, self._labels.own = changes, labels
                break
        present = self._rest | (self._labels.own if self._version is None else {"version": self._version})
        if _identity_in(dir := folder_of(present)) != present and self._version is None:
            released = self._rest | self._labels.as_released
            if _identity_in(folder_of(released)) == released:
                return folder_of(released), released
        return dir, present

    def labels_for(self, folders: Iterable[Path]) -> dict[str, list[str]]:
        """Of all that these folders name, if they were made before there were fingerprints."""
        names: dict[str, str] = {}
        for path in folders if self._version is None else ():
            with suppress(OSError, msgspec.DecodeError):  # a name that is left out is in doubt
                names |= msgspec.json.decode((path / FUNCTION).read_bytes(), type=_Named).imported
        return self._labels.of_names(names, self._encoding.objects_by_label()) if names else {}

    def changed_since(self, earlier: Mapping[str, str], has_prints: bool, has_new: bool) -> list[str]:
        """The parts of the identity that no fingerprint covers. A new parameter excuses the function's own code."""
        if self._version is not None or "version" in earlier:
            return [] if self._version == earlier.get("version") else ["version"]
        own, released = self._labels.own, self._labels.as_released
        names = [name for name in (["python"] if has_prints else own) if name in earlier or not has_new]
        excused = ["function"] if has_new and isinstance(self._function, FunctionType) else []
        return [name for name in names if earlier.get(name) not in (own[name], released[name]) and name not in excused]


def namesakes_of(dir: str) -> list[Path]:
    """Those of NAME, NAME-2 and so on that hold a search, in that order."""
    first, numbers = Path(dir), dict[Path, int]()
    for path in first.parent.iterdir() if first.parent.is_dir() else ():
        if (match := re.fullmatch(rf"{re.escape(first.name)}(?:-(\d+))?", path.name)) and RingFolder(
            path
        ).run_file.exists():
            numbers[path] = int(match[1] or 1)
    return sorted(numbers, key=numbers.__getitem__)


def _identity_in(dir: str) -> Identity | None:
    return run.identity if (run := run_in(Path(dir))) else None


def run_in(path: Path) -> Run | None:
    with suppress(EvoringError, OSError):
        return RingFolder(path).load_run()
    return None
