"""The folder that launchers work in.

    run.toml             the run
    started.json         `evoring run` has started it
    launched             `evoring launch` works here, so the ring may have peers elsewhere
    fleet.json           this is the folder of `evoring up`, whose peers are all on other machines
    finished             touched by each launcher that exits after the finish, so that the others look at the disks
    from                 for a fork: the old run's folder
    ring-ID/             the folders of an earlier run, which `update --rescore` has replaced; see succession.py
    contacts.json        where members on other machines were last seen; it is there once any may have joined
    shipped.toml         for `minimize`: the run as those machines get it, whose snapshot holds the function
    gathered/            a backup of the whole ring, taken at its finish; gathered.ok goes if it goes on elsewhere
    resting              its peers begin no children: new stop rules are met, which the ring has yet to take
    launcher.lock        has a byte for each machine and peer, locked by the launcher that looks after that peer there
    peer-I/              the peer's own data; peer-I.N/ once it has been taken over (see takeover.py), if marked so
    peer-I.lock          locked for as long as the process in peer-I/ lives; likewise peer-I.N.lock
    peer-I.json          where it was last started
    peer-I.log           what it printed
    trials/              the checkpoints and rungs of all its peers
    targets/peer-I.json  its address for Prometheus, until the run has finished

I is the id that the launcher was given. A peer that gets its id from the ring is m0, m1 and so on instead, and
peer-mK.launcher is locked by the launcher that has picked it; likewise peer-mK.N.launcher. That launcher also
looks after its siblings mK-1, mK-2 and so on, if the machine is wide; see width.py.

Locks die with their process, so a kill leaves nothing to clean up, and a process id is trusted only while its
lock is held. Machines may share the folder; their peers then find each other through it.
"""

import fcntl
import itertools
import os
import re
import socket
import zlib
from collections.abc import Container, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

import msgspec

from evoring.host.folder import LAUNCHER_LOCK
from evoring.model import limits
from evoring.model.errors import Conflict, InvalidInput
from evoring.model.files import load_run, write_private
from evoring.model.search import Contacts, Run

FORMAT = 1
REMEMBERED = "from"

PeerName = int | str
_NAME = r"(m?[0-9]+|m[0-9]+-[0-9]+)"


def boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


