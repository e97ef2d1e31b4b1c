"""An excuse ends once the ring has had the time to mend its cause."""

import pytest

from evoring.model.search import IslandSettings
from evoring.peer.island_replication.store import SavedStateStore
from evoring.peer.membership.placement import ring_order
from evoring.proving import history as h
from evoring.proving.faults import Kill
from evoring.proving.sim.disk import Medium
from evoring.proving.workload import Shape
from tests.peer.watched import calm, watch
from tests.proving.check.fixtures.excuses import recover
from tests.proving.check.story import Story, key


@pytest.mark.parametrize("is_mended", [True, False])
def test_holders_that_never_mend_their_copies_are_caught(is_mended, monkeypatch):
    async def nothing(store):
        pass

    def damage(medium, rng):
        medium.connection.execute("UPDATE blobs SET body = zeroblob(length(body)) WHERE owner = ?", [owner])

    owner, *holders = ring_order(4)
    monkeypatch.setattr(Medium, "damage", damage)
    if not is_mended:
        monkeypatch.setattr(SavedStateStore, "scrub", nothing)
    faults = [Kill(at_s=10 + 3 * n, for_s=1, victims=(each,), disk="damaged") for n, each in enumerate(holders)]
    faults += [Kill(at_s=50, for_s=1, victims=(owner,), disk="empty")]
    islands, slow = IslandSettings(count=1, population=40), Shape(cost_s=2, weights_bytes=100)
    run = watch(calm(4, islands, workload=slow, warm_up=0, duration_s=60, faults=tuple(faults)), must_pass=is_mended)
    assert ("must have had a copy" in run.failure) != is_mended


@pytest.mark.parametrize(("time", "is_paused", "outcome"), [(65, 0, "kept"), (75, 0, "breached"), (75, 1, "kept")])
def test_the_sides_of_a_fork_must_meet_after_20_quiet_seconds_though_more_faults_follow(time, is_paused, outcome):
    story = Story()
    story.cut_off(5, 50, 0, 1, 2)
    recover(story, 20, 3, 4, 5, 6)
    story.call(30, 6, "best", [(key(1), 2.0)])
    story.call(time, 1, "best", [(key(2), 1.0)])
    story.fault(40 if is_paused else 100, 110, "pause", peers=(0,))
    story.add(h.Mark(110, "calm"))
    assert story.outcome("P4") == outcome


@pytest.mark.parametrize(("ends", "is_cut_off", "is_slow"), [(30, 0, False), (60, 0, True), (60, 1, False)])
def test_an_applicants_check_of_its_fitness_has_a_time_limit(ends, is_cut_off, is_slow):
    story = Story(cost_s=1.0)
    story.kill(10, 3)
    story.pid[3] += 100
    story.add(h.Launch(20, 3, story.pid[3], "empty", join=(0,)))
    story.event(20.5, 3, "applying", life=1000)
    story.event(20.5, 3, "fitness_checking")
    story.event(ends, 3, "fitness_verified")
    story.kill(15, *[0] * is_cut_off)
    assert ("still checking" in story.evidence("progress")) == is_slow


@pytest.mark.parametrize(("cut_off", "outcome"), [(6, "breached"), (0, "kept")])
def test_no_rank_is_exact_without_a_wild_record_whose_finder_is_in_reach(cut_off, outcome):
    story = Story(archive_size=1)
    story.evaluate(15, 1, key(2), 1.0)
    story.add(h.Evaluation(24, 100, 0, story.pid[0], key(1), "new", 9.0, 1.0, found=25))
    story.cut_off(1, 100, cut_off)
    story.call(31, 1, "top", [(key(2), 1.0)], exact_to=1)
    assert story.outcome("P8") == outcome
