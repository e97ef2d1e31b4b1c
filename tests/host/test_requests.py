"""Every request to a worker ends, whatever becomes of the worker."""

import asyncio
import os
import signal

import pytest

from evoring.evaluate.protocol import Hash
from evoring.model.errors import Unsure
from evoring.peer.orders import Failed
from tests.host.fixtures.evaluator import PID, a_pool, evaluate
from tests.host.support import on_uvloop

PATIENCE_S = 60


@on_uvloop
@pytest.mark.parametrize(("fault", "error"), [("os._exit(3)", "status 3"), ("time.sleep(600)", "timed out")])
async def test_a_repeat_that_crashes_or_overruns_fails_and_the_next_request_is_answered(tmp_path, fault, error):
    with a_pool(tmp_path) as pool:
        (result,) = await evaluate(pool, f"{fault} if 'EVORING_CHECK' in os.environ else Result(1)")
        while pool._timer:
            await asyncio.sleep(0.05)
        pool.timeout_s = 1 if "sleep" in fault else 600
        async with asyncio.timeout(PATIENCE_S):
            again = await pool.first_worker.repeat((result.record,), 0.0)
            assert isinstance(again, Failed) and error in again.error
            assert (await pool.first_worker.hash(Hash())).hash


@on_uvloop
async def test_a_hash_whose_worker_dies_raises(tmp_path):
    with a_pool(tmp_path) as pool:
        (result,) = await evaluate(pool, PID)
        os.kill(int(result.record.fitness), signal.SIGKILL)
        with pytest.raises(Unsure, match="signal 9"):
            await asyncio.wait_for(pool.first_worker.hash(Hash()), PATIENCE_S)


@on_uvloop
async def test_a_pipe_in_place_of_a_data_file_cannot_be_hashed(tmp_path):
    os.mkfifo(tmp_path / "data")
    with a_pool(tmp_path) as pool:
        found = await asyncio.wait_for(pool.first_worker.hash(Hash((str(tmp_path / "data"),))), PATIENCE_S)
    assert not found.hash
