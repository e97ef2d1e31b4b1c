"""Too little room, and too little CPU."""

from asyncio import gather, sleep

from blackbox.ring import Ring
from blackbox.scenarios.registry import scenario


def _largest_folder(ring: Ring) -> int:
    return max(sum(path.stat().st_size for path in ring.peers.data(slot).glob("peer.db*")) for slot in ring.all)


@scenario(peers=4, cost_s=0.02, weight_bytes=10_000, disk_mb=1)
async def tiny_budget(ring: Ring) -> None:
    await ring.begin(20)
    await ring.crash([1], "empty")
    await sleep(15)
    earlier = _largest_folder(ring)
    await sleep(30)
    later = _largest_folder(ring)
    ring.expect("storage", f"disk use levels off: {earlier:,} bytes, then {later:,}", later < 1.25 * earlier)
    await ring.finish(0)


@scenario(peers=4, cost_s=0.02, weight_bytes=10_000, disk_mb=2)
async def just_enough_budget(ring: Ring) -> None:
    """The least that `init` says will hold every leader."""
    await ring.begin(30)
    await ring.finish()


@scenario(peers=4, cost_s=0.4, weight_bytes=1_000_000, population=4, disk_mb=12, requests_per_s=10)
async def large_weights(ring: Ring) -> None:
    await ring.begin(22)
    await ring.crash([2], "empty")
    await ring.finish(20)


@scenario(peers=5, cost_s=0.04, ties=True, disk_mb=1, root=True)
async def ties(ring: Ring) -> None:
    await ring.begin(15)
    with ring.partition([0, 1], [2, 3, 4]):
        await sleep(10)
    await ring.crash([3], "empty")
    await ring.finish(18)


@scenario(peers=4, cost_s=0.02, weight_bytes=10_000, disk_mb=1)
async def poor_submits(ring: Ring) -> None:
    await ring.begin(2)
    ring.repeat(lambda: ring.clients.submit_poor(ring.clients.anyone()), 40)
    await sleep(30)
    refused = sum(call.status == 507 for call in ring.record.calls)
    ring.expect("storage", f"submits beyond the budget get a 507: {refused} did", refused > 0)
    await ring.finish(0)


@scenario(peers=4, cost_s=1.0, size=20)
async def clients_hang_up(ring: Ring) -> None:
    await ring.begin()
    await gather(*(ring.clients.submit_poor(0, timeout_s=0.5) for _ in range(60)))
    await ring.finish(0)


@scenario(peers=16, machines=(8, 7, 1), cost_s=0.3)
async def uneven_machines(ring: Ring) -> None:
    await ring.begin(20)
    held = [(await ring.clients.insist("peer", slot)).body["archive_entries"] for slot in ring.all]
    ring.expect("storage", f"none holds over three times its share: {held}", max(held) <= 3 * sum(held) / len(held))
    await ring.crash(ring.all[8:15], "empty", down_s=5)
    await ring.finish()


@scenario(peers=48, cores=1, cost_s=0.8, population=5, requests_per_s=10)
async def crowded_rejoin(ring: Ring) -> None:
    with ring.fault("overload", ring.all):
        await ring.begin(30, wait_s=120)
        await ring.kill(ring.all[::3])
        ring.launch(ring.all[::3], "empty")
        await sleep(15)
    await ring.finish(45)


@scenario(peers=32, cores=1, cost_s=0.8, population=5, requests_per_s=30, root=True)
async def crowded_reads(ring: Ring) -> None:
    await ring.begin(20, wait_s=120)
    with ring.fault("overload", ring.all):
        flood = ring.repeat(ring.clients.read, 600)
        await sleep(5)
        with ring.one_way(ring.all[:10], ring.all[10:]):
            await sleep(10)
        await ring.crash([3, 20], "empty")
        await sleep(15)
        flood.cancel()
    await ring.finish(45)
