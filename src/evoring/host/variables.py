"""Refuses to resume a noisy run with another value of a variable that its problem reads, as no score may show that.

Machines may differ in a variable that is not declared, as in `HOME`. So one that is new to the run is only warned, and
must keep its own value from then on. A ring of `evoring run` has only the machine on which it began.
"""

import os
from pathlib import Path

import msgspec

from evoring.evaluate.checks.memory import recall
from evoring.evaluate.checks.state import Passes, Variables
from evoring.evaluate.project.contents import some_of, variable_digest
from evoring.model.errors import InvalidInput
from evoring.model.search import Run


def same_variables(run: Run, data: Path, is_local: bool) -> tuple[Variables, list[str]]:
    """What the peer's folder must remember, and the names that differ from the run's. Raises InvalidInput."""
    if not run.problem.noisy or run.problem.is_a_call:  # a call compares them by itself
        return Variables(), []
    read = recall(data, Passes).files | run.reference.files
    begun = {name[1:]: each for name, each in read.items() if name.startswith("$") and name not in run.problem.ignore}
    now = {name: variable_digest(name, os.environ.get(name)) for name in sorted(begun)}
    differing = [name for name in now if now[name] != begun[name]]
    own = begun if is_local else recall(data, Variables).digests
    if changed := [name for name in differing if own.get(name, now[name]) != now[name]]:
        patterns = msgspec.json.encode([*run.problem.ignore, *(f"${name}" for name in changed)]).decode()
        raise InvalidInput(
            f"the problem reads the variable {some_of(changed)}, which had another value when the run began, and noisy "
            "scores cannot show whether that matters. Restore it, or use `evoring fork`. If no score depends on it, "
            f"set `ignore = {patterns}` under [problem]"
        )
    return Variables(now), differing
