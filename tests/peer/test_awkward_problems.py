"""Problems that are valid, but unlike the usual workload."""

from msgspec.structs import replace

from evoring.model.search import IslandSettings
from evoring.proving.faults import Churn
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.fixtures.awkward_problems import GrowsFromOne, HugeStructures, with_a_fatal_child
from tests.peer.watched import calm, events, evolving, watch


def test_every_peer_finds_work_although_random_gives_one_structure():
    run = watch(calm(peers=8, duration_s=40, workload=Shape(cost_s=4)), problem=GrowsFromOne())
    made = [sum(each.peer == peer for each in run.history.all(Evaluation)) for peer in range(8)]
    assert min(made) >= 8
    assert {event.fields["reason"] for event in events(run, "done")} == {"an operator asked for the stop"}


def test_a_space_that_runs_out_ends_the_run_while_peers_keep_crashing():
    faults = (Churn(per_minute=1.0, down_s=3),)
    run = watch(calm(peers=12, duration_s=90, workload=Shape(cost_s=0.2, weights_bytes=10, space=60), faults=faults))
    assert len({each.id for each in run.history.all(Evaluation)}) == 60
    assert events(run, "finished")[0].time < run.zero_s + 60
    assert "run out" in events(run, "done")[0].fields["reason"]


def test_a_wide_child_that_takes_its_peer_down_is_dropped_or_given_up(monkeypatch):
    run, deaths = with_a_fatal_child(monkeypatch)
    assert 2 <= len(deaths) <= 7  # it is bred twice, and may be dropped the first time
    restarted_at = events(run, "restart", peer := deaths[-1])[-1].time
    assert sum(each.peer == peer and each.end > restarted_at for each in run.history.all(Evaluation)) > 20


def test_a_child_that_takes_its_peer_down_is_given_up_for_good_and_no_other(monkeypatch):
    run, deaths = with_a_fatal_child(monkeypatch, wide=False)  # so that it is saved while it waits
    (failure,) = events(run, "evaluation_failed")
    assert "went down 6 times" in failure.fields["error"]
    assert deaths == [failure.peer] * 6
    assert sum(each.peer == failure.peer and each.end > failure.time for each in run.history.all(Evaluation)) > 40


def test_huge_structures_do_not_swell_the_manifest():
    waiting = []

    def look(stage, machines):
        waiting.extend(len(boot.state.children) for boot in evolving(machines).values())

    scenario = calm(peers=1, islands=IslandSettings(count=2, population=200), duration_s=1, workload=Shape(cost_s=0.02))
    watch(replace(scenario, warm_up=2, settle_s=1), look, 0.1, HugeStructures())
    assert 20 < max(waiting) <= 2_000_000 // 60_000