class Whereabouts(msgspec.Struct, frozen=True):
    listen: str
    http: str
    machine: str
    since: float  # Unix time
    pid: int | None = None
    format: int = FORMAT
    boot: str = ""  # of that machine
    left: bool = False  # it has left the ring since

    def is_here(self) -> bool:
        """On this machine since it last booted, so that `pid` means something."""
        return self.machine == socket.gethostname() and self.boot in ("", boot_id())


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

    @property
    def fleet(self) -> Path:
        return self.path / "fleet.json"

    @property
    def finished(self) -> Path:
        return self.path / "finished"

    @property
    def origin(self) -> Path:
        return self.path / REMEMBERED

    @property
    def shipped(self) -> Path:
        return self.path / "shipped.toml"

    @property
    def contacts_file(self) -> Path:
        return self.path / "contacts.json"

    @property
    def resting(self) -> Path:
        return self.path / "resting"

    @property
    def gathered(self) -> Path:
        return self.path / "gathered"

    @property
    def gathered_mark(self) -> Path:
        """It has the number of the finish that was gathered, and goes if the ring is known to have gone on."""
        return self.path / "gathered.ok"

    def contacts(self) -> Contacts:
        with suppress(OSError, msgspec.DecodeError):
            return msgspec.json.decode(self.contacts_file.read_bytes(), type=Contacts)
        return Contacts()

    def note_contacts(self, contacts: Contacts) -> None:
        if contacts != self.contacts() or not self.contacts_file.exists():
            with suppress(OSError):
                write_private(self.contacts_file, msgspec.json.encode(contacts), overwrite=True)

    def data(self, peer: PeerName) -> Path:
        """The peer's present folder."""
        numbered = []
        with suppress(FileNotFoundError, NotADirectoryError):
            names = filter(re.compile(rf"peer-{peer}\.[1-9][0-9]*").fullmatch, os.listdir(self.path))
            numbered = [self.path / name for name in names]
        return max(filter(_is_a_takeover, numbered), key=_takeovers, default=self.path / f"peer-{peer}")

    def all_data(self) -> list[Path]:
        """Of every peer that has been started here, a member or not."""
        return list(filter(Path.exists, map(self.data, self.names())))

    def siblings(self, first: str) -> list[str]:
        """Those that have been started here, and have not left."""
        names = (str(each) for each in self.names() if str(each).startswith(f"{first}-"))
        return [name for name in names if not ((where := self.whereabouts(name)) and where.left)]

    def names(self) -> list[PeerName]:
        with suppress(FileNotFoundError, NotADirectoryError):
            matches = map(re.compile(rf"peer-{_NAME}(\.[0-9]+)?").fullmatch, os.listdir(self.path))
            names = {_name(match[1]) for match in matches if match}
            return sorted(names, key=lambda name: (_number(name), len(str(name)), str(name)))
        return []

    def remaining(self, run: Run) -> list[PeerName]:
        """The peers of a ring that stays on this machine, but for those that have left it."""
        return [peer for peer in range(run.peers) if not ((where := self.whereabouts(peer)) and where.left)]

    def log(self, peer: PeerName) -> Path:
        return self.path / f"peer-{peer}.log"

    def target(self, peer: PeerName) -> Path:
        return self.path / "targets" / f"peer-{peer}.json"

    def load_run(self) -> Run:
        if not self.run_file.exists():
            raise InvalidInput(f"{self.path} holds no ring: it has no {self.run_file.name}")
        return load_run(self.run_file)

    def create(self) -> None:
        try:
            self.path.mkdir(parents=True, exist_ok=True)
        except OSError as error:
            raise InvalidInput(f"cannot make the folder {self.path}: {error.strerror}") from None

    def whereabouts(self, peer: PeerName, strict: bool = False) -> Whereabouts | None:
        """A hint, written again at each start, so a missing or damaged one is no error. `strict`: a failed read is."""
        with suppress(FileNotFoundError if strict else OSError, msgspec.DecodeError):
            return msgspec.json.decode((self.path / f"peer-{peer}.json").read_bytes(), type=Whereabouts)
        return None

    def all_whereabouts(self, strict: bool = False) -> dict[PeerName, Whereabouts]:
        """By peer, the latest start first."""
        found = []
        with suppress(FileNotFoundError if strict else OSError):
            matches = map(re.compile(rf"peer-{_NAME}\.json").fullmatch, os.listdir(self.path))
            peers = [_name(match[1]) for match in matches if match]
            found = [(peer, where) for peer in peers if (where := self.whereabouts(peer, strict))]
        return dict(sorted(found, key=lambda item: -item[1].since))

    def record(self, peer: PeerName, where: Whereabouts) -> None:
        path = self.path / f"peer-{peer}.json"
        try:
            write_private(path, msgspec.json.encode(where), overwrite=True)
        except OSError:  # a peer can run on a full disk, but must not be taken for the process before it
            path.unlink(missing_ok=True)

    def publish_target(self, peer: PeerName, run_id: str, http: str) -> None:
        """In the format of Prometheus's file-based discovery. The instance keeps its name wherever the peer moves."""
        labels = {"__scheme__": "https", "run": run_id, "instance": f"{run_id[:8]}/peer-{peer}"}
        draft = self.target(peer).with_suffix(".draft")
        with suppress(OSError):
            draft.parent.mkdir(exist_ok=True)
            draft.write_bytes(msgspec.json.encode([{"targets": [http], "labels": labels}]))
            draft.replace(self.target(peer))

    def withdraw_targets(self) -> None:
        """After the finish, the silence of a peer is no cause for an alert, whenever it stopped."""
        for peer in self.all_whereabouts():
            if not self.is_running(peer):
                with suppress(OSError):
                    self.target(peer).unlink()

    def claim(self, peers: Sequence[PeerName]) -> BinaryIO:
        """Become this machine's only launcher of these peers, until the returned file is closed.

        A lock of another machine, or of this one before it rebooted, may have outlived its process. So each has bytes
        of its own, and only the peers' locks hold between machines.
        """
        first_byte = zlib.crc32(os.fsencode(socket.gethostname() + boot_id())) << 24
        try:
            file = (self.path / LAUNCHER_LOCK).open("ab")
        except OSError as error:
            raise InvalidInput(f"cannot write in {self.path}: {error.strerror}") from None
        for peer in peers:
            try:
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, first_byte + _number(peer))
            except (BlockingIOError, PermissionError):
                file.close()
                raise Conflict(
                    f"{self.path} is in use: another launcher looks after peer {peer}. "
                    f"`evoring status --dir {self.path} --watch` shows its ring"
                ) from None
            except OSError as error:
                file.close()
                raise InvalidInput(f"cannot lock files in {self.path}: {error.strerror}") from None
        return file

    def is_claimed(self, peer: PeerName) -> bool:
        """By another launcher of this machine. Ask before claiming any, since closing the file ends all its locks."""
        with suppress(Conflict), self.claim([peer]):
            return False
        return True

    def pick(self, silent: Container[PeerName] = ()) -> tuple[str, BinaryIO]:
        """A name for a peer that has no id, which is this launcher's until the returned file is closed.

        It is that of a peer that nobody looks after, if there is one: a member before one that has left, and this
        machine's own before another's. So whichever machine comes next takes the place of one that has gone.
        The machines of the `silent` peers have gone with their locks held, so it locks their next folder's name.
        """
        places, here = self.all_whereabouts(strict=True), socket.gethostname()
        known = {name: where for name, where in places.items() if isinstance(name, str) and "-" not in name}
        staying = {str(name).partition("-")[0] for name, where in places.items() if not where.left}
        used = sorted(known, key=lambda name: (name not in staying, known[name].machine != here, _number(name)))
        unused = (name for number in itertools.count() if (name := f"m{number}") not in known)
        for name in itertools.chain(used, unused):
            if not self.is_running(name) or (name in known and known[name].is_here()):
                data = self.data(name)
            elif name in silent:
                data = next_data(self.data(name))
            else:
                continue
            file = data.with_name(f"{data.name}.launcher").open("ab")
            with suppress(BlockingIOError), ExitStack() as attempt:
                fcntl.flock(attempt.enter_context(file), fcntl.LOCK_EX | fcntl.LOCK_NB)
                attempt.pop_all()
                return name, file
        raise AssertionError("the names do not end")

    def is_running(self, peer: PeerName) -> bool:
        """Whether a process that a launcher started for this peer still holds its lock."""
        try:
            with lock_file(self.data(peer)).open("rb") as file:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except OSError as error:
            return isinstance(error, BlockingIOError)
        return False

    def any_running(self) -> bool:
        return any(map(self.is_running, self.all_whereabouts()))


