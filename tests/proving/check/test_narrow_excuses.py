"""False alarms of random scenarios, each beside the nearest case that is still a breach."""

import pytest
from msgspec.structs import replace

from evoring.peer.membership.config import Leaving
from evoring.peer.membership.holders import Holders, Rule
from evoring.peer.termination.finish import EXHAUSTED
from evoring.proving import history as h
from evoring.proving.check.extent import early_exhaustion
from evoring.proving.check.facts import Facts
from evoring.proving.check.quorum import awaits_an_operator
from tests.proving.check.fixtures.excuses import decide
from tests.proving.check.story import Story, key


def leave(story, time, *peers):
    members = [replace(m, leaving=Leaving.DRAINED) if m.id in peers else m for m in story.config.members]
    leaving = decide(story, time - 2, story.config.with_members(members).succeeding(story.config), *range(story.peers))
    decide(story, time - 1, leaving.without(set(peers)).succeeding(leaving), *range(story.peers))
    for peer in peers:
        story.event(time, peer, "left")
        story.kill(time + 0.1, peer, how="exited")


@pytest.mark.parametrize(("counted", "is_short"), [(10, False), (9, True)])
def test_the_work_of_a_peer_that_logs_left_in_two_lives_counts_once(counted, is_short):
    story = Story()
    story.work(0, 10, 6)
    leave(story, 20, 6)
    story.launch(21, 6)
    story.event(22, 6, "left")
    story.kill(23, 6, how="exited")
    story.event(40, 0, "finished", declared=True)
    story.audit(50, [], at=0)
    story.call(51, 0, "status", evaluations=counted)
    assert ("were kept" in story.evidence("members")) == is_short


@pytest.mark.parametrize(("is_full", "is_lost"), [(True, True), (True, False), (False, True)])
def test_a_leavers_entry_may_go_only_if_one_heir_was_full_and_the_other_is_lost(is_full, is_lost):
    story = Story(5)
    story.archive(10, key(1), (2, 3, 4))
    if is_full:
        story.fault(15, 25, "full_disk", peers=(0,))
    for peer in (2, 3, 4):
        story.event(19, peer, "few_copies", holders=1)
    leave(story, 20, 2, 3, 4)
    if is_lost:
        story.wipe(22, 1)
    story.audit(60, [], at=0)
    assert (story.outcome("P1") == "breached") != (is_full and is_lost)


@pytest.mark.parametrize(("copied_at", "waits"), [(-0.5, True), (5, False)])
def test_a_snapshot_from_before_the_founding_is_an_empty_disk(copied_at, waits):
    story = Story(restores_show=False)
    story.kill(10, 0, 1, 2, 3)
    for peer in range(4):
        story.launch(11, peer, "old", copied_at)
    assert awaits_an_operator(Facts(story.history), 50) == waits


@pytest.mark.parametrize(
    ("asked", "began_at", "is_breach"), [(True, 20.5, False), (True, 40, True), (False, 20.5, True)]
)
def test_only_a_recover_that_is_under_way_may_begin_a_generation(asked, began_at, is_breach):
    story = Story()
    story.call(20, 0, "recover", argument=str(asked), took_s=1)
    story.event(began_at, 0, "recovered")
    following = story.config.succeeding(story.config)
    decide(story, began_at, replace(following, generation=1), *range(7))
    assert ("nobody had asked for a `recover`" in story.evidence("members")) == is_breach


@pytest.mark.parametrize(("join", "is_breach"), [((0, 1), False), ((0, 3), True)])
def test_an_applicant_may_give_up_a_stand_in_only_if_no_join_address_leads_to_it(join, is_breach):
    story = Story(3)
    story.history.all(h.Setup)[0] = replace(story.history.all(h.Setup)[0], peers=5, roster=3)
    story.kill(10, 0, 1, 2)
    for place in (3, 4):
        story.pid[place] = 100 + place
        story.add(h.Launch(11, place, story.pid[place], "empty", join=join))
        story.event(11.5, place, "applying", life=1000 + place)
    story.call(20, 3, "recover", argument="True", took_s=5, down=(1, 2))
    story.event(22, 3, "boot", life=1003, boot=200, peer=0)
    decide(story, 24, story.config.without({1, 2}).succeeding(story.config), 3)
    story.call(45, 4, "recover", argument="True", took_s=5, down=(0, 2))
    story.event(47, 4, "boot", life=1004, boot=200, peer=1)
    assert ("who was up and in reach" in story.evidence("remedies")) == is_breach


@pytest.mark.parametrize(("reason", "breaches"), [(EXHAUSTED, 1), ("an operator asked for the stop", 0)])
def test_a_ring_of_retired_members_has_run_out_only_if_they_say_so(reason, breaches):
    story = Story(1, space=2)
    story.evaluate(5, 0)
    story.retire(6, 0)
    story.event(9, 0, "stopping", reason=reason)
    story.event(10, 0, "finished", declared=True)
    assert len(list(early_exhaustion(Facts(story.history)))) == breaches


@pytest.mark.parametrize("way", [None, "it stays", "another stays", "it is named", "they had time"])
def test_the_standing_order_may_retire_a_running_peer_only_if_no_address_leads_to_it_or_from_it(way):
    story, others_move_at = Story(retire_after_s=12), 13 if way == "they had time" else 11.3
    story.kill(10, 6)
    story.launch(11, 6, join=(0, 1), has_moved=way != "it stays")
    story.report(11.2, 6, "resumed")
    story.kill(others_move_at, *range(6))
    for peer in range(6):
        join = (0, 6) if (way, peer) == ("it is named", 3) else (0,)
        story.launch(others_move_at + 0.4, peer, join=join, has_moved=(way, peer) != ("another stays", 3))
        story.report(others_move_at + 1, peer, "resumed")
    story.event(30, 0, "retired", peer=6, by="standing order")
    assert ("but was up at" in story.evidence("departures")) == bool(way)


@pytest.mark.parametrize("named", [[], [0], [1, 1, 1], [0, 6, 6]])
@pytest.mark.parametrize("owner", [None, 0])
def test_a_placement_that_names_too_few_holders_excuses_no_copy(monkeypatch, named, owner):
    monkeypatch.setattr(Holders, "in_order", lambda *_: iter(named))
    story = Story()
    story.kill(10, 6)
    holders = Facts(story.history).sure_holders(0, Rule(0, 3, by_capacity=owner is not None, owner=owner), 30, 40)
    assert len(set(holders) - {owner, 6}) == len(holders) == 3
