"""One machine's part of a drill: launch, start, warm up, inflict the faults, stop, audit.

A drill on one machine goes on as soon as the ring is ready for the next phase. Several machines cannot tell each
other that, so there every phase begins at a time that follows from the start time and the scenario.
"""

import asyncio
import contextlib
import resource
import signal
import sqlite3
import time
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any, NamedTuple, Self

from evoring.host.folder import DATABASE
from evoring.model.errors import EvoringError, Unsure
from evoring.model.files import write_run
from evoring.model.search import StopRules
from evoring.proving import aged, describe, history
from evoring.proving.clients import Clients
from evoring.proving.drill import disks
from evoring.proving.drill.conditions import PortFault
from evoring.proving.drill.director import Director
from evoring.proving.drill.fleet import Fleet
from evoring.proving.drill.gauges import Gauges
from evoring.proving.drill.layout import Layout
from evoring.proving.drill.logs import MachineLog
from evoring.proving.drill.plan import CLOCK_SKEW_S, Plan
from evoring.proving.drill.requests import HttpRequests
from evoring.proving.drill.seats import Seats
from evoring.proving.faults import ClockJump, Stop, Terminate
from evoring.proving.schedule import Action, Cast, expand

START_WITHIN_S = 120.0
FILL_WITHIN_S = 600.0
SPREAD_S = 3.0  # as in the simulator: the last counts of evaluations travel with the token

Progress = Callable[[str], None]


class Timetable(NamedTuple):
    """The phases of a drill across machines, in Unix time."""

    start_at: float
    zero: float
    audit_at: float
    end_at: float

    @classmethod
    def of(cls, plan: Plan) -> Self:
        scenario, start_at = plan.scenario, plan.start_at or 0.0
        zero = start_at + plan.launch_s + scenario.warm_up_s
        audit_at = zero + scenario.duration_s + scenario.settle_s + scenario.finish_within_s
        return cls(start_at, zero, audit_at, audit_at + plan.audit_s)


