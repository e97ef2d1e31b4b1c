"""The poll that brings every peer's index up to date, and finds out how far it is exact (P8).

The token's holder polls at each heartbeat, and holds a quorum round only if some peer's run state differs.
Every peer reports the leaders that the poller lacks, the best result that
is stuck in its outbox, and which leaders' weights it holds. The outcome is broadcast with what was new. If that is
much, or peers were behind, a second round comes first. Any peer may poll at any time, and none needs an earlier poll.

A result stays in its finder's saved outbox until a majority has saved an index with it. Every later majority then has
a peer that knows of it, so an index on which a majority agrees lacks no leader.

While the floor is absent or far too low, all that the disks hold is news. So every peer and every relay passes on only
the best of it, twice as many as can rank: enough to raise the floor over the rest.
"""

import asyncio
import bisect
import heapq
import itertools
import math
from collections.abc import Callable, Coroutine, Iterable, Sequence
from typing import TypeVar

from msgspec.structs import replace

from evoring.model.record import Record
from evoring.peer.archive.budget import budget_of, floor_for
from evoring.peer.archive.held_back import HeldBack
from evoring.peer.archive.holdings import Holdings
from evoring.peer.archive.index import PAGE_LABELS, Index, Leaders
from evoring.peer.archive.listing import Entry, merged
from evoring.peer.archive.outbox import OVERDUE_S, Outbox
from evoring.peer.archive.store import ArchiveStore, Label, Rank
from evoring.peer.consensus.register import Register
from evoring.peer.consensus.run_state import Best, Floor, RunState
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.ports import BEAT_S
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.rpc.heartbeat import Heartbeat
from evoring.peer.rpc.hubs import Hub, ask_hub
from evoring.peer.rpc.scatter_gather import Query, Replies, ScatterGather
from evoring.peer.storage.leaders import LOWEST, Coverage
from evoring.peer.waiting import Batcher, now, within

T = TypeVar("T")
Ranked = TypeVar("Ranked", Label, Entry)

HIGHEST: Rank = (math.inf, b"")
RAISE_BY = 1 / 8  # of the leaders; every rise of the floor is synced on every disk
SPACING_S = 0.02
PULL_S = 0.3
SILENT_S = 4.0  # a dead peer is found out sooner. One that is up and silent for longer may hold any result
SOURCES = 8
ROUNDS_IF_OVERTAKEN = 2  # by another poll, whose news has reached some indexes and not others
MISSING_NAMED = 16  # this and the next keep an outcome within a datagram
NEWS_LABELS = 18
HELD_NAMED = 2000  # by a peer whose index differs. It soon agrees again, and then says all that it holds in a bit each
ELITES_AT_A_TIME = 4000  # that one poll takes in, beside the others


class Findings(Message, frozen=True):
    agreed: bytes  # the peers that have the poller's index
    saved: bytes  # and have it on their disks
    held: bytes  # a bit for each leader in that index: some peer has its weights
    copied: list[Label]  # results that have had all their copies
    entries: list[Entry]  # on some disk, and perhaps not in that index
    overdue: Rank  # the best result that is stuck in an outbox
    floor: Floor
    coverage: Coverage
    best: Best | None  # if above the poller's
    wants_a_round: bool
    lowest_best: Rank
    rows: list[bytes]  # the answers to the heartbeat's `census`
    lacks_elites: bool = False  # one is stuck in an outbox
    lacks_an_outbox: bool = False  # a peer has been restoring its own for as long as a result may wait there
    has_lost_elites: bool = False  # before they had copies, and nothing has outdone them
    grace_used_s: float = 0.0  # by a record that waits. Lists are exact for so much less
    untold: Rank = LOWEST  # a peer whose index differs has not said what it holds from this rank down
    restoring: bytes = b""  # peers that count as unreachable, until their outbox is back or is lacked


