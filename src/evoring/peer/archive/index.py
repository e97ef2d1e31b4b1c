"""Which results are the leaders (P8). Every peer keeps the whole list, without the weights.

Of the results that have had all their copies, it holds those at or above the floor, and the elites (`model/elites.py`).
Like the floor it merges in any order, so it is forgotten only if a majority forget it. It says nothing of where the
weights are, or whether they still exist.
"""

import asyncio
import bisect
import itertools
import math
from collections import deque
from collections.abc import Callable, Iterable

from evoring.peer.archive.budget import expected_elites
from evoring.peer.archive.index_log import IndexLog
from evoring.peer.archive.store import Label, Rank, Segment, bucket_of
from evoring.peer.consensus.register import Register
from evoring.peer.consensus.run_state import Best, Floor, RunState
from evoring.peer.context import Context
from evoring.peer.rpc.calls import Request, transfer_timeout_s
from evoring.peer.rpc.scatter_gather import ScatterGather
from evoring.peer.storage import leaders
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.leaders import LOWEST, Coverage, Edition
from evoring.peer.storage.leaders import Proof as Proof
from evoring.peer.waiting import in_slices, now

LABEL_BYTES = 40
PAGE_LABELS = 4000
PEERS_TOLD = (2, 4)  # of a new leader, at least and at most
PARTS = 100  # on disk, before they are written again as one
COMMIT_DELAY_S = 0.5
DIGESTS_REMEMBERED = 16


class Leaders(Request[None], frozen=True):
    """A part of an index. The floor comes with it, since the sender has dropped what is below."""

    floor: Floor
    coverage: Coverage
    labels: list[Label]
    best: Best | None  # with any labels, so that none is above the receiver's best
    proof: Proof | None = None


class Delivered(Request[None], frozen=True):
    """For the receiver to report, in case the finder and all the holders fail before the next poll."""

    label: Label


class PullLeaders(Request[tuple[Leaders, float]], frozen=True):
    """Answered with a page of what the asker may lack, worst first, and for how long that peer has been running."""

    gives_way = True
    digests: list[int]  # of the buckets
    earlier: list[int]  # of the whole; see `index_log`
    after: Rank


