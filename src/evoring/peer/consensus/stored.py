"""The run state and the config on disk.

With them goes the *mark* of the folder in which they are known to be all that this peer has synced. A copy of the
folder has another mark, so a backup that is put back does not pass for the original.
"""

import sqlite3
from collections.abc import Callable

from msgspec.structs import replace

from evoring.peer.consensus.agreement import Agreement
from evoring.peer.consensus.run_state import RunState
from evoring.peer.membership.config import Config
from evoring.peer.storage import meta

RUN_STATE = "register"
CONFIG = "config"


def write(connection: sqlite3.Connection, run_state: RunState, config: Config | None) -> bool:
    meta.put(connection, RUN_STATE, run_state)
    if config is not None:
        meta.put(connection, CONFIG, config)
    return True


def write_mark(connection: sqlite3.Connection, mark: str) -> None:
    meta.put(connection, meta.MARK, mark)


def is_original(connection: sqlite3.Connection, mark: Callable[[], str]) -> bool | None:
    """None if no mark was ever written."""
    saved = meta.get(connection, meta.MARK, str)
    return None if saved is None else saved == mark() != meta.NO_MARK


def read(connection: sqlite3.Connection) -> tuple[RunState, Config | None]:
    """One of the two may have been lost to damage."""
    run_state, config = meta.get(connection, RUN_STATE, RunState) or RunState(), meta.get(connection, CONFIG, Config)
    if run_state.agreement.version != (config.version if config else (0, 0)):
        run_state = replace(run_state, agreement=Agreement.on(config) if config else Agreement())
    return run_state, config
