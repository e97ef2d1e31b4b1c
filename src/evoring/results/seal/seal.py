"""A *seal* lists each of a run's results, island members and history files once, and says which members it lacks.

It names a result by its ref, which is a hash of the content, so any peer, folder or backup that has the record will do
as its source. Backups store seals, so nothing here depends on the peers' own structs, and fields go by name.
"""

import bisect
import functools
import math
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from operator import attrgetter
from pathlib import Path
from typing import Any, Protocol

import msgspec
from msgspec.structs import replace

from evoring.model.candidate import ID_BYTES
from evoring.model.costs import Receipt
from evoring.model.elites import Elites
from evoring.model.gaps import Count
from evoring.model.history import Store
from evoring.model.record import Record
from evoring.model.search import StopRules
from evoring.model.views import Cause, Sample
from evoring.model.winner import Measured
from evoring.peer.archive.budget import charge
from evoring.peer.archive.leaderboard import exact_ranks
from evoring.peer.archive.store import Label, Rank
from evoring.peer.membership.totals import Totals
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.leaders import Lack

NOT_IMPORTED = "incomplete: this fork has yet to import results of the old run, so keep that run's folders"
HIGHEST: Rank = (math.inf, b"")


class Listed(msgspec.Struct, array_like=True, frozen=True, gc=False):
    fitness: float
    size_bytes: int
    retention: Retention | None = None  # None if it is neither a leader nor in the archive
    is_doubted: bool = False  # its check was cut short, so its score is never kept
    snapshot: str | None = None  # that scored it; None until its record has been read
    traits: bytes = b""  # packed; it may be empty for a result that is no leader
    is_listable: bool = True  # or else it is only for breeding, like a migrant, which may have had no repeat

    def label(self, ref: bytes, sign: float) -> Label:
        return Label(self.fitness * sign + 0.0, ref[:ID_BYTES], 0, self.retention or Retention.LEADER, self.traits)


class PaidChild(msgspec.Struct, frozen=True):
    """One that waits for an evaluator. The counts have its cost, and the history has no row for it yet."""

    id: bytes
    structure: bytes
    parents: tuple[bytes, ...]  # refs
    island: int
    receipt: Receipt


class Islands(msgspec.Struct, frozen=True):
    """One version of a peer's islands. A peer has several if none of them holds all the work of the others."""

    owner: int
    members: list[list[bytes]]  # refs, by island
    lineage_bests: list[bytes]
    borrowed: list[bytes] = []  # whose large weights are not copied with these islands: migrants, or they are gone
    paid: list[PaidChild] = []


class Progress(msgspec.Struct, frozen=True):
    counts: dict[int, Count] = {}  # of the members' evaluations
    totals: Totals = Totals()  # with those of former members
    elapsed_s: float = 0.0
    causes: list[Cause] = []  # of the latest failures
    samples: list[Sample] = []
    forgotten: dict[int, int] = {}  # by member: the evaluations of its lost states, which the totals include


class Board(msgspec.Struct, frozen=True):
    """What the disks say of the leaders, whether or not they hold them."""

    leaders: list[Label]  # that an index or the register names
    floor: Rank
    indexed: int  # a list with fewer at or above the floor has forgotten some
    gap: Rank  # leaders up to this rank may be unknown
    size: int
    lacks_elites: Lack = False  # some are unknown
    most_segments: int = 0  # that the ring has had, which set its room for leaders


