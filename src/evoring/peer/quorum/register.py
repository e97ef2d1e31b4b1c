"""The facts as a register that every peer holds a copy of (P4), with the config that they name.

A *ballot* writes the asker's facts to each peer and reads that peer's in return. A peer *agrees* if:

1. it has synced the ballot's facts;
2. it has the ballot's config, and no later one;
3. it knows exactly the boots that the asker knew.

A ballot *carries* if a majority of the voters agree. That is enough to write. To read, each must also be *sure*: it has
caught up since its boot (see `catchup`), for any restart may be from an old disk.

The third rule is a crash vector compared by digest. Without it a peer could confirm a write, lose its disk, catch up
from peers that the write had not reached yet, and still count. With it, those peers know the new boot and abstain.

Two ballots that carry share a voter, so the later one reads whatever the earlier one wrote; `agreement` says why that
holds across epochs. `settle` reads and then writes back, so what it returns is never less than anything that any peer
returned before.
"""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from evoring.model.errors import Unsure
from evoring.model.search import configured
from evoring.peer.context import Context
from evoring.peer.quorum import stored
from evoring.peer.quorum.facts import Facts
from evoring.peer.quorum.poll import Poller, Question, Tally
from evoring.peer.ring import peerset
from evoring.peer.ring.config import Config, Phase, Version
from evoring.peer.ring.members import NEWS_ROWS, Presence
from evoring.peer.ring.news import NewsDesk
from evoring.peer.ring.rpc import ANYONE, Message
from evoring.peer.waiting import now

SETTLE_S = 3.0
BALLOTS_PER_SETTLE = 8
NEW_BOOT_S = 1.0
BRING_BACK = (
    "Start them, with their disks. If those are gone, start the ids on any machine with `evoring launch --ids`, or "
    "give them up for good with `evoring retire`."
)


class Votes(Message, frozen=True):
    agreed: bytes = b""  # a ballot that only registers boots does not ask for rule 1
    sure: bytes = b""
    busy: bytes = b""  # peers with results that are not archived yet
    exiting: bytes = b""
    facts: Facts | None = None  # if other than the ballot's
    config: Config | None = None  # if later than the ballot's
    news: list[Presence] = msgspec.field(default_factory=list)

    def voters(self, sure: bool) -> int:
        return peerset.unpack(self.sure if sure else self.agreed)


class Ballot(Question[Votes], frozen=True):
    version: Version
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
            peerset.union(answer.sure for answer in answers),
            peerset.union(answer.busy for answer in answers),
            peerset.union(answer.exiting for answer in answers),
            facts,
            max((answer.config for answer in answers if answer.config), key=lambda each: each.version, default=None),
            list(dict.fromkeys(row for answer in answers for row in answer.news))[:NEWS_ROWS],
        )


@dataclass(frozen=True)
class Settled:
    facts: Facts  # synced on a majority
    config: Config
    votes: Votes


