"""Checks, starts and stops a host's launcher for `up` and `down`. It runs in the host's folder, while they last.

    builds/NAME/   a virtual environment with evoring and the run's packages; `build` links to the one that last ran
    project/       invitation.toml, the snapshot, and the declared inputs
    staged/        inputs that differ from those, until the launcher is started; inputs.json names all that were sent
    backup/        what the run imports, on one host
    ring/          the launcher's folder
    launcher.json  its process id, and a digest of all that it was started with; launcher.lock is held while it lives
    launcher.log   what it has printed

A later release's `down` talks to this, so its requests may only gain fields.
"""

import fcntl
import importlib
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from evoring.fleet.bootstrap import BUILDS, serve
from evoring.host.folder import id_in, refuse_later_format
from evoring.launch import handovers
from evoring.launch.fetching import require_what_is_not_sent
from evoring.launch.folder import RingFolder
from evoring.launch.slot import Slot
from evoring.launch.succession import fork_in_place
from evoring.launch.unsaved import unsaved
from evoring.model.errors import EvoringError, InvalidInput
from evoring.model.files import load_run, load_run_as_written, with_directory, write_private, write_run
from evoring.model.search import Run, stays_inside
from evoring.results.fork.folders import require_rest

INVITATION = Path("project/invitation.toml")
RECORD, LOCK, LOG = map(Path, ("launcher.json", "launcher.lock", "launcher.log"))
STAGED, SENT = Path("staged"), Path("inputs.json")
GRACE_S = 25.0  # a launcher gives its peers 20
LOOK_S = 0.05
CRASHES = 3
_CRASH = re.compile(r"exited with code \d+ \(see (.*)\); starting")
LOG_BYTES = 1024 * 1024
# A build that cannot import these must not stop one that runs.
MODULES = "cli.join", "cli.peer", "host.lifetime", "web.server", "evaluate.workers.worker"


class _Launcher(msgspec.Struct):
    pid: int = 0
    setup: str = ""


