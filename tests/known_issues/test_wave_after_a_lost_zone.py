"""All of `falcon-heavy`, with only the clients that submit: journal/heavy-waves.md."""

from msgspec.structs import replace

from evoring.proving.scenario import load
from tests.known_issues.verdict import demand, demand_no_breach, known
from tests.peer.watched import events, watch


@known("the only peer that stays in one of the two zones must take a copy of everything")
def test_a_wave_with_weights_of_100_mb_leaves_in_time_after_a_zone_was_lost():
    scenario = load("falcon-heavy")
    clients = replace(scenario.clients, per_second=1, best=0, get=0, top=0.1, status=0, submit=0.9)
    for seed in (3, 1, 0, 2):  # the first that shows the bug ends the test
        run = watch(replace(scenario, clients=clients, duration_s=300, seed=seed), must_pass=False)
        demand_no_breach(run, departures="did not leave")
        demand(not events(run, "not_left"), run.failure)
