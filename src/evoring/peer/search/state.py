"""All of a peer's search that must survive a crash: islands, waiting children, the outbox and the counts.

Random state is not part of it. Each incarnation draws a new stream, so no stream is replayed after a rollback.
"""

import math
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass

import msgspec

from evoring.model.gaps import Count, Descent
from evoring.model.record import Record
from evoring.peer.archive.outbox import Outbox
from evoring.peer.context import Context
from evoring.peer.ports import Evaluated, Failed, Spooled
from evoring.peer.saved.manifest import (
    Head,
    IslandStats,
    Losses,
    Manifest,
    SavedState,
    Session,
    Stamp,
    VersionVector,
    Waiting,
    Watermark,
)
from evoring.peer.search.islands import OPEN, Islands
from evoring.peer.search.retries import Retries
from evoring.peer.search.tallies import Tallies, Tally

JOB_BITS = 16
MOST_FINISHED = 50_000  # while the disk takes no commit


@dataclass(slots=True)
class Child:
    parents: tuple[Record, ...]
    waiting: Waiting
    turn: float = math.inf  # in the evaluator's queue
    was_granted: bool = False


class State:
    def __init__(self, ctx: Context, outbox: Outbox) -> None:
        self.islands = Islands(ctx.run.islands, ctx.sign, ctx.rng)
        self.children: dict[bytes, Child] = {}  # by id
        self.inherited: list[Child] = []  # children that wait to be claimed: those of earlier sessions, or put off
        self.submitted: set[int] = set()  # the jobs of clients that are under way
        self.finished: deque[tuple[int, bytes]] = deque(maxlen=MOST_FINISHED)  # the session's count, and packed ids
        self.outbox = outbox
        self.to_retry = Retries()
        self.is_restored = False
        self.imports: dict[str, tuple[int, bytes]] = {}
        self.is_importing = False
        self.reserved = 0  # evaluations that an import is about to submit, and that the budget must leave room for
        self.failures = 0
        self.infeasible = self.pruned = 0
        self.evaluations = 0
        self.made = 0  # in this session
        self.losses = Losses()
        self.reported = Watermark()
        self.folder = ctx.session  # names the folder that it runs in, unless that already has a name
        self._ctx = ctx
        self._tallies = Tallies()
        self._vector = VersionVector(Session(ctx.session, 0, 0, 0))
        self._began = ctx.began
        self._step = 0
        # Sessions keep their job numbers apart: the spool and the evaluator outlive them, and know a job by no more.
        self._next_number = self._job_offset = (ctx.rng.getrandbits(15) + 1) << JOB_BITS

    @property
    def vector(self) -> VersionVector:
        current = Session(self._ctx.session, self._ctx.members.mine.incarnation, self._step, self.made, self._began)
        return msgspec.structs.replace(self._vector, current=current)

    @property
    def _tally(self) -> Tally:
        return self.failures, self.infeasible, self.pruned

    def new_number(self) -> int:
        self._next_number += 1
        return self._next_number

    def add_child(self, waiting: Waiting, parents: tuple[Record, ...]) -> Child:
        child = self.children[waiting.id] = Child(parents, waiting)
        return child

    def count_evaluation(self, output: Evaluated | Failed) -> None:
        self.made += 1
        self.evaluations += 1
        if isinstance(output, Failed):
            self._count_failure(output)

    def note_finished(self, ids: Iterable[bytes]) -> None:
        """Once they are counted. See `recent`."""
        self.finished.append((self.made, b"".join(ids)))

    def _count_failure(self, failure: Failed) -> None:
        self.infeasible += failure.infeasible
        self.pruned += failure.pruned is not None
        self.failures += not failure.infeasible

    def snapshot(self, holders: tuple[int, ...]) -> SavedState:
        self._step += 1
        members = self.islands.records
        outbox = {record.ref: record for record in self.outbox.saved()}
        bests = {record.ref: record for record in self.islands.bests.values()}
        to_retry = self.to_retry.records()
        other_refs = {ref: record for ref, record in (outbox | bests | to_retry).items() if ref not in members}
        for child in self.children.values():
            for ref in child.waiting.parents:
                if ref not in members:
                    other_refs[ref] = child.parents[child.waiting.parents.index(ref)]
        waiting = tuple([child.waiting for child in sorted(self.children.values(), key=lambda child: child.turn)])
        stamp = Stamp(self.vector, self._ctx.wall_clock(), holders, self.losses, self.reported, self.folder)
        head = Head(
            stamp,
            self.failures,
            tuple(outbox),
            waiting,
            tuple(other_refs),
            self._next_number,
            self.infeasible,
            (),
            (),
            self.islands.population,
            self.outbox.cut,
            self.islands.island_stats,
            tuple(bests),
            dict(self.imports),
            tuple(sorted(self.submitted)),
            self.pruned,
            to_retry=tuple(to_retry),
            tallies=self._tallies.by_session(self._tally, stamp.vector),
        )
        settled = min([each.number for each in waiting], default=self._next_number + 1)
        return SavedState(
            Manifest(head, b"".join(self.islands.slots)), members | other_refs, settled, self.islands.bars()
        )

    def merge(self, snapshot: SavedState) -> None:
        """Take in a version of this peer's state: the one that it resumes from, or a fork."""
        head = snapshot.manifest.head
        self.failures, self.infeasible, self.pruned = self._tallies.merge(self._tally, self._vector, head)
        self._descend_from(head.stamp.vector)
        self.imports |= {name: min(left, self.imports.get(name, left)) for name, left in head.imports.items()}
        self._next_number = max(self._next_number, head.last_job + self._job_offset)
        self.adopt(snapshot)

    def adopt(self, snapshot: SavedState) -> None:
        """Take in the members, the results and the waiting children of any peer's state."""
        records = snapshot.records
        self.merge_members(snapshot)
        for waiting in snapshot.manifest.head.waiting:
            is_new = waiting.id not in self.children and waiting.id not in self.islands
            if is_new and all(ref in records for ref in waiting.parents):
                renumbered = msgspec.structs.replace(waiting, number=self.new_number())
                self.inherited.append(self.add_child(renumbered, tuple(records[ref] for ref in waiting.parents)))

    def merge_members(self, snapshot: SavedState) -> None:
        head, records = snapshot.manifest.head, snapshot.records
        refs, population = snapshot.manifest.members(), head.population or self._ctx.run_file.islands.population
        stats = head.island_stats
        slots = len(stats) * population or len(refs)  # a copy keeps the empty slots of islands that have shrunk
        for island, start in enumerate(range(0, min(slots, len(refs)), population)):
            members = [records[ref] for ref in refs[start : start + population] if ref in records]
            self.islands.resume(island, stats[island] if stats else IslandStats(population), members)
        for ref in filter(records.__contains__, head.lineage_bests):
            self.islands.note_best(records[ref])
        self.to_retry.merge(records[ref] for ref in head.to_retry if ref in records)
        self.outbox.note_cut(head.cut)
        for ref in head.outbox:
            if ref in records:
                self.outbox.post(records[ref], late=True)

    def take_salvaged(self, manifest: Manifest, spool: list[Spooled]) -> bool:
        """Results that the last session's workers finished after its last commit count as that session's.

        It is all or none, so that a session's count always means its first so many. False if some are lost.
        """
        head = manifest.head
        under_way = {*head.submitted, *(child.number for child in head.waiting)}

        def is_unsaved(job: int) -> bool:
            return job in under_way or 0 < job - head.last_job < 1 << JOB_BITS

        unsaved = {output.job: output for _, output in spool if is_unsaved(output.job)}
        if any(output.job in unsaved and is_unsaved(before) and before not in unsaved for before, output in spool):
            return False
        before_them = self._tally
        unsaved = {job: output for job, output in unsaved.items() if not isinstance(output, Failed) or output.began}
        for output in unsaved.values():
            if isinstance(output, Failed):  # its child, if that was saved, is evaluated again
                self._count_failure(output)
                continue
            record, child = output.record, self.children.pop(output.record.id, None)
            self.note_finished([record.id])
            self.to_retry.pop(record.id)
            if not output.is_loser:
                self.islands.add_result(child.waiting.island if child else OPEN, record, child.parents if child else ())
                self.outbox.post(record, late=True)
        self.inherited = [child for child in self.inherited if child.waiting.id in self.children]
        last = manifest.version
        self._tallies.credit(last.session, before_them, self._tally)
        later = msgspec.structs.replace(
            last, step=last.step + bool(unsaved), evaluations=last.evaluations + len(unsaved)
        )
        self._descend_from(msgspec.structs.replace(manifest.head.stamp.vector, current=later))
        return True

    def record_descent(self, undone: Iterable[Session] = ()) -> None:
        """In the history, with the sessions of which this state lacks some work."""
        earlier, heard = ({each.session: each.evaluations for each in part} for part in (self._vector.earlier, undone))
        count = Count(self.evaluations, self._ctx.session, self.made)
        self._ctx.history.add_descent(self._ctx.me, Descent(count, earlier, heard))

    def _descend_from(self, vector: VersionVector) -> None:
        self._began = max(self._began, vector.current.began)  # or a clock that was set back would age this session
        self._vector = self.vector.merge(vector)
        before, self.evaluations = self.evaluations, self._vector.evaluations
        if self.evaluations != before:
            self.record_descent()