class Register:
    def __init__(self, ctx: Context, poller: Poller, news: NewsDesk, is_busy: Callable[[], bool]) -> None:
        self.facts = Facts()
        self.last_settled = Facts()  # on a sure majority
        self.listeners: list[Callable[[], None]] = []  # told of new facts, and when this boot is admitted
        self.agreement_changed_at = now()
        self.forked = False
        self.exiting = False
        self._ctx = ctx
        self._poller = poller
        self._news = news
        self._is_busy = is_busy
        self._sure_boot: int | None = None
        self._saved = self.facts
        self._saved_config: Config | None = None
        self._saved_digest = self.facts.digest()
        self._only_me = peerset.pack(1 << ctx.me) if ctx.me != ANYONE else b""
        ctx.rpc.serve(Ballot, self._on_ballot)

    @property
    def sure(self) -> bool:
        return self._sure_boot == self._ctx.members.mine.boot

    @property
    def finished(self) -> bool:
        return self._ctx.config.phase == Phase.FINISHED

    @property
    def awaited(self) -> int:
        return self.facts.awaited(self._ctx.config)

    @property
    def unretired(self) -> int:
        return self._ctx.config.everyone & ~peerset.unpack(self.facts.retired)

    @property
    def keepers(self) -> int:
        """The voters that keep the best. A retired one is not waited for after a restart, so it never counts."""
        members = self._ctx.members
        voters = members.electorates[0] | members.electorates[-1]
        unretired = voters & ~peerset.unpack(self.facts.retired)
        return unretired if members.is_majority(unretired) else voters

    @property
    def copies(self) -> int:
        """How many copies of an entry this ring can keep."""
        return max(1, min(self._ctx.run.archive.copies, (self.unretired & self._ctx.config.staying).bit_count()))

    async def load(self) -> None:
        if saved := await self._ctx.store.read(lambda connection: stored.read(connection, self._ctx.run.peers)):
            self.learn(*saved)
            self._saved, self._saved_digest = self.facts, self.facts.digest()

    async def run(self) -> None:
        """Fetches any later config that a message has shown."""
        rpc = self._ctx.rpc
        while True:
            await rpc.is_behind.wait(3600)
            if rpc.ahead[0] > self._ctx.config.version and not await self.exchange_with(ANYONE, rpc.ahead[1], tries=2):
                rpc.ahead = self._ctx.config.version, ""

    def admit(self, boot: int) -> None:
        """The boot has caught up. Nothing comes of that if this peer has had to take another boot meanwhile."""
        if boot == self._ctx.members.mine.boot and not self.sure:
            self._sure_boot = boot
            self._ctx.log("voting")
            self._ctx.log("sure")
            self._tell_listeners()

    def learn(self, facts: Facts, config: Config | None = None) -> None:
        """Facts of a later epoch are ignored without its config, which this peer often has as the last proposal."""
        ctx, before = self._ctx, self.facts.agreement
        if facts.agreement.version <= before.version:
            config = ctx.config
        elif config is None or config.version != facts.agreement.version:
            config = before.accepted.config if before.accepted else None
            if config is None or config.version != facts.agreement.version:
                return
        merged = self.facts.merge(facts)
        if merged == self.facts:
            return
        if config is not ctx.config:
            merged = merged.merge(Facts(term=config.term, done=config.done, period=config.period))
            self._note_epoch(config)
        if config is not ctx.config or merged.agreement.carried != before.carried:
            ctx.members.follow(config, merged.agreement.electorates(config))
            joint = not merged.agreement.carried
            ctx.log("epoch", epoch=config.epoch, digest=config.version[1], members=len(config.members), joint=joint)
        if merged.agreement != before:
            self.agreement_changed_at = now()
        self.facts = self._trimmed(merged)
        self._tell_listeners()

    async def sync(self) -> bool:
        """Whether all that was known at the call is now on this disk."""
        saved, config = self.facts, self._ctx.config
        if saved != self._saved:
            changed = config if config is not self._saved_config and config.epoch else None
            if not await self._ctx.store.write(lambda connection: stored.write(connection, saved, changed)):
                return False
            self._saved, self._saved_digest, self._saved_config = saved, saved.digest(), config
        return True

    async def decide(self, decision: Facts | None = None) -> Facts:
        """Make an operator's decision durable, or only see that a majority is there. Raises Unsure."""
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
        busy = b""
        for attempt in range(BALLOTS_PER_SETTLE):
            written, config, electorates = self.facts, self._ctx.config, self._ctx.members.electorates
            is_known = written == self.last_settled and written.agreement.carried
            by_digest = sure and not thorough and attempt == 0 and is_known
            tally = await self.ballot(sure, by_digest=by_digest, thorough=thorough, retry=attempt > 0)
            busy = peerset.union((busy, tally.answer.busy))
            if electorates is not self._ctx.members.electorates:
                read = None
            elif self.carries(tally, sure):
                if read is None or read.agreement.version != config.version:
                    read = written.merge(tally.answer.facts or written)
                if written.covers(self._trimmed(read)):
                    if self.carries(tally, sure=True):
                        self.last_settled = self._trimmed(self.last_settled.merge(written))
                    return Settled(written, config, replace(tally.answer, busy=busy))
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
        """Nobody counts as agreeing if the voters have changed meanwhile."""
        members = self._ctx.members
        news, electorates = members.new_boots(float("inf") if retry else NEW_BOOT_S), members.electorates
        facts = self.facts.digest() if by_digest else self.facts
        ballot = Ballot(members.config.version, members.boots_digest, news, facts, registers_boots)

        def enough(tally: Tally[Votes]) -> bool:
            # Once those who abstained are too many, waiting for stragglers cannot help; another ballot may.
            abstained = tally.answered & ~tally.answer.voters(sure)
            hopeless = members.is_majority(tally.answered) and not members.is_majority(members.up & ~abstained)
            is_over = not thorough and (self.carries(tally, sure) or (hopeless and not registers_boots))
            return is_over or tally.answer.config is not None

        tally = await self._poller.poll(ballot, enough, thrifty=by_digest)
        self.learn(tally.answer.facts or self.facts, tally.answer.config)
        members.merge(tally.answer.news)
        if electorates is not members.electorates:
            tally.answer = replace(tally.answer, agreed=b"", sure=b"")
        return tally

    async def exchange_with(self, peer: int, address: str | None = None, tries: int = 4) -> bool:
        """Give one peer the facts and take its own. Whether it answered."""
        ballot = Ballot(self._ctx.config.version, 0, [], self.facts, False)
        votes = await self._ctx.rpc.call(peer, ballot, 0.5, tries, address)
        if votes is not None and votes.facts is not None:
            self.learn(votes.facts, votes.config)
        return votes is not None

    def carries(self, tally: Tally[Votes], sure: bool) -> bool:
        voters = tally.answer.voters(sure)
        return self._ctx.members.is_majority(voters & self.keepers if sure else voters)

    def absent(self) -> list[int]:
        """The keepers of the best that are down."""
        return peerset.ids(self.keepers & ~self._ctx.members.up)

    def no_majority(self) -> Unsure:
        members = self._ctx.members
        if members.margin < 0:
            up = len(members.alive())
            return Unsure(f"this peer reaches {up} of {members.size} peers, and needs {up - members.margin} to be sure")
        if absent := self.absent():
            ids = ",".join(map(str, absent))
            return Unsure(f"the ring has yet to hear from peers {ids}, which may know more than the rest. {BRING_BACK}")
        return Unsure("too few peers voted; some are still catching up after their start")

    def _note_epoch(self, config: Config) -> None:
        ctx = self._ctx
        if ctx.config.epoch and config.descends_from(ctx.config) is False:
            self.forked = True
            ctx.log("forked", epoch=ctx.config.epoch, replaced_by=config.epoch)
        ctx.run = replace(configured(ctx.run_file, config.settings), stop=config.stop or ctx.run_file.stop)

    def _trimmed(self, facts: Facts) -> Facts:
        retired = peerset.unpack(facts.retired) & self._ctx.members.counted
        return replace(facts, retired=peerset.pack(retired)) if facts.retired else facts

    def _lacks_voters(self, tally: Tally[Votes], sure: bool) -> bool:
        members = self._ctx.members
        not_caught_up = peerset.unpack(tally.answer.agreed) & ~tally.answer.voters(sure)
        return not (members.is_majority(tally.answered) and members.is_majority(members.counted & ~not_caught_up))

    def _on_ballot(self, ballot: Ballot, sender: int) -> Votes | Awaitable[Votes]:
        if isinstance(ballot.facts, bytes):
            self._ctx.members.merge(ballot.news)
            synced = ballot.facts == self._saved_digest
            return self._vote(ballot, synced, same_facts=synced and self.facts == self._saved)
        self.learn(ballot.facts)
        self._ctx.members.merge(ballot.news)
        if self._saved.covers(ballot.facts) and not ballot.registers_boots:
            return self._vote(ballot, True, same_facts=self.facts == ballot.facts)
        return self._vote_once_synced(ballot, is_learned=self.facts.covers(ballot.facts))

    async def _vote_once_synced(self, ballot: Ballot, is_learned: bool) -> Votes:
        synced = is_learned and await self.sync() and (not ballot.registers_boots or await self._news.save())
        return self._vote(ballot, synced, same_facts=self.facts == ballot.facts)

    def _vote(self, ballot: Ballot, synced: bool, same_facts: bool) -> Votes:
        members, me = self._ctx.members, self._only_me
        same_boots = ballot.boots_digest == members.boots_digest
        agrees = same_boots and ballot.version == members.config.version
        return Votes(
            me if agrees and (synced or ballot.registers_boots) else b"",
            me if agrees and synced and self.sure else b"",
            me if self._is_busy() else b"",
            me if self.exiting else b"",
            None if same_facts else self.facts,
            members.config if members.config.version > ballot.version else None,
            [] if same_boots else members.new_boots(float("inf"))[-4:],
        )

    def _tell_listeners(self) -> None:
        for listener in self.listeners:
            listener()
