"""Turns an edition's members into a client's answer, with the structures that their holders give in time."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator

import msgspec

from evoring.model import elites, views
from evoring.model.candidate import Metrics
from evoring.model.errors import Unsure
from evoring.peer.archive.editions import Editions
from evoring.peer.archive.lookup import BATCH_ENTRIES, Lookup
from evoring.peer.archive.store import Label
from evoring.peer.context import Context
from evoring.peer.waiting import in_slices, now

DESCRIBE_S = 2.0
DESCRIBED_AT_MOST = 10_000  # a client reads more from the archive's pages
DESCRIBED_BYTES = 8_000_000
READERS = 4

_Result = tuple[bytes, tuple[float, bytes]]  # an id alone may name another result by the time that it is read
_Descriptions = dict[_Result, tuple[bytes, Metrics, int]]  # each one's structure, its metrics, and the size of both


class EliteLists:
    def __init__(self, ctx: Context, editions: Editions, lookup: Lookup) -> None:
        self._ctx = ctx
        self._editions = editions
        self._lookup = lookup
        self._described: dict[elites.Kind, _Descriptions] = {}  # for the last answer

    async def read(self, kind: elites.Kind, partial: bool) -> views.Elites:
        """Raises Unsure or InvalidInput."""
        resolution = elites.resolution(self._ctx.run.problem, kind)
        members, shown = await self._editions.read(partial)
        labels = members.front if kind == "front" else members.niches
        described = await self._describe(kind, labels[:DESCRIBED_AT_MOST])

        def view(label: Label) -> views.Elite:
            structure, metrics, _ = described.get(_result(label), (None, msgspec.UNSET, 0))
            traits, fitness = elites.unpack(label.traits), label.score * self._ctx.sign + 0.0
            fields = traits.objectives, traits.niche, msgspec.json.decode(structure) if structure else msgspec.UNSET
            return views.Elite(label.id.hex(), fitness, label.is_archived, *fields, metrics)

        listed = [view(label) async for some in in_slices(labels) for label in some]
        coarse = elites.too_coarse(self._ctx.run.problem, [each.objectives for each in listed]) if resolution else ()
        return views.Elites(listed, shown.unreachable, shown.is_complete in (True, kind), resolution, coarse)

    async def _describe(self, kind: elites.Kind, labels: list[Label]) -> _Descriptions:
        before, ends = self._described.get(kind, {}), now() + DESCRIBE_S
        described = self._described[kind] = {each: before[each] for each in map(_result, labels) if each in before}
        room_bytes = DESCRIBED_BYTES - sum(size_bytes for *_, size_bytes in described.values())
        lacking = sorted((label for label in labels if _result(label) not in described), key=lambda label: label.id)

        async def read_as(batch: list[Label], name: Callable[[Label], Label]) -> list[Label]:
            """Gives those whose names now stand for other results."""
            nonlocal room_bytes
            outdone = []
            with contextlib.suppress(Unsure):
                while batch and room_bytes > 0 and now() < ends:
                    for summary in await self._lookup.summaries(list(map(name, batch))):
                        label = batch.pop(0)
                        if summary and summary.precedence(self._ctx.sign) == name(label).precedence:
                            described[_result(label)] = summary.structure, summary.metrics, summary.size_bytes
                            room_bytes -= summary.size_bytes
                        elif summary:
                            outdone.append(label)
            return outdone

        async def read(batches: Iterator[list[Label]]) -> None:
            for batch in batches:
                await read_as(await read_as(batch, lambda label: label), Label.as_repeat)

        if lacking:
            batches = (lacking[start : start + BATCH_ENTRIES] for start in range(0, len(lacking), BATCH_ENTRIES))
            await asyncio.wait([self._ctx.spawn(read(batches)) for _ in range(READERS)], timeout=DESCRIBE_S)
        return described


def _result(label: Label) -> _Result:
    return label.id, label.precedence
