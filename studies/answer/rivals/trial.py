"""What each tool is given: the problem's operators, and a slept evaluation that writes to a log."""

import json
import os
import time
from collections.abc import Callable, Container
from dataclasses import dataclass
from functools import cache
from random import Random
from typing import Any

from studies.answer.central import TRIES
from studies.answer.problems import PROBLEMS, Problem

VARIABLE = "ANSWER_TRIAL"
BOX = (-5.0, 5.0)  # from which `ellipsoid` draws. A tool's own operators need bounds.


@dataclass(frozen=True)
class Trial:
    tool: str
    name: str
    cores: int
    seed: int
    cost_s: float
    log: str
    settings: dict[str, Any]


@cache
def given() -> Trial:
    return Trial(**json.loads(os.environ[VARIABLE]))


@cache
def problem() -> Problem:
    return PROBLEMS[given().name]()


def evaluate(structure: Any) -> float:
    began, seconds = time.time(), given().cost_s * Random().uniform(0.5, 1.5)
    time.sleep(seconds)
    loss = problem().loss(structure)
    with open(given().log, "a") as log:
        log.write(f"{began} {seconds} {time.time()} {loss}\n")
    return loss


def child(parents: Callable[[], tuple[Any, Any]], known: Container[str], rng: Random) -> Any:
    """Breeds again while the child's JSON is known, since the ring pays for no repeat either."""
    for _ in range(TRIES):
        if json.dumps(structure := problem().breed(*parents(), rng)) not in known:
            break
    return structure
