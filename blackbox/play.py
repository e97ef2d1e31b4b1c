"""Plays one scenario in this process, and writes its record. `python -m blackbox` starts one of these for each."""

import asyncio
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from contextlib import suppress
from pathlib import Path

import aiohttp
import msgspec

from blackbox.clients import Clients
from blackbox.peers import Peers
from blackbox.record import Record, Setup
from blackbox.ring import Abandoned, Ring
from blackbox.scenarios import SCENARIOS

HERE = Path(__file__).parent
LONGEST_S = 330


def search_file(setup: Setup, origin: float) -> str:
    return f"""
[problem]
outputs = ["planted"]
factory = "fitness:Rising"
direction = "{"maximize" if setup.sign > 0 else "minimize"}"
{"noisy = true" * setup.noisy}
[problem.options]
origin = {origin}
cost_s = {setup.cost_s}
weight_bytes = {setup.weight_bytes}
padding = {setup.padding}
ties = {str(setup.ties).lower()}
sign = {setup.sign}
rise_per_s = {setup.rise_per_s}
[islands]
count = 4
population = {setup.population}
[archive]
size = {setup.size}
copies = {setup.copies}
disk_mb = {setup.disk_mb}
{f"[history]{os.linesep}disk_mb = {setup.history_mb}" if setup.history_mb else ""}
[stop]
{setup.stop}
"""


def prepare(evoring: str, folder: Path, record: Record) -> str:
    """Writes the run's files, and returns the clients' token."""
    setup = record.setup
    shutil.copy(HERE / "fitness.py", folder)
    (folder / "search.toml").write_text(search_file(setup, record.start))
    count = ["--peers", str(setup.peers)] if setup.numbered else []
    said = subprocess.check_output([evoring, "init", "search.toml", *count, "--out", "run.toml"], cwd=folder, text=True)
    if warning := re.search(r"Only the best (\d+) or so", said):
        record.leaders_that_fit = int(warning[1])
    if setup.stalling_disks:
        subprocess.run(["cc", "-shared", "-fPIC", "-o", folder / "stall.so", HERE / "stall.c"], check=True)
    if os.environ.get("BLACKBOX_ISOLATED"):
        subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
    return str(tomllib.loads((folder / "run.toml").read_text())["api_token"])


async def play(name: str, evoring: str, folder: Path, cores: list[int]) -> None:
    scenario = SCENARIOS[name]
    record = Record(name, scenario.setup, time.time())
    peers = Peers(evoring, folder, record, cores)
    headers = {"Authorization": f"Bearer {prepare(peers.evoring, folder, record)}"}
    async with aiohttp.ClientSession(headers=headers, connector=aiohttp.TCPConnector(limit=0)) as session:
        ring = Ring(peers, Clients(session, peers, record))
        try:
            with suppress(Abandoned):
                await asyncio.wait_for(scenario.play(ring), LONGEST_S + scenario.setup.lasts_s)
        finally:
            record.end, record.load = time.time(), os.getloadavg()[0] / (os.cpu_count() or 1)
            for task in ring.tasks:
                task.cancel()
            await peers.end(peers.live(), signal.SIGKILL)
            peers.collect_logs()
            (folder / "unfinished.json").write_bytes(msgspec.json.encode(record))  # evidence, if the harness has failed
    if ring.errors:
        raise ring.errors[0]
    (folder / "unfinished.json").rename(folder / "record.json")


if __name__ == "__main__":
    asyncio.run(play(sys.argv[1], sys.argv[2], Path(sys.argv[3]), [int(core) for core in sys.argv[4:]]))
