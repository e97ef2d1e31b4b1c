"""Up to format 3, a proposal that a peer had accepted was a whole config. It is now a difference."""

import sqlite3
from typing import Any

import msgspec

from evoring.migrate.step import Source
from evoring.peer.consensus.differences import Difference
from evoring.peer.membership.config import Config
from evoring.peer.storage import meta

_ACCEPTED = 3  # its place in the agreement, which is the first field of the run state


def to_difference(connection: sqlite3.Connection, source: Source) -> None:
    """The proposal may have been decided, so it must not be dropped, unless damage has taken the config before it."""
    run_state = meta.get(connection, "register", list[Any])
    if run_state and (accepted := run_state[0][_ACCEPTED]):
        number, proposed = accepted[0], msgspec.convert(accepted[1], Config)
        config = meta.get(connection, "config", Config)
        run_state[0][_ACCEPTED] = (number, Difference.between(config, proposed)) if config else None
        meta.put(connection, "register", run_state)
