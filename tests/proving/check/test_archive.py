"""P1, P3 and P4: each exemption is tried just inside and just outside its edge."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from evoring.proving import history as h
from evoring.proving.check import check
from tests.proving.check.fixtures.archive import ID, archived
from tests.proving.check.story import Story, key


def test_a_run_that_tests_nothing_keeps_nothing():
    assert {verdict.outcome for verdict in check(Story().history).verdicts} == {"not exercised"}


def test_a_fault_that_was_not_applied_fails_the_run():
    story = Story()
    story.add(h.NotApplied(3, "power_loss", "no such switch"))
    assert not check(story.history).passed


def test_survival_is_exercised_only_once_a_holder_fails():
    story, first, *_ = archived()
    story.audit(100, [(ID, 1.0)])
    assert story.outcome("P1") == "not exercised"
    story.wipe(20, first)
    assert story.outcome("P1") == "kept"


@pytest.mark.parametrize("holders", [(0, 1), (0, 1, 1)])
def test_three_distinct_holders_are_due(holders):
    story = Story()
    story.archive(10, ID, holders)
    assert "3 distinct ones are due" in story.evidence("P1")


@pytest.mark.parametrize(("retired_at", "breached"), [(9, False), (11, True)])
def test_a_ring_keeps_fewer_copies_only_after_a_retirement(retired_at, breached):
    story = Story(3)
    story.event(retired_at, 0, "retired", peer=2)
    story.archive(10, ID, (0, 1))
    assert bool(story.evidence("P1")) == breached


@pytest.mark.parametrize(("last_at", "outcome"), [(49, "kept"), (56, "breached")])
def test_a_loss_is_excused_only_if_the_holders_fail_close_together(last_at, outcome):
    story, first, second, third, _ = archived()
    story.wipe(20, first, down_s=50)
    story.wipe(30, second, down_s=50)
    story.wipe(last_at, third)
    story.audit(200, [])
    assert story.outcome("P1") == outcome


def test_a_holder_that_is_cut_off_cannot_be_expected_to_repair():
    story, first, second, third, _ = archived()
    story.wipe(20, first, second)
    story.cut_off(15, 100, third)
    story.wipe(100, third)
    story.audit(200, [])
    assert story.outcome("P1") == "kept"


@pytest.mark.parametrize(
    ("disk", "copied_at", "outcome"),
    [("intact", None, "breached"), ("old", 11, "breached"), ("old", 9, "kept"), ("damaged", None, "kept")],
)
def test_the_candidate_returns_with_any_holders_disk(disk, copied_at, outcome):
    story, first, second, third, _ = archived()
    story.wipe(20, first, second, third)
    story.kill(25, third)
    story.launch(30, third, "old", copied_at if disk == "old" else 19)
    if disk == "damaged":
        story.kill(31, third)
        story.launch(32, third, disk)
    story.audit(200, [])
    assert story.outcome("P1") == outcome


@pytest.mark.parametrize(("down", "unreachable", "breached"), [(3, 3, False), (3, 0, True), (2, 2, True)])
def test_a_404_must_own_up_to_the_holders_that_it_did_not_ask(down, unreachable, breached):
    story, *holders, other = archived()
    story.kill(12, *holders[:down])
    story.call(13, other, "get", argument=ID, status=404, unreachable=unreachable)
    assert bool(story.evidence("P1")) == breached


def test_the_archive_must_keep_the_better_of_two_evaluations():
    story, *holders, _ = archived()
    story.archive(12, ID, holders, fitness=2.0)
    story.audit(100, [(ID, 1.0)])
    assert "worse fitness 1.0" in story.evidence("P1")


def test_an_id_twice_in_one_read():
    story, *_ = archived()
    story.call(20, 0, "top", [(ID, 1.0)])
    assert story.outcome("P3") == "kept"
    story.call(21, 0, "top", [(ID, 1.0), (ID, 1.0)])
    assert story.outcome("P3") == "breached"


@pytest.mark.parametrize("operation", ["best", "top", "status"])
@pytest.mark.parametrize(("direction", "second"), [("maximize", 1.0), ("minimize", 3.0)])
def test_the_best_may_not_fall_in_any_view(operation, direction, second):
    story = Story(direction=direction)
    story.call(10, 0, "best", [(ID, 2.0)])
    story.call(11, 1, operation, [(key(2), second)])
    assert story.outcome("P4") == "breached"


@pytest.mark.parametrize(
    ("operation", "status", "breached"),
    [("best", 404, True), ("top", 200, True), ("best", 503, False), ("status", 200, False)],
)
def test_an_empty_archive_is_a_fall_but_a_refusal_is_not(operation, status, breached):
    story = Story()
    story.call(10, 0, "best", [(ID, 2.0)])
    story.call(11, 1, operation, status=status)
    assert bool(story.evidence("P4")) == breached


@pytest.mark.parametrize(("offsets", "breached"), [([], True), ([0.1, 0.14], True), ([-0.08, 0.08], False)])
def test_clocks_that_were_measured_to_differ_excuse_that_much_and_no_more(offsets, breached):
    story = Story(skew_s=0.1)
    story.history.extend(h.ClockOffset(each, each) for each in offsets)
    story.call(10, 0, "best", [(ID, 2.0)], took_s=1)
    story.call(11.15, 1, "best", [(ID, 1.0)])
    assert bool(story.evidence("P4")) == breached


@given(st.lists(st.tuples(st.integers(0, 30), st.integers(1, 5), st.integers(0, 4)), max_size=12), st.integers(0, 2))
def test_falls_are_those_that_comparing_every_pair_finds(reads, skew_s):
    story = Story(1, skew_s=skew_s)
    for begin, took_s, fitness in reads:
        story.call(begin, 0, "best", [(ID, fitness)], took_s=took_s)
    fallen = sum(any(b + t + skew_s < begin and f > fitness for b, t, f in reads) for begin, _, fitness in reads)
    assert check(story.history)["P4"].breach_count == fallen


@pytest.mark.parametrize(
    ("wiped", "apart_s", "others_cut_off", "excused"),
    [(4, 0, True, True), (3, 0, True, False), (4, 5, True, False), (4, 0, False, False)],
)
def test_only_a_majority_wiped_at_once_with_the_only_copies_excuses_a_fall(wiped, apart_s, others_cut_off, excused):
    story = Story()
    if others_cut_off:
        story.cut_off(5, 15, 4, 5, 6)
    story.call(10, 0, "best", [(ID, 2.0)])
    for peer in range(wiped):
        story.wipe(14 + peer * apart_s, peer)
        story.catch_up(17 + peer * apart_s, peer)
    story.call(60, 6, "best", [(key(2), 1.0)])
    assert story.outcome("P4") == ("kept" if excused else "breached")


@pytest.mark.parametrize(("copied_at", "outcome"), [(9, "kept"), (11, "breached")])
def test_an_old_disk_that_is_newer_than_the_read_excuses_no_fall(copied_at, outcome):
    story = Story(3)
    story.cut_off(5, 15, 2)
    story.call(10, 0, "best", [(ID, 2.0)])
    story.wipe(11.5, 0)
    story.kill(11.5, 1)
    story.launch(13, 1, "old", copied_at)
    story.call(60, 2, "best", [(key(2), 1.0)])
    assert story.outcome("P4") == outcome


def read_on_six_of_ten(lost, disk="old", copied_at=4):
    story = Story(10)
    story.cut_off(5, 15, 6, 7, 8, 9)
    story.call(10, 0, "best", [(ID, 2.0)])
    story.kill(14, *range(10))
    for peer in (0, 1, 2, 3, 4, 6, 7, 8, 9):
        story.launch(16, peer, *((disk, copied_at) if peer in lost else ()))
    story.call(60, 6, "best", [(key(2), 1.0)])
    return story


@pytest.mark.parametrize("lost", [range(5), range(10)])
@pytest.mark.parametrize(("retired_at", "outcome"), [(50, "kept"), (70, "breached")])
def test_an_absent_machine_has_lost_nothing_until_it_is_retired(lost, retired_at, outcome):
    story = read_on_six_of_ten(lost)
    story.retire(retired_at, 5)
    assert story.outcome("P4") == outcome


def test_an_operators_start_excuses_no_fall():
    story = read_on_six_of_ten(range(10), "empty", None)
    story.call(40, 0, "start")
    assert story.outcome("P4") == "breached"


def test_a_disk_that_is_newer_than_the_first_read_of_a_value_has_it():
    story = read_on_six_of_ten(range(5), copied_at=9)
    story.retire(50, 5)
    assert story.outcome("P4") == "kept"
    story.call(6, 0, "best", [(ID, 2.0)])
    assert story.outcome("P4") == "breached"


def test_a_peer_that_tells_a_wrong_time_does_not_excuse_every_fall():
    story = Story(skew_s=0.1)
    story.add(h.ClockOffset(60, 60))
    story.call(10, 0, "best", [(ID, 2.0)])
    story.call(11, 1, "best", [(ID, 1.0)])
    assert story.evidence("P4")