class Index:
    def __init__(self, ctx: Context, register: Register, scatter: ScatterGather) -> None:
        self.labels: list[Label] = []  # worst first; replaced, never changed
        self.is_held = bytearray()  # a digit for each of those, which `holdings` sets
        self.coverage = Coverage()
        self.covers = Edition()  # its elites are no worse than any that were shown up to this one
        self.log = IndexLog()
        self.saved_digest: int | None = None
        self.listeners: list[Callable[[bytes], None]] = []  # told the id of each label that is added or changed
        self._ctx = ctx
        self._register = register
        self._scatter = scatter
        self._all = Segment()
        self._unplaced: dict[bytes, Label] = {}  # by id, while they are being added
        self._unsaved: list[Label] = []
        self._told: list[Label] = []
        self._saved_coverage = self.coverage
        self._parts = 0
        self._began = math.inf
        self._saving: asyncio.Task[None] | None = None
        self._saved_covers = self.covers
        self._elite_digests = deque([ctx.elites.digest], DIGESTS_REMEMBERED)
        self._ranking = self.labels, self.labels  # with the labels that it was taken from
        self._floor = LOWEST
        register.listeners.append(self._follow_the_floor)
        scatter.subscribe(Leaders, self._on_leaders)
        ctx.rpc.serve(Delivered, lambda delivered, _: self._told.append(delivered.label))
        ctx.rpc.serve(PullLeaders, self._on_pull)

    @property
    def ranking(self) -> list[Label]:
        """The labels without those that lead only as elites."""
        if not self._ctx.has_elites:
            return self.labels
        if self._ranking[0] is not self.labels:
            above = self.labels[bisect.bisect_left(self.labels, self._floor) :]
            self._ranking = self.labels, [label for label in above if not label.is_repeat]
        return self._ranking[1]

    @property
    def digest(self) -> int:
        return sum(self._all.digests) % 2**61

    def get(self, id: bytes) -> Label | None:
        return self._all.entries.get(id)

    def has(self, rank: Rank) -> bool:
        """Whether its id is listed at this rank or a higher one. That says nothing of which result it names."""
        known = self._all.entries.get(rank[1])
        return known is not None and known.score >= rank[0]

    def lacks(self, label: Label) -> bool:
        """Whether its id names neither this result here, nor one that outdoes it."""
        known = self._all.entries.get(label.id)
        return known is None or label.outdoes(known)

    def is_news(self, label: Label) -> bool:
        if (known := self._all.entries.get(label.id)) is None or known == label:
            return known is None
        if label.is_a_repeat_beside(known):
            return self.is_news(repeat := label.as_repeat()) and self.would_keep(repeat)
        return (label.precedence, label.is_archived) > (known.precedence, known.is_archived)

    def would_keep(self, label: Label) -> bool:
        return label.leads(self._register.run_state.floor.rank, self._ctx.elites)

    def lacks_the_elite(self, label: Label) -> bool:
        label = label._replace(retention=Retention.LEADER)
        return self.is_news(label) and self._ctx.elites.would_keep(label.score, label.id, label.traits)

    def has_covered(self, edition: Edition) -> bool:
        if all(digest in self._elite_digests for digest in edition.digests):
            self.covers = self.covers.merge(edition)
        return self.covers.includes(edition)

    def take_proof(self, proof: Proof | None) -> None:
        if proof and proof[1] in self._elite_digests:
            self.covers = self.covers.merge(proof[0])

    @property
    def _proof(self) -> Proof | None:
        return (self.covers, self._ctx.elites.digest) if self.covers.number else None

    def part(self, labels: list[Label]) -> Leaders:
        run_state = self._register.run_state
        return Leaders(run_state.floor, self.coverage, labels, run_state.best if labels else None, self._proof)

    def merge(self, part: Leaders) -> list[Label]:
        """Gives what was new."""
        known = self._register.run_state
        if part.floor != known.floor or part.best not in (None, known.best):
            self._register.merge(RunState(best=part.best, floor=part.floor))
        self.coverage = self.coverage.merge(part.coverage)
        added = self.add(part.labels)
        self.take_proof(part.proof)
        return added

    def add(self, labels: Iterable[Label]) -> list[Label]:
        floor, added = self._register.run_state.floor.rank, dict[bytes, Label]()
        for label in labels:
            if self.is_news(label):
                label = label.as_repeat() if label.is_a_repeat_beside(self.get(label.id)) else label
                if label.leads(floor, self._ctx.elites):
                    self.labels = self.labels if added else list(self.labels)
                    self._enter(label, added)
        if self._unplaced:
            self._place()
        if self._ctx.elites.digest != self._elite_digests[-1]:
            self._elite_digests.append(self._ctx.elites.digest)
        news = [label for id, label in added.items() if id in self._all.entries]
        self._unsaved += news
        if added:
            self.log.note_change(self.digest, added)
        return news

    def _enter(self, label: Label, added: dict[bytes, Label]) -> None:
        elites, known = self._ctx.elites, self.get(label.id)
        retention = Retention.ARCHIVED if label.is_archived else Retention.LEADER
        is_new = known is None or label.outdoes(known)
        score, id, size_bytes, _, traits = known if known and not is_new else label
        added[id] = Label(score, id, size_bytes, retention, traits)
        self._put(added[id], known)
        for listener in self.listeners:
            listener(id)
        if traits and is_new:
            repeat = known.as_repeat() if known and id in elites else None
            elites.discard(id)
            for beaten in [self._all.entries[each] for each in elites.add(score, id, traits)]:
                if beaten < self._floor or beaten.is_repeat:
                    self._unplace(beaten)
                    self._forget(beaten)
            if repeat and self.is_news(repeat) and self.would_keep(repeat):
                self._enter(repeat, added)

    def _forget(self, label: Label) -> None:
        self._all.remove(label)
        for listener in self.listeners if label.traits else ():
            listener(label.id)

    def _put(self, label: Label, known: Label | None) -> None:
        """One that has only been archived keeps its place."""
        if known:
            self._all.remove(known)
        self._all.add(label)
        if known and known.score == label.score and known.id not in self._unplaced:
            self.labels[bisect.bisect_left(self.labels, known)] = label
            return
        if known:
            self._unplace(known)
        self._unplaced[label.id] = label

    def _unplace(self, label: Label) -> None:
        if not self._unplaced.pop(label.id, None):
            del self.labels[(place := bisect.bisect_left(self.labels, label))], self.is_held[place]

    def _place(self) -> None:
        """In one pass, since each insertion would move the rest of the list."""
        labels, is_held, done = list[Label](), bytearray(), 0
        for label in sorted(self._unplaced.values()):
            place = bisect.bisect(self.labels, label, done)
            labels += [*self.labels[done:place], label]
            is_held += self.is_held[done:place] + b"0"
            done = place
        labels += self.labels[done:]
        self.labels, self.is_held, self._unplaced = labels, is_held + self.is_held[done:], {}

    def announce(self, label: Label, holders: list[int]) -> None:
        """Tells other peers of a leader that has all its copies.

        A submit is told to all at once, for its client's next `top`. Other leaders are told to peers that hold no copy,
        and so do not crash with those that do. In a small ring so many are told that no majority is without a peer that
        knows.
        """
        members = self._ctx.members
        if not label.is_archived:
            knowing, (least, most) = {members.me, *holders}, PEERS_TOLD
            count = min(max(least, (members.size + 1) // 2 - len(knowing)), most)
            others = [peer for peer in members.others(count + len(holders)) if peer not in knowing]
            self._ctx.rpc.tell(others[:count], Delivered(label))
        elif self.add([label]):
            self._scatter.broadcast(self.part([label]))

    def announced(self) -> list[Label]:
        """The leaders that this peer has been told of, and that its index still lacks."""
        self._told = [label for label in self._told if self.is_news(label) and self.would_keep(label)]
        return self._told

    async def pull(self, peer: int, as_of: float = math.inf) -> list[Label] | None:
        """What was new. Unless that is None, this index now has all that the peer's had at that ring time."""
        ctx, pages, news = self._ctx, list[Leaders](), list[Label]()
        timeout_s = transfer_timeout_s(LABEL_BYTES * min(ctx.run.archive.size + expected_elites(ctx.run), PAGE_LABELS))
        earlier, after = [*self.log.shared, self.digest], LOWEST
        while not pages or len(pages[-1].labels) == PAGE_LABELS:
            request, asked_at = PullLeaders(list(self._all.digests), earlier, after), ctx.ring_time()
            reply = await ctx.rpc.call(peer, request, timeout_s / 4, tries=2)
            if not reply or ctx.ring_time() - reply[1] > as_of:
                return None
            pages.append(part := reply[0])
            as_of, after = min(as_of, asked_at), part.labels[-1][:2] if part.labels else after
            self._register.merge(RunState(best=part.best, floor=part.floor))
            news += [label async for some in in_slices(part.labels) for label in self.add(some)]
        self.coverage = self.coverage.merge(pages[0].coverage)  # the later ones may speak of what came meanwhile
        self.covers = self.covers.merge(pages[0].proof[0]) if pages[0].proof else self.covers
        return news

    async def load(self) -> None:
        self._began = now()
        if saved := await self._ctx.store.read(leaders.read):
            self.coverage = self.coverage.merge(saved[0])
            async for some in in_slices(sorted(saved[1])):
                self.add(some)
            self.log.note_shared(self.digest)
        if self._ctx.has_elites:
            self.take_proof(await self._ctx.store.read(leaders.read_proof))

    def save_soon(self, delay_s: float = COMMIT_DELAY_S) -> None:
        saved = self.saved_digest, self._saved_coverage, self._saved_covers
        if not self._saving and saved != (self.digest, self.coverage, self.covers):
            self._saving = self._ctx.spawn(self._save(delay_s))

    async def save_with(self, edition: Edition) -> bool:
        """Whether the disk now has an index that covers it. A write that is under way may be too early for that."""
        for _ in range(2):
            if not self._saved_covers.includes(edition):
                self.save_soon(0.0)
                assert self._saving
                await asyncio.shield(self._saving)
        return self._saved_covers.includes(edition)

    async def _save(self, delay_s: float) -> None:
        number, state, proof = self._parts % PARTS, (self.digest, self.coverage, self.covers), self._proof
        part, self._unsaved = (self.coverage, self._unsaved if number else self.labels), []
        is_saved = await self._ctx.store.write(
            lambda connection: leaders.write(connection, number, part, proof), delay_s
        )
        self._parts, self._saving = number + 1 if is_saved else 0, None
        if is_saved:
            self.saved_digest, self._saved_coverage, self._saved_covers = state

    def _follow_the_floor(self) -> None:
        before, self._floor = self._floor, self._register.run_state.floor.rank
        if self._floor < before:  # it was a fork's, and that side has dropped the results below it
            self.coverage = self.coverage.merge(Coverage(gap=leaders.just_below(before)))
            self.log.shared.clear()
        start, end = (bisect.bisect_left(self.labels, rank) for rank in (before, self._floor))
        if start != end:
            end = max(start, end)
            passed = self.labels[start:end]
            stays = [label.id in self._ctx.elites for label in passed]
            for label in (each for each in passed if each.id not in self._ctx.elites):
                self._forget(label)
            self.labels = [*self.labels[:start], *itertools.compress(passed, stays), *self.labels[end:]]
            self.is_held[start:end] = itertools.compress(self.is_held[start:end], stays)
            self.log.note_change(self.digest)

    def _on_leaders(self, part: Leaders, sender: int) -> None:
        self.merge(part)

    def _on_pull(self, request: PullLeaders, sender: int) -> tuple[Leaders, float]:
        differs = [mine != theirs for mine, theirs in zip(self._all.digests, request.digests, strict=True)]
        ids = self.log.since(request.earlier)
        labels = self.labels if ids is None else sorted(filter(None, map(self.get, ids)))
        later = itertools.islice(labels, bisect.bisect(labels, request.after, key=lambda label: label[:2]), None)
        page = itertools.islice((label for label in later if differs[bucket_of(label.id)]), PAGE_LABELS)
        return self.part(list(page)), now() - self._began
