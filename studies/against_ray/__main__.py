"""Runs a scenario on Ray, burnt and pinned, to set beside `evoring drill` with the same options.

    pip install '.[ray]'
    python -m studies.against_ray kestrel-fast --peers 16 --warm-up-s 20 --duration-s 60

It needs `unshare` and `ip`, and root or user namespaces.
"""

import json
import os
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated

import cyclopts

from evoring.proving.drill.layout import on_this_machine
from evoring.proving.drill.plan import Plan
from evoring.proving.drill.variant import Variant
from evoring.proving.scenario import load
from studies.against_ray import confinement

_AS_WRITTEN = Variant()


def main(
    scenario: str,
    *,
    variant: Annotated[Variant, cyclopts.Parameter(name="*")] = _AS_WRITTEN,
    batch_s: float = 8.0,
    checkpoint_s: float = 1.0,
) -> None:
    confinement.enter()
    chosen = variant.of(load(scenario))
    with ExitStack() as held, tempfile.TemporaryDirectory(prefix="ray-", ignore_cleanup_errors=True) as folder:
        plan = Plan(scenario=chosen, layout=on_this_machine(chosen.ring, held), cost="burnt", pin=True)
        confinement.settle_in(Path(folder))
        os.environ.update(PYTHONPATH=os.getcwd(), OPENBLAS_NUM_THREADS="1")
        from studies.against_ray import actors, driver

        print(json.dumps(driver.run(plan, actors.Tuning(batch_s, checkpoint_s), Path(folder))))


cyclopts.run(main)
