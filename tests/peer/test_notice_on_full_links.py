"""Leavers whose heirs have more to fetch than the notice allows: journal/bugs/leavers-wait-for-third-copies.md."""

import pytest
from msgspec import convert

from evoring.peer.membership.members import Members, Wish
from evoring.proving.elastic import generate_elastic
from evoring.proving.generate import LAB_CHURN, generate
from evoring.proving.scenario import Scenario
from evoring.proving.zoned import with_zones
from tests.peer.watched import events, evolving, watch

WAVE = {
    "warm_up": "full",
    "duration_s": 25,
    "settle_s": 5,
    "ring": {"peers": 24, "sites": 2, "zones": True, "shuffle": 1, "evaluators": [[2, 12], [4, 4], [18, 1]]},
    "machines": {"site_round_trip_s": 0.002, "bandwidth_mb_s": 2},
    "search": {"islands": {"count": 2, "population": 40}, "archive": {"size": 30}},
    "workload": {"cost_s": 8, "weights_bytes": 25_000, "rediscover_share": 0.3, "enter_share": 0.25},
    "clients": {"per_second": 0},
    "faults": [{"kind": "preempt", "at_s": 8, "victims": {"choose": "random", "share": 0.5}, "leave_within_s": 9.8}],
}


@pytest.mark.parametrize("seed", range(2))
def test_half_of_a_ring_with_a_few_wide_heirs_leaves_and_every_state_is_then_in_two_zones(monkeypatch, seed):
    wish_for, ring, zones = Members.wish_for, [], []

    def note_the_copies(members, wish):
        wish_for(members, wish)
        nodes = {node.ctx.me: node for node in evolving(ring[0]).values()} if wish == Wish.GO else {}
        for owner in nodes and nodes[members.me].snapshots.manifests.keys() & members.config.by_id.keys():
            heirs = (id for id, node in nodes.items() if members.stays(id) and node.snapshots.of(owner))
            zones.append(len(set(map(members.config.zone_of, heirs))))

    monkeypatch.setattr(Members, "wish_for", note_the_copies)
    run = watch(convert(WAVE | {"seed": seed}, Scenario), lambda stage, machines: ring.append(machines))
    assert len(events(run, "left")) == 12 and set(zones) == {2}


def test_peers_with_large_weights_leave_within_a_short_notice_while_others_join():
    watch(with_zones(generate_elastic(440200583, 4, 24, LAB_CHURN)))


def test_half_of_a_ring_with_distant_peers_leaves_within_a_short_notice():
    watch(with_zones(generate(440700209, 1, 40, LAB_CHURN)))
