"""The entries on this peer's disk, with an index in memory. The index shows only what is synced.

A leader that the floor has passed, and that the index has no use for as an elite, is *displaced*. What displaces it has
therefore had all its copies. It belongs to no segment any more, so nobody lists or repairs it, but it can still be
read until its room is needed.

An entry is here only with its bundle. One whose bundle is lost counts as damaged, until that is back. One whose
bundle only cannot be read stays listed, but confirms nothing. Either row names its bundle for as long as it is there.
If another result then takes the row, the first is set *aside*, and takes it back once its bundle can be read.
"""

import asyncio
import bisect
import contextlib
import functools
import math
import sqlite3
import struct
import zlib
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence

from evoring.model import elites
from evoring.model.record import Bundle, Record
from evoring.peer.archive.budget import charge
from evoring.peer.archive.keyset import key_of
from evoring.peer.consensus.register import Register
from evoring.peer.consensus.run_state import Floor
from evoring.peer.context import Context
from evoring.peer.membership.config import Span
from evoring.peer.replication.bundles import Got
from evoring.peer.replication.priority import Priority
from evoring.peer.replication.stock import likely_sources
from evoring.peer.storage import archive, schema
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.leaders import Label as Label
from evoring.peer.storage.leaders import Rank as Rank
from evoring.peer.storage.store import Unreadable, until_readable
from evoring.peer.waiting import AutoResetEvent, in_slices, now

BUCKETS = 16
LEAVES = 256  # an id's last byte is its leaf
INSERTED_SINGLY = 64
SETTLE_S = 1.0
REVIEW_S = 0.5
SCRUB_AFTER_S = 3.0  # the restart comes first
SCRUB_BATCH = 32
SCRUB_PAUSE_S = 0.1
SCRUB_EVERY_S = 6 * 3600.0


def label_of(record: Record, sign: float, retention: Retention = Retention.LEADER) -> Label:
    size_bytes = charge(record.size)
    return Label(record.fitness * sign + 0.0, record.id, size_bytes, retention, elites.pack(record.traits))


def bucket_of(id: bytes) -> int:
    return id[-1] % BUCKETS


class Segment:
    """The entries of one segment of the key space, which all belong on the same peers."""

    def __init__(self) -> None:
        self.entries: dict[bytes, Label] = {}
        self.unarchived: dict[bytes, Label] = {}
        self.digests = [0] * BUCKETS
        self.pinned_bytes = 0

    @property
    def archived(self) -> int:
        return len(self.entries) - len(self.unarchived)

    def add(self, label: Label) -> None:
        self.entries[label.id] = label
        if label.retention < Retention.ARCHIVED:
            self.unarchived[label.id] = label
        self._count(label, +1)

    def remove(self, label: Label) -> None:
        del self.entries[label.id]
        self.unarchived.pop(label.id, None)
        self._count(label, -1)

    def _count(self, label: Label, change: int) -> None:
        odd = int.from_bytes(struct.pack("<IBd", zlib.crc32(label.traits), label.retention, label.score)) * 2 + 1
        self._toggle(label, int.from_bytes(label.id[7:15]) * odd % (2**61 - 1))
        self.pinned_bytes += change * label.size_bytes * (label.retention > Retention.LEADER)

    def _toggle(self, label: Label, digest: int) -> None:
        self.digests[bucket_of(label.id)] ^= digest


class HeldSegment(Segment):
    """A segment on this disk. Its buckets are divided into leaves, so that repair lists little beyond what differs."""

    def __init__(self, checksums: Mapping[bytes, int]) -> None:
        super().__init__()
        self._checksums = checksums
        self.leaves: dict[int, dict[bytes, Label]] = {}
        self.leaf_digests: dict[int, int] = {}
        self._best: Label | None = None  # None until it is asked for

    @property
    def best(self) -> Label:
        self._best = self._best or max(self.entries.values())
        return self._best

    def _toggle(self, label: Label, digest: int) -> None:
        number, digest = label.id[-1], digest * (self._checksums[label.id] + 1) % (2**61 - 1)
        self.digests[number % BUCKETS] ^= digest
        self.leaf_digests[number] = self.leaf_digests.get(number, 0) ^ digest
        leaf = self.leaves.setdefault(number, {})
        if leaf.pop(label.id, None) is None:
            leaf[label.id] = label
            self._best = self._best and max(self._best, label)
        elif label == self._best:
            self._best = None
        if not leaf:
            del self.leaves[number], self.leaf_digests[number]