class PollLeaders(Query[Findings], frozen=True):
    gives_way = True
    news: Leaders
    digest: int  # of the poller's index, which has the news
    best: Rank
    heartbeat: Heartbeat | None
    most: int  # ids in each list of an answer

    def combine(self, answers: list[Findings]) -> Findings:
        held, coverage = 0, self.news.coverage
        for answer in answers:
            held, coverage = held | int.from_bytes(answer.held), coverage.merge(answer.coverage)
        return Findings(
            peerset.union(answer.agreed for answer in answers),
            peerset.union(answer.saved for answer in answers),
            _bytes_of(held),
            _best(list(dict.fromkeys(itertools.chain.from_iterable(answer.copied for answer in answers))), self.most),
            _best(list(merged(entry for answer in answers for entry in answer.entries).values()), self.most),
            max((answer.overdue for answer in answers), default=LOWEST),
            max((answer.floor for answer in answers), default=self.news.floor),
            coverage,
            max((answer.best for answer in answers if answer.best), default=None),
            any(answer.wants_a_round for answer in answers),
            min((answer.lowest_best for answer in answers), default=HIGHEST),
            list(dict.fromkeys(rows for answer in answers for rows in answer.rows)),
            any(answer.lacks_elites for answer in answers),
            any(answer.lacks_an_outbox for answer in answers),
            any(answer.has_lost_elites for answer in answers),
            max((answer.grace_used_s for answer in answers), default=0.0),
            max((answer.untold for answer in answers), default=LOWEST),
            peerset.union(answer.restoring for answer in answers),
        )


class Outcome(Request[None], frozen=True):
    """It holds for the poller's index, and for any that has all of that."""

    news: Leaders = Leaders(Floor(), Coverage(), [], None)
    digest: int = 0
    sources: tuple[int, ...] = ()  # some peers that have it
    unsure: Rank = HIGHEST  # no list is exact from this rank down
    silent: int = 0  # how many members
    missing: tuple[bytes, ...] = ()  # some leaders whose weights nobody has
    unarchived: bool = True  # whether any of the others is
    is_complete: bool = False  # every peer that is believed to be up has answered
    committed: int | None = None  # the digest of an index that a majority has saved
    epoch: int = 0
    began: float = -math.inf  # by the ring's clock
    era: int = 0  # of that clock
    overdue: float = -math.inf  # the best score that waits for its copies, or for its check
    has_all_elites: bool = False  # that can still come
    has_lost_elites: bool = False
    grace_used_s: float = 0.0


class AskToPoll(Request[Outcome], frozen=True):
    is_ending: bool


