"""A search's identity: its space, its seed, and its function's own hashes or version. It names the default folder."""

from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path

from evoring.launch.folder import RingFolder
from evoring.model.errors import EvoringError
from evoring.model.search import Run
from evoring.optimize.fingerprint import Fingerprint

Identity = dict[str, str]


class Identities:
    """A folder of format 2 keeps the one that it was made with."""

    def __init__(self, fingerprint: Fingerprint, space: Identity, version: str | None, seed: int | None) -> None:
        self.fingerprint, self._version = fingerprint, version
        self._rest = space | ({} if seed is None else {"seed": str(seed)})
        self.present = self._with(fingerprint.own)

    def choose(self, folder_of: Callable[[Identity], str]) -> tuple[str, Identity]:
        """The folder, and the identity to open it with."""
        if _identity_in(dir := folder_of(self.present)) != self.present:
            released = self._with(self.fingerprint.as_released)
            if _identity_in(folder_of(released)) == released:
                return folder_of(released), released
        return dir, self.present

    def changed_since(self, earlier: Mapping[str, str], has_defaults: bool) -> list[str]:
        """The function's parts. A new parameter excuses its body, what is new, and the code that names it."""
        if self._version is not None or "version" in earlier:
            return [] if self._version == earlier.get("version") else ["version"]
        own, released = self.fingerprint.own, self.fingerprint.as_released
        excused = {"function", *self.fingerprint.using, *(own.keys() - earlier.keys())} if has_defaults else ()
        return [name for name in own if earlier.get(name) not in (own[name], released[name]) and name not in excused]

    def _with(self, own: Identity) -> Identity:
        return self._rest | (own if self._version is None else {"version": self._version})


def _identity_in(dir: str) -> Identity | None:
    return run.identity if (run := run_in(Path(dir))) else None


def run_in(path: Path) -> Run | None:
    with suppress(EvoringError, OSError):
        return RingFolder(path).load_run()
    return None
