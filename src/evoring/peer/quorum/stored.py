"""The run state and the config on disk. Format 1 had no config, and kept the phase and the stop rules itself.

With them goes the *mark* of the folder in which they are known to be all that this peer has synced. A copy of the
folder has another mark, so a backup that is put back does not pass for the original.
"""

import sqlite3
from collections.abc import Callable

from msgspec.structs import replace

from evoring.model.search import StopRules
from evoring.peer.membership.config import Config, Phase
from evoring.peer.quorum.agreement import Agreement
from evoring.peer.quorum.run_state import Best, RunState
from evoring.peer.storage import meta

RUN_STATE = "register"
CONFIG = "config"
FORMAT_1 = "facts"

RunState1 = tuple[int, Best | None, tuple[int, int, StopRules] | None, str, bytes, bool, bytes, bool, bool]


def write(connection: sqlite3.Connection, run_state: RunState, config: Config | None) -> bool:
    meta.put(connection, RUN_STATE, run_state)
    meta.delete(connection, FORMAT_1)
    if config is not None:
        meta.put(connection, CONFIG, config)
    return True


def write_mark(connection: sqlite3.Connection, mark: str) -> None:
    meta.put(connection, meta.MARK, mark)


def is_original(connection: sqlite3.Connection, mark: Callable[[], str]) -> bool | None:
    """None if no mark was ever written, as by formats 1 and 2."""
    saved = meta.get(connection, meta.MARK, str)
    return None if saved is None else saved == mark() != meta.NO_MARK


def read(connection: sqlite3.Connection, peers: int) -> tuple[RunState, Config | None]:
    """One of the two may have been lost to damage."""
    if (old := meta.get(connection, FORMAT_1, RunState1)) is not None:
        return _upgraded(old, peers)
    run_state, config = meta.get(connection, RUN_STATE, RunState) or RunState(), meta.get(connection, CONFIG, Config)
    if config and config.phase == Phase.WAITING:  # format 2 could change the stop rules before the start
        config = None
    if run_state.agreement.version != (config.version if config else (0, 0)):
        run_state = replace(run_state, agreement=Agreement.on(config) if config else Agreement())
    return run_state, config


def _upgraded(old: RunState1, peers: int) -> tuple[RunState, Config | None]:
    """Each change of the rules, and the finish, counts as an epoch, so a peer that missed one has an earlier config."""
    start, best, rules, rule_met, done, stop_asked, retired, exhausted, finished = old
    rules_version, _, stop = rules or (0, 0, None)
    if not start:
        return RunState(), None
    config = Config.of_roster(peers).succeeding(Config.of_roster(peers))
    if rules_version or finished:
        phase = Phase.FINISHED if finished else config.phase
        config = replace(
            config,
            epoch=config.epoch + rules_version + finished,
            ancestors=(),
            phase=phase,
            rules_version=rules_version,
            stop=stop,
        )
    run_state = RunState(
        Agreement.on(config), best, retired=retired, rules_version=rules_version, rule_met=rule_met, done=done
    )
    return replace(run_state, stop_asked=stop_asked, exhausted=exhausted), config
