"""The history: a row for every evaluation, without weights, in files.

    PEER-MILLISECONDS.jsonl.gz       a segment of that peer's rows; the one being written lacks the .gz
    PEER-MILLISECONDS.failures.json  its failures by cause, which outlast the rows
    PEER-MILLISECONDS.descent.json   the sessions that its count stood for at that time; see `gaps`
    PEER-0.rotated                   empty: its oldest segments were deleted for room

A file's name is unique in the run, so copies of it on several peers count once. A file only grows, so the copy with the
largest *size* has everything: that is the bytes of a segment's rows, and the number of failures in a table.
"""

import gzip
import itertools
import re
import zlib
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from typing import Literal, NamedTuple, TypeVar

import msgspec

from evoring.migrate.documents import history_never_kept
from evoring.model import causes
from evoring.model.candidate import Metrics
from evoring.model.errors import NotFound, Unsure
from evoring.model.gaps import NO_SESSION, Count, Coverage, Descent
from evoring.model.search import Restored

A = TypeVar("A")
T = TypeVar("T")
Outcome = Literal["ok", "failed", "infeasible", "pruned"]
Purpose = Literal["search", "submit", "check", "import", "inherited"]

SEGMENT, FAILURES, DESCENT, ROTATED = ".jsonl.gz", ".failures.json", ".descent.json", ".rotated"
NAME = re.compile(r"([0-9]{1,10})-[0-9]{1,16}(\.jsonl\.gz|\.failures\.json|\.descent\.json|\.rotated)")
READ_AHEAD = 6


