"""Partitions and packet loss."""

from asyncio import sleep

from blackbox.ring import Ring
from blackbox.scenarios.registry import scenario


@scenario(peers=8, root=True)
async def even_split(ring: Ring) -> None:
    await ring.begin()
    with ring.partition([0, 1, 2, 3], [4, 5, 6, 7]):
        await sleep(25)
    await ring.finish()


@scenario(peers=9, root=True)
async def uneven_split(ring: Ring) -> None:
    await ring.begin()
    with ring.partition([0, 3, 4, 8], [1, 2, 5, 6, 7]):
        await sleep(12)
        await ring.crash([3, 5])
        await sleep(12)
    with ring.partition([0, 1, 2], [3, 4, 5], [6, 7, 8]):
        await sleep(12)
    await ring.finish()


@scenario(peers=6, root=True)
async def side_of_one(ring: Ring) -> None:
    """The stop comes at the heal, so what it found alone must still be among the best."""
    await ring.begin()
    with ring.partition([2], [0, 1, 3, 4, 5]):
        await sleep(25)
        await ring.order("P5", "stop", at=[0])
        await sleep(6)
    await ring.finished()
    await ring.audit()


@scenario(peers=6, root=True)
async def halves_with_every_done(ring: Ring) -> None:
    await ring.begin()
    await ring.kill([0])
    await ring.order("P5", "stop")
    await ring.everywhere("P5", "all others are done", 30, lambda status: status["not_done"] == [0])
    with ring.partition([0, 1, 2], [3, 4, 5]):
        ring.launch([0])
        await sleep(24)
    await ring.finished()
    await ring.audit()


@scenario(peers=7, root=True)
async def one_way_cuts(ring: Ring) -> None:
    await ring.begin()
    with ring.one_way([0, 1], [2, 3, 4, 5, 6]):
        await sleep(20)
    with ring.one_way([0, 1, 2, 3, 4], [5, 6]):
        await sleep(20)
    await ring.finish()


@scenario(peers=8, root=True)
async def packet_loss(ring: Ring) -> None:
    await ring.begin()
    with ring.loss(10):
        await sleep(10)
        await ring.crash([1], "empty")
        await sleep(8)
    with ring.loss(40):
        await sleep(8)
        await ring.crash([5], "empty")
        await sleep(15)
    await ring.finish(36)


@scenario(peers=7, root=True)
async def flapping(ring: Ring) -> None:
    await ring.begin()
    for turn in range(8):
        side = [(turn * 2 + step) % 7 for step in range(3)]
        with ring.partition(side, [slot for slot in ring.all if slot not in side]):
            await sleep(1 + turn % 4 * 1.5)
        await sleep(0.5)
    await ring.finish(0)
