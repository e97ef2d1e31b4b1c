"""A ring without a majority: `--partial` and `recover`."""

import time
from asyncio import gather, sleep
from collections.abc import Sequence

from blackbox.checks.leaders import LAG_S
from blackbox.ring import Ring
from blackbox.scenarios.demands import CHANGE_S, is_refused, leaders_stay, members_become, read_top
from blackbox.scenarios.registry import scenario


async def settle_the_best(ring: Ring) -> None:
    """`recover` may lose a best whose news had reached nobody who remains. This one has time to reach all."""
    ring.start_clients(submit=False)
    await sleep(2)
    await ring.clients.submit(0, ring.clients.best + 100)
    await ring.clients.insist("best", 0)
    await sleep(5)


async def recover(ring: Ring, gone: Sequence[int], at: Sequence[int]) -> None:
    """`gone` are those that will not return."""
    await ring.order("members", "recover", at=at, wait_s=60)
    members = (await ring.clients.insist("status", at[0])).body["members"]
    ring.expect("members", f"without --confirm nobody is given up: {members}", len(members) == len(ring.all))
    if gone:
        await ring.give_up(gone, time.time(), "recover")
    await ring.order("members", "recover", "--confirm", at=at, wait_s=60)
    answer = await ring.clients.call("best", at[0])
    ring.expect("members", f"once `recover` has answered, the rest name a best: {answer.body}", answer.status == 200)


@scenario(peers=10, numbered=False, rise_per_s=-0.2)
async def recover_from_four_of_ten(ring: Ring) -> None:
    await ring.begin(25, "--min-peers", 10)
    await ring.ids(ring.all)
    await settle_the_best(ring)
    before = await read_top(ring)
    await ring.kill(range(6))
    ring.start_clients()
    ring.launch([10, 11])
    await sleep(10)
    for words in (["best"], ["top"], ["export", "--out", "none"], ["history", "--out", "none.csv"]):
        await is_refused(ring, *words, at=[6])
    for words in (["top"], ["export", "--out", "partial"], ["history", "--out", "partial.csv"]):
        await ring.order("P8", *words, "--partial", at=[7])
    partial = (await ring.clients.insist("partial", 8, k=100)).body
    ring.expect(
        "P8",
        "a partial top is full, and calls no rank exact",
        (len(partial["candidates"]), partial["exact_to"]) == (100, 0),
    )
    await recover(ring, range(6), at=[6])
    await members_become(ring, range(6, 12))
    await leaders_stay(ring, before, is_exact=False)
    await ring.finish()


@scenario(peers=9)
async def recover_after_a_power_cut(ring: Ring) -> None:
    """Three come back, and two operators recover at once."""
    await ring.begin(15)
    await settle_the_best(ring)
    await ring.kill(ring.all)
    ring.launch([0, 4, 8])
    ring.start_clients()
    await sleep(10)
    await ring.give_up([1, 2, 3, 5, 6, 7], time.time(), "recover")
    await gather(*(ring.order("members", "recover", "--confirm", at=[slot], wait_s=60) for slot in (0, 8)))
    await members_become(ring, [0, 4, 8])
    await ring.crash([0, 4, 8])
    await members_become(ring, [0, 4, 8])
    await ring.finish()


@scenario(peers=7, root=True)
async def recover_unneeded(ring: Ring) -> None:
    """It gives up nobody in a ring that works, nor members that answer the operator."""
    await ring.begin()
    await ring.kill([6])
    await sleep(8)
    await ring.command("recover", "--confirm", at=[0])
    ring.launch([6])
    await members_become(ring, ring.all)
    with ring.partition([0, 1, 2], [3, 4, 5, 6]):
        await sleep(8)
        await is_refused(ring, "recover", "--confirm", at=[0])
    await members_become(ring, ring.all)
    await ring.finish()


async def become_one_ring(ring: Ring) -> None:
    async def are_one_ring() -> bool:
        statuses = await gather(*(ring.clients.call("status", slot) for slot in ring.all))
        await gather(*(ring.clients.call("peer", slot) for slot in ring.all))
        ids = {ring.peers.current[slot].peer for slot in ring.all}
        return len(ids) == 9 and all(each.status == 200 and set(each.body["members"]) == ids for each in statuses)

    ring.require("members", f"the sides are one ring in {CHANGE_S} s", await ring.eventually(CHANGE_S, are_one_ring))
    await members_become(ring, ring.all)
    await sleep(LAG_S)


@scenario(peers=9)
async def recover_by_mistake(ring: Ring) -> None:
    """The others were only frozen. No disk is lost, so once the sides have met, nothing may be missing."""
    await ring.begin(15)
    await settle_the_best(ring)
    ring.stop_clients()
    await sleep(1)
    with ring.fault("split", range(5), range(5, 9)):
        with ring.paused(range(5)):
            await sleep(8)
            await recover(ring, [], at=[5])
            await sleep(5)
        await become_one_ring(ring)
    await sleep(5)
    ring.start_clients()
    await ring.finish()


@scenario(peers=9, root=True)
async def two_rings_work_and_meet(ring: Ring) -> None:
    """Both sides of a mistaken `recover` serve clients, and each shows a best that the other lacks."""
    await ring.begin(15)
    await settle_the_best(ring)
    sides = range(5), range(5, 9)
    with ring.fault("split", *sides):
        with ring.partition(*sides):
            with ring.paused(sides[0]):
                await sleep(8)
                await recover(ring, [], at=[5])
            ring.start_clients()
            await sleep(12)
            for slot in (0, 5):
                submitted = await ring.clients.submit(slot, ring.clients.best + 1)
                named = await ring.clients.insist("best", slot)
                claim = f"the side of slot {slot} works: {submitted.body}, {named.body}"
                ring.expect("progress", claim, submitted.status == named.status == 200)
            await sleep(5)
        await become_one_ring(ring)
    await ring.finish()
