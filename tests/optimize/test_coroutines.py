"""`async def` functions."""

import asyncio
import os

import pytest

import evoring
from evoring import Float, FunctionProblem, Infeasible
from evoring.optimize import coroutines
from evoring.optimize.problem import result_of


def test_a_caller_that_runs_a_loop_can_search_an_async_function(tmp_path):
    async def loss(x):
        await asyncio.sleep(0.001)
        return x * x

    async def caller():
        return evoring.minimize(loss, Float(-1, 1), evaluations=20, workers=2, dir=tmp_path / "run", progress=False)

    best = asyncio.run(caller()).best
    assert best.fitness == best.structure * best.structure


def test_evaluations_share_a_loop_but_no_task():
    loops, tasks = set(), []

    async def loss(x):
        loops.add(asyncio.get_running_loop())
        tasks.append(asyncio.create_task(asyncio.sleep(60)))
        return sum(not each.done() for each in tasks)

    problem = FunctionProblem(loss, Float(0, 1))
    assert [problem.evaluate(0.5, ()).fitness for _ in range(3)] == [1, 1, 1]
    assert len(loops) == 1
    loops.pop().close()
    coroutines._event_loop.cache_clear()


@pytest.fixture
def closing_the_loop():
    yield
    coroutines._event_loop(os.getpid()).close()
    coroutines._event_loop.cache_clear()


def test_a_kept_client_is_not_used_after_its_task_was_cancelled(tmp_path):
    readers = []

    async def loss(x):
        if not readers:
            readers.append(asyncio.create_task(asyncio.sleep(60)))
        if readers[0].done():
            raise ConnectionError("the client's reader has ended")
        return x * x

    search = evoring.minimize(loss, Float(-1, 1), evaluations=8, workers=1, dir=tmp_path / "run", progress=False)
    assert (search.evaluations, search.failures) == (8, 0)


@pytest.mark.parametrize(("second", "expected"), [(Infeasible, Infeasible), (ValueError, ExceptionGroup)])
def test_a_task_group_is_infeasible_unless_a_task_has_failed(closing_the_loop, second, expected):
    async def part(error):
        raise error

    async def loss(x):
        async with asyncio.TaskGroup() as group:
            group.create_task(part(Infeasible))
            group.create_task(part(second))

    with pytest.raises(expected):
        FunctionProblem(loss, Float(0, 1)).evaluate(0.5, ())


def test_the_function_can_be_called_in_a_program_that_runs_a_loop(closing_the_loop):
    async def caller():
        return result_of(asyncio.sleep(0, 2.5)).fitness

    assert asyncio.run(caller()) == 2.5
