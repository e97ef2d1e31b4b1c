"""A scenario at another size, so that one file serves on a laptop and on 600 machines."""

import math
from dataclasses import dataclass
from typing import Any

import msgspec

from evoring.model.checks import convert
from evoring.model.errors import InvalidInput
from evoring.proving.scenario import Scenario

_MOMENTS = ("at_s", "for_s", "every_s", "spread_s")


@dataclass(frozen=True, kw_only=True)
class Variant:
    """Changes to the scenario.

    Parameters
    ----------
    peers
        The size of the ring.
    duration_s
        How long faults and clients last. Timed faults move in proportion; churn keeps its rate.
    warm_up_s
        The time from `start` until faults and clients begin.
    requests_per_second
        The load of all clients together.
    seed
        Decides the faults' victims and times, and the clients' requests.
    lighter
        Divide the weights by this, and with them the bandwidth of a simulated link.
    evaluators_share
        Give each peer this share of its evaluators, and at least one.
    no_faults
        Leave out the scenario's faults.
    no_rediscovery
        Make every child a new structure.
    """

    peers: int | None = None
    duration_s: float | None = None
    warm_up_s: float | None = None
    requests_per_second: float | None = None
    seed: int | None = None
    lighter: int = 1
    evaluators_share: float = 1.0
    no_faults: bool = False
    no_rediscovery: bool = False

    def of(self, scenario: Scenario) -> Scenario:
        """The changed scenario, checked as strictly as a file."""
        document = msgspec.json.decode(msgspec.json.encode(scenario))
        _set(document["ring"], peers=self.peers)
        _set(document["clients"], per_second=self.requests_per_second)
        _set(document["workload"], rediscover_share=0.0 if self.no_rediscovery else None)
        _set(document, duration_s=self.duration_s, warm_up=self.warm_up_s, seed=self.seed)
        _set(document, faults=[] if self.no_faults else None)
        if self.lighter < 1:
            raise InvalidInput(f"--lighter is a factor of at least 1, not {self.lighter}")
        _set(document["workload"], weights_bytes=scenario.workload.weights_bytes // self.lighter)
        _set(document["machines"], bandwidth_mb_s=scenario.machines.bandwidth_mb_s / self.lighter)
        for link in document["machines"]["links"]:
            _set(link, up_mb_s=link["up_mb_s"] / self.lighter, down_mb_s=link["down_mb_s"] / self.lighter)
        if not 0 < self.evaluators_share <= 1:
            raise InvalidInput(f"--evaluators-share is above 0 and at most 1, not {self.evaluators_share:g}")
        mix = scenario.ring.evaluators
        narrower = [[n, math.ceil(width * self.evaluators_share)] for n, width in scenario.ring.mix]
        _set(document["ring"], evaluators=narrower if isinstance(mix, tuple) else narrower[0][1])
        if self.duration_s is not None:
            if not self.duration_s > 0:
                raise InvalidInput(f"the duration is a number of seconds above 0, not {self.duration_s:g}")
            for fault, before in zip(document["faults"], scenario.faults, strict=False):
                moments = {key: getattr(before, key, None) for key in _MOMENTS}
                stretch = self.duration_s / scenario.duration_s
                _set(fault, **{key: seconds and seconds * stretch for key, seconds in moments.items()})
        return convert(document, Scenario, f"{scenario.name} with these options")


def _set(table: dict[str, Any], **values: object) -> None:
    table.update({key: value for key, value in values.items() if value is not None})
