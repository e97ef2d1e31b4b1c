"""The messages that move island state, and the one way in which candidates are fetched for a manifest."""

import enum
from collections.abc import Awaitable, Callable, Mapping, Sequence

from evoring.model.record import Record
from evoring.peer.context import Context
from evoring.peer.rpc.calls import Request, transfer_timeout_s
from evoring.peer.snapshots.manifest import Head, Manifest, Session

PULL_BYTES = 500_000
PULL_REFS = 128


class Stored(enum.IntEnum):
    YES = 0
    SEND_WHOLE = 1  # the receiver does not have the base
    NOT_YET = 2  # it is still fetching; send again
    CANNOT = 3  # its disk fails


class Delta(Request[Stored], frozen=True):
    """From a peer to a holder: what has changed since step `base` of the same session."""

    traffic = "deltas"
    head: Head
    base: int
    slots: dict[int, bytes]
    records: list[Record]


class Whole(Request[Stored], frozen=True):
    """From any peer that has the state. The receiver pulls the candidates that it lacks."""

    traffic = "repair"
    owner: int
    manifest: Manifest


class GetManifest(Request[list[Manifest]], frozen=True):
    traffic = "repair"
    owner: int
    session: int


class GetRecords(Request[list[Record]], frozen=True):
    """Answered with the first that the receiver has, up to PULL_BYTES."""

    traffic = "repair"
    owner: int
    refs: list[bytes]


class Holding(Request[bool], frozen=True):
    """From a holder to the peer whose state it is. Answered once the peer's saved state covers it."""

    version: Session


def first_that_fit(refs: Sequence[bytes], available: Mapping[bytes, Record]) -> list[Record]:
    """The answer to `GetRecords`."""
    records, room = [], PULL_BYTES
    for ref in refs:
        if room > 0 and ref in available:
            records.append(available[ref])
            room -= len(available[ref].body)
    return records


async def pull_records(
    ctx: Context, source: int, owner: int, refs: Sequence[bytes], keep: Callable[[list[Record]], Awaitable[bool]]
) -> list[bytes] | None:
    """Hand what `source` has to `keep`, in batches. Gives the refs that it does not have; None if cut short."""
    queue, absent = list(refs), []
    while queue:
        asked = queue[:PULL_REFS]
        records = await ctx.rpc.call(source, GetRecords(owner, asked), transfer_timeout_s(PULL_BYTES))
        if records is None or not all(record.is_intact() for record in records):
            return None
        if records and not await keep(records):
            return None
        received = {record.ref for record in records}
        reached = asked.index(records[-1].ref) + 1 if records else len(asked)
        absent += [ref for ref in asked[:reached] if ref not in received]
        del queue[:reached]
    return absent
