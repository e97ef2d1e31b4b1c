"""Says in the terms of a history what a scenario set up and inflicted."""

from collections import Counter
from collections.abc import Iterable
from typing import cast, get_args

from evoring.proving import faults, history
from evoring.proving.scenario import Scenario
from evoring.proving.schedule import Action, Peers, severed

MASS_REJOIN_PEERS = 10
LOOKS_AFTER_S = (*range(1, 10), *range(10, 30, 2), 30, 35, 40, 50)


def setup(scenario: Scenario, cost: history.Cost, skew_s: float = 0.0) -> history.Setup:
    machines, ring, shape = scenario.machines, scenario.ring, scenario.workload
    shape = shape if cost == "simulated" else shape.with_real_bytes()
    shares_cores = cost == "simulated" and machines.burnt and machines.cores
    return history.Setup(
        name=scenario.name,
        peers=scenario.ring.places,
        cost=cost,
        weights_bytes=shape.weights_bytes,
        bundle_bytes=shape.bundle_bytes,
        bundle_crossing_s=shape.bundle_bytes / (1e6 * machines.least_mb_s),
        copies=scenario.search.archive.copies,
        archive_size=scenario.search.archive.size,
        archive_disk_mb=scenario.search.archive.disk_mb,
        direction=scenario.search.problem.direction,
        islands=scenario.search.islands.count,
        population=scenario.search.islands.population,
        skew_s=skew_s,
        aged=scenario.ring.aged_archive_mb > 0,
        slots=ring.widths if isinstance(ring.evaluators, tuple) else ring.evaluators,
        slowdown=(ring.places + sum(ring.widths)) / machines.cores if shares_cores else 1.0,
        cost_s=max(shape.cost_s, shape.fill_cost_s) * (1 + shape.cost_spread),
        space=scenario.workload.space,
        roster=scenario.ring.named,
        stop=scenario.search.stop,
        retire_after_s=scenario.search.members.retire_after_s,
        old_folders=scenario.fork.peers,
        restores_show=cost != "simulated" or machines.backups == "files",
        targets=scenario.targets,
        zones=tuple(ring.zone_of(peer).partition("/")[0] for peer in range(ring.places)) if ring.zones else (),
        site_round_trip_s=machines.site_round_trip_s,
        signs=scenario.shape.signs,
        has_niches=bool(scenario.shape.niches),
        repeats_records=not scenario.problem.noisy,
    )


def mass_rejoin_s(scenario: Scenario, actions: Iterable[Action]) -> float | None:
    """When the most peers are launched together, if that is many. The heal does not count."""
    launched: Counter[float] = Counter()
    for action in actions:
        if action.launches and isinstance(action.victims, tuple) and action.at_s < scenario.duration_s:
            launched[action.at_s] += len(action.victims)
    return next((at_s for at_s, peers in launched.most_common(1) if peers >= MASS_REJOIN_PEERS), None)


def looks_at_copies_s(scenario: Scenario, actions: Iterable[Action]) -> list[float]:
    """When to count the copies of each entry: for a while after a whole zone has first vanished for good."""
    ring = scenario.ring
    for action in (each for each in actions if ring.zones and isinstance(each.fault, faults.Leave)):
        spared = set(range(ring.places)).difference(action.victims if isinstance(action.victims, tuple) else ())
        if 0 < len(set(map(ring.site_of, spared))) < ring.site_count:
            return [action.at_s + after_s for after_s in LOOKS_AFTER_S if action.at_s + after_s < scenario.duration_s]
    return []


def condition(action: Action, victims: Peers, peers: int, now: float) -> history.Fault | history.Lifted | None:
    """The item for the begin or end of a lasting condition. None for crashes and for what the operator does."""
    fault = action.fault
    key = f"{fault.kind}-{action.episode}"
    if not victims:
        return None
    match fault:
        case faults.Partition():
            cuts = severed(fault, victims, peers)
            sides = tuple(tuple(sorted(side)) for side in cuts[0])
            if not all(sides):
                return None
            item = history.Fault(now, key, "partition", sides=sides, one_way=len(cuts) == 1)
        case faults.BadNetwork():
            delay_s = fault.delay_s + fault.jitter_s + (fault.reorder_s if fault.reorder else 0.0)
            item = history.Fault(now, key, "network", victims, loss=fault.loss, delay_s=delay_s)
        case faults.SlowPeer():
            item = history.Fault(now, key, "slow_peer", victims, delay_s=fault.period_s * (1 - 1 / fault.factor))
        case faults.SlowDisk():
            item = history.Fault(now, key, "slow_disk", victims, delay_s=fault.sync_s)
        case faults.FullDisk(twins_only=True):
            item = history.Fault(now, key, "full_twin_disk", victims)
        case faults.Lasting() if fault.kind in get_args(history.FaultKind):
            item = history.Fault(now, key, cast(history.FaultKind, fault.kind), victims)
        case _:
            return None
    return item if action.phase == "begin" else history.Lifted(now, key)
