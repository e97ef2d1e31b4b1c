"""A machine whose fitness function is not the run's must not contribute. tests/ring/test_fitness.py has real edits."""

import pytest
from msgspec.structs import replace

from evoring import Result
from evoring.model.search import StopRules
from evoring.proving.faults import Drain, Join, Kill, Partition, Start
from evoring.proving.history import Evaluation, Launch
from tests.peer.fixtures.evaluator_check import (
    Flat,
    Inherits,
    contributed,
    evaluations,
    old_run,  # noqa: F401
    ring,  # noqa: F401
)
from tests.peer.watched import events, evolving

# ruff: noqa: F811


def checks(ring, run, peer, begin_s=0):
    """Beside the two evaluations that the repeat of a record takes."""
    repeats = sum(event.time > begin_s for event in events(run, "record_repeated", peer))
    calls = sum(each == peer and time > begin_s for each, time in ring.calls)
    return calls - evaluations(run, peer, begin_s) - 2 * repeats


@pytest.mark.parametrize("wrong", [{0}, {1, 2, 4}, {0, 1, 2, 3, 4}])
@pytest.mark.parametrize("offset", [100, -0.01])
def test_founders_that_differ_are_never_members_however_many_they_are(ring, wrong, offset):
    start = Start(victims=(0, 1, 2, 3, 4), min_peers=max(1, 5 - len(wrong)))
    run, stopped = ring(lambda peer, *_: offset * (peer in wrong), cost_s=3, started=False, faults=(start,))
    assert stopped == wrong and not any(evaluations(run, peer) for peer in wrong)
    founded = [event for event in events(run, "epoch") if event.time < 20]
    assert {event.peer for event in founded} == set(range(5)) - wrong
    assert all(event.fields["members"] == 5 - len(wrong) for event in founded)


@pytest.mark.parametrize("kind", ["quick", "slow", "old", "noisy"])
@pytest.mark.parametrize("is_cut_off", [False, True])
def test_wrong_newcomers_never_apply_and_a_right_one_joins(ring, request, kind, is_cut_off):
    if kind == "old":
        request.getfixturevalue("old_run")
    cut = (Partition(at_s=4, for_s=40, victims=(3, 4, 5, 6, 7)),) * is_cut_off
    run, stopped = ring(
        lambda peer, *_: 0.5 * (peer > 3),
        lambda peer, _: "stale" if peer > 3 else "init",
        peers=3,
        spare=5,
        cost_s=12 if kind == "slow" else 0.3,
        noisy=kind == "noisy",
        duration_s=120 if kind == "slow" else 60,
        faults=(*cut, Join(at_s=5, victims=(3, 4, 5, 6, 7))),
    )
    assert stopped == {4, 5, 6, 7}
    assert {event.peer for event in events(run, "applying")} == {0, 1, 2, 3} and evaluations(run, 3)


@pytest.mark.parametrize(
    ("peers", "launch"), [(3, Kill(at_s=5, for_s=1, victims=(2,), disk="empty")), (2, Join(at_s=6, victims=(2,)))]
)
def test_a_wrong_machine_with_an_id_of_the_roster_never_serves(ring, peers, launch):
    def error(peer, time, _):
        return 0.5 * (peer == 2 and time > 7)

    run, stopped = ring(error, peers=peers, spare=3 - peers, roster=3, cost_s=2, faults=(launch,))
    assert stopped == {2} and all(event.time < 7 for event in events(run, "boot", 2))
    assert max(event.fields["members"] for event in events(run, "epoch")) == peers


def test_a_machine_that_has_left_does_not_get_back_in_with_stale_data(ring):
    run, stopped = ring(
        lambda peer, time, _: 0.5 * (peer == 1 and time > 15),
        lambda peer, time: "stale" if peer == 1 and time > 15 else "init",
        cost_s=2,
        duration_s=30,
        faults=(Drain(at_s=1, victims=(1,)), Join(at_s=15, victims=(1,), disk="intact")),
    )
    assert stopped == {1} and events(run, "left", 1)
    assert max(event.time for event in events(run, "epoch", 0) if event.time < 30) < 15


