"""Random scenarios that once failed. See journal/open-failures.md."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from evoring.proving.scenario import load
from evoring.proving.sim import simulate


@pytest.mark.parametrize(
    "name",
    [
        "idle-smaller-side",
        "late-recount",
        "incomplete-front",
        "repeats-of-each-objective",
        "restarted-before-admission",
    ],
)
def test_a_mended_scenario_keeps_every_promise(name):
    run = simulate(load(str(Path(__file__).with_name(f"{name}.toml"))))
    assert not (run.errors or run.report.not_applied or any(each.breaches for each in run.report.verdicts)), run.failure


@pytest.mark.parametrize("offset", range(4))
@pytest.mark.parametrize("name", ["missed-notice", "few-exact-ranks"])
def test_so_do_these_on_the_next_seeds_too(name, offset):
    scenario = load(str(Path(__file__).with_name(f"{name}.toml")))
    run = simulate(replace(scenario, seed=scenario.seed + offset))
    assert not (run.errors or run.report.not_applied or any(each.breaches for each in run.report.verdicts)), run.failure
