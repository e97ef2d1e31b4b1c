"""What the clients read once the run has finished."""

import asyncio
import csv
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path

from blackbox.clients import Clients

READERS = 6
COPIES_SAMPLE = 30
WEIGHTS_SAMPLE = 300  # beside the leaders and the submits; the listing covers the rest


async def audit(clients: Clients) -> None:
    record, live = clients.record, clients.peers.live()
    clients.is_audit = True
    tops = [await clients.insist("top", slot, k=record.setup.size) for slot in live[:8]]
    listed, query = [], "full=true"
    while (page := await clients.insist("page", live[0], query=query)).status == 200:
        listed += [each["id"] for each in page.body["candidates"]]
        if page.body["next"] is None:
            break
        query = f"full=true&after={page.body['next']}"
    clients.random.shuffle(listed)
    leaders = [each["id"] for top in tops if top.status == 200 for each in top.body["candidates"]]
    submits = [call.body["id"] for call in record.answers("submit")]
    await _for_each({*leaders, *submits, *listed[:WEIGHTS_SAMPLE]}, clients.fetch)

    async def look_on_every_disk(candidate: str) -> None:
        for slot in live:
            await clients.insist("local", slot, id=candidate)

    await _for_each({*leaders[:3], *submits[: COPIES_SAMPLE * 8 // max(len(live), 8)]}, look_on_every_disk)
    for slot in live:
        await clients.insist("peer", slot)
        await clients.insist("status", slot)


async def _for_each(ids: Iterable[str], read: Callable[[str], Awaitable[object]]) -> None:
    remaining = iter(ids)

    async def reader() -> None:
        for each in remaining:
            await read(each)

    await asyncio.gather(*(reader() for _ in range(READERS)))


def read_export(folder: Path) -> list[tuple[str, float]]:
    with open(folder / "archive.csv", newline="") as file:
        return [(row["id"], float(row["fitness"])) for row in csv.DictReader(file)]
