"""Virtual time: one clock, and one asyncio event loop for each simulated process.

A future or task belongs to the loop that made it, so every callback of a process passes through that process's
loop and no other. Pausing or killing a process is therefore a flag on its loop. Processes share no futures: one
reaches another only with `Clock.post`.

Nothing here depends on a hash seed or a memory address. Events run in the order of (time, serial number).
"""

import asyncio
from collections import deque
from collections.abc import Callable, Coroutine
from contextvars import Context
from heapq import heappop, heappush
from typing import Any, Protocol, TypeVar, TypeVarTuple

T = TypeVar("T")
Ts = TypeVarTuple("Ts")

TICK_S = 1e-6  # a timer is this late, as on a real clock; else waiting out a rounding error would never end
SPIN_CALLBACKS = 2_000_000  # a process that runs this many with no time passing is stuck
TEARDOWN_ROUNDS = 10


class Stuck(Exception):
    """The simulation cannot go on: something spins, or everything waits for something else."""


class Event(list[Any]):
    """[time, serial, loop, callback, arguments, context], and asyncio's handle. A list compares at C speed."""

    __slots__ = ()

    def cancel(self) -> None:
        self[3] = self[4] = None

    def cancelled(self) -> bool:
        return self[3] is None

    def when(self) -> float:
        return float(self[0] + self[2].offset_s)


class _Task(asyncio.Task[Any]):
    """TaskGroup and `wait` keep tasks in sets, whose order would otherwise follow memory addresses."""

    __slots__ = ("serial",)
    serial: int

    def __hash__(self) -> int:
        return self.serial


class Scheduled(Protocol):
    """What a loop needs of `cpu.Thread`."""

    used_s: float
    datagrams: deque[list[Any]]

    def offer(self, event: list[Any]) -> None: ...

    def spend(self, seconds: float) -> None: ...

    def burn(self, seconds: float, then: Callable[..., object], *args: object) -> None: ...


class Clock:
    def __init__(self) -> None:
        self.now = 0.0
        self.serial = 0
        self.heap: list[list[Any]] = []
        self.current: Loop | None = None
        self.halted = False

    def new_loop(self, failed: Callable[[BaseException], None], offset_s: float = 0.0) -> "Loop":
        """`failed` gets each exception that nothing handled."""
        return Loop(self, failed, offset_s)  # type: ignore[abstract]

    def post(self, at: float, loop: "Loop", callback: Callable[..., object], *args: object) -> None:
        """Have `loop` run a callback at a true time."""
        self.serial += 1
        heappush(self.heap, [at, self.serial, loop, callback, args, None])

    def run(self) -> None:
        """Until `halted` is set."""
        heap, outer = self.heap, asyncio._get_running_loop()
        try:
            while not self.halted:
                if not heap:
                    raise Stuck("nothing is left to happen")
                event = heappop(heap)
                loop = event[2]
                if event[3] is None or loop.dead:
                    continue
                self.now = event[0]
                if loop.pauses:
                    loop.held.append(event)
                    continue
                if loop.thread is not None:
                    loop.thread.offer(event)
                    continue
                if loop is not self.current:
                    self.current = loop
                    asyncio._set_running_loop(loop)
                loop.ready.append(event)
                loop.drain()
        finally:
            self.current = None
            asyncio._set_running_loop(outer)


