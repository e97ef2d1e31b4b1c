"""Runs an `async def` function as one evaluation."""

import asyncio
import functools
import os
from collections.abc import Coroutine
from typing import Any


def run(call: Coroutine[Any, Any, object]) -> object:
    return _event_loop(os.getpid()).run_until_complete(_alone(call))


@functools.cache
def _event_loop(process: int) -> asyncio.AbstractEventLoop:
    """One for all evaluations of a worker, since a client that the function keeps belongs to its first loop."""
    return asyncio.new_event_loop()


async def _alone(call: Coroutine[Any, Any, object]) -> object:
    """The tasks that it leaves behind must not run on during the next evaluation."""
    try:
        return await call
    finally:
        for task in (others := asyncio.all_tasks() - {asyncio.current_task()}):
            task.cancel()
        await asyncio.gather(*others, return_exceptions=True)
