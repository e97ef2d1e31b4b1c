"""Random scenarios that fail. See journal/open-failures.md."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from evoring.proving.scenario import load
from evoring.proving.sim import simulate
from tests.known_issues.verdict import demand_no_breach, known

BREACHES = {
    "order-that-never-lapses": {"departures": "peer [568] was not retired by an order"},
    "late-order": {"departures": "peer [678] was not retired by an order"},
    "never-done-after-recover": {"P5": "could finish from"},
    "record-behind-a-worse-one": {"P5": "could finish from"},
    "beaten-elites": {"elites": "in a calm ring with an incomplete list"},
    "far-zone": {"progress": "peers with sound links evaluated at"},
    "checked-noisy-voter": {"remedies": "advised `recover`, though a majority could have voted"},
}


@known("each is traced as far as that page says")
@pytest.mark.parametrize("name", BREACHES)
def test_an_open_scenario_keeps_every_promise(name):
    """Any change to a peer shifts the timing, so the bug must be gone on the next seeds too."""
    scenario = load(str(Path(__file__).with_name(f"{name}.toml")))
    for seed in range(scenario.seed, scenario.seed + 4):
        demand_no_breach(simulate(replace(scenario, seed=seed)), **BREACHES[name])
