"""An evaluator is held up between the return of the function and the hand-over of its result, as on a full core."""

import time

import pytest

from tests.ring.harness import until, write_search

PROBLEM = """
import io, os, time
from evoring import Result

class Log(io.TextIOWrapper):
    is_stalled = False

    def flush(self):
        while self.is_stalled and os.path.exists({stall!r}):
            os.makedirs({stall!r} + "/began", exist_ok=True)
            time.sleep(0.05)
        self.is_stalled = False

class Hill:
    def __init__(self):
        self.log = Log(open({log!r}, "ab"))

    def random(self, rng):
        return {{"x": rng.random()}}

    def breed(self, parents, rng):
        return {{"x": {late}}} if os.path.exists({stall!r}) else self.random(rng)

    def evaluate(self, structure, parents):
        time.sleep(0.05)
        self.log.is_stalled = structure["x"] == {late}
        return Result(structure["x"])
"""


@pytest.mark.parametrize(("late", "exact_to"), [(2.0, 0), (-1.0, 20)])
def test_no_rank_is_exact_below_a_result_that_is_still_with_its_evaluator(tmp_path, new_ring, late, exact_to):
    search, stall = write_search(tmp_path / "project", population=50), tmp_path / "stall"
    (search.parent / "hill.py").write_text(PROBLEM.format(stall=str(stall), log=str(tmp_path / "log"), late=late))
    ring = new_ring(search, 2)
    ring.start()
    until(lambda: ring.anyone.submit({"x": 1.0}), "the best")  # a later record's repeat could wait behind the stall
    until(lambda: all(client.best().fitness == 1.0 for client in ring.clients), "its repeat")
    until(lambda: len((top := ring.anyone.top(20)).candidates) == top.exact_to == 20, "an exact list")
    stall.mkdir()
    until((stall / "began").exists, "the result")
    time.sleep(5)
    if exact_to:
        until(lambda: ring.anyone.top(20).exact_to == exact_to, "a list that the poor result does not spoil")
    else:
        assert [client.top(20).exact_to for client in ring.clients] == [0, 0]
    stall.rename(tmp_path / "gone")
    until(lambda: (top := ring.anyone.top(20)).exact_to == 20 and top.candidates[0].fitness >= late, "the late result")
