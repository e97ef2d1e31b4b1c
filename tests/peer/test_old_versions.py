"""A version of a peer's state is merged when it turns up, however many sessions have come since (P2, P8)."""

import pytest
from msgspec.structs import replace

from evoring.peer.island_replication.manifest import SESSIONS_KEPT
from evoring.peer.membership.placement import ring_order
from evoring.proving.faults import Join, Kill, Partition
from tests.peer.watched import calm, events, evolving, watch

OWNER, HOLDER = 1, 3
RESTARTS = SESSIONS_KEPT + 2
BACK_S = 25 + 6 * RESTARTS


@pytest.mark.parametrize("only_on", ["its own old disk", "a holder"])
def test_results_that_turn_up_after_many_restarts_reach_the_leaderboard(only_on):
    restarts = Kill(at_s=25, for_s=0.5, victims=(OWNER,), repeat=RESTARTS, every_s=6)
    if only_on == "a holder":
        cut = Partition(at_s=3, for_s=16, victims=(OWNER, HOLDER))
        away = Kill(at_s=17, for_s=BACK_S - 17, victims=(HOLDER,))
    else:
        cut = Partition(at_s=3, for_s=16, victims=(OWNER,))
        away = Kill(at_s=BACK_S, for_s=1, victims=(OWNER,), disk="old", old_by_s=BACK_S - 18)
    faults = cut, Kill(at_s=17, for_s=3, victims=(OWNER,), disk="empty"), restarts, away
    stranded, listed = set(), []

    def look(stage, machines):
        nodes = evolving(machines)
        if len(listed) == 19:  # the warm-up takes 5 s
            stranded.update(nodes[OWNER].outbox.records)
        listed.append(sum(nodes[0].index.get(id) is not None for id in stranded) if 0 in nodes else 0)

    scenario = calm(peers=5, duration_s=BACK_S + 25, faults=faults)
    archive = replace(scenario.search.archive, size=5000)  # every result is a leader
    workload = replace(scenario.workload, rediscover_share=0.0)
    watch(replace(scenario, search=replace(scenario.search, archive=archive), workload=workload), look)
    assert len(stranded) - listed[BACK_S - 5] >= 10, "too few are stranded to show anything"
    assert listed[-1] == len(stranded)


def test_an_old_copy_that_turns_up_in_a_ring_that_has_grown_is_no_loss():
    owner, holder, *_ = ring_order(5)
    faults = (
        Kill(at_s=8, for_s=BACK_S + 22, victims=(holder,)),
        Kill(at_s=25, for_s=0.5, victims=(owner,), repeat=RESTARTS, every_s=6),
        Join(at_s=BACK_S + 5, victims=(5, 6, 7, 8)),
    )
    run = watch(calm(peers=5, spare=4, duration_s=BACK_S + 50, faults=faults))
    last = events(run, "restart", owner)[-1].fields
    assert (last["outcome"], "merged in" in last["message"]) == ("resumed", True)


def test_a_cached_copy_is_not_merged_again_once_its_session_is_forgotten():
    """Two fallbacks stand in for the holders for a while, and then keep their copies as a cache."""
    owner, *holders = ring_order(5)[:3]
    away = Kill(at_s=3, for_s=12, victims=tuple(holders))
    restarts = Kill(at_s=25, for_s=0.1, victims=(owner,), repeat=RESTARTS, every_s=4)
    run = watch(calm(peers=5, duration_s=30 + 4 * RESTARTS, faults=(away, restarts)))
    reports = [each.fields["message"] for each in events(run, "restart", owner)]
    assert len(reports) > RESTARTS and [each for each in reports if "merged in" in each] == []
