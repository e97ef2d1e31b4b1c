"""Records, which the ring repeats before it believes them, and must not lose meanwhile."""

import json
from asyncio import sleep
from itertools import count

from blackbox.ring import Ring
from blackbox.scenarios.registry import scenario

LEAP = 15  # added to a best that the others are about 3 below
SAVED_S = 0.2
NAMES = (f"planted-{number}" for number in count())


async def find(ring: Ring, slot: int, score: float) -> None:
    """Returns just after the fitness function has."""
    name, draft = next(NAMES), ring.peers.planted(slot).with_suffix(".draft")
    draft.parent.mkdir(exist_ok=True)
    draft.write_text(json.dumps({"name": name, "f": score}))
    draft.rename(ring.peers.planted(slot))

    async def is_bred() -> bool:
        """A peer breeds several children for each evaluator at once, and then not until they are used up."""
        return not ring.peers.planted(slot).exists()

    async def is_found() -> bool:
        ring.peers.collect_logs()
        return any(each.name == name for each in ring.peers.current[slot].evaluations)

    ring.require("progress", f"slot {slot} breeds {name} within 30 s", await ring.eventually(30, is_bred))
    within_s = 30 + 2 * ring.record.setup.cost_s  # another record's repeat may go first
    ring.require(
        "progress", f"slot {slot} evaluates {name} within {within_s} s", await ring.eventually(within_s, is_found)
    )
    await sleep(SAVED_S)


async def is_shown(ring: Ring, score: float, within_s: float, after: str) -> None:
    async def is_best() -> bool:
        answer = await ring.clients.call("best", 0)
        return bool(answer.status == 200 and answer.body["fitness"] == score)

    claim = f"the record {score} is the best within {within_s} s of {after}"
    ring.require("P2", claim, await ring.eventually(within_s, is_best))


@scenario(peers=4, cost_s=2, size=10, rise_per_s=0, submits_per_s=0)
async def finders_of_records_die(ring: Ring) -> None:
    await ring.begin(25)
    for slot, end in ((1, ring.kill), (2, ring.terminate), (3, ring.kill)):
        await find(ring, slot, score := ring.clients.best + LEAP)
        with ring.fault("repeat", [slot]):
            await end(ring.all if slot == 3 else [slot])
            ring.launch(ring.all if slot == 3 else [slot])
            await is_shown(ring, score, 20, f"its finder's return from {end.__name__}")
    await ring.finish()


@scenario(peers=4, evaluators=2, cost_s=5, size=10, rise_per_s=0, submits_per_s=0, requests_per_s=60)
async def records_under_a_slow_check(ring: Ring) -> None:
    """A repeat outlasts P8's 5 s. With two evaluators it takes the time of two evaluations, one of them under way."""
    await ring.begin(35)
    for slot in (1, 2):
        await find(ring, slot, score := ring.clients.best + LEAP)
        await is_shown(ring, score, 2 * 5 + 5, "its first evaluation")
    await ring.finish()
