"""What the history costs. `python -m studies.history keep [PAIRS [SECONDS]]`, `gather` or `flood`.

`keep` runs rings of two peers, with the standard workload sleeping 50 ms, and compares the CPU time of a peer's process
with the history and its copies, and without. That comes out of the evaluator's core, so its share is points of goodput.
`gather` gives four peers a million rows, with the pitch problem's structures and metrics, and times the command.
`flood [ROWS_PER_S [CHILDREN]]` feeds one history orders of small structures, copies it to another, and times both.
"""

import asyncio
import dataclasses
import multiprocessing
import os
import random
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path

import msgspec

from evoring.client import Client
from evoring.host.history.folder import HISTORY
from evoring.host.history.log import HistoryLog
from evoring.host.process import PeerOptions, run_peer
from evoring.launch.addresses import reserve
from evoring.launch.creation import create_run
from evoring.model.candidate import Candidate, Origin, Result, structure_id
from evoring.model.files import write_run
from evoring.model.record import Record, seal
from evoring.model.search import ProblemSettings, Run, Search
from evoring.peer.orders import Evaluate, Evaluated
from evoring.peer.ports import History
from evoring.pitch import PitchProblem
from evoring.proving.workload import FACTORY

ROWS, PEERS = 1_000_000, 4
WARM_UP_S = 12


def serve(run: Run, options: PeerOptions, with_history: bool) -> None:
    run_peer(run, options, lambda ports: ports if with_history else dataclasses.replace(ports, history=History()))


def start(run: Run, folder: Path, held: ExitStack, keeps: bool = True) -> tuple[int, Client]:
    """The last peer's process id, and a client of it."""
    listen, http = ([f"127.0.0.1:{reserve('127.0.0.1', 0, held)}" for _ in range(run.peers)] for _ in range(2))
    for id in range(run.peers):
        options = PeerOptions(id=id, data=folder / f"peer-{id}", listen=listen[id], http=http[id], join=(*listen[:id],))
        process = multiprocessing.get_context("spawn").Process(target=serve, args=(run, options, keeps))
        process.start()
        held.callback(process.join)
        held.callback(process.terminate)
    client = held.enter_context(Client(run, http[-1], patience_s=60))
    client.start()
    return process.pid or 0, client


def workload(peers: int, cost: str) -> Run:
    options = {"cost_s": 0.05, "cost": cost}
    return create_run(Search(problem=ProblemSettings(factory=FACTORY, options=options)), peers, {})


def cpu_s(pid: int) -> float:
    return sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


def keep(folder: Path, pairs: int = 2, seconds: int = 30) -> None:
    run = workload(2, "slept")
    sides = [True, False] * pairs
    random.shuffle(sides)
    with ExitStack() as held:
        pids = [start(run, folder / str(n), held, keeps)[0] for n, keeps in enumerate(sides)]
        time.sleep(WARM_UP_S)
        before = list(map(cpu_s, pids))
        time.sleep(seconds)
        points = [100 * (cpu_s(pid) - used) / seconds for pid, used in zip(pids, before, strict=True)]
    on, off = ([each for each, keeps in zip(points, sides, strict=True) if keeps == side] for side in (True, False))
    error = ((statistics.variance(on) + statistics.variance(off)) / pairs) ** 0.5
    print(
        f"the peer takes {statistics.fmean(on):.3f}% of its core with the history, {statistics.fmean(off):.3f}% without"
    )
    print(f"the history costs {statistics.fmean(on) - statistics.fmean(off):.3f} +- {error:.3f} points")


def pitch_rows() -> tuple[list[bytes], dict[str, float | str | None]]:
    """More structures than fit into the compressor's window, bred from a few real results."""
    problem, rng, parents = PitchProblem(), random.Random(0), list[Candidate]()
    for index in range(24):
        chosen = rng.sample(parents, 2) if index >= 8 else []
        structure = problem.breed(chosen, rng) if chosen else problem.random(rng)
        result = problem.evaluate(structure, chosen)
        id = structure_id(structure).hex()
        parents.append(Candidate(id, structure, result.fitness, result.weights, dict(result.metrics)))
    return [msgspec.json.encode(problem.breed(rng.sample(parents, 2), rng)) for _ in range(2000)], parents[-1].metrics


