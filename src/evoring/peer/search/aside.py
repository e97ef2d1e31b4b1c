"""The results that have left their islands or the outbox because their bundles could not be had. It is saved state.

Nobody can be sure that a bundle will never be back. So they stay named, which keeps the collector from their files.
"""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from evoring.model.record import Record
from evoring.peer.island_replication.manifest import SetAside
from evoring.peer.search.merit import merit_of
from evoring.peer.storage.leaders import Label


@dataclass
class Absentee:
    record: Record
    island: int | None = None
    is_unsent: bool = False  # it was in the outbox
    is_best: bool = False  # it led a lineage
    is_gone: bool = False  # its bundle is not just away, as far as anybody can tell, so no list or backup owes it


class Aside:
    def __init__(self) -> None:
        self._by_ref: dict[bytes, Absentee] = {}

    def __iter__(self) -> Iterator[Absentee]:
        return iter(list(self._by_ref.values()))

    def __contains__(self, ref: bytes) -> bool:
        return ref in self._by_ref

    def add(self, record: Record) -> Absentee:
        return self._by_ref.setdefault(record.ref, Absentee(record))

    def remove(self, record: Record) -> None:
        del self._by_ref[record.ref]

    def trim(self, room: int, sign: float) -> None:
        """Keeps the best of those that may only be away, and then of the others."""
        for each in sorted(self, key=lambda each: (each.is_gone, -merit_of(each.record, sign)))[room:]:
            self.remove(each.record)

    def saved(self, lost_elites: list[Label]) -> SetAside:
        found = self._by_ref.items()
        return SetAside(
            [(each.island, ref) for ref, each in found if each.island is not None],
            lost_elites,
            [ref for ref, each in found if each.is_unsent],
            [ref for ref, each in found if each.is_best],
            [ref for ref, each in found if each.is_gone],
        )

    def merge(self, saved: SetAside, records: Mapping[bytes, Record]) -> None:
        islands = {ref: island for island, ref in saved.waiting}
        unsent, bests, gone = set(saved.unsent), set(saved.bests), set(saved.gone)
        for ref in filter(records.__contains__, [*islands, *saved.unsent]):
            each = self.add(records[ref])
            each.island = islands.get(ref, each.island)
            each.is_unsent |= ref in unsent
            each.is_best |= ref in bests
            each.is_gone |= ref in gone
