"""One ring through an hour of churn. Slots 0 and 1 never restart, so a leak would show in them."""

import os
import time
from asyncio import sleep
from contextlib import suppress
from itertools import count
from random import Random

from blackbox.record import Gauge
from blackbox.ring import Ring
from blackbox.scenarios.demands import have_exited, members_become
from blackbox.scenarios.registry import scenario

CHURN_S = 60 * float(os.environ.get("BLACKBOX_MINUTES", 62))
STEADY = [0, 1]
BETWEEN_FAULTS_S = (10, 40)  # so three disks are never lost within 30 s, and nothing excuses a loss
FAULTS_A_REPLACEMENT = 12
GAUGE_S = 10


async def _read_gauges(ring: Ring) -> None:
    for slot in ring.peers.live():
        with suppress(OSError):  # it has just exited, or replaced a file
            disk_bytes = sum(path.stat().st_size for path in ring.peers.data(slot).rglob("*"))
            ring.record.gauges.append(Gauge(slot, time.time(), ring.peers.resident_bytes(slot), disk_bytes))


def _mortal(ring: Ring) -> list[int]:
    return [slot for slot in ring.peers.live() if slot not in STEADY]


async def _fault(ring: Ring, random: Random) -> None:
    some, for_s = random.sample(_mortal(ring), random.randint(1, 3)), random.uniform(1, 15)
    match random.choice(["kill", "terminate", "pause", "wipe"]):
        case "kill":
            await ring.crash(some, down_s=for_s)
        case "terminate":
            await ring.terminate(some)
            await sleep(for_s)
            ring.launch(some)
        case "pause":
            with ring.paused(random.sample(ring.peers.live(), len(some))):
                await sleep(for_s)
        case "wipe":
            await ring.crash(some[:1], "empty", down_s=10 + for_s)


async def _replace_a_machine(ring: Ring, random: Random) -> None:
    old = [random.choice(_mortal(ring))]
    ring.launch([len(ring.peers.current)])
    await members_become(ring, ring.peers.live())
    await ring.order_on("drain", old)
    await have_exited(ring, old)


@scenario(
    lasts_s=CHURN_S, peers=7, numbered=False, cost_s=0.05, rise_per_s=0.002, disk_mb=8, history_mb=2,
    requests_per_s=5, submits_per_s=0.2,
)  # fmt: skip
async def hour_of_churn(ring: Ring) -> None:
    random = Random(0)
    await ring.begin(8, "--min-peers", len(ring.all))
    ring.repeat(lambda: _read_gauges(ring), 1 / GAUGE_S)
    for faults in count(1):
        if time.time() > ring.record.start + CHURN_S:
            break
        await _fault(ring, random)
        await sleep(random.uniform(*BETWEEN_FAULTS_S))
        if faults % FAULTS_A_REPLACEMENT == 0:
            await _replace_a_machine(ring, random)
    await ring.finish()


@scenario(
    lasts_s=CHURN_S, peers=7, numbered=False, cost_s=0.002, rise_per_s=0.002, disk_mb=8, history_mb=2,
    requests_per_s=5, submits_per_s=0.2,
)  # fmt: skip
async def hour_of_fast_churn(ring: Ring) -> None:
    """Over 1,000 evaluations a second. It needs three cores, and its record takes several GB of memory."""
    await hour_of_churn(ring)
