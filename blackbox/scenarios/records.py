"""Results far above the best, which the ring checks before it believes them, and must not lose meanwhile."""

import json
from asyncio import sleep
from contextlib import nullcontext
from itertools import count

from blackbox.ring import Ring
from blackbox.scenarios.registry import scenario

WIDE, WILD = 15, 50  # journal/one-fitness.md: added to a best that the others are about 3 below; times the best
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
    ring.require("progress", f"slot {slot} evaluates {name} within 30 s", await ring.eventually(30, is_found))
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
    for is_wild in (False, True):
        for slot, end in ((1, ring.kill), (2, ring.terminate), (3, ring.kill)):
            score = ring.clients.best * WILD if is_wild else ring.clients.best + WIDE
            with ring.fault("wild", [slot]) if is_wild else nullcontext():
                await find(ring, slot, score)
                await end(ring.all if slot == 3 else [slot])
                ring.launch(ring.all if slot == 3 else [slot])
                await is_shown(ring, score, 20, f"its finder's return from {end.__name__}")
    await ring.finish()


@scenario(peers=4, evaluators=2, cost_s=5, size=10, rise_per_s=0, submits_per_s=0, requests_per_s=60)
async def records_under_a_slow_check(ring: Ring) -> None:
    """A check outlasts P8's 5 s. A wide record is shown all the same, and no `top` is exact without a wild one."""
    await ring.begin(35)
    await find(ring, 1, wide := ring.clients.best + WIDE)
    await is_shown(ring, wide, 5, "its evaluation")
    with ring.fault("wild", [2]):
        await find(ring, 2, wide * WILD)
        await is_shown(ring, wide * WILD, 20, "its first evaluation")
    await ring.finish()
