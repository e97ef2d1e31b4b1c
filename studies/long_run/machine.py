"""One machine: it runs a launcher, crashes it now and then, and reads its gauges every minute."""

import heapq
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

from evoring.client import Client
from evoring.launch.folder import RingFolder
from evoring.model.errors import EvoringError
from evoring.proving.drill import procfs
from studies.fleet.cloud import signal_machine
from studies.long_run.problem import LOG, RECORD

DOWN_S = (5.0, 60.0)
WIPED_SHARE = 1 / 3
GAUGE_S = 60.0
KEPT_RANKS = 2000
FREQUENT_EVENTS = ("replicated", "archived", "token_pulse", "supplied")


class Machine:
    def __init__(self, run_file: Path, folder: Path, log: Path, out: Path) -> None:
        self._run_file, self._ring, self._log, self._out = run_file, RingFolder(folder), log, out
        self._told = threading.Event()
        out.mkdir(parents=True, exist_ok=True)
        log.touch()
        self._gauged = (0.0, 0)  # when, and the log's length then

    def run(self, options: list[str], churn: float) -> None:
        """Until the launcher exits by itself, or on a SIGTERM, which is passed on."""
        signal.signal(signal.SIGTERM, lambda *_: self._told.set())
        command = [sys.executable, "-m", "evoring", "launch", str(self._run_file), f"--dir={self._ring.path}"]
        disk = "as found"
        while not self._told.is_set():
            with (self._out / "launcher.log").open("a") as said:
                environment = os.environ | {LOG: str(self._log)}
                launcher = subprocess.Popen(command + options, stdout=said, stderr=said, env=environment)
            self._note("launch", disk=disk)
            if not self._lives_to(time.time() + (random.expovariate(churn / 60) if churn else 1e9), launcher, disk):
                launcher.terminate()
                self._note("exit", code=launcher.wait())
                return
            signal_machine(launcher, self._ring.path, signal.SIGKILL)
            launcher.wait()
            disk = "empty" if random.random() < WIPED_SHARE else "intact"
            self._note("crash", disk=disk)
            self._told.wait(random.uniform(*DOWN_S))
            if disk == "empty":
                self._keep_events()
                shutil.rmtree(self._ring.path)

    def collect(self) -> None:
        """Keeps the evaluations that were among this machine's best when they were made, and the rare events."""
        records = np.fromfile(self._log, RECORD)
        best: list[float] = []
        kept = []
        for index, fitness in enumerate(records["fitness"].tolist()):
            if len(best) < KEPT_RANKS or fitness >= best[0]:
                (heapq.heappush if len(best) < KEPT_RANKS else heapq.heappushpop)(best, fitness)
                kept.append(index)
        records[kept].tofile(self._out / "fitness.bin")
        self._note("collected", logged=len(records), distinct=len(np.unique(records["id"])))
        self._keep_events()

    def _lives_to(self, crash_at: float, launcher: subprocess.Popen[bytes], disk: str) -> bool:
        launched, logged = self._gauged = time.time(), self._logged()
        is_evaluating = False
        while time.time() < crash_at:
            if self._told.wait(1.0 if is_evaluating else 0.05) or launcher.poll() is not None:
                return False
            if not is_evaluating and self._logged() > logged:
                is_evaluating = True
                self._note("evaluating", after_s=time.time() - launched, disk=disk)
            if time.time() >= self._gauged[0] + GAUGE_S:
                with suppress(OSError):  # the peer has just gone
                    self._note("gauges", **self._work(), **self._sizes(launcher.pid), **self._said())
        return True

    def _work(self) -> dict[str, Any]:
        since, first = self._gauged
        records = np.fromfile(self._log, RECORD, offset=first * RECORD.itemsize)
        self._gauged = (time.time(), first + len(records))
        return {"span_s": time.time() - since, "evaluations": len(records), "cpu_s": float(records["cpu_s"].sum())}

    def _sizes(self, launcher: int) -> dict[str, Any]:
        name, where = next(iter(self._ring.all_whereabouts().items()))
        disk: Counter[str] = Counter()
        for path in self._ring.data(name).rglob("*"):
            with suppress(FileNotFoundError):
                disk[path.relative_to(self._ring.data(name)).parts[0]] += path.stat().st_blocks * 512
        below = procfs.Family().of(where.pid or 0)[1:]  # its servers and its one evaluator, which share memory
        return {
            "age_s": time.time() - where.since,
            "launcher_mb": _resident_mb(launcher),
            "peer_mb": _resident_mb(where.pid),
            "evaluator_mb": max(map(_resident_mb, below), default=0),
            "open_files": len(os.listdir(f"/proc/{where.pid}/fd")),
            "disk_mb": {part: round(size / 1e6, 1) for part, size in disk.items()},
        }

    def _said(self) -> dict[str, Any]:
        where = next(iter(self._ring.all_whereabouts().values()))
        with suppress(EvoringError), Client(self._run_file, where.http, timeout_s=3) as client:
            peer = client.this_peer()
            names = ("id", "outbox", "archive_entries", "missing_copies", "state_copies", "sent_bytes")
            return {"counted": peer.evaluations} | {name: getattr(peer, name) for name in names}
        return {}

    def _keep_events(self) -> None:
        kept = self._out / "events.jsonl"
        lines = set(kept.read_text().splitlines()) if kept.exists() else set()
        for path in self._ring.path.glob("peer-*/events.jsonl*"):
            for line in path.read_text().splitlines():
                with suppress(json.JSONDecodeError):  # torn by a power cut
                    if json.loads(line)["event"] not in FREQUENT_EVENTS:
                        lines.add(line)
        kept.write_text("".join(f"{line}\n" for line in sorted(lines)))

    def _logged(self) -> int:
        return self._log.stat().st_size // RECORD.itemsize

    def _note(self, event: str, **fields: object) -> None:
        with (self._out / "machine.jsonl").open("a") as notes:
            print(json.dumps({"time": time.time(), "event": event, **fields}), file=notes)


def _resident_mb(pid: object) -> float:
    return round(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / 1e6, 1)
