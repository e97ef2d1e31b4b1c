"""Disks that are full, unreadable or stalled."""

from asyncio import sleep
from typing import Any

from blackbox.ring import Ring
from blackbox.scenarios.registry import scenario

SMALL: dict[str, Any] = {"root": True, "small_disks": True, "weight_bytes": 20_000, "disk_mb": 8}


@scenario(peers=6)
async def unreadable_after_power_cut(ring: Ring) -> None:
    await ring.begin(18)
    await ring.kill(ring.all)
    with ring.unreadable(ring.all):
        ring.launch(ring.all)
        await sleep(8)
    await ring.finish()


@scenario(peers=8)
async def unreadable_neighbours(ring: Ring) -> None:
    await ring.begin(12)
    three = await ring.neighbours(0)
    await ring.kill(three)
    with ring.unreadable(three):
        ring.launch(three)
        await sleep(12)
    await ring.finish()


@scenario(peers=5, **SMALL)
async def all_full_then_killed(ring: Ring) -> None:
    await ring.begin()
    async with ring.full(ring.all):
        await sleep(40)
        await ring.kill(ring.all)
    ring.launch(ring.all)
    await ring.finish()


@scenario(peers=5, **SMALL)
async def all_full_then_terminated(ring: Ring) -> None:
    await ring.begin()
    async with ring.full(ring.all):
        await sleep(25)
        await ring.terminate(ring.all)
    ring.launch(ring.all)
    await ring.finish()


@scenario(peers=5, **SMALL)
async def all_full_then_freed(ring: Ring) -> None:
    await ring.begin()
    async with ring.full(ring.all):
        await sleep(25)
    await ring.finish(20)


@scenario(peers=6, **SMALL)
async def one_full_at_the_finish(ring: Ring) -> None:
    await ring.begin()
    async with ring.full([2]):
        await sleep(20)
        await ring.crash([2])
        await ring.finish()


@scenario(peers=5, **SMALL)
async def twin_on_a_full_disk(ring: Ring) -> None:
    await ring.begin()
    (twin,) = ring.launch([5], peer=1)
    twin.may_exit = True
    while not (ring.peers.data(5) / "peer.db").exists() and 5 in ring.peers.live():
        await sleep(0.002)
    async with ring.full([5]):
        await sleep(20)
        await ring.kill([5])
    await ring.finish()


@scenario(peers=5, stalling_disks=True)
async def stalled_then_killed(ring: Ring) -> None:
    await ring.begin()
    with ring.stalled(ring.all):
        await sleep(30)
        await ring.kill(ring.all)
    ring.launch(ring.all)
    await ring.finish()


@scenario(peers=6, stalling_disks=True)
async def one_stalled_then_wiped(ring: Ring) -> None:
    await ring.begin()
    with ring.stalled([1]):
        await sleep(22)
        await ring.kill([1])
    ring.launch([1], "empty")
    await ring.finish()
