"""Compares the estimates of disk and memory with a real ring, which is crashed, cut off and restarted on the way.

    python -m studies.footprint NEW_FOLDER --weights 25000 --population 800 --seconds 120

Evaluations sleep, and fitness improves for ever, so the archive fills. Memory is the proportional share (PSS) of a
peer with its evaluator.
"""

import os
import random
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import cyclopts

from evoring.host.footprint import disk_need, memory_need, spell_bytes
from evoring.launch.folder import RingFolder
from evoring.proving.drill import procfs

PROBLEM = """\
import os, time
from evoring import Result

class Rising:
    def random(self, rng):
        return rng.random()

    def breed(self, parents, rng):
        return parents[0].structure + rng.gauss(0, 1)

    def evaluate(self, x, parents):
        time.sleep({sleep_s})
        return Result(x, os.urandom({weights}))
"""


def main(
    folder: Path, *, weights: int, population: int, peers: int = 10, seconds: int = 120, sleep_s: float = 0.03
) -> None:
    folder.mkdir()
    (folder / "rising.py").write_text(PROBLEM.format(weights=weights, sleep_s=sleep_s))
    search = folder / "search.toml"
    search.write_text(f'[problem]\nfactory = "rising:Rising"\n[islands]\ncount = 1\npopulation = {population}\n')
    ring = RingFolder(folder / "ring")
    command = [sys.executable, "-m", "evoring", "run", str(search), "--peers", str(peers), "--dir", str(ring.path)]
    disk, memory = [0] * peers, [0] * peers
    with (folder / "output").open("wb") as output, subprocess.Popen(command, stdout=output, stderr=output) as launcher:
        try:
            for second in range(seconds):
                time.sleep(1)
                pids = {int(peer): where.pid for peer, where in ring.all_whereabouts().items() if where.pid}
                family = procfs.Family()
                for peer, pid in pids.items():
                    memory[peer] = max(memory[peer], procfs.memory_bytes(family.of(pid))[0])
                    disk[peer] = max(disk[peer], _bytes_in(ring.data(peer)))
                _disturb(second - seconds // 2, pids)
        finally:
            launcher.terminate()
    run = ring.load_run()
    for what, need, peaks in (("disk", disk_need(run, 1), disk), ("memory", memory_need(run, 1), memory)):
        print(f"{what}: estimated {need}, and {spell_bytes(need.outbox)} more in a long partition")
        print(f"  the peers' peaks were {spell_bytes(min(peaks))} to {spell_bytes(max(peaks))}")


def _disturb(second: int, pids: dict[int, int]) -> None:
    """Most peers stand still for 20 s, so that the rest fill their outboxes and stand in. Then peers crash."""
    signals = {0: signal.SIGSTOP, 20: signal.SIGCONT}
    with suppress(ProcessLookupError):
        if second in signals:
            for peer in pids.keys() - {0, 1}:
                os.kill(pids[peer], signals[second])
        elif second > 25 and second % 5 == 0:
            os.kill(random.choice(list(pids.values())), signal.SIGKILL)


def _bytes_in(folder: Path) -> int:
    with suppress(FileNotFoundError):
        return sum(512 * path.stat().st_blocks for path in folder.rglob("*"))
    return 0


if __name__ == "__main__":
    cyclopts.run(main)
