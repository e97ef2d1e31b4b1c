"""What the checker still demands once the members have changed by force, or only halfway."""

import msgspec
import pytest
from msgspec.structs import replace

from evoring.proving import history as h
from evoring.proving.check.facts import Facts
from evoring.proving.check.members import _unfinished_changes
from tests.proving.check.fixtures.excuses import admit, decide, recover, with_size
from tests.proving.check.story import Story, key


@pytest.mark.parametrize(("time", "is_breach"), [(70, False), (81, True)])
def test_the_top_in_the_audit_has_the_leaders_of_the_reunited_ring(time, is_breach):
    story = Story(archive_size=2)
    story.cut_off(5, 30, 0, 1, 2)
    recover(story, 20, 3, 4, 5, 6)
    story.archive(40, key(1), (0, 1, 2), 9.0)
    story.archive(40, key(2), (0, 1, 2), 8.0)
    story.add(h.Mark(80, "audit"))
    story.call(time, 1, "top", [(key(1), 9.0)], exact_to=2)
    assert (story.outcome("P8") == "breached") == is_breach


@pytest.mark.parametrize("joint", [False, True])
def test_wiped_peers_may_wait_for_a_voter_whose_removal_is_not_complete(joint):
    story = Story()
    config = story.config.without({6}).succeeding(story.config)
    story.event(5, 0, "decided", config=msgspec.to_builtins(config))
    story.kill(5, 6)
    story.wipe(6, *range(1, 6))
    for peer in range(6):
        story.event(8, peer, "epoch", epoch=2, digest=config.version[1], members=6, joint=joint)
    story.add(h.Mark(60, "audit"))
    assert "had no vote" not in story.evidence("progress")  # most disks are empty, so they also wait for an operator
    story.add(h.Call(9, 10, 0, "recover", "True", h.OK))
    assert ("had no vote" in story.evidence("progress")) != joint
    story.event(50, 0, "peer_down", peer=1)
    assert "logged peer_down" in story.evidence("progress")


def test_a_twin_that_was_refused_does_not_stand_for_its_place():
    story = Story()
    story.add(h.Launch(10, 0, 99, "empty"))
    story.add(h.Exit(11, 0, 99, "exited"))
    assert Facts(story.history).known_at(0, 20) == story.config


@pytest.mark.parametrize(("disk", "is_excused"), [("old", True), ("intact", False)])
def test_a_sole_voter_whose_disk_is_from_before_the_others_may_decide_an_epoch_again(disk, is_excused):
    story = Story(peers=3)
    alone = decide(story, 5, story.config.without({1, 2}).succeeding(story.config), 0)
    grown = replace(alone, members=story.config.members).succeeding(alone)
    decide(story, 20, grown, 0, 1, 2)
    story.kill(30, 0, 1, 2)
    story.add(h.Launch(31, 0, 99, disk, 15 if disk == "old" else None))
    story.pid[0] = 99
    decide(story, 40, with_size(alone, 1), 0)
    assert ("another config was decided" in story.evidence("members")) != is_excused


@pytest.mark.parametrize("has_twin", [False, True])
def test_a_place_has_two_copies_only_while_two_processes_run_there(has_twin):
    story = Story()
    if has_twin:
        story.add(h.Launch(5, 1, 99, "empty"))
    story.event(6, 1, "boot", life=50, boot=50, peer=7)
    story.archive(10, key(1), (0, 1, 7))
    assert ("distinct ones are due" in story.evidence("P1")) != has_twin


def test_a_twin_does_not_make_two_copies_of_one_id():
    story = Story()
    story.add(h.Launch(5, 1, 99, "empty"))
    story.archive(10, key(1), (0, 1, 1))
    assert "distinct ones are due" in story.evidence("P1")


def test_disks_that_were_lost_in_turn_excuse_no_second_config_by_a_peer_that_stayed_up():
    story = Story()
    for peer in range(1, 5):
        story.wipe(10 * peer, peer)
        story.catch_up(10 * peer + 2, peer)
    decide(story, 100, with_size(story.config, 1), 5, 6)
    decide(story, 110, with_size(story.config, 2), 0)
    assert "another config was decided" in story.evidence("members")


