"""An error is no proof that a file is absent."""

import contextlib
from pathlib import Path


def exists(path: Path) -> bool:
    """Raises OSError if it cannot tell, where `Path.exists` may say no."""
    with contextlib.suppress(FileNotFoundError):
        return bool(path.stat())
    return False
