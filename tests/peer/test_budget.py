"""People pay for evaluations, so `stop.evaluations` counts every call of the fitness function."""

import asyncio
from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace

from evoring.model.search import IslandSettings, StopRules
from evoring.peer.restart.restore import Restart
from evoring.peer.rpc import hubs
from evoring.peer.termination.shares import Shares, Use, share_out
from evoring.proving.faults import ChangeRules, Churn, Continue, Drain, Join, Kill, Partition, StalledDisk
from evoring.proving.history import Evaluation
from evoring.proving.sim.evaluator import Logged
from evoring.proving.workload import Shape
from tests.peer.fixtures.budget import Plain
from tests.peer.watched import calm, events, evolving, watch


def spend(budget, peers, cost_s, duration_s, faults=(), who=lambda event: True):
    """The evaluations that were made, and the time that they took."""
    islands, shape = IslandSettings(count=1, population=10), Shape(cost_s=cost_s)
    scenario = calm(
        peers, islands, stop=StopRules(evaluations=budget), workload=shape, duration_s=duration_s, faults=faults
    )
    run = watch(scenario, problem=Plain())
    assert {event.fields["reason"] for event in events(run, "done") if who(event)} == {
        f"the ring has made its {budget:,} evaluations"
    }
    made = run.history.all(Evaluation)
    return len(made), max(each.end for each in made) - min(each.begin for each in made)


@pytest.mark.parametrize(
    ("budget", "peers", "cost_s"), [(100, 3, 0.005), (100, 1, 0.005), (5, 12, 0.5), (300, 24, 2.0), (6000, 8, 0.02)]
)
def test_a_calm_ring_makes_its_budget_without_idling(budget, peers, cost_s):
    busy_s = budget * cost_s / peers
    made, took_s = spend(budget, peers, cost_s, busy_s + 20)
    assert made == budget
    assert took_s < 1.05 * busy_s + 2 * cost_s + 3


def test_fast_peers_take_over_the_share_of_slow_ones(monkeypatch):
    monkeypatch.setattr(Logged, "cost_s", lambda logged, _: 1.0 if logged._process[0] else 0.01)
    made, took_s = spend(2000, 5, 0.01, 40)
    assert made == 2000
    assert took_s < 2000 / 104 + 6


def test_the_share_of_a_peer_that_is_down_goes_to_the_others():
    made, took_s = spend(3000, 4, 0.02, 50, (Kill(at_s=3, victims=(2,), for_s=40),))
    assert 3000 <= made <= 3030
    assert took_s < (3000 - 400) * 0.02 / 3 + 3  # it had made 400


def test_crashes_neither_spoil_the_count_nor_keep_the_run_from_ending():
    made, _ = spend(5000, 8, 0.05, 60, (Churn(per_minute=1.0, down_s=3),))
    assert 5000 <= made <= 5050


def test_wide_peers_make_exactly_what_a_continue_adds():
    scenario = calm(4, stop=StopRules(evaluations=150), workload=Shape(cost_s=3, cost_spread=0.5), duration_s=50)
    faults = (Continue(at_s=30, to={"evaluations": 160}),)
    run = watch(replace(scenario, ring=replace(scenario.ring, evaluators=12), faults=faults), problem=Plain())
    began = [each.begin < run.zero_s + 30 for each in run.history.all(Evaluation)]
    assert (began.count(True), began.count(False)) == (150, 10)


def test_a_budget_that_is_set_late_takes_back_what_is_queued():
    lowered = ChangeRules(at_s=1, to={"evaluations": 50}, confirmed=True)
    scenario = calm(3, workload=Shape(cost_s=12), warm_up=2, duration_s=30, faults=(lowered,))
    run = watch(replace(scenario, ring=replace(scenario.ring, evaluators=16)), problem=Plain())
    assert len(run.history.all(Evaluation)) == 50


def test_a_newcomer_that_becomes_the_hub_does_not_give_away_what_others_still_have(monkeypatch):
    def look(stage, machines):
        for node in evolving(machines).values() if round(stage.now()) == 3 else ():
            node.progress.sharing = max(node.progress.sharing, 99 << 16)  # as after many sharings
        if len(nodes := evolving(machines)) == 4:
            given.append(sum(node.termination.allowance() + node.state.evaluations for node in nodes.values()))

    given = []
    monkeypatch.setattr(hubs, "_in_turn", lambda ctx, hub: iter([max(ctx.config.by_id, default=0)]))
    scenario = calm(3, stop=StopRules(evaluations=1000), spare=1, duration_s=8, faults=(Join(victims=(3,)),))
    watch(scenario, look, every_s=0.5, problem=Plain())
    assert max(given) == 1000


