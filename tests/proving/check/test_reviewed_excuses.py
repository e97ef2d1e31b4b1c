"""Breaches that a correction of the checker came to excuse, each beside the case for which it was made."""

import pytest

from evoring.model.record import Traits
from evoring.model.search import StopRules
from evoring.proving import history as h
from evoring.proving.check.facts import Facts
from evoring.proving.check.quorum import may_have_lost_all_copies
from tests.proving.check.story import Story, key

ID, OTHER = key(1), key(2, segment=1)


def find(story, time, peer, id, fitness, niche):
    story.add(h.Evaluation(time - 1, time, peer, story.pid[peer], id, "new", fitness, 1, traits=Traits((), (niche,))))
    return h.Elite(id, fitness, Traits((), (niche,)), True, "")


@pytest.mark.parametrize(
    ("second_at", "shown", "is_kept"), [(6, [], False), (6, [0], True), (6, [1], True), (20, [1], False)]
)
def test_a_complete_list_must_have_a_tied_result_that_may_have_had_the_copies(second_at, shown, is_kept):
    story = Story(has_niches=True)
    tied = [find(story, 5, 0, ID, 1.0, niche=0), find(story, second_at, 1, ID, 1.0, niche=1)]
    story.event(10, 2, "archived", id=ID, fitness=1.0, holders=[2, 3, 4])
    story.kill(30, 0, 1)
    story.call(60, 2, "niches", complete=True, elites=tuple(tied[each] for each in shown))
    assert ("as complete without" in story.evidence("elites")) != is_kept


@pytest.mark.parametrize(("lost", "status", "is_kept"), [(9.0, 200, True), (1.0, 200, False), (9.0, 503, False)])
def test_weights_that_were_lost_before_a_copy_leave_a_list_incomplete_only_if_they_were_an_elites(
    lost, status, is_kept
):
    story = Story(has_niches=True)
    shown = find(story, 5, 1, OTHER, 5.0, niche=0)
    find(story, 10, 0, ID, lost, niche=0)
    story.kill(10.1, 0)
    story.launch(11, 0, "damaged")
    story.report(12, 0, "recovered", {1: 1})
    story.add(h.GivenUp(15, 0, ID, ()))
    story.call(60, 1, "niches", status=status, elites=(shown,) * (status == 200))
    assert ("in a calm ring" in story.evidence("elites")) != is_kept


@pytest.mark.parametrize(("scored_again", "may_idle"), [(True, False), (False, True)])
def test_an_old_result_that_was_scored_again_counts_against_the_budget_once(scored_again, may_idle):
    story = Story(stop=StopRules(evaluations=5), old_folders=1)
    story.history.extend(h.Inherited(key(number), 1.0, False, False, False, True) for number in range(3))
    story.event(1, 0, "started")
    for number in range(2):
        story.evaluate(3, 1, key(number) if scored_again else None)
    story.cut_off(5, 40, 0)
    story.audit(60, [])
    assert (story.outcome("P7") == "kept") == may_idle


@pytest.mark.parametrize(("third_at", "is_excused"), [(50, True), (53, False)])
def test_the_return_of_a_wiped_machine_does_not_lengthen_the_time_for_repair(third_at, is_excused):
    story = Story()
    story.wipe(20, 0, 1)
    story.wipe(third_at, 2)
    assert may_have_lost_all_copies(Facts(story.history), 100) == is_excused


@pytest.mark.parametrize(("reports_at", "is_excused"), [(30.5, True), (26.5, False)])
def test_a_restart_stops_the_time_for_repair_only_until_its_report(reports_at, is_excused):
    story = Story()
    story.wipe(20, 0, 1)
    story.kill(25, 3)
    story.launch(26, 3)
    story.report(reports_at, 3, "resumed")
    story.wipe(54, 2)
    assert may_have_lost_all_copies(Facts(story.history), 100) == is_excused


@pytest.mark.parametrize(("rescoring", "cut_at", "may_idle"), [(False, 10, False), (True, 10, True), (False, 3, True)])
def test_scores_that_a_fork_is_known_to_keep_take_none_of_the_budget(rescoring, cut_at, may_idle):
    story = Story(stop=StopRules(evaluations=20), old_folders=1)
    story.history.extend(h.Inherited(key(number), 1.0, True, False, False, True) for number in range(30))
    story.event(1, 0, "started")
    story.event(2, 1, "importing", folder="0", results=30, rescoring=rescoring)
    story.cut_off(cut_at, 40, 0)
    story.audit(60, [])
    assert (story.outcome("P7") == "kept") == may_idle


