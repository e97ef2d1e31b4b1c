"""Work that nobody waits for. If it dies, a callback of the loop raises its error, and that stops the peer."""

import asyncio
import contextlib
import threading
from collections.abc import Coroutine, Iterator
from typing import Any, TypeVar

T = TypeVar("T")


def spawn(work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    task = asyncio.get_running_loop().create_task(work)
    task.add_done_callback(lambda _: task.cancelled() or task.result())
    return task


@contextlib.contextmanager
def watch_threads() -> Iterator[None]:
    loop, before = asyncio.get_running_loop(), threading.excepthook

    def fail(death: threading.ExceptHookArgs) -> None:
        raise death.exc_value or death.exc_type()

    threading.excepthook = lambda death: loop.call_soon_threadsafe(fail, death)
    try:
        yield
    finally:
        threading.excepthook = before
