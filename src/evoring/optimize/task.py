"""What the caller hands to its evaluators, by either way."""

import mmap
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from evoring.evaluate.project.contents import file_clock_ns
from evoring.optimize.space import Space


@dataclass
class Task:
    function: Callable[[Any], Any]
    space: Space
    identity: dict[str, str]
    noisy: bool
    scratch: Path  # private, and gone after the call
    is_batched: bool = False  # the function takes many points
    is_timed: bool = False  # no budget counts its evaluations
    must_declare: bool = False  # it is noisy and has no `inputs`, so it may start no program
    variables: list[str] = field(default_factory=list)  # declared ones, which it may read in any way
    flush: Callable[[], None] = field(default=lambda: None)  # after each evaluation
    generators: list[Any] = field(default_factory=list)
    has_joined: bool = False  # it runs on a machine that has joined, which has no `scratch`
    began_ns: int = field(default_factory=file_clock_ns)
    # All forks share these, so that an evaluator goes on where the last one left off.
    children: mmap.mmap | None = None  # how many each slot has bred, and which constants a batch has changed
    drawn_from: mmap.mmap | None = None  # whether the function moves each of the generators


inherited: Task | None = None  # set in a fork
