"""An evaluation keeps its checkpoints through its machine's faults, and gets nobody else's."""

from evoring.peer.orders import Evaluated
from tests.host.fixtures import trial as trial_fixtures
from tests.host.support import on_uvloop

PROBLEM = """
import functools, multiprocessing
from concurrent.futures import ProcessPoolExecutor
import evoring

def folder():
    return evoring.trial().dir.parent.name

@functools.cache
def helper():
    return ProcessPoolExecutor(1, multiprocessing.get_context("fork"))

class Steps:
    random = breed = print

    def evaluate(self, job, parents):
        if job.get("fills"):
            folder()
            open("/dev/full", "wb", 0).write(b"x")
        return evoring.Result(1, helper().submit(folder).result().encode())
"""


@on_uvloop
async def test_a_full_disk_does_not_end_the_trial(tmp_path, monkeypatch):
    monkeypatch.setattr(trial_fixtures, "PROBLEM", PROBLEM)
    with trial_fixtures.a_pool(tmp_path) as pool:
        assert not (await trial_fixtures.outcome(pool, fills=True)).began
        assert pool.ended_trials == []


@on_uvloop
async def test_a_helper_process_of_an_earlier_evaluation_gets_no_trial(tmp_path, monkeypatch):
    monkeypatch.setattr(trial_fixtures, "PROBLEM", PROBLEM)
    with trial_fixtures.a_pool(tmp_path) as pool:
        first, second = [await trial_fixtures.outcome(pool, n=n) for n in range(2)]
    assert first.record.open().weights.decode() == first.record.id.hex()
    assert not isinstance(second, Evaluated) and "earlier evaluation" in second.error
