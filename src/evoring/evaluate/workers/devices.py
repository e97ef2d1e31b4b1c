"""Gives each evaluator of a machine its slot and its share of the GPUs, as a function of that slot alone."""

import functools
import itertools
import math
import os
import re
import subprocess
from collections.abc import Mapping
from pathlib import Path

from evoring.model.errors import InvalidInput

SLOT = "EVORING_SLOT"
VISIBLE = "CUDA_VISIBLE_DEVICES"
_HIP, _ROCR, _INTEL = "HIP_VISIBLE_DEVICES", "ROCR_VISIBLE_DEVICES", "ZE_AFFINITY_MASK"
VARIABLES = (VISIBLE, _HIP, _ROCR, _INTEL)
SEVERAL_MIG_SINCE = 570  # under an earlier driver a process sees only one MIG instance
ASK_S = 30.0
_DEVICES = Path("/dev")
_DEVICE = re.compile(r"\d+(\.\d+)*|(GPU|MIG)-.+")


def visible_gpus(environment: Mapping[str, str] = os.environ, devices: Path = _DEVICES) -> list[str]:
    """Slurm names a job's GPUs in one of VARIABLES. Without that it has granted none, whatever the node has.

    As in CUDA, the list ends before the first entry that names no device.
    """
    if (variable := _variable(environment)) in environment or "SLURM_JOB_ID" in environment:
        return _named_in(environment.get(variable, ""))
    divided = _with_mig_instances() if (devices / "nvidia-caps").exists() else []
    return divided or [str(number) for number, _ in enumerate(devices.glob("nvidia[0-9]*"))]


def within_gpus(evaluators: int, gpus: float) -> int:
    """As many of them as can have `gpus` each, and at least one."""
    return max(1, min(evaluators, len(_shares(visible_gpus(), gpus)))) if gpus else evaluators


def environment_of(slot: int, gpus: float) -> dict[str, str]:
    """Raises InvalidInput if no share is left for this slot, or a process could not use all of its share."""
    if not gpus:
        return {SLOT: str(slot)}
    shares, variable = _shares(visible := visible_gpus(), gpus), _variable(os.environ)
    if slot >= len(shares):
        raise InvalidInput(
            f"with gpus = {gpus:g} for each, the {len(visible)} GPUs that are visible here are enough for "
            f"{len(shares)} evaluators, not {slot + 1}. Run fewer, lower `gpus`, or name more in {variable}"
        )
    if gpus > 1 and "MIG-" in shares[slot] and 0 < (driver := _driver()) < SEVERAL_MIG_SINCE:
        raise InvalidInput(
            f"gpus = {gpus:g} would leave MIG instances idle, since under driver {driver} a process sees only one. "
            f"Set gpus = 1, make the instances larger, or install driver {SEVERAL_MIG_SINCE} or later"
        )
    # Slurm may set every maker's variable. CUDA's and HIP's count within ROCR's list, so beside them that stays whole.
    others = {name: _shares(_named_in(os.environ.get(name, "")), gpus) for name in (_HIP, _INTEL)}
    narrowed = {name: theirs[slot] for name, theirs in others.items() if slot < len(theirs)}
    return {SLOT: str(slot), **narrowed, variable: shares[slot]}


def _named_in(text: str) -> list[str]:
    return list(itertools.takewhile(_DEVICE.fullmatch, map(str.strip, text.split(","))))


def _variable(environment: Mapping[str, str]) -> str:
    return next((name for name in VARIABLES if name in environment), VISIBLE)


def _shares(visible: list[str], gpus: float) -> list[str]:
    """Every device has one evaluator before any has two."""
    if gpus < 1:
        return visible * int(1 / gpus + 1e-9)
    each = math.ceil(gpus)
    return [",".join(visible[first : first + each]) for first in range(0, len(visible) - each + 1, each)]


def _with_mig_instances() -> list[str]:
    """The UUIDs of whole cards, and of the instances of divided ones. Empty if no card is divided."""
    cards = [re.findall(r"UUID: ([^)]+)", card) for card in re.split(r"(?m)^(?=GPU )", _nvidia_smi("-L"))]
    return [name for card in cards for name in card[1:] or card] if any(card[1:] for card in cards) else []


def _driver() -> int:
    """0 if it is not known."""
    major = re.match(r"\d+", _nvidia_smi("--query-gpu=driver_version", "--format=csv,noheader"))
    return int(major[0]) if major else 0


@functools.cache
def _nvidia_smi(*arguments: str) -> str:
    try:
        return subprocess.run(["nvidia-smi", *arguments], capture_output=True, text=True, timeout=ASK_S).stdout
    except (OSError, subprocess.TimeoutExpired):
        return ""
