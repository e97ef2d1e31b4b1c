"""Takes the caller's function to the evaluators.

It goes by `forking`. If `doubts` find that a fork cannot run it, or other machines join, it goes by `packing`.
"""

import functools
from collections.abc import Callable
from typing import Any


def _cached(function: Callable[..., Any], parameters: dict[str, Any]) -> object:
    """Packed functions, which snapshots store, name this by its path."""
    return functools.lru_cache(**parameters)(function)
