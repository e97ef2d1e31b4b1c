"""Launches and signals `evoring peer` processes, and collects their logs."""

import asyncio
import os
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from blackbox.record import NEVER, Disk, Evaluation, Launch, Record

PEER_PORT, HTTP_PORT = 17_000, 18_000
SMALL_DISK = "48m"
WITHOUT_OVERRIDE = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]  # so file modes bind root too


class Peers:
    def __init__(self, evoring: str, folder: Path, record: Record, cores: list[int]) -> None:
        self.tested, self.folder, self.record, self.cores = evoring, folder, record, cores
        self.evoring = os.environ["BLACKBOX_PREVIOUS"] if record.setup.upgrade else evoring
        self.current: dict[int, Launch] = {}
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        self._network = f"127.{1 + os.getpid() // 256 % 250}.{os.getpid() % 256}"

    def host(self, slot: int) -> str:
        return f"{self._network}.{slot + 1}"

    def http(self, slot: int) -> str:
        return f"{self.host(slot)}:{HTTP_PORT}"

    def disk(self, slot: int) -> Path:
        disk = self.folder / "disks" / str(slot)
        if not disk.exists():
            disk.mkdir(parents=True)
            if self.record.setup.small_disks:
                subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={SMALL_DISK}", "tmpfs", disk], check=True)
        return disk

    def data(self, slot: int) -> Path:
        return self.disk(slot) / "data"

    def planted(self, slot: int) -> Path:
        """A structure in this file is the next that the slot breeds."""
        return self.folder / "planted" / f"{slot}.json"

    def resident_bytes(self, slot: int) -> int:
        pages = Path(f"/proc/{self._processes[slot].pid}/statm").read_text().split()[1]
        return int(pages) * os.sysconf("SC_PAGE_SIZE")

    def live(self) -> list[int]:
        """Also notes who has exited."""
        for slot, process in list(self._processes.items()):
            if (status := process.poll()) is not None:
                self.current[slot].end, self.current[slot].exit_status = time.time(), status
                del self._processes[slot]
        return sorted(self._processes)

    def launch(
        self, slot: int, disk: Disk, *options: str, peer: int | None = None, join: list[int], error: float = 0
    ) -> Launch:
        """This machine's fitness function is off by `error`."""
        assert slot not in self.live()
        setup, logs = self.record.setup, self.folder / "logs" / f"{len(self.record.launches)}-slot-{slot}"
        logs.mkdir(parents=True)
        self._prepare(slot, disk)
        options += ("--leave-on-exit",) * setup.leave_on_exit
        if peer is None and setup.numbered and slot < setup.peers:
            peer = slot
        command = [
            *(WITHOUT_OVERRIDE if os.geteuid() == 0 else []),
            *(["taskset", "-c", ",".join(map(str, self.cores))] if self.cores else []),
            *(self.evoring, "peer", "run.toml", "--data", str(self.data(slot)), "--events", str(logs / "events")),
            *("--listen", f"{self.host(slot)}:{PEER_PORT}", "--http", self.http(slot)),
            *("--machine", f"machine-{setup.machine(slot)}"),
            *(["--zone", f"zone-{setup.zone(slot)}"] if setup.zones else []),
            *(["--id", str(peer)] if peer is not None else []),
            *(word for other in join for word in ("--join", f"{self.host(other)}:{PEER_PORT}")),
            *("--evaluators", str(setup.evaluators), *options),
        ]
        environment = os.environ | {"BLACKBOX_LOG": str(logs / "evaluations"), "BLACKBOX_ERROR": str(error)}
        environment["BLACKBOX_PLANTED"] = str(self.planted(slot))
        if setup.stalling_disks:
            environment |= {"LD_PRELOAD": str(self.folder / "stall.so"), "BLACKBOX_DISK": str(self.disk(slot))}
        self.current[slot] = Launch(slot, peer, disk, time.time(), leaves_on_exit="--leave-on-exit" in options)
        self.current[slot].is_wrong = self.current[slot].may_exit = bool(error)
        self.record.launches.append(self.current[slot])
        with open(logs / "output", "wb") as output:
            self._processes[slot] = subprocess.Popen(
                command, cwd=self.folder, env=environment, stdin=subprocess.DEVNULL, stdout=output, stderr=output
            )
        return self.current[slot]

    def _prepare(self, slot: int, disk: Disk) -> None:
        data = self.data(slot)
        if disk in ("empty", "old"):
            shutil.rmtree(data, ignore_errors=True)
        if disk == "old":
            shutil.copytree(self.folder / "backups" / str(slot), data)
        if disk == "damaged":
            for path in data.glob("peer.db*"):
                with open(path, "r+b") as file:
                    size = path.stat().st_size
                    for offset in range(size // 7, size - 2_000, max(size // 7, 1)):
                        file.seek(offset)
                        file.write(os.urandom(2_000))

    async def back_up(self, slots: list[int]) -> None:
        """Takes the snapshots that an "old" disk comes back from."""
        for slot in slots:
            self.send(slot, signal.SIGSTOP)
            await asyncio.sleep(0.02)
            shutil.copytree(self.data(slot), self.folder / "backups" / str(slot))
            self.send(slot, signal.SIGCONT)

    def send(self, slot: int, which: signal.Signals) -> None:
        """To the peer alone, but SIGSTOP and SIGCONT also to its evaluators, as when a machine freezes."""
        if slot not in self.live():
            return
        pids, launch = [self._processes[slot].pid], self.current[slot]
        if which in (signal.SIGSTOP, signal.SIGCONT):
            for children in Path(f"/proc/{pids[0]}/task").glob("*/children"):
                with suppress(OSError):
                    pids += map(int, children.read_text().split())
        elif launch.signalled == NEVER or which == signal.SIGKILL:
            launch.signal, launch.signalled = which.name, time.time()
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, which)

    async def end(self, slots: list[int], which: signal.Signals, grace_s: float = 25) -> None:
        for slot in slots:
            self.send(slot, which)
        deadline = time.time() + grace_s
        while left := set(slots) & set(self.live()):
            for slot in left if time.time() > deadline else ():
                self.send(slot, signal.SIGKILL)
            await asyncio.sleep(0.02)

    def not_left(self, slots: list[int]) -> list[int]:
        """To launch a peer that has logged `left` is to ask for a new member."""
        self.collect_logs()
        return [slot for slot in slots if not self.current[slot].logged("left")]

    def collect_logs(self) -> None:
        for index, launch in enumerate(self.record.launches):
            logs = self.folder / "logs" / f"{index}-slot-{launch.slot}"
            rotated = sorted(logs.glob("events*"), reverse=True)
            launch.events = [msgspec.json.decode(line) for path in rotated for line in _whole_lines(path)]
            launch.evaluations = [
                msgspec.json.decode(line, type=Evaluation) for line in _whole_lines(logs / "evaluations")
            ]


def _whole_lines(path: Path) -> list[bytes]:
    return path.read_bytes().split(b"\n")[:-1] if path.exists() else []
