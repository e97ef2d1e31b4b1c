"""The history of evaluations, against the fitness function's log."""

import csv
from asyncio import sleep
from collections.abc import Callable

from blackbox.record import NEVER, Launch
from blackbox.ring import Ring
from blackbox.scenarios.demands import have_exited, members_become
from blackbox.scenarios.registry import scenario


async def rows_are_kept(ring: Ring, owed_until: Callable[[Launch], float], promise: str = "history") -> None:
    await ring.order("history", "history", "--out", "history.csv")
    with open(ring.peers.folder / "history.csv", newline="") as file:
        rows = [(int(row["peer"]), float(row["fitness"]), row["time"]) for row in csv.DictReader(file)]
    ring.expect("history", "no row is listed twice", len(set(rows)) == len(rows))
    ring.peers.collect_logs()
    listed = {(peer, fitness) for peer, fitness, _ in rows}
    for launch in ring.record.launches:
        owed = owed_until(launch)
        absent = [each for each in launch.evaluations if each.end < owed and (launch.peer, each.fitness) not in listed]
        ring.expect(promise, f"slot {launch.slot} has its rows; it lacks {len(absent)}: {absent[:1]}", not absent)


@scenario(peers=8, submits_per_s=0)
async def history_outlives_machines(ring: Ring) -> None:
    await ring.begin(30)
    await ring.crash([0], "empty")
    await ring.order_on("drain", [1])
    await have_exited(ring, [1], 70)
    await sleep(65)  # journal/history.md: copies are made again within a minute
    await ring.kill([2])
    await ring.order_on("retire", [2])
    await ring.crash([3])
    await ring.finish()
    await rows_are_kept(ring, lambda launch: launch.signalled - (3 if launch.slot == 3 else 15))


@scenario(peers=8, cost_s=0.03, padding=8_000, population=5, size=30, submits_per_s=0, requests_per_s=5)
async def switched_off_after_the_drain(ring: Ring) -> None:
    """Most files have both copies on leavers, and the history is so large that its hand-over takes seconds."""
    await ring.begin(45)
    await ring.order("members", "drain", "0,1,2,3,4", "--until-left", at=[5, 6, 7], wait_s=60)
    await ring.kill(range(5))
    await members_become(ring, [5, 6, 7], 10)
    await ring.finish()
    await rows_are_kept(ring, lambda launch: NEVER)
