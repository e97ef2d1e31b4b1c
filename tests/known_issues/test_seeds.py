"""Random scenarios of journal/open-failures.md. Any change to a peer shifts their timing, so they may pass."""

import pytest

from evoring.proving.elastic import generate_elastic
from evoring.proving.sim import simulate
from tests.known_issues.verdict import demand, known

FAILURES = {
    42000125: "an applicant gives way to a twin whose disk is full",
}


@pytest.mark.parametrize("seed", [pytest.param(seed, marks=known(why, strict=False)) for seed, why in FAILURES.items()])
def test_a_scenario_with_changing_members_passes(seed):
    run = simulate(generate_elastic(seed))
    assert not run.errors, run.errors[0]
    demand(run.passed, run.failure)
