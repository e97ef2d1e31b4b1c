"""One machine: its launcher, its crashes, a client of its own peer, and samples of its cores, disk and network."""

import json
import math
import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import Any

from cyclopts import Parameter

from evoring import Client
from evoring.model.errors import EvoringError
from studies.answer.machines.burnt import LOG
from studies.fleet.cloud import signal_machine, sleep_until
from studies.speed import cores

PORT, HTTP_PORT = 7000, 8000
READS_PER_S = 2
STARTS_AFTER_S = 10.0  # at least
DOWN_S, EMPTY_SHARE = 60.0, 1 / 3
EVENTS = ("boot", "listening", "started", "restart", "done", "finished", "internal_error", "slow")


@Parameter(name="*")
@dataclass(frozen=True)
class Plan:
    hosts: str
    """With commas between them."""
    begin: float
    """When all launch."""
    for_s: float = 300.0
    """Then the crashed machines come back, and 10 s later the first one stops the run."""
    evaluators: int = 8
    churn: float = 0.03
    """The share of the machines that crash in a minute."""
    seed: int = 0


def play(project: Path, index: int, data: Path, logs: Path, /, *, plan: Plan) -> None:
    os.environ[LOG] = str(logs.absolute() / f"fitness-{index}.log")
    logs.mkdir(parents=True, exist_ok=True)
    machine = Machine(project / "run.toml", index, data, plan)
    with ThreadPoolExecutor() as threads, (logs / f"launcher-{index}.log").open("w") as output:
        sleep_until(plan.begin)
        jobs = [threads.submit(job) for job in (machine.read, machine.sample, machine.steer)]
        machine.live(output)
        for job in jobs:
            job.result()
    (logs / f"machine-{index}.json").write_text(json.dumps(machine.notes))


class Machine:
    def __init__(self, run_file: Path, index: int, data: Path, plan: Plan) -> None:
        self.notes: dict[str, Any] = {"evaluators": plan.evaluators, "lives": [], "reads": [], "samples": []}
        self.notes["events"] = []
        self._run_file, self._index, self._data, self._plan = run_file, index, data, plan
        self._hosts = plan.hosts.split(",")
        self._end, self._is_over = plan.begin + plan.for_s, False

    def live(self, output: Any) -> None:
        plan, rng = self._plan, Random(f"{self._plan.seed} {self._index}")
        words = ["launch", self._run_file, "--dir", self._data, "--host", self._hosts[self._index]]
        words += ["--machine", self._index, "--machines", len(self._hosts), "--evaluators", plan.evaluators]
        words += ["--exit-when-finished", *(f"--join={host}:{PORT}" for host in self._hosts[:4])]
        command = [sys.executable, "-m", "evoring", *map(str, words)]
        while not self._is_over:
            began, launcher = time.time(), subprocess.Popen(command, stdout=output, stderr=output)
            crash_at = max(began, plan.begin + STARTS_AFTER_S + 1) + (
                rng.expovariate(plan.churn / 60) if plan.churn else math.inf
            )
            is_last = crash_at > self._end or not self._index
            try:
                launcher.wait((self._end + 60 if is_last else crash_at) - time.time())
            except subprocess.TimeoutExpired:
                signal_machine(launcher, self._data, signal.SIGKILL)
            self.notes["lives"].append((began, time.time(), launcher.wait()))
            self._keep_events()
            self._is_over = is_last
            if not is_last:
                sleep_until(min(time.time() + 1 + rng.expovariate(1 / DOWN_S), self._end))
                if rng.random() < EMPTY_SHARE:
                    shutil.rmtree(self._data)

    def _keep_events(self) -> None:
        lines = [line for path in self._data.glob("peer-*/events.jsonl*") for line in path.read_text().split("\n")[:-1]]
        kept = self.notes["events"]
        kept += [event for event in map(json.loads, lines) if event["event"] in EVENTS and event not in kept]

    def _client(self, patience_s: float = 0.0) -> Client:
        return Client(self._run_file, f"{self._hosts[self._index]}:{HTTP_PORT}", patience_s=patience_s)

    def steer(self) -> None:
        if not self._index:
            with self._client(patience_s=60) as client:
                ticket = client.ticket(len(self._hosts))
                sleep_until(self._plan.begin + STARTS_AFTER_S)
                self.notes["started"] = time.time()
                client.start(len(self._hosts), ticket)
                sleep_until(self._end)
                self.notes["status"] = repr(client.status())
                sleep_until(self._end + 10)
                self.notes["stopped"] = time.time()
                client.stop()

    def read(self) -> None:
        rng = Random()
        with self._client() as client:
            while (began := time.time()) < self._end:
                try:
                    fitness: float | None = client.best().fitness
                except EvoringError:
                    fitness = None
                self.notes["reads"].append((round(began, 4), round(time.time(), 4), fitness))
                time.sleep(rng.uniform(0, 2 / READS_PER_S))

    def sample(self) -> None:
        while (began := time.time()) < self._end:
            before = _totals()
            used = cores.watch(began, began + cores.EVERY_S)
            used |= {name: total - before[name] for name, total in _totals().items()}
            self.notes["samples"].append((began, time.time(), used))


def _totals() -> dict[str, float]:
    """Their names end in units, unlike those of the cores' roles."""
    snmp = [line.split() for line in Path("/proc/net/netstat").read_text().splitlines() if line.startswith("IpExt")]
    disks = [row for row in map(str.split, Path("/proc/diskstats").read_text().splitlines()) if row[2][-1].isalpha()]
    return {
        "sent bytes": float(dict(zip(*snmp, strict=True))["OutOctets"]),
        "written bytes": 512.0 * sum(int(row[9]) for row in disks),
        "disk seconds": sum(int(row[12]) for row in disks) / 1000,
    }
