"""No machine has all the copies of anything while another could take one: journal/machines-as-domains.md."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.model.search import ArchiveSettings
from evoring.peer.membership.config import Leaving
from evoring.peer.membership.holders import Rule
from evoring.peer.membership.members import MemberState
from evoring.peer.ports import History
from evoring.proving.faults import Drain, FullDisk, Kill, PowerLoss, SlowDisk
from evoring.proving.generate import generate
from evoring.proving.history import Call, Evaluation
from evoring.proving.uneven import FIRST_UNEVEN_SEED
from evoring.proving.workload import Shape
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.placement import on_hosts, view
from tests.peer.fixtures.shared_link import ISLANDS as ONE_ISLAND
from tests.peer.fixtures.submits import ISLANDS, QUICK, Inheriting, poor, submit_all
from tests.peer.shared_link import narrow_the_link
from tests.peer.watched import calm, events, evolving, watch


@pytest.mark.parametrize("sizes", [(3, 1, 1), (8, 1, 1), (32, 1, 1), (12, 2, 1, 1)])
@pytest.mark.parametrize("trouble", ["none", "down", "slow", "full"])
def test_islands_and_rows_leave_a_wide_machine_whatever_ails_another(sizes, trouble):
    hosts = [host for host, size in enumerate(sizes) for _ in range(size)]
    ailing = len(hosts) - 1
    rows = [MemberState(peer, 1, 0, "a", "") for peer in range(1, ailing)]
    members = view(
        on_hosts(hosts), [*rows, MemberState(ailing, 1, trouble == "down", "a", "", is_slow=trouble == "slow")]
    )
    unable = {ailing} if trouble == "full" else set()

    def machines_of(maker, holders):
        """A slow peer's disk keeps what it has made itself."""
        is_passed_over = trouble != "none" and (trouble, maker) != ("slow", ailing)
        return {hosts[peer] for peer in holders if not (peer == ailing and is_passed_over)}

    for at, owner in enumerate(members.order):
        assert len(machines_of(owner, [owner, *members.holders_by(members.islands_rule(owner), unable)])) > 1
        for writer in range(len(hosts)):
            assert len(machines_of(writer, members.holders_by(Rule(at, 2, True, first=writer), unable))) > 1


@pytest.mark.parametrize("fault", [Kill, FullDisk])
def test_a_drain_does_not_take_the_last_copies_outside_a_machine(fault):
    async def script(stage, machines):
        await asyncio.sleep(8)
        assert await submit_all(machines[:1], poor(6)) == {"Acknowledged": 6}
        await asyncio.sleep(32 - stage.now())
        obstacles = (await machines[0].request("status", None)).obstacles
        return [each.remedy for each in obstacles if each.kind == "leaving"]

    faults = fault(at_s=2, for_s=33, victims=(3,)), Drain(at_s=16, victims=(4,))
    scenario = calm(5, ISLANDS, workload=QUICK, warm_up=0, duration_s=45, faults=faults)
    run, remedies = follow(replace(scenario, ring=replace(scenario.ring, hosts=(3, 1, 1))), script, Inheriting())
    assert [each.time > 35 for each in events(run, "left")] == [True]
    assert ["peers [3] are down or have failing disks" in each for each in remedies] == [True]


def test_status_misses_the_copies_that_are_all_on_one_machine():
    async def script(stage, machines):
        await asyncio.sleep(4)
        assert await submit_all(machines[:1], poor(6)) == {"Acknowledged": 6}
        await asyncio.sleep(28 - stage.now())
        return await machines[0].request("status", None)

    scenario = calm(
        5, ISLANDS, workload=QUICK, warm_up=0, duration_s=30, faults=(Kill(at_s=9, for_s=21, victims=(4,)),)
    )
    _, status = follow(replace(scenario, ring=replace(scenario.ring, hosts=(4, 1))), script, Inheriting())
    assert status.missing_copies >= 6 and status.under_replicated_s > 10


