"""The run state as a register (ABD) that every peer holds a copy of (P4), with the config that they name.

A *quorum round* writes the asker's run state to each peer and reads that peer's in return. A peer *agrees* if:

1. it has synced the quorum round's run state;
2. it has the quorum round's config, and no later one;
3. it knows exactly the incarnations that the asker knew.

A round has a quorum if a majority of the voters agree. That is enough to write. To read, each must also have *caught
up* since its start (see `recovery`), for any restart may be from an old disk.

The third rule is a crash vector compared by digest. Without it a peer could confirm a write, lose its disk, catch up
from peers that the write had not reached yet, and still count. With it, those peers know the new incarnation and
abstain.

A vote also says whether the peer's disk is known to be *lost*: empty, damaged or a copy, and not caught up since.

In a large ring a quorum must also have a few of the `committee`.

Two rounds with a quorum share a voter, so the later one reads whatever the earlier one wrote; `agreement` says why
that holds across epochs. `read_with_writeback` reads and then writes back, so what it returns is never less than
anything that any peer returned before.
"""

import asyncio
import sqlite3
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

import msgspec
from msgspec.structs import replace

from evoring.model.errors import Unsure
from evoring.model.search import configured
from evoring.peer.consensus import stored
from evoring.peer.consensus.committee import committee, meets_every_read_quorum, read_quorum
from evoring.peer.consensus.differences import RecentDifferences, Update
from evoring.peer.consensus.run_state import RunState
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.config import Config, Phase, Version
from evoring.peer.membership.gossip import Gossip
from evoring.peer.membership.members import NEWS_ROWS, MemberState
from evoring.peer.membership.peerset import NOBODY, PeerSet
from evoring.peer.rpc.calls import ANYONE, Message
from evoring.peer.rpc.scatter_gather import Query, Replies, ScatterGather
from evoring.peer.storage.meta import NO_MARK
from evoring.peer.waiting import now

READ_S = 3.0
ROUNDS_PER_READ = 8
CONFIRM_S = 0.03
NEW_INCARNATION_S = 1.0
BRING_BACK = "Start them with their disks, or mend the network. If they are gone for good, run `evoring recover`."
ACCEPT_THE_LOSS = (
    "Start any peer that has its own folder. If none is left, `evoring recover` goes on with what is here."
)


class Votes(Message, frozen=True):
    agreed: bytes = b""  # a quorum round that only registers incarnations does not ask for rule 1
    caught_up: bytes = b""
    busy: bytes = b""  # peers with results that are not archived yet
    exiting: bytes = b""
    run_state: RunState | None = None  # if other than the quorum round's
    update: Update | None = None  # to a later config than the quorum round's
    news: list[MemberState] = msgspec.field(default_factory=list)
    lost: bytes = b""  # their disks

    def voters(self, caught_up: bool) -> PeerSet:
        return peerset.unpack(self.caught_up if caught_up else self.agreed)


class QuorumRound(Query[Votes], frozen=True):
    version: Version
    incarnations_digest: int
    news: list[MemberState]
    run_state: RunState | bytes  # or only their digest, when everyone is expected to have them
    registers_incarnations: bool
    accepts_losses: bool = False  # an operator does

    def combine(self, answers: list[Votes]) -> Votes:
        run_state = None
        for answer in answers:
            if answer.run_state is not None:
                run_state = answer.run_state.merge_across_epochs(run_state or answer.run_state)
        return Votes(
            peerset.union(answer.agreed for answer in answers),
            peerset.union(answer.caught_up for answer in answers),
            peerset.union(answer.busy for answer in answers),
            peerset.union(answer.exiting for answer in answers),
            run_state,
            max((answer.update for answer in answers if answer.update), key=lambda each: each.version, default=None),
            list(dict.fromkeys(row for answer in answers for row in answer.news))[:NEWS_ROWS],
            peerset.union(answer.lost for answer in answers),
        )


@dataclass(frozen=True)
class Committed:
    run_state: RunState  # synced on a majority
    config: Config
    votes: Votes


