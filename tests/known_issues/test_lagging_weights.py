"""Seed 440700006 of journal/open-failures.md."""

from msgspec.structs import replace

from evoring.proving.generate import LAB_CHURN, generate
from tests.known_issues.verdict import demand_no_breach, known
from tests.peer.watched import watch


@known("peers still keep bundles that nothing names; the cause is not traced")
def test_copies_of_large_weights_have_settled_30_s_after_many_disks_were_full():
    scenario = generate(440700006, 1, 40, LAB_CHURN)
    for offset in (1, 0, *range(2, 6)):  # only some timings show the bug, and the first that does ends the test
        run = watch(replace(scenario, seed=scenario.seed + offset), must_pass=False)
        demand_no_breach(run, storage="unnamed bundles")