def run(plan: Plan, folder: Path, log: MachineLog, progress: Progress) -> None:
    """Run this machine's part with the peers' data in `folder`. Raises KeyboardInterrupt if a signal ends it."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))  # a few for each peer

    async def main() -> None:
        task = asyncio.current_task()
        assert task is not None
        for number in (signal.SIGTERM, signal.SIGHUP):
            asyncio.get_running_loop().add_signal_handler(number, task.cancel)
        await _Session(plan, folder, log, progress).run()

    try:
        asyncio.run(main())
    except asyncio.CancelledError:
        raise KeyboardInterrupt from None
    except ExceptionGroup as group:
        raise group.exceptions[0] from None


class _Session:
    def __init__(self, plan: Plan, folder: Path, log: MachineLog, progress: Progress) -> None:
        self._plan, self._progress = plan, progress
        self._scenario = scenario = plan.scenario
        self._layout = layout = plan.layout
        self._record = record = log.add
        self._actions = expand(scenario)
        self._group = asyncio.TaskGroup()
        self._tasks: set[asyncio.Task[object]] = set()
        cast, run = Cast(scenario.ring.peers, scenario.ring.spare), plan.run(log.raw)
        apart_s = scenario.machines.site_round_trip_s if layout.machines == 1 else 0.0
        filtered = apart_s > 0 or any(isinstance(action.fault, PortFault) for action in self._actions)
        self._fleet = Fleet(record, log.raw, plan.cores(), log.earlier_launches)
        self._seats = Seats(
            layout, self._fleet, cast, folder, scenario.seed, filtered, _leave_times(self._actions, layout)
        )
        self._seats.run_file.unlink(missing_ok=True)
        write_run(run, self._seats.run_file)
        self._request = HttpRequests(run, self._seats.http_address)
        self._clients = Clients(scenario, self._request, record, time.time, layout.machine, layout.machines)
        self._gauges = Gauges(self._fleet, self._request, record)
        self._director = Director(
            layout, cast, self._fleet, self._seats, self._clients, self._gauges, record, self._background, apart_s
        )
        self._director.last_launches = {launch.peer: launch.time for launch in log.earlier_launches}

    async def run(self) -> None:
        skew_s = CLOCK_SKEW_S if self._layout.machines > 1 else 0.0
        self._record(describe.setup(self._scenario, self._plan.cost, skew_s))
        try:
            async with self._group:
                await self._age_disks()
                await (self._run_alone() if self._plan.start_at is None else self._run_by_the_clock())
                for task in self._tasks:
                    task.cancel()
            audited, ended = self._fleet.up(), time.time()
        finally:
            await self._fleet.close()
            await self._request.close()
        for process in audited:
            self._record(disks.holdings(process.data, ended, process.peer))

    async def _run_alone(self) -> None:
        self._launch()
        await self._start()
        warm_at = time.time() + self._scenario.warm_up_s
        await self._fill()
        zero = max(warm_at, time.time())
        await self._play(zero, self._actions)
        self._progress("waiting for the ring to finish")
        within_s = self._scenario.finish_within_s
        await asyncio.gather(*(self._clients.wait_until_finished([peer], within_s) for peer in self._own_live()))
        await asyncio.sleep(SPREAD_S)
        await self._audit()

    async def _run_by_the_clock(self) -> None:
        start_at, zero, audit_at, end_at = Timetable.of(self._plan)
        if time.time() >= end_at:
            return
        self._progress(f"launch in {max(0, start_at - time.time()):.0f} s, end in {end_at - time.time():.0f} s")
        await _until(start_at)
        now = time.time()
        past = [action for action in self._actions if zero + action.at_s < now]
        for action in past:
            await self._director.apply(action, zero + action.at_s, past=True)
        await self._director.settled()
        self._launch()
        if now < zero:
            self._background(self._start_and_fill())
        await self._play(zero, self._actions[len(past) :])
        await _until(audit_at)
        self._background(self._compare_clocks())
        await self._audit(audit_at)
        await _until(end_at)

    async def _compare_clocks(self) -> None:
        """At the end, when they have drifted furthest."""
        if self._layout.machine and not any(isinstance(fault, ClockJump) for fault in self._scenario.faults):
            first = [peer for peer in self._director.live_peers() if not self._layout.machine_of(peer)]
            await self._gauges.compare_clocks(first[:2])

    async def _age_disks(self) -> None:
        if not self._scenario.ring.aged_archive_mb:
            return
        fresh = [peer for peer in self._own_live() if peer not in self._director.last_launches]
        self._progress(f"writing the history of {len(fresh)} peers")
        for peer in fresh:
            await asyncio.to_thread(self._age, peer)

    def _age(self, peer: int) -> None:
        data = self._seats.data(peer)
        disks.wipe(data)
        data.mkdir()
        with contextlib.closing(sqlite3.connect(data / DATABASE, isolation_level=None)) as connection:
            aged.fill(connection, self._scenario, peer)

    def _launch(self) -> None:
        peers = self._own_live()
        self._progress(f"launching {len(peers)} peers")
        for peer in peers:
            self._director.launch(peer)

    async def _start(self) -> None:
        if not (self._scenario.ring.started and self._own_live()):
            return
        deadline, least = time.monotonic() + START_WITHIN_S, self._scenario.ring.start_argument
        while isinstance(answer := await self._clients.insist("start", least, 1.0, self._own_live()), Exception):
            if self._fleet.failures:
                raise EvoringError(self._fleet.failures[0])
            if time.monotonic() > deadline:
                raise Unsure(f"the ring did not start within {START_WITHIN_S:g} s: {answer}")

    async def _fill(self) -> None:
        if self._scenario.warm_up != "full" or not self._own_live():
            return
        self._progress("filling the islands")
        population = self._scenario.search.islands.population
        if not await self._gauges.wait_until_islands_are_full(population, FILL_WITHIN_S):
            raise Unsure(f"the islands were not full after {FILL_WITHIN_S:g} s")
        self._record(history.Mark(time.time(), "measure_from"))  # the latest mark counts

    async def _start_and_fill(self) -> None:
        await self._start()
        await self._fill()

    async def _play(self, zero: float, actions: list[Action]) -> None:
        scenario = self._scenario
        heal_at = zero + scenario.duration_s
        await _until(zero)
        self._mark_phases(zero)
        if (left_s := heal_at - time.time()) > 0:
            self._progress(f"faults and clients for {left_s:.0f} s, then {scenario.settle_s:g} s to settle")
            self._background(self._clients.load(left_s))
            self._background(self._gauges.keep_sampling(0.98 * left_s))
        healing = [action for action in actions if action.at_s <= scenario.duration_s]
        for action in healing:
            await self._perform(action, zero)
        await _until(heal_at)
        await self._director.settled()
        self._director.calm = True
        self._record(history.Mark(time.time(), "calm"))
        self._background(self._director.attend())
        for action in actions[len(healing) :]:
            await self._perform(action, zero)

    async def _perform(self, action: Action, zero: float) -> None:
        await _until(zero + action.at_s)
        await self._director.apply(action, zero + action.at_s)

    def _mark_phases(self, zero: float) -> None:
        scenario = self._scenario
        if scenario.warm_up:
            self._record(history.Mark(zero, "measure_from"))
        if scenario.search.stop == StopRules() and not any(isinstance(fault, Stop) for fault in scenario.faults):
            self._record(history.Mark(zero + scenario.duration_s, "measure_until"))
        if (at_s := describe.mass_rejoin_s(scenario, self._actions)) is not None:
            self._record(history.Mark(zero + at_s, "mass_rejoin"))

    async def _audit(self, began: float | None = None) -> None:
        self._progress("auditing")
        self._record(history.Mark(began or time.time(), "audit"))
        if live := [peer for peer in self._own_live() if self._fleet.up(peer)]:
            await self._clients.audit_peers(live)
        if self._layout.machine == 0 and (asked := live or self._director.staying()):
            await self._clients.audit_archive(asked)

    def _own_live(self) -> list[int]:
        return [peer for peer in self._director.live_peers() if self._layout.machine_of(peer) == self._layout.machine]

    def _background(self, work: Coroutine[Any, Any, object]) -> asyncio.Task[object]:
        task = self._group.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task


def _leave_times(actions: list[Action], layout: Layout) -> dict[int, float]:
    """A real process is told at its launch whether to leave on SIGTERM."""
    return {
        peer: action.fault.leave_within_s
        for action in actions
        if isinstance(action.fault, Terminate) and action.fault.leave_within_s
        for peer in (action.victims if isinstance(action.victims, tuple) else layout.own_peers)
    }


async def _until(moment: float) -> None:
    if (wait_s := moment - time.time()) > 0:
        await asyncio.sleep(wait_s)