class Register:
    def __init__(self, ctx: Context, scatter: ScatterGather, gossip: Gossip, is_busy: Callable[[], bool]) -> None:
        self.run_state = RunState()
        self.last_committed = RunState()  # on a caught-up majority
        self.listeners: list[Callable[[], None]] = []  # told of a new run state, and when this incarnation is admitted
        self.agreement_changed_at = now()
        self.forked_at = float("-inf")
        self.exiting = False
        self.disk_is_lost = True
        self.began_on_a_copy = False  # or on a disk that was rebuilt
        self.may_be_rolled_back = True  # it was lost at the start, and only an operator has vouched for the ring since
        self.remembered: tuple[RunState, Config] | None = None  # by the node before, whose disk may have been rebuilt
        self._ctx = ctx
        self._scatter = scatter
        self._gossip = gossip
        self._is_busy = is_busy
        self._differences = RecentDifferences()
        self._caught_up_incarnation: int | None = None
        self._saved = self.run_state
        self._saved_config: Config | None = None
        self._saved_as_lost: bool | None = None
        self._saving: tuple[tuple[RunState, bool], asyncio.Task[bool]] | None = None
        self._said_lost = self._said_sound = NOBODY
        self._saved_digest = self.run_state.digest()
        self._only_me = peerset.pack(peerset.of([ctx.me])) if ctx.me != ANYONE else b""
        self._derive()
        ctx.rpc.serve(QuorumRound, self._on_round)

    @property
    def caught_up(self) -> bool:
        return self._caught_up_incarnation == self._ctx.members.mine.incarnation

    @property
    def finished(self) -> bool:
        return self._ctx.config.phase == Phase.FINISHED

    @property
    def owes_imports(self) -> bool:
        return self.run_state.imports.is_open(self._ctx.run.fork)

    @property
    def cuts_imports_short(self) -> bool:
        """A restore goes on to its end, since it costs no evaluations and its entries were acknowledged by this run."""
        return self.run_state.stop_asked and not self._ctx.run.fork.restores

    @property
    def puts_imports_off(self) -> bool:
        return self.cuts_imports_short or self.finished or self.exiting

    @property
    def required_voters(self) -> PeerSet:
        return self.run_state.required_voters(self._ctx.config)

    @property
    def lost_disks(self) -> PeerSet:
        """As their votes last said."""
        me = peerset.unpack(self._only_me)
        return (self._said_lost | me if self.disk_is_lost else self._said_lost - me) & self._ctx.members.counted

    @property
    def failing_disks(self) -> PeerSet:
        return self._ctx.members.failing_disks | peerset.unpack(self._only_me if self._ctx.store.trouble else b"")

    @property
    def has_lost_a_majority(self) -> bool:
        """Then a value that was read, or a later config, may be on none of the disks that are here.

        A retired voter is not waited for, so its disk counts as lost unless it has answered.
        """
        lost = self.lost_disks | self._ctx.members.counted - self.required_voters - self._said_sound
        return any(peerset.is_majority(lost, (voters,)) for voters in self._ctx.members.electorates)

    async def load(self) -> None:
        ctx = self._ctx
        is_original = await ctx.store.read(lambda connection: stored.is_original(connection, ctx.mark))
        if saved := await ctx.store.read(stored.read):
            self.merge(*saved)
            self._saved, self._saved_digest = self.run_state, self.run_state.digest()
        self._saved_as_lost = None if is_original is None else not is_original
        self.began_on_a_copy = is_original is False
        self.trust_the_disk()
        if self.began_on_a_copy or not ctx.config.is_started:
            self.distrust_the_disk()
        if self.remembered:
            self.merge(*self.remembered)

    def trust_the_disk(self) -> None:
        self.disk_is_lost = self.may_be_rolled_back = False

    def distrust_the_disk(self) -> None:
        self.may_be_rolled_back = not self.remembered
        is_a_local_copy = self._ctx.is_local and self._ctx.config.is_started  # the whole ring's folder has moved
        self.disk_is_lost = self.may_be_rolled_back and not is_a_local_copy

    def memory(self) -> tuple[RunState, Config] | None:
        """For the next node of this process, which so has all that this one synced, whatever becomes of the disk."""
        return self.remembered if self.disk_is_lost or self.may_be_rolled_back else (self.run_state, self._ctx.config)

    async def run(self) -> None:
        """Fetches any later config that a message has shown."""
        rpc = self._ctx.rpc
        while True:
            await rpc.heard_ahead.wait(3600)
            if rpc.ahead[0] > self._ctx.config.version and not await self.exchange_with(ANYONE, rpc.ahead[1], tries=2):
                rpc.ahead = self._ctx.config.version, ""

    def admit(self, incarnation: int) -> None:
        """This incarnation has caught up. Nothing comes of that if the peer has had to take another meanwhile."""
        if incarnation == self._ctx.members.mine.incarnation and not self.caught_up:
            self._caught_up_incarnation, self._said_lost, self._said_sound = incarnation, NOBODY, NOBODY
            if self.disk_is_lost:
                self.trust_the_disk()
                self._ctx.spawn(self.sync())
            self._ctx.log("voting")
            self._ctx.log("sure")
            self._tell_listeners()

    def merge(self, run_state: RunState, config: Config | None = None) -> None:
        """The state of a later epoch is ignored without its config, which this peer often has as the last proposal."""
        ctx, before = self._ctx, self.run_state.agreement
        if run_state.agreement.version <= before.version:
            config = ctx.config
            if run_state.agreement.version < before.version and run_state.floor > self.run_state.floor:
                run_state = replace(run_state, floor=run_state.floor.under(ctx.run.archive))  # an index names no epoch
        elif config is None or config.version != run_state.agreement.version:
            if before.accepted is None or before.accepted.difference.version != run_state.agreement.version:
                return
            config = self._differences.apply([before.accepted.difference], ctx.config)
        elif ctx.config.has_given_up(config):
            ctx.rpc.given_up.add(config.version)
            ctx.rpc.heard_another_generation.set()
            return
        if config is ctx.config:
            merged = self.run_state.merge_across_epochs(run_state)
        else:
            merged = self._carried_over_to(config).merge(run_state)
        if merged == self.run_state:
            return
        if config is not ctx.config:
            merged = merged.merge(
                RunState(rules_version=config.rules_version, done=config.done, continuation=config.continuation)
            )
            self._note_epoch(config)
            if self.run_state.stop_asked > merged.stop_asked and self.run_state.continuation == merged.continuation:
                self.forked_at = now()  # a stop is in no config, so even a generation that descends from it may lack it
        if config is not ctx.config or merged.agreement.transferred != before.transferred:
            whole = {"config": config} if config is not ctx.config and ctx.me in config.witnesses() else {}
            ctx.members.follow(config, merged.agreement.electorates(config))
            joint, count = not merged.agreement.transferred, len(config.members)
            ctx.log("epoch", epoch=config.epoch, digest=config.version[1], members=count, joint=joint, **whole)
        if merged.agreement != before:
            self.agreement_changed_at = now()
        self.run_state = self._trimmed(merged)
        self._derive()
        self._tell_listeners()

    def update_for(self, version: Version) -> Update | None:
        """For a peer that has this version of the config. None if it is not behind."""
        return self._differences.update(version, self._ctx.config)

    def config_after(self, update: Update | None) -> Config | None:
        return (update.whole or self._differences.apply(update.differences, self._ctx.config)) if update else None

    def has_saved(self, digest: bytes) -> bool:
        """Whether the run state with this digest is saved, and no later one is known."""
        return digest == self._saved_digest and self.run_state == self._saved

    @property
    def has_saved_the_stop(self) -> bool:
        saved, known = ((it.rules_version, it.continuation, it.stop_reason) for it in (self._saved, self.run_state))
        return bool(self._saved.stop_reason) and saved == known

    async def sync(self) -> bool:
        """Whether all that was known at the call is now on this disk.

        A slow disk is asked for its vote again and again, so callers that want the same state share one write.
        """
        wanted = self.run_state, self.disk_is_lost
        if wanted[0] == self._saved and not self._must_mark:
            return True
        if self._saving is None or self._saving[0] != wanted or self._saving[1].done():
            self._saving = wanted, self._ctx.spawn(self._save())
        return await asyncio.shield(self._saving[1])

    @property
    def _must_mark(self) -> bool:
        return self._ctx.config.is_started and self.disk_is_lost != self._saved_as_lost

    async def _save(self) -> bool:
        saved, config, is_lost, marks = self.run_state, self._ctx.config, self.disk_is_lost, self._must_mark
        changed = config if config is not self._saved_config and config.epoch else None

        def write(connection: sqlite3.Connection) -> bool:
            if marks:
                stored.write_mark(connection, NO_MARK if is_lost else self._ctx.mark())
            return stored.write(connection, saved, changed)

        if not await self._ctx.store.write(write):
            return False
        self._saved, self._saved_digest, self._saved_config = saved, saved.digest(), config
        self._saved_as_lost = is_lost if marks else self._saved_as_lost
        return True

    async def decide(self, decision: RunState | None = None) -> RunState:
        """Make an operator's decision durable, or only see that a majority is there. Raises Unsure."""
        self.merge(decision or self.run_state)
        if (committed := await self.read_with_writeback()) is None:
            raise self.no_majority()
        return committed.run_state

    async def exchange_with_a_quorum(self, synced: bool) -> None:
        """Half of `decide`: takes in what a quorum has, or also has it sync what is here. Raises Unsure."""
        members = self._ctx.members
        for attempt in range(ROUNDS_PER_READ):
            electorates = members.electorates
            replies = await self.quorum_round(by_digest=not synced, retry=attempt > 0)
            counted = replies.answer.voters(caught_up=False) if synced else replies.answered
            if electorates is members.electorates and self._is_quorum(counted):
                return
            if electorates is members.electorates and not members.is_majority(replies.answered):
                break
        raise self.no_majority()

    async def read_with_writeback(
        self,
        thorough: bool = False,
        caught_up: bool = False,
        present: PeerSet = NOBODY,
        with_scores: bool = True,
        scores_of: RunState | None = None,
    ) -> Committed | None:
        """Run state that a majority has synced, and that cover all that were settled before. None without a majority.

        `thorough` also waits for the rest of the live peers. `caught_up` counts only caught-up voters. With `present`,
        all of those peers must agree, the votes of the others are taken as given, and lost disks count again.
        Without `with_scores`, a newer best or floor is not written back, which would take a second round of syncs.
        With `scores_of`, the first round writes those of that earlier state, so that it may need no sync at all.
        """
        deadline = now() + READ_S
        read: RunState | None = None
        busy = b""
        for attempt in range(ROUNDS_PER_READ):
            written, config, electorates = self.run_state, self._ctx.config, self._ctx.members.electorates
            if scores_of and attempt == 0:
                written = replace(written, best=scores_of.best, floor=scores_of.floor)
            is_known = written == self.last_committed and written.agreement.transferred
            by_digest = caught_up and not thorough and attempt == 0 and is_known
            replies = await self.quorum_round(
                caught_up,
                by_digest=by_digest,
                thorough=thorough,
                retry=attempt > 0,
                accepts_losses=bool(present),
                written=written,
            )
            if present:
                counted = self._ctx.members.counted
                votes = peerset.pack(counted) if self._all_agree(counted & present, replies) else b""
                replies = Replies(counted, replace(replies.answer, agreed=votes, caught_up=votes))
            busy = peerset.union((busy, replies.answer.busy))
            if electorates is not self._ctx.members.electorates:
                read = None
            elif self.has_quorum(replies, caught_up):
                if read is None or read.agreement.version != config.version:
                    read = written.merge_across_epochs(replies.answer.run_state or written)
                due = read if with_scores else written.due_without_scores(read, config)
                if written.dominates(self._trimmed(due)):
                    if self.has_quorum(replies, caught_up=True):
                        self.last_committed = self._trimmed(self.last_committed.merge_across_epochs(written))
                    return Committed(written, config, replace(replies.answer, busy=busy))
            elif now() > deadline or self._lacks_voters(replies, caught_up):
                break
        return None

    def _all_agree(self, peers: PeerSet, replies: Replies[Votes]) -> bool:
        """A minority whose disks take no writes need only have said what it knows."""
        agreed, failing = replies.answer.voters(caught_up=False), self.failing_disks & replies.answered
        return not peers - agreed or (not peers - agreed - failing and peerset.is_majority(agreed, (peers,)))

    async def confirm(self) -> RunState | None:
        """The last committed run state, if a read quorum has it and nothing newer. It asks only the committee."""
        members, run_state = self._ctx.members, self.last_committed
        voters, electorates = members.config.voters, members.electorates
        asked = committee(voters, peerset.unpack(members.config.committee)) & members.up & self.required_voters
        needed = read_quorum(voters)
        if run_state != self.run_state or not run_state.agreement.transferred or len(asked) < needed:
            return None
        news = members.new_incarnations(NEW_INCARNATION_S)
        request = QuorumRound(members.config.version, members.incarnations_digest, news, run_state.digest(), False)
        votes = await self._scatter.first(request, list(asked), needed, _confirms, CONFIRM_S)
        return run_state if votes and electorates is members.electorates else None

    async def quorum_round(
        self,
        caught_up: bool = False,
        by_digest: bool = False,
        thorough: bool = False,
        retry: bool = False,
        registers_incarnations: bool = False,
        accepts_losses: bool = False,
        written: RunState | None = None,
    ) -> Replies[Votes]:
        """Nobody counts as agreeing if the voters have changed meanwhile."""
        members = self._ctx.members
        news, electorates = members.new_incarnations(float("inf") if retry else NEW_INCARNATION_S), members.electorates
        run_state = self.run_state.digest() if by_digest else written or self.run_state
        quorum_round = QuorumRound(
            members.config.version, members.incarnations_digest, news, run_state, registers_incarnations, accepts_losses
        )

        def enough(replies: Replies[Votes]) -> bool:
            # Once those who abstained are too many, waiting for stragglers cannot help; another quorum round may.
            abstained = replies.answered - replies.answer.voters(caught_up)
            hopeless = members.is_majority(replies.answered) and not members.is_majority(members.up - abstained)
            is_over = not thorough and (
                self.has_quorum(replies, caught_up) or (hopeless and not registers_incarnations)
            )
            return is_over or replies.answer.update is not None

        replies = await self._scatter.poll(
            quorum_round, enough, hasty=by_digest, for_readers=caught_up and not thorough
        )
        self.merge(replies.answer.run_state or self.run_state, self.config_after(replies.answer.update))
        members.merge(replies.answer.news)
        self.note_lost_disks(replies.answered, replies.answer.lost)
        if electorates is not members.electorates:
            replies.answer = replace(replies.answer, agreed=b"", caught_up=b"")
        return replies

    async def exchange_with(self, peer: int, address: str | None = None, tries: int = 4) -> Votes | None:
        """Give one peer the run state and this incarnation, and take its own state."""
        members = self._ctx.members
        news = [] if peer == ANYONE else [members.mine]
        quorum_round = QuorumRound(
            members.config.version, members.incarnations_digest, news, self.run_state, bool(news)
        )
        votes = await self._ctx.rpc.call(peer, quorum_round, 0.5, tries, address)
        if votes is not None and votes.run_state is not None:
            self.merge(votes.run_state, self.config_after(votes.update))
            members.merge(votes.news)
        if votes is not None and peer != ANYONE:
            self.note_lost_disks(peerset.of([peer]), votes.lost)
        return votes

    def note_lost_disks(self, answered: PeerSet, lost: bytes) -> None:
        self._said_lost = self._said_lost - answered | peerset.unpack(lost)
        self._said_sound = (self._said_sound | answered) - self._said_lost

    def has_quorum(self, replies: Replies[Votes], caught_up: bool) -> bool:
        voters = replies.answer.voters(caught_up)
        return self._is_quorum(voters & self.required_voters if caught_up else voters)

    def _is_quorum(self, voters: PeerSet) -> bool:
        return self._ctx.members.is_majority(voters) and self._meets_the_committees(voters)

    def _meets_the_committees(self, peers: PeerSet) -> bool:
        return all(meets_every_read_quorum(peers, *of) for of in self.run_state.agreement.committees(self._ctx.config))

    def absent(self) -> list[int]:
        """The members that are down, and that a recovery would wait for."""
        return list(self.run_state.must_answer(self._ctx.config) - self._ctx.members.up)

    def require_the_present(self, silent: PeerSet) -> None:
        """Before an answer that says "this is all". Until it has caught up, this peer may not know every member."""
        if not (silent or self.caught_up):
            raise self.no_majority()

    def no_majority(self) -> Unsure:
        members = self._ctx.members
        if members.margin < 0:
            up = len(members.alive())
            reach = f"this peer reaches {up} of {members.size} peers, and needs {up - members.margin} to be sure"
            return Unsure(f"{reach}; the others are down. {BRING_BACK}")
        if absent := self.absent():
            ids = ",".join(map(str, absent))
            return Unsure(f"the ring has yet to hear from peers {ids}, which may know more than the rest. {BRING_BACK}")
        if self.has_lost_a_majority:
            return Unsure(f"most peers' disks are empty, damaged or copies, and may lack the best. {ACCEPT_THE_LOSS}")
        if not self._meets_the_committees(members.up):
            return Unsure(f"nearly all of the peers that confirm reads are down. {BRING_BACK}")
        if self._ctx.store.trouble or not members.is_majority(members.up - members.failing_disks):
            return Unsure("too few peers voted; disks are full or failing, and `evoring status` names them")
        return Unsure("too few peers voted; some are still catching up after their start")

    def _derive(self) -> None:
        config = self._ctx.config
        self.awaited = self.run_state.awaited(config)
        accepted = self.run_state.agreement.accepted
        self._ctx.rpc.proposed_generation = accepted.difference.new_value("generation") if accepted else None
        self.unretired = config.everyone - self.run_state.given_up
        self.copies = max(1, min(self._ctx.run.archive.copies, len(self.unretired)))  # of an entry

    def _note_epoch(self, config: Config) -> None:
        ctx = self._ctx
        if ctx.config.epoch and config.descends_from(ctx.config) is False:
            self.forked_at = now()
            ctx.log("forked", epoch=ctx.config.epoch, replaced_by=config.epoch)
        ctx.run = replace(configured(ctx.run_file, config.settings), stop=config.stop or ctx.run_file.stop)

    def _carried_over_to(self, config: Config) -> RunState:
        before, settings = self._ctx.config, configured(self._ctx.run_file, config.settings).archive
        takes_part = self._ctx.me in config.by_id and config.has_inherited(before.generation, before.epoch)
        return self.run_state.carried_over(before, config, settings, takes_part)

    def _trimmed(self, run_state: RunState) -> RunState:
        return run_state.among(self._ctx.members.counted)

    def _lacks_voters(self, replies: Replies[Votes], caught_up: bool) -> bool:
        members = self._ctx.members
        not_caught_up = peerset.unpack(replies.answer.agreed) - replies.answer.voters(caught_up)
        return not (members.is_majority(replies.answered) and members.is_majority(members.counted - not_caught_up))

    def _on_round(self, quorum_round: QuorumRound, sender: int) -> Votes | Awaitable[Votes]:
        if isinstance(quorum_round.run_state, bytes):
            self._ctx.members.merge(quorum_round.news)
            synced = quorum_round.run_state == self._saved_digest
            return self._vote(quorum_round, synced, same_run_state=synced and self.run_state == self._saved)
        self.merge(quorum_round.run_state)
        self._ctx.members.merge(quorum_round.news)
        if quorum_round.accepts_losses and quorum_round.incarnations_digest == self._ctx.members.incarnations_digest:
            self.disk_is_lost = False
        elif self._saved.dominates(quorum_round.run_state) and not quorum_round.registers_incarnations:
            return self._vote(quorum_round, True, same_run_state=self.run_state == quorum_round.run_state)
        return self._vote_once_synced(quorum_round, is_merged=self.run_state.dominates(quorum_round.run_state))

    async def _vote_once_synced(self, quorum_round: QuorumRound, is_merged: bool) -> Votes:
        synced = (
            is_merged and await self.sync() and (not quorum_round.registers_incarnations or await self._gossip.save())
        )
        return self._vote(quorum_round, synced, same_run_state=self.run_state == quorum_round.run_state)

    def _vote(self, quorum_round: QuorumRound, synced: bool, same_run_state: bool) -> Votes:
        members, me = self._ctx.members, self._only_me
        same_incarnations = quorum_round.incarnations_digest == members.incarnations_digest
        agrees = same_incarnations and quorum_round.version == members.config.version
        news = [] if same_incarnations else members.new_incarnations(float("inf"))[-4:]
        if members.config.version > quorum_round.version:  # the asker may have no member's address
            news = [members.mine, *(members.rows[peer] for peer in members.others(3))]
        return Votes(
            me if agrees and (synced or quorum_round.registers_incarnations) else b"",
            me if agrees and synced and self.caught_up else b"",
            me if self._is_busy() else b"",
            me if self.exiting else b"",
            None if same_run_state else self.run_state,
            self.update_for(quorum_round.version),
            news,
            me if self.disk_is_lost else b"",
        )

    def _tell_listeners(self) -> None:
        for listener in self.listeners:
            listener()


def _confirms(votes: Votes) -> bool:
    return bool(votes.caught_up) and votes.run_state is None
