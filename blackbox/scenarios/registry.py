from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any

from blackbox.record import Setup
from blackbox.ring import Ring

Play = Callable[[Ring], Awaitable[None]]


@dataclass(frozen=True)
class Scenario:
    play: Play
    setup: Setup
    needs_root: bool


SCENARIOS: dict[str, Scenario] = {}


def scenario(*, root: bool = False, **setup: Any) -> Callable[[Play], Play]:
    def register(play: Play) -> Play:
        SCENARIOS[play.__name__.replace("_", "-")] = Scenario(play, Setup(**setup), root)
        return play

    return register