@pytest.mark.parametrize(("cost_s", "cost"), [(0.5, 1), (12, 0)])
def test_a_new_machine_pays_one_evaluation_for_all_its_workers_and_a_restart_none(ring, cost_s, cost):
    faults = (Kill(at_s=3, victims=(1,), for_s=1),)
    run, stopped = ring(lambda *_: 0, peers=3, slots=8, cost_s=cost_s, duration_s=8, faults=faults, problem=Flat())
    assert evaluations(run, 1, 7)
    assert not stopped and [checks(ring, run, peer) for peer in range(3)] == [cost] * 3


def test_checks_are_no_part_of_a_budget(ring):
    run, _ = ring(lambda *_: 0, stop=StopRules(evaluations=100))
    assert len({each.id for each in run.history.all(Evaluation)}) == len(run.history.all(Evaluation)) == 100


@pytest.mark.parametrize("cost_s", [0.1, 3])
def test_a_machine_that_goes_wrong_with_no_sign_sets_no_record_even_after_a_restart(ring, cost_s):
    seen = {}

    def look(stage, machines):
        seen.update({id: node.progress.causes for id, node in evolving(machines).items()})

    times = {"duration_s": 70, "faults": (Kill(at_s=60, victims=(2,), for_s=1),)}
    run, stopped = ring(lambda peer, time, _: 100 * (peer == 2 and time > 35), cost_s=cost_s, look=look, **times)
    assert stopped == {2} and len(events(run, "fitness_differs")) == 2
    assert 2 in [cause.peer for cause in seen[0] if "fitness function differs" in cause.error]
    assert max(event.fields["fitness"] for event in contributed(run)) < 1


def test_one_confirmed_record_releases_all_that_wait_on_a_wide_peer(ring):
    class Leaps(Inherits):
        def breed(self, parents, rng):
            return rng.random() + 1000 * (ring.calls[-1][1] > 20)

        def evaluate(self, structure, parents):
            return Result(structure)

    run, stopped = ring(lambda *_: 0, peers=1, slots=16, cost_s=3, duration_s=90, problem=Leaps())
    leaps = sorted(made.end for made in run.history.all(Evaluation) if made.fitness > 1000)
    repeats = [event for event in events(run, "record_repeated") if leaps[0] < event.time < leaps[0] + 7]
    assert not stopped and leaps[15] - leaps[0] < 3.1 and len(repeats) == 1


@pytest.mark.parametrize("is_wrong", [False, True])
def test_a_wild_record_outlives_a_kill_during_its_check_unless_the_machine_is_wrong(ring, is_wrong):
    leaps = []

    class Leaps(Inherits):
        def evaluate(self, structure, parents):
            if not leaps and len(ring.calls) > 12:
                leaps.append(structure)
            return Result(structure + 100 * (structure in leaps))

    def kill_once(stage, machines):
        if leaps and len(stage.history.all(Launch)) == 1:
            machines[0].take_down("kill")
            machines[0].launch([], "intact")

    def error(peer, time, fitness):
        return 0.5 * (is_wrong and bool(leaps))

    run, stopped = ring(error, peers=1, cost_s=3, duration_s=60, look=kill_once, problem=Leaps())
    if is_wrong:
        assert stopped == {0} and max(event.fields["fitness"] for event in contributed(run)) < 1
    else:
        [leap] = [each for each in run.history.all(Evaluation) if each.fitness > 100]
        assert leap.pid == 1 and leap.id in [event.fields["id"] for event in contributed(run)]
        assert run.report["P2"].outcome == "kept"


def test_a_machine_on_which_another_figure_changes_with_no_sign_is_found(ring):
    class Changes(Flat):
        def evaluate(self, structure, parents):
            return Result(0.5, violation=float(ring.calls[-1:] > [(0, 10)]))

    run, stopped = ring(lambda *_: 0, peers=1, cost_s=0.02, duration_s=60, problem=Changes())
    assert stopped == {0} and "which was 0" in events(run, "fitness_differs")[0].fields["message"]


def test_a_figure_that_did_not_repeat_at_first_stops_nobody_later(ring, old_run):
    class WarmsUp(Flat):
        def evaluate(self, structure, parents):
            return Result(0.5, violation=(len(ring.calls) > 0) + (len(ring.calls) > 100))

    run, stopped = ring(lambda *_: 0, peers=1, cost_s=0.02, duration_s=60, problem=WarmsUp())
    assert not stopped and checks(ring, run, 0, 10)


