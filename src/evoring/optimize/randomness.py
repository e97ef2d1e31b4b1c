"""Every evaluator begins with the caller's random generators, and must not repeat the draws of another."""

import os
import random
import sys
from pathlib import Path
from typing import Any

from evoring.optimize.inheritance import instances

DRAWS = "draws"
DRAWS_PER_EVALUATION = 1000  # more than any search makes


def generators() -> list[Any]:
    """Of Python and numpy, global or not."""
    numpy = sys.modules.get("numpy.random")
    found = instances(random.Random, *([numpy.BitGenerator] if numpy else []))
    return [each for each in found if not isinstance(each, random.SystemRandom)]


def state_of(generator: Any) -> str:
    return repr(generator.getstate() if isinstance(generator, random.Random) else generator.state)


def reseed(generator: Any) -> None:
    if isinstance(generator, random.Random):
        generator.seed()
    else:
        generator.state = type(generator)().state


def reseed_globals() -> None:
    """Python does so for its own."""
    if numpy := sys.modules.get("numpy.random"):
        numpy.seed()
    if torch := sys.modules.get("torch"):
        torch.manual_seed(int.from_bytes(os.urandom(7)))


def skip(scratch: Path, evaluations: int) -> None:
    """A search that is resumed must not replay its random structures."""
    with (scratch / DRAWS).open("ab") as draws:
        draws.truncate(evaluations * DRAWS_PER_EVALUATION)


def next_draw(scratch: Path, seed: int) -> random.Random:
    """The generator for a seeded search's next random structure. The workers count together, by a file's length."""
    with (scratch / DRAWS).open("ab", buffering=0) as draws:
        draws.write(b"\0")
        return random.Random(f"{seed} {draws.tell()}")
