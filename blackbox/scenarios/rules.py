"""Changes of the stop rules and the settings, with faults in the middle."""

import json
from asyncio import gather, sleep

from blackbox.ring import Ring
from blackbox.scenarios.demands import is_refused
from blackbox.scenarios.registry import scenario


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


@scenario(peers=5, evaluators=6, cost_s=0.3, submits_per_s=0, stop="evaluations = 1001")
async def exact_budget(ring: Ring) -> None:
    """Wide peers, one that joins, and a second phase with fewer evaluations than evaluators."""
    await ring.begin(2)
    ring.launch([5])
    for limit, further in ((1001, 1008), (1008, 1777), (1777, None)):
        await ring.finished(60)
        ring.peers.collect_logs()
        made = sum(len(launch.evaluations) for launch in ring.record.launches)
        counted = (await ring.clients.insist("status")).body["evaluations"]
        ring.expect("P5", f"a budget of {limit} is kept: {made} made, {counted} counted", made == counted == limit)
        if further:
            await ring.order("P5", "continue", "--evaluations", further)
            await sleep(3)
    await ring.audit()


@scenario(peers=16, cost_s=0.05, submits_per_s=0, stop="evaluations = 2000")
async def finish_watched_everywhere(ring: Ring) -> None:
    """Each peer is asked for its counts at the very moment that it learns of the finish."""
    await ring.begin(0)
    for limit in (4000, 6000, 8000, None):
        waiting = gather(*(ring.clients.call("overview", slot, 65, wait_s=60) for slot in ring.all))
        polling = ring.repeat(lambda: ring.clients.call("status", ring.clients.anyone()), 100)
        states = {answer.status == 200 and answer.body["state"] for answer in await waiting}
        ring.require("P5", f"every wait for the finish ends with it: {states}", states == {"finished"})
        await sleep(3)
        polling.cancel()
        if limit:
            await ring.order("P5", "continue", "--evaluations", limit)
            await ring.everywhere("P5", "the run goes on", 10, lambda status: status["state"] == "running")
    await ring.audit()
