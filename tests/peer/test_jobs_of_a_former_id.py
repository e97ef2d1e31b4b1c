"""An evaluation may outlast the id under which its process began it."""

from collections import Counter

from msgspec.structs import replace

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


def test_the_weights_of_its_parents_are_kept():
    opened, kept = {}, []

    def look(stage, machines):
        if node := evolving(machines).get(0):
            running = node.ctx.bundles.port._parents
            opened.update(running if node.ctx.me == 0 else {})
            named = {each.bundle.name for each in node.breeder.parents}
            kept.extend(name in named for job in running if node.ctx.me for name in opened.get(job, ()))

    faults = Partition(at_s=10, for_s=15, victims=(0,)), Retire(at_s=19, victims=(0,))
    scenario = heavy(size=100_000, cost_s=60.0, duration_s=40, faults=faults, finish_within_s=300)
    watch(replace(scenario, workload=replace(scenario.workload, fill_cost_s=0.2)), look)
    assert kept[:10] == [True] * 10
