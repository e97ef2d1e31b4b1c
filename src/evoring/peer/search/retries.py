"""The structures that failed, and are to be tried again before the search space counts as run out. It is saved state.

They may be a megabyte, and change with every failure. So they are packed into records, which are stored and copied as
candidates are. Only the latest grows, so a commit and a delta carry little.
"""

import hashlib
from collections.abc import Collection, Iterable, Iterator

import msgspec

from evoring.model.candidate import ID_BYTES, Result
from evoring.model.record import Record, seal
from evoring.peer.island_replication.manifest import Waiting

PACK_BYTES = 32_000
KEPT_BYTES = 1_000_000
OVERHEAD_BYTES = 100  # of one structure

UNCOUNTED = -1  # in place of the number of retries, for a structure none of whose tries has had an outcome

Retry = tuple[Waiting, int]  # with the number of retries so far


class _Pack:
    def __init__(self) -> None:
        self.retries: dict[bytes, Retry] = {}
        self.size_bytes = 0
        self.paid: set[bytes] = set()
        self.record: Record | None = None  # until it changes


class Retries:
    def __init__(self) -> None:
        self._packs: list[_Pack] = []  # oldest first

    def __bool__(self) -> bool:
        return bool(self._packs)

    def __iter__(self) -> Iterator[Retry]:
        return (retry for pack in self._packs for retry in pack.retries.values())

    @property
    def paid(self) -> set[bytes]:
        """Those that have been paid for, and have had no outcome. They are never dropped for room."""
        return {id for pack in self._packs for id in pack.paid}

    def add(self, waiting: Waiting, retries: int) -> None:
        """Its parents are not kept. Of two accounts of one structure, that with more retries holds."""
        retries = retries if (before := self.pop(waiting.id)) is None else max(retries, before)
        if not self._packs or self._packs[-1].size_bytes >= PACK_BYTES:
            self._packs.append(_Pack())
        pack = self._packs[-1]
        receipt = waiting.receipt if retries == UNCOUNTED else None  # or else the history has it
        pack.retries[waiting.id] = (
            Waiting(0, waiting.id, waiting.structure, (), waiting.island, receipt=receipt),
            retries,
        )
        pack.size_bytes, pack.record = pack.size_bytes + len(waiting.structure) + OVERHEAD_BYTES, None
        if receipt:
            pack.paid.add(waiting.id)
        unpaid = [each for each in self._packs if not each.paid]
        while sum(each.size_bytes for each in unpaid[1:]) >= KEPT_BYTES:
            self._packs.remove(unpaid.pop(0))

    def among(self, ids: Collection[bytes]) -> set[bytes]:
        return {id for pack in self._packs for id in pack.retries.keys() & ids}

    def retries_of(self, id: bytes) -> int | None:
        return next((pack.retries[id][1] for pack in self._packs if id in pack.retries), None)

    def pop(self, id: bytes) -> int | None:
        """Its retries so far, if it is here."""
        for pack in self._packs:
            if retry := pack.retries.pop(id, None):
                pack.paid.discard(id)
                pack.size_bytes, pack.record = pack.size_bytes - len(retry[0].structure) - OVERHEAD_BYTES, None
                if not pack.retries:
                    self._packs.remove(pack)
                return retry[1]
        return None

    def records(self) -> dict[bytes, Record]:
        """By ref."""
        for pack in self._packs:
            if pack.record is None:
                content = msgspec.msgpack.encode(list(pack.retries.values()))
                pack.record = seal(
                    hashlib.blake2b(content, digest_size=ID_BYTES).digest(), b"", (), Result(0.0, content)
                )
        return {pack.record.ref: pack.record for pack in self._packs if pack.record}

    def merge(self, records: Iterable[Record]) -> None:
        for record in records:
            for retry in msgspec.msgpack.decode(record.open().weights, type=list[Retry]):
                self.add(*retry)
