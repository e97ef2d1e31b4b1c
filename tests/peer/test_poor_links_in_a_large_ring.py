"""Readers at a majority that is well do not wait for the rest, in a ring that is too large for them to poll."""

import pytest
from msgspec.structs import replace

from evoring.model.search import ArchiveSettings
from evoring.peer.archive.leaderboard import Leaderboard
from evoring.peer.archive.poll import LeaderPoll
from evoring.peer.membership.placement import ring_order
from evoring.peer.rpc.health import Health
from evoring.peer.rpc.hubs import SMALL_RING
from evoring.peer.waiting import AutoResetEvent
from evoring.proving.faults import BadNetwork
from evoring.proving.history import OK, Call
from evoring.proving.scenario import Load
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, watch

READERS = Load(per_second=5, best=0.5, top=0.5, get=0, submit=0, zipf=0)


def reads_of(scenario, left_out=()):
    run = watch(replace(scenario, clients=READERS, workload=replace(scenario.workload, cost_s=2.0)), must_pass=False)
    reads = [each for each in run.history.all(Call) if each.operation in ("best", "top") and each.peer not in left_out]
    return [each for each in reads if run.zero_s + 4 < each.begin < run.zero_s + scenario.duration_s - 2]


@pytest.mark.parametrize(("poor_hubs", "limit_s"), [(4, 7), (0, 2)])
def test_reads_are_prompt_while_nearly_half_of_a_large_ring_is_on_poor_links(monkeypatch, poor_hubs, limit_s):
    """Such links raise the slack. With no poor hub, it is the hub that must not wait for them."""
    monkeypatch.setattr(Health, "slack_s", 4.0)
    order = ring_order(SMALL_RING + 8)
    poor = order[:poor_hubs] + order[5::2][: 17 - poor_hubs]
    fault = BadNetwork(at_s=1, victims=tuple(poor), delay_s=2.5, loss=0.1)
    scenario = calm(len(order), SMALL, ArchiveSettings(size=20), warm_up=15, duration_s=18, faults=[fault])
    reads = reads_of(replace(scenario, settle_s=0, finish_within_s=1), left_out=poor)
    assert len(reads) > 20 and {each.status for each in reads} == {OK}
    assert max(each.end - each.begin for each in reads) < limit_s


def test_top_does_not_wait_out_a_slow_hub_for_its_poll(monkeypatch):
    async def refresh(polls):
        await AutoResetEvent().wait(20)

    monkeypatch.setattr(LeaderPoll, "refresh", refresh)
    monkeypatch.setattr(Leaderboard, "_is_fresh", lambda *_: False)
    tops = [each for each in reads_of(calm(4, SMALL, duration_s=20)) if each.operation == "top"]
    assert len(tops) > 10 and {(each.status, each.exact_to) for each in tops} == {(OK, 0)}
    assert max(each.end - each.begin for each in tops) < 3
