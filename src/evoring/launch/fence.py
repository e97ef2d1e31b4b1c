"""Keeps a launcher's peer from going on in a folder that has been taken over; see takeover.py.

A copy is made inside `drafts_of`, and becomes the peer's folder by one rename out of there. After each write, and
before anyone hears of it, the peer first renames that place away and then looks for a later folder. So the copy has the
write, or never becomes the peer's folder, or the write is never confirmed.
"""

import os
import secrets
import shutil
from contextlib import suppress
from pathlib import Path

from evoring.launch.folder import has_a_successor


def drafts_of(data: Path) -> Path:
    return data.with_name(f".evoring-copies-of-{data.name}")


def is_taken_over(data: Path) -> bool:
    """Cancels any copy that is under way. Raises OSError."""
    os.close(os.open(data.parent, os.O_RDONLY))  # NFS then forgets which names were missing
    with suppress(FileNotFoundError):
        cancelled = drafts_of(data).rename(data.with_name(f".evoring-cancelled-{secrets.token_hex(8)}"))
        shutil.rmtree(cancelled, ignore_errors=True)
    return has_a_successor(data)


def exit_if_taken_over(data: Path) -> None:
    """As in a crash, which is what the copy was made for. A peer that cannot see its disk cannot write to it either."""
    with suppress(OSError):
        if is_taken_over(data):
            try:
                os.write(2, os.fsencode(f"evoring: {gone_on(data)}, so this process exits\n"))
            finally:
                os._exit(1)


def gone_on(data: Path) -> str:
    return f"a newer process runs as {data.stem.replace('-', ' ')} in a copy of {data}"
