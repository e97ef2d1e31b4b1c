"""Changes of the members and of the rules, with faults in the middle."""

import json
import time
from asyncio import gather, sleep
from collections.abc import Sequence

from blackbox.record import Command
from blackbox.ring import JOIN_S, Ring, Status
from blackbox.scenarios.registry import scenario

CHANGE_S = 60


async def members_become(ring: Ring, slots: Sequence[int], within_s: float = CHANGE_S) -> None:
    """Exactly these, all of them up and voting."""

    def is_so(status: Status) -> bool:
        ids = {ring.peers.current[slot].peer for slot in slots}
        return set(status["members"]) == ids and not (status["down"] or status["joining"] or status["leaving"])

    await ring.everywhere("members", f"the members are the slots {list(slots)}", within_s, is_so, at=slots)
    margin = (await ring.clients.insist("status", slots[0])).body["margin"]
    ring.expect("members", f"{len(slots)} members have the margin {margin}", margin == (len(slots) - 1) // 2)


async def have_exited(ring: Ring, slots: Sequence[int], within_s: float = CHANGE_S) -> None:
    async def are_gone() -> bool:
        return not set(slots) & set(ring.peers.live())

    ring.require("members", f"slots {list(slots)} exit within {within_s} s", await ring.eventually(within_s, are_gone))


async def is_refused(ring: Ring, *words: object, at: Sequence[int]) -> None:
    command = await ring.command(*words, at=at)
    ring.record.commands.remove(command)  # so that it excuses nothing
    ring.expect("members", f"`{' '.join(command.words)}` is refused at slots {list(at)}", command.exit_status != 0)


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


@scenario(peers=6)
async def continue_twice(ring: Ring) -> None:
    """A peer sleeps through each `continue`, with its done report of the phase before."""
    await ring.begin()
    for sleeper in (4, 5):
        await ring.order("P5", "stop")
        await ring.finished()
        await ring.kill([sleeper])
        await ring.order("P5", "continue", "--duration-s", 9_000)
        await ring.crash([1], "empty" if sleeper == 4 else "own", down_s=0)
        await ring.everywhere("P5", "the run goes on", 15, lambda status: status["state"] == "running")
        await sleep(4)
        if sleeper == 4:
            await ring.order("P5", "stop")
            await sleep(8)
        ring.launch([sleeper])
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


@scenario(peers=6, root=True, size=40)
async def configure(ring: Ring) -> None:
    await ring.begin()
    with ring.partition([0, 1], [2, 3, 4, 5]):
        await ring.order("members", "configure", "islands.population=8", "archive.size=60", at=[2])
        await ring.crash([3], "empty")
    await gather(
        ring.order("members", "configure", "archive.disk_mb=50", at=[0]),
        ring.order("members", "configure", "islands.count=3", at=[4]),
    )
    await ring.crash(ring.all)
    wanted = {"islands.population": 8, "archive.size": 60, "archive.disk_mb": 50, "islands.count": 3}
    await ring.everywhere("members", f"the settings are {wanted}", 20, lambda status: status["settings"] == wanted)
    await sleep(20)
    for slot in ring.all:
        sizes = [len(island) for island in (await ring.clients.insist("islands", slot)).body["islands"]]
        ring.expect("members", f"slot {slot} has 3 islands of up to 8: {sizes}", len(sizes) == 3 and max(sizes) <= 8)
    exact_to = (await ring.clients.insist("top", k=60)).body["exact_to"]
    ring.expect("P8", f"the raised archive.size of 60 is exact: {exact_to}", exact_to >= 60)
    await ring.finish(0)


@scenario(peers=7, root=True)
async def concurrent_stop_rules(ring: Ring) -> None:
    """Three operators each raise a rule of their own, at once. None may undo another's acknowledged change."""
    await ring.begin(3)
    acknowledged: dict[str, int] = {}

    async def raise_rule(rule: str, value: int, slot: int) -> None:
        earlier = dict(acknowledged)
        answer = await ring.command("stop-rules", f"--{rule.replace('_', '-')}", value, "--json", at=[slot])
        if answer.exit_status == 0:
            acknowledged[rule], rules = value, json.loads(answer.output)
            is_kept = all((rules.get(name) or 0) >= least for name, least in earlier.items())
            ring.expect("members", f"the rules {rules} include the acknowledged {earlier}", is_kept)

    async def rounds(first: int) -> None:
        for turn in range(first, first + 3):
            rules = enumerate(("evaluations", "evaluations_per_peer", "duration_s"))
            await gather(*(raise_rule(rule, 100_000 + turn, (turn + 2 * index) % 7) for index, rule in rules))

    await rounds(0)
    await gather(rounds(3), ring.crash([4], "empty"), ring.crash([6], down_s=1))
    with ring.partition([0, 1], [2, 3, 4, 5, 6]):
        await rounds(6)
    await rounds(9)
    await ring.everywhere(
        "members",
        f"the rules include the acknowledged {acknowledged}",
        15,
        lambda status: all((status["stop"].get(name) or 0) >= least for name, least in acknowledged.items()),
    )
    await is_refused(ring, "stop-rules", "--evaluations", 1, at=[2])  # it would end the run, so it needs confirming
    await ring.finish()


@scenario(peers=6, root=True, stop="duration_s = 25")
async def missed_extension(ring: Ring) -> None:
    await ring.begin(5)
    with ring.partition([0], [1, 2, 3, 4, 5]):
        await ring.order("members", "stop-rules", "--duration-s", 9_000, at=[1])
        await sleep(25)
    await gather(*(ring.order("members", "stop-rules", "--evaluations", 900_000, at=[slot]) for slot in (0, 2)))
    await sleep(15)
    await ring.everywhere("P5", "the extended run goes on", 5, lambda status: status["state"] == "running")
    await ring.finish(0)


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


@scenario(peers=8, root=True)
async def standing_order(ring: Ring) -> None:
    """It retires a dead peer, but neither side of a split."""
    await ring.begin()
    await ring.order("members", "configure", "members.retire_after_s=10")
    with ring.partition([0, 1, 2], [3, 4, 5, 6, 7]):
        await sleep(25)
    await members_become(ring, ring.all, 15)
    await ring.kill([7])
    due = time.time() + 10
    ring.record.commands.append(Command(["retire", "7"], [], due, due + 20, 0, "the standing order"))
    await members_become(ring, ring.all[:7], 30)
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


@scenario(peers=5, stop="evaluations = 600")
async def continue_to_a_count(ring: Ring) -> None:
    await ring.begin(0)
    for limit in (600, 1400):
        await ring.finished(60)
        made = (await ring.clients.insist("status")).body["evaluations"]
        ring.expect(
            "P5", f"a run of {limit} evaluations ends there: {made}", limit <= made <= limit + 2 * len(ring.all)
        )
        if limit == 600:
            await is_refused(ring, "continue", at=[0])
            await ring.order("P5", "continue", "--evaluations", 1400)
            await ring.everywhere("P5", "the run goes on", 10, lambda status: status["state"] == "running")
    await ring.audit()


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
