"""P4 with readers at every peer at once, while the best rises several times a second."""

import time
from asyncio import sleep

from blackbox.ring import Ring
from blackbox.scenarios.registry import scenario

SETTLED_S = 10


async def read_everywhere(ring: Ring, per_s: float) -> None:
    """Through every kind of fault. Never more than two disks are lost, so nothing excuses a fall."""
    clients, count = ring.clients, len(ring.all)

    async def read() -> None:
        slot, draw = clients.anyone(), clients.random.random()
        await (clients.call("top", slot, 3, k=1) if draw < 0.1 else clients.call("best", slot, 3))

    async def raise_the_best() -> None:
        await clients.submit(clients.anyone(), clients.best + clients.random.random() / 100, 3)

    await ring.begin(5, wait_s=120)
    await ring.peers.back_up([1])
    load = [ring.repeat(read, per_s), ring.repeat(raise_the_best, 4)]
    await sleep(5)
    smaller, larger = ring.all[: count * 2 // 5], ring.all[count * 2 // 5 :]
    with ring.partition(smaller, larger):
        await sleep(SETTLED_S)
        since = time.time()
        await sleep(7)
        reads = [call for call in ring.record.calls if call.kind == "best" and call.start > since]
        refused = [(call.slot, call.body) for call in reads if call.slot in larger and call.status != 200]
        ring.expect("progress", f"the larger side names a best; {len(refused)} refusals: {refused[:1]}", not refused)
    for _ in range(4):
        order = clients.random.sample(ring.all, count)
        with ring.partition(order[: (count - 1) // 2], order[(count - 1) // 2 :]):
            await sleep(3)
        with ring.paused(order[-count // 3 :]):
            await sleep(2)
    with ring.one_way(smaller, larger):
        await sleep(5)
    with ring.paused(larger):
        await sleep(5)
    await sleep(3)
    await ring.kill(smaller)
    ring.launch([0], "empty")
    ring.launch([1], "old")
    ring.launch(smaller[2:])
    await sleep(12)
    await ring.crash(larger, down_s=0)
    await sleep(15)
    for task in load:
        task.cancel()
    await ring.finish()


@scenario(peers=9, root=True)
async def readers_everywhere(ring: Ring) -> None:
    await read_everywhere(ring, 400)


@scenario(peers=30, root=True, cost_s=0.4, population=5)
async def readers_at_30_peers(ring: Ring) -> None:
    """More peers than confirm a read."""
    await read_everywhere(ring, 300)


@scenario(peers=56, root=True, cost_s=0.5, population=5)
async def readers_at_56_peers(ring: Ring) -> None:
    """Over 40, so that a read asks fewer than a majority."""
    await read_everywhere(ring, 300)
