"""Sends one peer of a local ring more and more reads over TLS, from clients that do not wait for each other.

    python -m studies.speed.hot_peer 500 2100 6000 [--peers 4] [--evaluators 8] [--only best]

The evaluations are slept. A client that finds no idle connection opens one, as most libraries do.
"""

import asyncio
import contextlib
import itertools
import random
import ssl
import subprocess
import sys
import tempfile
import time
from collections import Counter
from multiprocessing import Pipe, get_context
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

import cyclopts
import msgspec
import uvloop
from msgspec.structs import replace

from evoring.model.files import load_toml
from evoring.model.search import Run
from evoring.proving import history
from evoring.proving.drill import procfs
from evoring.proving.scenario import as_toml
from evoring.web.access import PEER_NAME
from studies.speed.scenarios import named

TIMEOUT_S = 10.0
SHARES = {"best": 0.5, "get": 0.4, "top": 0.1}


class Reader:
    """Lighter than a library's client, so that one process can overload a peer."""

    def __init__(self, run: Run, address: str) -> None:
        self._host, _, self._port = address.rpartition(":")
        self._head = f" HTTP/1.1\r\nHost: peer\r\nAuthorization: Bearer {run.api_token}\r\n\r\n"
        self._tls = ssl.create_default_context(cadata=run.certificate)
        self._idle: list[tuple[asyncio.StreamReader, asyncio.StreamWriter]] = []

    async def get(self, path: str) -> tuple[str, bytes]:
        reader, writer = self._idle.pop() if self._idle else await self._connect()
        with contextlib.ExitStack() as closing:
            closing.callback(writer.transport.abort)
            writer.write(f"GET {path}{self._head}".encode())
            head = await reader.readuntil(b"\r\n\r\n")
            body = await reader.readexactly(int(head.partition(b"Content-Length: ")[2].partition(b"\r")[0]))
            if b"Connection: close" not in head:
                closing.pop_all()
                self._idle.append((reader, writer))
        return head[9:12].decode(), body

    async def _connect(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        return await asyncio.open_connection(self._host, int(self._port), ssl=self._tls, server_hostname=PEER_NAME)


class Read(NamedTuple):
    operation: str
    outcome: str
    wait_s: float


async def load(reader: Reader, ids: list[str], per_second: float, ends: float, only: str) -> list[Read]:
    zipf, done = list(itertools.accumulate(1 / rank for rank in range(1, len(ids) + 1))), []

    async def read(operation: str, began: float) -> None:
        path = f"candidates/{random.choices(ids, cum_weights=zipf)[0]}" if operation == "get" else operation
        try:
            async with asyncio.timeout(TIMEOUT_S):
                outcome, _ = await reader.get(f"/v1/{path}")
        except (OSError, EOFError) as error:
            outcome = "timed out" if isinstance(error, TimeoutError) else "closed"
        done.append(Read(operation, outcome, time.monotonic() - began))

    async with asyncio.TaskGroup() as reads:
        due = time.monotonic()
        while (due := due + random.expovariate(per_second)) < ends:
            await asyncio.sleep(due - time.monotonic())
            reads.create_task(read(only or random.choices([*SHARES], [*SHARES.values()])[0], time.monotonic()))
    return done


def client(run: Run, address: str, only: str, orders: Connection) -> None:
    """Keeps its connections from one order to the next."""
    random.seed()
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        reader = Reader(run, address)
        ids = [each["id"] for each in msgspec.json.decode(runner.run(reader.get("/v1/top?k=1000"))[1])["candidates"]]
        while True:
            per_second, ends = orders.recv()
            orders.send(runner.run(load(reader, ids, per_second, ends, only)))


def measure(clients: list[Connection], pids: list[int], rate: int, for_s: float) -> None:
    before = [procfs.cpu_s([pid]) for pid in pids]
    for each in clients:
        each.send((rate / len(clients), time.monotonic() + for_s))
    reads = [read for each in clients for read in each.recv()]
    used = [1e6 * (procfs.cpu_s([pid]) - then) / len(reads) for pid, then in zip(pids, before, strict=True)]
    outcomes = ", ".join(
        f"{name}: {count / len(reads):.1%}" for name, count in Counter(r.outcome for r in reads).items()
    )
    print(f"{rate}/s  {outcomes}; slowest end {max(read.wait_s for read in reads):.1f} s")
    print(f"  CPU a read: {used[0]:.0f} µs there, {sum(used[1:]):.0f} elsewhere; median, p99 in ms:", end="")
    for name in SHARES:
        if waits := sorted(1000 * read.wait_s for read in reads if read[:2] == (name, "200")):
            print(f" {name} {waits[len(waits) // 2]:.1f}, {waits[len(waits) * 99 // 100]:.0f};", end="")
    print(flush=True)


def main(
    *rates: int, peers: int = 4, evaluators: int = 8, clients: int = 8, for_s: float = 5.0, only: str = ""
) -> None:
    scenario = named("kestrel-wide+calm+quiet+light:3600", 8 * peers)
    scenario = replace(scenario, ring=replace(scenario.ring, evaluators=evaluators), warm_up=0.0)
    with tempfile.TemporaryDirectory() as temporary:
        (file := (folder := Path(temporary)) / "scenario.toml").write_text(as_toml(scenario))
        command = [sys.executable, "-m", "evoring", "drill", str(file), f"--dir={folder}", f"--logs={folder}"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as drill:
            try:
                assert drill.stderr is not None
                next(line for line in drill.stderr if "clients" in line)
                time.sleep(6)
                events = history.load(folder / "machine-0" / "raw").all(history.Event)
                listening = sorted((each for each in events if each.event == "listening"), key=lambda e: -e.peer)
                run, address = load_toml(next(folder.rglob("run.toml")), Run), listening[0].fields["clients"]
                pipes = [Pipe() for _ in range(clients)]
                for _, orders in pipes:
                    get_context("fork").Process(target=client, args=(run, address, only, orders), daemon=True).start()
                time.sleep(1)
                print(f"process {listening[0].pid} is read", flush=True)
                for rate in rates:
                    measure([ours for ours, _ in pipes], [each.pid for each in listening], rate, for_s)
            finally:
                drill.terminate()
                drill.communicate()


if __name__ == "__main__":
    cyclopts.run(main)
