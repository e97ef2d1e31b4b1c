"""The facts as a register that every peer holds a copy of (P4).

A *ballot* writes the asker's facts to each peer and reads that peer's in return. It *carries* if a majority of the
roster voted, and a peer votes only if:

1. it has synced the ballot's facts;
2. it has caught up since its boot (see `catchup`), for any restart may be from an old disk;
3. it knows exactly the boots that the asker knew.

The third rule is a crash vector compared by digest. Without it a peer could confirm a write, lose its disk, catch up
from peers that the write had not reached yet, and still count. With it, those peers know the new boot and abstain.

A ballot that reads the best, or starts or finishes the run, asks more of the second rule: it counts only the voters
that are *sure*.

Two ballots that carry share a voter, so the later one reads whatever the earlier one wrote. `settle` reads and then
writes back, so what it returns is never less than anything that any peer returned before.
"""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass

import msgspec

from evoring.model.errors import Unsure
from evoring.peer.context import Context
from evoring.peer.quorum.facts import Facts
from evoring.peer.quorum.poll import Poller, Question, Tally
from evoring.peer.ring import peerset
from evoring.peer.ring.members import NEWS_ROWS, Presence
from evoring.peer.ring.news import NewsDesk
from evoring.peer.ring.rpc import Message
from evoring.peer.waiting import now

KEY = "facts"
SETTLE_S = 3.0
BALLOTS_PER_SETTLE = 6
NEW_BOOT_S = 1.0
BRING_BACK = (
    "Start them, with their disks. If those are gone, start the ids on any machine with `evoring launch --ids`. "
    "`evoring retire` gives them up for good, but works only if at most a tenth of the ring is absent."
)


class Votes(Message, frozen=True):
    agreed: bytes = b""  # peers that meet rule 3, and rule 1 unless the ballot only registers boots
    voted: bytes = b""  # those that meet all three
    sure: bytes = b""  # those of them that may vouch for the best
    busy: bytes = b""  # peers with results that are not archived yet
    facts: Facts | None = None  # if other than the ballot's
    news: list[Presence] = msgspec.field(default_factory=list)

    def voters(self, sure: bool) -> int:
        return peerset.unpack(self.sure if sure else self.voted)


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
            peerset.union(answer.sure for answer in answers),
            peerset.union(answer.busy for answer in answers),
            facts,
            list(dict.fromkeys(row for answer in answers for row in answer.news))[:NEWS_ROWS],
        )


@dataclass(frozen=True)
class Settled:
    facts: Facts  # synced on a majority
    busy: int