@pytest.mark.parametrize(("asked", "is_excused"), [(0, True), (1, False)])
def test_a_recover_completes_a_finish_that_was_proposed_before_the_loss(asked, is_excused):
    story = Story()
    story.kill(10, 2, 3, 4, 5, 6)
    story.call(30, asked, "recover", took_s=1)
    story.event(30.5, 0, "finished", declared=True)
    assert ("declared the run finished" in story.evidence("P7")) != is_excused


def half_way_through_a_removal():
    """Peers 4 to 6 are removed, and only peer 3 knows that their votes are needed no more."""
    story = Story()
    story.event(0.6, 0, "started")
    config = story.config.without({4, 5, 6}).succeeding(story.config)
    story.event(5, 0, "decided", config=msgspec.to_builtins(config))
    for peer in range(4):
        story.event(5, peer, "epoch", epoch=2, digest=config.version[1], members=4, joint=peer < 3)
    return story


@pytest.mark.parametrize(("cut_at", "is_excused"), [(6, True), (30, False)])
def test_a_side_may_miss_the_end_of_a_change_only_if_a_fault_hid_it(cut_at, is_excused):
    story = half_way_through_a_removal()
    story.cut_off(cut_at, 100, 0, 1, 2)
    story.call(50, 0, "best", status=503)
    assert ("a majority was sure" in story.evidence("progress")) != is_excused


@pytest.mark.parametrize(
    ("is_cut_off", "is_full", "is_excused"), [(True, True, True), (False, True, False), (True, False, False)]
)
def test_a_done_peer_may_work_again_if_neither_its_disk_nor_the_ring_can_tell_it(is_cut_off, is_full, is_excused):
    story = Story()
    if is_full:
        story.fault(5, 12, "full_disk", peers=(0,))
    if is_cut_off:
        story.cut_off(11, 40, 0)
    story.event(10, 0, "done")
    story.kill(12, 0)
    story.launch(13, 0)
    story.work(20, 22, 0)
    assert ("after it was done" in story.evidence("P5")) != is_excused


@pytest.mark.parametrize("is_wiped", [False, True])
def test_a_wiped_machine_does_not_stand_in_for_the_previous_voter_that_it_was(is_wiped):
    story = half_way_through_a_removal()
    story.cut_off(6, 100, 0, 1, 2, 4)
    story.wipe(10, *(4,) * is_wiped)
    story.call(50, 0, "best", status=503)
    assert ("a majority was sure" in story.evidence("progress")) != is_wiped


@pytest.mark.parametrize("is_anew", [False, True])
def test_a_ring_that_was_started_anew_does_not_know_the_ids_of_a_late_command(is_anew):
    story = Story()
    if is_anew:
        story.add(h.Mark(20, "anew"))
    story.audit(50, [])
    story.call(51, 0, "retire", argument="15", status=400)
    assert ("answered retire" in story.evidence("progress")) != is_anew


@pytest.mark.parametrize("disk", ["intact", "damaged"])
def test_damage_that_is_found_in_a_later_life_may_take_the_ring_with_it(disk):
    story = Story()
    for time, state in ((10, disk), (20, "intact")):
        story.kill(time, 0)
        story.launch(time + 1, 0, state)
    story.event(22, 0, "disk_rebuilt")
    decide(story, 30, replace(story.config, ring=2), 0)
    assert ("member of two rings" in story.evidence("remedies")) == (disk == "intact")


@pytest.mark.parametrize("disk", ["intact", "old"])
def test_only_voters_on_old_disks_may_find_nothing_to_retire_in_a_later_member(disk):
    story = Story()
    admit(story, 10, story.config, 6, 5)
    story.kill(20, *range(5))
    for peer in range(5):
        story.launch(21, peer, disk, copied_at=5)
        story.catch_up(22, peer)
    story.call(25, 0, "retire", argument="7")
    story.kill(30, 6)
    story.audit(60, [])
    found = [each.message for each in _unfinished_changes(Facts(story.history), 60)]
    assert any("agreed to retire" in each for each in found) == (disk == "intact")
