"""The entries of the leaderboard and the archive on this disk: one row an id (P3)."""

import enum
import sqlite3
import zlib
from collections.abc import Iterable, Iterator, Mapping, Sequence

import msgspec

from evoring.model import elites
from evoring.model.record import Bundle, Record, ref_of
from evoring.peer.storage import meta
from evoring.peer.storage.rows import intact_record


class Retention(enum.IntEnum):
    """How long an entry stays. The values are such that no flipped bit turns one into another."""

    LEADER = 0x11  # until it is displaced and its room is needed
    PINNED = 0x22  # for ever, on this disk
    ARCHIVED = 0x44  # known to be pinned on enough disks (P1)

    def passed_on(self, to_an_equal: bool) -> "Retention":
        """To another result of the structure. A pin holds for all of them, but each has copies of its own."""
        return self if to_an_equal else min(self, Retention.PINNED)


LabelRow = tuple[bytes, float, int, Retention, bytes, int]  # id, fitness, size in bytes, packed traits, checksum
Aside = tuple[Record, Retention]

ROWS_AT_ONCE = 500
ASIDE = "aside/"  # begins the key of a result that gave up its row while its weights were not to be had
INCOMING = "incoming/"  # and of one whose weights have come, and are being synced

_RETENTIONS = {each.value: each for each in Retention}


def put(connection: sqlite3.Connection, record: Record, sign: float, retention: Retention) -> list[LabelRow]:
    """Of two evaluations of one id the better stays. If their traits differ, the other stays too, as a repeat.

    Gives the labels of what is now stored.
    """
    kept = get(connection, record.id)
    before, order = retention_of(connection, record.id) or Retention.LEADER, elites.order_of(record, sign)
    are_equal = kept is not None and order[0] == elites.order_of(kept, sign)[0]
    other: Record | None = record
    if kept is None or order > elites.order_of(kept, sign):
        kept, other, retention = record, kept, max(retention, before.passed_on(are_equal))
        _replace(connection, [record], {record.id: retention})
    else:
        retention = max(before, retention.passed_on(are_equal))
        promote(connection, [record.id], retention)
    stored = [_label(kept, retention)]
    if other and _traits(other) not in (b"", _traits(kept)):
        stored += put(connection, elites.repeat_of(other, sign), sign, Retention.LEADER)
    return stored


def put_all(
    connection: sqlite3.Connection, records: Sequence[Record], sign: float, retentions: Mapping[bytes, Retention]
) -> list[LabelRow]:
    """As `put`, for records with distinct ids. Each statement waits for the interpreter's lock, so they are few."""
    stored: list[LabelRow] = []
    for start in range(0, len(records), ROWS_AT_ONCE):
        some = records[start : start + ROWS_AT_ONCE]
        query = f"SELECT id FROM archive WHERE id IN ({','.join('?' * len(some))})"
        held = {id for (id,) in connection.execute(query, [each.id for each in some])}
        if new := [each for each in some if each.id not in held]:
            _replace(connection, new, retentions)
        stored += [_label(each, retentions[each.id]) for each in new]
        for each in some:
            stored += put(connection, each, sign, retentions[each.id]) if each.id in held else ()
    return stored


def _replace(connection: sqlite3.Connection, records: Sequence[Record], retentions: Mapping[bytes, Retention]) -> None:
    values: list[object] = []
    for record in records:
        label, retention, traits = (record.id, record.fitness, record.size), retentions[record.id], _traits(record)
        values += *label, _checksum(label, traits), record.checksum, record.body, int(retention), record.digest, traits
    connection.execute(
        "REPLACE INTO archive VALUES " + ",".join(["(?, ?, ?, ?, ?, ?, ?, ?, ?)"] * len(records)), values
    )


def promote(
    connection: sqlite3.Connection, ids: Iterable[bytes], retention: Retention, checksums: Mapping[bytes, int] = {}
) -> list[bytes]:
    """Gives the ids that are here, each now with at least this retention. A checksum names the result that is meant."""
    held = {id: before for id in ids if (before := retention_of(connection, id, checksums.get(id)))}
    raised = [(retention, id) for id, before in held.items() if before < retention]
    connection.executemany("UPDATE archive SET retention = ? WHERE id = ?", raised)
    return list(held)


def get(connection: sqlite3.Connection, id: bytes) -> Record | None:
    row = connection.execute("SELECT fitness, checksum, body, digest FROM archive WHERE id = ?", (id,)).fetchone()
    return intact_record(id, *row) if row else None


def get_all(connection: sqlite3.Connection, ids: Sequence[bytes], room_bytes: float) -> list[Record | None]:
    """As `get`, for the first entries, until they fill the room."""
    records: list[Record | None] = []
    for id in ids:
        if room_bytes <= 0:
            break
        records.append(record := get(connection, id))
        room_bytes -= len(record.body) if record else 0
    return records


