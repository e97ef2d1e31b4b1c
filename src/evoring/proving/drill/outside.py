"""Faults that were done to whole machines from outside, such as a real power cut, and are listed in a file."""

from collections.abc import Iterable, Iterator
from typing import Annotated, Literal

from msgspec import Meta

from evoring.model.errors import InvalidInput
from evoring.model.search import Section
from evoring.proving import history
from evoring.proving.drill.layout import Layout
from evoring.proving.faults import Share, Time

Machines = tuple[int | str, ...]  # places in --hosts, or names from it
UnixTime = Annotated[float, Meta(ge=1e9, le=1e11)]

_NOTED_WITHIN_S = 15.0  # how far the listed time of a power cut may be from the machine's last sign of life


class OutsideFault(Section, frozen=True):
    kind: Literal["power_loss", "partition", "network", "pause", "slow_disk", "full_disk"]
    at: UnixTime
    until: UnixTime | None = None
    machines: Machines = ()  # empty: all
    sides: tuple[Machines, ...] = ()
    one_way: bool = False  # a side cannot send to the sides after it
    loss: Share = 0.0
    delay_s: Time = 0.0

    def __post_init__(self) -> None:
        if (self.kind == "power_loss") != (self.until is None):
            raise ValueError("every fault but a power_loss has an `until`")
        if self.until is not None and self.until <= self.at:
            raise ValueError("`until` must be later than `at`")
        if (self.kind == "partition") != (len(self.sides) >= 2):
            raise ValueError("a partition, and nothing else, has two or more `sides`")


class OutsideFaults(Section, frozen=True):
    version: Literal[1] = 1
    faults: tuple[OutsideFault, ...] = ()

    def conditions(self, layout: Layout) -> Iterator[history.Item]:
        for number, fault in enumerate(self.faults):
            if fault.kind == "power_loss" or fault.until is None:
                continue
            key, peers = f"outside-{number}", _peers(fault.machines, layout)
            sides = tuple(_peers(side, layout) for side in fault.sides)
            yield history.Fault(fault.at, key, fault.kind, peers, sides, fault.one_way, fault.loss, fault.delay_s)
            yield history.Lifted(fault.until, key)

    def unseen_power_losses(self, part: history.History, machine: int, layout: Layout) -> Iterator[history.Item]:
        """A listed power cut counts only if the machine's own logs break off at about that time."""
        ends = [end.time for end in part.all(history.Exit) if end.how == "power_loss"]
        for fault in self.faults:
            listed = not fault.machines or machine in _numbers(fault.machines, layout)
            if fault.kind == "power_loss" and listed and all(abs(end - fault.at) > _NOTED_WITHIN_S for end in ends):
                yield history.NotApplied(fault.at, f"power loss of machine {machine}", "its logs show none then")


def end_stranded_processes(part: history.History) -> list[history.Exit]:
    """Exits for the processes that went down along with their drill, at the machine's last sign of life."""
    ended = {(end.peer, end.pid) for end in part.all(history.Exit)}
    running = [launch for launch in part.all(history.Launch) if (launch.peer, launch.pid) not in ended]
    last = max(_signs_of_life(part), default=0.0) + 0.001
    return [history.Exit(last, launch.peer, launch.pid, "power_loss") for launch in running]


def _signs_of_life(part: history.History) -> Iterable[float]:
    for item in part:
        if isinstance(item, history.Evaluation | history.Call):
            yield item.end
        elif isinstance(item, history.Launch | history.Event | history.Child | history.Usage):
            yield item.time


def _numbers(machines: Machines, layout: Layout) -> list[int]:
    for machine in machines:
        if machine not in (*range(layout.machines), *layout.hosts):
            raise InvalidInput(f"the outside faults name machine {machine!r}, which is not one of this drill's")
    return [layout.hosts.index(machine) if isinstance(machine, str) else machine for machine in machines]


def _peers(machines: Machines, layout: Layout) -> tuple[int, ...]:
    return tuple(peer for machine in _numbers(machines, layout) for peer in layout.peers_on(machine))
