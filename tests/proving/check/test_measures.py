"""Measures of histories whose figures can be worked out on paper."""

import pytest
from rich.console import Console

from evoring.proving import history as h
from evoring.proving.check import check
from evoring.proving.check.tables import measure_table, rows, verdict_table
from tests.proving.check.story import Story, key


def crash_and_copy(**setup):
    """Peer 1 is up for 90 of the 100 s. It loses 2 s to the rollback and 2 s to its launch."""
    story = Story(2, **setup)
    story.work(0, 100, 0)
    life = story.work(0, 40, 1)
    story.wipe(40, 1, down_s=10)
    story.report(52, 1, "recovered", {life: 38})
    story.work(52, 100, 1)
    return story, life


def test_goodput_counts_from_the_launch_and_leaves_out_what_was_rolled_back():
    measures = crash_and_copy()[0].measure(0, 100)
    assert measures.goodput.share == pytest.approx(186 / 190)
    assert (measures.goodput.rolled_back_share, measures.goodput.idle_share) == pytest.approx((2 / 190, 2 / 190))
    assert measures.goodput.kept_per_minute == pytest.approx(186 * 0.6)
    assert measures.recovery.work_lost_from_copy_s.worst == 2
    assert measures.recovery.launch_from_copy_s.worst == 2
    assert measures.recovery.launch_own_disk_s is None


def test_a_later_report_corrects_an_earlier_one():
    story, life = crash_and_copy()
    story.report(60, 1, "recovered", {life: 40})
    assert story.measure(0, 100).goodput.share == pytest.approx(188 / 190)


def test_an_evaluation_across_the_windows_edge_counts_in_part():
    story = Story(1)
    story.work(0, 10, 0)
    assert story.measure(0.5, 9.25).goodput.share == pytest.approx(1)


def test_a_repeat_is_waste_unless_the_first_result_was_rolled_back():
    story = Story(2)
    story.evaluate(1, 0, key(1))
    story.evaluate(2, 0, key(2))
    life = story.pid[0]
    story.wipe(3, 0, down_s=0)
    story.report(4, 0, "recovered", {life: 1})
    story.evaluate(5, 1, key(1))
    story.evaluate(6, 1, key(2))
    story.add(h.Mark(4.5, "mass_rejoin"))
    work = story.measure(0, 10).goodput
    assert (work.twice, work.evaluations, work.twice_share_in_mass_rejoin) == (1, 4, 0.5)
    assert (work.share, work.share_with_repeats) == pytest.approx((2 / 20, 3 / 20))


@pytest.mark.parametrize(
    ("bred_at", "rival_dies_at", "counts"), [(10, None, (1, 0)), (65, None, (0, 0)), (30, 31, (0, 1)), (30, 6, (1, 0))]
)
def test_dropped_children(bred_at, rival_dies_at, counts):
    story = Story(2)
    for time in range(1, 101):  # each child waits for 30 s in the queue
        story.add(h.Child(time - 30, 0, story.pid[0], story.evaluate(time, 0)))
    story.add(h.Child(bred_at, 0, story.pid[0], key(1)))
    if rival_dies_at:
        story.add(h.Child(rival_dies_at - 1, 1, story.pid[1], key(1)))
        story.kill(rival_dies_at, 1)
    work = story.measure(0, 100).goodput
    assert (work.dropped, work.forgone) == counts


def test_copies_are_restored_when_the_last_segment_is():
    story = Story()
    order = story.order
    story.kill(10, order[2])
    story.event(13, order[0], "supplied", segment=0, holder=order[3], entries=5)
    story.event(14, order[1], "supplied", segment=1, holder=order[4], entries=5)
    story.event(15, order[3], "supplied", segment=2, holder=order[4], entries=5)
    assert story.measure(0, 100).recovery.copies_never_confirmed == 1
    story.event(16, order[3], "supplied", segment=2, holder=order[5], entries=5)
    assert story.measure(0, 100).recovery.copies_restored_s.worst == 6


def test_the_token_and_the_finish_are_timed():
    story = Story(2)
    story.pulses(2, 10, 0)
    story.event(17, 1, "token_replaced", generation=2)
    for time, peer in ((20, 0), (25, 1)):
        story.event(time, peer, "done")
        story.event(time + 8, peer, "finished", declared=peer == 0)
    recovery = story.measure(0, 100).recovery
    assert (recovery.token_replaced_s.worst, recovery.finish_s) == (7, 8)


def test_service_is_measured_at_live_peers_of_the_majority():
    story = Story()
    story.kill(5, 1)
    story.cut_off(5, 50, 2)
    for peer, status in ((0, 200), (1, 0), (2, 503), (3, 503), (4, 404), (5, 200)):
        story.call(10, peer, "get", status=status, took_s=peer + 1)
    service = story.measure(0, 100).service["get"]
    assert (service.calls, service.answered_share, service.latency_s.p50, service.latency_s.p99) == (4, 0.75, 4, 6)


