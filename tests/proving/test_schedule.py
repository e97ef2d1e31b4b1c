import tomllib
from collections import Counter

import msgspec
import pytest

from evoring.model.errors import InvalidInput
from evoring.peer.membership.placement import ring_order
from evoring.proving import faults
from evoring.proving.elastic import generate_elastic
from evoring.proving.faults import Choice
from evoring.proving.generate import generate
from evoring.proving.scenario import RingSettings, Scenario, as_toml, load, shipped_names
from evoring.proving.schedule import Cast, expand, severed
from evoring.proving.zoned import with_zones


def scenario(*trouble, peers=10, hosts=0, duration_s=30):
    return Scenario(ring=RingSettings(peers=peers, hosts=hosts), faults=trouble, duration_s=duration_s)


def played(plan, answer=()):
    cast = Cast(plan.ring.peers)
    steps = [(a.at_s, a.fault.kind, a.phase, cast.hit(a, answer)) for a in expand(plan)]
    return [step for step in steps if step[3]]


def test_churn_has_its_rate_and_its_mix_of_disks():
    churn = faults.Churn(per_minute=0.03, down_s=60, empty=1 / 3, old=0.1)
    crashes = [a for a in expand(scenario(churn, peers=600, duration_s=6000)) if a.downs]
    disks = Counter(a.fault.disk for a in crashes)
    assert len(crashes) == pytest.approx(1800, rel=0.08)
    assert disks["empty"] / len(crashes) == pytest.approx(1 / 3, abs=0.04)
    assert disks["old"] / len(crashes) == pytest.approx(0.1, abs=0.03)
    assert sum(a.fault.for_s for a in crashes) / len(crashes) == pytest.approx(60, rel=0.1)


def test_neighbours_are_adjacent_on_the_ring_and_a_host_is_whole():
    order = ring_order(10)
    neighbours = faults.Kill(victims=Choice(choose="neighbours", first=order[8], skip=1, count=3))
    assert played(scenario(neighbours))[0][3] == (order[9], order[0], order[1])
    assert played(scenario(faults.Kill(victims=Choice(choose="host", first=5)), peers=12, hosts=3))[0][3] == (
        4,
        5,
        6,
        7,
    )


def test_the_token_holder_is_resolved_once_and_its_watchers_lie_behind_it():
    order = ring_order(10)
    kill = faults.Kill(at_s=1, for_s=2, victims=Choice(choose="token_holder", count=3))
    victims = (order[1], order[0], order[9])
    assert played(scenario(kill), [order[1]]) == [(1, "kill", "begin", victims), (3, "kill", "end", victims)]


def test_a_peer_stays_down_while_any_fault_holds_it():
    overlapping = faults.Kill(at_s=1, for_s=4, victims=(0,)), faults.PowerLoss(at_s=2, for_s=8, victims=(0,))
    assert played(scenario(*overlapping)) == [(1, "kill", "begin", (0,)), (10, "power_loss", "end", (0,))]


def test_a_peer_that_left_is_retired_and_never_launched():
    steps = played(scenario(faults.Kill(at_s=1, for_s=4, victims=(0,)), faults.Leave(at_s=2, victims=(0,))))
    assert steps == [(1, "kill", "begin", (0,)), (35, "retire", "begin", (0,))]


def test_a_burst_goes_down_one_by_one_and_returns_at_once():
    burst = faults.Kill(at_s=1, spread_s=5, for_s=9, victims=Choice(choose="random", count=6))
    steps = played(scenario(burst))
    assert len({at_s for at_s, _, phase, _ in steps if phase == "begin"}) == 6
    assert [at_s for at_s, _, phase, _ in steps if phase == "end"] == [10] * 6


def test_shapes_of_partition():
    assert severed(faults.Partition(), [0], 3) == [({0}, {1, 2}), ({1, 2}, {0})]
    assert severed(faults.Partition(lose="received"), [0], 3) == [({1, 2}, {0})]
    assert severed(faults.Partition(lose="sent", bridges=(1,)), [0], 3) == [({0}, {2})]
    assert severed(faults.Partition(lose="sent", against=(1,)), [0], 3) == [({0}, {1})]


def test_random_scenarios_heal_survive_a_file_and_use_every_fault():
    kinds, sizes = set(), set()
    for seed in range(400):
        plan = generate(seed)
        assert msgspec.convert(tomllib.loads(as_toml(plan)), Scenario) == plan
        cast = Cast(plan.ring.peers)
        for action in expand(plan):
            cast.hit(action, [0])
            assert action.at_s <= plan.duration_s or action.fault.kind in ("stop", "retire")
        assert {peer for peer in range(plan.ring.peers) if cast.is_down(peer)} == cast.gone
        assert 2 * len(cast.gone) < plan.ring.peers
        kinds.update(type(fault) for fault in plan.faults)
        sizes.add(plan.ring.peers)
    for plan in [*map(generate_elastic, range(200)), *(with_zones(generate_elastic(seed)) for seed in range(200, 300))]:
        assert msgspec.convert(tomllib.loads(as_toml(plan)), Scenario) == plan and expand(plan)
        kinds.update(type(fault) for fault in plan.faults)
    assert kinds == set(faults.Fault.__args__)
    assert {1, 2, 3, 40} <= sizes


def test_every_shipped_scenario_says_what_it_is():
    assert all(load(name).description and expand(load(name)) for name in shipped_names())


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ('[[faults]]\nkind = "kil"', "kill"),
        ('[[faults]]\nkind = "kill"\nfor = 3', "for_s"),
        ('[[faults]]\nkind = "kill"\nvictims = [8]', "names peer 8"),
        ('[[faults]]\nkind = "kill"\nvictims = "neighbors"', "neighbours"),
        ('[[faults]]\nkind = "kill"\nat_s = 31', "after the faults end"),
        ('[[faults]]\nkind = "kill"\nat_s = nan', "at_s"),
        ('[[faults]]\nkind = "churn"\nempty = 0.7\nold = 0.7', "more than 1"),
        ("[workload]\ncost_s = -1", "cost_s"),
        ("[workload]\nenter_share = 0", "enter_share"),
        ("version = 2", "version"),
    ],
)
def test_a_wrong_file_is_refused_by_name(tmp_path, text, complaint):
    (tmp_path / "wrong.toml").write_text(text)
    with pytest.raises(InvalidInput, match=complaint):
        load(tmp_path / "wrong.toml")


def test_a_wrong_name_gets_the_nearest():
    with pytest.raises(InvalidInput, match="did you mean power-cut"):
        load("powercut")
