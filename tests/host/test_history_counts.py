"""What `history` says that it has written, and that is missing, is true."""

import asyncio

import pytest

from evoring.host.history.folder import find, sizes
from evoring.host.history.log import HistoryLog
from evoring.model.gaps import Count, Descent
from evoring.model.history import History, Store
from evoring.peer.orders import Evaluate, Failed


def read(folder, rows_of_the_lost, undone):
    """Session 1 made 10 evaluations and lost its state. Session 2 made 5, and has a row of breeding too."""

    async def write():
        log, job, output = HistoryLog(folder, 1e9), Evaluate.one(0, bytes(16), b"{}", (), peer=0), Failed(0, "x", "", 0)
        for number in range(1, rows_of_the_lost + 1):
            log.add(job, output, number, 1, number)
        log.add_descent(0, Descent(Count(0, 2, 0), {}, undone))
        for number in range(1, 6):
            log.add(job, output, number, 2, number)
        log.add(job, output, 0)
        await log.sizes()
        log.close()

    asyncio.run(write())
    store = Store("here", lambda: sizes(folder), lambda name: find(folder, name)[name])
    list(history := History([store], {0: Count(5, 2, 5)}, 15, forgotten={0: 10}))
    return history


@pytest.mark.parametrize("undone", [{1: 10}, {}])
@pytest.mark.parametrize("rows", [10, 4, 0])
def test_the_rows_of_a_lost_state_are_missing_at_most_once(tmp_path, rows, undone):
    history = read(tmp_path, rows, undone)
    assert history.missing == 10 - rows
    assert not any("left the ring" in note for note in history.notes)


def test_only_the_runs_own_evaluations_are_called_evaluations(tmp_path):
    history = read(tmp_path, 10, {1: 10})
    assert (history.evaluations, history.rows) == (15, 16)