class LeaderPoll:
    def __init__(
        self,
        ctx: Context,
        register: Register,
        scatter: ScatterGather,
        index: Index,
        archive: ArchiveStore,
        outbox: Outbox,
        in_islands: Callable[[], Iterable[Record]],
        hear: Callable[[Heartbeat], bool],
        hold_a_round: Callable[[], Coroutine[None, None, None]],
        give_rows: Callable[[Heartbeat], list[bytes]],
        take_rows: Callable[[list[bytes]], Coroutine[None, None, None]],
    ) -> None:
        self.outcome = Outcome()  # the latest that holds for this peer's index
        self.ranking: list[Label] = []  # that index, when it was taken in
        self.missing: list[Label] = []  # at this peer's own last poll, best first
        self.overdue_score = -math.inf  # as the last poll found it
        self.silent = 0  # likewise
        self.listeners: list[Callable[[], None]] = []  # told of a new `outcome`
        self._complete = self.outcome  # the latest outcome that every live peer answered for
        self._ctx = ctx
        self._register = register
        self._scatter = scatter
        self._index = index
        self._archive = archive
        self._holdings = Holdings(index, archive)
        self._outbox = outbox
        self._held_back = HeldBack(ctx, outbox)
        self._in_islands = in_islands
        self._hear = hear
        self._hold_a_round = hold_a_round
        self._give_rows = give_rows
        self._take_rows = take_rows
        self._indexed: dict[int, list[bytes]] = {}  # by the digest of a recent poll: what that index had of the outbox
        self._is_pulling = False
        self._learning: asyncio.Task[list[Label] | None] | None = None
        self._polls = Batcher(
            ctx.spawn,
            self._poll,
            lambda: SPACING_S + ctx.members.size / 3000 + ctx.health.slack_s + 2 * ctx.health.loss_s,
        )
        self._refreshes = Batcher(ctx.spawn, self._refresh, lambda: SPACING_S)
        ctx.rpc.serve(PollLeaders, self._on_poll)
        scatter.subscribe(Outcome, self._on_outcome)
        ctx.rpc.serve(AskToPoll, self._on_ask_to_poll)

    async def poll(self, heartbeat: Heartbeat | None = None) -> None:
        """A heartbeat waits for no other poll."""
        await (self._poll([], heartbeat) if heartbeat else self._polls.join(False))

    async def refresh(self) -> None:
        """Has a hub poll, once for all who cannot wait for the next heartbeat."""
        await self._refreshes.join(None)

    async def _refresh(self, wishes: list[None]) -> None:
        epoch, request = self._ctx.config.epoch, AskToPoll(not self._register.awaited)
        if outcome := await ask_hub(self._ctx, Hub.TOP, request, hedge_s=0.5, timeout_s=4.0):
            self._index.merge(outcome.news)
            await self._take_in(replace(outcome, epoch=epoch))

    async def _on_ask_to_poll(self, request: AskToPoll, sender: int) -> Outcome:
        """The asker may only have missed the last heartbeat. A poll now could find leaders that wait for the beat."""
        ctx, last = self._ctx, self.outcome
        is_recent = (last.epoch, last.era) == (
            ctx.config.epoch,
            ctx.rpc.clock.era,
        ) and ctx.ring_time() - last.began < BEAT_S
        if is_recent and self._outbox.beat.is_kept and not request.is_ending:
            return last
        return await self._polls.join(request.is_ending)

    async def _poll(self, endings: list[bool], heartbeat: Heartbeat | None = None) -> Outcome:
        ctx, index, members = self._ctx, self._index, self._ctx.members
        began, era, epoch = ctx.ring_time(), ctx.rpc.clock.era, ctx.config.epoch
        ranking, digest, replies = await self._round([], members.counted, heartbeat)
        answered = replies.answered
        if heartbeat and heartbeat.census:
            ctx.spawn(self._take_rows(replies.answer.rows))
        if (first := replies.answer).wants_a_round:
            ctx.spawn(self._hold_a_round())
        committed = digest if members.is_majority(peerset.unpack(first.saved)) else None
        news = await self._learn_from(replies)
        self._raise_floor(replies.answered, by=0 if any(endings) or not self._register.awaited else RAISE_BY)
        run_state = self._register.run_state
        news = [label for label in news if index.get(label.id)]
        is_behind = replies.answered != peerset.unpack(first.agreed) or first.lowest_best < run_state.best_rank
        if len(news) > NEWS_LABELS or (is_behind and index.digest != digest):
            ranking, _, replies = await self._round(news, awaited=replies.answered)
            news = []
        for _ in range(ROUNDS_IF_OVERTAKEN):
            if members.is_majority(replies.answered) and not members.is_majority(peerset.unpack(replies.answer.agreed)):
                news += await self._learn_from(replies)
                ranking, _, replies = await self._round(news, awaited=replies.answered)
                news = []
        self.missing = missing = [each for each in _not_held(ranking, replies.answer) if index.get(each.id)]
        agreed = peerset.unpack(replies.answer.agreed)
        under_way = (entry.label for entry in first.entries if not index.has(entry[:2]))
        coverage = index.coverage.settled(index.ranking)
        doubtful = (label[:2] for label in (*under_way, *missing) if not label.is_repeat)  # a repeat has no rank
        untold = max(replies.answer.untold, first.untold if answered - replies.answered else LOWEST)
        unsure = max(first.overdue, coverage.gap, untold, *doubtful)
        has_all_elites = ctx.has_elites and untold == LOWEST and not self._lacks_elites(first, missing)
        if replies.answered != agreed:  # the others have not said which elites they hold
            self.missing = missing = [label for label in missing if label >= max(run_state.floor.rank, untold)]
        if not (is_complete := not members.up & ctx.config.everyone - answered - members.unpolled):
            is_recent = self._complete.era == era and began - self._complete.began < SILENT_S
            unsure = max(unsure, self._complete.unsure if is_recent else HIGHEST)
            has_all_elites &= is_recent and self._complete.has_all_elites
        is_short = len(index.ranking) < run_state.floor.indexed  # the floor has come first, or disks were lost
        is_sure = members.is_majority(agreed) and index.coverage.is_built and not (is_short or first.lacks_an_outbox)
        if is_sure and unsure == coverage.gap:  # nothing above it is still to come
            index.coverage = coverage
        lost = {label.id for label in missing}
        outcome = Outcome(
            replace(index.part(news), best=None),
            index.digest,
            tuple(self._some(list(agreed), SOURCES)),
            unsure if is_sure else HIGHEST,
            len(ctx.config.everyone - (replies.answered - peerset.unpack(first.restoring))),
            tuple(label.id for label in self._some(missing, MISSING_NAMED if self._register.awaited else len(missing))),
            any(not label.is_archived and label.id not in lost for label in index.labels),
            is_complete,
            committed,
            epoch,
            began,
            era,
            first.overdue[0],
            has_all_elites and is_sure,
            first.has_lost_elites or (not is_complete and self._complete.has_lost_elites),
            first.grace_used_s,
        )
        self._scatter.broadcast(outcome)
        self._accept(outcome)
        return outcome

    @property
    def _is_large(self) -> bool:
        """A pull may then outlast several polls."""
        return len(self._index.labels) > PAGE_LABELS

    @property
    def _most(self) -> int:
        return 2 * budget_of(self._ctx).leaders + ELITES_AT_A_TIME * self._ctx.has_elites

    def _lacks_elites(self, found: Findings, missing: list[Label]) -> bool:
        is_cut_short = max(len({label.id for label in found.copied}), len(found.entries)) >= self._most
        return (
            found.lacks_elites
            or is_cut_short
            or self._index.coverage.lacks_elites is True
            or any(label.id in self._ctx.elites for label in missing)
            or any(self._index.lacks_the_elite(entry.label) for entry in found.entries)
        )

    async def _round(
        self, news: list[Label], awaited: PeerSet, heartbeat: Heartbeat | None = None
    ) -> tuple[list[Label], int, Replies[Findings]]:
        ranking, digest, most = self._index.labels, self._index.digest, self._most
        query = PollLeaders(self._index.part(news), digest, self._register.run_state.best_rank, heartbeat, most)
        if unpolled := self._ctx.members.unpolled:
            awaited = awaited & self._ctx.members.up - (unpolled - peerset.of([self._ctx.me]))
        return ranking, digest, await self._scatter.poll(query, lambda replies: not awaited - replies.answered)

    async def _learn_from(self, replies: Replies[Findings]) -> list[Label]:
        """Gives what was new."""
        ctx, found, copies = self._ctx, replies.answer, self._register.copies
        copied = [entry.label for entry in found.entries if entry.archived or len(entry.holders) >= copies]
        reached = Coverage(self._reaches_every_segment(replies.answered), most_segments=len(ctx.config.spans))
        news = self._index.merge(Leaders(found.floor, found.coverage.merge(reached), found.copied + copied, found.best))
        for peer in self._some(list(replies.answered - peerset.unpack(found.agreed)), 1):
            if not self._learning or self._learning.done() or not self._is_large:
                self._learning = ctx.spawn(self._index.pull(peer))
                pulled = await within(PULL_S + ctx.health.slack_s, asyncio.shield(self._learning)) or []
                news += pulled[-PAGE_LABELS:]  # this peer was behind, and whoever else lacks the rest pulls it
        return news

    def _reaches_every_segment(self, answered: PeerSet) -> bool:
        """Whether the silent peers cannot have all the copies of an entry.

        A holder that does not vote yet may lack its segments, and a peer that is leaving may still have any.
        """
        config, copies, silent = self._ctx.config, self._register.copies, self._register.unretired - answered
        if len(silent) < copies:
            return True
        sure, rows = set(answered & config.voters), self._ctx.members.placement.entries
        return not silent - config.staying and not any(sure.isdisjoint(row[:copies]) for row in rows if row)

    def _raise_floor(self, answered: PeerSet, by: float) -> None:
        run_state = self._register.run_state
        shown = self._index.ranking[
            : bisect.bisect(self._index.ranking, run_state.best_rank, key=lambda each: each[:2])
        ]
        floor = floor_for(self._ctx, shown[::-1], run_state.floor, self._pooled_segments())
        if floor and len(shown) > floor.leaders * (1 + by):
            self._register.merge(RunState(floor=replace(floor, by_a_majority=self._ctx.members.is_majority(answered))))

    def _pooled_segments(self) -> int:
        """0 while segments have only been divided, which makes none of them fuller."""
        fork, config, most = self._ctx.run.fork, self._ctx.config, self._index.coverage.most_segments
        if fork.restores and self._register.run_state.imports.is_open(fork):  # with room for those yet to come
            return max(most, len(config.spans) + 1)
        is_redrawn = fork.restores or config.former.listed or len(config.spans) < most
        return max(most, len(config.spans)) if is_redrawn else 0

    def _on_poll(self, query: PollLeaders, sender: int) -> Findings | None:
        """A slow peer listens, and counts as unreachable. Others say for it what it holds back."""
        found = self._findings(query)
        if sender == self._ctx.me or self._ctx.me not in self._ctx.members.unpolled:
            return found
        self._held_back.tell_while_passed_over()
        if found.wants_a_round:
            self._ctx.spawn(self._register.exchange_with(sender, tries=1))
        return None

    def _findings(self, query: PollLeaders) -> Findings:
        index, archive, me = self._index, self._archive, self._ctx.me
        index.merge(query.news)
        run_state, agrees = self._register.run_state, index.digest == query.digest
        held, here = self._holdings.compare(run_state.floor.rank)
        copied, untold = self._outbox.delivered_labels(), LOWEST
        if agrees:
            index.log.note_shared(query.digest)
            indexed = [label.id for label in copied if not index.is_news(label)]
            self._indexed = dict([*self._indexed.items(), (query.digest, indexed)][-4:])
            copied = list(filter(index.is_news, copied))
        else:
            least = run_state.floor.rank
            if len(archive.ranking) > HELD_NAMED and archive.ranking[-HELD_NAMED - 1] >= least:
                least = untold = archive.ranking[-HELD_NAMED][:2]
            held, here = 0, [label for label in here if label < least] + archive.settled_from(least)
            copied += [label for each in here if (label := index.get(each.id))]
        only_me, of_the_slow = peerset.pack(peerset.of([me])), self._held_back.of_the_slow()
        return Findings(
            only_me if agrees else b"",
            only_me if agrees and index.saved_digest == query.digest else b"",
            _bytes_of(held),
            _best(copied + index.announced(), query.most),
            [Entry.of(label, me) for label in here[-query.most :]],
            max(self._outbox.best_overdue(), of_the_slow.overdue),
            run_state.floor,
            index.coverage,
            run_state.best if run_state.best_rank > query.best else None,
            query.heartbeat is not None and self._hear(query.heartbeat),
            run_state.best_rank,
            self._give_rows(query.heartbeat) if query.heartbeat else [],
            self._outbox.has_overdue_elites() or of_the_slow.lacks_elites,
            now() - self._outbox.restoring_since > OVERDUE_S,
            self._outbox.has_lost_elites(),
            self._outbox.grace_used_s(),
            untold,
            only_me if now() - OVERDUE_S <= self._outbox.restoring_since < math.inf else b"",
        )

    def _on_outcome(self, outcome: Outcome, sender: int) -> None:
        self._index.merge(outcome.news)
        if outcome.digest == self._index.digest:
            self._index.log.note_shared(outcome.digest)
            self._accept(outcome)
        elif not self._is_pulling:
            self._ctx.spawn(self._take_in(outcome))

    async def _take_in(self, outcome: Outcome) -> None:
        """This peer is no source, even if it is named: that may be another process, which has taken over its id."""
        self._is_pulling = True
        others = [peer for peer in outcome.sources if peer != self._ctx.me]
        for peer in self._some(others, 2):
            if outcome.digest == self._index.digest or await self._index.pull(peer, outcome.began) is not None:
                self._accept(outcome)
                break
        self._is_pulling = False

    def _accept(self, outcome: Outcome) -> None:
        """The epoch goes first. A poll that this peer asked for counts for its own, which the hub may not know yet."""
        self._index.save_soon()
        self.overdue_score, self.silent = outcome.overdue, outcome.silent
        is_later = (outcome.epoch, outcome.began) > (self.outcome.epoch, self.outcome.began)
        if is_later and outcome.unsure < HIGHEST:
            self.outcome, self.ranking = outcome, self._index.ranking
            self._complete = outcome if outcome.is_complete else self._complete
            for listener in self.listeners:
                listener()
        elif is_later and outcome.committed == outcome.digest:
            # No list is exact, but the finish must not wait for leaders that are archived already.
            self.outcome = replace(self.outcome, unarchived=outcome.unarchived)
        if missing := set(outcome.missing):
            for record in (*self._outbox.delivered.values(), *self._in_islands()):
                if record.id in missing:
                    self._outbox.post_again(record)
        if outcome.committed is not None:
            self._outbox.release(self._indexed.pop(outcome.committed, ()))

    def _some(self, among: Sequence[T], count: int) -> list[T]:
        return self._ctx.rng.sample(among, min(count, len(among)))


def _best(labels: list[Ranked], ids: int) -> list[Ranked]:
    if len(labels) <= ids:
        return labels
    least = heapq.nlargest(ids, {each.id: each[:2] for each in sorted(labels)}.values())[-1]
    return [each for each in labels if each[:2] >= least]


def _not_held(ranking: list[Label], found: Findings) -> list[Label]:
    """Best first."""
    elsewhere = {(entry.id, entry.precedence) for entry in found.entries}
    bits = f"{int.from_bytes(found.held):0{len(ranking)}b}"
    lacking = itertools.compress(ranking, map("0".__eq__, bits))
    return [label for label in lacking if (label.id, label.precedence) not in elsewhere][::-1]


def _bytes_of(bits: int) -> bytes:
    return bits.to_bytes((bits.bit_length() + 7) // 8)
