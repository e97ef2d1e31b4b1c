"""What the spool and the salvage of a damaged database save, and what a power cut costs readers. All simulated.

python -m tests.peer.measure_rescues
"""

import asyncio
import statistics

import pytest
from msgspec.structs import replace

from evoring.model.search import IslandSettings
from evoring.peer import peer
from evoring.peer.storage import schema
from evoring.proving.faults import Churn, Kill, PowerLoss
from evoring.proving.history import Evaluation
from evoring.proving.sim.evaluator import Evaluator
from tests.peer.watched import calm, events, watch

SMALL = IslandSettings(count=2, population=10)
SEEDS = range(5)


def lost_by_each_restart(run):
    """Finished evaluations."""
    made = {each.fields["life"]: each.pid for each in events(run, "boot")}
    counts = dict.fromkeys(made.values(), 0)
    for evaluation in run.history.all(Evaluation):
        counts[evaluation.pid] += 1
    kept = {int(life): n for each in events(run, "restart") for life, n in each.fields["lives"].items()}
    return [counts[made[life]] - n for life, n in kept.items()]


def spool(cost_s):
    kills = (Kill(at_s=2, repeat=12, every_s=3.37, for_s=0.5, victims=(0,)),)
    scenario = calm(peers=4, islands=SMALL, duration_s=45, faults=kills)
    scenario = replace(scenario, workload=replace(scenario.workload, cost_s=cost_s))
    lost = [n for seed in SEEDS for n in lost_by_each_restart(watch(replace(scenario, seed=seed)))]
    return (
        f"{sum(map(bool, lost))} of {len(lost)} kills lost finished work, {statistics.mean(lost):.2f} evaluations each"
    )


def salvage():
    """Damage is seldom alone: one power cut, or one file server, harms every disk."""
    cut = (PowerLoss(at_s=10, for_s=1, victims="everyone", disk="damaged"),)
    runs = [watch(calm(islands=SMALL, duration_s=20, faults=cut, seed=seed), must_pass=False) for seed in range(20)]
    last = [{each.peer: each.fields["outcome"] for each in events(run, "restart")} for run in runs]
    lost = sum(outcome in ("lost", "new") for outcomes in last for outcome in outcomes.values())
    return f"{lost} of {6 * len(runs)} peers lost their islands"


def wait_for_the_best():
    faults = Churn(per_minute=0.03, down_s=60), PowerLoss(at_s=200, for_s=1, victims="everyone")
    scenario = calm(peers=100, islands=IslandSettings(count=1, population=2), duration_s=700, faults=faults)
    scenario = replace(scenario, workload=replace(scenario.workload, cost_s=20.0))
    waits = []
    for seed in SEEDS:
        run = watch(replace(scenario, seed=seed), must_pass=False)
        times = sorted(each.time - run.zero_s - 201 for each in events(run, "sure"))
        waits.append(round([time for time in times if time > 0][50]))
    return f"a majority of 100 is sure {waits} s after a power cut under churn"


if __name__ == "__main__":
    for cost_s in (0.05, 0.8):
        print(f"{cost_s} s, with the spool:", spool(cost_s))
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Evaluator, "salvage", lambda evaluator: asyncio.sleep(0, []))
            print(f"{cost_s} s, without:", spool(cost_s))
    print("with salvage:", salvage())
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(peer, "salvage", lambda old, new: schema.create(new))
        print("without:", salvage())
    print(wait_for_the_best())
