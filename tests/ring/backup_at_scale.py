"""Backs up a ring of real peers, destroys it and restores it. It takes minutes, so it is run by hand:

    python -m tests.ring.backup_at_scale [PEERS [WEIGHT_BYTES]]

Evaluations sleep. It times a first backup and a second one of the calm ring, with the CPU time that they cost the
peers, beside a plain synced write of as many bytes. It then takes new backups while a peer is killed every 2 s, one in
four with its disk, and clients submit. The last is restored on 5 peers, which must have every entry that had been
acknowledged and a top no worse than the old one.
"""

import hashlib
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

from evoring.client import Client
from evoring.model.errors import EvoringError
from tests.ring.harness import Launchers, Ring, argv, ask, evoring, until

PROBLEM = """
import hashlib, time
from evoring import Result

class Sleeper:
    def random(self, rng):
        return {"f": rng.random()}

    def breed(self, parents, rng):
        return {"f": parents[0].structure["f"] + rng.gauss(-0.5, 0.3)}

    def evaluate(self, structure, parents):
        time.sleep(0.8 if parents else 0.02)
        return Result(structure["f"], hashlib.shake_128(repr(structure["f"]).encode()).digest(%d))
"""
SEARCH = '[problem]\nfactory = "sleeper:Sleeper"\n[islands]\ncount = 4\npopulation = %d\nfounders = %d\n'


def peers_cpu_s(ring):
    stats = (Path(f"/proc/{each.pid}/stat").read_text().rpartition(")")[2].split() for each in ring.processes.values())
    return sum(int(each[11]) + int(each[12]) for each in stats) / os.sysconf("SC_CLK_TCK")


def time_a_backup(ring, out):
    before = peers_cpu_s(ring)
    time.sleep(5)
    idle, before, began = (peers_cpu_s(ring) - before) / 5, peers_cpu_s(ring), time.monotonic()
    told = ask("backup", *ring.at, "--out", out)
    took_s, size = time.monotonic() - began, told["added_bytes"]
    cost_s = (peers_cpu_s(ring) - before - idle * took_s) / len(ring.processes)
    block, began = os.urandom(1_000_000), time.monotonic()
    with tempfile.TemporaryFile(dir=out.parent) as file:
        file.writelines([block] * (size // len(block)))
        file.flush()
        os.fsync(file.fileno())
        plain_s = time.monotonic() - began
    print(f"{told['results']} results, {size / 1e6:.0f} MB in {took_s:.2f} s; a plain write takes {plain_s:.2f} s")
    print(f"  it cost each peer {1000 * cost_s:.0f} ms of CPU", flush=True)


def churn(ring, ending):
    rng, down = random.Random(1), []
    while not ending.wait(2):
        ring.kill(victim := rng.choice([peer for peer in ring.ids if peer not in down]))
        if rng.random() < 0.25:
            shutil.rmtree(ring.data(victim), ignore_errors=True)
        down.append(victim)
        if len(down) > 2:
            ring.boot(down.pop(0))


def submit(ring, ending, acknowledged):
    rng = random.Random(2)
    while not ending.wait(0.02):
        with suppress(EvoringError):
            id = ring.anyone.submit({"f": (fitness := -100 - rng.random())}).id
            acknowledged[id] = fitness


def back_up_under_churn(ring, folder):
    ending, acknowledged = threading.Event(), {}
    with ThreadPoolExecutor() as threads:
        work = threads.submit(churn, ring, ending), threads.submit(submit, ring, ending, acknowledged)
        try:
            for number in range(4):
                time.sleep(8)
                shutil.rmtree(out := folder / "churned", ignore_errors=True)
                due, top, began = dict(acknowledged), ring.anyone.top(1000).candidates, time.monotonic()
                code = subprocess.run(argv("backup", *ring.at, "--out", out)).returncode
                print(f"backup {number} under churn: exit status {code} after {time.monotonic() - began:.1f} s")
        finally:
            ending.set()
        for each in work:
            each.result()
    return out, due, top


def check(client, due, top, weight_bytes):
    now = until(lambda: (found := client.top(1000)).exact_to == 1000 and found.candidates, "an exact top")
    for id, fitness in (due | {each.id: each.fitness for each in now}).items():
        assert client.weights(id) == hashlib.shake_128(repr(fitness).encode()).digest(weight_bytes)
    assert all(client.get(id).archived for id in due)
    assert {each.id for each in top if each.fitness >= now[-1].fitness} <= {each.id for each in now}
    assert all(new.fitness >= old.fitness for new, old in zip(now, top, strict=True))
    print(f"all {len(due)} acknowledged entries and the top {len(now)} are there; {client.status().evaluations} made")


def main(peers=24, weight_bytes=25_000):
    with tempfile.TemporaryDirectory() as scratch:
        folder, population = Path(scratch), min(200, 20_000_000 // weight_bytes)
        (project := folder / "project").mkdir()
        (project / "sleeper.py").write_text(PROBLEM % weight_bytes)
        (project / "search.toml").write_text(SEARCH % (population, population))
        with closing(Ring(folder, project / "search.toml", peers)) as ring:
            ring.start()
            until(lambda: all(ring.evaluations(peer) >= 3.5 * population for peer in ring.ids), "full islands", 300)
            time.sleep(15)
            for _ in range(2):
                time_a_backup(ring, folder / "calm")
            shutil.rmtree(folder / "calm")
            backup, due, top = back_up_under_churn(ring, folder)
        for peer in ring.ids:
            shutil.rmtree(ring.data(peer), ignore_errors=True)
        began = time.monotonic()
        print(evoring("restore", backup, "--dir", folder / "restored").stdout)
        with closing(Launchers(folder)) as launch:
            restored = launch("run", "--peers", 5, dir=folder / "restored")
            until(lambda: restored.ask(0, Client.best), "the restore", 600)
            print(f"restored on 5 peers in {time.monotonic() - began:.0f} s")
            restored.ask(0, lambda client: check(client, due, top, weight_bytes))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
