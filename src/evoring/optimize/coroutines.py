"""Runs an `async def` function as one evaluation."""

import asyncio
import functools
import os
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from evoring.model.candidate import Infeasible


def run(call: Coroutine[Any, Any, object], spend: Callable[[], None]) -> object:
    """Calls `spend` if it cancels a task, since a client that the function keeps may not work without that."""
    loop, evaluation = _event_loop(os.getpid()), _alone(call, spend)
    if asyncio._get_running_loop() is None:
        return loop.run_until_complete(evaluation)
    with ThreadPoolExecutor(1) as thread:  # `minimize` tries the function in its caller, which may be a notebook
        return thread.submit(loop.run_until_complete, evaluation).result()


@functools.cache
def _event_loop(process: int) -> asyncio.AbstractEventLoop:
    """One for all evaluations of a worker, since a client that the function keeps belongs to its first loop."""
    return asyncio.new_event_loop()


async def _alone(call: Coroutine[Any, Any, object], spend: Callable[[], None]) -> object:
    """The tasks that it leaves behind must not run on during the next evaluation."""
    try:
        return await call
    except ExceptionGroup as group:
        if group.split(Infeasible)[1]:
            raise
        raise _first_in(group) from None
    finally:
        for task in (others := asyncio.all_tasks() - {asyncio.current_task()}):
            task.cancel()
            spend()
        await asyncio.gather(*others, return_exceptions=True)


def _first_in(error: Exception) -> Exception:
    return _first_in(error.exceptions[0]) if isinstance(error, ExceptionGroup) else error
