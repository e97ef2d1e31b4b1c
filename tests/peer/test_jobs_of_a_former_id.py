"""An evaluation may outlast the id under which its process began it."""

from collections import Counter

from evoring.proving.faults import Partition, Retire
from evoring.proving.history import Evaluation
from tests.peer.fixtures.bundles import heavy
from tests.peer.watched import events, evolving, watch


def test_a_result_that_is_ignored_does_not_hold_back_the_exact_ranks():
    seconds_expected = Counter()

    def look(stage, machines):
        seconds_expected.update(id for node in evolving(machines).values() for id in node.outbox.expected)

    faults = Partition(at_s=3, for_s=15, victims=(0,)), Retire(at_s=12, victims=(0,))
    run = watch(heavy(cost_s=40.0, duration_s=50, faults=faults, finish_within_s=200), look)
    again = events(run, "started", 0)[1].time
    assert any(each.peer == 0 and each.begin < again - 10 < again < each.end for each in run.history.all(Evaluation))
    assert max(seconds_expected.values(), default=0) < 5
