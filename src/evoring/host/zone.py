"""Where this machine is, as ZONE or ZONE/RACK. It asks no service: `deploy/` does that, and sets VARIABLE."""

import os
import re
from collections.abc import Mapping

from evoring.model.errors import InvalidInput

VARIABLE = "EVORING_ZONE"
NAME_CHARACTERS = 63  # as in a label of Kubernetes
_NAME = rf"[A-Za-z0-9][A-Za-z0-9._-]{{0,{NAME_CHARACTERS - 1}}}"


def zone_label(given: str | None, environment: Mapping[str, str] = os.environ) -> str:
    """Empty if only the host is known. Kubernetes sets VARIABLE to nothing for a node without a zone."""
    if given is not None:
        return _checked(given, "--zone")
    if label := environment.get(VARIABLE):
        return _checked(label, VARIABLE)
    return _from_slurm(environment)


def _checked(label: str, source: str) -> str:
    if not re.fullmatch(rf"{_NAME}(/{_NAME})?", label):
        raise InvalidInput(
            f"{source} must be ZONE or ZONE/RACK, such as eu-west-1a/r7, not {label[:200]!r}. Each name has up to "
            f"{NAME_CHARACTERS} letters, digits, dots, dashes or underscores, and begins with a letter or a digit"
        )
    return label


def _from_slurm(environment: Mapping[str, str]) -> str:
    """The address runs from the top switch down to the node. All nodes share the top one, so the next is the zone."""
    kinds = environment.get("SLURM_TOPOLOGY_ADDR_PATTERN", "").split(".")
    levels = zip(kinds, environment.get("SLURM_TOPOLOGY_ADDR", "").split("."), strict=False)
    names = [name for kind, level in levels if kind in ("switch", "block") and (name := _plain(level))]
    below = names[1:] or names
    return "/".join(below[:1] + below[1:][-1:])


def _plain(level: str) -> str:
    """A level with several switches is a list, such as `spine[0-3]`."""
    return "-".join(re.findall("[A-Za-z0-9]+", level))[:NAME_CHARACTERS]
