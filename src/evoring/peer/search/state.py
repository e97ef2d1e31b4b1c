"""All of a peer's search that must survive a crash: islands, waiting children, the outbox and the counts.

Random state is not part of it. Each incarnation draws a new stream, so no stream is replayed after a rollback.
"""

import hashlib
import itertools
import math
from collections import deque
from collections.abc import Callable, Iterable, Sequence

import msgspec

from evoring.model import costs
from evoring.model.candidate import ID_BYTES
from evoring.model.gaps import Count, Descent
from evoring.model.generations import Generation
from evoring.model.record import Bundle, Record
from evoring.peer.archive.budget import budget_of
from evoring.peer.archive.outbox import Outbox
from evoring.peer.context import Context
from evoring.peer.island_replication.manifest import (
    EMPTY_SLOT,
    Head,
    IslandStats,
    Losses,
    Manifest,
    SavedState,
    Session,
    SetAside,
    Stamp,
    VersionVector,
    Waiting,
    Watermark,
)
from evoring.peer.orders import Failed, Parents, Spooled
from evoring.peer.search.aside import Aside
from evoring.peer.search.child import Child
from evoring.peer.search.idset import IdSet
from evoring.peer.search.islands import OPEN, WIDE
from evoring.peer.search.pooled import islands_for
from evoring.peer.search.prices import Prices
from evoring.peer.search.retries import Retries
from evoring.peer.search.sessions import Sessions
from evoring.peer.search.tallies import Tallies, Tally, tally, tally_of
from evoring.peer.search.unsaved import count_of, counting, made_since
from evoring.peer.storage.leaders import Rank

JOB_BITS = 28  # for the numbers that a session uses between two commits
SPARE_ASIDE = 1000  # results that may be set aside, beyond twice the islands and the leaders
MOST_FINISHED = 50_000  # while the disk takes no commit


