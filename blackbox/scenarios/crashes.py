"""Signals, and what comes back afterwards."""

from asyncio import sleep

from blackbox.record import Disk
from blackbox.ring import Ring
from blackbox.scenarios.demands import have_exited, members_become
from blackbox.scenarios.registry import scenario


@scenario(peers=5, size=50)
async def short(ring: Ring) -> None:
    """The test suite's form."""
    await ring.begin(18)
    await ring.crash([0], "empty", down_s=1)
    await ring.terminate([1])
    ring.launch([1])
    await sleep(4)
    await ring.crash([2], down_s=0)
    with ring.paused([3]):
        await sleep(2)
    await ring.finish()


@scenario(peers=8, sign=-1)
async def every_kind_of_disk(ring: Ring) -> None:
    await ring.begin(4)
    await ring.peers.back_up(ring.all)
    await sleep(16)
    disks: list[Disk] = ["own", "empty", "old", "damaged"]
    for turn in range(8):
        await ring.crash([turn], disks[turn % 4], down_s=0 if turn < 4 else 5)
        await sleep(3)
    await ring.finish()


@scenario(peers=6)
async def rolling_restart(ring: Ring) -> None:
    await ring.begin()
    for slot in ring.all:
        await ring.terminate([slot])
        ring.launch([slot])
        await sleep(2)
    await ring.terminate(ring.all)
    ring.launch(ring.all)
    await ring.finish()


@scenario(peers=9)
async def three_neighbours(ring: Ring) -> None:
    """First with their disks, then with one disk of the three, then with none."""
    await ring.begin(18)
    three = await ring.neighbours(0)
    await ring.crash(three, down_s=6)
    await sleep(10)
    await ring.kill(three)
    ring.launch(three[:2], "empty")
    await sleep(8)
    ring.launch(three[2:])
    await sleep(15)
    await ring.crash(three, "empty")
    await ring.finish()


@scenario(peers=7)
async def power_cut_one_late(ring: Ring) -> None:
    await ring.begin(18)
    await ring.kill(ring.all)
    ring.launch(ring.all[1:])
    await sleep(15)
    ring.launch([0])
    await ring.finish()


@scenario(peers=7)
async def old_disks_one_late(ring: Ring) -> None:
    """The newest best is only on the disks that return last."""
    await ring.begin(5)
    await ring.peers.back_up([0, 1, 2])
    await sleep(12)
    with ring.paused([3]):
        await sleep(5)
        await ring.clients.submit(4, ring.clients.best + 1)
        await ring.clients.insist("best", 4)
        await ring.kill(ring.all)
    ring.launch([0, 1, 2], "old")
    ring.launch([3])
    await sleep(10)
    ring.launch([4, 5])
    await sleep(5)
    ring.launch([6])
    await ring.finish()


@scenario(peers=8)
async def pauses(ring: Ring) -> None:
    await ring.begin()
    with ring.paused([await ring.token_holder()]):
        await sleep(24)
    with ring.paused(await ring.neighbours(2)):
        await sleep(8)
    await sleep(2)
    with ring.paused(ring.all[:5]):
        await sleep(8)
    await ring.finish()


@scenario(peers=9)
async def token_holders_die(ring: Ring) -> None:
    await ring.begin()
    for count in (1, 3):
        circles = {slot: await ring.neighbours(slot, count) for slot in ring.all}
        await ring.crash(circles[await ring.token_holder()], down_s=23)
        await sleep(4)
    await ring.finish(10)


@scenario(peers=6)
async def down_at_the_stop(ring: Ring) -> None:
    await ring.begin()
    await ring.kill([4])
    await ring.order("P5", "stop")
    await sleep(15)
    await ring.crash([1], "empty")
    await sleep(5)
    ring.launch([4])
    await ring.finished()
    await ring.audit()


@scenario(peers=10, stop="evaluations = 3000")
async def finish_under_churn(ring: Ring) -> None:
    """Some peer is down or just back at every moment, before the stop and after."""

    async def churn() -> None:
        for turn in range(100):
            await ring.crash([turn * 3 % 10], "empty" if turn % 3 == 2 else "own", down_s=1)
            await sleep(2)

    await ring.begin()
    churning = ring.background(churn())

    async def has_finished() -> bool:
        answer = await ring.clients.call("status", ring.clients.anyone())
        return answer.status == 200 and answer.body["state"] == "finished"

    ring.require("P5", "the run finishes within 90 s while peers crash", await ring.eventually(90, has_finished))
    churning.cancel()
    await sleep(0.5)
    ring.launch([slot for slot in ring.all if slot not in ring.peers.live()])
    await ring.finished()
    await sleep(10)
    await ring.audit()


