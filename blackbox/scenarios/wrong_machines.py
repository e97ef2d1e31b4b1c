"""Machines with the run's code and data that compute another fitness, as under a faulty library."""

import time
from asyncio import sleep
from collections.abc import Sequence

from blackbox.ring import Ring
from blackbox.scenarios.demands import have_exited, members_become
from blackbox.scenarios.registry import scenario


async def add_nothing(ring: Ring, slots: Sequence[int], *, on_members_disks: bool = False) -> None:
    await have_exited(ring, slots, 30)
    ring.peers.collect_logs()
    for launch in (ring.peers.current[slot] for slot in slots):
        said = f"slot {launch.slot} exited {launch.exit_status} after {len(launch.evaluations)} evaluations"
        is_harmless = launch.exit_status == 2 and not launch.evaluations and not launch.logged("joined")
        ring.expect("answers", f"a wrong machine exits 2 before it joins or evaluates: {said}", is_harmless)
        if not on_members_disks:
            votes = [event["event"] for event in launch.logged("voting", "sure", "token_pulse")]
            ring.expect("answers", f"a new, wrong machine takes no part: slot {launch.slot} logged {votes}", not votes)


@scenario(peers=5, numbered=False, evaluators=2)
async def waves_of_wrong_machines(ring: Ring) -> None:
    """Each wave outnumbers the ring, and has one sound machine in it."""
    await ring.begin(8, "--min-peers", 5)
    sound = list(ring.all)
    for first, error in ((5, 1000), (15, 0.01), (25, -0.5)):
        sound.append(first)
        ring.launch([first])
        ring.launch(wrong := range(first + 1, first + 10), error=error)
        await ring.crash([1], down_s=0)
        await add_nothing(ring, wrong)
        await members_become(ring, sound)
    await ring.finish()


@scenario(peers=4, numbered=False)
async def wrong_machines_at_the_start(ring: Ring) -> None:
    """They come first, and are the most."""
    ring.launch(wrong := range(4, 11), error=0.5)
    await ring.begin(0, "--min-peers", 4)
    await add_nothing(ring, wrong)
    await members_become(ring, ring.all)
    await ring.finish()


@scenario(peers=6)
async def id_moved_to_a_wrong_machine(ring: Ring) -> None:
    await ring.begin(12)
    await ring.kill([2])
    await sleep(5)
    ring.launch([6], peer=2, error=0.5)
    await add_nothing(ring, [6])
    ring.launch([2])
    await members_become(ring, ring.all)
    await ring.finish()


@scenario(peers=5, cost_s=3, size=10, submits_per_s=0.2)
async def wrong_machines_make_no_majority(ring: Ring) -> None:
    """Their check takes seconds. They come with members' ids: first on empty disks, then on those members' own."""
    await ring.begin(15)
    await ring.kill([2, 3, 4])
    await sleep(5)
    since = time.time()
    for peer in (2, 3, 4):
        ring.launch([peer + 3], peer=peer, error=0.5)
    await add_nothing(ring, [5, 6, 7])
    named = [call for call in ring.record.answers("best") if call.start > since]
    ring.expect("answers", f"2 of 5 and three wrong machines name no best: {named[:1]}", not named)
    ring.launch([2, 3, 4], error=0.5)
    await add_nothing(ring, [2, 3, 4], on_members_disks=True)
    ring.launch([2, 3, 4])
    await members_become(ring, ring.all)
    await ring.finish()


@scenario(peers=7, cost_s=3, size=10, submits_per_s=0.2)
async def wrong_machines_with_unused_ids(ring: Ring) -> None:
    """They have ids of the run file. Two wait for the start, and one comes after it."""
    ring.launch([4, 5], error=0.5)
    await ring.begin(0, "--min-peers", 4, slots=range(4))
    ring.launch([6], error=0.5)
    await add_nothing(ring, [4, 5, 6])
    ring.launch([4, 5, 6])
    await members_become(ring, ring.all)
    await ring.finish()
