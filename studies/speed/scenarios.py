"""A standard scenario at the size of the machines at hand, with changes. Its name is `BASE[+CHANGE...]:SECONDS`.

python -m studies.speed.scenarios kestrel+light+partition:60 600 > scenario.toml
"""

import sys
from collections.abc import Callable

from msgspec.structs import replace

from evoring.proving.drill.variant import Variant
from evoring.proving.faults import Choice, Churn, Partition
from evoring.proving.scenario import Scenario, as_toml, load

STANDARD_CORES = 600
WARM_UP_S = 30.0  # the first copies and archive entries have been sent by then
FINISH_WITHIN_S = 10.0  # the target, as a wait for the worst case is paid for on every machine


def _reads(scenario: Scenario) -> Scenario:
    """A hundred times the reads, and as many submits as before."""
    clients = scenario.clients
    return replace(scenario, clients=replace(clients, per_second=100 * clients.per_second, submit=clients.submit / 100))


def _partition(scenario: Scenario) -> Scenario:
    """A quarter of the ring is cut off for the middle two thirds of the run."""
    sixth_s = scenario.duration_s / 6
    cut = Partition(at_s=sixth_s, for_s=4 * sixth_s, victims=Choice(choose="neighbours", share=0.25))
    return replace(scenario, faults=(*scenario.faults, cut))


def _steady(scenario: Scenario) -> Scenario:
    """Only the 3% a minute. In a short run of a small ring, the two bursts would be most of the crashes."""
    return replace(scenario, faults=tuple(fault for fault in scenario.faults if isinstance(fault, Churn)))


def _light(scenario: Scenario) -> Scenario:
    """Weights of 1 KB, in islands of 25, so that a large ring fits one machine."""
    search = replace(scenario.search, islands=replace(scenario.search.islands, population=25))
    return replace(scenario, search=search, workload=replace(scenario.workload, weights_bytes=1000))


def _heavy(scenario: Scenario) -> Scenario:
    """Weights of 2 MB, in islands of 25 so that the copies fit the disks. The first copies take longer."""
    search = replace(scenario.search, islands=replace(scenario.search.islands, population=25))
    workload = replace(scenario.workload, weights_bytes=2_000_000, fill_cost_s=0.1)
    return replace(scenario, search=search, workload=workload, warm_up=3 * WARM_UP_S)


CHANGES: dict[str, Callable[[Scenario], Scenario]] = {
    "calm": Variant(no_faults=True).of,
    "quiet": Variant(requests_per_second=0).of,
    "busy": Variant(requests_per_second=100).of,  # all the standard clients, however small the ring
    "uniform": lambda scenario: replace(scenario, clients=replace(scenario.clients, zipf=0)),
    "brief": lambda scenario: replace(scenario, settle_s=1),  # for the costs alone
    "steady": _steady,
    "reads": _reads,
    "partition": _partition,
    "light": _light,
    "heavy": _heavy,
}


def named(name: str, cores: int) -> Scenario:
    """A ring of under 600 cores gets its share of the clients."""
    words, _, seconds = name.partition(":")
    base, *changes = words.split("+")
    standard = load(base)
    scenario = Variant(
        peers=cores // max(standard.ring.widths),
        duration_s=float(seconds or standard.duration_s),
        warm_up_s=WARM_UP_S,
        requests_per_second=standard.clients.per_second * min(1, cores / STANDARD_CORES),
    ).of(standard)
    for change in changes:
        scenario = CHANGES[change](scenario)
    islands = replace(scenario.search.islands, founders=scenario.search.islands.population)
    search = replace(scenario.search, islands=islands)
    return replace(scenario, search=search, finish_within_s=FINISH_WITHIN_S)


if __name__ == "__main__":
    print(as_toml(named(sys.argv[1], int(sys.argv[2]))))
