"""Runs one scenario from launch to audit, and has the checker judge it."""

import asyncio
import gc
import hashlib
from collections.abc import Coroutine, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import msgspec
from msgspec.structs import replace

from evoring.model import views
from evoring.model.candidate import Problem
from evoring.model.errors import EvoringError
from evoring.peer.status import awaits_its_check
from evoring.peer.waiting import within
from evoring.proving import aged, describe
from evoring.proving.check import Report, check
from evoring.proving.check.facts import QUIET_S
from evoring.proving.check.fork import unfinished_imports
from evoring.proving.clients import AUDIT_WEIGHTS
from evoring.proving.faults import Stop
from evoring.proving.history import Call, Evaluation, History, Mark, NotApplied, Setup, Unmatched, Usage
from evoring.proving.holdings import read_copies, read_holdings
from evoring.proving.scenario import Scenario
from evoring.proving.schedule import Action, expand
from evoring.proving.sim.bundles import unmatched
from evoring.proving.sim.loop import Stuck
from evoring.proving.sim.machine import Machine
from evoring.proving.sim.nemesis import Nemesis
from evoring.proving.sim.network import Tap
from evoring.proving.sim.old_run import OldRun, old_scenario
from evoring.proving.sim.operator import Operator
from evoring.proving.sim.stage import Stage
from evoring.proving.sim.watchdog import watching

START_WITHIN_S = 60.0
LAST_STOP_WITHIN_S = 200.0
EVALUATIONS_PER_IMPORT = 2  # of one old result, since a child may begin between two
REPAIR_BEFORE_AUDIT_S = 3.0
RESCUE_AFTER_HEAL_S = 3.0
ATTEND_AFTER_HEAL_S = 8.0
FILES_EVERY_S = 0.7
COLLECTED_WITHIN_S = 20.0
USAGE_EVERY_S = 10.0
STORM_S = 0.1
STORM_EVENTS = 20_000  # within STORM_S; one timer that is always due makes 50,000
STORM_EVENTS_PER_PEER = 500
STORM_LOOKS = 10
EVENTS_PER_EVALUATION = 100
GC_THRESHOLD = 100_000
GC_THRESHOLD_PER_PEER = 1000


@dataclass
class Simulation:
    """What happened in one scenario."""

    scenario: Scenario
    history: History
    errors: list[str]  # exceptions that nothing handled: a headline, then the traceback
    zero_s: float  # time zero of the scenario, on the history's clock
    ended_s: float
    events: int  # timers, messages and tasks: a measure of the work that the simulation took

    @cached_property
    def report(self) -> Report:
        return check(self.history)

    @property
    def passed(self) -> bool:
        return not self.errors and self.report.passed

    @property
    def best(self) -> views.Ranked | None:
        """The last best that a client read, which is the audit's."""
        reads = (call for call in reversed(self.history.all(Call)) if call.operation == "best" and call.candidates)
        return next((views.Ranked(*call.candidates[0]) for call in reads), None)

    @property
    def failure(self) -> str:
        """The first thing that went wrong, in one line. Empty if the scenario passed."""
        if self.errors:
            return self.errors[0].splitlines()[0]
        breaches = [(breach, verdict.name) for verdict in self.report.verdicts for breach in verdict.breaches]
        if breaches:
            breach, name = min(breaches, key=lambda pair: pair[0].time)
            return f"{name} at {breach.time:.3f} s: {breach.message}"
        return next((f"not applied: {item.what}: {item.why}" for item in self.history.all(NotApplied)), "")

    @property
    def fingerprint(self) -> str:
        """Equal for two runs only if the same things happened at the same times."""
        recorded = msgspec.json.encode([self.events, list(self.history)])
        return hashlib.blake2b(recorded, digest_size=8).hexdigest()


