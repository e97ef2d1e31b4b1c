"""Gives each evaluator of a machine its slot and its share of the GPUs, as a function of that slot alone."""

import math
import os
from collections.abc import Mapping
from pathlib import Path

from evoring.model.errors import InvalidInput

SLOT = "EVORING_SLOT"
VISIBLE = "CUDA_VISIBLE_DEVICES"
_DEVICES = Path("/dev")


def visible_gpus(environment: Mapping[str, str] = os.environ, devices: Path = _DEVICES) -> list[str]:
    """Slurm names a job's GPUs in VISIBLE. Without that it has granted none, whatever the node has."""
    if VISIBLE in environment or "SLURM_JOB_ID" in environment:
        names = [name.strip() for name in environment.get(VISIBLE, "").split(",")]
        return [name for name in names if name not in ("", "-1", "NoDevFiles")]
    return [str(number) for number, _ in enumerate(devices.glob("nvidia[0-9]*"))]


def within_gpus(evaluators: int, gpus: float) -> int:
    """As many of them as can have `gpus` each, and at least one."""
    return max(1, min(evaluators, len(_shares(visible_gpus(), gpus)))) if gpus else evaluators


def environment_of(slot: int, gpus: float) -> dict[str, str]:
    """Raises InvalidInput if no share is left for this slot."""
    if not gpus:
        return {SLOT: str(slot)}
    shares = _shares(visible := visible_gpus(), gpus)
    if slot >= len(shares):
        raise InvalidInput(
            f"with gpus = {gpus:g} for each, the {len(visible)} GPUs that are visible here are enough for "
            f"{len(shares)} evaluators, not {slot + 1}. Run fewer, lower `gpus`, or name more in {VISIBLE}"
        )
    return {SLOT: str(slot), VISIBLE: shares[slot]}


def _shares(visible: list[str], gpus: float) -> list[str]:
    """Every device has one evaluator before any has two."""
    if gpus < 1:
        return visible * int(1 / gpus + 1e-9)
    each = math.ceil(gpus)
    return [",".join(visible[first : first + each]) for first in range(0, len(visible) - each + 1, each)]
