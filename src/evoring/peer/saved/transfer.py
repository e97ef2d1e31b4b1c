"""The messages that move island state, and the one way in which candidates are fetched for a manifest."""

import asyncio
import enum
from collections.abc import Awaitable, Callable, Mapping, Sequence

from evoring.model import limits
from evoring.model.record import Record
from evoring.peer.context import Context
from evoring.peer.rpc.calls import Request, transfer_timeout_s
from evoring.peer.saved.manifest import Head, Manifest, Session

PULL_BYTES = 500_000
PULL_REFS = 128
WEIGHED_REFS = 40  # so many fit a datagram
WEIGH_S = 0.3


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


class WeighRecords(Request[int], frozen=True):
    """Answered with the bytes that the answer to this request has."""

    traffic = "repair"
    request: GetRecords


class Holding(Request[bool], frozen=True):
    """From a holder to the peer whose state it is. Answered once the peer's saved state covers it."""

    version: Session


def serve_records(ctx: Context, get: Callable[[GetRecords, int], Awaitable[list[Record]]]) -> None:
    async def weigh(weighing: WeighRecords, sender: int) -> int:
        return sum(len(record.body) for record in await get(weighing.request, sender))

    ctx.rpc.serve(GetRecords, get)
    ctx.rpc.serve(WeighRecords, weigh)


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
        records = await _get_records(ctx, source, GetRecords(owner, asked))
        if records is None or not all(record.is_intact() for record in records):
            return None
        if records and not await keep(records):
            return None
        received = {record.ref for record in records}
        reached = asked.index(records[-1].ref) + 1 if records else len(asked)
        absent += [ref for ref in asked[:reached] if ref not in received]
        del queue[:reached]
    return absent


async def _get_records(ctx: Context, source: int, request: GetRecords) -> list[Record] | None:
    """A ref does not tell what its candidate weighs. So if the answer is late, the source is asked how large it is."""
    call = ctx.rpc.call(source, request, transfer_timeout_s(limits.MESSAGE_BYTES))
    if not (await asyncio.wait([call], timeout=transfer_timeout_s(PULL_BYTES) + ctx.health.slack_s))[0]:
        first = GetRecords(request.owner, request.refs[:WEIGHED_REFS])
        size_bytes = await ctx.rpc.call(source, WeighRecords(first), WEIGH_S, ctx.health.tries(3))
        if size_bytes is not None:
            await asyncio.wait([call], timeout=transfer_timeout_s(size_bytes))
    return None if call.cancel() else call.result()
