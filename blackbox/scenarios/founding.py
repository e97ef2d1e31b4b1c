"""The start of a run: once, whoever asks and whatever fails."""

import shutil
from asyncio import gather, sleep

from blackbox.ring import Ring
from blackbox.scenarios.demands import is_refused, members_become
from blackbox.scenarios.registry import scenario


@scenario(peers=7)
async def start_with_those_there(ring: Ring) -> None:
    await ring.begin(8, "--min-peers", 4, slots=[0, 2, 3, 5])
    await members_become(ring, [0, 2, 3, 5], 5)
    ring.launch([1, 4])
    await ring.crash([0], "empty", down_s=1)
    await members_become(ring, [0, 1, 2, 3, 4, 5])
    await ring.finish()  # without the seventh


@scenario(peers=5, numbered=False)
async def crash_during_start(ring: Ring) -> None:
    async def crash() -> None:
        while not ring.record.commanded("start") or len(ring.record.answers("peer")) < 5:
            await sleep(0.05)
        for slot in ring.all:
            await sleep(0.4)
            await ring.crash([slot], down_s=0)

    await gather(ring.begin(8, "--min-peers", 3), crash())
    await members_become(ring, ring.all)
    await ring.finish()


async def founder(ring: Ring) -> tuple[int, list[int]]:
    """Starts a ring, and at once returns the slot with the lowest id, and the others."""
    await ring.begin(0, "--min-peers", len(ring.all))
    first, *others = (slot for _, slot in sorted(zip(await ring.ids(ring.all), ring.all, strict=True)))
    await ring.clients.submit(first, 50)
    await ring.clients.insist("best", first)
    return first, others


@scenario(peers=7, numbered=False)
async def founder_wiped(ring: Ring) -> None:
    first, _ = await founder(ring)
    await ring.crash([first], "empty")
    await members_become(ring, ring.all)
    await ring.finish()


@scenario(peers=7, numbered=False)
async def founder_never_returns(ring: Ring) -> None:
    first, others = await founder(ring)
    await ring.kill([first])
    await ring.order_on("retire", [first])
    await members_become(ring, others)
    await ring.finish()


@scenario(peers=7, numbered=False, root=True)
async def founder_cut_off(ring: Ring) -> None:
    first, others = await founder(ring)
    with ring.partition([first], others):
        await sleep(10)
        await is_refused(ring, "retire", ",".join(map(str, await ring.ids(others))), at=[first])
        await ring.command("stop", at=[first])
        await sleep(10)
    await members_become(ring, ring.all)
    await ring.finish()


async def start_everywhere(ring: Ring, run_files: list[str]) -> None:
    """As a batch script does that runs `start` on every node, the last of them late."""

    async def node(slot: int) -> None:
        await sleep(12 if slot == ring.all[-1] else slot * 0.15)
        ring.launch([slot])
        command = await ring.command("start", "--min-peers", 3, at=[slot], wait_s=60, run_file=run_files[slot])
        ring.expect("members", f"`start` at slot {slot} succeeds: {command.output!r}", command.exit_status == 0)

    ring.start_clients()
    await gather(*map(node, ring.all))
    await members_become(ring, ring.all)
    await ring.finish()


@scenario(peers=9, numbered=False)
async def start_on_every_node(ring: Ring) -> None:
    await start_everywhere(ring, ["run.toml"] * len(ring.all))


@scenario(peers=9, numbered=False)
async def start_from_every_copy(ring: Ring) -> None:
    """A ticket each, in a network that is whole."""
    for slot in ring.all:
        (ring.peers.folder / f"node-{slot}").mkdir()
        shutil.copy(ring.peers.folder / "run.toml", ring.peers.folder / f"node-{slot}")
    await start_everywhere(ring, [f"node-{slot}/run.toml" for slot in ring.all])


@scenario(peers=6, numbered=False, root=True)
async def start_on_both_sides(ring: Ring) -> None:
    sides = [0, 1, 2], [3, 4, 5]
    with ring.partition(*sides):
        for side in sides:
            ring.launch(side)
        await sleep(6)
        ring.start_clients()
        await gather(*(ring.command("start", "--min-peers", 3, at=[slot], wait_s=10) for slot in ring.all))
        await sleep(2)
        ring.peers.collect_logs()
        began = [side for side in sides if any(ring.peers.current[slot].logged("started") for slot in side)]
        ring.expect("members", f"one ticket founds one ring: it began on {began}", len(began) == 1)
    await members_become(ring, ring.all)
    await ring.finish()


async def start_is_used_up(ring: Ring, slots: list[int]) -> None:
    await sleep(5)
    await gather(*(is_refused(ring, "start", at=[slot]) for slot in slots))
    await sleep(3)
    ring.peers.collect_logs()
    begun = [slot for slot in slots if ring.peers.current[slot].logged("restart", "started")]
    ring.expect("P2", f"peers on empty disks wait and report nothing; slots {begun} did not", not begun)


@scenario(peers=5)
async def start_again_on_empty_disks(ring: Ring) -> None:
    """A requeue puts every id on an empty disk, and then the real disks are found."""
    await ring.begin(12)
    await ring.kill(ring.all)
    spares = [slot + 5 for slot in ring.all]
    for peer, slot in enumerate(spares):
        ring.launch([slot], peer=peer)[0].may_exit = True
    await start_is_used_up(ring, spares)
    await ring.kill(spares)
    ring.launch(ring.all)
    await members_become(ring, ring.all)
    await ring.order("members", "start")
    await ring.order("members", "start", "--anew")
    await ring.finish()


@scenario(peers=5)
async def start_anew(ring: Ring) -> None:
    """The first ring runs in other slots, unread, so that the checker judges the second in full."""
    for peer in ring.all:
        ring.launch([peer + 5], peer=peer)[0].may_exit = True
    await ring.order("members", "start", wait_s=60)
    await sleep(3)
    await ring.kill(ring.peers.live())
    ring.launch(ring.all)
    await start_is_used_up(ring, ring.all)
    ring.record.commands.clear()
    await gather(*(ring.order("members", "start", "--anew", at=[slot]) for slot in ring.all))
    ring.start_clients()
    await members_become(ring, ring.all)
    await ring.finish()