class State:
    def __init__(self, ctx: Context, outbox: Outbox) -> None:
        self.islands = islands_for(ctx.run.islands, ctx.run.problem, ctx.rng)
        self.children: dict[bytes, Child] = {}  # by id
        self.inherited: list[Child] = []  # children that wait to be claimed: those of earlier sessions, or put off
        self.submitted: set[int] = set()  # the jobs of clients that are under way
        self.finished: deque[tuple[int, bytes]] = deque(maxlen=MOST_FINISHED)  # the session's count, and packed ids
        self.tried = IdSet()  # not saved; it spares the owners of popular structures
        self.outbox, self.islands.awaits_a_repeat = outbox, outbox.withholds
        outbox.peers_are_alike = lambda: self.islands.wide_share > 0.5
        self.to_retry = Retries()
        self.generation: Generation | None = None  # of the ring's distribution
        self.is_restored = False
        self.imports: dict[str, tuple[int, bytes]] = {}
        self.is_importing = False
        self.owes_imports: Callable[[], bool] = lambda: False  # whether the ring does
        self.old_leaders: set[Rank] = set()  # that the imported parts name, and that this run's index has yet to get
        self.clock: Callable[[], tuple[int, int]] = lambda: (0, 0)
        self.on_old_leaders: Callable[[], None] = lambda: None  # told when some are adopted
        self.withhold: Callable[[Record, Parents, float, float], bool] = lambda *_: False  # see `records`
        self.has_repeats_due: Callable[[], bool] = lambda: False
        self.reserved = 0  # evaluations that an import is about to submit, and that the budget must leave room for
        self.failures = 0
        self.infeasible = self.pruned = 0
        self.evaluations = 0
        self.forgotten = 0  # evaluations of a state that is lost. The ring still counts them
        self.made = 0  # in this session
        self.cost = self._announced_cost = 0  # in millionths
        self.salvaged_cost = 0  # of the answers that earlier sessions left, and may have announced
        self.prices = Prices()
        self.answered: set[int] = set()  # see `calls`
        self.losses = Losses()
        self.reported = Watermark()
        self.folder = ctx.session  # names the folder that it runs in, unless that already has a name
        self.borrowed: set[bytes] = set()  # the bundles of migrants, which other peers answer for
        self.deferred: set[bytes] = set()  # adopted ones that the holders are not to fetch yet; see `adoption`
        self.set_aside = Aside()
        self.unsynced: dict[int, float] = {}  # by job: since when its result has waited for its bundle's sync
        self._spooled: deque[tuple[int, Bundle]] = deque()  # of results, each with the last step that lacks it
        self._ctx = ctx
        self._tallies = Tallies()
        self._sessions = Sessions(ctx.session)
        self._vector = VersionVector(Session(ctx.session, 0, 0, 0))
        self._began = ctx.began
        self._step = self._last_saved = 0
        # Sessions keep their job numbers apart: the spool and the evaluator outlive them, and know a job by no more.
        self._next_number = self._job_offset = (ctx.rng.getrandbits(15) + 1) << JOB_BITS

    @property
    def vector(self) -> VersionVector:
        current = Session(self._ctx.session, self._ctx.members.mine.incarnation, self._step, self.made, self._began)
        return msgspec.structs.replace(self._vector, current=current)

    @property
    def _tally(self) -> Tally:
        return tally(self.failures, self.infeasible, self.pruned, self.cost)

    @_tally.setter
    def _tally(self, new: Tally) -> None:
        self.failures, self.infeasible, self.pruned, *cost = new
        self.cost = sum(cost)

    @property
    def spent(self) -> int:
        """This peer's part of the ring's cost."""
        return self.cost + max(0, self._announced_cost - self._tallies.inherited_cost - self.salvaged_cost)

    def spend(self, paid: Iterable[float]) -> None:
        self.cost = min(self.cost + sum(map(costs.millionths, paid)), costs.MOST)

    def note_spent(self, earlier: int) -> None:
        """What an earlier session has told the ring. The money is gone, even if the state that counted it is too."""
        self._announced_cost = earlier

    def new_number(self, count: int = 1) -> int:
        """The first of so many, for jobs or for a claim."""
        self._next_number += count
        return self._next_number - count + 1

    def add_child(self, waiting: Waiting, parents: Parents) -> Child:
        child = self.children[waiting.id] = Child.of(waiting, parents, self.new_number())
        return child

    def adopt_paid(self, waiting: Waiting, parents: Parents, payer: int, is_current: bool) -> None:
        """Several peers may be given this child, and one must answer for its cost, even if it turns out a duplicate.

        So they first claim an id that stands for its receipt. The peer that is granted that makes the child its own.
        """
        if (id := hashlib.blake2b(waiting.id + b"%d" % payer, digest_size=ID_BYTES).digest()) not in self.children:
            self.inherited.append(child := self.add_child(msgspec.structs.replace(waiting, id=id), parents))
            child.true_id, child.payer, child.may_have_a_row = waiting.id, payer, not is_current

    def forget(self, ids: Sequence[bytes]) -> None:
        """Children that have been counted, or that wait elsewhere from now on."""
        for id in ids:
            del self.children[id]
        self.tried.add(ids)
        self.note_finished(ids)

    def count_results(self, count: int) -> None:
        self.made += count
        self.evaluations += count

    def count_failure(self, failure: Failed) -> None:
        self.count_results(1)
        self._tally_failure(failure)
        self.spend([failure.cost])

    def note_finished(self, ids: Iterable[bytes]) -> None:
        """Once they are counted. See `recent`."""
        self.finished.append((self.made, b"".join(ids)))

    def _tally_failure(self, failure: Failed) -> None:
        failed, infeasible, pruned = tally_of(failure)
        self.failures += failed
        self.infeasible += infeasible
        self.pruned += pruned

    def add_migrant(self, record: Record, is_listed: bool = False, is_local: bool = False) -> None:
        if is_listed:
            self.islands.listable.add(record.ref)
        has_entered = self.islands.add(self.islands.local, record) if is_local else self.islands.add_migrant(record)
        if has_entered and (bundle := record.bundle):
            self.borrowed.add(bundle.name)
            self._ctx.bundles.in_use.set()

    def may_list(self, member: Record) -> bool:
        """Whatever gives a member of an island to the archive or to a client asks this first."""
        is_in_doubt = self.outbox.withholds(member.id) or self.outbox.is_above_the_best(member)
        return member.ref in self.islands.listable and not is_in_doubt

    def take_generation(self, record: Record) -> None:
        if (new := Generation.of(record)).beats(self.generation):
            self.generation = new

    def note_spooled(self, bundle: Bundle | None) -> None:
        if bundle:
            self._spooled.append((self._step, bundle))

    def bundles(self, committed_step: int) -> list[Bundle]:
        """All that it names. The spool names a result's until a commit has that."""
        while self._spooled and self._spooled[0][0] < committed_step:
            self._spooled.popleft()
        return [*_by_bundle(self._members()), *_by_bundle(self._own()), *(bundle for _, bundle in self._spooled)]

    def owed(self) -> dict[Bundle, Record]:
        """The bundles that are part of this state (P2)."""
        if not self._ctx.bundles.in_use.is_set():
            return {}
        members = _by_bundle(self._members())
        self.borrowed &= {bundle.name for bundle in members}
        return {each: members[each] for each in members if each.name not in self.borrowed} | _by_bundle(self._own())

    def in_use(self) -> list[Record]:
        """All that it names, but for those that are only set aside."""
        return [*self._members(), *self.outbox.saved(), *self._unrepeated(), *self.islands.bests.values()]

    def give_up(self, record: Record, for_good: bool) -> None:
        """Its bundle cannot be had. If that is `for_good`, it leaves the outbox too, so that the run can finish."""
        islands = self.islands
        if record.ref in islands.records or record in islands.bests.values():
            island = next((each for each in range(islands.count) if record in islands.members(each)), OPEN)
            absentee = self.set_aside.add(record)
            absentee.island = absentee.island or island
            absentee.is_best |= record in islands.bests.values()
        if for_good and record in (*self.outbox.saved(), *self.outbox.doubted()):
            self.set_aside.add(record).is_unsent = True
        islands.drop(record)
        for child in self.children.values():
            child.parents = () if record in child.parents else child.parents
        for id, each in list(self.outbox.unrepeated.items()):
            if for_good and each.record == record:
                del self.outbox.unrepeated[id]
                self.outbox.give_up(record)
            elif record in each.parents:
                self.outbox.unrepeated[id] = each._replace(parents=())
        if for_good and self.outbox.records.get(record.id) == record:
            self.outbox.give_up(record)
        if for_good and self.outbox.delivered.get(record.id) == record:
            del self.outbox.delivered[record.id]

    @property
    def counted(self) -> int:
        """This peer's part of the ring's count."""
        return self.evaluations + self.forgotten

    def take_back(self) -> bool:
        """The results that were set aside, and whose bundles are now here. False if there are none."""
        ctx = self._ctx
        back = [each for each in self.set_aside if (bundle := each.record.bundle) and ctx.bundles.has(bundle.name)]
        for each in back:
            self.set_aside.remove(each.record)
            if each.island is not None:
                self.islands.put_back(each.island, each.record)
            if each.is_best:
                self.islands.note_best(each.record)
            if each.is_unsent:
                self._post_late(each.record)
        self.set_aside.trim(2 * (len(self.islands.slots) + budget_of(ctx).leaders) + SPARE_ASIDE, ctx.sign)
        return bool(back)

    def _members(self) -> list[Record]:
        parents = (each.parents for some in (self.children, self.outbox.unrepeated) for each in some.values())
        return [*self.islands.records.values(), *itertools.chain.from_iterable(parents)]

    def _unrepeated(self) -> list[Record]:
        return [each.record for each in self.outbox.unrepeated.values()]

    def _own(self) -> list[Record]:
        aside = (each.record for each in self.set_aside)
        return [*self.outbox.saved(), *self._unrepeated(), *self.islands.bests.values(), *aside]

    def _post_late(self, record: Record, parents: Parents = ()) -> None:
        """One that may have had no repeat. Parents that are not given may still be on the islands."""
        if not parents and (ids := record.open().parents) and all(id in self.islands for id in ids):
            members = {each.id: each for each in self.islands.records.values()}
            parents = tuple([members[id] for id in ids])
        if not self.withhold(record, parents, 0.0, math.inf):
            self.outbox.post(record, late=True)

    def snapshot(self, holders: tuple[int, ...]) -> SavedState:
        self._step += 1
        self._ctx.history.write_now()
        members = self.islands.records
        outbox = {record.ref: record for record in self.outbox.saved()}
        bests = {record.ref: record for record in self.islands.bests.values()}
        to_retry = self.to_retry.records()
        aside = {each.record.ref: each.record for each in self.set_aside}
        other_refs = {ref: record for ref, record in (outbox | bests | to_retry | aside).items() if ref not in members}
        children = sorted(self.children.values(), key=lambda child: child.job or math.inf)
        waiting = tuple([child.waiting for child in children])
        parents = self._parents_to_save()
        unrepeated = [(each.record, *each.parents) for each in self.outbox.unrepeated.values()]
        parents |= {record.ref: record for each in unrepeated for record in each}
        other_refs |= {ref: record for ref, record in parents.items() if ref not in members}
        sessions = self._sessions.saved(self._vector)
        generation = {self.generation.record.ref: self.generation.record} if self.generation else {}
        other_refs |= sessions | generation
        as_of = min([self._ctx.wall_clock(), *self.unsynced.values()])  # a restart says that later work is lost (P2)
        stamp = Stamp(self.vector, as_of, holders, self.losses, self.reported, self.folder)
        owed, has = self.owed(), self._is_for_the_holders
        bundled = _by_bundle(members.values()) if self.borrowed else {}
        set_aside = self.set_aside.saved(self.outbox.lost_elites())
        places = [*(ref for _, ref in set_aside.waiting), *self.islands.slots]
        listable = self.islands.listable = self.islands.listable.intersection(places) | {EMPTY_SLOT}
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
            job_bits=JOB_BITS,
            old_leaders=tuple(sorted(self.old_leaders)),
            bundles=tuple([each for each in owed if has(each.name)]),
            lacking=tuple([each for each in owed if not has(each.name)]),
            clock=self.clock(),
            borrowed=tuple([record.ref for bundle, record in bundled.items() if bundle not in owed]),
            sessions=b"".join(sessions),
            generation=b"".join(generation),
            set_aside=set_aside.pack(),
            unrepeated=tuple([tuple([record.ref for record in each]) for each in unrepeated]),
            unlistable=tuple([place for place, ref in enumerate(places) if ref not in listable]),
            cost=self.cost,
            prices=msgspec.structs.astuple(self.prices),
            answered=tuple(sorted(self.answered)),
        )
        settled = min([each.number for each in children], default=self._next_number + 1)
        return SavedState(
            Manifest(head, b"".join(self.islands.slots)), members | other_refs, settled, self.islands.bars()
        )

    def _is_for_the_holders(self, name: bytes) -> bool:
        return self._ctx.bundles.has(name) and name not in self.deferred

    def _parents_to_save(self) -> dict[bytes, Record]:
        """Those of a wide child are other peers' results, and most such children end before the next commit.

        So they are saved only once it has outlasted one, or is put off or paid for. Until then a crash drops the child.
        """
        before, self._last_saved = self._last_saved, self._next_number
        children = [
            each for each in self.children.values() if each.island != WIDE or each.number <= before or each.receipt
        ]
        return {record.ref: record for child in (*children, *self.inherited) for record in child.parents}

    def merge(self, snapshot: SavedState) -> None:
        """Take in a version of this peer's state: the one that it resumes from, or a fork."""
        head = snapshot.manifest.head
        self._tally = self._tallies.merge(self._tally, self._vector, head)
        self.prices = max(self.prices, Prices(*head.prices), key=lambda each: (each.of_a_child, each != Prices()))
        self.answered.update(head.answered)
        self._descend_from(head, snapshot.records.get(head.sessions))
        self.imports |= {name: min(left, self.imports.get(name, left)) for name, left in head.imports.items()}
        self._next_number = max(self._next_number, head.last_job + self._job_offset)
        self.adopt(snapshot)

    def adopt(self, snapshot: SavedState, former: int | None = None, is_current: bool = True) -> None:
        """Take in the members, the results and the waiting children of this peer's state, or a former member's."""
        records = snapshot.records
        self.merge_members(snapshot)
        if generation := records.get(snapshot.manifest.head.generation):
            self.take_generation(generation)
        if snapshot.manifest.head.old_leaders:
            self.old_leaders.update(snapshot.manifest.head.old_leaders)
            self.on_old_leaders()
        for waiting in snapshot.manifest.head.waiting:
            if all(ref in records for ref in waiting.parents):
                parents = tuple(records[ref] for ref in waiting.parents)
                if waiting.number < 0:
                    self.adopt_paid(waiting, parents, ~waiting.number, is_current=False)
                elif waiting.receipt and former is not None:
                    self.adopt_paid(waiting, parents, former, is_current)
                elif waiting.id not in self.children and waiting.id not in self.islands:
                    self.inherited.append(self.add_child(waiting, parents))

    def merge_members(self, snapshot: SavedState) -> None:
        head, records = snapshot.manifest.head, snapshot.records
        refs, population = snapshot.manifest.members(), head.population or self._ctx.run_file.islands.population
        if bundles := _by_bundle(records.values()):
            self._ctx.bundles.in_use.set()
            owed = {*self.owed(), *head.bundles, *head.lacking}
            self.borrowed = self.borrowed.union(each.name for each in bundles) - {each.name for each in owed}
        self.islands.listable |= snapshot.manifest.listable()
        stats = head.island_stats
        slots = len(stats) * population or len(refs)  # a copy keeps the empty slots of islands that have shrunk
        for island, start in enumerate(range(0, min(slots, len(refs)), population)):
            members = [records[ref] for ref in refs[start : start + population] if ref in records]
            self.islands.resume(island, stats[island] if stats else IslandStats(population), members)
        for ref in filter(records.__contains__, head.lineage_bests):
            self.islands.note_best(records[ref])
        aside = SetAside.unpack(head)
        self.set_aside.merge(aside, records)
        self.to_retry.merge(records[ref] for ref in head.to_retry if ref in records)
        self.outbox.note_cut(head.cut)
        for label in aside.lost_elites:
            self.outbox.note_lost_elite(label)
        for ref in head.outbox:
            if ref in records:
                self.outbox.post(records[ref], late=True)
        for ref, *parents in head.unrepeated:
            if ref in records:
                self._post_late(records[ref], tuple([records[each] for each in parents if each in records]))
                self.islands.note_best(records[ref])  # unless it waits again

    def take_salvaged(self, manifest: Manifest, spool: list[Spooled]) -> bool:
        """Results that the last session's workers finished after its last commit count as that session's.

        False if some are lost.
        """
        if (made := made_since(manifest.head, spool)) is None:
            return False
        if made:
            self._ctx.history.add_unsaved(self._ctx.me, count_of(manifest.head), made)
        before_them = self._tally
        self.spend(each.cost for each in made)
        for each in made:
            if isinstance(each.outcome, Failed):
                self._tally_failure(each.outcome)
                if each.receipt and each.details and each.id in self.children:  # its row has the cost
                    self.children[each.id].receipt = costs.Receipt(notes=each.receipt.notes)
                if not (each.outcome.infeasible and each.id):
                    continue  # the crash may have caused it, so its child, if that was saved, is evaluated again
            child = self.children.pop(each.id, None)
            self.note_finished([each.id])
            self.to_retry.pop(each.id)
            if isinstance(record := each.outcome, Failed):
                if child and child.parents:
                    self.islands.note_attempts(child.island)
            elif isinstance(record, float):
                self.outbox.note_dropped((record * self._ctx.sign + 0.0, each.id), waited_s=math.inf)
            else:
                self._post_late(record, child.parents if child else ())
                self.islands.add_result(child.island if child else OPEN, record, child.parents if child else ())
                self.note_spooled(record.bundle)
        self.inherited = [child for child in self.inherited if child.id in self.children]
        self._tallies.credit(manifest.version.session, before_them, self._tally)
        self._descend_from(counting(manifest.head, made))
        return True

    def record_descent(self, undone: Iterable[Session] = ()) -> None:
        """In the history, with the sessions of which this state lacks some work."""
        earlier, heard = ({each.session: each.evaluations for each in part} for part in (self._vector.earlier, undone))
        count = Count(self.evaluations, self._ctx.session, self.made)
        self._ctx.history.add_descent(self._ctx.me, Descent(count, self._sessions.late | earlier, heard))

    def _descend_from(self, head: Head, sessions: Record | None = None) -> None:
        vector = head.stamp.vector
        self._began = max(self._began, vector.current.began)  # or a clock that was set back would age this session
        self._vector = self._sessions.merge(self.vector.merge(vector), head, sessions)
        if self._vector.watermark.evaluations:
            self._tally = self._tallies.raise_to(self._tally, self._sessions.tally)
        before, self.evaluations = self.evaluations, self._vector.evaluations
        if self.evaluations != before:
            self.record_descent()


def _by_bundle(records: Iterable[Record]) -> dict[Bundle, Record]:
    return {bundle: record for record in records if (bundle := record.bundle)}
