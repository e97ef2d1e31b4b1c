"""One connection to a host, through the system's ssh. Keys and variables travel in its input, never in a command."""

import functools
import json
import shlex
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

from evoring.fleet import bootstrap
from evoring.fleet.bootstrap import SILENT_S
from evoring.fleet.build import ABI, Files
from evoring.fleet.hosts import Fleet, Host
from evoring.model.errors import InvalidInput, Unsure

PIECE_BYTES = 1024 * 1024
PACKED_BYTES = 256 * 1024 * 1024
_SSH = "BatchMode=yes", "ConnectTimeout=10", "ServerAliveInterval=5", "ServerAliveCountMax=3"
_VERSION = f"{sys.version_info.major}.{sys.version_info.minor}"
# Any Python can run these lines.
_FIRST = "import sys;exec(getattr(sys.stdin,'buffer',sys.stdin).readline())"
_SAME_PYTHON = (
    "import sysconfig;a=sysconfig.get_config_var('SOABI');a=={abi!r} or sys.exit('evoring: its Python is %s, and the "
    "packages here are built for {abi}. Install Python {version} there, or name it with --python' % a);"
)


class Parcel:
    """Files for one folder of every host. All hosts want the same pieces, so the first are compressed only once."""

    def __init__(self, top: str, files: Files) -> None:
        self.top, self._files = top, files
        states = {name: path.stat() for name, path in files.items()}
        self.states = {name: [each.st_size, each.st_mtime_ns, each.st_mode & 0o700] for name, each in states.items()}
        self._scripts = {name: text for name in files if (text := self._as_a_script(name))}
        for name, text in self._scripts.items():
            self.states[name][0] = len(text)
        self._packed: dict[tuple[str, int], bytes] = {}
        self._packed_bytes, self._locks = 0, [threading.Lock() for _ in range(16)]

    def pieces(self, name: str) -> Iterator[bytes]:
        for offset in range(0, self.states[name][0], PIECE_BYTES):
            with self._locks[hash(name) % len(self._locks)]:
                piece = self._packed.get((name, offset))
                if not piece and self._packed_bytes < PACKED_BYTES:
                    piece = self._packed[name, offset] = zlib.compress(self._read(name, offset), 1)
                    self._packed_bytes += len(piece)
            piece = piece or zlib.compress(self._read(name, offset), 0)
            yield len(piece).to_bytes(4) + piece
        yield bytes(4)

    def _read(self, name: str, offset: int) -> bytes:
        if name in self._scripts:
            return self._scripts[name][offset : offset + PIECE_BYTES]
        with self._files[name].open("rb") as file:
            file.seek(offset)
            return file.read(PIECE_BYTES)

    def _as_a_script(self, name: str) -> bytes:
        """A package's command names the Python of this machine."""
        if not (
            self.top.startswith(bootstrap.BUILDS) and name.startswith("bin/") and self.states[name][0] < PIECE_BYTES
        ):
            return b""
        first, _, rest = self._files[name].read_bytes().partition(b"\n")
        return b"#!/usr/bin/env python\n" + rest if first.startswith(b"#!") and b"python" in first else b""


