"""One machine of the study: its launcher, a reader, its gauges and, on machine 0, the operator."""

import json
import os
import random
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from evoring.client import Client
from evoring.model.errors import EvoringError
from evoring.model.files import load_run
from studies.mass_drain.slept import LOG

EVORING = sys.executable, "-m", "evoring"
PORT, HTTP_PORT = 7000, 12000
AFTER_S = 45.0  # how long the ring is watched once the drain has returned
START_S, DRAIN_S, STOP_S = 200.0, 150.0, 60.0  # the operator gives up on each command after so long


@dataclass
class Machine:
    hosts: list[str]
    index: int
    drained: int
    project: Path
    data: Path
    out: Path

    def run(self, calm_s: float, limit_s: float) -> None:
        self.out.mkdir(parents=True)
        (self.out / "evaluations.log").touch()
        stays, peers = self.index < len(self.hosts) - self.drained, load_run(self._run_file).peers // len(self.hosts)
        self._note("machine", stays=stays, peers=peers)
        launcher = self._launch()
        try:
            _repeat(self._read_gauges, 1.0)
            if stays:
                _repeat(lambda: self._ask("best", random.randrange(peers), lambda client: client.best().fitness), 0.1)
                _repeat(lambda: self._ask("count", random.randrange(peers), lambda c: c.status().evaluations), 2.0)
            if self.index == 0:
                threading.Thread(target=self._operate, args=(calm_s,), daemon=True).start()
            self._note("exit", code=launcher.wait(limit_s))
        finally:
            launcher.terminate()
            launcher.wait()
            with (self.out / "events.jsonl").open("wb") as events:
                events.writelines(path.read_bytes() for path in sorted(self.data.rglob("events.jsonl")))

    @property
    def _run_file(self) -> Path:
        return self.project / "run.toml"

    def _launch(self) -> subprocess.Popen[bytes]:
        line = [*EVORING, "launch", "run.toml", f"--dir={self.data}", f"--host={self.hosts[self.index]}"]
        line += [f"--machine={self.index}", f"--machines={len(self.hosts)}", f"--join={self.hosts[0]}:{PORT}"]
        line += ["--evaluators=1", f"--port={PORT}", f"--http-port={HTTP_PORT}", "--exit-when-finished"]
        environment = os.environ | {LOG: str(self.out / "evaluations.log")}
        with (self.out / "launcher.log").open("w") as log:
            return subprocess.Popen(line, cwd=self.project, env=environment, stdout=log, stderr=log)

    def _operate(self, calm_s: float) -> None:
        self._command("start", START_S)
        time.sleep(calm_s)
        self._command("drain", DRAIN_S, "--until-left", *(f"--host={host}" for host in self.hosts[-self.drained :]))
        time.sleep(AFTER_S)
        self._command("stop", STOP_S)

    def _command(self, verb: str, limit_s: float, *options: str) -> None:
        line = [*EVORING, verb, str(self._run_file), f"--at={self.hosts[0]}:{HTTP_PORT}", f"--wait={limit_s}", *options]
        began = time.time()
        done = subprocess.run(["timeout", str(limit_s), *line], capture_output=True, text=True, check=False)
        self._note(verb, began=began, code=done.returncode, error=done.stderr)

    def _ask(self, kind: str, peer: int, read: Callable[[Client], float]) -> None:
        began = time.time()
        try:
            with Client(self._run_file, f"{self.hosts[self.index]}:{HTTP_PORT + peer}") as client:
                value = read(client)
        except EvoringError as error:
            self._note(kind, began=began, value=None, error=str(error))
        else:
            self._note(kind, began=began, value=value)

    def _read_gauges(self) -> None:
        user, nice, system, idle, waiting, *interrupts = map(int, Path("/proc/stat").read_text().split()[1:8])
        memory_kb = {line.split()[0]: int(line.split()[1]) for line in Path("/proc/meminfo").read_text().splitlines()}
        used_gb = (memory_kb["MemTotal:"] - memory_kb["MemAvailable:"]) / 1e6
        self._note("gauges", busy=user + nice + system + sum(interrupts), idle=idle + waiting, used_gb=used_gb)

    def _note(self, kind: str, **fields: object) -> None:
        with (self.out / "notes.jsonl").open("a") as notes:
            notes.write(json.dumps({"kind": kind, "time": time.time(), **fields}) + "\n")


def _repeat(work: Callable[[], None], pause_s: float) -> None:
    def loop() -> None:
        while True:
            work()
            time.sleep(pause_s)

    threading.Thread(target=loop, daemon=True).start()
