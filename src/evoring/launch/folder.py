"""The folder that launchers work in.

    run.toml        the run
    started.json    `evoring run` has started it
    launched        `evoring launch` works here, so the ring may have peers elsewhere
    launcher.lock   byte I is locked by the launcher that looks after peer I
    peer-I/         the peer's own data
    peer-I.json     where it was last started
    peer-I.lock     locked for as long as that process lives
    peer-I.log      what it printed

Locks die with their process, so a kill leaves nothing to clean up, and a process id is trusted only while its
lock is held. Machines may share the folder; their peers then find each other through it.
"""

import fcntl
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

import msgspec

from evoring.model.errors import Conflict, InvalidInput
from evoring.model.files import load_run, write_private
from evoring.model.search import Run

FORMAT = 1


class Whereabouts(msgspec.Struct, frozen=True):
    listen: str
    http: str
    machine: str
    since: float  # Unix time
    pid: int | None = None
    format: int = FORMAT


@dataclass(frozen=True)
class RingFolder:
    path: Path

    @property
    def run_file(self) -> Path:
        return self.path / "run.toml"

    @property
    def memory(self) -> Path:
        return self.path / "started.json"

    @property
    def launched(self) -> Path:
        return self.path / "launched"

    def data(self, peer: int) -> Path:
        return self.path / f"peer-{peer}"

    def log(self, peer: int) -> Path:
        return self.path / f"peer-{peer}.log"

    def load_run(self) -> Run:
        if not self.run_file.exists():
            raise InvalidInput(f"{self.path} holds no ring: it has no {self.run_file.name}")
        return load_run(self.run_file)

    def create(self) -> None:
        try:
            self.path.mkdir(parents=True, exist_ok=True)
        except OSError as error:
            raise InvalidInput(f"cannot make the folder {self.path}: {error.strerror}") from None

    def whereabouts(self, peer: int) -> Whereabouts | None:
        """A hint, which is written again at each start; so a missing or damaged one is no error."""
        try:
            return msgspec.json.decode((self.path / f"peer-{peer}.json").read_bytes(), type=Whereabouts)
        except (OSError, msgspec.DecodeError):
            return None

    def all_whereabouts(self) -> dict[int, Whereabouts]:
        """By peer, the latest start first."""
        names = (path.stem.removeprefix("peer-") for path in self.path.glob("peer-*.json"))
        found = [(int(name), where) for name in names if name.isdecimal() and (where := self.whereabouts(int(name)))]
        return dict(sorted(found, key=lambda item: -item[1].since))

    def record(self, peer: int, where: Whereabouts) -> None:
        path = self.path / f"peer-{peer}.json"
        try:
            write_private(path, msgspec.json.encode(where), overwrite=True)
        except OSError:  # a peer can run on a full disk, but must not be taken for the process before it
            path.unlink(missing_ok=True)

    def claim(self, peers: list[int]) -> BinaryIO:
        """Become the only launcher of these peers, until the returned file is closed."""
        try:
            file = (self.path / "launcher.lock").open("ab")
        except OSError as error:
            raise InvalidInput(f"cannot write in {self.path}: {error.strerror}") from None
        for peer in peers:
            try:
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, peer)
            except (BlockingIOError, PermissionError):
                file.close()
                raise Conflict(
                    f"{self.path} is in use: another launcher looks after peer {peer}. "
                    f"`evoring status --dir {self.path} --watch` shows its ring"
                ) from None
        return file

    def life_lock(self, peer: int) -> BinaryIO | None:
        """The lock to hand to a new process of this peer, or None while an earlier process holds it."""
        file = (self.path / f"peer-{peer}.lock").open("ab")
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            file.close()
            return None
        return file

    def is_running(self, peer: int) -> bool:
        """Whether a process that a launcher started for this peer still lives."""
        try:
            with (self.path / f"peer-{peer}.lock").open("rb") as file:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except OSError as error:
            return isinstance(error, BlockingIOError)
        return False

    def any_running(self) -> bool:
        return any(map(self.is_running, self.all_whereabouts()))
