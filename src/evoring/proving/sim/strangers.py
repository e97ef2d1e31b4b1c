"""Machines with another fitness function that try to join. Each is stopped as soon as it applies, which is a breach."""

from collections.abc import Sequence

from evoring.peer.ports import PeerStopped
from evoring.proving import history
from evoring.proving.sim.disk import Health, Medium
from evoring.proving.sim.evaluator import Installation
from evoring.proving.sim.process import Process
from evoring.proving.sim.stage import Stage


class Stranger:
    """It has no place of its own, and is under the network's faults at the place `id`."""

    def __init__(self, stage: Stage, id: int, address: str, error: float, join: Sequence[str]) -> None:
        self.id, self.host, self.zone = id, address, ""
        self.health = Health(stage.scenario.machines.sync_s)
        self.installation = Installation(error, b"else", "else")
        self._stage = stage
        self._process: Process | None = Process(stage, self, Medium(), address, join, None)

    def wall_clock(self) -> float:
        return self._stage.now()

    def record(self, item: history.Item) -> None:
        if isinstance(item, history.Event) and item.event in ("fitness_verified", "fitness_differs", "applying"):
            self._stage.history.add(history.WrongMachine(item.time, self.id, item.event == "fitness_differs"))
            self._stage.clock.post(self._stage.now(), self._stage.loop, self.end)

    def ended(self, process: Process, error: PeerStopped | None) -> None:
        self.end()

    def end(self) -> None:
        if process := self._process:
            self._process = None
            process.end()
            process.medium.connection.close()


def wave(stage: Stage, places: Sequence[int], error: float, join: Sequence[str]) -> list[Stranger]:
    """They know of each other too."""
    addresses = [f"10.255.{stage.pids}.{number}:7000" for number in range(len(places))]
    return [
        Stranger(stage, place, own, error, [*join, *addresses]) for place, own in zip(places, addresses, strict=True)
    ]