@pytest.mark.parametrize(
    ("found_at", "fitness", "copied_at", "is_kept"),
    [(57, 9.0, 62, True), (57, 1.0, 62, False), (57, 9.0, 57.5, False), (40, 9.0, 62, False)],
)
def test_a_list_may_be_incomplete_only_while_an_elites_bundle_is_on_its_way(found_at, fitness, copied_at, is_kept):
    story = Story(has_niches=True, bundle_bytes=300_000)
    shown = find(story, 5, 1, OTHER, 5.0, niche=0)
    find(story, found_at, 0, ID, fitness, niche=0)
    story.event(copied_at, 0, "replicated", id=ID, fitness=fitness, holders=[2, 3, 4])
    story.call(60, 1, "niches", elites=(shown,))
    assert ("in a calm ring" in story.evidence("elites")) != is_kept


@pytest.mark.parametrize(
    ("weights_bytes", "wiped_at", "others_wiped", "is_kept"),
    [(500_000, 50, 2, True), (500_000, 50, 1, False), (500_000, 190, 2, False), (1000, 50, 2, False)],
)
def test_one_holder_of_a_large_state_may_be_awaited_for_150_s(weights_bytes, wiped_at, others_wiped, is_kept):
    story = Story(weights_bytes=weights_bytes)
    story.work(0, wiped_at, 0)
    facts = Facts(story.history)
    rule = facts.islands_rule(facts.machines.of_peer[0][0], 10, 3)
    gone = facts.holders(rule, 10, lambda peer: True)[0]
    story.kill(20, gone)
    story.wipe(wiped_at, 0, *facts.holders(rule, 10, lambda peer: peer != gone)[:others_wiped])
    story.report(wiped_at + 3, 0, "lost")
    assert ("must have had a fresh copy" in story.evidence("P2")) != is_kept


@pytest.mark.parametrize(("asked_at", "may_idle"), [(6, True), (20, False)])
def test_a_smaller_side_may_idle_only_once_it_has_notice(asked_at, may_idle):
    story = Story()
    story.event(1, 0, "started")
    story.cut_off(5, 40, 0)
    story.event(asked_at, 0, "wish", to="leave")
    story.audit(60, [])
    assert ("finished no evaluation" in story.evidence("P7")) != may_idle


@pytest.mark.parametrize("inherited", [None, "submitted", "bred"])
@pytest.mark.parametrize("is_scored", [False, True])
def test_a_space_has_run_out_if_a_fork_has_scored_the_rest_of_it_again(inherited, is_scored):
    story = Story(space=2)
    if inherited:
        story.history.extend([h.Inherited(key(1), 1.0, False, False, False, True, is_bred=inherited == "bred")])
    story.event(1, 0, "started")
    story.evaluate(3, 0)
    if is_scored:
        story.add(h.Evaluation(3, 4, 0, story.pid[0], key(1), "submitted", 1.0, 1.0))
    story.cut_off(5, 40, 0)
    story.audit(60, [])
    assert ("finished no evaluation" in story.evidence("P7")) != (inherited == "bred" and is_scored)


@pytest.mark.parametrize(("is_read", "exact_to"), [(False, 0), (False, 1), (True, 0), (True, 1)])
def test_a_finished_fork_has_exact_ranks_if_and_only_if_its_import_has_ended(is_read, exact_to):
    story = Story(old_folders=1)
    story.add(h.Evaluation(4, 5, 0, story.pid[0], ID, "new", 1.0, 1))
    story.archive(6, ID, (0, 1, 2))
    if is_read:
        story.event(10, 0, "import_read", folder="0")
    for peer in range(story.peers):
        story.event(30, peer, "finished", declared=peer == 0)
    story.call(60, 1, "top", [(ID, 1.0)], exact_to=exact_to)
    assert ("called ranks exact before" in story.evidence("fork")) == (exact_to and not is_read)
    assert ("called only 0 ranks" in story.evidence("P8")) == (is_read and not exact_to)
