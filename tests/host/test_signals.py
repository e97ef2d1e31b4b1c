"""A signal to every process of a job fails no structure, and gives none a score that is made of a program's remains."""

import contextlib
import os
import signal
import time

import pytest

from evoring.evaluate.workers.child import WorkerProcess
from evoring.evaluate.workers.pool import WorkerPool
from evoring.model.search import ProblemSettings
from evoring.peer.orders import WITHDRAWN
from tests.host.fixtures.evaluator import collect
from tests.host.fixtures.trial import job
from tests.host.support import on_uvloop, until

PROBLEM = """
import os, signal, subprocess
import evoring

class Outside:
    random = breed = print

    def evaluate(self, job, parents):
        if job["how"] == "dies":
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
        script = f"echo {os.getpid()} > draft; mv draft group; exec sleep 60"
        done = subprocess.run(["sh", "-c", script], check=job["how"] == "raises")
        if job["how"] == "infeasible":
            raise evoring.Infeasible("the simulation broke off")
        return evoring.Result(float(done.returncode))
"""


@contextlib.asynccontextmanager
async def signalled(tmp_path, how):
    (tmp_path / "outside.py").write_text(PROBLEM)
    process = WorkerProcess(ProblemSettings(factory="outside:Outside", directory=str(tmp_path)), {})
    with contextlib.closing(WorkerPool([process], process.wait_until_loaded(), tmp_path / "spool")) as pool:
        pool.submit([job(how=how)])
        await until((tmp_path / "group").exists)
        os.killpg(int((tmp_path / "group").read_text()), signal.SIGTERM)
        yield pool


@on_uvloop
@pytest.mark.parametrize("how", ["raises", "infeasible", "scores", "dies"])
async def test_an_evaluation_whose_program_dies_of_the_notice_is_put_off(tmp_path, how):
    async with signalled(tmp_path, how) as pool:
        pool.give_notice(time.monotonic() + 60, is_hurried=False)
        (output,) = await collect(pool, 1)
        assert getattr(output, "error", output) == WITHDRAWN


@on_uvloop
async def test_without_notice_it_fails_or_it_might_be_repeated_for_ever(tmp_path):
    async with signalled(tmp_path, "raises") as pool:
        (output,) = await collect(pool, 1)
        assert "CalledProcessError" in output.error
