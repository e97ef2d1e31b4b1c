"""The order in which a run stores the numbers of its space, in weights and in a distribution's mean.

It is the order in which the run's identity names the parameters, so the keys of a dict may later change places. A fork
keeps that of its old run, and a seeded run that of its export. See journal/layout-of-arrays.md.
"""

import zlib
from collections.abc import Mapping

from evoring.model import limits
from evoring.model.errors import InvalidInput

VARIABLE = "EVORING_LAYOUT"  # in the environment of a run's workers
_PARAMETERS = ("Array(", "Float(", "Int(", "List of ")


def parameters_in(identity: Mapping[str, str]) -> dict[str, str]:
    """The first option stands for a choice."""
    parts = ((path, text) for path, text in identity.items() if path.startswith("space"))
    return {path: text for path, text in parts if text.startswith(_PARAMETERS) or path.endswith(".options[0]")}


def layout_of(identity: Mapping[str, str]) -> str:
    """It has a short mark for each path, since the size of a variable is limited."""
    return " ".join(map(mark_of, parameters_in(identity)))


def mark_of(path: str) -> str:
    return f"{zlib.crc32(path.encode(errors='replace')):x}"


def require_same_shapes(old: Mapping[str, str], new: Mapping[str, str]) -> None:
    """Weights of another total size are refused one by one. Those of the same size would be cut up wrongly."""
    if limits.LARGE_ARRAYS in old and old[limits.LARGE_ARRAYS] == new.get(limits.LARGE_ARRAYS):
        for path, text in parameters_in(old).items():
            if text.startswith("Array(") and new.get(path, text).partition(")")[0] != text.partition(")")[0]:
                raise InvalidInput(
                    f"{path} has another shape than in the old run, so the old arrays do not fit it. Restore its "
                    "shape, or begin a new run without the old results"
                )