@pytest.mark.parametrize(("cost", "cpu_s"), [("burnt", 20.04), ("slept", 0.04)])
def test_the_rings_own_cpu_and_bytes(cost, cpu_s):
    story = Story(1, cost=cost)
    story.work(0, 40, 0)
    story.add(h.Usage(10, 0, story.pid[0], 100, 5, sent_bytes={"deltas": 1000}))
    story.add(h.Usage(30, 0, story.pid[0], 100 + cpu_s, 7, sent_bytes={"deltas": 3000, "repair": 400}))
    used = story.measure(5, 35).resources
    assert used.cpu_per_evaluation_s == pytest.approx(0.002)
    assert (used.sent_bytes_per_s, used.memory_bytes) == ({"deltas": 100, "repair": 20}, 7)


@pytest.mark.parametrize(("name", "outcome"), [("kestrel", "missed"), ("kestrel-fast", "met"), ("mine", "")])
def test_targets_follow_the_scenario(name, outcome):
    assert rows(crash_and_copy(name=name)[0].measure(0, 100))[0].outcome == outcome


def test_tables_print_text_as_text():
    story, _ = crash_and_copy(name="[red]x")
    story.add(h.NotApplied(1, "[/bold]", "why"))
    console = Console(width=200)
    with console.capture() as capture:
        console.print(verdict_table(check(story.history)), measure_table(story.measure(0, 100)))
    assert all(text in capture.get() for text in ("[red]x", "cost simulated", "97.89 %", "[/bold]", "not exercised"))


def test_an_old_spare_copy_restores_nothing_and_a_segment_with_no_holder_is_counted_apart():
    story = Story()
    order = story.order
    story.kill(10, *order[:3])
    for segment in range(7):
        for holder in order[3:]:
            story.event(11, order[4], "supplied", segment=segment, holder=holder, entries=1)
    recovery = story.measure(0, 100).recovery
    assert (recovery.copies_restored_s, recovery.copies_never_confirmed, recovery.segments_all_down) == (None, 3, 1)


@pytest.mark.parametrize(
    ("time", "event", "fitness", "setup", "worst_s"),
    [
        (5, "replicated", 1.0, {}, 4),  # displaced, so the segment was empty
        (59, "archived", 1.0, {}, 4),  # its first entry came long after the crash
        (5, "replicated", 3.0, {}, 50),
        (5, "replicated", 1.0, {"direction": "minimize"}, 50),
        (5, "archived", 1.0, {}, 50),
        (11, "archived", 1.0, {}, 50),  # it may have been under way
        (5, "replicated", 1.0, {"aged": True}, 50),
        (5, "replicated", 1.0, {"has_niches": True}, 50),
    ],
)
def test_a_segment_needs_repair_only_if_it_has_a_leader_or_an_acknowledged_entry(time, event, fitness, setup, worst_s):
    story = Story(archive_size=1, **setup)
    order = story.order
    story.event(6, order[0], "replicated", id=key(1, segment=0), fitness=2.0, holders=order[:3])
    story.event(time, order[3], event, id=key(2, segment=2), fitness=fitness, holders=order[2:5])
    story.kill(10, order[2])
    story.event(13, order[0], "supplied", segment=0, holder=order[3], entries=1)
    story.event(14, order[1], "supplied", segment=1, holder=order[4], entries=1)
    story.event(7, order[1], "archived", id=key(3, segment=1), fitness=2.0, holders=order[1:4])
    story.event(60, order[3], "supplied", segment=2, holder=order[5], entries=1)
    assert story.measure(0, 100).recovery.copies_restored_s.worst == worst_s


def test_the_repeat_of_a_record_explains_two_evaluations_and_no_others():
    story = Story(2)
    reference, record, other = (story.evaluate(time, 0) for time in (1, 2, 3))
    for time, peer, id in ((4, 0, reference), (5, 0, record), (6, 0, record), (7, 0, other), (6, 1, record)):
        story.evaluate(time, peer, id)
    story.event(7, 0, "record_repeated", id=record, fitness=1.0, again=1.0, seconds=4.0)
    story.evaluate(9, 0, reference)
    work = story.measure(0, 10).goodput
    assert (work.share, work.records_share, work.repeated_share) == pytest.approx((3 / 20, 2 / 20, 4 / 20))
    assert work.twice == 4


@pytest.mark.parametrize(("work_s", "outcome"), [(17, "met"), (19, "missed")])
def test_repeats_of_records_may_take_little_of_600_cores(work_s, outcome):
    story = Story(2, slots=300, name="kestrel")
    story.work(0, 10, 0)
    for _ in range(work_s):
        story.add(h.RecordRepeat(1, 2, 0, 1.0))
    assert [row.outcome for row in rows(story.measure(0, 10)) if row.name == "Repeats of records"] == [outcome]