def _name(text: str) -> PeerName:
    return int(text) if text.isdigit() else text


def _number(peer: PeerName) -> int:
    """Siblings have that of their first."""
    return peer if isinstance(peer, int) else limits.IDS + int(peer[1:].partition("-")[0])


def lock_file(data: Path) -> Path:
    return data.with_name(f"{data.name}.lock")


def next_data(data: Path) -> Path:
    """It passes over backups. Launchers that race get the same name."""
    later = (data.with_suffix(f".{number}") for number in itertools.count(_takeovers(data) + 1))
    return next(each for each in later if not os.path.lexists(each) or _is_a_takeover(each))


def has_a_successor(data: Path) -> bool:
    """Any folders in between may have been deleted."""
    latest = RingFolder(data.parent).data(_name(data.stem.removeprefix("peer-")))
    return _takeovers(latest) > _takeovers(data)


def takeover_mark(data: Path) -> Path:
    """It holds the folder's name, so it means nothing in a copy of that folder."""
    return data / f"taken-over-as-{data.name}"


def _is_a_takeover(data: Path) -> bool:
    """Or else a backup, such as peer-0.20270106. Its lock file shows it too, since a folder may lack the mark."""
    return takeover_mark(data).exists() or lock_file(data).exists()


def _takeovers(data: Path) -> int:
    return int(data.suffix[1:] or 0)