class Evaluation(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """A line of a segment."""

    peer: int
    number: int  # that peer's count of evaluations; a restart from an older state repeats some. 0 for a check
    id: str
    time: float  # when it began: Unix seconds, by that peer's clock
    cost_s: float
    parents: tuple[str, ...]
    structure_json: msgspec.Raw = msgspec.field(name="structure")
    fitness: float | None = None
    metrics: Metrics = {}
    lineage: str = ""  # of a result
    outcome: Outcome = "ok"
    error: str | None = None
    purpose: Purpose = "search"  # a check repeats an evaluation, to verify that the peers' fitness functions agree
    session: int = NO_SESSION
    place: int = 0  # that session's count

    @property
    def structure(self) -> object:
        return msgspec.json.decode(self.structure_json)


class Store(NamedTuple):
    """A peer or a folder that holds files. Both calls raise Unsure, and `read` NotFound."""

    label: str
    sizes: Callable[[], dict[str, int]]  # by name
    read: Callable[[str], bytes]


class History:
    """Every row that can be read, peer by peer. Once it has been iterated, `notes` says what is missing."""

    def __init__(
        self,
        stores: Iterable[Store],
        counts: Mapping[int, Count],
        total: int,
        format_at_init: int = 0,
        restored: Restored | None = None,
    ) -> None:
        """`counts` are the members' evaluations. `total` includes those of peers that have left."""
        self._or_never_kept = history_never_kept(format_at_init)
        self._restored_until_ms = restored.history_until_ms if restored else -1
        self.rows = self.missing = 0
        self.notes: list[str] = []
        self._stores, self._counts, self._total = list(stores), counts, total

    def __iter__(self) -> Iterator[Evaluation]:
        for batch in self.batches():
            yield from batch

    def batches(self) -> Iterator[list[Evaluation]]:
        self.rows, self.missing, self.notes = 0, 0, []
        holders, _, silent = catalogue(self._stores)
        if silent:
            self.notes.append(f"could not read {_some(silent)}")
        segments = sorted((name for name in holders if name.endswith(SEGMENT)), key=_numbers_in)
        coverage: dict[int, Coverage] = defaultdict(Coverage)
        for name, content in _ahead(lambda name: _fetch(name, holders[name], gzip.decompress), segments):
            if content is None:
                self.notes.append(f"{name}, of {holders[name][0].label}, could not be read")
            elif batch := _decode(content):
                self.rows += len(batch)
                counted = (row for row in batch if row.number)
                for (peer, session), group in itertools.groupby(counted, key=lambda row: (row.peer, row.session)):
                    rows = list(group)
                    numbers, places = [row.number for row in rows], [row.place for row in rows]
                    coverage[self._writer(name, peer)].add_rows(session, numbers, places)
                yield batch
        descents = (name for name in holders if name.endswith(DESCENT))
        for name, descent in _ahead(lambda name: _fetch(name, holders[name], _decode_descent), descents):
            if descent:
                coverage[self._writer(name, _numbers_in(name)[0])].add_descent(descent)
        self._account(coverage, rotated={_numbers_in(name)[0] for name in holders if name.endswith(ROTATED)})

    def _writer(self, name: str, peer: int) -> int:
        """A peer from before a restore counts as a former member, though a present one may have its id."""
        return -1 - peer if order_of(name)[0] <= self._restored_until_ms else peer

    def _account(self, coverage: Mapping[int, Coverage], rotated: set[int]) -> None:
        gaps: dict[str, dict[int, int]] = defaultdict(dict)
        for peer, count in self._counts.items():
            own = coverage.get(peer) or Coverage()
            missing = count.evaluations - own.covered(count)
            lost = "were lost with a crash or a failing disk"
            if peer in rotated:  # each disk rotates by itself, so an old segment may outlive a later one
                gaps["were rotated away"][peer] = gone = min(own.head(count) + own.between_segments(), missing)
                lost = "were rotated away, or lost with a crash or a failing disk"
            else:
                unread = f"are on a disk that was wiped, replaced or not read{self._or_never_kept}"
                gaps[unread][peer] = gone = min(own.head(count), missing)
            gaps[lost][peer] = missing - gone + own.undone_without_rows(count)
        for reason, by_peer in gaps.items():
            if rows := sum(by_peer.values()):
                self.missing += rows
                self.notes.append(f"{rows:,} rows {reason}: {_some([f'peer {p}' for p in by_peer if by_peer[p]])}")
        former = [(each, each.last_count()) for peer, each in coverage.items() if peer not in self._counts]
        credited = self._total - sum(each.evaluations for each in self._counts.values())
        rows = max(0, credited - sum(each.covered(count) + each.covered_beside(count) for each, count in former))
        if rows := rows + sum(each.undone_without_rows(count) for each, count in former):
            self.missing += rows
            self.notes.append(f"{rows:,} rows are of peers that have left the ring or were retired")


class Catalogue(NamedTuple):
    holders: dict[str, list[Store]]  # of each file, those with the largest copy first
    sizes: dict[str, int]  # of that copy
    silent: list[str]  # the labels of the stores that could not be listed

    def read(self, name: str) -> bytes | None:
        """The largest copy that is intact, as it is stored."""

        def checked(content: bytes) -> bytes:
            if name.endswith(SEGMENT):
                gzip.decompress(content)
            return content

        return _fetch(name, self.holders[name], checked)


def catalogue(stores: Iterable[Store]) -> Catalogue:
    copies: dict[str, list[tuple[int, Store]]] = defaultdict(list)
    silent = []
    for store, sizes in _ahead(_sizes, stores):
        silent += [store.label] * (sizes is None)
        for name, size in (sizes or {}).items():
            copies[name].append((size, store))
    for each in copies.values():
        each.sort(key=lambda copy: -copy[0])
    holders = {name: [store for _, store in each] for name, each in copies.items()}
    return Catalogue(holders, {name: each[0][0] for name, each in copies.items()}, silent)


def inherited(segment: bytes, keeps_its_score: Callable[[Evaluation], bool]) -> bytes:
    """An old segment as a fork keeps it. Its rows count for no peer, and a score that may not hold is set apart."""

    def line(row: Evaluation) -> bytes:
        if row.fitness is not None and not keeps_its_score(row):
            row = msgspec.structs.replace(row, fitness=None, metrics={**row.metrics, "old_fitness": row.fitness})
        return msgspec.json.encode(msgspec.structs.replace(row, purpose="inherited", number=0, place=0)) + b"\n"

    return gzip.compress(b"".join(map(line, _decode(gzip.decompress(segment)))), 6, mtime=0)


def size_of(name: str, content: bytes) -> int:
    if name.endswith(SEGMENT):
        return int.from_bytes(content[-4:], "little")  # gzip ends with the length of what it holds
    return table_size(content) if name.endswith(FAILURES) else 1


def order_of(name: str) -> tuple[int, int]:
    """When a file was begun, and by which peer."""
    peer, time = _numbers_in(name)
    return time, peer


def table_size(content: bytes) -> int:
    return sum(each.count + each.vain_tries for each in causes.decode_table(content))


def fullest_tables(copies: Iterable[Mapping[str, bytes]]) -> dict[str, bytes]:
    """The largest copy of each table of failures."""
    return dict(sorted((each for tables in copies for each in tables.items()), key=lambda each: table_size(each[1])))


def _numbers_in(name: str) -> tuple[int, ...]:
    return tuple(map(int, name.partition(".")[0].split("-")))


def _sizes(store: Store) -> dict[str, int] | None:
    with suppress(Unsure):
        return store.sizes()
    return None


def _fetch(name: str, holders: list[Store], decode: Callable[[bytes], T]) -> T | None:
    for store in holders:
        with suppress(Unsure, NotFound, gzip.BadGzipFile, EOFError, zlib.error, msgspec.DecodeError, UnicodeError):
            return decode(store.read(name))
    return None


def _decode(content: bytes) -> list[Evaluation]:
    """A crash or a full disk may have torn a line."""
    batch = []
    for line in content.splitlines():
        try:
            batch.append(_decode_line(line))
        except (msgspec.DecodeError, UnicodeError):
            continue
    return batch


def _ahead(work: Callable[[A], T], items: Iterable[A]) -> Iterator[tuple[A, T]]:
    """In order, with a few under way and no more in memory."""
    with ThreadPoolExecutor(READ_AHEAD) as pool:
        begun: deque[tuple[A, Future[T]]] = deque()
        for item in items:
            begun.append((item, pool.submit(work, item)))
            if len(begun) > READ_AHEAD:
                first, result = begun.popleft()
                yield first, result.result()
        yield from ((item, result.result()) for item, result in begun)


def _some(labels: list[str], shown: int = 12) -> str:
    return ", ".join(labels[:shown]) + f" and {len(labels) - shown:,} more" * (len(labels) > shown)


_decode_line = msgspec.json.Decoder(Evaluation).decode
_decode_descent = msgspec.json.Decoder(Descent).decode
