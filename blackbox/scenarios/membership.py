"""Joins, drains and retirements, with faults in the middle."""

from asyncio import gather, sleep

from blackbox.ring import JOIN_S, Ring
from blackbox.scenarios.demands import have_exited, is_refused, members_become
from blackbox.scenarios.registry import scenario


@scenario(peers=4, numbered=False)
async def joins(ring: Ring) -> None:
    await ring.begin(18, "--min-peers", 4)
    ring.launch([4])
    await members_become(ring, range(5), JOIN_S)
    ring.launch(range(5, 11))
    await sleep(1.5)
    await gather(ring.crash([1]), ring.crash([5], down_s=0), ring.crash([6], "empty"))
    await members_become(ring, range(11))
    await ring.crash([7], "empty")
    await members_become(ring, range(11))
    await ring.finish()


@scenario(peers=5, numbered=False)
async def power_cut_during_joins(ring: Ring) -> None:
    await ring.begin(10, "--min-peers", 5)
    ring.launch(range(5, 10))

    async def has_begun() -> bool:
        return len((await ring.clients.insist("status", 0)).body["members"]) > 5

    ring.require("members", f"a newcomer is a member in {JOIN_S} s", await ring.eventually(JOIN_S, has_begun))
    await ring.kill(range(10))
    ring.launch(range(1, 10))
    await sleep(8)
    ring.launch([0])
    await members_become(ring, range(10))
    await ring.finish()


@scenario(peers=5, numbered=False, root=True)
async def newcomers_on_the_smaller_side(ring: Ring) -> None:
    await ring.begin(8, "--min-peers", 5)
    larger = ",".join(map(str, await ring.ids([2, 3, 4])))
    with ring.partition([0, 1, 5, 6, 7, 8], [2, 3, 4]):
        ring.launch([5, 6, 7, 8])
        await sleep(15)
        await is_refused(ring, "retire", larger, at=[0, 5])
        await sleep(5)
    await members_become(ring, range(9))
    await ring.finish()


@scenario(peers=9)
async def drain_to_three(ring: Ring) -> None:
    await ring.begin(15)
    three = await ring.neighbours(0)
    rest = [slot for slot in ring.all if slot not in three]
    await ring.order_on("drain", three)
    await have_exited(ring, three)
    await ring.order_on("drain", rest[:3])
    await gather(ring.crash(rest[:1]), ring.crash(rest[3:4], "empty"))
    await have_exited(ring, rest[:3])
    await members_become(ring, rest[3:])
    await is_refused(ring, "drain", *await ring.ids(rest[3:4]), at=rest[4:])
    await ring.finish()


@scenario(peers=8)
async def power_cut_during_drain(ring: Ring) -> None:
    await ring.begin(15)
    await ring.order_on("drain", [0, 1, 2, 3])
    await ring.kill(ring.all)
    ring.launch(ring.peers.not_left(ring.all[:-1]))
    await sleep(6)
    ring.launch([7])
    await have_exited(ring, [0, 1, 2, 3])
    await members_become(ring, [4, 5, 6, 7])
    await ring.finish()


@scenario(peers=8, root=True)
async def partition_during_drain(ring: Ring) -> None:
    await ring.begin(12)
    await ring.order_on("drain", [0, 1, 2])
    with ring.partition([0, 1, 2, 3, 4], [5, 6, 7]):
        await sleep(15)
    await have_exited(ring, [0, 1, 2])
    await members_become(ring, [3, 4, 5, 6, 7])
    await ring.finish()


@scenario(peers=5, numbered=False)
async def every_machine_replaced(ring: Ring) -> None:
    """And then all the old ones return from backups, as a majority of a superseded epoch."""
    await ring.begin(12, "--min-peers", 5)
    await ring.peers.back_up(ring.all)
    for old, new in (([0, 1], [5, 6]), ([2, 3, 4], [7, 8, 9])):
        ring.launch(new)
        await members_become(ring, ring.peers.live())
        await ring.order_on("drain", old)
        await have_exited(ring, old)
    await members_become(ring, range(5, 10))
    await sleep(3)
    for launch in ring.launch(ring.all, "old"):
        launch.may_exit = True
    await sleep(15)
    await members_become(ring, ring.peers.live())
    await ring.finish()


@scenario(peers=10)
async def retire_down_to_four(ring: Ring) -> None:
    await ring.begin(20)
    await is_refused(ring, "retire", 9, at=[8])
    for dead in ([0, 1], [2, 3], [4, 5]):
        await ring.kill(dead)
        await ring.order_on("retire", dead)
        await ring.crash([9], down_s=0)
        await members_become(ring, range(dead[-1] + 1, 10))
        await sleep(12)
    await ring.finish(2)


