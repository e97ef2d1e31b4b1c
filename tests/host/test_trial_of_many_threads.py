"""The threads and forks of one evaluation share its folder."""

import pytest

from tests.host.fixtures.fork_server import a_pool, scores
from tests.host.support import on_uvloop

FOLDS = """
import multiprocessing, threading

def folds(kind):
    barrier = multiprocessing.get_context("fork").Barrier(4)

    def fold(number):
        barrier.wait()
        (evoring.trial().dir / str(number)).touch()
        barrier.wait()

    start = threading.Thread if kind == "threads" else multiprocessing.get_context("fork").Process
    for each in [each for number in range(4) if not (each := start(target=fold, args=[number])).start()]:
        each.join()
    return Result(len(os.listdir(evoring.trial().dir)))

self.folds = folds
"""


@pytest.mark.parametrize("is_in_a_ring", [False, True])
@pytest.mark.parametrize("kind", ["threads", "forks"])
@on_uvloop
async def test_folds_that_run_side_by_side_save_in_one_folder(tmp_path, kind, is_in_a_ring):
    with a_pool(tmp_path, FOLDS, [{"EVORING_TRIALS": str(tmp_path / "trials")} if is_in_a_ring else {}]) as pool:
        assert await scores(pool, *(f"{x} and self.folds('{kind}')" for x in range(1, 6))) == [4] * 5
