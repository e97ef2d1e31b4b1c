"""What runs first on a host. Its text is sent through ssh, so it imports only the standard library.

Each request is a line of JSON, and so is each answer, after a mark that sets it apart from whatever a login prints.
It copies files into the host's folder, and passes all other requests on to `agent`, in one of the builds there.
"""

from __future__ import annotations

import fcntl
import glob
import json
import os
import signal
import subprocess
import sys
import venv
import zlib
from contextlib import suppress
from typing import Any

MARK = "\0evoring "
BUILDS = "builds"
DONORS = 8
SILENT_S = 120  # after which either end gives the other up. A client that waits sends empty lines


class Receiver:
    def __init__(self) -> None:
        self._wanted: dict[str, list[int]] = {}  # each with its size, its time of writing and its mode
        self._agent: subprocess.Popen[str] | None = None

    def find(self, fleet: str) -> dict[str, Any]:
        """The fleet's folder, and those in it that this machine has used, the latest first. Homes may be shared.

        A login may end in any folder, so a relative path counts from the home, unless the fleet is only there.
        """
        paths = [os.path.join(top, os.path.expanduser(fleet)) for top in (os.path.expanduser("~"), os.getcwd())]
        fleet = next(filter(os.path.isdir, paths), paths[0])
        marks = [each for each in glob.glob(f"{glob.escape(fleet)}/*/machine") if _text(each) == _machine()]
        own = [os.path.basename(os.path.dirname(each)) for each in sorted(marks, key=os.path.getmtime, reverse=True)]
        return {"fleet": fleet, "machine": _machine(), "own": own}

    def enter(self, folder: str, own: list[str], project: list[str], create: bool) -> dict[str, Any] | None:
        """None if the folder is not there. The lock lasts as long as this process.

        A host that is listed by a new name or address keeps its folder, even if another host has had that name.
        `project` has the paths of the operator's folder and of its inputs.
        """
        os.umask(0o077)
        fleet, name = os.path.split(folder)
        if own and name not in own:
            if not os.path.lexists(folder):
                os.symlink(os.path.basename(os.path.realpath(f"{fleet}/{own[0]}")), folder)
            folder = f"{fleet}/{own[0]}"
        if not (os.path.isdir(folder) or create):
            return None
        former = [name for name in own if os.path.samefile(f"{fleet}/{name}", folder)]
        os.makedirs(folder, exist_ok=True)
        os.chdir(folder)
        try:
            fcntl.flock(os.open("lock", os.O_CREAT | os.O_WRONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise OSError("another `up`, `down` or `update` is at work there") from None
        with suppress(OSError), open("machine", "w") as file:  # a full disk must not keep `down` out
            file.write(_machine())
        address = os.environ["SSH_CONNECTION"].split()[2]
        return {"address": address, "has_project": all(map(os.path.exists, project)), "former": former}

    def lacks(self, top: str, files: dict[str, list[int]]) -> list[str]:
        """A build takes what it can from the host's other builds, so that an upgrade sends only what is new."""
        donors = glob.glob(f"../../*/{glob.escape(os.path.basename(os.getcwd()))}/{BUILDS}/*")
        donors = sorted(donors, key=os.path.getmtime)[-DONORS:] if top.startswith(BUILDS) else []
        self._wanted = {}
        for name, state in files.items():
            if not _is_as(path := f"{top}/{name}", state):
                with suppress(OSError, StopIteration):
                    donor = next(f"{each}/{name}" for each in donors if _is_as(f"{each}/{name}", state))
                    os.makedirs(os.path.dirname(path), exist_ok=True)
                    os.link(donor, path)
                    continue
                self._wanted[path] = state
        return [path[len(top) + 1 :] for path in self._wanted]

    def receive(self) -> None:
        """Each file comes in compressed pieces, of which the last is empty. Nothing that runs sees half a file."""
        for path, (_, time, mode) in self._wanted.items():
            with open("draft", "wb") as file:
                while size := int.from_bytes(_read(4), "big"):
                    file.write(zlib.decompress(_read(size)))
            os.chmod("draft", mode)
            os.utime("draft", ns=(time, time))
            os.makedirs(os.path.dirname(path), exist_ok=True)
            os.replace("draft", path)

    def attach(self, build: str) -> bool:
        """To this build, or else to the one that last ran. False if there is none."""
        if build:
            venv.create(f"{BUILDS}/{build}", symlinks=True)
        python = os.path.abspath(f"{BUILDS}/{build}/bin/python" if build else "build/bin/python")
        if not os.path.exists(python):
            return False
        command, pipe = [python, "-I", "-m", "evoring.fleet.agent"], subprocess.PIPE
        self._agent = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
        return True

    def ask(self, request: dict[str, Any]) -> Any:
        assert self._agent and self._agent.stdin and self._agent.stdout
        print(json.dumps(request), file=self._agent.stdin, flush=True)
        for line in self._agent.stdout:
            if MARK in line:
                return json.loads(line.partition(MARK)[2])
        sys.exit(1)  # it has said why


def _machine() -> str:
    return f"{os.uname().nodename} {_text('/etc/machine-id')}"


def _text(path: str) -> str:
    with suppress(OSError), open(path) as file:
        return file.read()
    return ""


def _is_as(path: str, state: list[int]) -> bool:
    """It also tells a file that a power cut has left empty. Some file systems keep only whole seconds."""
    with suppress(OSError):
        found = os.stat(path)
        return found.st_size == state[0] and found.st_mtime_ns in (state[1], state[1] // 10**9 * 10**9)
    return False


def _read(size: int) -> bytes:
    signal.alarm(SILENT_S)
    if len(content := sys.stdin.buffer.read(size)) < size:
        raise OSError("the connection has ended")
    return content


def serve(server: object, silent_s: int = 0) -> None:
    """An error ends the process, whose last words then say why. So does a silence, as sshd may not notice one."""
    for line in sys.stdin.buffer:
        signal.alarm(silent_s)
        if request := json.loads(line.strip() or "{}"):
            print(MARK + json.dumps(getattr(server, request.pop("do"))(**request)), flush=True)


if __name__ == "__main__":
    try:
        serve(Receiver(), SILENT_S)
    except OSError as error:
        sys.exit(f"evoring: {error}")
