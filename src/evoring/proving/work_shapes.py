"""Gives a random scenario another kind of work: wide peers, long evaluations, or a finite space across a `continue`.

The draws have a stream of their own, so the ring and the faults of a seed stay as they are.
"""

import math
from random import Random
from typing import Literal

from msgspec.structs import replace

from evoring.model.search import StopRules
from evoring.proving import faults
from evoring.proving.scenario import Scenario

WIDE_SHARE = 0.25
LONG_SHARE = 0.25  # of the rings of up to LONG_RING peers; an idle ring costs as much to simulate as a busy one
LONG_RING = 10
CONTINUED_SHARE = 0.2
FIRST_VARIED_SEED = 200_000_000  # lower ones are named in tests and records, and stay as they were
BUNDLED_SHARE = 0.25
FILL_COPIES = 8  # of each first member, which costs no time to make. They cross the link before the faults begin
MOST_BUNDLE_BYTES = 20e6
TRAITS_SHARE = 0.25
FIRST_REPEATING_SEED = 10**12  # likewise
REPEATS_SHARE = 0.2
REPEATS_BUNDLE_BYTES = 300_000
READ_ERRORS_SHARE = 0.5  # of the scenarios with bundles
MOST_EVALUATORS = 512
MOST_EVALUATIONS_PER_S = 120.0

_DIRECTIONS: tuple[Literal["maximize", "minimize"], ...] = ("maximize", "minimize")


def with_other_work(scenario: Scenario) -> Scenario:
    rng = Random(f"work/{scenario.seed}")
    scenario = replace(scenario, workload=replace(scenario.workload, cost_spread=rng.choice((0.0, 0.2, 0.9))))
    if scenario.machines.burnt:
        return scenario  # its cost is fitted to its cores
    if rng.random() < WIDE_SHARE:
        scenario = _wide(scenario, rng)
    if rng.random() < LONG_SHARE and scenario.ring.peers <= LONG_RING:
        scenario = _costing(scenario, rng.choice((10.0, 30.0, 30.0, 120.0)), rng)
    return _continued(scenario, rng) if rng.random() < CONTINUED_SHARE else scenario


def with_bundles(scenario: Scenario, share: float = BUNDLED_SHARE) -> Scenario:
    """A peer's results then need from a small part of its link to most of it. As many entries fit as before."""
    rng, workload, search = Random(f"bundles/{scenario.seed}"), scenario.workload, scenario.search
    if scenario.seed < FIRST_VARIED_SEED or rng.random() >= share:
        return scenario
    link_bytes = 1e6 * scenario.machines.bandwidth_mb_s * workload.cost_s / max(scenario.ring.widths)
    bundle_bytes = int(min(rng.choice((0.005, 0.02, 0.1)) * link_bytes, MOST_BUNDLE_BYTES))
    disk_mb = round(search.archive.disk_mb * (1 + bundle_bytes / max(workload.weights_bytes + 200, 4096)), 3)
    fill_s = FILL_COPIES * scenario.shape.members * bundle_bytes / (1e6 * scenario.machines.bandwidth_mb_s)
    return replace(
        scenario,
        warm_up=round(scenario.warm_up_s + fill_s, 1),
        workload=replace(workload, bundle_bytes=bundle_bytes),
        search=replace(search, archive=replace(search.archive, disk_mb=disk_mb)),
    )