def test_copies_on_siblings_hide_no_stale_copy_beyond_a_narrow_link(monkeypatch):
    made, ages, said = [], [], []

    def look(stage, machines):
        if stage.now() < 35 and len(nodes := evolving(machines)) == 6:
            made.append([nodes[peer].state.evaluations for peer in range(4)])
            for peer in range(4):
                copies = (each for holder in (4, 5) for each in nodes[holder].snapshots.of(peer))
                copied = max((each.version.evaluations for each in copies), default=0)
                ages.append(sum(then[peer] > copied for then in made))
            said.extend(row.under_replicated_s for peer, row in nodes[0].progress.rows.items() if peer < 4)

    narrow_the_link(monkeypatch, 0.6, 0)
    shape = Shape(cost_s=0.3, fill_cost_s=0.3, weights_bytes=100_000, enter_share=1, trend=0, rediscover_share=0)
    times = {"warm_up": 0, "duration_s": 35, "settle_s": 1, "finish_within_s": 1}
    scenario = calm(6, ONE_ISLAND, ArchiveSettings(size=1), workload=shape, **times)
    watch(replace(scenario, ring=replace(scenario.ring, hosts=(4, 1, 1), sites=(1, 2))), look, must_pass=False)
    assert max(ages) <= 15 and min(made[-1]) > 10
    assert max(said) > max(ages) / 2


def test_a_small_machine_has_room_for_the_rows_of_a_wide_one(monkeypatch):
    times = {}
    monkeypatch.setattr(History, "widen", lambda history, wanted: times.update({history: wanted}))
    scenario = calm(6, ISLANDS, workload=QUICK, warm_up=0, duration_s=2, settle_s=1)
    watch(replace(scenario, ring=replace(scenario.ring, hosts=(4, 1, 1))), must_pass=False)
    assert sorted(times.values()) == [1, 1, 1, 1, 2, 2]


def test_a_random_scenario_that_loses_its_wide_machine_beside_a_full_one_loses_only_the_last_seconds():
    scenario = generate(FIRST_UNEVEN_SEED + 7, most_peers=10)
    assert scenario.ring.hosts == (4, 1, 1) and [type(each) for each in scenario.faults] == [FullDisk, PowerLoss]
    run = watch(scenario)
    lost_at = run.zero_s + scenario.faults[1].at_s
    for peer in range(4):
        made = sum(each.peer == peer and each.end < lost_at - 15 for each in run.history.all(Evaluation))
        assert events(run, "restart", peer)[1].fields["evaluations"] >= made > 0
    assert not any(call.lost_entries for call in run.history.all(Call))


def test_a_drain_does_not_wait_for_a_slow_peer_that_is_offered_nothing():
    """The wide machine has too many of the peers for an entry to need another, so the slow peer stands in for none."""

    async def script(stage, machines):
        await asyncio.sleep(3)
        assert await submit_all(machines, poor(24)) == {"Acknowledged": 24}

    faults = SlowDisk(at_s=12, for_s=58, victims=(6,), sync_s=5), Drain(at_s=28, victims=(7,))
    archive, work = ArchiveSettings(size=5, copies=2), replace(QUICK, cost_s=2.0)
    scenario = calm(8, ISLANDS, archive, workload=work, warm_up=0, duration_s=70, faults=faults)
    run, _ = follow(replace(scenario, ring=replace(scenario.ring, hosts=(6, 1, 1))), script, Inheriting())
    assert events(run, "slow", 6)[0].time < 28 and [each.time < 70 for each in events(run, "left")] == [True]


def test_a_leaver_waits_for_a_slow_peer_only_to_take_entries():
    rows = [MemberState(peer, 1, 0, "a", "", is_slow=peer == 4) for peer in range(1, 5)]
    members = view(on_hosts([0, 1, 1, 1, 2]).changed([0], leaving=Leaving.DRAINED), rows)
    at, heirs = members.positions[4], members.config.staying
    assert not members.may_leave_to([1, 2, 3], [1, 2, 3, 4], {4}, Rule(at, 3), heirs)
    assert members.may_leave_to([1, 2], [1, 2, 4], (), Rule(at, 2, by_capacity=True, first=1), heirs)
