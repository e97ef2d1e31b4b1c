"""Candidates as blobs. A record's body is the content, and its other fields are the head."""

from collections.abc import Callable, Iterable, Mapping

import msgspec

from evoring.model.record import Record
from evoring.peer.replication.transfer import Blob, Transfer


def as_blob(name: bytes, record: Record) -> Blob:
    return Blob(name, _encode((record.id, record.fitness, record.checksum, record.digest)), record.body)


def first_that_fit(refs: Iterable[bytes], records: Mapping[bytes, Record], room_bytes: int) -> list[Blob]:
    """Serves a pull from records that are in memory."""
    blobs = []
    for ref in refs:
        if room_bytes > 0 and ref in records:
            blobs.append(as_blob(ref, records[ref]))
            room_bytes -= len(records[ref].body)
    return blobs


async def pull_one(
    transfer: Transfer, sender: int, kind: str, name: bytes, goes_on: Callable[[], bool] = lambda: True
) -> Record | None:
    """`goes_on` is asked after each batch."""
    records: list[Record] = []

    async def keep(blobs: list[Blob]) -> bool:
        records.extend(intact_records(blobs))
        return goes_on()

    await transfer.pull(sender, (kind, 0), [name], keep)
    return records[0] if records else None


def intact_records(blobs: Iterable[Blob]) -> list[Record]:
    """This is the one check of a record on its way from another peer to the disk."""
    records = []
    for blob in blobs:
        id, fitness, checksum, digest = _decode_head(blob.head)
        if (record := Record(id, fitness, checksum, blob.content, digest)).is_intact():
            records.append(record)
    return records


_encode = msgspec.msgpack.Encoder().encode
_decode_head = msgspec.msgpack.Decoder(tuple[bytes, float, int, bytes]).decode