async def fill(folder: Path, peer: int, structures: list[bytes], metrics: dict[str, float | str | None]) -> None:
    folder.mkdir()
    log, rng, members = HistoryLog(folder / HISTORY, 200e6), random.Random(peer), list[Record]()
    for number in range(1, ROWS // PEERS + 1):
        figures = {name: value if value == int(value or 0) else rng.random() for name, value in metrics.items()}
        id, structure, origin = (
            rng.randbytes(16),
            rng.choice(structures),
            Origin(peer, 1.8e9 + number * 0.8, "", f"{number % 4:032x}"),
        )
        record = seal(id, structure, (), Result(rng.random(), b"", figures), origin)
        job = Evaluate.one(number, id, structure, tuple(rng.choices(members, k=2) if members else ()), peer=peer)
        log.add(job, Evaluated(number, [record.fitness], [origin.time], [rng.random()], {0: {**figures}}, {}), number)
        members = [*members[-799:], record] if number % 4 == 0 else members
        if number % 50 == 0:  # small blocks, as at the pitch problem's pace
            await log.sizes()
    log.close()


def fill_one(*arguments: object) -> None:
    asyncio.run(fill(*arguments))  # type: ignore[arg-type]


def gather(folder: Path) -> None:
    run, rows, disks = workload(PEERS, "slept"), pitch_rows(), [folder / f"peer-{peer}" for peer in range(PEERS)]
    write_run(run, folder / "run.toml")
    with multiprocessing.get_context("spawn").Pool(PEERS) as pool:
        pool.starmap(fill_one, [(data, peer, *rows) for peer, data in enumerate(disks)])
    size = sum(path.stat().st_size for path in folder.glob(f"*/{HISTORY}/*"))
    print(f"{size / ROWS:.0f} bytes a row on disk, for structures of {statistics.fmean(map(len, rows[0])):.0f}")

    def timed(ring: str, *where: object) -> None:
        for out in (folder / "history.csv", folder / "history.parquet"):
            began = time.monotonic()
            command = [sys.executable, "-m", "evoring", "history", folder / "run.toml", "--out", out, *where]
            process = subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True)
            peak_mb, told = os.wait4(process.pid, 0)[2].ru_maxrss / 1024, process.communicate()[0]
            print(
                f"{ring} {out.suffix}: {time.monotonic() - began:.1f} s, {peak_mb:.0f} MB;{told.split(':')[1]}", end=""
            )
            out.unlink()

    with ExitStack() as held:
        timed("running", "--at", start(run, folder, held)[1].address)
    timed("stopped", "--data", *disks)


async def flood(folder: Path, rows_per_s: int = 100_000, children: int = 50, seconds: int = 8) -> None:
    """A quarter of the children become parents. The threads' time includes that of the system calls."""
    rng, logs = random.Random(0), [HistoryLog(folder / name, 400e6) for name in ("own", "copy")]
    structures = [msgspec.json.encode({"x": [rng.uniform(-5, 5) for _ in range(5)]}) for _ in range(50_000)]
    members, sent, on_the_loop_s, began = list[Record](), dict[str, int](), 0.0, time.monotonic()
    for number in range(1, (rows := rows_per_s * seconds) + 1, children):
        ids, now = [rng.randbytes(16) for _ in range(children)], time.time()
        origin = Origin(0, now, "", f"{number % 7:032x}")
        members = members[-400:] + [seal(id, b"{}", (), Result(0.0), origin) for id in ids[::4]]
        parents = [(rng.choice(members), rng.choice(members)) for _ in ids]
        order = Evaluate(0, ids, rng.choices(structures, k=children), parents, ())
        fitness, costs = [rng.random() for _ in ids], [rng.uniform(2e-5, 4e-5) for _ in ids]
        output = Evaluated(0, fitness, [now] * children, costs, {}, {})
        before = time.thread_time()
        logs[0].add(order, output, number, 1, number)
        on_the_loop_s += time.thread_time() - before
        await asyncio.sleep(began + number / rows_per_s - time.monotonic())
        if (number + children) % rows_per_s <= children:
            for name, size in (await logs[0].sizes()).items():
                if size > (held := sent.get(name, 0)):
                    sent[name] = await logs[1].keep(name, held, (await logs[0].find(name, held))[name])
    assert sum(sent.values()) == rows
    threads = [each for each in threading.enumerate() if each.name == "history"]
    own_s, copy_s = (time.clock_gettime(time.pthread_getcpuclockid(each.ident or 0)) for each in threads)
    size = sum(path.stat().st_size for path in (folder / "own").iterdir())
    print(f"{rows / (time.monotonic() - began):,.0f} rows a second, of {size / rows:.0f} bytes on disk")
    for where, used_s in (("on the loop", on_the_loop_s), ("off it", own_s), ("at the holder", copy_s)):
        print(f"{1e6 * used_s / rows:.2f} us a row {where}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        if sys.argv[1] == "flood":
            asyncio.run(flood(Path(scratch), *map(int, sys.argv[2:])))
        else:
            keep(Path(scratch), *map(int, sys.argv[2:])) if sys.argv[1] == "keep" else gather(Path(scratch))