def simulate(scenario: Scenario, problem: Problem | None = None, *, tap: Tap | None = None) -> Simulation:
    """Run a scenario in this process, so that a test's monkeypatches reach the peers.

    With a `problem`, all peers share that one object in place of the workload, and each evaluation takes the
    workload's `cost_s` of virtual time. `tap` sees every message.
    """
    thresholds = gc.get_threshold()
    # Timers live just long enough to make the default collect all the time.
    gc.set_threshold(max(GC_THRESHOLD, GC_THRESHOLD_PER_PEER * scenario.ring.places))
    try:
        old = _World(Stage(old_scenario(scenario), None, None)).leave_to(scenario) if scenario.fork.peers else None
        return _World(Stage(scenario, problem, tap, old)).play()
    finally:
        gc.set_threshold(*thresholds)


class _World:
    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._machines = [Machine(stage, id) for id in range(stage.scenario.ring.places)]
        self._operator = Operator(stage, self._machines)
        self._clients = self._operator.clients
        self._nemesis = Nemesis(stage, self._machines, self._operator)
        self._zero_s = 0.0

    def play(self) -> Simulation:
        stage = self._stage
        stage.history.extend(stage.old.results.values() if stage.old else ())
        self._run(self._direct())
        self._close()
        return Simulation(stage.scenario, stage.history, stage.errors, self._zero_s, stage.now(), stage.clock.serial)

    def leave_to(self, fork: Scenario) -> OldRun:
        """Runs without faults until a power cut."""

        async def direct() -> None:
            await self._begin()
            await asyncio.sleep(stage.scenario.duration_s)
            for machine in self._machines:
                machine.take_down("power_loss")

        stage = self._stage
        self._run(direct())
        images = [machine.medium.image() for machine in self._machines]
        self._close()
        if stage.errors:
            raise EvoringError(f"the old run failed: {stage.errors[0]}")
        return OldRun(fork, stage.history, stage.now(), images)

    def _run(self, directing: Coroutine[Any, Any, None]) -> None:
        stage = self._stage
        stage.history.add(describe.setup(stage.scenario, "simulated"))
        stage.loop.create_task(directing).add_done_callback(self._halt)
        stage.loop.call_soon(self._watch_for_storms, 0)
        with watching(stage.clock, 5 + len(self._machines) / 10):
            try:
                stage.clock.run()
            except Stuck as error:
                stage.fail("the ring", error)

    def _halt(self, directing: asyncio.Task[None]) -> None:
        self._stage.clock.halted = True

    def _watch_for_storms(self, serial_before: int, stormy_looks: int = 0) -> None:
        """Virtual time would crawl for hours through a message loop or a timer that is always due.

        A burst that passes, as when a large ring joins or islands fill, is for the measures to show.
        """
        stage = self._stage
        serial = stage.clock.serial - EVENTS_PER_EVALUATION * len(stage.history.all(Evaluation))
        stormy = serial - serial_before > STORM_EVENTS + STORM_EVENTS_PER_PEER * len(self._machines)
        if stormy and stormy_looks >= STORM_LOOKS:
            raise Stuck(f"a storm that does not pass: {serial - serial_before:,} timers and messages in {STORM_S} s")
        stage.loop.call_later(STORM_S, self._watch_for_storms, serial, stormy_looks + 1 if stormy else 0)

    def _mark(self, name: Any) -> None:
        self._stage.history.add(Mark(self._stage.now(), name))

    async def _begin(self) -> None:
        scenario = self._stage.scenario
        for machine in self._machines[: scenario.ring.peers]:
            if scenario.ring.aged_archive_mb:
                aged.fill(machine.medium.connection, scenario, machine.id)
            machine.launch(self._nemesis.join_list(), "intact" if scenario.ring.aged_archive_mb else "empty")
        await asyncio.sleep(1.5 * scenario.machines.launch_s)
        start = scenario.ring.start_argument, START_WITHIN_S, range(scenario.ring.peers)
        if scenario.ring.started and isinstance(refusal := await self._clients.insist("start", *start), Exception):
            raise Stuck(f"the run could not be started: {refusal}")

    async def _direct(self) -> None:
        stage, scenario = self._stage, self._stage.scenario
        if scenario.workload.bundle_bytes:
            stage.loop.create_task(self._watch_the_files())
        await self._begin()
        await asyncio.sleep(scenario.warm_up_s)
        self._zero_s = stage.now()
        if scenario.warm_up:
            self._mark("measure_from")
        self._nemesis.heal_at = self._zero_s + scenario.duration_s
        stage.loop.create_task(self._clients.load(scenario.duration_s))
        stage.loop.create_task(self._sample_usage())
        attending = stage.loop.create_task(self._attend())
        await self._follow(expand(scenario))
        repeat_s = 2 * scenario.workload.cost_s  # the last evaluation may give a record
        await self._clients.wait_until_finished(self._live(), scenario.finish_within_s + repeat_s)
        attending.cancel()
        await within(scenario.finish_within_s, self._await_late_results())
        await self._await_the_newcomers_bundles()
        await asyncio.sleep(REPAIR_BEFORE_AUDIT_S)
        live = self._live()
        self._mark("audit")
        await self._clients.audit_peers(live)
        # The checker can tell only the workload's weights.
        await self._clients.audit_archive(live, AUDIT_WEIGHTS if stage.problem is None else 0)
        for peer in live:
            for medium in self._machines[peer].disks():
                stage.history.add(read_holdings(medium.connection, stage.now(), peer, medium.files.is_whole))
        if scenario.workload.bundle_bytes:
            await self._look_for_leaks()

    async def _watch_the_files(self) -> None:
        while True:
            await asyncio.sleep(FILES_EVERY_S)
            self._compare_files()

    async def _look_for_leaks(self) -> None:
        """A state may be moving to another holder at any time, and its bundles are named only once all have come.

        So a file is leaked if it stays unnamed. A spare copy may arrive at one look, and be discarded at the next.
        """
        unnamed = self._compare_files(with_leaks=True)
        for _ in range(2):
            await asyncio.sleep(COLLECTED_WITHIN_S / 2)
            midway = self._compare_files(with_leaks=True)
            await asyncio.sleep(COLLECTED_WITHIN_S / 2)
            before, unnamed = unnamed, self._compare_files(with_leaks=True)
            for peer, names in enumerate(unnamed):
                if leaked := names & before[peer] & midway[peer]:
                    self._stage.history.add(Unmatched(self._stage.now(), peer, 0, len(leaked)))
            if not any(unnamed):
                return

    def _compare_files(self, with_leaks: bool = False) -> list[set[bytes]]:
        """Records what is missing, and gives each machine's unnamed files."""
        found = []
        for machine in self._machines:
            peer = machine.processes[0].peer if with_leaks and machine.processes else None
            refused = peer.node.earlier.refused if peer and peer.node.evolving else None  # submits, for another try
            missing, unnamed = unmatched(self._stage, machine.medium, refused)
            if missing:
                self._stage.history.add(Unmatched(self._stage.now(), machine.id, missing, 0))
            found.append(unnamed)
        return found

    async def _await_late_results(self) -> None:
        """A peer that had not heard of the finish may have begun an evaluation, whose result would change the audit."""
        processes = (process for machine in self._machines for process in machine.processes)
        for peer in [process.peer for process in processes if process.peer]:
            while peer.node.serving and peer.node.register.finished and peer.node.breeder.is_evaluating:
                await asyncio.sleep(1.0)

    async def _await_the_newcomers_bundles(self) -> None:
        """For at most as long as one link needs to carry every copy of the leaders."""
        stage, archive = self._stage, self._stage.scenario.search.archive
        until = stage.now() + archive.size * archive.copies * stage.history.all(Setup)[0].bundle_crossing_s

        def is_fetching() -> bool:
            contexts = (each.peer.node.ctx for machine in self._machines for each in machine.processes if each.peer)
            return any(ctx.bundles.held and ctx.me in ctx.config.staying - ctx.config.voters for ctx in contexts)

        while stage.now() < until and is_fetching():
            await asyncio.sleep(1.0)

    async def _attend(self) -> None:
        await asyncio.sleep(self._stage.scenario.duration_s + ATTEND_AFTER_HEAL_S)
        await self._operator.attend()

    def _live(self) -> list[int]:
        return [machine.id for machine in self._machines if machine.processes]

    async def _follow(self, actions: Sequence[Action]) -> None:
        stage = self._stage
        stage.loop.call_at(self._nemesis.heal_at, self._mark, "measure_until")
        stage.loop.call_at(self._nemesis.heal_at, self._mark, "calm")
        stage.loop.call_at(self._nemesis.heal_at + RESCUE_AFTER_HEAL_S, self._nemesis.rescue_the_stranded)
        if (rejoin_s := describe.mass_rejoin_s(stage.scenario, actions)) is not None:
            stage.loop.call_later(rejoin_s, self._mark, "mass_rejoin")
        for at_s in describe.looks_at_copies_s(stage.scenario, actions):
            stage.loop.call_later(at_s, self._look_at_copies)
        for action in actions:
            if (wait_s := self._zero_s + action.at_s - self._stage.now()) > 0:
                await asyncio.sleep(wait_s)
            if action is actions[-1]:
                await self._await_the_last_stop()
            self._nemesis.apply(action)

    def _look_at_copies(self) -> None:
        now = self._stage.now()
        for peer in self._live():
            medium = self._machines[peer].medium
            self._stage.history.add(read_copies(medium.connection, now, peer, medium.files.is_whole))

    async def _await_the_last_stop(self) -> None:
        """It must not overtake a `continue` or cut an import short, and a mended ring needs its time to repair."""
        if self._is_an_applicant_checked():
            await within(self._stage.scenario.finish_within_s, self._await_the_checks())
        stage, deadline = self._stage, self._stage.now() + LAST_STOP_WITHIN_S
        while stage.now() < deadline + self._scoring_s() and (
            stage.now() < self._operator.acted_at + QUIET_S
            or self._operator.is_changing_the_run
            or (stage.old and unfinished_imports(stage.history, len(stage.old.images)))
        ):
            await asyncio.sleep(1.0)

    def _is_an_applicant_checked(self) -> bool:
        peers = (process.peer for machine in self._machines for process in machine.processes)
        return any(peer and awaits_its_check(peer.node) for peer in peers)

    async def _await_the_checks(self) -> None:
        """A process on an empty disk applies only once it has reproduced a result, which may take minutes."""
        while self._is_an_applicant_checked():
            await asyncio.sleep(1.0)
        await asyncio.sleep(QUIET_S)

    def _scoring_s(self) -> float:
        """Time to score every old result again, if an import is left and no stop puts it off."""
        old, scenario = self._stage.old, self._stage.scenario
        if old is None or any(isinstance(fault, Stop) for fault in scenario.faults):
            return 0.0
        is_due = bool(unfinished_imports(self._stage.history, len(old.images)))
        return EVALUATIONS_PER_IMPORT * len(old.results) * scenario.workload.cost_s * is_due

    async def _sample_usage(self) -> None:
        stage = self._stage
        while stage.now() <= self._zero_s + stage.scenario.duration_s + 0.1:
            for machine in self._machines:
                if machine.processes and machine.processes[0].peer:
                    stage.loop.create_task(self._sample(machine))
            await asyncio.sleep(USAGE_EVERY_S)

    async def _sample(self, machine: Machine) -> None:
        pid, thread = machine.processes[0].pid, machine.processes[0].loop.thread
        try:
            peer = await machine.request("peer", None)
        except (EvoringError, OSError):
            return
        assert isinstance(peer, views.ThisPeer)
        now, cpu_s = self._stage.now(), thread.used_s if thread else None
        usage = Usage(now, machine.id, pid, cpu_s, sent_bytes=peer.sent_bytes, sent_messages=peer.sent_messages)
        self._stage.history.add(replace(usage, disk_bytes=machine.medium.size_bytes()))

    def _close(self) -> None:
        """End every task, which also brings out the failures that nobody looked at, and free the disks."""
        self._stage.loop.kill()
        for stranger in self._nemesis.strangers:
            stranger.end()
        for machine in self._machines:
            for process in machine.processes:
                process.end()
                process.medium.connection.close()
        self._stage.clock.heap.clear()
