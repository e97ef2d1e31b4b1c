"""The history: a row for every evaluation, without weights, in files.

    PEER-MILLISECONDS.rows           a segment of that peer's rows; see `segments`
    PEER-MILLISECONDS.failures.json  its failures by cause, which outlast the rows
    PEER-MILLISECONDS.descent.json   the sessions that its count stood for at that time; see `gaps`
    PEER-0.rotated                   empty: its oldest segments were deleted for room
    PEER-MILLISECONDS.rotated        its rows that were deleted for room, up to that segment; see `rotation`

A file's name is unique in the run, so copies of it on several peers count once. A file only grows, so the copy with the
largest *size* has everything: that is the number of rows in a segment or a mark, or of failures in a table.
"""

import functools
import itertools
import re
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from operator import attrgetter
from typing import NamedTuple, TypeVar

import msgspec

from evoring.migrate import history_lines
from evoring.migrate.documents import history_never_kept
from evoring.migrate.history_lines import LINES
from evoring.model import causes, rotation, segments
from evoring.model.errors import NotFound, Unsure
from evoring.model.gaps import Count, Coverage, Descent
from evoring.model.rows import Block, Evaluation, Stretch
from evoring.model.search import Restored

A = TypeVar("A")
T = TypeVar("T")

SEGMENT, FAILURES, DESCENT, ROTATED = ".rows", ".failures.json", ".descent.json", ".rotated"
WITH_ROWS = SEGMENT, LINES
NAME = re.compile(r"([0-9]{1,10})-[0-9]{1,16}(\.rows|\.jsonl\.gz|\.failures\.json|\.descent\.json|\.rotated)")
READ_AHEAD = 6
MARKS_READ = 8  # of one peer's
BATCH_ROWS = 2000
UNREAD, DAMAGED = "could not be read", "is damaged"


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
        forgotten: Mapping[int, int] | None = None,
    ) -> None:
        """`counts` are the members' evaluations. `total` includes the `forgotten` and those of former members."""
        self._forgotten = forgotten or {}
        self._or_never_kept = history_never_kept(format_at_init)
        self._restored_until_ms = restored.history_until_ms if restored else -1
        self.rows = self.evaluations = self.missing = 0  # some rows are of checks, of breeding or of an old run
        self.notes: list[str] = []
        self.stores, self._counts, self._total = list(stores), counts, total

    def __iter__(self) -> Iterator[Evaluation]:
        for batch in self.batches():
            yield from batch

    def batches(self) -> Iterator[list[Evaluation]]:
        self.rows, self.evaluations, self.missing, self.notes = 0, 0, 0, []
        holders, _, silent = files = catalogue(self.stores)
        if silent:
            self.notes.append(f"could not read {_some(silent)}")
        coverage: dict[int, Coverage] = defaultdict(Coverage)
        rotated, overtaken = files.rotated(), []
        names = sorted((name for name in holders if name.endswith(WITH_ROWS)), key=_numbers_in)
        for name, (rows_in_it, fault) in _ahead(files.open, names):
            if fault == UNREAD and _numbers_in(name)[0] in rotated:  # a quick ring rotates while it is read
                overtaken.append(name)
            elif fault:
                self.notes.append(f"{name}, of {holders[name][0].label}, {fault}")
            yield from self._noted(name, iter(rows_in_it()), coverage)
        if overtaken:
            self.notes.append(f"{_some(overtaken, 3)} {UNREAD}, and may have been rotated away meanwhile")
        descents = (name for name in holders if name.endswith(DESCENT))
        for name, descent in _ahead(lambda name: _fetch(name, holders[name], _decode_descent), descents):
            if descent:
                coverage[self._writer(name, _numbers_in(name)[0])].add_descent(descent)
        self._account(coverage, rotated)

    def _noted(
        self, name: str, rows: Iterator[Evaluation], coverage: dict[int, Coverage]
    ) -> Iterator[list[Evaluation]]:
        """The batches of one segment."""
        numbers, places = defaultdict[tuple[int, int], list[int]](list), defaultdict[tuple[int, int], list[int]](list)
        while batch := list(itertools.islice(rows, BATCH_ROWS)):
            self.rows += len(batch)
            for row in filter(attrgetter("number"), batch):
                numbers[key := (row.peer, row.session)].append(row.number)
                places[key].append(row.place)
            yield batch
        self.evaluations += sum(map(len, numbers.values()))
        for peer, session in numbers:
            own = coverage[self._writer(name, peer)]
            own.add_rows(session, numbers[peer, session], places[peer, session])

    def _writer(self, name: str, peer: int) -> int:
        """A peer from before a restore counts as a former member, though a present one may have its id."""
        return -1 - peer if order_of(name)[0] <= self._restored_until_ms else peer

    def _account(self, coverage: Mapping[int, Coverage], rotated: Mapping[int, list[rotation.Rotated]]) -> None:
        gaps: dict[str, dict[int, int]] = defaultdict(dict)
        for peer, count in self._counts.items():
            own = coverage.get(peer) or Coverage()
            forgotten = self._forgotten.get(peer, 0)
            missing, lost = own.missing(count, forgotten), "were lost with a crash or a failing disk"
            if peer in rotated:
                own.add_rotated(rotated[peer])
                gaps["were rotated away"][peer] = gone = max(0, missing - own.missing(count, forgotten))
                lost = "were rotated away, or lost with a crash or a failing disk"  # a mark may be lost too
            else:  # a crash before a peer's first write leaves the same files as the loss of its disk
                unread = f"are on a disk that was wiped, replaced or not read{self._or_never_kept}"
                gone = min(own.head(count), count.evaluations - own.covered(count))
                gaps[f"were lost with an early crash, or {unread}"][peer] = gone
            gaps[lost][peer] = missing - gone
        for reason, by_peer in gaps.items():
            if rows := sum(by_peer.values()):
                self.missing += rows
                self.notes.append(f"{rows:,} rows {reason}: {_some([f'peer {p}' for p in by_peer if by_peer[p]])}")
        former = [(each, each.last_count()) for peer, each in coverage.items() if peer not in self._counts]
        credited = self._total - sum(
            each.evaluations + self._forgotten.get(peer, 0) for peer, each in self._counts.items()
        )
        rows = max(0, credited - sum(each.covered(count) + each.covered_beside(count) for each, count in former))
        if rows := rows + sum(each.undone_without_rows(count) for each, count in former):
            self.missing += rows
            self.notes.append(f"{rows:,} rows are of peers that have left the ring or were retired")


