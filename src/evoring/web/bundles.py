"""Sends large weights to a plain HTTP client, one checked chunk at a time."""

import io
from typing import TYPE_CHECKING

from aiohttp import web

from evoring.model.errors import EvoringError, InvalidInput, Unsure
from evoring.model.record import Record
from evoring.system.bundles.format import CHUNK_BYTES, BundleDamaged, most_head_bytes, read_head
from evoring.system.bundles.unread import HAS_FILES
from evoring.web import limits
from evoring.web.answers import answer
from evoring.web.budget import Budget

if TYPE_CHECKING:
    from evoring.peer.api import PeerApi


async def send_weights(request: web.BaseRequest, api: "PeerApi", budget: Budget, record: Record) -> web.StreamResponse:
    """Streams a record's large weights.

    On a failure it hangs up, and the client can tell by the length that was announced.
    """

    async def part(offset: int, size: int) -> io.BytesIO:
        while not (content := await api.part_of(record, offset, size)):
            continue
        await budget.turn(len(content) * limits.BYTE_PRICE_S)
        return io.BytesIO(content)

    if (bundle := record.bundle) is None or bundle.is_folder:
        raise InvalidInput(f"{record.id.hex()} {HAS_FILES}")
    try:
        head = read_head(await part(0, most_head_bytes(bundle)), bundle)
    except BundleDamaged as error:
        raise Unsure(str(error)) from None
    response = web.StreamResponse(headers=answer(b"", "application/octet-stream").headers)
    response.content_length = bundle.size
    await response.prepare(request)
    try:
        for index, offset in enumerate(head.offsets if request.method == "GET" else ()):
            await response.write(head.chunk(await part(offset, CHUNK_BYTES), index))
        await response.write_eof()
    except EvoringError:
        if request.transport:
            request.transport.close()
    return response
