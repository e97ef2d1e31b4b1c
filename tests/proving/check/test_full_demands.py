"""Breaches that the checker once excused, each beside the nearest case that the guarantees allow."""

import asyncio
import itertools

import pytest
from msgspec.structs import replace

from evoring.model.record import Traits
from evoring.model.search import StopRules
from evoring.peer.archive.losses import LossCounter
from evoring.peer.membership.config import Leaving, Newcomer
from evoring.proving import history as h
from evoring.proving.check.facts import Facts
from evoring.proving.check.quorum import awaits_an_operator, may_have_lost_all_copies
from evoring.proving.scenario import load
from evoring.proving.sim import simulate
from tests.proving.check.fixtures.archive import ID, archived
from tests.proving.check.fixtures.excuses import decide
from tests.proving.check.story import Story, key


@pytest.mark.parametrize(
    ("kind", "details", "is_excused"),
    [
        ("slow_disk", {"delay_s": 0.3}, False),
        ("slow_disk", {"delay_s": 15}, False),
        ("slow_disk", {"delay_s": 16}, True),
        ("network", {"loss": 0.06}, False),
        ("network", {"loss": 0.4, "delay_s": 1}, False),
        ("network", {"loss": 0.9}, True),
    ],
)
def test_repair_is_due_on_any_disk_that_syncs_twice_and_over_lossy_links(kind, details, is_excused):
    story, *holders, _ = archived()
    story.fault(11, 2000, kind, **details)
    for turn, peer in enumerate(holders):
        story.wipe(20 + 600 * turn, peer)
    story.audit(2100, [])
    assert (story.outcome("P1") == "kept") == may_have_lost_all_copies(Facts(story.history), 2100) == is_excused


def wiped_in_turn(peers):
    story = Story(peers)
    for peer in range(3):
        story.wipe(20 + 600 * peer, peer)
    return story


def test_restarts_elsewhere_do_not_put_off_a_repair_for_ever():
    story = wiped_in_turn(7)
    for turn, time in enumerate(range(15, 1300, 25)):
        story.kill(time, 3 + turn % 4)
        story.launch(time + 10, 3 + turn % 4)
    assert not may_have_lost_all_copies(Facts(story.history), 1400)


@pytest.mark.parametrize(("down", "is_excused"), [((1, 2), True), ((1,), False)])
def test_a_repair_may_wait_while_all_the_other_holders_are_down(down, is_excused):
    story = Story()
    story.wipe(20, 0)
    story.kill(22, *down)
    for peer in down:
        story.launch(600, peer)
    story.wipe(620, 1, 2)
    assert may_have_lost_all_copies(Facts(story.history), 700) == is_excused


@pytest.mark.parametrize(("life_s", "lost", "is_kept"), [(12, 10, False), (12, 1, True), (4, 6, False), (4, 4, True)])
@pytest.mark.parametrize("is_cut_off", [False, True])
def test_the_fifteen_seconds_count_across_lives(life_s, lost, is_kept, is_cut_off):
    story, lives = Story(), {}
    story.kill(9, 0)
    for begin in range(10, 250, 20):
        story.launch(begin - 0.5, 0)
        story.report(begin, 0, "resumed", dict(lives))
        lives[story.work(begin, begin + life_s, 0)] = life_s
        story.kill(begin + life_s + 0.1, 0)
    story.launch(260, 0, "empty")
    story.report(262, 0, "recovered", dict(list(lives.items())[:-lost]))
    if is_cut_off:
        story.cut_off(40, 250, 0)
    assert (story.outcome("P2") == "kept") == (is_kept or is_cut_off)


@pytest.mark.parametrize(("wiped", "counted", "is_kept"), [(3, 1, True), (3, 0, False), (3, 2, False), (7, 0, True)])
def test_lost_entries_are_counted_exactly_if_a_survivor_knows_of_them(wiped, counted, is_kept):
    story, *_ = archived()
    story.wipe(20, *story.order[:wiped])
    story.audit(60, [])
    story.call(60.5, 0, "status", lost_entries=counted)
    assert (story.outcome("P1") == "kept") == is_kept


def test_no_entry_counts_as_lost_while_its_holders_are_only_down():
    story, *holders, other = archived()
    story.kill(20, *holders)
    story.call(50, other, "status", lost_entries=1)
    assert "though no disk was lost" in story.evidence("P1")


@pytest.mark.parametrize("are_down", [True, False])
def test_entries_are_unfound_only_while_members_are_out_of_reach(are_down):
    story, *holders, other = archived()
    story.kill(20, *holders * are_down)
    story.call(50, other, "status", unfound_entries=1)
    assert (story.outcome("P1") == "breached") != are_down


def test_a_ring_that_does_not_count_its_losses_is_caught(monkeypatch):
    scenario = load("leaders-lost")
    assert not simulate(scenario).failure
    monkeypatch.setattr(LossCounter, "check", lambda *_: asyncio.sleep(0))
    assert "counts 0 lost entries" in simulate(scenario).failure