class Catalogue(NamedTuple):
    holders: dict[str, list[Store]]  # of each file, those with the largest copy first
    sizes: dict[str, int]  # of that copy
    silent: list[str]  # the labels of the stores that could not be listed

    def read(self, name: str) -> bytes | None:
        """The largest copy that is intact, as it is stored. Of a segment, all that is intact in any copy."""
        if name.endswith(SEGMENT):
            return segments.joined(self._frames(name)[0]) or (None if self.sizes[name] else b"\n")
        return _fetch(name, self.holders[name], _unless_damaged if name.endswith(LINES) else bytes)

    def size_without_gaps(self, name: str) -> int:
        """A listing counts up to a segment's last row, even if some were lost before it was written, as by a restore.

        That is known only if all copies can be read, and none is damaged.
        """
        frames = list[segments.Frame]()
        for store in self.holders[name] if name.endswith(SEGMENT) else ():
            content = _fetch(name, [store], bytes)
            if segments.joined(intact := segments.frames_in(content or b"")) != content and content != b"\n":
                return self.sizes[name]
            frames = segments.in_order([*frames, *intact])
        return segments.count_rows(frames) if frames and frames[-1].end >= self.sizes[name] else self.sizes[name]

    def open(self, name: str) -> tuple[Callable[[], Iterable[Evaluation]], str]:
        """Fetches a segment. Gives a function for its rows, which take far more memory, and what is wrong with it."""
        if name.endswith(SEGMENT):
            frames, fault = self._frames(name)
            return functools.partial(segments.rows_in, frames), fault
        lines = _fetch(name, self.holders[name], history_lines.lines_in)
        return functools.partial(history_lines.rows_in, lines or b"", Evaluation), UNREAD * (lines is None)

    def rotated(self) -> dict[int, list[rotation.Rotated]]:
        """By peer. Any disk may have a mark of it, but its own disk has had every row, and so has a large one."""
        marks = defaultdict[int, list[str]](list)
        for name in sorted((name for name in self.sizes if name.endswith(ROTATED)), key=self.sizes.__getitem__):
            marks[order_of(name)[1]].append(name)
        due = (name for names in marks.values() for name in names[-MARKS_READ:] if self.sizes[name] > 1)
        rows: dict[int, list[rotation.Rotated]] = {peer: [] for peer in marks}
        for name, mark in _ahead(self.read, due):
            rows[order_of(name)[1]] += rotation.decode(mark or b"")
        return rows

    def _frames(self, name: str) -> tuple[list[segments.Frame], str]:
        frames, fault = list[segments.Frame](), UNREAD
        for store in self.holders[name]:
            if (content := _fetch(name, [store], bytes)) is None:
                continue
            frames = segments.in_order([*frames, *segments.frames_in(content)])
            if lost := max(self.sizes[name], frames[-1].end if frames else 0) - segments.count_rows(frames):
                is_damaged = fault.startswith(DAMAGED) or store is self.holders[name][0]
                fault = f"{DAMAGED if is_damaged else 'was read only in part'}, which costs {lost:,} of its rows"
            elif content.strip() and not segments.read_trailer(content):
                fault = "is torn at its end; the rows before that were read"
            else:
                return frames, ""
        return frames, fault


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


