"""The facts as a register that every peer holds a copy of (P4).

A *ballot* writes the asker's facts to each peer and reads that peer's in return. It *carries* if a majority of the
roster voted, and a peer votes only if:

1. it has synced the ballot's facts;
2. it has caught up since its boot (see `catchup`), for any restart may be from an old disk;
3. it knows exactly the boots that the asker knew.

The third rule is a crash vector compared by digest. Without it a peer could confirm a write, lose its disk, catch up
from peers that the write had not reached yet, and still count. With it, those peers know the new boot and abstain.

Two ballots that carry share a voter, so the later one reads whatever the earlier one wrote. `settle` reads and then
writes back, so what it returns is never less than anything that any peer returned before.
"""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass

import msgspec

from evoring.peer.context import Context
from evoring.peer.quorum.facts import Facts
from evoring.peer.quorum.poll import Poller, Question, Tally
from evoring.peer.ring import peerset
from evoring.peer.ring.members import NEWS_ROWS, Presence
from evoring.peer.ring.news import NewsDesk
from evoring.peer.ring.rpc import ANYONE, Message
from evoring.peer.waiting import now

KEY = "facts"
SETTLE_S = 3.0
BALLOTS_PER_SETTLE = 6
NEW_BOOT_S = 1.0


class Votes(Message, frozen=True):
    agreed: bytes = b""  # peers that meet rules 1 and 3
    voted: bytes = b""  # those of them that meet rule 2
    doubtful: bytes = b""  # those of them whose disk is known to be empty or old
    busy: bytes = b""  # peers with results that are not archived yet
    facts: Facts | None = None  # if other than the ballot's
    news: list[Presence] = msgspec.field(default_factory=list)


class Ballot(Question[Votes], frozen=True):
    boots_digest: int
    news: list[Presence]
    facts: Facts | bytes  # or only their digest, when everyone is expected to have them
    registers_boots: bool

    def combine(self, answers: list[Votes]) -> Votes:
        facts = None
        for answer in answers:
            if answer.facts is not None:
                facts = answer.facts.merge(facts or answer.facts)
        return Votes(
            peerset.union(answer.agreed for answer in answers),
            peerset.union(answer.voted for answer in answers),
            peerset.union(answer.doubtful for answer in answers),
            peerset.union(answer.busy for answer in answers),
            facts,
            list(dict.fromkeys(row for answer in answers for row in answer.news))[:NEWS_ROWS],
        )


class Saved(Message, frozen=True):
    facts: Facts
    trusted: bool  # this disk has been through a catch-up, and is not known to be old


@dataclass(frozen=True)
class Settled:
    facts: Facts  # synced on a majority
    busy: int