class Seal(msgspec.Struct, frozen=True, dict=True):
    sign: float
    results: dict[bytes, Listed]  # by ref
    islands: list[Islands]
    board: Board
    epoch: int  # of the latest config found, from which the next three come
    members: list[int]  # clockwise
    stop: StopRules | None  # None: the run file's
    settings: dict[str, Any]
    read: int  # how many members' disks it was made from
    unread: list[int]  # the members whose disks were not read, or were damaged
    may_lack_leaders: bool  # they are so many that no index here may name some
    is_half_imported: bool = False  # the run is a fork, and has yet to import some of the run before it
    recoveries: int = 0  # that led to its config
    may_lack_entries: bool = False  # the unread members may hold the last copies of some
    progress: Progress = Progress()
    history: dict[str, int] = {}  # the size of each file
    signs: tuple[float, ...] = ()  # of the objectives, if there are several
    steps: tuple[float, ...] = ()  # likewise
    lost: list[int] = []  # the keys of acknowledged entries that none of the disks lists
    unread_history: list[str] = []  # the files and the peers that a backup could not read
    finish: int | None = None  # if the run had finished before it was read: how often it had been continued
    has_read_undeclared: bool | None = None  # files that its `init` did not see; None in a backup that does not say
    winner: Measured | None = None  # of a noisy run
    repeats: int = 0  # of its contests
    generation: Record | None = None  # of its distribution. It changes too often to be fetched by its ref
    is_one_draw: bool = False  # its contests have found that a leader cannot be repeated

    def score(self, ref: bytes) -> float:
        return self.results[ref].fitness * self.sign + 0.0

    def entries(self) -> list[bytes]:
        """The refs of the leaders and the archive. An id that was evaluated twice may have two."""
        return [ref for ref, each in self.results.items() if each.retention]

    def archive_bytes(self) -> int:
        """The bytes of the archived entries, as the disk budget counts them."""
        return sum(
            charge(each.size_bytes) for each in self.results.values() if (each.retention or 0) > Retention.LEADER
        )

    def members_of_islands(self) -> set[bytes]:
        """With the bests of their lineages."""
        return {ref for each in self.islands for refs in (*each.members, each.lineage_bests) for ref in refs}

    def only_borrowed(self) -> set[bytes]:
        """The refs of migrants that the archive and their makers have let go, so that nobody keeps their weights."""
        borrowed, kept = set[bytes](), set(self.entries())
        for each in self.islands:
            borrowed.update(each.borrowed)
            kept.update(set[bytes]().union(*each.members).difference(each.borrowed), each.lineage_bests)
        return borrowed - kept

    def elites(self, held: Container[bytes] | None = None) -> tuple[Elites, dict[Label, bytes]]:
        """The elites, and each one's label with its ref, which is empty if no disk has it or it is not in `held`."""
        if not any(each.traits for each in self.results.values()) and not any(
            each.traits for each in self.board.leaders
        ):
            return Elites(self.signs, self.steps), {}
        labels = {ref: self.results[ref].label(ref, self.sign) for ref in self.entries()}
        kept, members = elites_among([*labels.values(), *self.board.leaders], self.signs, self.steps)
        labels = {ref: each for ref, each in labels.items() if held is None or ref in held}
        refs = {each.as_repeat().id: ref for ref, each in labels.items() if each.traits}  # a result is like its repeat
        of_islands = {each[:2]: ref for ref, each in labels.items() if not each.traits}
        return kept, {each: refs.get(each.as_repeat().id) or of_islands.get(each[:2], b"") for each in members}

    def ranking(self) -> list[Label]:
        """Worst first, with each structure once, and with the leaders that no disk holds."""
        return self._ranking

    @functools.cached_property
    def _ranking(self) -> list[Label]:
        by_id: dict[bytes, Label] = {}
        held = (each.label(ref, self.sign) for ref, each in self.results.items() if each.retention)
        for label in (*held, *self.board.leaders):
            if (known := by_id.get(label.id)) != label and not (label.traits and label.is_repeat):
                if known or label.traits or label.size_bytes:
                    score = max(label.score, (known := known or label).score)
                    retention = max(each.retention.passed_on(each.score == score) for each in (label, known))
                    label = Label(score, label.id, 0, retention)
                by_id[label.id] = label
        return sorted(by_id.values())

    def scores(self, refs: Iterable[bytes]) -> dict[bytes, float]:
        """The best score of each id among these results."""
        results, sign, best = self.results, self.sign, dict[bytes, float]()
        for ref in refs:
            if (score := results[ref].fitness * sign + 0.0) >= best.get(id := ref[:ID_BYTES], score):
                best[id] = score
        return best

    def unheld(self, held: Mapping[bytes, float]) -> list[Label]:
        """The entries that a reader with these scores lacks, worst first."""
        return [each for each in self.ranking() if held.get(each.id, -math.inf) < each.score]

    def exact_to(self, held: Mapping[bytes, float]) -> int:
        """How many ranks are exact for a reader with these scores, by a live ring's rule (peer/archive/poll.py)."""
        board, above, unsure = self.board, self._leaders(), self._unsure_up_to(held)
        if not above:
            return board.size * (unsure < HIGHEST)
        return exact_ranks(above, above[-1][:2], board.floor, unsure, board.size)

    def lacks_elites(self, held: Container[bytes]) -> Lack:
        """Whether a reader with these refs may lack members of the front or the niches."""
        may_lack = self.may_lack_leaders or self.is_half_imported
        return may_lack or not all(self.elites(held)[1].values()) or self.board.lacks_elites

    def board_for(self, held: Container[bytes]) -> Board:
        """The board of a ring that begins with only these refs. That ring is never surer than a reader of them."""
        gap = self._unsure_up_to(self.scores(ref for ref in self.entries() if ref in held))
        return replace(self.board, gap=gap, lacks_elites=self.lacks_elites(held))

    def with_entries_of(self, others: Iterable["Seal"]) -> "Seal":
        """Adds those entries of earlier seals that the run would still keep, though it may have lost them since."""
        results, (kept, _), has_read = dict(self.results), self.elites(), self.has_read_undeclared
        generation = self.generation
        for earlier in others:
            has_read, generation = earlier.has_read_undeclared or has_read, generation or earlier.generation
            for ref in earlier.entries():
                before, now = earlier.results[ref], results.get(ref)
                leads = before.label(ref, self.sign).leads(self.board.floor, kept)
                is_listed = now and (now.retention or 0) >= (before.retention or 0)
                if (leads or before.retention != Retention.LEADER) and not is_listed:
                    results[ref] = before
        return replace(self, results=results, has_read_undeclared=has_read, generation=generation)

    def _leaders(self) -> list[Label]:
        return self._ranking[bisect.bisect_left(self._ranking, self.board.floor) :]

    def _unsure_up_to(self, held: Mapping[bytes, float]) -> Rank:
        """The best rank at which a reader with these scores may lack a leader."""
        board, above = self.board, self._leaders()
        if self.may_lack_leaders or self.is_half_imported:
            return HIGHEST
        if len(above) < board.indexed:  # the register has the best, but any other may have been forgotten
            return max(board.gap, above[-1][:2]) if above else HIGHEST
        return max([board.gap, *(each[:2] for each in above if held.get(each.id, -math.inf) < each.score)])


def elites_among(labels: Iterable[Label], signs: Sequence[float], steps: Sequence[float]) -> tuple[Elites, list[Label]]:
    """The elites among these results and their labels, as an index would keep them."""
    kept, by_id = Elites(signs, steps), dict[bytes, Label]()
    for label in sorted((each for each in labels if each.traits), key=attrgetter("score", "traits", "retention"))[::-1]:
        label = label.as_repeat() if label.is_a_repeat_beside(by_id.get(label.id)) else label
        if by_id.setdefault(label.id, label) is label:
            kept.add(label.score, label.id, label.traits)
    return kept, [label for id, label in by_id.items() if id in kept]


class Sealed(Protocol):
    """A seal, and a source of what it lists."""

    @property
    def seal(self) -> Seal: ...

    @property
    def notes(self) -> list[str]:
        """What is missing or damaged. Reading may add to them."""

    @property
    def errors(self) -> Sequence[str]:
        """The reads that have failed so far, and may work another time."""

    @property
    def folders(self) -> Sequence[Path]:
        """The folders that hold the records' bundles."""

    def records(self, refs: Iterable[bytes]) -> Iterator[Record]:
        """Reads those of the records that have an intact copy, in any order."""

    def history(self) -> list[Store]: ...
