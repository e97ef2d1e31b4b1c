"""`async def` functions."""

import asyncio

import evoring
from evoring import Float, FunctionProblem
from evoring.optimize import coroutines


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
