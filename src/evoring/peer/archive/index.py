"""Which results are the leaders (P8). Every peer keeps the whole list, without the weights.

It holds each result at or above the floor that has had all its copies. Like the floor it merges in any order, so it is
forgotten only if a majority forget it. It says nothing of where the weights are, or whether they still exist.
"""

import bisect
import math
from collections.abc import Callable, Iterable

from evoring.peer.archive.store import Label, Rank, Segment, bucket_of
from evoring.peer.context import Context
from evoring.peer.quorum.register import Register
from evoring.peer.quorum.run_state import Best, Floor, RunState
from evoring.peer.rpc.calls import Request, transfer_timeout_s
from evoring.peer.rpc.scatter_gather import ScatterGather
from evoring.peer.storage import leaders
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.leaders import LOWEST, Coverage
from evoring.peer.waiting import now

LABEL_BYTES = 40
PEERS_TOLD = (2, 4)  # of a new leader, at least and at most
PARTS = 100  # on disk, before they are written again as one
COMMIT_DELAY_S = 0.5


class Leaders(Request[None], frozen=True):
    """A part of an index. The floor comes with it, since the sender has dropped what is below."""

    floor: Floor
    coverage: Coverage
    labels: list[Label]
    best: Best | None  # with any labels, so that none is above the receiver's best


class Delivered(Request[None], frozen=True):
    """For the receiver to report, in case the finder and all the holders fail before the next poll."""

    label: Label


class PullLeaders(Request[tuple[Leaders, float]], frozen=True):
    """Answered with the buckets that differ, and for how long that peer has been running."""

    digests: list[int]


class Index:
    def __init__(self, ctx: Context, register: Register, scatter: ScatterGather) -> None:
        self.ranking: list[Label] = []  # worst first; replaced, never changed
        self.is_held = bytearray()  # a digit for each of those, which `holdings` sets
        self.coverage = Coverage()
        self.saved_digest: int | None = None
        self.listeners: list[Callable[[bytes], None]] = []  # told the id of each label that is added or changed
        self._ctx = ctx
        self._register = register
        self._scatter = scatter
        self._all = Segment()
        self._unsaved: list[Label] = []
        self._told: list[Label] = []
        self._saved_coverage = self.coverage
        self._parts = 0
        self._began = math.inf
        self._is_saving = False
        self._floor = LOWEST
        register.listeners.append(self._follow_the_floor)
        scatter.subscribe(Leaders, self._on_leaders)
        ctx.rpc.serve(Delivered, lambda delivered, _: self._told.append(delivered.label))
        ctx.rpc.serve(PullLeaders, self._on_pull)

    @property
    def digest(self) -> int:
        return sum(self._all.digests) % 2**61

    def get(self, id: bytes) -> Label | None:
        return self._all.entries.get(id)

    def has(self, rank: Rank) -> bool:
        """This evaluation, or a better one."""
        known = self._all.entries.get(rank[1])
        return known is not None and known.score >= rank[0]

    def is_news(self, label: Label) -> bool:
        known = self._all.entries.get(label.id)
        return known is None or known.score < label.score or label.is_archived > known.is_archived

    def part(self, labels: list[Label]) -> Leaders:
        run_state = self._register.run_state
        return Leaders(run_state.floor, self.coverage, labels, run_state.best if labels else None)

    def merge(self, part: Leaders) -> list[Label]:
        """Gives what was new."""
        self._register.merge(RunState(best=part.best, floor=part.floor))
        self.coverage = self.coverage.merge(part.coverage)
        return self.add(part.labels)

    def add(self, labels: Iterable[Label]) -> list[Label]:
        floor, added = self._register.run_state.floor.rank, dict[bytes, Label]()
        ranking = self.ranking
        for label in labels:
            if label >= floor and self.is_news(label):
                ranking = ranking if added else list(ranking)
                known = self.get(label.id)
                is_archived = label.is_archived or (known and known.is_archived)
                retention = Retention.ARCHIVED if is_archived else Retention.LEADER
                added[label.id] = Label(*max(label, known or label)[:3], retention)
                self._put(ranking, added[label.id], known)
                for listener in self.listeners:
                    listener(label.id)
        self.ranking = ranking
        self._unsaved += added.values()
        return list(added.values())

    def _put(self, ranking: list[Label], label: Label, known: Label | None) -> None:
        """One that has only been archived keeps its place."""
        if known:
            self._all.remove(known)
            ranking[place := bisect.bisect_left(ranking, known)] = label
            if known.score != label.score:
                del ranking[place], self.is_held[place]
        self._all.add(label)
        if not known or known.score != label.score:
            ranking.insert(place := bisect.bisect(ranking, label), label)
            self.is_held.insert(place, ord("0"))

    def announce(self, label: Label, holders: list[int]) -> None:
        """One that has all its copies. A submit goes to all at once, for its client's next `top`.

        Others go to peers that hold no copy, and so do not crash with those that do. In a small ring they are so many
        that no majority is without a peer that knows.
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
        """Those that this index still lacks."""
        floor = self._register.run_state.floor.rank
        self._told = [label for label in self._told if label >= floor and self.is_news(label)]
        return self._told

    async def pull(self, peer: int, as_of: float = math.inf) -> list[Label] | None:
        """What was new. Unless that is None, this index now has all that the peer's had at that ring time."""
        timeout_s = transfer_timeout_s(LABEL_BYTES * self._ctx.run.archive.size) / 4
        reply = await self._ctx.rpc.call(peer, PullLeaders(list(self._all.digests)), timeout_s, tries=2)
        return self.merge(reply[0]) if reply and self._ctx.ring_time() - reply[1] <= as_of else None

    async def load(self) -> None:
        self._began = now()
        if saved := await self._ctx.store.read(leaders.read):
            self.coverage = self.coverage.merge(saved[0])
            self.add(map(Label._make, saved[1]))

    def save_soon(self) -> None:
        if not self._is_saving and (self.saved_digest, self._saved_coverage) != (self.digest, self.coverage):
            self._is_saving = True
            self._ctx.spawn(self._save())

    async def _save(self) -> None:
        number, digest, coverage = self._parts % PARTS, self.digest, self.coverage
        part, self._unsaved = (coverage, list[leaders.Leader](self._unsaved if number else self.ranking)), []
        is_saved = await self._ctx.store.write(
            lambda connection: leaders.write(connection, number, part), COMMIT_DELAY_S
        )
        self._parts, self._is_saving = number + 1 if is_saved else 0, False
        if is_saved:
            self.saved_digest, self._saved_coverage = digest, coverage

    def _follow_the_floor(self) -> None:
        before, self._floor = self._floor, self._register.run_state.floor.rank
        if self._floor < before:  # it was a fork's, and that side has dropped the results below it
            self.coverage = self.coverage.merge(Coverage(gap=leaders.just_below(before)))
        if below := bisect.bisect_left(self.ranking, self._floor):
            for label in self.ranking[:below]:
                self._all.remove(label)
            self.ranking = self.ranking[below:]
            del self.is_held[:below]

    def _on_leaders(self, part: Leaders, sender: int) -> None:
        self.merge(part)

    def _on_pull(self, request: PullLeaders, sender: int) -> tuple[Leaders, float]:
        differs = [mine != theirs for mine, theirs in zip(self._all.digests, request.digests, strict=True)]
        return self.part([label for label in self.ranking if differs[bucket_of(label.id)]]), now() - self._began