class Loop(asyncio.AbstractEventLoop):
    """What asyncio's futures, tasks, timeouts and locks need. Sockets and threads raise NotImplementedError."""

    def __init__(self, clock: Clock, failed: Callable[[BaseException], None], offset_s: float) -> None:
        self.clock = clock
        self.offset_s = offset_s  # monotonic clocks of two processes have nothing to do with each other
        self.ready: deque[list[Any]] = deque()
        self.held: list[list[Any]] = []
        self.pauses = 0
        self.dead = False
        self.thread: Scheduled | None = None  # if its work costs CPU time
        self._failed = failed
        self._tasks: list[_Task] = []
        self._sweep_at = 64

    def spend(self, cpu_s: float) -> None:
        if self.thread is not None:
            self.thread.spend(cpu_s)

    def call_after_burning(self, cpu_s: float, callback: Callable[..., object], *args: object) -> None:
        (self.call_later if self.thread is None else self.thread.burn)(cpu_s, callback, *args)

    def drain(self) -> int:
        """How many callbacks ran."""
        ready, budget = self.ready, SPIN_CALLBACKS
        while ready:
            _, _, _, callback, args, context = ready.popleft()
            if callback is None:
                continue
            try:
                if context is None:
                    callback(*args)
                else:
                    context.run(callback, *args)
            except Exception as error:
                if not self.dead:
                    self._failed(error)
            budget -= 1
            if not budget:
                raise Stuck(f"a process spins without waiting, in {getattr(callback, '__self__', callback)}")
        return SPIN_CALLBACKS - budget

    def pause(self) -> None:
        self.pauses += 1

    def resume(self) -> None:
        """What fell due meanwhile runs in one batch, timers before input, as under libuv."""
        self.pauses -= 1
        if not self.pauses and self.held:
            held, self.held = self.held, []
            held.sort(key=lambda event: type(event) is not Event)
            self.clock.post(self.clock.now, self, self.ready.extend, held)

    def kill(self) -> None:
        """End every task, unobserved. The caller has cut the process's ports, so `finally` blocks reach nothing.

        They run now and on this loop. Left to the garbage collector they would run at any time, inside whichever
        process was running.
        """
        self._sweep()
        for task in self._tasks:
            if task.done() and (error := task.exception()):
                self._failed(error)
        self.dead = True
        outer, running = self.clock.current, asyncio._get_running_loop()
        killer = asyncio.current_task(running) if running else None
        if killer:  # from Python 3.14 on, a thread has one current task, whatever the loop
            asyncio._leave_task(killer.get_loop(), killer)
        self.clock.current = self
        asyncio._set_running_loop(self)
        for _ in range(TEARDOWN_ROUNDS):
            if not [task.cancel() for task in self._tasks if not task.done()]:
                break
            self.drain()
        self.clock.current = outer
        asyncio._set_running_loop(running)
        if killer:
            asyncio._enter_task(killer.get_loop(), killer)
        self._tasks, self.held = [], []

    def _sweep(self) -> None:
        """Keep the tasks that still run, and those that raised something nobody has looked at."""
        self._tasks = [task for task in self._tasks if not task.done() or task._log_traceback]
        self._sweep_at = 2 * len(self._tasks) + 64

    def time(self) -> float:
        return self.clock.now + self.offset_s

    def call_soon(self, callback: Callable[[*Ts], object], *args: *Ts, context: Context | None = None) -> Any:
        clock = self.clock
        if clock.current is self:
            event = Event((0.0, 0, self, callback, args, context))
            self.ready.append(event)
            return event
        return self.call_later(0.0, callback, *args, context=context)

    def call_later(
        self, delay: float, callback: Callable[[*Ts], object], *args: *Ts, context: Context | None = None
    ) -> Any:
        clock = self.clock
        clock.serial += 1
        event = Event((clock.now + TICK_S + (delay if delay > 0 else 0), clock.serial, self, callback, args, context))
        heappush(clock.heap, event)
        return event

    def call_at(
        self, when: float, callback: Callable[[*Ts], object], *args: *Ts, context: Context | None = None
    ) -> Any:
        return self.call_later(when - self.offset_s - self.clock.now, callback, *args, context=context)

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self)

    def create_task(self, coro: Coroutine[Any, Any, T], **options: Any) -> asyncio.Task[T]:  # type: ignore[override]
        task = _Task.__new__(_Task)
        self.clock.serial += 1
        task.serial = self.clock.serial
        task.__init__(coro, loop=self, **options)  # type: ignore[misc]
        if len(self._tasks) > self._sweep_at:
            self._sweep()
        self._tasks.append(task)
        return task

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        """Only asyncio's finalizers call this, whenever the collector pleases. `kill` reports failed tasks instead."""

    def get_debug(self) -> bool:
        return False

    def is_running(self) -> bool:
        return not self.dead

    def is_closed(self) -> bool:
        return self.dead