def test_what_waits_behind_a_long_evaluation_goes_to_an_idle_peer(monkeypatch):
    monkeypatch.setattr(Logged, "cost_s", lambda logged, _: 1.0 if logged._process[0] else 40.0)
    made, took_s = spend(40, 4, 1.0, 60)
    assert made == 40 and took_s < 41


def test_a_peer_that_is_cut_off_goes_on_beyond_its_share():
    scenario = calm(5, stop=StopRules(evaluations=1000), workload=Shape(cost_s=0.1), warm_up=1, duration_s=70)
    run = watch(replace(scenario, faults=(Partition(at_s=2, for_s=60, victims=(0,)),)), problem=Plain())
    alone = [each.begin for each in run.history.all(Evaluation) if each.peer == 0]
    assert len(alone) > 500 and max(later - earlier for earlier, later in pairwise(alone)) < 5


def test_a_peer_goes_on_while_other_hubs_keep_voiding_its_share(monkeypatch):
    answer = Shares._on_ask

    async def overtaken(shares, ask, sender):
        share = await answer(shares, ask, sender)
        if sender == 0 and share.number < 40 << 16:
            await asyncio.sleep(0.5)
            await answer(shares, replace(ask, least_number=share.number + 1), sender)
        return share

    monkeypatch.setattr(Shares, "_on_ask", overtaken)
    run = watch(calm(3, stop=StopRules(evaluations=1000), workload=Shape(cost_s=0.1), duration_s=20), problem=Plain())
    assert min(each.begin for each in run.history.all(Evaluation) if each.peer == 0) < 12


def test_a_sharing_that_missed_a_peer_still_voids_its_share(monkeypatch):
    def look(stage, machines):
        nodes = evolving(machines)
        if round(stage.now()) == 4:  # as if it had shared alone, behind a partition that has just healed
            shares = nodes[0].termination._shares
            shares._share = replace(shares._share, number=99 << 16, limit=900)
            nodes[0].progress.sharing = 99 << 16
        given.append(sum(node.termination.allowance() + node.state.evaluations for node in nodes.values()))

    given = []
    watch(calm(3, stop=StopRules(evaluations=1000), duration_s=8, settle_s=0), look, problem=Plain())
    assert given[3] > 1000 == given[10]


def test_shares_never_exceed_what_is_left_and_leave_nothing_over():
    rng = Random(0)
    for _ in range(2000):
        rates = [rng.choice((0.0, 1e-4, 1.0, 200 * rng.random())) for _ in range(rng.randrange(1, 9))]
        uses = {peer: Use(rng.randrange(50), rng.randrange(5), rate) for peer, rate in enumerate([1.0, *rates])}
        absent, left = {99: 7} if rng.random() < 0.5 else {}, rng.choice((-3, 0, 5, 100, 10**6))
        limits = share_out(left, uses, absent)
        assert all(limits[peer] >= use.made + use.begun for peer, use in uses.items())
        begun, made = sum(use.begun for use in uses.values()), sum(use.made for use in uses.values())
        assert sum(limits.values()) - made - sum(absent.values()) == max(left, begun)


@pytest.mark.parametrize("at_s", [6, 7, 8, 9])
def test_a_peer_that_drains_near_the_end_is_credited_in_full(at_s):
    made, _ = spend(120, 11, 1.5, 40, (Drain(at_s=at_s, victims=(3,)),), who=lambda event: event.peer != 3)
    assert made == 120


def test_a_submit_beyond_the_budget_leaves_no_room_for_a_child():
    uses = {0: Use(4, 3, 1.0, submitted=1), 1: Use(4, 4, 1.0, submitted=2)}
    assert share_out(4, uses, {}) == {0: 6, 1: 6}
    assert share_out(7, uses, {}) == {0: 7, 1: 8}


def test_a_ring_that_starts_slowly_does_not_spend_again_what_its_last_peer_had_made(monkeypatch):
    """Only the spools know of the last results, and the disks hold up the start for longer than a hub waits."""
    restore = Restart.restore

    async def restore_late(restart, disk_was_damaged):
        await asyncio.sleep(0.8 * (restart._ctx.me == 2))
        await restore(restart, disk_was_damaged)

    monkeypatch.setattr(Restart, "restore", restore_late)
    faults = StalledDisk(at_s=15, for_s=25, victims="everyone"), Kill(at_s=30, for_s=1, victims="everyone")
    shape, stop = Shape(cost_s=11, fill_cost_s=11), StopRules(evaluations=6)
    run = watch(calm(3, stop=stop, workload=shape, faults=faults, duration_s=50), problem=Plain())
    assert len(run.history.all(Evaluation)) == 6
