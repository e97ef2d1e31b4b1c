"""Any subset can leave with notice, and notice never costs the majority."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.model.search import ArchiveSettings
from evoring.peer.archive.repair import Repair
from evoring.peer.reconfiguration.coordinator import Coordinator
from evoring.peer.replication.transfer import Transfer
from evoring.proving.faults import Drain, Join, Kill, UnreadableDisk
from evoring.proving.history import OK, Call
from evoring.proving.workload import Shape
from tests.peer.fixtures.notice import notice, outcome
from tests.peer.watched import calm, events, watch


@pytest.mark.parametrize(("peers", "going", "spread_s"), [(5, 3, 0), (5, 4, 0), (20, 14, 1), (12, 11, 4)])
def test_any_subset_leaves(peers, going, spread_s):
    run, config, margin = outcome(calm(peers, duration_s=32, faults=(notice(range(going), spread_s=spread_s),)))
    assert sorted(config.by_id) == list(range(going, peers)) and margin >= 0
    assert len(events(run, "left")) == going and not events(run, "not_left")


def test_if_all_have_notice_all_stay_and_say_so():
    run = watch(calm(5, duration_s=32, faults=(notice(range(5), spread_s=0.9),)))
    assert not events(run, "left") and not events(run, "removed")
    assert [event.fields["message"].endswith("no other member stays") for event in events(run, "not_left")] == [
        True
    ] * 5


def test_members_that_are_down_lose_their_votes_if_those_that_stay_would_be_too_few():
    run, config, margin = outcome(
        calm(12, duration_s=32, faults=(Kill(at_s=1, for_s=27, victims=(0, 1, 2, 3)), notice(range(4, 9))))
    )
    assert [(each.id, each.voter) for each in sorted(config.members, key=lambda each: each.id)] == [
        *((id, False) for id in range(4)),
        *((id, True) for id in range(9, 12)),
    ]
    assert margin == 1 and len(events(run, "left")) == 5


def test_peers_that_cannot_hand_over_in_time_give_up_their_votes(monkeypatch):
    monkeypatch.setattr(Repair, "has_handed_over", lambda *_: False)
    run, config, margin = outcome(calm(8, duration_s=32, faults=(notice(range(5)),)))
    assert (len(config.members), margin, len(events(run, "not_left"))) == (8, 1, 5)


def test_a_request_that_is_never_answered_keeps_nobody_from_leaving(monkeypatch):
    ask, has_asked = Coordinator.ask, set()

    async def first_in_vain(coordinator, application=None):
        if coordinator not in has_asked and coordinator._register.exiting:
            has_asked.add(coordinator)
            await asyncio.sleep(12)
        return await ask(coordinator, application)

    monkeypatch.setattr(Coordinator, "ask", first_in_vain)
    assert len(events(watch(calm(5, duration_s=16, faults=(notice(range(3)),))), "left")) == 3


@pytest.mark.parametrize("seed", range(4))
def test_a_lost_reply_to_a_small_pull_keeps_nobody_from_leaving(monkeypatch, seed):
    pull, lost = Transfer._on_pull, set()

    def lose_the_first(transfer, request, sender):
        return pull(transfer, request, sender) if sender in lost else lost.add(sender)

    monkeypatch.setattr(Transfer, "_on_pull", lose_the_first)
    archive, workload = ArchiveSettings(size=20), Shape(weights_bytes=40)
    run = watch(calm(6, archive=archive, workload=workload, duration_s=16, faults=(notice([0]),), seed=seed))
    assert lost and events(run, "left")[0].time < run.zero_s + 3 + 5


@pytest.mark.parametrize("after_s", [0.5, 0.52, 0.55, 0.6, 0.7, 0.8])
def test_a_peer_that_gets_notice_while_it_applies_is_no_member_afterwards(after_s):
    scenario = calm(4, spare=1, duration_s=32, faults=(Join(at_s=3, victims=(4,)), notice([4], at_s=3 + after_s)))
    _, config, _ = outcome(scenario)
    assert sorted(config.by_id) == [0, 1, 2, 3]


@pytest.mark.parametrize(("unreadable_s", "event"), [(5, "left"), (20, "not_left")])
def test_a_peer_that_has_notice_waits_for_a_disk_that_it_cannot_read_yet(unreadable_s, event):
    faults = Kill(at_s=1, for_s=1, victims=(0,)), UnreadableDisk(at_s=1.5, for_s=unreadable_s, victims=(0,))
    run = watch(calm(5, duration_s=32, faults=(*faults, notice([0]))))
    assert len(events(run, event, peer=0)) == 1


def test_a_drain_just_after_adding_machines_waits_for_them_to_vote():
    scenario = calm(
        3, spare=3, duration_s=25, faults=(Join(at_s=1, victims=(3, 4, 5)), Drain(at_s=2.5, victims=(0, 1, 2)))
    )
    run, config, margin = outcome(scenario)
    assert [call.status for call in run.history.all(Call) if call.operation == "drain"][-1] == OK
    assert (sorted(config.by_id), margin) == ([3, 4, 5], 1)


def test_wide_peers_leave_though_results_keep_coming():
    shape, faults = Shape(cost_s=6, cost_spread=0.9, weights_bytes=40), (notice(range(3)),)
    scenario = calm(4, workload=shape, warm_up=4, duration_s=16, faults=faults)
    run = watch(replace(scenario, ring=replace(scenario.ring, evaluators=64)))
    assert [event.time - run.zero_s - 3 < 6 for event in events(run, "left")] == [True] * 3
