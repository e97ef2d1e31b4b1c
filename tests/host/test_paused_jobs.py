"""The longest job decides when another is called stuck, so a pause of the machine must not add to its length."""

import time

from evoring.evaluate.workers.pool import LONGEST_LOOK_S
from tests.host.fixtures.evaluator import a_pool, collect, job
from tests.host.support import on_uvloop, until


@on_uvloop
async def test_a_pause_makes_no_job_long(tmp_path):
    begun, go = tmp_path / "begun", tmp_path / "go"
    code = f"Path('{begun}').touch() or [time.sleep(0.01) for _ in iter(Path('{go}').exists, True)] and Result(1)"
    with a_pool(tmp_path) as pool:
        pool.submit([job(1, code)])
        await until(begun.exists)
        time.sleep(LONGEST_LOOK_S + 1.5)
        go.touch()
        (output,), reading = await collect(pool, 1), pool.timesheet()
    assert 0 < reading.longest_s == reading.longest_kept_s <= output.seconds[0] - LONGEST_LOOK_S
