"""CPU time, for a scenario whose peers share `machines.cores`. Without that, all work is instant.

Processes take turns on the cores, a slice at a time. In its turn a peer runs the timers that are due and then some of
its input, as libuv does, and pays for that before it runs again. So a starved loop lags, its input queues, and its
socket overflows. journal/overload.md and journal/mass-drain.md have the measurements behind the costs.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from typing import Any

from evoring.evaluate.workers.worker_main import NICENESS
from evoring.proving.sim.loop import Event, Loop

WAKE_S = 100e-6
CALLBACK_S = 20e-6
MESSAGE_S = 30e-6  # at each end
BYTE_S = 20e-9  # at each end, with its encoding or decoding
ROW_S = 12e-6  # of a table of members, that is merged
MEMBER_S = 9e-6  # of a config that is applied
COMMIT_S = 600e-6
REQUEST_S = 300e-6  # a client's, over HTTP
SLICE_S = 0.004
INPUTS_PER_TURN = 32
NICE_WEIGHT = 1.25**-NICENESS  # of an evaluator against a peer, as in Linux


class Cores:
    def __init__(self, count: int, scheduler: Loop) -> None:
        self._idle = count
        self._scheduler = scheduler
        self._runnable: deque[Thread] = deque()
        self._nice: deque[Thread] = deque()
        self._turns_owed_to_nice = 0.0

    def wake(self, thread: "Thread") -> None:
        if not thread.is_awake:
            thread.is_awake = True
            if self._idle:
                self._idle -= 1
                self._run(thread)
            else:
                self._enqueue(thread)

    def _enqueue(self, thread: "Thread") -> None:
        (self._nice if thread.is_nice else self._runnable).append(thread)

    def _run(self, thread: "Thread") -> None:
        clock = self._scheduler.clock
        clock.post(clock.now + thread.turn(), self._scheduler, self._switch, thread)

    def _switch(self, thread: "Thread") -> None:
        thread.is_awake = thread.has_work
        if thread.is_awake:
            self._enqueue(thread)
        if weight := NICE_WEIGHT * len(self._nice):
            self._turns_owed_to_nice += weight / (weight + len(self._runnable))
        if self._nice and self._turns_owed_to_nice >= 1:
            self._turns_owed_to_nice -= 1
            self._run(self._nice.popleft())
        elif self._runnable:
            self._run(self._runnable.popleft())
        else:
            self._idle += 1


class Thread:
    """Runs the events of a loop as the cores allow."""

    def __init__(self, cores: Cores, loop: Loop, is_nice: bool = False) -> None:
        self.is_nice = is_nice
        self.is_awake = False
        self.used_s = 0.0
        self.datagrams: deque[list[Any]] = deque()
        self._connections: deque[list[Any]] = deque()  # streams and clients, which have buffers of their own
        self._timers: deque[list[Any]] = deque()
        self._owed_s = 0.0
        self._cores = cores
        self._loop = loop

    @property
    def has_work(self) -> bool:
        return bool(self._owed_s or self._timers or self.datagrams or self._connections) and not self._loop.dead

    def spend(self, seconds: float) -> None:
        self._owed_s += seconds

    def offer(self, event: list[Any]) -> None:
        match event:
            case Event():
                self._timers.append(event)
            case [_, _, _, _, [bytes()], _]:
                self.datagrams.append(event)
            case _:
                self._connections.append(event)
        self._cores.wake(self)

    def burn(self, seconds: float, then: Callable[..., object], *args: object) -> None:
        """Compute beside the loop, as an evaluator process does, and then call back on the loop.

        Before the loop has ever run this is the launch, which has the peer's own priority.
        """
        worker = Thread(self._cores, self._loop, is_nice=self.used_s > 0)
        worker.spend(seconds)
        worker.offer([0.0, 0, self._loop, self._loop.call_later, (0.0, then, *args), None])

    def turn(self) -> float:
        """How long it keeps the core."""
        loop = self._loop
        if loop.pauses:
            for queue in (self._timers, self.datagrams, self._connections):
                loop.held += queue
                queue.clear()
        elif not self._owed_s and not loop.dead:
            loop.clock.current = loop
            asyncio._set_running_loop(loop)
            loop.ready += self._timers
            self._timers.clear()
            for queue in (self.datagrams, self._connections):
                loop.ready += [queue.popleft() for _ in range(min(len(queue), INPUTS_PER_TURN))]
            callbacks = loop.drain()
            self._owed_s += WAKE_S + CALLBACK_S * callbacks
        spent_s = min(self._owed_s, SLICE_S)
        self._owed_s -= spent_s
        self.used_s += spent_s
        return spent_s
