"""Format 1, of 0.2.0: a fixed roster, no config, and one kind of entry."""

import sqlite3
import struct
import zlib
from typing import Any

from msgspec.structs import replace

from evoring.migrate.step import Source
from evoring.model.search import StopRules
from evoring.peer.consensus import stored
from evoring.peer.consensus.agreement import Agreement
from evoring.peer.consensus.run_state import Best, RunState
from evoring.peer.membership.config import Config, Phase
from evoring.peer.storage import meta
from evoring.peer.storage.archive import Retention

BAR = "bar"  # the sample of ranks whose lowest a result had to beat. It is empty if format 2 has dropped the sample
_ARCHIVED = f"{Retention.ARCHIVED:d}"
_ROW_FILL = 9
_LEDGER_FIELDS = 4  # later formats have more

Facts = tuple[int, Best | None, tuple[int, int, StopRules] | None, str, bytes, bool, bytes, bool, bool]


def checksum_of(id: bytes, fitness: float, body: bytes) -> int:
    """Of a record, in formats 1 to 3."""
    return zlib.crc32(body, zlib.crc32(id + struct.pack("<d", fitness)))


def lacks_retention(connection: sqlite3.Connection) -> bool:
    columns = [column[1] for column in connection.execute("PRAGMA table_info(archive)")]
    return bool(columns) and "retention" not in columns


def is_descendant(connection: sqlite3.Connection) -> bool:
    """Whether the database has had format 1. Only the upgrade from there gives a column a default."""
    return _ARCHIVED in [column[4] for column in connection.execute("PRAGMA table_info(archive)")]


def add_retention(connection: sqlite3.Connection, source: Source) -> None:
    """Format 1 archived all that it kept."""
    if lacks_retention(connection):
        connection.execute(f"ALTER TABLE archive ADD COLUMN retention INTEGER DEFAULT {_ARCHIVED}")


def split_ledger(connection: sqlite3.Connection, source: Source) -> None:
    if len(progress := meta.get(connection, "ledger", list[Any]) or []) == _LEDGER_FIELDS:
        rows, elapsed_s, sample, history = progress
        meta.put(connection, BAR, sample)
        meta.put(connection, "ledger", [[row[:_ROW_FILL] + row[_ROW_FILL + 1 :] for row in rows], elapsed_s, history])


def drop_claims(connection: sqlite3.Connection, source: Source) -> None:
    """This cache of evaluated ids lacks their first bytes, by which today's is divided among the peers."""
    meta.delete(connection, "claims")


def split_facts(connection: sqlite3.Connection, source: Source) -> None:
    """One value held the run state, the phase and the stop rules."""
    if (facts := meta.get(connection, "facts", Facts)) is not None:
        stored.write(connection, *_agreed(facts, source.peers))
        meta.delete(connection, "facts")


def _agreed(facts: Facts, peers: int) -> tuple[RunState, Config | None]:
    """Each change of the rules, and the finish, counts as an epoch, so a peer that missed one has an earlier config."""
    start, best, rules, rule_met, done, stop_asked, retired, exhausted, finished = facts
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
