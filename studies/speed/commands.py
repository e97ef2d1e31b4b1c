"""Times the commands that read a run, and submits, and checks their answers.

    python studies/speed/commands.py EVALUATIONS ENTRIES WEIGHTS_BYTES [SLEPT_MS]

It uses only what users have, so the Python of any release can run it. Three peers search a trivial function.
"""

import csv
import hashlib
import json
import os
import re
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from evoring import Client

PROBLEM = """
import hashlib, time
from evoring import Result

class Problem:
    def __init__(self, size, cost_s): self.size, self.cost_s = size, cost_s
    def random(self, rng): return [rng.uniform(-5, 5) for _ in range(5)]
    def breed(self, parents, rng): return [x + rng.gauss(0, 0.3) for x in parents[0].structure]
    def evaluate(self, xs, parents):
        if self.cost_s: time.sleep(self.cost_s)
        weights = hashlib.sha256(repr(xs).encode()).digest() * (self.size // 32)
        return Result(-sum(x * x for x in xs), weights, {"first": xs[0]})
"""
SEARCH = """
problem = {{factory = "quick:Problem", options = {{size = {size}, cost_s = {cost_s}}}}}
islands = {{count = 1, population = 50}}
archive = {{size = {entries}, disk_mb = 2000}}
"""
SUBMITS, TOP = 200, 10


def fitness(xs: list[float]) -> float:
    return -sum(x * x for x in xs)


def timed(what: str, *arguments: object) -> Any:
    command = [sys.executable, "-m", "evoring", *map(str, arguments), "--json"]
    began, before = time.monotonic(), resource.getrusage(resource.RUSAGE_CHILDREN)
    answer = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - sum(before[:2])
    size = f", {answer['added_bytes'] / 1e6:.0f} MB" if "added_bytes" in answer else ""
    print(f"{what}: {time.monotonic() - began:.2f} s, {cpu_s:.2f} s of its own CPU{size}", flush=True)
    return answer


def submit(client: Client, at_once: int) -> None:
    structures = [[at_once + 0.5, n + 0.5] for n in range(SUBMITS)]
    began = time.monotonic()
    with ThreadPoolExecutor(at_once) as threads:
        assert [each.fitness for each in threads.map(client.submit, structures)] == list(map(fitness, structures))
    print(f"submits, {at_once} at once: {SUBMITS / (time.monotonic() - began):.0f} a second", flush=True)


def read(state: str, ring: Path, evaluations: int, size: int) -> None:
    (out := ring.with_name("out")).mkdir()
    assert not timed(f"{state}, history", "history", "--dir", ring, "--out", out / "history.csv")["missing"]
    with (out / "history.csv").open() as file:
        rows = [row for row in csv.DictReader(file) if row["purpose"] != "check"]
    assert len(rows) == len({(row["peer"], row["number"]) for row in rows}) == evaluations
    lineages = {row["id"]: row["lineage"] for row in rows}
    for row in rows:
        xs, parents = json.loads(row["structure"]), row["parents"].split()
        assert (float(row["fitness"]), json.loads(row["metrics"])) == (fitness(xs), {"first": xs[0]})
        assert row["lineage"] == (lineages[parents[0]] if parents else row["id"])
    best = sorted({row["id"]: row for row in rows}.values(), key=lambda row: -float(row["fitness"]))[:TOP]

    def export(what: str, source: Path, to: Path) -> None:
        listed = timed(what, "export", "--dir", source, "--out", to, "--top", TOP)["candidates"]
        assert [each["id"] for each in listed] == [row["id"] for row in best]
        digests = [hashlib.sha256(repr(json.loads(row["structure"])).encode()).digest() for row in best]
        assert {path.read_bytes() for path in to.rglob("weights.bin")} == {each * (size // 32) for each in digests}

    export(f"{state}, export", ring, out / "export")
    if not subprocess.run([sys.executable, "-m", "evoring", "backup", "--help"], capture_output=True).returncode:
        added = timed(f"{state}, backup", "backup", "--dir", ring, "--out", out / "backup")["added_bytes"]
        timed(f"{state}, backup again", "backup", "--dir", ring, "--out", out / "backup")
        export("export of that", out / "backup", out / "second")
        began, chunk = time.monotonic(), os.urandom(1_000_000)
        with (out / "plain").open("wb", buffering=0) as plain:
            for _ in range(added // len(chunk)):
                plain.write(chunk)
            os.fsync(plain.fileno())
        print(f"writing and syncing as much: {time.monotonic() - began:.2f} s")
    shutil.rmtree(out)


def wait_for(condition: Callable[[], object]) -> None:
    while not condition():
        time.sleep(0.3)


def main(folder: Path, evaluations: int, entries: int, size: int, slept_ms: int = 0) -> None:
    (project := folder / "project").mkdir()
    (project / "quick.py").write_text(PROBLEM)
    (project / "search.toml").write_text(SEARCH.format(size=size, entries=entries, cost_s=slept_ms / 1000))
    command = ["run", project / "search.toml", "--dir", ring := folder / "ring", "--peers", 3, "--keep-serving"]
    with subprocess.Popen([sys.executable, "-m", "evoring", *map(str, command)], stdout=subprocess.DEVNULL) as run:
        try:
            status = [sys.executable, "-m", "evoring", "status", "--dir", str(ring)]
            wait_for(lambda: run.poll() is not None or not subprocess.run(status, capture_output=True).returncode)
            with Client(
                ring / "run.toml", re.findall(r"127\.0\.0\.1:\d+", next(ring.rglob("targets/*.json")).read_text())
            ) as client:
                wait_for(lambda: client.status().evaluations >= evaluations)
                for at_once in (1, 16):
                    submit(client, at_once)
                client.stop()
                wait_for(lambda: client.status().state == "finished")
                print(f"{(evaluations := client.status().evaluations):,} evaluations")
            read("running", ring, evaluations, size)
        finally:
            run.terminate()
    read("stopped", ring, evaluations, size)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch), *map(int, sys.argv[1:]))