def _wide(scenario: Scenario, rng: Random) -> Scenario:
    evaluators = min(rng.choice((2, 4, 8, 8, 16, 64, 64)), MOST_EVALUATORS // scenario.ring.peers)
    ring = replace(scenario.ring, evaluators=evaluators)
    least_s = round(ring.peers * evaluators / MOST_EVALUATIONS_PER_S, 2)
    return _costing(replace(scenario, ring=ring), max(scenario.workload.cost_s, least_s), rng)


def _costing(scenario: Scenario, cost_s: float, rng: Random) -> Scenario:
    """The first children end while the faults rage. Sometimes the islands fill as slowly."""
    longest_s = cost_s * (1 + scenario.workload.cost_spread)
    workload = replace(scenario.workload, cost_s=cost_s)
    warm_up_s = max(scenario.warm_up_s, longest_s - scenario.duration_s * rng.uniform(0.2, 1.0))
    if rng.random() < 0.3:
        workload, warm_up_s = replace(workload, fill_cost_s=cost_s), scenario.warm_up_s + longest_s
    finish_within_s = scenario.finish_within_s + 3 * longest_s
    return replace(scenario, workload=workload, warm_up=round(warm_up_s, 1), finish_within_s=finish_within_s)


def _continued(scenario: Scenario, rng: Random) -> Scenario:
    """The run is stopped or spends a budget, and is continued. A `continue` that comes before the finish is refused."""
    ring, workload, duration_s = scenario.ring, scenario.workload, scenario.duration_s
    per_s = sum(ring.widths) / workload.cost_s
    first_s = duration_s * rng.uniform(0, 0.3)
    budget = max(int(per_s * (scenario.warm_up_s + first_s)), 1)
    if rng.random() < 0.6:
        space = min(budget + rng.choice((1, 10, 60)), 150)
        budget = min(budget, space * 2 // 3 + 1)
        cost_s = round(sum(ring.widths) * (scenario.warm_up_s + first_s) / budget, 2)
        workload = replace(workload, space=space, cost_s=min(cost_s, 3 * workload.cost_s))
    more = budget + rng.choice((1, 10, 10, 100_000))
    stop, trouble = StopRules(evaluations=budget), list[faults.Fault]()
    if rng.random() < 0.4:
        stop, trouble, more = StopRules(), [faults.Stop(at_s=round(first_s, 3))], 100_000
    for share in sorted(rng.uniform(0.3, 0.98) for _ in range(rng.randint(1, 3))):
        trouble.append(faults.Continue(at_s=round(duration_s * share, 3), to={"evaluations": more}))
        more += 10
    kept = [
        fault for fault in scenario.faults[: rng.choice((0, 2, 100))] if not (workload.space and _needs_a_best(fault))
    ]
    return replace(
        scenario,
        search=replace(scenario.search, stop=stop),
        workload=workload,
        faults=(*kept, *trouble),
        finish_within_s=scenario.finish_within_s + 6 * workload.cost_s,
    )


def _needs_a_best(fault: faults.Fault) -> bool:
    """A finite space has no cheap first results."""
    return isinstance(fault, faults.Aimed) and fault.victims == "best_holders"


def with_traits(scenario: Scenario, share: float = TRAITS_SHARE) -> Scenario:
    """Gives that share of scenarios several objectives, niches, constraints, or some of each."""
    rng = Random(f"traits/{scenario.seed}")
    if scenario.seed < FIRST_VARIED_SEED or rng.random() >= share:
        return scenario
    problem, workload = scenario.search.problem, scenario.workload
    has_front, has_niches = rng.choice(((1, 0), (1, 0), (1, 0), (0, 1), (0, 1), (1, 1), (0, 0)))
    if has_front:
        directions = [problem.direction, *rng.choices(_DIRECTIONS, k=rng.choice((1, 1, 2, 3)))]
        problem = replace(problem, objectives=dict(zip("abcd", directions, strict=False)))
    if has_niches:
        problem = replace(problem, niches=rng.choice(((3,), (4, 4), (12, 12), (50, 50, 40))))
    workload = replace(workload, violation_share=rng.choice((0.0, 0.3)) if has_front or has_niches else 0.3)
    if has_front or has_niches:  # elites are kept whatever the budget, so they must be light to stay within a tiny one
        light = math.ceil(10 * scenario.search.archive.disk_mb)
        workload = replace(
            workload, weights_bytes=min(workload.weights_bytes, light), bundle_bytes=min(workload.bundle_bytes, light)
        )
    return replace(scenario, search=replace(scenario.search, problem=problem), workload=workload)


def with_repeats(scenario: Scenario, share: float = REPEATS_SHARE) -> Scenario:
    """Two sides evaluate the same structures, to results with bundles that tie or not, and differ in their traits."""
    rng, search, peers = Random(f"repeats/{scenario.seed}"), scenario.search, scenario.ring.peers
    if scenario.seed < FIRST_REPEATING_SEED or rng.random() >= share or not 1 < peers <= LONG_RING:
        return scenario
    problem = replace(search.problem, noisy=True)
    if rng.random() < 0.3:
        problem = replace(problem, objectives={"a": problem.direction, "b": rng.choice(_DIRECTIONS)})
    else:
        problem = replace(problem, niches=rng.choice(((6, 6), (30, 30))))
    workload = replace(scenario.workload, has_noisy_traits=True, rediscover_share=0.6, pool_size=30, enter_share=1.0)
    half = faults.Choice(choose="random", share=0.5)
    return replace(
        scenario,
        search=replace(search, problem=problem, archive=replace(search.archive, disk_mb=1000)),
        workload=replace(workload, noise=rng.choice((0.0, 0.3)), bundle_bytes=REPEATS_BUNDLE_BYTES),
        faults=(*scenario.faults, faults.Partition(at_s=0, for_s=scenario.duration_s / 2, victims=half)),
    )


def with_read_errors(scenario: Scenario, share: float = READ_ERRORS_SHARE) -> Scenario:
    """For a while the bundles of some peers, often all, cannot be read or seem to be gone. No byte is harmed."""
    rng = Random(f"read errors/{scenario.seed}")
    if scenario.seed < FIRST_REPEATING_SEED or not scenario.workload.bundle_bytes or rng.random() >= share:
        return scenario
    fault = faults.UnreadableDisk(
        at_s=round(scenario.duration_s * rng.uniform(0.2, 0.9), 3),
        for_s=rng.choice((1.5, 3.0, 20.0)),
        victims="everyone" if rng.random() < 0.5 else faults.Choice(choose="neighbours", count=rng.choice((1, 3))),
        share=rng.choice((1.0, 0.3)),
        writes_fail=rng.random() < 0.5,
        bundles="absent" if rng.random() < 0.5 else "unreadable",
    )
    return replace(scenario, faults=(*scenario.faults, fault))
