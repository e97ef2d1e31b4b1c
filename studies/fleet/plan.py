"""The timetable. Every machine works it out for itself from the same options, and follows it by the wall clock."""

import itertools
from dataclasses import dataclass
from functools import cached_property
from random import Random
from typing import NamedTuple

from cyclopts import Parameter

PORT, HTTP_PORT = 7000, 8000
NOTICE_S = 30.0  # from SIGTERM to the machine's end
SKEW_S = 1.0
WAVES = ((0.6, True), (0.2, False), (0.3, True), (0.2, False))  # the share of the machines, and whether with notice
LOST_SHARE = 0.6


class Ending(NamedTuple):
    time: float
    has_notice: bool
    away_s: float | None  # until another machine takes its place; None: never


@Parameter(name="*")
@dataclass(frozen=True)
class Plan:
    """
    Parameters
    ----------
    hosts
        Their addresses, with commas between.
    begin
        When the machines are launched, in Unix seconds.
    per_host
        How many machines each host plays.
    rounds
        How often every machine is replaced.
    warm_s
        From the launch to the first wave.
    gap_s
        From one wave to the next.
    """

    hosts: str
    begin: float
    per_host: int = 1
    rounds: int = 2
    warm_s: float = 45.0
    gap_s: float = 60.0
    seed: int = 0

    @cached_property
    def places(self) -> list[tuple[str, int]]:
        """Each machine's host, and its number there."""
        return [(host, number) for number in range(self.per_host) for host in self.hosts.split(",")]

    @cached_property
    def waves(self) -> list[dict[int, Ending]]:
        """Each takes the machines that have been replaced least."""
        rng, times = Random(self.seed), dict.fromkeys(range(len(self.places)), 0)
        waves: list[dict[int, Ending]] = []
        for share, has_notice in itertools.cycle(WAVES):
            if min(times.values()) >= self.rounds:
                break
            at = self.begin + self.warm_s + len(waves) * self.gap_s
            taken = sorted(times, key=lambda place: (times[place], rng.random()))[: int(share * len(times))]
            waves.append(
                {place: Ending(at + rng.uniform(0, SKEW_S), has_notice, rng.uniform(5, 25)) for place in taken}
            )
            times |= {place: times[place] + 1 for place in taken}
        return waves

    @property
    def stop_at(self) -> float:
        return self.begin + self.warm_s + len(self.waves) * self.gap_s

    @property
    def loss_at(self) -> float:
        """By now the run has finished, has been read, and has been continued."""
        return self.stop_at + 75.0

    @cached_property
    def loss(self) -> dict[int, Ending]:
        taken = Random(self.seed + 1).sample(range(len(self.places)), round(LOST_SHARE * len(self.places)))
        return dict.fromkeys(taken, Ending(self.loss_at, False, None))

    def endings(self, place: int) -> list[Ending]:
        return [wave[place] for wave in (*self.waves, self.loss) if place in wave]

    def addresses(self, first_port: int) -> list[str]:
        return [f"{host}:{first_port + number}" for host, number in self.places]
