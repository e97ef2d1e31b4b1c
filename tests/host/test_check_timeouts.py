"""The check repeats what has once been evaluated in time, so `problem.timeout_s` must not keep it from passing."""

import asyncio

from evoring.peer.orders import Evaluated
from tests.host.fixtures.changing_inputs import a_pool
from tests.host.fixtures.trial import job
from tests.host.support import on_uvloop

PROBLEM = """
import time
import evoring

class Sum:
    random = breed = print

    def evaluate(self, job, parents):
        time.sleep(0 if job else 2)
        return evoring.Result(3)
"""


@on_uvloop
async def test_a_reference_that_takes_longer_than_the_timeout_is_reproduced(tmp_path):
    (tmp_path / "sum.py").write_text(PROBLEM)
    with a_pool(tmp_path, is_checked=True) as pool:
        pool.timeout_s = 0.5
        async with asyncio.timeout(60):
            await pool.has_passed.wait()
            pool.timeout_s = 60
            pool.submit([job(quick=True)])
            while not any(isinstance(each, Evaluated) for each in await pool.outputs()):
                continue