@pytest.mark.parametrize("is_done_first", [True, False])
def test_a_peer_may_work_again_if_it_heard_of_new_rules_in_the_instant_after_its_report(is_done_first):
    story = Story(stop=StopRules(evaluations_per_peer=5))
    rules = replace(story.config, stop=StopRules(evaluations_per_peer=50), rules_version=1).succeeding(story.config)
    steps = [lambda: story.event(10, 2, "done", reason=""), lambda: decide(story, 10, rules, 2)]
    for step in steps if is_done_first else reversed(steps):
        step()
    story.work(11, 13, 2)
    assert ("after it was done" in story.evidence("P5")) != is_done_first


@pytest.mark.parametrize(("is_repeat", "is_on_a_disk"), [(True, True), (True, False), (False, True)])
def test_only_a_repeat_on_a_disk_may_be_missing_from_the_pages_if_its_structure_is_not_shown(is_repeat, is_on_a_disk):
    story, id = Story(has_niches=True), key(2) if is_repeat else ID
    story.add(h.Evaluation(4, 5, 0, story.pid[0], ID, "new", 1.0, 1, traits=Traits((), (0,))))
    story.event(40, 0, "finished", declared=True)
    story.audit(50, [(key(3), 1.0)])
    story.add(h.Holdings(52, 0, (id,) * is_on_a_disk))
    story.call(51, 0, "niches", complete=True, elites=(h.Elite(id, 1.0, Traits((), (0,)), True, ""),))
    assert ("weights are not kept" in story.evidence("elites")) != (is_repeat and is_on_a_disk)


@pytest.mark.parametrize(
    ("first", "disk", "is_kept"), [(3.0, "empty", True), (1.5, "empty", False), (3.0, "intact", False)]
)
def test_only_a_merged_state_may_lack_what_another_result_of_a_members_structure_outdid(first, disk, is_kept):
    story = Story(population=1)
    lives = {story.pid[0]: 2}
    story.evaluate(5, 0, ID, first)
    story.evaluate(6, 0, key(2), 2.0)
    story.kill(10, 0)
    story.launch(11, 0, disk)
    story.report(12, 0, *(("lost", {}) if disk == "empty" else ("resumed", lives)))
    story.evaluate(14, 0, ID, 1.0)
    story.report(16, 0, "recovered", lives)
    story.call(40, 0, "islands", islands=(((ID, 1.0),),))
    assert ("its islands lack it" in story.evidence("P2")) != is_kept


@pytest.mark.parametrize(("copied_at", "waits"), [(5, True), (15, False)])
def test_a_snapshot_from_before_a_peer_joined_is_an_empty_disk(copied_at, waits):
    story = Story(restores_show=False)
    logged = story.history.all(h.Event)
    logged[:] = [replace(each, time=10) if (each.peer, each.event) == (3, "boot") else each for each in logged]
    story.wipe(20, 0, 1, 2)
    story.kill(20, 3)
    story.launch(21, 3, "old", copied_at)
    assert awaits_an_operator(Facts(story.history), 50) == waits


@pytest.mark.parametrize(("budget", "is_read", "may_idle"), [(3, False, True), (4, False, False), (3, True, False)])
def test_a_smaller_side_may_idle_while_an_import_may_need_the_whole_budget(budget, is_read, may_idle):
    story = Story(stop=StopRules(evaluations=budget), old_folders=1)
    story.history.extend(h.Inherited(key(number), 1.0, True, False, False, True) for number in range(3))
    story.event(1, 0, "started")
    if is_read:
        story.event(2, 1, "import_read", folder="0")
    story.cut_off(5, 40, 0)
    story.audit(60, [])
    assert (story.outcome("P7") == "kept") == may_idle


@pytest.mark.parametrize("all_restart", [True, False])
def test_a_front_may_be_refused_after_a_power_cut_that_took_the_news_of_a_retirement(all_restart):
    story = Story(signs=(1.0, 1.0))
    story.kill(5, 6)
    story.event(10, 0, "retired", peer=6, by="standing order")
    for peer in range(6) if all_restart else ():
        story.kill(11, peer)
        story.launch(12, peer)
    story.call(30, 0, "front", status=503)
    assert ("in a calm ring" in story.evidence("elites")) != all_restart


@pytest.mark.parametrize("have_resigned", [True, False])
def test_the_standing_order_may_retire_most_of_the_last_zone_only_if_they_had_resigned(have_resigned):
    story = Story(zones=("a",) * 5 + ("b",) * 2)
    story.kill(5, 5, 6)
    for peer in (5, 6):
        story.event(20, 0, "retired", peer=peer, by="standing order")
    config = decide(story, 21, story.config.without({5, 6}).succeeding(story.config), *range(5))
    if have_resigned:
        decide(story, 30, config.changed([2, 3, 4], leaving=Leaving.ON_EXIT, voter=False).succeeding(config), 0, 1)
    story.kill(31, 2, 3, 4)
    story.event(50, 0, "retired", peer=2, by="standing order")
    assert ("had already given up" in story.evidence("P9")) != have_resigned


