"""Seed 440700006 of journal/open-failures.md."""

from evoring.proving.generate import LAB_CHURN, generate
from tests.known_issues.verdict import demand_no_breach, known
from tests.peer.watched import watch


@known("peers still keep bundles that nothing names; the cause is not traced")
def test_copies_of_large_weights_have_settled_30_s_after_many_disks_were_full():
    demand_no_breach(watch(generate(440700006, 1, 40, LAB_CHURN), must_pass=False), storage="unnamed bundles")
