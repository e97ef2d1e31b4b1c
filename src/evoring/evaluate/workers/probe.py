"""Finds out whether a problem loads, and what it is, without importing it here."""

from collections.abc import Mapping
from contextlib import closing

from evoring.evaluate.workers.child import WorkerProcess
from evoring.model.errors import InvalidInput
from evoring.model.search import ProblemSettings

_KEYS_SHOWN = 8


def problem_identity(settings: ProblemSettings) -> dict[str, str]:
    """Load the problem in a subprocess and give its `identity`. Raises InvalidInput if it cannot be loaded."""
    with closing(WorkerProcess(settings, {})) as process:
        return process.wait_until_loaded()


def check_identity(found: Mapping[str, str], expected: Mapping[str, str], advice: str = "") -> None:
    """Refuse a problem or data set that is not the one with which the run was created."""
    keys = sorted(key for key in {*found, *expected} if found.get(key) != expected.get(key))
    if not keys:
        return
    differences = [f"{key!r} is {_show(found, key)} here and {_show(expected, key)} in the run" for key in keys]
    if len(keys) > _KEYS_SHOWN:
        differences[_KEYS_SHOWN:] = [f"and {len(keys) - _KEYS_SHOWN} more"]
    raise InvalidInput(f"the problem or its data is not the run's: {'; '.join(differences)}{advice}")


def _show(identity: Mapping[str, str], key: str) -> str:
    return repr(identity[key][:64]) if key in identity else "absent"
