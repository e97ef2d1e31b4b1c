"""Finds a candidate and its ancestors in the history, which has no index. So the search is bounded, newest first."""

import asyncio
import time
from contextlib import suppress
from typing import TYPE_CHECKING

import msgspec

from evoring.model import segments
from evoring.model.errors import Unsure
from evoring.model.history import SEGMENT, order_of
from evoring.model.rows import Block, Evaluation
from evoring.web import limits
from evoring.web.budget import Budget
from evoring.web.history import largest_copies

if TYPE_CHECKING:
    from evoring.peer.api import PeerApi

PARENTS = 3  # of each child
PEERS = 64
MOST_BYTES = 24_000_000
SEARCH_S = 15.0


class Ancestors(msgspec.Struct):
    rows: list[Evaluation] = []
    is_complete: bool = False  # whatever is not here is nowhere in the history of the live members


class Search:
    def __init__(self, api: "PeerApi", budget: Budget, id: bytes, generations: int) -> None:
        self._api, self._budget = api, budget
        self._found = Ancestors()
        self._wanted = {id: generations}  # with how many generations of first parents are to follow
        self._seen = {id}

    async def run(self, before: float) -> Ancestors:
        """`before` is a Unix time after which it cannot have been evaluated."""
        with suppress(TimeoutError):
            async with asyncio.timeout(SEARCH_S):
                await self._search(before)
        return self._found

    async def _search(self, before: float) -> None:
        status = await self._api.status(read_best=False, of_a_member=True)
        up = sorted(set(status.members) - set(status.down))
        copies, unread = await largest_copies(self._api, up[:: 1 + len(up) // (PEERS + 1)])
        names = [name for name in copies if name.endswith(SEGMENT)]
        names.sort(key=lambda name: (order_of(name)[0] <= 1000 * before, order_of(name)))
        frames: list[tuple[segments.Frame, set[tuple[bytes, int]]]] = []  # each with what was looked for in it
        while self._wanted:
            if due := [each for each in frames if self._wanted.items() - each[1]]:
                for frame, looked_for in due:
                    looked_for.update(self._wanted.items())
                    await self._look_in(frame)
            elif names and sum(len(frame.whole) for frame, _ in frames) < MOST_BYTES:
                name = names.pop()
                try:
                    content = (await self._api.history(copies[name][1], name)).get(name, b"")
                except Unsure:
                    content, unread = b"", unread + 1
                await self._budget.turn(len(content) * limits.BYTE_PRICE_S)
                frames += ((frame, set()) for frame in reversed(segments.frames_in(content)))
            else:
                break
        self._found.is_complete = not self._wanted or not (names or unread or len(up) > PEERS)

    async def _look_in(self, frame: segments.Frame) -> None:
        """Its rows are decoded only if it names a wanted id."""
        began, wanted = time.thread_time(), self._wanted
        encoded = frame.encoded() if wanted else b""
        for row in reversed(Block.decode(encoded).rows()) if any(id in encoded for id in wanted) else ():
            if (id := bytes.fromhex(row.id)) in wanted and row.outcome == "ok" and row.purpose != "check":
                generations = wanted.pop(id)
                self._found.rows.append(msgspec.structs.replace(row, structure_json=row.structure_json.copy()))
                for at, parent in enumerate(map(bytes.fromhex, row.parents[:PARENTS]) if generations else ()):
                    if not at or parent not in self._seen:  # a first parent may have been found as a second one
                        wanted[parent] = 0 if at else generations - 1
                        self._seen.add(parent)
        await self._budget.turn(time.thread_time() - began)
        await asyncio.sleep(0)