class Session:
    """Every call raises Unsure if the host fails, with its last words."""

    def __init__(self, fleet: Fleet, host: Host, needs_our_python: bool) -> None:
        self.host, self.address, self.has_project = host, "", False
        self.http = ""  # at which its peer has answered this machine
        python = shlex.quote(fleet.python) if fleet.python else f'"$(command -v python{_VERSION} || echo python3)"'
        script = f"exec {python} -I -c {shlex.quote(_FIRST)}"
        options = [word for each in _SSH for word in ("-o", each)] + ["-F", fleet.ssh_config] * bool(fleet.ssh_config)
        self._options, self._writing = options, threading.Lock()
        self._command = "ssh", "-T", *options, "--", host.login, shlex.join(["sh", "-c", script])
        source = Path(bootstrap.__file__).read_bytes()
        check = _SAME_PYTHON.format(abi=ABI, version=_VERSION) * needs_our_python
        self._opening = f"{check}exec(sys.stdin.buffer.read({len(source)}))\n".encode() + source
        self._is_stuck, self._closed = False, threading.Event()
        self._open()
        threading.Thread(target=self._watch, daemon=True).start()

    def reconnect(self) -> None:
        """After a call has failed."""
        self._end()
        self._open()

    def _open(self) -> None:
        self._unsent = self._opening
        self._waits_since: float | None = None
        self._errors = tempfile.TemporaryFile()  # noqa: SIM115
        try:
            self._ssh = subprocess.Popen(
                self._command,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=self._errors,
                process_group=0,  # Ctrl-C must not end it between a stop and a start
            )
        except FileNotFoundError:
            self._errors.close()
            raise InvalidInput("this machine has no `ssh`; install OpenSSH's client") from None

    def call(self, do: str, pieces: Iterator[bytes] | None = None, **arguments: Any) -> Any:
        assert self._ssh.stdin and self._ssh.stdout
        self._waits_since = time.monotonic()
        with self._writing, suppress(BrokenPipeError):
            self._ssh.stdin.write(self._unsent + json.dumps({"do": do, **arguments}).encode() + b"\n")
            self._unsent = b""
            for piece in pieces or ():
                self._ssh.stdin.write(piece)
                self._waits_since = time.monotonic()
            self._ssh.stdin.flush()
        for line in self._ssh.stdout:
            if answer := line.partition(bootstrap.MARK.encode())[2]:
                self._waits_since = None
                return json.loads(answer)
        raise Unsure(self._last_words())

    def ask(self, do: str, **arguments: Any) -> Any:
        """Of the agent."""
        return self.call("ask", request={"do": do, **arguments})

    @functools.cached_property
    def dialled(self) -> str:
        """The name that ssh connects to. A cloud's gateway maps it to the `address`, which is all the host knows."""
        command = "ssh", "-G", *self._options, "--", self.host.login
        lines = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True).stdout.splitlines()
        return next((each.split()[1] for each in lines if each.startswith("hostname ")), self.address)

    def lacks(self, parcel: Parcel) -> list[str]:
        return list(self.call("lacks", top=parcel.top, files=parcel.states))

    def stage(self, parcel: Parcel, names: list[str], top: str) -> None:
        """Sends these files to another folder than the parcel's."""
        self.send(parcel, self.call("lacks", top=top, files={name: parcel.states[name] for name in names}))

    def send(self, parcel: Parcel, lacking: list[str]) -> None:
        """Right after `lacks`."""
        self.call("receive", (piece for name in lacking for piece in parcel.pieces(name)))

    def hang_up(self) -> None:
        """The host then lets go of its lock."""
        assert self._ssh.stdin
        if self._waits_since is None:
            with suppress(OSError):
                self._ssh.stdin.close()

    def close(self, patience_s: float) -> None:
        self._closed.set()
        with suppress(subprocess.TimeoutExpired):
            self._ssh.wait(patience_s if self._waits_since is None else 0)
        self._end()

    def _end(self) -> None:
        self._ssh.kill()
        with suppress(OSError), self._errors, self._ssh:
            pass

    def _watch(self) -> None:
        """Its sshd may answer while its disk hangs, and the other hosts wait meanwhile."""
        while not self._closed.wait(SILENT_S / 20):
            if (since := self._waits_since) is not None and time.monotonic() - since > SILENT_S:
                self._is_stuck = True
                self._ssh.kill()
            elif since is None and not self._unsent and self._ssh.stdin:
                with self._writing, suppress(OSError, ValueError):  # it may have been closed
                    self._ssh.stdin.write(b"\n" * (self._waits_since is None))
                    self._ssh.stdin.flush()

    def _last_words(self) -> str:
        status = self._ssh.wait()
        self._errors.seek(0)
        words = self._errors.read()[-4000:].decode(errors="replace").strip().replace("\r", "")
        if self._is_stuck:
            return f"it has not answered for {SILENT_S:g} s"
        _, is_ours, message = words.rpartition("evoring: ")
        return message if is_ours else words.rpartition("\n")[2] or f"ssh ended with status {status}"
