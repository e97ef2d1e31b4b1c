"""The libraries that a plain install lacks."""

import shlex
import sys
from importlib.util import find_spec

from evoring.model.errors import InvalidInput


def require_pitch_extra(library: str, purpose: str) -> None:
    """The advice names the checkout, not the package: what an index holds under our name is not ours."""
    if not find_spec(library):
        raise InvalidInput(
            f"{purpose} needs {library}, which comes with the extra evoring[pitch]; "
            f"in your checkout of evoring, run: {shlex.quote(sys.executable)} -m pip install '.[pitch]'"
        )
