"""Only the user's call is goodput. Both bounds follow from the order of events, so no load can break them."""

import contextlib
import time
from random import Random

import msgspec
import pytest

from evoring import Array
from evoring.evaluate import problem
from evoring.evaluate.stopwatch import stopwatch
from evoring.evaluate.workers.child import WorkerProcess
from evoring.evaluate.workers.pool import WorkerPool
from evoring.model.candidate import structure_id
from evoring.model.search import ProblemSettings
from evoring.optimize.problem import FunctionProblem
from evoring.peer.orders import Evaluate
from tests.host.support import on_uvloop

CALL_S = AFTER_S = 0.01
SLOW_TO_READ = f"""
import time, evoring

class Score(float):
    def __float__(self):
        time.sleep({AFTER_S})
        return 1.0

class Scores(list):
    def __iter__(self):
        time.sleep({AFTER_S} * len(self))
        return super().__iter__()

class Single:
    random = breed = print

    def evaluate(self, structure, parents):
        time.sleep({CALL_S})
        return evoring.Result(Score())

class Batched(Single):
    def evaluate_batch(self, structures, parents):
        time.sleep({CALL_S} * len(structures))
        return Scores([1.0] * len(structures))
"""


@on_uvloop
@pytest.mark.parametrize("name", ["Single", "Batched"])
async def test_the_handling_of_a_result_is_no_goodput(tmp_path, name):
    (tmp_path / "slow.py").write_text(SLOW_TO_READ)
    process, seconds = WorkerProcess(ProblemSettings(factory=f"slow:{name}", directory=str(tmp_path)), {}), []
    with contextlib.closing(WorkerPool([process], process.wait_until_loaded(), tmp_path / "spool")) as pool:
        pool.submit([Evaluate(1, [*map(structure_id, range(3))], [b"0", b"1", b"2"], [()] * 3, [0.0] * 3)])
        while len(seconds) < 3:
            seconds += [each for output in await pool.outputs() for each in output.seconds]
        assert 3 * CALL_S <= pool.timesheet().spent_s["kept"] <= sum(seconds) - 3 * AFTER_S


def test_making_the_argument_of_a_function_is_no_goodput(monkeypatch):
    search = FunctionProblem(lambda x: time.sleep(CALL_S) or 0.0, Array(3))
    structure, encoding = search.random(Random(0)), type(search._encoding)
    monkeypatch.setattr(encoding, "value", lambda *given, plain=encoding.value: time.sleep(AFTER_S) or plain(*given))
    stopwatch.seconds, began = 0.0, time.monotonic()
    problem.score(search, b"", msgspec.json.encode(structure), [])
    assert CALL_S <= stopwatch.seconds <= time.monotonic() - began - AFTER_S