class Agent:
    def __init__(self) -> None:
        self._ring = RingFolder(Path("ring").absolute())
        self._child: subprocess.Popen[bytes] | None = None
        self._log_start = 0
        self._handovers: dict[str, str] = {}
        self._due: dict[str, Any] | None = None  # the start that is to follow a stop

    def check(self, invitation: str, variables: dict[str, str], has_project: bool, has_changed: bool) -> str | None:
        """Raises EvoringError if this build cannot run here. Gives what runs now: empty if unknown, None if nothing.

        If an input `has_changed` at the operator's, none was staged, and the host must have the run's already.
        """
        os.environ.update(variables)
        for module in MODULES:
            importlib.import_module(f"evoring.{module}")
        INVITATION.parent.mkdir(exist_ok=True)
        write_private(INVITATION, invitation.encode(), overwrite=True)
        if not has_project and os.path.isdir((run := load_run_as_written(INVITATION)).problem.directory):
            write_run(with_directory(run, os.path.abspath(INVITATION.parent)), INVITATION)  # that is a mere namesake
        run = load_run(INVITATION)
        unstaged = tuple(name for name in run.problem.inputs if not (stays_inside(name) and (STAGED / name).exists()))
        if has_changed and (self._other_run(run) or not self._ring.run_file.exists()):
            raise InvalidInput("it lacks the run's inputs, which have changed here since the run began; undo that")
        require_what_is_not_sent(replace(run, problem=replace(run.problem, inputs=unstaged)))
        if (held := self._other_run(run)) and held.rescorings >= run.rescorings:
            raise InvalidInput(f"it has the run {held.run_id}; give `up` the folder that the last `update` was given")
        for data in self._ring.all_data():
            refuse_later_format(data)
        return _recorded().setup if _is_launcher_alive() or self._ring.any_running() else None

    def stop(self, then: dict[str, Any] | None = None) -> str | None:
        """Why a peer may not have saved, if so, or None if nothing ran. The launcher may have been killed.

        `then` are the arguments of a `start`, which follows even if the client is cut off.
        """
        self._due = then
        slots = [Slot(self._ring, peer, (0, 0), 0.0) for peer in self._ring.all_whereabouts()]
        tokens = {slot.peer: handovers.watching(slot.data) for slot in slots}
        running = [slot for slot in slots if slot.pid()]

        def has_ended() -> bool:
            return not (_is_launcher_alive() or self._ring.any_running())

        def send(*numbers: int) -> None:
            for number in numbers:
                with suppress(ProcessLookupError):
                    if _is_launcher_alive() and (pid := _recorded().pid):
                        os.kill(pid, number)
                for slot in slots:
                    slot.signal(number)

        if has_ended():
            return None
        send(signal.SIGTERM, signal.SIGCONT)
        _wait(has_ended, GRACE_S)
        killed = [slot for slot in running if slot.pid()]
        send(signal.SIGKILL)
        _wait(has_ended, GRACE_S)
        self._handovers = {str(peer): token() for peer, token in tokens.items()}
        return str(unsaved(running, killed) or "")

    def start(self, setup: str, options: list[str], inputs: list[str], staged: list[str]) -> None:
        """Unless a launcher runs. A new one takes over the peers that a killed one has left."""
        self._due = None
        is_new = bool(self._other_run(run := load_run_as_written(INVITATION)))
        _place(inputs, staged, drops_the_rest=is_new)
        if _is_launcher_alive():
            return
        if is_new:
            require_rest(self._ring.path)
            fork_in_place(self._ring, run)
        if all(
            id_in(data) is None for data in self._ring.all_data()
        ):  # it has met no ring, so the invitation knows best
            self._ring.contacts_file.unlink(missing_ok=True)
        build = Path(sys.prefix)
        Path("draft").unlink(missing_ok=True)
        Path("draft").symlink_to(f"{BUILDS}/{build.name}")
        os.replace("draft", "build")
        if LOG.exists() and LOG.stat().st_size > LOG_BYTES:
            LOG.replace(f"{LOG}.1")
        command = sys.executable, "-P", "-m", "evoring", "join", INVITATION.absolute(), "--dir", self._ring.path
        variables = {name: each for name, each in os.environ.items() if not name.startswith(("PYTHON", "SSH_"))}
        variables["PATH"] = f"{build}/bin:{os.environ.get('PATH', os.defpath)}"
        variables[handovers.VARIABLE] = msgspec.json.encode(self._handovers).decode()
        with LOCK.open("ab") as lock, LOG.open("ab") as log:
            fcntl.flock(lock, fcntl.LOCK_EX)
            self._log_start = log.tell()
            self._child = subprocess.Popen(
                [*command, "--staged", *options],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=variables,
                pass_fds=[lock.fileno()],
                start_new_session=True,
            )
        write_private(RECORD, msgspec.json.encode(_Launcher(self._child.pid, setup)), overwrite=True)
        for other in Path(BUILDS).iterdir():
            if other.name != build.name:
                shutil.rmtree(other, ignore_errors=True)

    def end(self) -> None:
        if self._due:
            self.start(**self._due)

    def look(self) -> dict[str, Any]:
        """The addresses of the peers that run, the launcher's last words, and why it is in vain to wait, if it is."""
        is_alive, places = _is_launcher_alive(), self._ring.all_whereabouts().items()
        with LOG.open("rb") as log:
            log.seek(max(self._log_start, log.seek(0, os.SEEK_END) - 4000))
            words = log.read().decode(errors="replace").strip()
        fault = "" if is_alive else words.rpartition("evoring: ")[2] or "its launcher has ended"
        if is_alive and self._child and len(logs := _CRASH.findall(words)) >= CRASHES:
            last = Path(logs[-1]).read_bytes()[-1000:].decode(errors="replace").strip(" \n+-|").rpartition("\n")[2]
            fault = f"its peer keeps ending, and is started again (see {logs[-1]}): {last.strip(' |')}"
        return {
            "fault": fault,
            "http": [where.http for peer, where in places if self._ring.is_running(peer)],
            "last_words": words.rpartition("\n")[2],
        }

    def _other_run(self, run: Run) -> Run | None:
        return held if self._ring.run_file.exists() and (held := self._ring.load_run()).run_id != run.run_id else None


def _place(inputs: list[str], staged: list[str], drops_the_rest: bool) -> None:
    """Puts the staged inputs in the project. It deletes only files that an earlier `up` has sent."""
    project, sent = INVITATION.parent, set[str]()
    with suppress(FileNotFoundError):
        sent = msgspec.json.decode(SENT.read_bytes(), type=set[str])
    for name in sent.difference(inputs) if drops_the_rest else ():
        (project / name).unlink(missing_ok=True)
        sent.remove(name)
    write_private(SENT, msgspec.json.encode(sent.union(inputs)), overwrite=True)
    for name in staged:
        (project / name).parent.mkdir(parents=True, exist_ok=True)
        (STAGED / name).replace(project / name)
    shutil.rmtree(STAGED, ignore_errors=True)


def _recorded() -> _Launcher:
    with suppress(OSError, msgspec.DecodeError):
        return msgspec.json.decode(RECORD.read_bytes(), type=_Launcher)
    return _Launcher()


def _is_launcher_alive() -> bool:
    with LOCK.open("a+b") as lock, suppress(BlockingIOError):  # NFS gives a shared lock only to a reader
        fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
        return False
    return True


def _wait(is_done: Callable[[], bool], patience_s: float) -> None:
    deadline = time.monotonic() + patience_s
    while not is_done() and time.monotonic() < deadline:
        time.sleep(LOOK_S)


if __name__ == "__main__":
    try:
        try:
            serve(agent := Agent())
        finally:
            agent.end()
    except (EvoringError, OSError) as error:
        sys.exit(f"evoring: {error}")