def test_a_violation_that_has_varied_may_be_gone_after_a_restart(ring, old_run):
    class Timed(Inherits):
        def evaluate(self, structure, parents):
            is_slow = ring.calls[-1:] < [(0, 10)]
            return replace(super().evaluate(structure, parents), violation=is_slow * (1 + len(ring.calls)))

    faults = (Kill(at_s=9, victims=(0,), for_s=3),)
    run, stopped = ring(lambda *_: 0, peers=1, cost_s=0.02, duration_s=70, problem=Timed(), faults=faults)
    assert not stopped and checks(ring, run, 0, 12)


def test_a_machine_whose_scores_turn_poor_is_found_for_a_thousandth_of_its_time(ring):
    run, stopped = ring(lambda peer, time, _: -0.01 * (peer == 1 and time > 10), peers=2, cost_s=0.02, duration_s=90)
    assert stopped == {1} and 1 < checks(ring, run, 0) <= 1 + evaluations(run, 0) / 1000


@pytest.mark.parametrize(("after_s", "by"), [(0, 0.01), (10, 100)])
def test_a_fluke_in_a_check_or_a_record_stops_nobody_and_is_not_kept(ring, after_s, by):
    once = [by]
    run, stopped = ring(lambda peer, time, _: once.pop() if once and peer == 1 and time > after_s else 0)
    assert not stopped and not once and max(event.fields["fitness"] for event in contributed(run)) < 1


def test_a_fluke_among_the_best_results_does_not_bar_a_comment(ring):
    once = [0.3]
    run, stopped = ring(
        lambda peer, time, fitness: once.pop() if once and peer == 2 and time > 4 and fitness > 0.8 else 0,
        lambda _, time: "comment" if time > 23 else "init",
        duration_s=30,
        faults=(Kill(at_s=20, victims=(2,), for_s=3),),
    )
    assert not once and max(event.fields["fitness"] for event in contributed(run)) < 1
    assert not stopped and evaluations(run, 2, 26)


@pytest.mark.parametrize("disk", ["intact", "empty", None])
@pytest.mark.parametrize("offset", [0, -0.01])
def test_an_edit_that_touches_only_good_candidates_is_caught(ring, disk, offset):
    run, stopped = ring(
        lambda peer, time, fitness: offset * (peer == 1 and time > 13 and fitness > 0.6),
        lambda peer, time: "edited" if peer == 1 and time > 13 else "init",
        faults=(Kill(at_s=10, victims=(1,), for_s=3, disk=disk),) if disk else (),
    )
    assert stopped == ({1} if offset else set()) and bool(evaluations(run, 1, 17)) == (not offset)


@pytest.mark.parametrize("offset", [0, -0.01])
def test_a_whole_old_run_that_restarts_on_new_code_is_held_to_its_first_results(ring, old_run, offset):
    run, stopped = ring(
        lambda _, time, __: offset * (time > 13),
        lambda _, time: "edited" if time > 13 else "init",
        peers=3,
        faults=(Kill(at_s=10, victims=(0, 1, 2), for_s=3),),
    )
    assert stopped == ({0, 1, 2} if offset else set())
    assert (evaluations(run, 0, 13) > evaluations(run, 0, 22)) == (not offset)


def test_rounding_stops_nobody_even_where_the_fitness_is_zero(ring):
    run, stopped = ring(
        lambda peer, time, fitness: 1e-6 * (time > 13) - fitness * (fitness > 0.3),
        lambda _, time: "moved" if time > 13 else "init",
        direction="minimize",
        faults=(Kill(at_s=10, victims=(0, 1, 2), for_s=3),),
    )
    assert not stopped and events(run, "finished")


def test_missing_data_is_no_difference(ring):
    def error(peer, time, _):
        if peer in (1, 5) and 11 < time < 100:
            raise FileNotFoundError("flights.csv")
        return 0

    faults = Kill(at_s=10, victims=(1,), for_s=1, disk="empty"), Join(at_s=10, victims=(5,))
    run, stopped = ring(error, spare=1, cost_s=0.5, duration_s=140, faults=faults)
    assert not stopped and evaluations(run, 1, 100) and evaluations(run, 5, 100)
    assert all("flights.csv" in events(run, "evaluation_failed", peer)[0].fields["error"] for peer in (1, 5))
    assert events(run, "applying", 5)[0].time > 100


@pytest.mark.parametrize("peers", [1, 3])
def test_without_a_reference_a_noisy_fitness_that_is_not_declared_stops_every_peer(ring, old_run, peers):
    assert ring(lambda peer, time, _: peer + time, peers=peers)[1] == set(range(peers))
