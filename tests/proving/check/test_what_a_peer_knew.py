"""A peer is judged by the config that it had, and the ring by the latest that some disk still has."""

import pytest
from msgspec.structs import replace

from evoring.model.search import StopRules
from evoring.proving import history as h
from evoring.proving.check.facts import Facts
from tests.proving.check.fixtures.excuses import decide, with_size
from tests.proving.check.story import Story


@pytest.mark.parametrize("stops_first", [True, False])
@pytest.mark.parametrize(("before", "after"), [(5, 50), (50, 5)])
def test_a_stop_in_the_instant_of_new_rules_is_judged_by_the_order_of_the_log(stops_first, before, after):
    story = Story(stop=StopRules(evaluations_per_peer=before))
    story.work(1, 9, 2)
    rules = replace(story.config, stop=StopRules(evaluations_per_peer=after), rules_version=1)
    steps = [
        lambda: story.event(10, 2, "stopping", reason="this peer has made its 5 evaluations"),
        lambda: decide(story, 10, rules.succeeding(story.config), 2),
    ]
    for step in steps if stops_first else reversed(steps):
        step()
    assert ("no rule was met" in story.evidence("rules")) == ((before if stops_first else after) == 50)


@pytest.mark.parametrize(("disk", "epoch"), [("old", 1), ("intact", 2)])
def test_an_old_disk_counts_though_its_first_process_died_before_reading_it(disk, epoch):
    story = Story(peers=1)
    decide(story, 10, with_size(story.config, 1), 0)
    story.kill(20, 0)
    story.pid[0] = 100
    story.add(h.Launch(21, 0, 100, disk, 5 if disk == "old" else None))
    story.kill(21.1, 0)
    story.launch(22, 0)
    assert Facts(story.history).epochs.at(30).epoch == epoch


@pytest.mark.parametrize(("paid_at", "cost", "is_met"), [(9, 0.5, True), (9, 0.499, False), (11, 0.5, False)])
def test_a_stop_for_the_cost_needs_all_of_it_spent_by_then(paid_at, cost, is_met):
    story = Story(stop=StopRules(cost=1.0))
    story.add(h.Paid(5, 0.5))
    story.add(h.Paid(paid_at, cost))
    story.event(10, 2, "stopping", reason="the ring has spent its cost of 1")
    assert ("no rule was met" in story.evidence("rules")) != is_met
