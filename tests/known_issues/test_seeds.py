"""Random scenarios that still fail; see journal/open-failures.md."""

from msgspec.structs import replace

from evoring.proving.generate import generate
from evoring.proving.sim import simulate
from tests.known_issues.verdict import demand, known


@known("its cause is not known, and any change to a peer may shift it", strict=False)
def test_top_counts_no_live_peer_as_unreachable_while_evaluations_are_quick():
    drawn, cost_s = generate(77420032, 1, 4), 0.008
    work, stop = drawn.workload, drawn.search.stop
    if stop.evaluations:
        stop = replace(stop, evaluations=int(stop.evaluations / (cost_s / work.cost_s) / drawn.ring.evaluators))
    quick = replace(
        work, cost_s=cost_s, fill_cost_s=min(work.fill_cost_s, cost_s), weights_bytes=min(work.weights_bytes, 100)
    )
    ring, search = replace(drawn.ring, evaluators=1), replace(drawn.search, stop=stop)
    run = simulate(replace(drawn, ring=ring, workload=quick, search=search))
    assert not run.errors
    demand(run.passed, run.failure)
