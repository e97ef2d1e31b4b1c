"""Machines that go while no operator is there: with notice, or by the standing order."""

import time
from asyncio import sleep
from collections.abc import Sequence
from itertools import cycle

from blackbox.ring import Ring
from blackbox.scenarios.demands import members_become
from blackbox.scenarios.registry import scenario

LATE_S = 10  # the standing order fires within this of its time


@scenario(peers=7, numbered=False)
async def leave_on_exit(ring: Ring) -> None:
    await ring.begin(8, "--min-peers", 7)
    await ring.terminate(ring.all)
    ring.launch(ring.all, "own", "--leave-on-exit")
    await members_become(ring, ring.all)
    await sleep(5)
    await ring.terminate([0, 1])
    await members_become(ring, ring.all[2:], 10)
    await ring.terminate(ring.all[2:])  # at once, so that not all can leave
    ring.launch(ring.all[2:])
    await sleep(10)
    await members_become(ring, ring.peers.live())
    await ring.finish()


@scenario(peers=8, root=True)
async def standing_order(ring: Ring) -> None:
    """It retires a dead peer, but neither side of a split."""
    await ring.begin()
    await ring.order("members", "configure", "members.retire_after_s=10")
    with ring.partition([0, 1, 2], [3, 4, 5, 6, 7]):
        await sleep(25)
    await members_become(ring, ring.all, 15)
    await ring.kill([7])
    await ring.give_up([7], time.time() + 10, "the standing order")
    await members_become(ring, ring.all[:7], 30)
    await ring.finish()


async def all_leave(ring: Ring, slots: Sequence[int]) -> None:
    await ring.terminate(slots)
    statuses = {slot: ring.peers.current[slot].exit_status for slot in slots}
    have_left = not ring.peers.not_left(list(slots)) and not any(statuses.values())
    ring.require("members", f"all with notice leave and exit 0: {statuses}", have_left)


@scenario(peers=12, numbered=False, leave_on_exit=True, rise_per_s=-0.1)
async def most_leave_with_notice(ring: Ring) -> None:
    """Three quarters go, and then all that were left, just after others have been launched."""
    await ring.begin(20, "--min-peers", 12)
    await all_leave(ring, range(9))
    await members_become(ring, range(9, 12), 10)
    ring.launch(range(12, 16))
    await ring.ids(range(12, 16))
    await all_leave(ring, range(9, 12))
    await members_become(ring, range(12, 16), 10)
    await ring.finish()


@scenario(peers=8, numbered=False, leave_on_exit=True, rise_per_s=-0.1)
async def all_but_one_leave(ring: Ring) -> None:
    await ring.begin(15, "--min-peers", 8)
    with ring.fault("shrunk", [7]):
        await all_leave(ring, range(7))
        await members_become(ring, [7], 10)
        ring.expect("members", "the last peer names a best", (await ring.clients.insist("best", 7)).status == 200)
        ring.launch([8, 9, 10])
        await members_become(ring, range(7, 11))
    await ring.finish()


@scenario(peers=11, leave_on_exit=True)
async def notice_while_others_are_down(ring: Ring) -> None:
    """Those that are down outnumber those that stay."""
    await ring.begin(15)
    await ring.kill(range(4))
    await sleep(8)
    await ring.terminate(range(4, 8))
    for slot in range(8, 11):
        answer = await ring.clients.insist("best", slot)
        ring.expect("members", f"slot {slot} still has a majority: {answer.body}", answer.status == 200)
    ring.launch(ring.peers.not_left(ring.all[:8]))
    await members_become(ring, ring.peers.live())
    await ring.finish()


async def is_retired_on_time(ring: Ring, slot: int, due: float) -> None:
    """Slot 0 must be up. The checker sees to "never sooner"."""

    async def is_gone() -> bool:
        answer = await ring.clients.call("status", 0)
        members = answer.body["members"] if answer.status == 200 else []
        return bool(members) and ring.peers.current[slot].peer not in members

    claim = f"slot {slot} is retired within {LATE_S} s of {ring.record.at(due)}"
    ring.expect("members", claim, await ring.eventually(due + LATE_S - time.time(), is_gone))


@scenario(peers=12)
async def standing_order_under_churn(ring: Ring) -> None:
    """Some other peer is always down or just back, and must not be retired."""

    async def churn() -> None:
        for slot in cycle([1, 4, 7, 2, 5, 8, 3, 6, 9]):
            await ring.crash([slot], down_s=2)
            await sleep(1)

    await ring.begin()
    await ring.order("members", "configure", "members.retire_after_s=20")
    churning = ring.background(churn())
    for slot in (11, 10):
        await ring.give_up([slot], due := time.time() + 20, "the standing order")
        await ring.kill([slot])
        await is_retired_on_time(ring, slot, due)
    churning.cancel()
    await sleep(0.5)
    ring.launch([slot for slot in range(10) if slot not in ring.peers.live()])
    await members_become(ring, range(10))
    await ring.finish()


@scenario(peers=12)
async def standing_order_after_a_requeue(ring: Ring) -> None:
    """One peer is down from before the requeue, and one does not come back from it."""
    await ring.begin()
    await ring.order("members", "configure", "members.retire_after_s=40")
    killed = time.time()
    await ring.kill([11])
    await sleep(25)
    await ring.terminate(range(11))
    left_s = 40 - (time.time() - killed)
    await sleep(20)
    launched = time.time()
    ring.launch(range(10))
    await ring.give_up([11], launched + left_s, "the standing order")
    await ring.give_up([10], launched + 40, "the standing order")
    await ring.everywhere("members", "most are back", 15, lambda status: set(status["down"]) == {10, 11})
    back = time.time()

    async def is_retired() -> bool:
        """It leaves the list of members with slot 10, since no epoch can be agreed while that one is awaited."""
        status = (await ring.clients.insist("status", 0)).body
        return 11 in status["retired"] and 11 not in status["down"] + status["not_done"]

    is_on_time = await ring.eventually(15 + LATE_S, is_retired) and time.time() > launched + left_s
    ring.expect("members", f"slot 11 is retired within {LATE_S} s of {ring.record.at(back + 15)}", is_on_time)
    for slot in (10, 11):
        await is_retired_on_time(ring, slot, back + 40)
    await members_become(ring, range(10))
    await ring.finish()


@scenario(peers=12)
async def one_absent_after_a_requeue(ring: Ring) -> None:
    """Reads of the best wait for it, so only the standing order can end that."""
    await ring.begin()
    await ring.order("members", "configure", "members.retire_after_s=20")
    await ring.terminate(ring.all)
    await ring.give_up([11], time.time() + 20, "the standing order")
    ring.launch(range(11))
    await ring.everywhere("members", "the others are back", 15, lambda status: status["down"] == [11])
    await is_retired_on_time(ring, 11, time.time() + 20)
    await members_become(ring, range(11), 10)
    await ring.finish()


@scenario(peers=8, numbered=False, leave_on_exit=True, submits_per_s=40)
async def submits_while_the_ring_shrinks(ring: Ring) -> None:
    """So many that some are acknowledged in every epoch, on the way down to one member and up again."""
    await all_but_one_leave(ring)
