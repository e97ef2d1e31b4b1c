"""The rarer kinds of request, right and wrong, while peers fail."""

import time
from asyncio import gather, sleep
from typing import Any

from blackbox.record import FAILING, Call
from blackbox.ring import Ring
from blackbox.scenarios.demands import is_refused
from blackbox.scenarios.registry import scenario

WRONG: list[tuple[str, dict[str, Any], list[int]]] = [
    ("top", {"k": 0}, [400]),
    ("top", {"k": 10**6}, [400]),
    ("get", {"id": "no-id"}, [400]),
    ("get", {"id": "5" * 32}, [404]),
    ("page", {"query": "after=7"}, [400]),
    ("submit", {}, [400]),
    ("submit", {"structure": {"name": "x" * 70_000, "f": 0}}, [400]),
    ("submit", {"structure": {"name": FAILING}}, [422]),
]


async def _list(ring: Ring) -> None:
    """Each page from another peer. The whole listing is one call of the record."""
    start, pages, query = time.time(), [], ""
    while (page := await ring.clients.insist("part", query=query)).status == 200:
        pages.append({"ids": [each["id"] for each in page.body["candidates"]], "unreachable": page.body["unreachable"]})
        if page.body["next"] is None:
            ring.record.calls.append(Call("listing", page.slot, start, page.end, 200, {}, pages))
            return
        query = f"after={page.body['next']}"


@scenario(peers=7, root=True)
async def every_kind_of_request(ring: Ring) -> None:
    clients = ring.clients

    async def ask_wrongly() -> None:
        kind, request, due = clients.random.choice(WRONG)
        await clients.call(kind, clients.anyone(), due=due, **request)

    await ring.begin(2)
    load = [
        ring.repeat(ask_wrongly, 4),
        ring.repeat(lambda: _list(ring), 1),
        ring.repeat(lambda: clients.call("lineages", clients.anyone(), k=16), 3),
    ]
    await sleep(15)
    await gather(ring.crash([0], "empty"), ring.crash([1]))
    await sleep(5)
    with ring.partition([0, 1, 2], [3, 4, 5, 6]):
        await is_refused(ring, "configure", "islands.tournament=3", at=[0, 1, 2])
    with ring.paused([4, 5]):
        await sleep(6)
    await sleep(20)
    for task in load:
        task.cancel()
    await ring.finish(3)
    await clients.call("submit", 0, due=[409], structure={"name": "submit-too-late", "f": 0})
    late = await ring.command("stop-rules", "--evaluations", 10**9)
    ring.record.commands.remove(late)  # so that it excuses nothing
    ring.expect("P5", f"a finished run refuses new rules; it said {late.output!r}", late.exit_status == 2)


@scenario(peers=6, root=True, noisy=True)
async def two_results_for_one_structure(ring: Ring) -> None:
    await ring.begin()
    with ring.partition([0, 1, 2], [3, 4, 5]):
        await sleep(8)
        for number in range(12):
            structure = {"name": f"submit-twice-{number}", "about": -5}
            await gather(*(ring.clients.insist("varying", slot, structure=structure) for slot in (0, 3)))
    results = {(call.body["id"], call.body["fitness"]) for call in ring.record.answers("varying")}
    ring.expect("P3", f"the sides have two results for each of 12 structures: {len(results)}", len(results) == 24)
    await ring.finish(20)