class ArchiveStore:
    def __init__(self, ctx: Context, register: Register) -> None:
        self.segments: dict[Span, HeldSegment] = {}
        self.size_bytes = 0  # with the displaced, and those being written
        self.arriving: Counter[bytes] = Counter()  # being written, so neither asked for again nor dropped
        self.damaged: list[Label] = []  # for `Lookup` to fetch again
        self.found_damage = AutoResetEvent()
        self.listeners: list[Callable[[bytes], None]] = []  # told the id of each entry that comes, changes or goes
        self.bundles: dict[bytes, Bundle] = {}  # by id, of every row on the disk
        self.unreadable: set[bytes] = set()  # the entries whose bundles are, as far as it has been noticed
        self._lost: dict[bytes, Label] = {}  # the rows whose bundles are
        self.checksums: dict[bytes, int] = {}  # by id, of every row
        self.aside: dict[bytes, archive.Aside] = {}  # by ref
        self._misses_bundles = asyncio.Event()
        self._ctx = ctx
        self._register = register
        self._labels: dict[bytes, Label] = {}
        self._originals: dict[int, bytes] = {}  # by key, which a repeat shares: the ids of entries that may get one
        self._ranking: list[Label] = []
        self._unranked: list[Label] = []
        self._displaced: dict[bytes, Label] = {}  # the longest displaced first
        self._arrived: dict[bytes, float] = {}  # when, for the latest
        self._floor = Floor().rank
        self._config = ctx.config
        register.listeners += [self._follow_the_config, self._follow_the_floor]

    @property
    def ranking(self) -> list[Label]:
        """The entries of all segments, worst first. Inserting each as it comes would make a large repair quadratic."""
        if len(self._unranked) > max(INSERTED_SINGLY, len(self._ranking) // INSERTED_SINGLY):
            self._ranking += self._unranked
            self._ranking.sort()
        else:
            for label in self._unranked:
                bisect.insort(self._ranking, label)
        self._unranked.clear()
        return self._ranking

    def label(self, id: bytes) -> Label | None:
        return self._labels.get(id)

    def listed(self, id: bytes) -> Label | None:
        """Unless it is displaced."""
        return None if id in self._displaced else self._labels.get(id)

    def has_weights(self, id: bytes) -> bool:
        return id not in self.bundles or self._ctx.bundles.has(self.bundles[id].name)

    def count_weightless(self) -> int:
        """The rows that no segment lists for lack of their bundles, and that a drain therefore passes over."""
        return len(self._lost) + len(self.aside)

    def pinned_without_weights(self) -> set[Label]:
        aside = (label_of(record, self._ctx.sign, retention) for record, retention in self.aside.values())
        return {label for label in (*self._lost.values(), *aside) if label.retention > Retention.LEADER}

    def score(self, id: bytes) -> float | None:
        label = self._labels.get(id)
        return label.score if label else None

    def segment_of(self, id: bytes) -> Segment:
        return self.segments.get(self._config.span_of(id)) or Segment()

    def pinned_bytes_with(self, id: bytes) -> int:
        """Of its segment and this peer's usual ones, all of which may come to have their last copy here."""
        spans = {self._config.span_of(id), *self._ctx.members.spans_held(self._register.copies)}
        return sum(self.segments[span].pinned_bytes for span in spans & self.segments.keys())

    def first_that_fit(self, ids: Sequence[bytes], room_bytes: int) -> list[bytes]:
        """At least one, if any is here."""
        chosen = []
        for id in ids:
            if room_bytes > 0 and (label := self._labels.get(id)):
                chosen.append(id)
                room_bytes -= label.size_bytes
        return chosen

    def lacks(self, label: Label) -> bool:
        """Whether its id names neither this result here, nor one that outdoes it."""
        held = self._labels.get(label.id)
        return held is None or label.outdoes(held) or not self.has_weights(label.id)

    def is_displaced(self, label: Label) -> bool:
        if label.retention > Retention.LEADER or label.leads(self._floor, self._ctx.elites):
            return False
        return not self._lacks_as_a_repeat(label)

    def wants(self, label: Label, checksum: int) -> bool:
        """Whether to fetch an entry of another peer."""
        if label.is_a_repeat_beside(self._labels.get(label.id)):
            return self.wants(label.as_repeat(), 0)
        return self._would_take_the_row(label, checksum) and not self.is_displaced(label)

    def _would_take_the_row(self, label: Label, checksum: int) -> bool:
        held = self._labels.get(label.id)
        return held is None or (label.precedence, checksum) > (held.precedence, self.checksums[label.id])

    def follow_the_elites(self, outdone: Sequence[Label]) -> None:
        """Given entries that are no leaders any more."""
        displaced = [each for each in outdone if each.retention == Retention.LEADER and each.id not in self._displaced]
        for label in displaced:
            self._add(label)
        if displaced:
            self._make_room()

    def follow_the_name(self, id: bytes) -> bool:
        """Given either id of a result. If the index lists it as a repeat, it is stored under that id too.

        The result that outdid it may never come here, so nothing else would do that. False until it is done.
        """
        original = self._labels.get(self._originals.get(key_of(id), b"")) if self._originals else None
        if not (original and self._lacks_as_a_repeat(original)):
            return True
        if original.id not in self.arriving:
            self._ctx.spawn(self._repeat(original.id))
        return False

    async def _repeat(self, id: bytes) -> None:
        with self.expecting([id]), contextlib.suppress(Unreadable):
            for record in await self.get([id]):
                if self._lacks_as_a_repeat(label_of(record, self._ctx.sign)):
                    await self.put([repeat := elites.repeat_of(record, self._ctx.sign)], {repeat.id: Retention.LEADER})
        if (label := self._labels.get(id)) and self.is_displaced(label):
            self.follow_the_elites([label])

    def _lacks_as_a_repeat(self, label: Label) -> bool:
        if not label.traits or label.is_repeat:
            return False
        return (id := label.as_repeat().id) in self._ctx.elites and id not in self._labels

    def top(self, count: int) -> list[Label]:
        return self.ranking[: -count - 1 : -1]

    def settled_from(self, least: Rank) -> list[Label]:
        return self.settled(self.ranking[bisect.bisect_left(self.ranking, least) :])

    def settled(self, labels: list[Label]) -> list[Label]:
        """Leaves out leaders that are so new that their other copies may be on the way."""
        self._arrived = {id: time for id, time in self._arrived.items() if time > now() - SETTLE_S}
        return [label for label in labels if label.id not in self._arrived or label.is_archived]

    @contextlib.contextmanager
    def expecting(self, ids: Sequence[bytes]) -> Iterator[None]:
        self.arriving.update(ids)
        try:
            yield
        finally:
            for id in ids:
                if count := self.arriving.pop(id) - 1:
                    self.arriving[id] = count

    async def load(self) -> None:
        labels, bundles = await self._ctx.store.read(lambda c: (archive.labels(c), archive.bundles(c))) or ([], {})
        for id, *_, checksum in labels:
            self.checksums.setdefault(id, checksum)
        self.aside.update((each[0].ref, each) for each in await self._ctx.store.read(archive.aside) or ())
        torn = []
        for record, retention in await self._ctx.store.read(archive.incoming) or ():
            if record.bundle and self._ctx.bundles.may_have(record.bundle.name):
                self.aside.setdefault(record.ref, (record, retention))
            else:
                torn.append(record)
        self.forget_incoming(torn)
        if self.aside:
            self._misses_bundles.set()
        async for some in in_slices(sorted(map(self._from_disk, labels))):
            for label in some:
                self._add(label)
        self.bundles.update(bundles)
        self._review(list(bundles))
        self._ctx.bundles.port.attach(lambda _: self._misses_bundles.set())
        self._ctx.spawn(self._keep_reviewing())

    def note_incoming(self, records: Sequence[Record], retentions: Mapping[bytes, Retention]) -> None:
        """A row must wait for its bundle's sync. This commit runs beside that, and a start makes rows of it (P1)."""
        results = [(record, retentions[record.id]) for record in records]
        self._ctx.spawn(self._ctx.store.write(lambda connection: archive.put_incoming(connection, results)))

    def forget_incoming(self, records: Sequence[Record]) -> None:
        if records:
            work = functools.partial(archive.delete_incoming, records=records)
            self._ctx.spawn(self._ctx.store.write(work, REVIEW_S))

    async def obtain(self, record: Record, retention: Retention, sender: int | None = None) -> Got:
        """Its bundle, unless this result is not needed. The caller is to hold that."""
        ctx, label = self._ctx, label_of(record, self._ctx.sign, retention)
        checksum = record.checksum
        if label.is_a_repeat_beside(self._labels.get(label.id)):
            label, checksum = label.as_repeat(), elites.repeat_of(record, ctx.sign).checksum

        def is_wanted() -> bool:
            return not self.is_displaced(label) and (ctx.is_applicant or ctx.members.stays(ctx.me))

        held = self._labels.get(label.id)
        if not (bundle := record.bundle) or (
            self.has_weights(label.id) and not self._would_take_the_row(label, checksum)
        ):
            return Got.HERE
        if held and held.outdoes(label):  # which cannot be read just now, and must not give way for that
            return Got.NO_ROOM
        sources = ([] if sender is None else [sender]) + likely_sources(ctx, record)
        priority = Priority.ENTRIES if retention > Retention.LEADER else Priority.LEADERS
        if (got := await ctx.bundles.obtain(bundle, sources, priority, is_wanted)) == Got.NO_ROOM:
            self._make_room(bundle.size)
        return got

    async def put(
        self,
        records: Sequence[Record],
        retentions: Mapping[bytes, Retention],
        commit_delay_s: float = 0.0,
        sender: int | None = None,
    ) -> bool:
        """Whether each, or a better evaluation of it, is now synced here. The caller has checked them."""
        ids, bundles, aside = [record.id for record in records], dict[bytes, Bundle](), list[archive.Aside]()
        bundled = [record for record in records if record.bundle or record.id in self.bundles]

        def work(connection: sqlite3.Connection) -> list[archive.LabelRow]:
            aside.extend(archive.set_aside(connection, lost))
            stored = archive.put_all(connection, records, self._ctx.sign, retentions)
            if bundled or self._ctx.bundles.in_use.is_set():  # an earlier write may have just stored one
                bundles.update(archive.bundles(connection, [id for id, *_ in stored]))
            return stored

        with self.expecting(ids), self._ctx.bundles.holding(record.bundle for record in bundled):
            for record in bundled:
                if record.id in self._lost and self.bundles[record.id] != record.bundle:  # it may have just come back
                    await self._ctx.bundles.verify(self.bundles[record.id])
                    self._review([record.id])
                if await self.obtain(record, retentions[record.id], sender) != Got.HERE:
                    return False
            lost = {record.id: self.bundles[record.id] for record in bundled if self._mends(record)}
            size_bytes = sum(charge(record.size) for record in records)
            evicted = self._to_evict(size_bytes)
            self.size_bytes += size_bytes
            stored = await self._write(evicted, work, commit_delay_s)
            self.size_bytes -= size_bytes
            for row in stored or ():
                if self.lacks(label := self._from_disk(row)):
                    self._arrived[label.id] = now()
                self._add(label, checksum=row[-1])
                self.bundles.pop(label.id, None)
                self._lost.pop(label.id, None)
            if stored:
                self.bundles.update(bundles)
                self.aside.update((each[0].ref, each) for each in aside)
                if aside:
                    self._misses_bundles.set()
                self._review(list(bundles))
        self._make_room()
        return stored is not None and all(self.has_weights(id) for id, *_ in stored)

    def _mends(self, record: Record) -> bool:
        """Whether it is to take a row that it may not outdo, since that row's weights are not to be had."""
        if self.has_weights(record.id) or not self._ctx.bundles.has_all(filter(None, [record.bundle])):
            return False
        held = self._labels.get(record.id)
        return held is None or held.precedence == label_of(record, self._ctx.sign).precedence

    async def promote(self, ids: Sequence[bytes], retention: Retention, commit_delay_s: float = 0.0) -> list[bytes]:
        """Those that are now synced here with at least this retention."""
        if lower := [id for id in ids if id in self._labels and self._labels[id].retention < retention]:
            meant = {id: self.checksums[id] for id in lower if retention == Retention.ARCHIVED}
            work = functools.partial(archive.promote, ids=lower, retention=retention, checksums=meant)
            with self.expecting(lower):  # a better result may take the row meanwhile
                promoted = await self._ctx.store.write(work, commit_delay_s)
                for label in filter(None, map(self._labels.get, promoted or ())):
                    if label.retention < retention and meant.get(label.id) in (None, self.checksums[label.id]):
                        self._raise(label, label._replace(retention=retention))
        return [id for id in ids if id in self._labels and self._labels[id].retention >= retention]

    async def promote_like(self, labels: Sequence[Label]) -> list[bytes]:
        """Promotes entries as far as these labels vouch for. Gives those that are pinned, and now synced so."""
        due = [(each.id, each.retention_for(held)) for each in labels if (held := self._labels.get(each.id))]
        promoted = []
        for retention in (Retention.ARCHIVED, Retention.PINNED):
            promoted += await self.promote([id for id, each in due if each == retention], retention)
        return promoted

    async def follow_retentions(self, labels: Sequence[Label]) -> bool:
        """Promotes entries as far as another holder has. False if any is not here, or could not be."""
        pinned = [label for label in labels if label.retention > Retention.LEADER]
        return len(await self.promote_like(pinned)) == len(pinned)

    async def get(self, ids: Sequence[bytes], room_bytes: float = math.inf) -> list[Record]:
        """Those that are here and intact, until they fill the room. A damaged one is forgotten, and fetched again."""
        held = [self._labels[id] for id in ids if id in self._labels]

        def work(connection: sqlite3.Connection) -> list[Record | None]:
            return archive.get_all(connection, [label.id for label in held], room_bytes)

        records = await self._ctx.store.read(work) if held else []
        for label, record in zip(held, records or (), strict=False):
            if record is None and self._labels.get(label.id) is label:
                self._forget(label)
                self.bundles.pop(label.id, None)
                self._note_damage(label)
        return [record for record in records or () if record]

    async def read_back(self, ids: Sequence[bytes]) -> bool:
        """Reads them with their bundles. Those that prove damaged are gone afterwards. False if it cannot tell."""
        records = await self.get(ids)
        unread = [each.id for each in records if each.bundle and not await self._ctx.bundles.verify(each.bundle)]
        self._review(unread)
        return not any(id in self._labels for id in unread)

    async def drop(self, labels: Sequence[Label]) -> None:
        """Only those that have not changed since."""
        unchanged = [label for label in labels if self._labels.get(label.id) == label]
        await self._write([label for label in unchanged if label.id not in self.arriving], lambda connection: [])

    async def scrub(self) -> None:
        """Read everything, best first, so that damage is found while other copies exist."""
        await asyncio.sleep(SCRUB_AFTER_S)
        while True:
            ids = [label.id for label in reversed(self.ranking)]
            for start in range(0, len(ids), SCRUB_BATCH):
                await until_readable(functools.partial(self.get, ids[start : start + SCRUB_BATCH]))
                await asyncio.sleep(SCRUB_PAUSE_S)
            await until_readable(lambda: self._ctx.store.read(schema.verify))
            await asyncio.sleep(SCRUB_EVERY_S)

    async def _write(
        self,
        dropped: list[Label],
        work: Callable[[sqlite3.Connection], list[archive.LabelRow]],
        commit_delay_s: float = 0.0,
    ) -> list[archive.LabelRow] | None:
        """Forgets before it deletes, so that nothing is confirmed on a copy that is about to go."""

        def delete_first(connection: sqlite3.Connection) -> list[archive.LabelRow]:
            archive.delete(connection, [label.id for label in dropped])
            return work(connection)

        for label in dropped:
            self._forget(label)
        stored = await self._ctx.store.write(delete_first, commit_delay_s)
        for label in (each for each in dropped if each.id not in self._labels):
            if stored is None:
                self._add(label)
                self._review([label.id])
            else:
                self.bundles.pop(label.id, None)
                self.checksums.pop(label.id, None)
        return stored

    def _review(self, ids: Sequence[bytes]) -> None:
        """Brings these entries into line with their bundles."""
        for id in ids:
            if self.has_weights(id):
                if label := self._lost.pop(id, None):
                    self._add(label)
            elif label := self._labels.get(id):
                if id not in self.unreadable:
                    self.unreadable.add(id)
                    self._note_damage(label)
                if not self._ctx.bundles.port.is_unsure(self.bundles[id].name):
                    self._forget(label)
                    self._lost[id] = label
                self._misses_bundles.set()

    async def _keep_reviewing(self) -> None:
        while await self._misses_bundles.wait():
            self._review(list(self.bundles))
            self.unreadable = {id for id in self.unreadable if id in self._labels and not self.has_weights(id)}
            if not (self._lost or self.unreadable or self.aside):
                self._misses_bundles.clear()
            for taking in [self._ctx.spawn(self._take_back(*each)) for each in self.aside.values()]:
                await taking
            await self._delete_lost(list(filter(self.is_displaced, self._lost.values())))
            await asyncio.sleep(REVIEW_S)

    async def _take_back(self, record: Record, retention: Retention) -> None:
        """A result stays aside until it has its row again, is outdone by one with its weights, or is displaced."""
        label = label_of(record, self._ctx.sign, retention)
        is_outdone = not self._would_take_the_row(label, record.checksum) and self.has_weights(record.id)
        is_over = is_outdone or (self.is_displaced(label) and record.id not in self.checksums)
        if not is_over and self._ctx.bundles.has_all(filter(None, [record.bundle])):
            is_over = await self.put([record], {record.id: retention})
        if is_over and await self._ctx.store.write(lambda connection: archive.delete_aside(connection, record)):
            self.aside.pop(record.ref, None)

    async def _delete_lost(self, labels: list[Label]) -> None:
        if labels := [self._lost.pop(label.id) for label in labels if label.id not in self.arriving]:
            for label in labels:
                self._add(label)
            await self.drop(labels)

    def _note_damage(self, label: Label) -> None:
        self.damaged.append(label)
        self.found_damage.set()

    def _to_evict(self, needed_bytes: int) -> list[Label]:
        """On a disk that is full, what is written has to take the pages of what is deleted."""
        over_bytes = self.size_bytes + needed_bytes - self._ctx.run.archive.disk_mb * 1e6
        if self._ctx.store.trouble:
            over_bytes = max(over_bytes, 2 * needed_bytes)
        evicted = []
        for label in self._displaced.values():
            if over_bytes <= 0:
                break
            if label.id not in self.arriving:
                evicted.append(label)
                over_bytes -= label.size_bytes
        return evicted

    def _follow_the_config(self) -> None:
        if self._config is not self._ctx.config:
            self._config = self._ctx.config
            for span in [span for span in self.segments if span not in self._config.spans]:
                for label in self.segments.pop(span).entries.values():
                    self._segment_for(label.id).add(label)
            self._make_room()

    def _segment_for(self, id: bytes) -> Segment:
        span = self._config.span_of(id)
        return self.segments.get(span) or self.segments.setdefault(span, HeldSegment(self.checksums))

    def _follow_the_floor(self) -> None:
        before, self._floor = self._floor, self._register.run_state.floor.rank
        start, end = (bisect.bisect_left(self.ranking, rank) for rank in (before, self._floor))
        kept = []
        for label in self.ranking[start:end]:  # all at once, since each removal would move the rest of the ranking
            if self.is_displaced(label):
                self._leave_the_segment(label)
                self._displaced[label.id] = label
                self._tell_listeners(label.id)
            else:
                kept.append(label)
        self._ranking[start:end] = kept
        for label in list(self._displaced.values()) if self._floor < before else ():  # it was a fork's
            self._add(label)
        if start < end:
            self._make_room()

    def _make_room(self, needed_bytes: int = 0) -> None:
        if evicted := self._to_evict(needed_bytes):
            self._ctx.spawn(self.drop(evicted))

    def _from_disk(self, stored: archive.LabelRow) -> Label:
        id, fitness, size_bytes, retention, traits, _ = stored
        return Label(fitness * self._ctx.sign + 0.0, id, charge(size_bytes), retention, traits)

    def _add(self, label: Label, checksum: int | None = None) -> None:
        """Without a checksum, it is the result that has had the row."""
        if before := self._labels.get(label.id):
            self._forget(before)
        self.checksums[label.id] = self.checksums.get(label.id, 0) if checksum is None else checksum
        self._labels[label.id] = label
        if label.traits and not label.is_repeat:
            self._originals[key_of(label.id)] = label.id
        self._tell_listeners(label.id)
        self.size_bytes += label.size_bytes
        if self.is_displaced(label):
            self._displaced[label.id] = label
        else:
            self._segment_for(label.id).add(label)
            self._unranked.append(label)

    def _raise(self, label: Label, raised: Label) -> None:
        """It keeps its place in the ranking. The finish raises every leader twice."""
        if label.id in self._displaced:
            self._add(raised)
            return
        self._leave_the_segment(label)
        self._segment_for(label.id).add(raised)
        self._labels[label.id] = self.ranking[bisect.bisect_left(self.ranking, label)] = raised
        self._tell_listeners(label.id)

    def _tell_listeners(self, id: bytes) -> None:
        for listener in self.listeners:
            listener(id)

    def _forget(self, label: Label) -> None:
        del self._labels[label.id]
        if label.traits and not label.is_repeat:
            self._originals.pop(key_of(label.id), None)
        self._tell_listeners(label.id)
        self.size_bytes -= label.size_bytes
        if self._displaced.pop(label.id, None) is None:
            self._leave_the_segment(label)
            del self.ranking[bisect.bisect_left(self.ranking, label)]

    def _leave_the_segment(self, label: Label) -> None:
        span = self._config.span_of(label.id)
        self.segments[span].remove(label)
        if not self.segments[span].entries:
            del self.segments[span]