class Register:
    def __init__(self, ctx: Context, poller: Poller, news: NewsDesk) -> None:
        self.facts = Facts()
        self.last_settled = Facts()  # on a sure majority
        self.listeners: list[Callable[[], None]] = []  # told of new facts, and when this boot is admitted
        self.is_busy: Callable[[], bool] = lambda: False
        self._ctx = ctx
        self._poller = poller
        self._news = news
        self._voting_boot = self._sure_boot = 0
        self._saved = self.facts
        self._saved_digest = self.facts.digest()
        self._only_me = peerset.pack(1 << ctx.me)
        ctx.rpc.serve(Ballot, self._on_ballot)

    @property
    def voting(self) -> bool:
        return self._voting_boot == self._ctx.members.mine.boot

    @property
    def sure(self) -> bool:
        return self._sure_boot == self._ctx.members.mine.boot

    @property
    def copies(self) -> int:
        """How many copies of an archive entry this ring can keep."""
        return min(self._ctx.run.archive.copies, self.facts.unretired(self._ctx.run.peers).bit_count())

    async def load(self) -> None:
        if saved := await self._ctx.store.get(KEY, Facts):
            self._note_saved(saved)
            self.learn(saved)

    def admit(self, boot: int, sure: bool) -> None:
        """The boot has caught up. Nothing comes of that if this peer has had to take another boot meanwhile."""
        if boot != self._ctx.members.mine.boot or self.sure or (self.voting and not sure):
            return
        if not self.voting:
            self._voting_boot = boot
            self._ctx.log("voting")
        if sure:
            self._sure_boot = boot
            self._ctx.log("sure")
        self._tell_listeners()

    def learn(self, facts: Facts) -> None:
        merged = self.facts.merge(facts)
        if merged != self.facts:
            self.facts = merged
            self._tell_listeners()

    async def sync(self) -> bool:
        """Whether all that was known at the call is now on this disk."""
        saved = self.facts
        if saved != self._saved:
            if not await self._ctx.store.put(KEY, saved):
                return False
            self._note_saved(saved)
        return True

    async def decide(self, decision: Facts | None = None) -> Facts:
        """Make an operator's decision durable, or only read what has been decided. Raises Unsure."""
        self.learn(decision or self.facts)
        if (settled := await self.settle()) is None:
            raise self.no_majority()
        return settled.facts

    async def settle(self, thorough: bool = False, sure: bool = False) -> Settled | None:
        """Facts that a majority has synced, and that cover all that were settled before. None without a majority.

        `thorough` also waits for the rest of the live peers. `sure` counts only sure voters.
        """
        deadline = now() + SETTLE_S
        read: Facts | None = None
        busy = 0
        for attempt in range(BALLOTS_PER_SETTLE):
            written = self.facts
            by_digest = sure and not thorough and attempt == 0 and written == self.last_settled
            tally = await self.ballot(sure, by_digest=by_digest, thorough=thorough, retry=attempt > 0)
            busy |= peerset.unpack(tally.answer.busy)
            if self.carries(tally, sure):
                read = read or written.merge(tally.answer.facts or written)
                if written.covers(read):
                    if self.carries(tally, sure=True):
                        self.last_settled = self.last_settled.merge(written)
                    return Settled(written, busy)
            elif now() > deadline or self._lacks_voters(tally, sure):
                break
        return None

    async def ballot(
        self,
        sure: bool = False,
        by_digest: bool = False,
        thorough: bool = False,
        retry: bool = False,
        registers_boots: bool = False,
    ) -> Tally[Votes]:
        members = self._ctx.members
        news = members.new_boots(float("inf") if retry else NEW_BOOT_S)
        ballot = Ballot(members.boots_digest, news, self.facts.digest() if by_digest else self.facts, registers_boots)

        def enough(tally: Tally[Votes]) -> bool:
            # Once those who abstained are too many, waiting for stragglers cannot help; another ballot may.
            abstained = tally.answered & ~tally.answer.voters(sure)
            hopeless = len(members.alive()) - abstained.bit_count() < members.majority <= tally.answered.bit_count()
            return not thorough and (self.carries(tally, sure) or (hopeless and not registers_boots))

        tally = await self._poller.poll(ballot, enough, thrifty=by_digest)
        members.merge(tally.answer.news)
        self.learn(tally.answer.facts or self.facts)
        return tally

    async def exchange_with(self, peer: int, address: str | None = None) -> bool:
        """Give one peer the facts and take its own. Whether it answered."""
        votes = await self._ctx.rpc.call(peer, Ballot(0, [], self.facts, False), 0.5, 4, address)
        if votes is not None and votes.facts is not None:
            self.learn(votes.facts)
        return votes is not None

    def carries(self, tally: Tally[Votes], sure: bool) -> bool:
        return self.is_majority(tally.answer.voters(sure), sure)

    def is_majority(self, voters: int, sure: bool) -> bool:
        counted = voters & self.facts.keepers(self._ctx.run.peers) if sure else voters
        return counted.bit_count() >= self._ctx.members.majority

    def absent(self) -> list[int]:
        """The keepers of the best that are down."""
        members = self._ctx.members
        return [peer for peer in peerset.ids(self.facts.keepers(members.size)) if not members.is_alive(peer)]

    def no_majority(self) -> Unsure:
        members = self._ctx.members
        if (up := len(members.alive())) < members.majority:
            return Unsure(f"this peer reaches {up} of {members.size} peers, and needs {members.majority} to be sure")
        if absent := self.absent():
            ids = ",".join(map(str, absent))
            return Unsure(f"the ring has yet to hear from peers {ids}, which may know more than the rest. {BRING_BACK}")
        return Unsure(f"fewer than {members.majority} peers voted; some are still catching up after their start")

    def _lacks_voters(self, tally: Tally[Votes], sure: bool) -> bool:
        members = self._ctx.members
        not_caught_up = peerset.unpack(tally.answer.agreed) & ~tally.answer.voters(sure)
        return min(tally.answered.bit_count(), members.size - not_caught_up.bit_count()) < members.majority

    def _on_ballot(self, ballot: Ballot, sender: int) -> Votes | Awaitable[Votes]:
        self._ctx.members.merge(ballot.news)
        if isinstance(ballot.facts, bytes):
            synced = ballot.facts == self._saved_digest
            return self._vote(ballot, synced, same_facts=synced and self.facts == self._saved)
        self.learn(ballot.facts)
        if self._saved.covers(ballot.facts) and not ballot.registers_boots:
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
            me if agreed or (same_boots and ballot.registers_boots) else b"",
            me if agreed and self.voting else b"",
            me if agreed and self.sure else b"",
            me if self.is_busy() else b"",
            None if same_facts else self.facts,
            [] if same_boots else members.new_boots(float("inf"))[-4:],
        )

    def _note_saved(self, saved: Facts) -> None:
        self._saved, self._saved_digest = saved, saved.digest()

    def _tell_listeners(self) -> None:
        for listener in self.listeners:
            listener()
