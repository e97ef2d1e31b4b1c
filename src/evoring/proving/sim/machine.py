"""The place of one peer: its disk, its address, the faults that it is under, and the process that runs there."""

import asyncio
from collections.abc import Sequence
from typing import Any

from evoring.peer.ports import PeerStopped
from evoring.proving import history
from evoring.proving.faults import GRACE_S, Crash
from evoring.proving.sim.disk import Health, Medium
from evoring.proving.sim.evaluator import Installation
from evoring.proving.sim.files import Files
from evoring.proving.sim.process import Process
from evoring.proving.sim.stage import Stage

UNREACHABLE_AFTER_S = 1.0  # a client's connection to a machine without power


class Machine:
    def __init__(self, stage: Stage, id: int) -> None:
        self.id = id
        self.host = f"host{stage.scenario.ring.host_of(id)}"
        self.zone = stage.scenario.ring.zone_of(id)
        self.health = Health(stage.scenario.machines.sync_s)
        self.medium = Medium()
        self.installation = Installation()
        self.processes: list[Process] = []  # two while a twin is alive, the newer last
        self.is_spare = True  # until its first launch
        self.has_left = False  # the ring, by a drain
        self.clock_error_s = 0.0
        self.pauses = 0
        self.backups: dict[int, tuple[float, bytes, Files]] = {}  # by episode: when the disk was copied, and the copy
        self._stage = stage
        self._rng = stage.rng(f"machine/{id}")
        self._addresses = 0
        self._launched_at: str | None = None  # the address of the last launch
        self._powered = True
        self._with_killed_evaluators: list[Process] = []
        self._asked_at: float | None = None  # of a SIGTERM
        self.address = self.new_address()

    def wall_clock(self) -> float:
        return self._stage.now() + self.clock_error_s

    def record(self, item: history.Item) -> None:
        self._stage.history.add(item)

    def new_address(self) -> str:
        self._addresses += 1
        self._stage.places[address := f"10.{self.id // 256}.{self.id % 256}.{self._addresses}:7000"] = self.id
        return address

    def launch(self, join: Sequence[str], disk: history.DiskState, copied_at: float | None = None) -> None:
        self._powered, self.is_spare, self.has_left = True, False, False
        id = self.id if self.id < self._stage.run.peers else None
        self._spawn(Process(self._stage, self, self.medium, self.address, join, id), disk, copied_at)

    def relaunch(self, crash: Crash, episode: int, join: Sequence[str]) -> None:
        copied_at = None
        if self.is_spare:
            self.launch(join, "empty")
            return
        if crash.disk == "empty":
            self.medium = Medium()
        elif crash.disk == "old":
            copied_at, image, files = self.backups.pop(episode)
            is_snapshot = self._stage.scenario.machines.backups == "snapshots"
            self.medium = Medium(image, mark=self.medium.mark if is_snapshot else f"copy {episode}")
            self.medium.files = files
        elif crash.disk == "damaged":
            self.medium.damage(self._rng)
            self._stage.harmed.update(self.medium.files.damage(self._rng))
        self.launch(join, "intact" if crash.disk == "full" else crash.disk, copied_at)

    def start_twin(self, join: Sequence[str], id: int | None) -> None:
        if len(self.processes) == 1 and self._asked_at is None and id is not None:
            twin = Process(self._stage, self, Medium(of_twin=True), self.new_address(), [self.address, *join], id)
            self._spawn(twin, "empty", None)
            twin.loop.pauses = 0  # it runs elsewhere, and may start because the first is frozen

    def disks(self) -> list[Medium]:
        """A twin's counts if it is another member, as it can be if both began on empty disks."""
        ids = [each.peer.node.ctx.me if each.peer and each.peer.node.serving else None for each in self.processes]
        return [self.medium, self.processes[1].medium] if len(set(ids) - {None}) > 1 else [self.medium]

    def _spawn(self, process: Process, disk: history.DiskState, copied_at: float | None) -> None:
        process.loop.pauses = self.pauses
        self.processes.append(process)
        stage = self._stage
        join = tuple(stage.places[address] for address in process.join if address in stage.places)
        has_moved, self._launched_at = self._launched_at not in (None, self.address), self.address
        launch = history.Launch(stage.now(), self.id, process.pid, disk, copied_at, self.host, "", join, has_moved)
        stage.history.add(launch)

    def take_down(self, how: history.Ending) -> None:
        """Ends a twin too. The next launch finds the disk of the older process."""
        for process in reversed(self.processes.copy()):
            self._end(process, how)
        self._powered = how != "power_loss"
        self._asked_at = None

    def terminate(self, leave_within_s: float = 0.0) -> None:
        self._asked_at = self._stage.now()
        for process in self.processes.copy():
            self._stage.loop.call_later(GRACE_S + leave_within_s, self._end, process, "kill")
            process.shut_down(leave_within_s)

    def kill_evaluators(self, count: int) -> None:
        self._with_killed_evaluators = self.processes.copy()
        for process in self.processes:
            process.kill_evaluators(count)

    def ended(self, process: Process, error: PeerStopped | None) -> None:
        """By itself. Only SIGTERM, a drain, a live twin or killed evaluators give a process a reason to end."""
        if process not in self.processes:
            return
        if error and process in self._with_killed_evaluators and self._asked_at is None and self.processes == [process]:
            self._end(process, "exited", str(error))  # the checker sees whether all its evaluations had failed
            self.launch(process.join, "intact")
            return
        if self._asked_at is None and process.peer and process.peer.has_left:
            self.has_left = len(self.processes) == 1
        elif self._asked_at is None and (error is None or len(self.processes) == 1):
            self._stage.fail(f"peer {self.id}", error or RuntimeError("Peer.run() returned unasked"))
        self._end(process, "exited" if self._asked_at is None else "term", str(error or ""))

    def _end(self, process: Process, how: history.Ending, error: str = "") -> None:
        if process in self.processes:
            self.processes.remove(process)
            process.end(power_loss=how == "power_loss")
            self._stage.history.add(history.Exit(self._stage.now(), self.id, process.pid, how, error, self._asked_at))
        if self.processes:
            self.medium, self.address = self.processes[0].medium, self.processes[0].address

    def pause(self) -> None:
        self.pauses += 1
        for process in self.processes:
            process.loop.pause()

    def resume(self) -> None:
        self.pauses -= 1
        for process in [each for each in self.processes if each.loop.pauses]:
            process.loop.resume()

    async def request(self, operation: history.Operation, argument: Any) -> object:
        if self.processes:
            return await self.processes[0].request(operation, argument)
        if not self._powered:
            await asyncio.sleep(UNREACHABLE_AFTER_S)
        raise ConnectionRefusedError("the peer is down")
