"""The random structures of a search that has a seed."""

import random
from contextlib import suppress
from pathlib import Path

DRAWS = "draws"
DRAWS_PER_EVALUATION = 1000  # more than any search makes


def skip(scratch: Path, evaluations: int) -> None:
    """A search that is resumed must not replay its random structures."""
    with suppress(FileNotFoundError), (scratch / DRAWS).open("ab") as draws:
        draws.truncate(evaluations * DRAWS_PER_EVALUATION)


def next_draw(scratch: Path, seed: int) -> random.Random | None:
    """The generator for a seeded search's next random structure. The workers count together, by a file's length.

    None once its folder has been deleted, as at a logout: to count from 0 again would repeat every structure.
    """
    with suppress(FileNotFoundError), (scratch / DRAWS).open("ab", buffering=0) as draws:
        draws.write(b"\0")
        return random.Random(f"{seed} {draws.tell()}")
    return None
