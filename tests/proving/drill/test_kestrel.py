from collections import Counter

import pytest

from evoring.model.errors import InvalidInput
from evoring.peer.membership.placement import ring_order
from evoring.proving.drill.variant import Variant
from evoring.proving.faults import Churn
from evoring.proving.scenario import load
from evoring.proving.schedule import expand


def test_churn_has_the_standard_rate_and_disks():
    scenario = Variant(duration_s=30_000).of(load("kestrel"))
    churn_only = type(scenario)(
        duration_s=30_000, ring=scenario.ring, faults=tuple(f for f in scenario.faults if isinstance(f, Churn))
    )
    crashes = [action.fault for action in expand(churn_only) if action.downs]
    disks = Counter(crash.disk for crash in crashes)
    assert len(crashes) / 600 / 500 == pytest.approx(0.03, rel=0.05)
    assert disks["empty"] / len(crashes) == pytest.approx(1 / 3, abs=0.02)
    assert disks["old"] / len(crashes) == pytest.approx(0.1, abs=0.01)
    assert sum(crash.for_s for crash in crashes) / len(crashes) == pytest.approx(60, rel=0.05)


@pytest.mark.parametrize("name", ["kestrel", "kestrel-fast", "kestrel-aged"])
def test_three_neighbours_die_together_and_thirty_rejoin_at_once(name):
    scenario = load(name)
    actions = expand(scenario)
    (together,) = [action.victims for action in actions if action.downs and len(action.victims) > 1]
    places = [ring_order(600).index(peer) for peer in together]
    assert places == [(places[0] + step) % 600 for step in range(3)]
    launches = Counter(action.at_s for action in actions if action.launches and action.at_s < scenario.duration_s)
    assert max(launches.values()) == 30


def test_a_variant_moves_timed_faults_and_keeps_the_rate_of_churn():
    short = Variant(peers=16, duration_s=60, seed=7).of(load("kestrel"))
    assert (short.ring.peers, short.seed) == (16, 7)
    assert [(fault.at_s, fault.for_s) for fault in short.faults] == [(0, None), (0, None), (10, 12), (26, 15)]
    assert [(churn.per_minute, churn.down_s) for churn in short.faults[:2]] == [(0.01, 60), (0.02, 60)]


def test_a_variant_can_drop_faults_and_rediscovery():
    plain = Variant(no_faults=True, no_rediscovery=True, duration_s=5).of(load("kestrel"))
    assert (plain.faults, plain.workload.rediscover_share) == ((), 0)
    assert Variant().of(load("kestrel")) == load("kestrel")


@pytest.mark.parametrize("wrong", [{"peers": 0}, {"duration_s": -1}, {"duration_s": float("nan")}, {"seed": -1}])
def test_a_wrong_variant_is_refused(wrong):
    with pytest.raises(InvalidInput):
        Variant(**wrong).of(load("kestrel"))