class Register:
    def __init__(self, ctx: Context, poller: Poller, news: NewsDesk) -> None:
        self.facts = Facts()
        self.voting_boot = 0  # the boot that has caught up
        self.trusted = False
        self.last_settled = Facts()
        self.listeners: list[Callable[[], None]] = []
        self.is_busy: Callable[[], bool] = lambda: False
        self._ctx = ctx
        self._poller = poller
        self._news = news
        self._saved = Saved(self.facts, False)
        self._saved_digest = self.facts.digest()
        self._only_me = peerset.pack(1 << ctx.me)
        ctx.rpc.serve(Ballot, self._on_ballot)

    @property
    def voting(self) -> bool:
        return self.voting_boot == self._ctx.members.mine.boot

    @property
    def copies(self) -> int:
        """How many copies of an archive entry this ring can keep."""
        return min(self._ctx.run.archive.copies, self.facts.unretired(self._ctx.run.peers).bit_count())

    async def load(self) -> None:
        if saved := await self._ctx.store.get(KEY, Saved):
            self._note_saved(saved)
            self.trusted = saved.trusted
            self.learn(saved.facts)

    def learn(self, facts: Facts) -> None:
        merged = self.facts.merge(facts)
        if merged != self.facts:
            self.facts = merged
            for listener in self.listeners:
                listener()

    async def sync(self) -> bool:
        """Whether all that was known at the call is now on this disk."""
        saved = Saved(self.facts, self.trusted)
        if saved != self._saved:
            if not await self._ctx.store.put(KEY, saved):
                return False
            self._note_saved(saved)
        return True

    async def settle(self, thorough: bool = False, brief: bool = False) -> Settled | None:
        """Facts that a majority has synced, and that cover all that were settled before. None without a majority.

        `thorough` also waits for the rest of the live peers. `brief` is for frequent reads.
        """
        members = self._ctx.members
        deadline = now() + SETTLE_S
        read: Facts | None = None
        busy = 0
        for attempt in range(BALLOTS_PER_SETTLE):
            written = self.facts
            by_digest = brief and attempt == 0 and written == self.last_settled
            tally = await self.ballot(by_digest=by_digest, thorough=thorough, retry=attempt > 0)
            busy |= peerset.unpack(tally.answer.busy)
            if self.carries(tally):
                read = read or written.merge(tally.answer.facts or written)
                if written.covers(read):
                    self.last_settled = self.last_settled.merge(written)
                    return Settled(written, busy)
            elif tally.answered.bit_count() < members.majority or now() > deadline or self._lacks_voters(tally):
                break
        return None

    async def ballot(
        self, by_digest: bool = False, thorough: bool = False, retry: bool = False, registers_boots: bool = False
    ) -> Tally[Votes]:
        members = self._ctx.members
        news = members.new_boots(float("inf") if retry else NEW_BOOT_S)
        ballot = Ballot(members.boots_digest, news, self.facts.digest() if by_digest else self.facts, registers_boots)

        def enough(tally: Tally[Votes]) -> bool:
            # Once those who abstained are too many, waiting for stragglers cannot help; another ballot may.
            abstained = tally.answered & ~peerset.unpack(tally.answer.voted)
            hopeless = len(members.alive()) - abstained.bit_count() < members.majority <= tally.answered.bit_count()
            return not thorough and (self.carries(tally) or (hopeless and not registers_boots))

        tally = await self._poller.poll(ballot, enough, thrifty=by_digest)
        members.merge(tally.answer.news)
        self.learn(tally.answer.facts or self.facts)
        return tally

    async def hand_over(self, twin_address: str) -> None:
        """The twin may have nobody else to learn the facts from."""
        await self._ctx.rpc.call(ANYONE, Ballot(0, [], self.facts, False), 0.5, 4, twin_address)

    def carries(self, tally: Tally[Votes]) -> bool:
        return peerset.unpack(tally.answer.voted).bit_count() >= self._ctx.members.majority

    def _lacks_voters(self, tally: Tally[Votes]) -> bool:
        not_caught_up = peerset.unpack(tally.answer.agreed) & ~peerset.unpack(tally.answer.voted)
        return self._ctx.members.size - not_caught_up.bit_count() < self._ctx.members.majority

    def _on_ballot(self, ballot: Ballot, sender: int) -> Votes | Awaitable[Votes]:
        self._ctx.members.merge(ballot.news)
        if isinstance(ballot.facts, bytes):
            synced = ballot.facts == self._saved_digest
            return self._vote(ballot, synced, same_facts=synced and self.facts == self._saved.facts)
        self.learn(ballot.facts)
        if self._saved.facts.covers(ballot.facts) and not ballot.registers_boots:
            return self._vote(ballot, True, same_facts=self.facts == ballot.facts)
        return self._vote_once_synced(ballot)

    async def _vote_once_synced(self, ballot: Ballot) -> Votes:
        synced = await self.sync() and (not ballot.registers_boots or await self._news.save())
        return self._vote(ballot, synced, same_facts=self.facts == ballot.facts)

    def _vote(self, ballot: Ballot, synced: bool, same_facts: bool) -> Votes:
        members, me = self._ctx.members, self._only_me
        same_boots = ballot.boots_digest == members.boots_digest
        agreed = synced and same_boots
        return Votes(
            me if agreed else b"",
            me if agreed and self.voting else b"",
            me if agreed and not self.trusted else b"",
            me if self.is_busy() else b"",
            None if same_facts else self.facts,
            [] if same_boots else members.new_boots(float("inf"))[-4:],
        )

    def _note_saved(self, saved: Saved) -> None:
        self._saved, self._saved_digest = saved, saved.facts.digest()
