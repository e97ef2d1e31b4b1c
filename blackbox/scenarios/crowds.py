"""Crowds of readers at one peer, over TLS. Only their statuses are kept; the usual clients watch for wrong answers."""

import asyncio
import ssl
import time
import tomllib
from collections import Counter
from contextlib import suppress

import aiohttp

from blackbox.ring import Ring
from blackbox.scenarios.registry import scenario

CROWD_S, STEP_S, PATIENCE_S = 20, 5, 8
LEAST_PER_S = 100  # what the standard scenario asks of a whole ring
CONNECTIONS = 400  # docs/reference.md


async def crowd(ring: Ring, slot: int, readers: int) -> list[tuple[float, int]]:
    """Each reader asks again as soon as it has an answer. Returns when each request ended, and its status or 0."""
    run = tomllib.loads((ring.peers.folder / "run.toml").read_text())
    trust = ssl.create_default_context(cadata=run["certificate"])
    url, start = f"https://{ring.peers.http(slot)}/v1/", time.time()
    answers: list[tuple[float, int]] = []

    async def read(session: aiohttp.ClientSession) -> None:
        while time.time() < start + CROWD_S:
            draw, status = ring.clients.random, 0
            path = "best" if draw.random() < 0.5 else f"candidates/{draw.choice(submitted)}"
            with suppress(aiohttp.ClientError, TimeoutError):
                async with session.get(url + path, server_hostname="peer.evoring.invalid") as response:
                    await response.read()
                    status = response.status
            answers.append((time.time() - start, status))

    submitted = [call.body["id"] for call in ring.record.answers("submit")]
    async with aiohttp.ClientSession(
        headers=ring.clients.session.headers,
        connector=aiohttp.TCPConnector(limit=0, ssl=trust),
        timeout=aiohttp.ClientTimeout(total=PATIENCE_S),
    ) as session:
        await asyncio.gather(*(read(session) for _ in range(readers)))
    return answers


@scenario(peers=5, evaluators=4, cost_s=0.4)
async def crowd_at_one_peer(ring: Ring) -> None:
    """First within its limit of connections, and then far beyond."""
    await ring.begin(12)
    for slot, readers in ((0, CONNECTIONS // 2), (1, CONNECTIONS * 3)):
        with ring.fault("overload", [slot]) as fault:
            answers = await crowd(ring, slot, readers)
        statuses = Counter(status for _, status in answers)
        said = f"{readers} readers got {dict(statuses)}"
        allowed = {200, 429, 503} if readers < CONNECTIONS else {200, 429, 503, 0}
        others = [(round(ended, 1), status) for ended, status in answers if status not in allowed and ended > STEP_S]
        ring.expect("progress", f"once connected, a crowd gets answers or refusals: {others[:3]}; {said}", not others)
        answered = Counter(int(ended // STEP_S) for ended, status in answers if status == 200)
        rates = [answered[step] // STEP_S for step in range(1, CROWD_S // STEP_S)]
        ring.expect("progress", f"it keeps getting {LEAST_PER_S} a second: {rates}; {said}", min(rates) >= LEAST_PER_S)
        ring.peers.collect_logs()
        made = sum(fault.start < each.end < fault.end for each in ring.peers.current[slot].evaluations)
        most = (fault.end - fault.start) / ring.record.setup.cost_s * ring.record.setup.evaluators
        ring.expect("progress", f"the crowded peer evaluates: {made} of {most:.0f}", made > most / 2)
        accused = [event for _, event in ring.record.logged("peer_down") if event["time"] > fault.start]
        ring.expect("progress", f"nobody is accused: {accused[:1]}", not accused)
        await asyncio.sleep(5)
    await ring.finish(30)