def zones_lost_in_turn(*steps):
    """Each zone of two is killed at its first mention, and retired at its second. A number joins so many elsewhere."""
    story, dead = Story(12, spare=4, zones=tuple("aabbcc" + "d" * 10)), set()
    config = story.config
    for time, step in zip(itertools.count(10, 10), steps):
        if isinstance(step, int):
            following = config.joined(Newcomer(None, time + each, time + each) for each in range(step))
        elif (ids := frozenset({2 * "abc".index(step), 2 * "abc".index(step) + 1})) in dead:
            for peer in ids:
                story.event(time - 1, 6, "retired", peer=peer, by="standing order")
            following = config.without(ids)
        else:
            story.kill(time, *ids)
            dead.add(ids)
            continue
        config = decide(story, time, following.succeeding(config), *range(6, 12))
    return story


@pytest.mark.parametrize(
    ("steps", "is_replaced"),
    [
        (("a", "a", 2, "b", "b"), True),
        (("a", 2, "a", "b", "b"), True),
        (("a", 1, "a", 1, "b", "b"), True),
        (("a", 1, "a", "b", "b"), False),
        ((2, "a", "a", "b", "b"), False),
        (("a", "a", "b", 2, "b", "c", "c"), False),
        (("a", "b", 2, "a", "b", "c", "c"), False),
    ],
)
def test_newcomers_replace_one_zone_from_when_it_is_out_of_reach(steps, is_replaced):
    assert ("had already given up" in zones_lost_in_turn(*steps).evidence("P9")) != is_replaced


@pytest.mark.parametrize(("decided_at", "is_kept"), [(51, True), (60, False)])
def test_the_audit_may_show_an_epoch_that_was_decided_during_it(decided_at, is_kept):
    story = Story()
    story.audit(50, [])
    decide(story, decided_at, story.config.succeeding(story.config), 0)
    story.call(52, 0, "status", epoch=2)
    assert ("shows epoch" in story.evidence("members")) != is_kept


@pytest.mark.parametrize("disk", ["damaged", "intact"])
def test_exact_ranks_may_end_at_a_result_whose_only_weights_were_lost_with_their_disk(disk):
    story = Story(archive_size=3)
    for number, fitness in enumerate((9.0, 8.0, 7.0)):
        story.evaluate(10, 0, key(number), fitness)
    story.kill(10.1, 0)
    story.launch(11, 0, disk)
    story.report(12, 0, "recovered", {1: 3})
    story.add(h.GivenUp(15, 0, key(1), ()))
    story.call(60, 1, "top", [(key(0), 9.0), (key(2), 7.0)], exact_to=1)
    assert ("ranks exact" in story.evidence("P8")) == (disk == "intact")


@pytest.mark.parametrize(
    ("full", "wiped", "is_listed", "is_excused"),
    [
        ((5, 20), (1, 2), True, True),
        ((5, 20), (1,), True, False),
        ((5, 20), (1, 2), False, False),
        ((5, 12), (1, 2), True, False),
        ((11, 20), (1, 2), True, False),
    ],
)
def test_ranks_are_inexact_from_a_leader_that_lost_all_the_disks_that_had_room(full, wiped, is_listed, is_excused):
    story = Story(3)
    best, short, worst = [(key(n), 4.0 - n) for n in (1, 2, 3)]
    story.fault(*full, "full_disk", peers=(0,))
    story.evaluate(10, 1, *short)
    story.wipe(15, *wiped)
    for peer in wiped:
        story.report(17, peer, "lost")
        story.catch_up(17, peer)
    for id, fitness in (best, worst):
        story.archive(30, id, (0, 1, 2), fitness)
    story.call(60, 0, "top", [best, short, worst] if is_listed else [best, worst], exact_to=1)
    assert ("called only 1 ranks exact" in story.evidence("P8")) != is_excused


@pytest.mark.parametrize(
    ("bundle_bytes", "full", "is_excused"),
    [(10**6, (5, 35), True), (0, (5, 35), False), (10**6, (11, 35), False), (10**6, (5, 15), False)],
)
def test_a_result_spends_no_budget_while_its_disk_refuses_its_large_weights(bundle_bytes, full, is_excused):
    story = Story(stop=StopRules(evaluations=1), bundle_bytes=bundle_bytes)
    story.fault(*full, "full_disk", peers=(0,))
    life = story.work(9, 10, 0)
    story.kill(30, 0)
    story.evaluate(36, 1)
    story.launch(40, 0)
    story.report(41, 0, "resumed", {str(life): 1}, state_time=30)
    assert ("of a budget of 1" in story.evidence("P5")) != is_excused
