"""Whole zones that are lost or cut off (P9)."""

import time
from asyncio import sleep
from collections.abc import Sequence
from typing import Any

from blackbox.ring import Ring
from blackbox.scenarios.demands import members_become, read_top
from blackbox.scenarios.history import rows_are_kept
from blackbox.scenarios.registry import scenario
from blackbox.scenarios.unattended import LATE_S, all_leave

FRESH_S = 15
ORDER_S = 10
# Fitness falls with time, so the leaders are old results, which the loss of a zone could take.
ZONED: dict[str, Any] = {"numbered": False, "rise_per_s": -0.02, "submits_per_s": 4}


def slots_in(ring: Ring, zone: str) -> list[int]:
    return [slot for slot in ring.peers.live() if ring.record.setup.zone(slot) == zone]


async def nothing_older_is_lost(ring: Ring, lost: Sequence[int], lost_at: float) -> None:
    """Of the leaders and the history. The checks of every record see to the entries."""
    await ring.finish()
    top = await read_top(ring)
    ring.expect("P9", f"all leaders are exact, not {top['exact_to']}", top["exact_to"] == ring.record.setup.size)
    shown = {each["fitness"] for each in top["candidates"]}
    ring.peers.collect_logs()
    made = (each for launch in ring.record.launches if launch.slot in lost for each in launch.evaluations)
    owed = [each.fitness for each in made if each.end < lost_at - FRESH_S and each.fitness > min(shown)]
    ring.expect("P9", f"the {len(owed)} leaders from the lost zone are listed", bool(owed) and shown.issuperset(owed))
    await rows_are_kept(ring, lambda launch: launch.signalled - FRESH_S, "P9")


async def destroy(ring: Ring, zone: str) -> None:
    """Nobody is on call."""
    await ring.order("members", "configure", f"members.retire_after_s={ORDER_S}")
    lost, lost_at = slots_in(ring, zone), time.time()
    await ring.give_up(lost, lost_at + ORDER_S, "the standing order")
    await ring.kill(lost)
    await members_become(ring, ring.peers.live(), ORDER_S + LATE_S)
    await nothing_older_is_lost(ring, lost, lost_at)
    adopted = {event["peer"] for _, event in ring.record.logged("adopted")}
    ring.expect("P9", "the islands of the lost zone are adopted", adopted.issuperset(await ring.ids(lost)))


@scenario(peers=12, zones="aabacbbacbca", **ZONED)
async def zone_destroyed(ring: Ring) -> None:
    await ring.begin(30, "--min-peers", 12)
    await destroy(ring, "a")


@scenario(peers=9, zones="aaabbbccc", leave_on_exit=True, **ZONED)
async def zone_destroyed_after_replacement(ring: Ring) -> None:
    await ring.begin(15, "--min-peers", 9)
    for old in ([0, 3, 6], [1, 2, 4], [5, 7, 8]):
        ring.launch(new := [slot + 9 for slot in old])
        await ring.ids(new)
        await all_leave(ring, old)
    await members_become(ring, range(9, 18))
    await sleep(20)
    await destroy(ring, "b")


@scenario(peers=9, zones="aaaabbbcc", **(ZONED | {"numbered": True}))
async def zone_wiped(ring: Ring) -> None:
    """Its peers return on empty disks, and P2 wants their islands from the other zones."""
    await ring.begin(30)
    lost, lost_at = slots_in(ring, "a"), time.time()
    await ring.crash(lost, "empty", 5)
    await nothing_older_is_lost(ring, lost, lost_at)


@scenario(peers=8, zones="aaabbabb", **ZONED)
async def one_of_two_zones_destroyed(ring: Ring) -> None:
    await ring.begin(30, "--min-peers", 8)
    lost, lost_at = slots_in(ring, "a"), time.time()
    await ring.give_up(lost, lost_at, "recover")
    await ring.kill(lost)
    await sleep(10)
    await ring.order("members", "recover", "--confirm", wait_s=60)
    await members_become(ring, ring.peers.live())
    await nothing_older_is_lost(ring, lost, lost_at)


@scenario(peers=10, zones="aabbccddee", root=True, **ZONED)
async def zones_cut_in_turn(ring: Ring) -> None:
    """The rest would be a majority without both."""
    await ring.begin(10, "--min-peers", 10)
    await ring.order("members", "configure", f"members.retire_after_s={ORDER_S}")
    first, second, rest = [0, 1], [2, 3], ring.all[4:]
    await ring.give_up(first, time.time() + ORDER_S, "the standing order")
    kept = set(await ring.ids(second + rest))
    with ring.partition(first, second + rest):
        await members_become(ring, second + rest, ORDER_S + LATE_S)
        with ring.partition(second, first + rest):
            await sleep(ORDER_S + LATE_S)
            await ring.everywhere("P9", "no second zone is retired", 5, lambda s: set(s["members"]) == kept, at=rest)
    await ring.everywhere("P9", "both are back", 45, lambda s: len(s["members"]) == 10 and not s["down"])
    await ring.finish()