def inherited(name: str, segment: bytes, keeps_its_score: Callable[[int], bool]) -> bytes:
    """An old segment as a fork keeps it. Its rows count for no peer, and a score that may not hold is set apart."""

    def change(row: Evaluation) -> Evaluation:
        if row.fitness is not None and not keeps_its_score(row.peer):
            row = msgspec.structs.replace(row, fitness=None, metrics={**row.metrics, "old_fitness": row.fitness})
        return msgspec.structs.replace(row, purpose="inherited", number=0, place=0)

    def changed(frame: segments.Frame) -> segments.Frame:
        block = Block.decode(frame.encoded())
        block.stretches = [Stretch(each.peer, each.session, "inherited", 0, 0, each.rows) for each in block.stretches]
        for offset, fitness in enumerate(() if keeps_its_score(order_of(name)[1]) else block.fitness):
            if fitness is not None:
                block.fitness[offset] = None
                block.metrics.setdefault(offset, {})["old_fitness"] = fitness
                for traits in (block.objectives, block.niches, block.violations):
                    traits.pop(offset, None)
        return segments.frame_of(block.encode(), frame.first, len(block.ids), segments.THOROUGH)

    if name.endswith(LINES):
        return history_lines.rewritten(segment, Evaluation, change)
    return segments.joined(map(changed, segments.packed(segments.frames_in(segment))))


def size_of(name: str, content: bytes) -> int:
    """Rows that damage has taken do not count."""
    if name.endswith(SEGMENT):
        return segments.count_rows(segments.in_order(segments.frames_in(content)))
    if name.endswith(LINES):
        return int.from_bytes(content[-4:], "little")  # gzip ends with the length of what it holds
    if name.endswith(ROTATED):
        return rotation.size_of(content)
    return table_size(content) if name.endswith(FAILURES) else 1


@functools.lru_cache(1024)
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


def _fetch(name: str, holders: list[Store], decode: Callable[[bytes], T | None]) -> T | None:
    for store in holders:
        with suppress(Unsure, NotFound, msgspec.DecodeError, UnicodeError):
            if (decoded := decode(store.read(name))) is not None:
                return decoded
    return None


def _unless_damaged(lines: bytes) -> bytes | None:
    return None if history_lines.lines_in(lines) is None else lines


def _ahead(work: Callable[[A], T], items: Iterable[A]) -> Iterator[tuple[A, T]]:
    """Maps `work` over the items in threads, in order. Only a few run ahead, which bounds the memory."""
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


_decode_descent = msgspec.json.Decoder(Descent).decode
