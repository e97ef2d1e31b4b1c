"""`evoring fork`. The new run is another ring, with a record of its own that only this scenario judges."""

import shutil
import signal
import subprocess
import time
import tomllib
from asyncio import sleep
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any

import aiohttp

from blackbox.checks.archive import acknowledgements, digest_of
from blackbox.clients import Clients
from blackbox.peers import Peers
from blackbox.record import Record
from blackbox.ring import Ring
from blackbox.scenarios.demands import leaders_stay, read_top
from blackbox.scenarios.registry import scenario

IMPORT_S = 60


def _has_imported(status: dict[str, Any]) -> bool:
    kinds = {each["kind"] for each in status["obstacles"]}
    return status["state"] == "running" and not kinds & {"importing", "not_imported"}


@asynccontextmanager
async def fork_of(old: Ring) -> AsyncIterator[Ring]:
    folder, evoring = old.peers.folder / "fork", old.peers.evoring
    folder.mkdir()
    shutil.copy(old.peers.folder / "fitness.py", folder)
    subprocess.run([evoring, "fork", "run.toml", "--out", folder / "run.toml"], cwd=old.peers.folder, check=True)
    token = tomllib.loads((folder / "run.toml").read_text())["api_token"]
    record = Record(old.record.scenario, old.record.setup, time.time(), expectations=old.record.expectations)
    peers = Peers(evoring, folder, record, [])
    async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {token}"}) as session:
        ring = Ring(peers, Clients(session, peers, record))
        try:
            yield ring
        finally:
            for task in ring.tasks:
                task.cancel()
            await peers.end(peers.live(), signal.SIGKILL)
            old.errors += ring.errors


@scenario(peers=6, rise_per_s=-0.2, weight_bytes=25_000, submits_per_s=10)
async def fork_through_a_power_cut(old: Ring) -> None:
    """The old run is killed and one of its folders is gone. The new one loses power as it begins to import.

    It is stopped while it still owes that folder, which is then given up as the manual says.
    """
    await old.begin(25)
    before, gone = await read_top(old), list(await old.ids([0]))
    await sleep(3)
    old.stop_clients()
    await old.kill(old.all)
    old.record.end = time.time()
    old.peers.collect_logs()
    async with fork_of(old) as new:

        def launch() -> None:
            new.launch([0])
            for slot in old.all[1:]:
                new.launch([slot], "own", "--from", str(old.peers.data(slot)))

        launch()
        await new.order("progress", "start", wait_s=60)
        await new.kill(new.all)
        launch()
        await sleep(20)
        await new.order("P5", "stop")
        await new.finished()
        for slot in new.all:
            exact_to = (await read_top(new, slot))["exact_to"]
            new.expect("P8", f"slot {slot} calls no rank exact while a folder is owed, but {exact_to}", not exact_to)
        await new.order("P5", "continue")
        await new.order("members", "configure", f"fork.without={gone}")
        await new.everywhere("progress", "the import ends", IMPORT_S, _has_imported)
        await new.finish(0)
        await leaders_stay(new, before, is_exact=True)
        listed = {candidate for candidate, _ in new.record.exported}
        absent = set(acknowledgements(old.record)) - listed
        new.expect("P1", f"the fork has what the old run acknowledged; it lacks {len(absent)}", not absent)
        for call in old.record.answers("submit"):
            name = call.request["structure"]["name"]
            answer = await new.clients.insist("weights", id=call.body["id"], name=name)
            new.expect("P1", f"the fork has the weights of {name}", answer.body == digest_of(name, old.record))
