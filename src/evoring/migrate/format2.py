"""Format 2, of commit ec17ae2: the first with a config."""

import sqlite3
from typing import Any

from evoring.migrate.step import Source
from evoring.peer.membership.config import Phase
from evoring.peer.storage import meta

_PHASE = 7  # its place in a config


def drop_config_from_before_the_start(connection: sqlite3.Connection, source: Source) -> None:
    """Format 2 could change the stop rules before the start. Today a stored config means that the run has begun."""
    if (config := meta.get(connection, "config", list[Any])) and config[_PHASE] == Phase.WAITING:
        meta.delete(connection, "config")
