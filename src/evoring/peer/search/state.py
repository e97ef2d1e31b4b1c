"""All of a peer's search that must survive a crash: islands, waiting children, the outbox and the counts.

Random state is not part of it. Each incarnation draws a new stream, so no stream is replayed after a rollback.
"""

import itertools
import math
from dataclasses import dataclass

import msgspec

from evoring.model.record import Record
from evoring.peer.archive.outbox import Outbox
from evoring.peer.context import Context
from evoring.peer.ports import Evaluated, Failed
from evoring.peer.search.baseline import Baseline
from evoring.peer.search.islands import Islands
from evoring.peer.snapshots.manifest import (
    Course,
    Head,
    Losses,
    Manifest,
    Session,
    Snapshot,
    Stamp,
    VersionVector,
    Waiting,
    Watermark,
)
from evoring.peer.waiting import now

JOB_BITS = 16


@dataclass(slots=True)
class Child:
    parents: tuple[Record, ...]
    waiting: Waiting
    turn: float = math.inf  # in the evaluator's queue


class State:
    def __init__(self, ctx: Context, outbox: Outbox) -> None:
        self.islands = Islands(ctx.run.islands, ctx.sign, ctx.rng)
        self.children: dict[bytes, Child] = {}  # by id
        self.inherited: list[Child] = []  # children of earlier sessions that this one has not taken up yet
        self.outbox = outbox
        self.baseline = Baseline(ctx.sign)
        self.is_restored = False
        self.imports: dict[str, tuple[int, bytes]] = {}
        self.seeks_imports = False
        self.failures = 0
        self.infeasible = 0
        self.evaluations = 0
        self.losses = Losses()
        self.reported = Watermark()
        self._ctx = ctx
        self._vector = VersionVector(Session(ctx.session, 0, 0, 0))
        self._began = ctx.began
        self._step = 0
        self._made = 0
        # Sessions keep their job numbers apart: the spool and the evaluator outlive them, and know a job by no more.
        self._next_number = self._job_offset = (ctx.rng.getrandbits(15) + 1) << JOB_BITS

    @property
    def vector(self) -> VersionVector:
        current = Session(self._ctx.session, self._ctx.members.mine.incarnation, self._step, self._made, self._began)
        return msgspec.structs.replace(self._vector, current=current)

    @property
    def is_importing(self) -> bool:
        return self.seeks_imports or any(left for left, _ in self.imports.values())

    def new_number(self) -> int:
        self._next_number += 1
        return self._next_number

    def add_child(self, waiting: Waiting, parents: tuple[Record, ...]) -> Child:
        child = self.children[waiting.id] = Child(parents, waiting)
        return child

    def count_evaluation(self, output: Evaluated | Failed) -> None:
        self._made += 1
        self.evaluations += 1
        if isinstance(output, Failed):
            self.infeasible += output.infeasible
            self.failures += not output.infeasible

    def snapshot(self, holders: tuple[int, ...]) -> Snapshot:
        self._step += 1
        members = self.islands.records
        outbox = {record.ref: record for record in self.outbox.records.values()}
        references = [[(record.ref, record) for record in reference] for reference in self.baseline.references]
        bests = {record.ref: record for record in self.islands.bests.values()}
        kept = itertools.chain(outbox.items(), bests.items(), *references)
        outsiders = {ref: record for ref, record in kept if ref not in members}
        for child in self.children.values():
            for ref in child.waiting.parents:
                if ref not in members:
                    outsiders[ref] = child.parents[child.waiting.parents.index(ref)]
        waiting = tuple([child.waiting for child in sorted(self.children.values(), key=lambda child: child.turn)])
        behind_s = max((now() - since for _, since in self.outbox.unverified.values()), default=0.0)
        stamp = Stamp(self.vector, self._ctx.wall_clock() - behind_s, holders, self.losses, self.reported)
        baseline = tuple([tuple([ref for ref, _ in each]) for each in references]), self.baseline.trusted
        head = Head(
            stamp,
            self.failures,
            tuple(outbox),
            waiting,
            tuple(outsiders),
            self._next_number,
            self.infeasible,
            *baseline,
            self.islands.population,
            self.outbox.cut,
            self.islands.courses,
            tuple(bests),
            dict(self.imports),
        )
        settled = min([each.number for each in waiting], default=self._next_number + 1)
        return Snapshot(Manifest(head, b"".join(self.islands.slots)), members | outsiders, settled)

    def merge(self, snapshot: Snapshot) -> None:
        """Take in a version of this peer's state: the one that it resumes from, or a fork."""
        head, records = snapshot.manifest.head, snapshot.records
        self._descend_from(head.stamp.vector)
        self.failures = max(self.failures, head.failures)
        self.infeasible = max(self.infeasible, head.infeasible)
        self.baseline.merge(head, records)
        self.imports |= {name: min(left, self.imports.get(name, left)) for name, left in head.imports.items()}
        self._next_number = max(self._next_number, head.last_job + self._job_offset)
        self.adopt(snapshot)

    def adopt(self, snapshot: Snapshot) -> None:
        """Take in the members, the results and the waiting children of any peer's state."""
        records = snapshot.records
        self.merge_members(snapshot)
        for waiting in snapshot.manifest.head.waiting:
            is_new = waiting.id not in self.children and waiting.id not in self.islands
            if is_new and all(ref in records for ref in waiting.parents):
                renumbered = msgspec.structs.replace(waiting, number=self.new_number())
                self.inherited.append(self.add_child(renumbered, tuple(records[ref] for ref in waiting.parents)))

    def merge_members(self, snapshot: Snapshot) -> None:
        head, records = snapshot.manifest.head, snapshot.records
        refs, population = snapshot.manifest.members(), head.population or self._ctx.run_file.islands.population
        slots = len(head.courses) * population or len(refs)  # a copy keeps the empty slots of islands that have shrunk
        for island, start in enumerate(range(0, min(slots, len(refs)), population)):
            members = [records[ref] for ref in refs[start : start + population] if ref in records]
            self.islands.resume(island, head.courses[island] if head.courses else Course(population), members)
        for ref in filter(records.__contains__, head.lineage_bests):
            self.islands.note_best(records[ref])
        self.outbox.note_cut(head.cut)
        for ref in head.outbox:
            if ref in records:
                self.outbox.post(records[ref], late=True)

    def take_salvaged(self, manifest: Manifest, results: list[Evaluated]) -> int:
        """Results that the last session's evaluator finished after its last commit count as that session's.

        Gives the number of those that cannot be taken, and are lost.
        """
        waiting = {(child.number, child.id) for child in manifest.head.waiting if child.id in self.children}
        last_job = manifest.head.last_job
        newest_job = max((child.number for child in manifest.head.waiting), default=last_job)
        unsaved = {r.job for r in results if (r.job, r.record.id) in waiting or 0 < r.job - last_job < 1 << JOB_BITS}
        fresh: dict[bytes, Record] = {}
        # Only an unbroken run from the commit onwards, so that a session's count always means its first so many.
        reaches_commit = False
        for result in results:
            job, record = result.job, result.record
            was_waiting, is_later = (job, record.id) in waiting, job in unsaved
            reaches_commit |= was_waiting and manifest.version.evaluations == 0
            if is_later and reaches_commit and (self._ctx.run.problem.noisy or self.baseline.dominates(result.inputs)):
                fresh[record.id] = record
            elif fresh or is_later:
                break
            elif job <= newest_job:  # a submit that was under way may have ended before the commit or after
                reaches_commit = True
        for id, record in fresh.items():
            if child := self.children.pop(id, None):
                self.islands.add_result(child.waiting.island, record, child.parents)
            else:
                self.islands.note_best(record)
                self.islands.add_migrant(record)
            self.outbox.post(record, late=True)
        self.inherited = [child for child in self.inherited if child.waiting.id not in fresh]
        last = manifest.version
        later = msgspec.structs.replace(last, step=last.step + bool(fresh), evaluations=last.evaluations + len(fresh))
        self._descend_from(msgspec.structs.replace(manifest.head.stamp.vector, current=later))
        return sum(each.job in unsaved and each.record.id not in fresh for each in results)

    def _descend_from(self, vector: VersionVector) -> None:
        self._began = max(self._began, vector.current.began)  # or a clock that was set back would age this session
        self._vector = self.vector.merge(vector)
        self.evaluations = self._vector.evaluations
