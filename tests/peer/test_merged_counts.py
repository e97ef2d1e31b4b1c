"""A peer's counts of failures add up over its processes, as its count of evaluations does."""

from tests.peer.fixtures.merged_counts import fail, process


def counts(state):
    return state.failures, state.infeasible, state.pruned, state.evaluations / 2


def test_the_failures_of_a_replaced_process_are_added_once():
    old = process(1)
    new = process(2, fail(old, 3))
    early, late, own = fail(old, 2), fail(old, 5), fail(new, 4)
    for version in (early, late, early, late, own):
        new.merge(version)
    assert counts(new) == (14,) * 4
    assert counts(process(3, own, late)) == counts(process(3, late, own, fail(new, 0))) == (14,) * 4


def test_a_version_from_many_restarts_ago_adds_nothing():
    version = first = fail(process(1), 3)
    for session in range(2, 40):
        version = fail(process(session, version), 1)
    assert process(40, version, first).failures == 41