def retention_of(connection: sqlite3.Connection, id: bytes, checksum: int | None = None) -> Retention | None:
    query = "SELECT retention FROM archive WHERE id = ? AND checksum IS ifnull(?, checksum)"
    row = connection.execute(query, (id, checksum)).fetchone()
    return decode_retention(row[0]) if row else None


def delete(connection: sqlite3.Connection, ids: Iterable[bytes]) -> int:
    return connection.executemany("DELETE FROM archive WHERE id = ?", [(id,) for id in ids]).rowcount


def labels(connection: sqlite3.Connection) -> list[LabelRow]:
    columns = "id, fitness, size, label_checksum, retention, traits, CAST(ifnull(checksum, 0) AS INTEGER)"
    rows = connection.execute(f"SELECT {columns} FROM archive").fetchall()
    if any(not isinstance(row[5], bytes) or row[3] != _checksum(row[:3], row[5]) for row in rows):
        raise sqlite3.DatabaseError("an archive label is damaged")
    return [
        (id, fitness, size, decode_retention(kept), traits, crc) for id, fitness, size, _, kept, traits, crc in rows
    ]


def refs(connection: sqlite3.Connection) -> dict[bytes, bytes]:
    """Each entry's ref, by id. An entry whose ref is visibly damaged is left out."""
    sound = "typeof(id) = 'blob' AND typeof(digest) = 'blob' AND typeof(checksum) = 'integer' AND checksum >> 32 = 0"
    return {
        row[0]: ref_of(*row) for row in connection.execute(f"SELECT id, checksum, digest FROM archive WHERE {sound}")
    }


def bundles(connection: sqlite3.Connection, ids: Iterable[bytes] | None = None) -> dict[bytes, Bundle]:
    """By id: of these entries, or of all."""
    if ids is None:
        ids = [id for (id,) in connection.execute("SELECT id FROM archive WHERE size > length(body)")]
    return {id: bundle for id in ids if (record := get(connection, id)) and (bundle := record.bundle)}


def set_aside(connection: sqlite3.Connection, lost: Mapping[bytes, Bundle]) -> list[Aside]:
    """Gives the entries that still name these bundles. Their rows keep their retention, and go to any result."""
    records = [record for id, bundle in lost.items() if (record := get(connection, id)) and record.bundle == bundle]
    found = [(record, retention_of(connection, record.id) or Retention.PINNED) for record in records]
    for record, retention in found:
        meta.put(connection, ASIDE + record.ref.hex(), (record, retention))
        connection.execute("UPDATE archive SET body = x'' WHERE id = ?", (record.id,))
    return found


def aside(connection: sqlite3.Connection) -> list[Aside]:
    return list(meta.items(connection, ASIDE, Aside).values())


def put_incoming(connection: sqlite3.Connection, results: Sequence[Aside]) -> bool:
    for each in results:
        meta.put(connection, INCOMING + each[0].ref.hex(), each)
    return True


def incoming(connection: sqlite3.Connection) -> list[Aside]:
    return list(meta.items(connection, INCOMING, Aside).values())


def delete_incoming(connection: sqlite3.Connection, records: Sequence[Record]) -> bool:
    for record in records:
        meta.delete(connection, INCOMING + record.ref.hex())
    return True


def results_of(connection: sqlite3.Connection, id: bytes) -> list[Record]:
    """The one in its row, and any that were set aside or are incoming."""
    query, prefixes = "SELECT key FROM meta WHERE key BETWEEN ? AND ?", (ASIDE + id.hex(), INCOMING + id.hex())
    keys = [key for prefix in prefixes for key in connection.execute(query, (prefix, prefix + "~"))]
    others = (found[0] for (key,) in keys if (found := meta.get(connection, key, Aside)))
    return list(filter(None, [get(connection, id), *others]))


def delete_aside(connection: sqlite3.Connection, record: Record) -> bool:
    meta.delete(connection, ASIDE + record.ref.hex())
    return delete_incoming(connection, [record])


def read_all(connection: sqlite3.Connection) -> Iterator[Record]:
    for row in connection.execute("SELECT id, fitness, checksum, body, digest FROM archive"):
        if record := intact_record(*row):
            yield record


def decode_retention(stored: int) -> Retention:
    """A damaged value may have been any, so the entry is kept, and claimed for no more."""
    return _RETENTIONS.get(stored, Retention.PINNED)


def _traits(record: Record) -> bytes:
    return elites.pack(record.traits)


def _label(record: Record, retention: Retention) -> LabelRow:
    return record.id, record.fitness, record.size, retention, _traits(record), record.checksum


def _checksum(label: tuple[bytes, float, int], traits: bytes) -> int:
    return zlib.crc32(msgspec.msgpack.encode(label) + traits)
