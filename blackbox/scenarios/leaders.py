"""P8 when the leaders' holders go. The fitness falls, so no new result takes the place of a forgotten leader."""

from asyncio import sleep
from typing import Any

from blackbox.audit import read_export
from blackbox.ring import Ring
from blackbox.scenarios.demands import have_exited, leaders_stay, members_become, read_top
from blackbox.scenarios.registry import scenario

FALLING: dict[str, Any] = {"rise_per_s": -0.2, "population": 5}


async def retire_neighbours(ring: Ring, count: int) -> None:
    await ring.begin(35)
    before, dead = await read_top(ring), await ring.neighbours(0, count)
    await ring.kill(dead)
    await sleep(10)
    await leaders_stay(ring, before, is_exact=False)
    await ring.order_on("retire", dead)
    await members_become(ring, ring.peers.live())
    await sleep(12)
    await leaders_stay(ring, before, is_exact=count < 3)
    await ring.crash(ring.peers.live())
    await ring.finish(20)
    await leaders_stay(ring, before, is_exact=count < 3)


@scenario(peers=9, **FALLING)
async def two_neighbours_retired(ring: Ring) -> None:
    await retire_neighbours(ring, 2)


@scenario(peers=9, **FALLING)
async def four_neighbours_retired(ring: Ring) -> None:
    """Some leaders lose every copy."""
    await retire_neighbours(ring, 4)


@scenario(peers=12, weight_bytes=10_000, disk_mb=1, size=150, **FALLING)
async def drain_with_little_room(ring: Ring) -> None:
    """The budgets of three peers are too small for the leaders of twelve."""
    await ring.begin(30)
    before = await read_top(ring)
    for leavers in (ring.all[:4], ring.all[4:9]):
        await ring.order_on("drain", leavers)
        await have_exited(ring, leavers)
        await members_become(ring, ring.peers.live())
        await sleep(12)
        await leaders_stay(ring, before, is_exact=True)
    await ring.finish(0)


@scenario(peers=6, **FALLING)
async def export_from_stopped_disks(ring: Ring) -> None:
    """All of them, and then all but two."""
    await ring.begin(15)
    await ring.crash([0], "empty")
    await ring.finish()
    await ring.terminate(ring.all)
    for slots in (ring.all, ring.all[2:]):
        out = ring.peers.folder / f"export-of-{len(slots)}"
        await ring.order("P8", "export", "--out", out, "--data", *map(ring.peers.data, slots), wait_s=0)
        ring.expect("P8", f"the disks of {slots} give the ring's export", read_export(out) == ring.record.exported)
