"""What 100,000 leaders cost three real peers: `python -m studies.large_archive [pause] [listing] [backup]`.

Each has 8 evaluators, which sleep for 16 ms once the archive is full. Nearly every result is still a leader then.
It wants about six idle cores.
"""

import multiprocessing
import os
import signal
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

from evoring.client import Client
from evoring.launch.addresses import reserve
from evoring.launch.process import PeerCommand, spawn
from evoring.model.errors import EvoringError
from evoring.model.files import load_run

LEADERS, PEERS, PAUSE_S, AFTER_S, LISTERS = 100_000, 3, 6, 14, 20
ROW = struct.Struct("=dq")  # when an evaluation ended, and its peer's process
PROBLEM = f"""
import os, struct, time
from evoring import Result

class Flat:
    def random(self, rng):
        return {{"f": rng.random()}}

    def breed(self, parents, rng):
        return self.random(rng)

    def evaluate(self, structure, parents):
        log = os.open(os.environ["LOG"], os.O_WRONLY | os.O_APPEND)
        time.sleep(0.016 if os.fstat(log).st_size > {ROW.size * LEADERS} else 0.002)
        os.write(log, struct.pack("{ROW.format}", time.time(), int(os.environ.get("EVORING_PEER_PID", 0))))
        os.close(log)
        return Result(structure["f"], weights=bytes(200))
"""


def evoring(*words: object) -> str:
    return subprocess.check_output([sys.executable, "-m", "evoring", *map(str, words)], text=True)


class Ring:
    def __init__(self, folder: Path, search: Path, held: ExitStack) -> None:
        evoring("init", search, "--peers", PEERS, "--out", file := folder / "run.toml")
        listen, self.http = ([f"127.0.0.1:{reserve('127.0.0.1', 0, held)}" for _ in range(PEERS)] for _ in range(2))
        self.folder, self.run, self.at, self.processes = folder, load_run(file), [file, "--at", self.http[0]], []
        for id in range(PEERS):
            others, data = tuple(listen[:id] + listen[id + 1 :]), folder / f"peer-{id}"
            command = PeerCommand(file, id, data, listen[id], self.http[id], others, ("--evaluators", "8"))
            self.processes.append(held.enter_context(spawn(command, folder / f"peer-{id}.log")))
            held.callback(self.processes[-1].kill)
        evoring("start", *self.at, "--wait", 60)
        self.client = held.enter_context(Client(self.run, self.http[0]))


def memory_mb(ring: Ring) -> int:
    """The peak of the largest peer."""
    statuses = (Path(f"/proc/{each.pid}/status").read_text() for each in ring.processes)
    return max(int(each.partition("VmHWM:")[2].split()[0]) for each in statuses) // 1000


def reads(client: Client, seconds: float) -> str:
    took_s, ends = [], time.time() + seconds
    while (began := time.time()) < ends:
        with suppress(EvoringError):
            client.best()
        took_s.append(time.time() - began)
        time.sleep(0.02)
    took_s.sort()
    return "best p50, p90, p99: " + ", ".join(f"{1000 * took_s[int(len(took_s) * q)]:.0f}" for q in (0.5, 0.9, 0.99))


def pause(ring: Ring, log: Path) -> None:
    def rate(began: float, seconds: float) -> float:
        rows = ROW.iter_unpack((content := log.read_bytes())[: len(content) // ROW.size * ROW.size])
        return sum(began <= at < began + seconds and pid != paused.pid for at, pid in rows) / seconds

    began, paused, before_mb = time.time(), ring.processes[PEERS - 1], memory_mb(ring)
    paused.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_S)
    paused.send_signal(signal.SIGCONT)
    time.sleep(AFTER_S)
    usual, during, overall = rate(began - 8, 8), rate(began, PAUSE_S), rate(began, PAUSE_S + AFTER_S)
    print(
        f"The others made {usual:.0f} a second, {during / usual:.1%} of that in the pause, {overall / usual:.1%} in all"
    )
    print(f"Memory: {before_mb} MB before, and {memory_mb(ring)} at most")


def listing(ring: Ring, log: Path) -> None:
    def list_for_ever() -> None:
        os.nice(10)
        while True:
            with suppress(EvoringError), Client(ring.run, ring.http[0]) as client:
                for page in client.full_pages():
                    rows.value += len(page.candidates)
            time.sleep(0.05)

    context = multiprocessing.get_context("fork")
    rows, listers = context.Value("q"), [context.Process(target=list_for_ever) for _ in range(LISTERS)]
    for each in listers:
        each.start()
    time.sleep(2)
    print(f"Beside {LISTERS} listing clients, {reads(ring.client, 8)} ms. They got {rows.value // 10:,} rows a second")
    for each in listers:
        each.kill()


def backup(ring: Ring, log: Path) -> None:
    for which in ("first", "second"):
        began = time.time()
        said = evoring("backup", *ring.at, "--out", ring.folder / "backup")
        print(f"The {which} backup took {time.time() - began:.1f} s. {said.rpartition('. ')[2].strip()}")


def main(steps: list[Callable[[Ring, Path], None]]) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        (project := Path(scratch, "project")).mkdir()
        (log := Path(scratch, "log")).touch()
        os.environ["LOG"] = str(log)
        (project / "flat.py").write_text(PROBLEM)
        search = project / "search.toml"
        search.write_text(f'[problem]\nfactory = "flat:Flat"\n[archive]\nsize = {LEADERS}\ndisk_mb = 2000\n')
        with ExitStack() as held:
            ring, began = Ring(Path(scratch), search, held), time.time()
            while log.stat().st_size < ROW.size * LEADERS:
                time.sleep(0.5)
            print(f"Full after {time.time() - began:.0f} s", flush=True)
            print(f"In the next 16 s, {reads(ring.client, 16)} ms, with {memory_mb(ring)} MB", flush=True)
            print(f"In the calm, {reads(ring.client, 8)} ms", flush=True)
            for step in steps:
                step(ring, log)


if __name__ == "__main__":
    main([each for each in (pause, listing, backup) if each.__name__ in sys.argv or len(sys.argv) == 1])
