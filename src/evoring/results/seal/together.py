"""Two sources of one run read as one, such as a machine's disks and a backup of the whole ring from before."""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from evoring.model.history import Store, catalogue
from evoring.model.record import Record
from evoring.results.seal.seal import Sealed


class Together:
    def __init__(self, latest: Sealed, other: Sealed) -> None:
        """The latest says what the run has, and what may be missing. The other only adds entries, rows and counts."""
        self._sources, self.folders = (latest, other), [*latest.folders, *other.folders]
        progress = max(latest.seal.progress, other.seal.progress, key=lambda each: each.totals.evaluations)
        seal = latest.seal.with_entries_of([other.seal])
        self.seal = replace(seal, progress=progress, history=catalogue(self.history()).sizes)

    @property
    def notes(self) -> list[str]:
        return self._sources[0].notes

    @property
    def errors(self) -> list[str]:
        return [error for source in self._sources for error in source.errors]

    def records(self, refs: Iterable[bytes]) -> Iterator[Record]:
        wanted = set(refs)
        for source in self._sources:
            for record in source.records(sorted(wanted)):
                wanted.remove(record.ref)
                yield record

    def history(self) -> list[Store]:
        return [store for source in self._sources for store in source.history()]
