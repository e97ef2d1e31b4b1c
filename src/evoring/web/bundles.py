"""Sends large weights or files to a plain HTTP client, one checked chunk at a time."""

import io
import os
import tarfile
from collections.abc import AsyncIterator
from typing import TYPE_CHECKING

from aiohttp import web

from evoring.model.errors import EvoringError, InvalidInput, Unsure
from evoring.model.record import Record
from evoring.system.bundles.format import CHUNK_BYTES, BundleDamaged, Head, most_head_bytes, read_head
from evoring.system.bundles.listing import Entry, decode_list
from evoring.system.bundles.unread import HAS_FILES
from evoring.web import limits
from evoring.web.answers import answer
from evoring.web.budget import Budget

if TYPE_CHECKING:
    from evoring.peer.api import PeerApi

_END = bytes(2 * tarfile.BLOCKSIZE)


async def send_weights(request: web.BaseRequest, api: "PeerApi", budget: Budget, record: Record) -> web.StreamResponse:
    if (bundle := record.bundle) is None or bundle.is_folder:
        raise InvalidInput(f"{record.id.hex()} {HAS_FILES}")
    _, chunks = await _open(api, budget, record)
    return await _send(request, "application/octet-stream", bundle.size, chunks)


async def send_files(request: web.BaseRequest, api: "PeerApi", budget: Budget, record: Record) -> web.StreamResponse:
    """As a tar archive."""
    (head, chunks), unsent = await _open(api, budget, record), bytearray()
    while len(unsent) < head.list_bytes:
        unsent += await anext(chunks)
    entries = decode_list(bytes(unsent[: head.list_bytes]), head.bundle.size)
    del unsent[: head.list_bytes]

    async def parts() -> AsyncIterator[bytes]:
        for entry in entries:
            yield _header(entry)
            left = entry.size or 0
            while left:
                unsent.extend(b"" if unsent else await anext(chunks))
                yield (part := bytes(unsent[:left]))
                del unsent[:left]
                left -= len(part)
            yield _padding(entry)
        yield _END

    size = head.bundle.size + sum(len(_header(each)) + len(_padding(each)) for each in entries) + len(_END)
    return await _send(request, "application/x-tar", size, parts())


def _header(entry: Entry) -> bytes:
    info = tarfile.TarInfo(os.fsdecode(entry.path))
    info.size, info.type = entry.size or 0, tarfile.DIRTYPE if entry.size is None else tarfile.REGTYPE
    info.mode = 0o755 if entry.size is None or entry.is_executable else 0o644
    return info.tobuf(tarfile.GNU_FORMAT)


def _padding(entry: Entry) -> bytes:
    return bytes(-(entry.size or 0) % tarfile.BLOCKSIZE)


async def _open(api: "PeerApi", budget: Budget, record: Record) -> tuple[Head, AsyncIterator[bytes]]:
    async def part(offset: int, size: int) -> io.BytesIO:
        while not (content := await api.part_of(record, offset, size)):
            continue
        await budget.turn(len(content) * limits.BYTE_PRICE_S)
        return io.BytesIO(content)

    assert record.bundle
    try:
        head = read_head(await part(0, most_head_bytes(record.bundle)), record.bundle)
    except BundleDamaged as error:
        raise Unsure(str(error)) from None
    return head, (head.chunk(await part(offset, CHUNK_BYTES), index) for index, offset in enumerate(head.offsets))


async def _send(request: web.BaseRequest, kind: str, size: int, parts: AsyncIterator[bytes]) -> web.StreamResponse:
    """On a failure it hangs up, and the client can tell by the length that was announced."""
    response = web.StreamResponse(headers=answer(b"", kind).headers)
    response.content_length = size
    await response.prepare(request)
    try:
        if request.method == "GET":
            async for part in parts:
                await response.write(part)
        await response.write_eof()
    except EvoringError:
        if request.transport:
            request.transport.close()
    return response