@scenario(peers=5)
async def retire_after_power_cut(ring: Ring) -> None:
    await ring.begin(20)
    await ring.kill(ring.all)
    ring.launch([0, 1, 2])
    await sleep(5)
    await ring.order_on("retire", [3, 4])
    await members_become(ring, [0, 1, 2])
    await ring.finish()


@scenario(peers=7, root=True)
async def retired_behind_a_partition(ring: Ring) -> None:
    """Each side tries to retire the other."""
    await ring.begin(20)
    with ring.partition([0, 1, 2], [3, 4, 5, 6]):
        await sleep(8)
        await is_refused(ring, "retire", "3,4,5,6", at=[0, 1])
        await ring.order_on("retire", [0, 1], at=[3, 4])
        await sleep(8)
    await sleep(15)
    await members_become(ring, ring.peers.live())
    await ring.finish()


@scenario(peers=5, numbered=False)
async def join_at_the_finish(ring: Ring) -> None:
    await ring.begin(8, "--min-peers", 5)
    for slot in (5, 6, 7):
        ring.launch([slot])[0].may_exit = True
        await sleep(0.4)
    await ring.order("P5", "stop", at=[0])
    await ring.everywhere("P5", "the run has finished", 31, lambda status: status["state"] == "finished", at=ring.all)
    await sleep(5)
    members = (await ring.clients.insist("status", 0)).body["members"]
    await ring.terminate([slot for slot, launch in ring.peers.current.items() if launch.peer not in members])
    await ring.audit()


@scenario(peers=3, numbered=False, root=True)
async def old_voters_cut_off(ring: Ring) -> None:
    """Two of the first three are a smaller side once eight more are members."""
    await ring.begin(0, "--min-peers", 3)
    await members_become(ring, ring.all)
    ring.launch(range(3, 11))

    async def all_are_members() -> bool:
        return len((await ring.clients.insist("status", 0)).body["members"]) == 11

    ring.require("members", f"all are members in {JOIN_S} s", await ring.eventually(JOIN_S, all_are_members))
    await sleep(0.5)
    with ring.partition([0, 1], range(2, 11)):
        await sleep(10)
        await is_refused(ring, "retire", ",".join(map(str, await ring.ids(range(2, 11)))), at=[0, 1])
        await sleep(3)
    await members_become(ring, range(11))
    await ring.finish()


@scenario(peers=6, root=True, small_disks=True, weight_bytes=20_000, disk_mb=8)
async def drain_onto_full_disks(ring: Ring) -> None:
    await ring.begin(15)
    await ring.order_on("drain", [0, 1, 2])
    async with ring.full([3, 4]):
        await sleep(15)
        await ring.crash([3, 4])
    await have_exited(ring, [0, 1, 2])
    await members_become(ring, [3, 4, 5])
    await ring.finish()


@scenario(peers=7)
async def leavers_lose_their_disks(ring: Ring) -> None:
    await ring.begin(18)
    await ring.order_on("drain", [0, 1, 2])
    await ring.kill([0, 1])
    ring.launch([0], "empty")
    await ring.order_on("retire", [1])
    await have_exited(ring, [0, 2])
    await members_become(ring, [3, 4, 5, 6])
    await ring.finish()


@scenario(peers=6, upgrade=True)
async def upgrade_and_grow(ring: Ring) -> None:
    await ring.begin(20)
    await ring.kill([5])
    await ring.order_on("retire", [5])
    await ring.terminate(ring.all[:5])
    ring.peers.evoring = ring.peers.tested
    ring.launch(ring.all[:5])
    await members_become(ring, ring.all[:5], 15)
    ring.launch([6, 7])
    await ring.order_on("drain", [0])
    await have_exited(ring, [0])
    await members_become(ring, [1, 2, 3, 4, 6, 7])
    await ring.finish()


@scenario(peers=12, root=True)
async def newcomer_retired_at_once(ring: Ring) -> None:
    """Its request to join must not outlive it."""
    await ring.begin(5)
    for first in (12, 15, 18):
        newcomers = range(first, first + 3)
        ring.launch(newcomers)
        await ring.clients.insist("peer", first)
        with ring.partition([0, *newcomers], ring.all[1:]):
            await sleep(1.3)
        await ring.ids(newcomers)
        await ring.kill(newcomers)
        await ring.order_on("retire", newcomers)
        await sleep(5)
        await members_become(ring, ring.all, 15)
    await ring.finish()


@scenario(peers=7)
async def leavers_killed_once_removed(ring: Ring) -> None:
    """Each dies between the epoch that removes it and its exit, and must not come back as a newcomer."""
    await ring.begin()
    for slot in (0, 1, 2):
        await ring.order_on("drain", [slot])
        while slot in (await ring.clients.insist("status", 6)).body["members"]:
            await sleep(0.01)
        await ring.kill([slot])
        ring.launch(ring.peers.not_left([slot]))
        await have_exited(ring, [slot], 20)
    await members_become(ring, ring.all[3:])
    await ring.finish()
