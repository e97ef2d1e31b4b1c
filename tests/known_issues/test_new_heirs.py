"""Peers with large weights get notice while their heirs, who have just joined, still fetch their own shares."""

from pathlib import Path

from msgspec.structs import replace

from evoring.proving.elastic import generate_elastic
from evoring.proving.scenario import load
from evoring.proving.sim import simulate
from tests.known_issues.verdict import demand_no_breach, known


@known("a second wave finds the heirs' links full; the checker leaves their traffic out, so it may ask too much")
def test_peers_leave_in_time_although_their_heirs_are_new():
    demand_no_breach(simulate(generate_elastic(441000489)), departures="of notice in a sound ring, and did not leave")


@known("not traced; one seed in 24 shows it, so a shift in timing may move it to another")
def test_so_do_those_with_weights_of_8_mb():
    scenario = load(str(Path(__file__).parents[1] / "peer" / "missed-notice.toml"))
    run = simulate(replace(scenario, seed=scenario.seed + 7))
    demand_no_breach(run, departures="of notice in a sound ring, and did not leave")
