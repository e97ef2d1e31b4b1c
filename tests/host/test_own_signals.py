"""An evaluation may end its helpers by signalling its own group. No notice follows that."""

import contextlib
import time

from evoring.evaluate.trial import NOTICE_S
from evoring.evaluate.workers.child import WorkerProcess
from evoring.evaluate.workers.pool import WorkerPool
from evoring.model.search import ProblemSettings
from evoring.peer.orders import Evaluated
from tests.host.fixtures.evaluator import collect
from tests.host.fixtures.trial import job
from tests.host.support import on_uvloop

PROBLEM = """
import subprocess
import evoring

class Tidy:
    random = breed = print

    def evaluate(self, job, parents):
        subprocess.run(["sh", "-c", "trap '' TERM; kill 0"], check=True)
        return evoring.Result(1.0)
"""


@on_uvloop
async def test_it_does_not_time_out_and_waits_for_a_notice_only_once(tmp_path):
    (tmp_path / "tidy.py").write_text(PROBLEM)
    settings = ProblemSettings(factory="tidy:Tidy", directory=str(tmp_path), timeout_s=NOTICE_S - 0.5)
    process = WorkerProcess(settings, {})
    with contextlib.closing(WorkerPool([process], process.wait_until_loaded(), tmp_path / "spool")) as pool:
        seconds = []
        for number in range(4):
            began = time.monotonic()
            pool.submit([job(number + 1)])
            (output,) = await collect(pool, 1)
            seconds.append(time.monotonic() - began)
            assert isinstance(output, Evaluated), output
    assert seconds[0] >= NOTICE_S and min(seconds[1:]) < NOTICE_S / 2
