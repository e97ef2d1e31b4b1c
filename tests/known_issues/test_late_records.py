"""P8 gives a record three times its own evaluation, and 5 s."""

from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.submits import ISLANDS
from tests.peer.watched import calm, events, watch


@known("it waits for the job under way, the reference or a better record's repeat, which may be far slower")
def test_a_quick_record_among_slow_evaluations_is_listed_in_time():
    work = Shape(cost_s=60, fill_cost_s=60, cost_spread=0.9, trend=10)
    run = watch(calm(3, ISLANDS, workload=work, warm_up=0, duration_s=900))
    passes = [(event.time, event.fields["fitness"]) for event in events(run, "record_repeated")]
    waits = [
        min(time for time, fitness in passes if fitness >= each.fitness) - each.end - 3 * each.work_s
        for each in run.history.all(Evaluation)
        if each.fitness <= passes[-1][1]
    ]
    demand(max(waits) <= 5, max(waits))
