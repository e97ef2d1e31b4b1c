"""Keeps forked workers, which begin with their parent's random generators, from making the same draws."""

import os
import random
import sys
from typing import Any

import msgspec

from evoring.evaluate.workers.inheritance import instances


def find() -> list[Any]:
    """Those of Python and numpy, global or not."""
    numpy = sys.modules.get("numpy.random")
    found = instances(random.Random, *([numpy.BitGenerator] if numpy else []))
    return [each for each in found if not isinstance(each, random.SystemRandom)]


def state_of(generator: Any) -> object:
    return (
        generator.getstate()
        if isinstance(generator, random.Random)
        else msgspec.json.encode(generator.state, enc_hook=bytes)
    )


def reseed(generator: Any) -> None:
    if isinstance(generator, random.Random):
        generator.seed()
    else:
        generator.state = (fresh := type(generator)()).state
        if hasattr(getattr(generator, "seed_seq", None), "n_children_spawned"):  # `spawn` draws on it
            generator.seed_seq.__init__(fresh.seed_seq.entropy)


def reseed_globals() -> None:
    """Python does so for its own."""
    if numpy := sys.modules.get("numpy.random"):
        numpy.seed()
    reseed_torch()


def reseed_torch() -> None:
    if torch := sys.modules.get("torch"):
        torch.manual_seed(int.from_bytes(os.urandom(7)))
