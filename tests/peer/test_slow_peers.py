"""A slow machine costs what a dead one does: journal/slow-machines.md."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring import Result
from evoring.model.record import seal
from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.proving.faults import BadNetwork, Pause, SlowDisk, SlowPeer, Stop
from evoring.proving.history import Call, Evaluation
from evoring.proving.workload import Shape
from tests.peer.fixtures.bundles import obstacles
from tests.peer.fixtures.configure import follow
from tests.peer.watched import calm, events, evolving, watch, without_repeats

FAULTS = {
    "processor": SlowPeer(at_s=2, for_s=40, victims=(3,), factor=31, period_s=1.55),
    "disk": SlowDisk(at_s=2, for_s=40, victims=(3,), sync_s=5),
    "link": BadNetwork(at_s=2, for_s=40, victims=(3,), delay_s=0.8),
}


def ring(*faults, peers=8, duration_s=42, **changes):
    work = Shape(cost_s=0.2, fill_cost_s=0.2, members=10, weights_bytes=2000, trend=50, rediscover_share=0)
    scenario = calm(peers, IslandSettings(count=1, population=10), ArchiveSettings(size=50), workload=work)
    clients = replace(scenario.clients, per_second=6, best=0.2, get=0, top=0.6, submit=0.2)
    scenario = replace(scenario, ring=replace(scenario.ring, **changes), clients=clients)
    return replace(scenario, warm_up=5, duration_s=duration_s, faults=faults)


@pytest.mark.parametrize("cause", FAULTS)
def test_the_others_keep_their_rate_their_lists_and_their_submits(monkeypatch, cause):
    without_repeats(monkeypatch)  # the log of evaluations leaves out their time
    run = watch(ring(FAULTS[cause]))
    (slow,) = events(run, "slow")
    assert (slow.peer, slow.fields["cause"]) == (3, cause) and slow.time < run.zero_s + 2 + 14
    since, until = slow.time + 5, run.zero_s + 42
    for peer in set(range(8)) - {3}:
        own = (each for each in run.history.all(Evaluation) if each.peer == peer)
        assert sum(max(0, min(each.end, until) - max(each.begin, since)) for each in own) >= 0.97 * (until - since)
    calls = [each for each in run.history.all(Call) if each.peer != 3 and since < each.begin < until]
    tops = [each for each in calls if each.operation == "top"]
    assert tops and all(each.exact_to >= 10 and each.unreachable == 1 for each in tops)
    assert max(each.end - each.begin for each in calls if each.operation == "submit") < 2


def test_status_names_it_until_it_has_recovered_and_it_then_holds_copies_again():
    async def script(stage, machines):
        seen = []
        for _ in range(2):
            await asyncio.sleep(25 + 15 * len(seen))
            holders = {peer for node in evolving(machines).values() for peer in node.replicator.holders()}
            seen.append(("passed_over" in await obstacles(machines[0]), 3 in holders))
        return seen

    scenario = ring(replace(FAULTS["disk"], for_s=20), duration_s=70)
    assert follow(scenario, script)[1] == [(True, False), (False, True)]


@pytest.mark.parametrize("cause", FAULTS)
def test_a_run_finishes_while_one_is_passed_over(cause):
    run = watch(ring(replace(FAULTS[cause], for_s=100), Stop(at_s=20), duration_s=102))
    assert events(run, "slow") and events(run, "finished")[0].time < run.zero_s + 100


@pytest.mark.parametrize(
    "fault",
    [
        replace(FAULTS["disk"], victims="everyone", for_s=20),
        replace(FAULTS["link"], victims="everyone", for_s=20),
        Pause(at_s=2, for_s=10, victims=(3,)),
    ],
    ids=["all disks", "all links", "one pause"],
)
def test_nobody_is_passed_over_for_what_all_share_or_for_one_pause(fault):
    assert not events(watch(ring(fault, duration_s=24)), "slow")


def test_the_only_peer_of_another_zone_still_gets_every_entry_and_island():
    async def script(stage, machines):
        await asyncio.sleep(25)
        node = evolving(machines)[0]
        members, slow = node.ctx.members, list(node.ctx.members.slow)
        return slow, [7 in list(members.holders(at))[:3] for at in range(8)], 7 in node.replicator.holders()

    scenario = ring(replace(FAULTS["disk"], victims=(7,)), sites=(7, 1), zones=True)
    assert follow(scenario, script)[1] == ([7], [True] * 8, True)


def test_no_list_is_exact_below_a_result_that_it_holds_back():
    held = []

    def look(stage, machines):
        node = evolving(machines).get(3)
        if node and not held and 3 in node.ctx.members.unpolled:
            held.append(stage.now())
            node.outbox.expect(seal(bytes(16), b"0", (), Result(1e9)), 0.0)  # as if its sync never ended

    run = watch(ring(FAULTS["disk"], duration_s=28), look, must_pass=False)
    tops = [each for each in run.history.all(Call) if each.operation == "top" and each.peer != 3]
    late = [each.exact_to for each in tops if held[0] + 7 < each.begin < run.zero_s + 28]
    assert late and not any(late)


def test_a_peer_that_has_yet_to_get_its_results_back_counts_as_unreachable():
    def look(stage, machines):
        if (node := evolving(machines).get(3)) and stage.now() > 8:
            node.outbox.restoring_since = 1e18  # so that it is never overdue

    run = watch(ring(peers=4, duration_s=12), look, every_s=0.5, must_pass=False)
    tops = [each for each in run.history.all(Call) if each.operation == "top" and 14 < each.begin < run.zero_s + 12]
    assert {each.unreachable for each in tops} == {1}
