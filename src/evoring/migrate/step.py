"""What a step of a migration is, and what it is given.

All steps run in one transaction, so a step must not commit, and must change no file. It may be given a database that
was rescued from damage, so it must expect any row to be missing. It reads stored structs as plain lists, since today's
classes describe only today's format.
"""

import sqlite3
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from evoring.model.search import ArchiveSettings


class Source(NamedTuple):
    """What a database does not say of itself."""

    folder: Path
    ids: frozenset[int] = frozenset()  # all that the folder's peer has had
    peers: int = 0  # this and the next are from the run file
    archive: ArchiveSettings = ArchiveSettings()


Step = Callable[[sqlite3.Connection, Source], None]