@scenario(peers=4, evaluators=4, cost_s=0.2)
async def several_evaluators(ring: Ring) -> None:
    await ring.begin(18)
    await ring.crash([0])
    await ring.crash([1], "empty")
    await ring.terminate([2])
    ring.launch([2])
    await sleep(5)
    await ring.crash(ring.all)
    await ring.finish()


@scenario(peers=9)
async def every_triple_in_turn(ring: Ring) -> None:
    """Whichever peers keep track of the leaders, some triple has them in it."""
    await ring.begin(12)
    order = await ring.neighbours(0, 1)
    while len(order) < len(ring.all):
        order += (await ring.neighbours(order[-1], 2))[1:]
    for first in (0, 3, 6):
        with ring.paused(order[first : first + 3]):
            await sleep(6)
        await sleep(6)
    for first in (0, 3, 6):
        await ring.crash(order[first : first + 3], "empty")
        await sleep(12)
    await ring.finish(2)


async def interrupt_evaluations(ring: Ring) -> None:
    cost_s = ring.record.setup.cost_s
    await ring.begin(8 + 3 * cost_s)
    for turn, slots in enumerate([[0], [1, 2], ring.all, [3], ring.all]):
        await (ring.terminate if turn < 3 else ring.kill)(slots)
        ring.launch(slots)
        await sleep(6 + (2 + turn / 5) * cost_s)
    await ring.terminate([0])
    ring.launch([0])
    await ring.finish(8)


@scenario(peers=4, evaluators=2, cost_s=6, submits_per_s=0, size=20)
async def slow_evaluations_interrupted(ring: Ring) -> None:
    await interrupt_evaluations(ring)


@scenario(peers=4, evaluators=16, cost_s=1, weight_bytes=25_000, submits_per_s=0)
async def wide_peers_interrupted(ring: Ring) -> None:
    await interrupt_evaluations(ring)


@scenario(peers=5)
async def twin_refused(ring: Ring) -> None:
    await ring.begin()
    for slot, peer in ((5, 1), (6, 4)):
        ring.stop_clients()
        (twin,) = ring.launch([slot], peer=peer)
        twin.may_exit = True
        await have_exited(ring, [slot], 15)
        ring.start_clients()
        ring.peers.collect_logs()
        claim = f"a second peer {peer} refuses to start: status {twin.exit_status}, {len(twin.evaluations)} evaluations"
        ring.expect("progress", claim, bool(twin.exit_status) and not twin.evaluations)
        await sleep(3)
    await ring.finish()


@scenario(peers=5)
async def id_moved_from_a_paused_peer(ring: Ring) -> None:
    await ring.begin(12)
    old = ring.peers.current[1]
    old.may_exit = True
    with ring.paused([1]):
        await sleep(8)
        ring.launch([5], peer=1)
        await members_become(ring, [0, 2, 3, 4, 5])
        await sleep(5)
    await have_exited(ring, [1], 30)
    ring.expect("progress", "the old process gives way, and the new one stays", 5 in ring.peers.live())
    await ring.finish()


@scenario(peers=7)
async def work_goes_on_after_a_power_cut(ring: Ring) -> None:
    """While one peer is absent the best cannot be read, but the search, `submit` and `export` go on."""
    await ring.begin(12)
    await ring.kill(ring.all)
    launches = ring.launch(ring.all[1:])
    await sleep(12)
    for slot in ring.all[1:]:
        answer = await ring.clients.submit_poor(slot)
        ring.expect("progress", f"slot {slot} takes a submit: {answer.body}", answer.status == 200)
    await ring.order("progress", "export", "--out", "meanwhile")
    ring.peers.collect_logs()
    ring.expect("progress", "all evaluate", all(len(launch.evaluations) > 20 for launch in launches))
    ring.launch([0])
    await ring.finish()
