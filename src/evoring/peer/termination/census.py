"""The census, which sums every peer's progress through a tree two levels deep.

At each heartbeat the token's holder asks one *relay* in each group (see `groups`). The relay collects its group's rows
and answers with their sums. The holder adds those up, and each relay publishes the result to its group, with the
group's rows. So an ordinary peer handles three messages and one group's rows, however large the ring is. A ring of up
to 32 peers is one group, whose relay is the holder itself. Its request and the rows ride on the heartbeat's poll.

A peer that is down stays counted, since any peer of its group gives the relay a row that it lacks. For a group that is
silent as a whole, the sum of the last census stands (see also `absent`). Nothing is counted twice, for then a budget
would end early: the holder names the members to count, from the config that gives it the counts of the former members.

A census has no authority, so any peer may take one. Whoever needs single rows of other groups fetches them.
"""

import asyncio
import math
from collections.abc import Callable, Iterable, Iterator

import msgspec
from msgspec.structs import astuple, replace

from evoring.model.errors import Unsure
from evoring.peer.consensus.register import Register
from evoring.peer.context import Context
from evoring.peer.membership import peerset
from evoring.peer.membership.peerset import NOBODY, PeerSet
from evoring.peer.membership.totals import Account, Totals
from evoring.peer.rpc.calls import Message, Reply, Request
from evoring.peer.rpc.heartbeat import Heartbeat
from evoring.peer.rpc.hubs import Hub, ask_hub
from evoring.peer.termination.absent import Found, absent_groups, still_absent
from evoring.peer.termination.groups import groups_of
from evoring.peer.termination.progress import ProgressSnapshot, ProgressTable, Summary
from evoring.peer.termination.stall import StallSum
from evoring.peer.termination.sums import AbsentGroup, Flag, GroupSum, Signs, Sums, current, digest_of
from evoring.peer.waiting import Batcher, first_successes, until, within

ROW_S = 0.15  # for each of two tries
RELAY_S = 0.5  # with twice the slack, how long a relay has before the next one is asked
RELAYS_TRIED = 3
ANSWER_S = 1.5
TURN_S = 15.0  # a relay serves for this long, so that its connections to its group are used more than once
FRESH_S = 3.0  # a peer whose sums are older gets new ones before it answers
LAST_HEARTBEAT_S = 2.25
TINY_PEERS = 8
RIDING_BYTES = 600
SPACING_S = 0.05
CATCH_UP_S = 1.0
OUT_OF_TOUCH_S = 4.5
GROUPS_SETTLED = 4  # a census tells every peer how far the claims of so many groups are settled


class AskRows(Request[ProgressSnapshot], frozen=True):
    """Answered with the rows that are later than the asker's."""

    versions: dict[int, tuple[int, int]]  # by peer
    notes: int  # the asker's `ProgressTable.notes_digest`


class GroupCount(Message, frozen=True):
    relay: int
    totals: Totals
    is_short: bool  # the relay has a later config, and has dropped the rows of the members that it removes
    as_of: float
    summary: Summary
    table: ProgressSnapshot  # without rows
    found: list[Found]  # for each absent group


class CountGroup(Request[GroupCount], frozen=True):
    members: bytes
    index: int
    groups: int
    with_claims: bool
    notes: int
    collects: bool  # or else the rows have just come with the poll
    absent: list[bytes]  # the members of each absent group


class Publish(Request[None], frozen=True):
    summary: Summary | None  # a ring of one group has no need of it, since every peer has all rows
    table: ProgressSnapshot
    onward: bytes = b""  # the peers to which the receiver passes it on, with its own rows


class AskCensus(Request[Publish], frozen=True):
    since: float  # one that began later than this will do


class FetchRows(Request[ProgressSnapshot], frozen=True):
    peers: bytes
    latest: bool  # those of the last census will not do


class Exchange(Request[ProgressSnapshot], frozen=True):
    """For a peer that no census reaches: it has just started, has left, or sits behind a bad link."""

    table: ProgressSnapshot


class Census:
    def __init__(
        self, ctx: Context, register: Register, progress: ProgressTable, unheard: Callable[[], PeerSet]
    ) -> None:
        self._ctx = ctx
        self._register = register
        self._progress = progress
        self._unheard = unheard
        self._was_done = False
        self._groups_notes: int | None = None  # the digest that all of the group had when this peer last asked them
        self._batcher = Batcher(ctx.spawn, self._take_for, self._spacing_s)
        self._tables = Batcher(ctx.spawn, self._fetch_for, self._spacing_s)
        register.listeners.append(self._tell_when_done)
        ctx.rpc.serve(AskRows, self._on_ask_rows)
        ctx.rpc.serve(CountGroup, self._on_count)
        ctx.rpc.serve(Publish, self._on_publish)
        ctx.rpc.serve(AskCensus, self._on_ask_census)
        ctx.rpc.serve(FetchRows, self._on_fetch)
        ctx.rpc.serve(Exchange, self._on_exchange)

    @property
    def can_wait(self) -> bool:
        """In a ring of one group, a peer that needs later counts takes a census itself at little cost. Unless that ring
        is tiny, every other heartbeat is therefore left out."""
        progress = self._progress
        is_recent = progress.age_s(progress.sums.began) < LAST_HEARTBEAT_S
        return is_recent and progress.is_whole and len(progress.group) > TINY_PEERS

    def request_for_the_poll(self) -> bytes:
        """Empty unless this peer's group is the whole ring."""
        group = self._progress.group
        is_whole = group == self._ctx.config.everyone and self._ctx.me in group
        return msgspec.msgpack.encode(self._request_for(group)) if is_whole else b""

    def answer_the_poll(self, heartbeat: Heartbeat) -> list[bytes]:
        """A long answer goes by itself, so that the poll's stays within a datagram. So does a slow peer's."""
        if not heartbeat.census or heartbeat.holder == self._ctx.me:
            return []
        table = self._on_ask_rows(msgspec.msgpack.decode(heartbeat.census, type=AskRows), heartbeat.holder)
        if len(encoded := msgspec.msgpack.encode(table)) <= RIDING_BYTES and self._ctx.me not in self._ctx.members.slow:
            return [encoded]
        self._ctx.rpc.tell([heartbeat.holder], Publish(None, table))
        return []

    async def take(self, polled: list[bytes] | None = None) -> None:
        """`polled` are the answers to `request_for_the_poll`."""
        ctx, progress = self._ctx, self._progress
        config, era, began = ctx.config, ctx.rpc.clock.era, ctx.ring_time()
        groups, number = groups_of(config.everyone), progress.summary.number + 1
        if polled is not None:
            tables = [msgspec.msgpack.decode(each, type=ProgressSnapshot) for each in polled]
            self._take_in(tables, are_all=len(tables) + 1 >= len(progress.group & ctx.members.up))
        collects = polled is None or len(groups) > 1
        absent = absent_groups(progress.sums, config, ctx.members.up)

        def request(index: int) -> CountGroup:
            with_claims = (index - number * GROUPS_SETTLED) % len(groups) < GROUPS_SETTLED
            members, apart = peerset.pack(groups[index]), [each.members for each in absent]
            return CountGroup(members, index, len(groups), with_claims, progress.notes_digest, collects, apart)

        counts = await asyncio.gather(*(ctx.spawn(self._ask(each, request(at))) for at, each in enumerate(groups)))
        answers = [count for count in counts if count]
        progress.merge(*(count.table for count in answers if count.relay != ctx.me))
        absent = list(still_absent(absent, [count.found for count in answers], config, progress.accounts()))
        sums = Sums(era=era, began=began, next_id=config.next_id, absent=tuple(absent))
        sums = self._add_up(groups, counts, progress.former_total_under(config), sums)
        silent = peerset.of(peer for group, count in zip(groups, counts, strict=True) if not count for peer in group)
        signs = [count.summary.signs for count in answers] + [progress.summary.signs.flags_among(silent)] * bool(silent)
        settled = {peer: claims for count in answers for peer, claims in count.summary.settled_claims.items()}
        stall = StallSum.sum([count.summary.stall for count in answers])
        summary = Summary(number, Signs.sum(signs), stall, settled) if len(groups) > 1 else None
        acknowledged = progress.catalogue.publish()
        for group, count in zip(groups, counts, strict=True):
            if count:
                table = replace(progress.heading(count.table.notes), sums=sums, acknowledged=acknowledged)
                if count.relay == ctx.me:
                    self._on_publish(Publish(summary, table, peerset.pack(group)), ctx.me)
                ctx.rpc.tell([count.relay], Publish(summary, table, peerset.pack(group)))

    def _add_up(self, groups: tuple[PeerSet, ...], counts: list[GroupCount | None], former: Totals, sums: Sums) -> Sums:
        members, last = self._ctx.members, self._progress.sums
        earlier = {each.members: each for each in last.groups}
        parts, is_short, is_old = [], False, members.margin < 0
        rowless = peerset.unpack(peerset.union(each.rowless for each in sums.absent))
        for group, count in zip(groups, counts, strict=True):
            part = GroupSum(digest_of(group), count.totals) if count else earlier.get(digest_of(group))
            parts.append(part or GroupSum())
            is_short |= count.is_short if count else bool(group - rowless) and part is None
            is_old |= count is None and bool(group & members.up)
        total = Totals.sum([former, *(part.totals for part in parts), *(each.rest for each in sums.absent)])
        as_of = min([sums.began, *(count.as_of for count in counts if count)])
        if is_old or (is_short and total.evaluations <= last.total.evaluations):
            as_of = min(as_of, last.as_of if last.era == sums.era else -math.inf)
        return replace(sums, total=total.merge(last.total) if is_short else total, groups=tuple(parts), as_of=as_of)

    @property
    def is_due(self) -> bool:
        """Whether this peer's counts are old, or the run has finished and they are not its last."""
        return self._lacks_last_counts or not self._is_fresh

    async def refresh(self) -> None:
        register = self._register
        if self._lacks_last_counts:
            # Until it has caught up, a peer may know of nobody to ask.
            await within(CATCH_UP_S, until(register.listeners, lambda: register.caught_up))
            await self._have_one_taken(self._ctx.ring_time())
        elif not self._is_fresh:
            await self._have_one_taken(self._ctx.ring_time() - FRESH_S)

    async def require_fresh_counts(self) -> None:
        """For a decision. Raises Unsure."""
        asked = self._ctx.ring_time()
        await self._have_one_taken(asked - FRESH_S)
        if self._progress.sums.as_of < asked - 2 * FRESH_S:
            raise Unsure("no other peer has told this one how far the run has come; try again")

    async def table(self) -> ProgressSnapshot:
        """The rows of all members, as far as their groups answer. Those who ask at one time share one fetch."""
        return await self._tables.join(None)

    async def rows_of(self, peers: PeerSet, latest: bool = False) -> ProgressSnapshot:
        """Has the rows of these peers, unless nobody of their group is up. Raises Unsure if such a group is silent."""
        table, unanswered = await self._fetch(peers, latest)
        if unanswered & self._ctx.members.up:
            raise Unsure("some peers that keep the counts of others have not answered; try again")
        return table

    async def accounts_of(self, peers: PeerSet) -> dict[int, Account]:
        """For the config that removes these peers. A group's sum also covers its former members. Raises Unsure."""
        are_here = self._progress.is_whole and all(peer in self._progress.rows for peer in peers)
        rows = [] if are_here else (await self.rows_of(peers, latest=True)).rows
        accounts = dict.fromkeys(peers, Account())
        for group in self._known_only_by_sum():
            members = peerset.unpack(group.members)
            if (left := members & self._ctx.config.everyone) and not left - peers:
                accounts |= dict.fromkeys(members, Account(group=(digest_of(members), group.totals)))
        return accounts | {row.peer: replace(accounts[row.peer], totals=row.totals) for row in rows}

    def estimates(self, peers: PeerSet) -> dict[int, Account]:
        """Where a whole group is down, only its sum is known. Each of its peers is given an equal part."""
        accounts = {}
        for group in self._known_only_by_sum():
            for at, peer in enumerate(rowless := peerset.unpack(group.rowless)):
                if peer in peers:
                    accounts[peer] = Account(Totals(*((count + at) // len(rowless) for count in astuple(group.rest))))
        return accounts

    def _known_only_by_sum(self) -> Iterator[AbsentGroup]:
        """The absent groups, and the present ones that are down. A sum of the latter leaves out the former's rests."""
        config, up, sums = self._ctx.config, self._ctx.members.up, self._progress.sums
        yield from (absent := absent_groups(sums, config, up))
        apart = peerset.unpack(peerset.union(each.rowless for each in absent))
        known = {each.members: each.totals for each in sums.groups}
        for group in groups_of(config.everyone):
            if not group & up and (totals := known.get(digest_of(group))):
                yield AbsentGroup(members := peerset.pack(group - apart), totals, members, totals)

    def tell_the_group(self) -> None:
        """Sends this peer's last row at once, since the peer may be gone before the next census."""
        table = self._progress.snapshot([self._ctx.me], self._progress.notes_digest)
        self._ctx.rpc.tell(self._progress.group & self._ctx.members.up, Publish(None, table))

    async def exchange(self, peers: Iterable[int]) -> bool:
        """Swaps tables with these peers, and says whether any has answered."""
        request = Exchange(self._progress.snapshot())
        tables = await asyncio.gather(*(self._ctx.rpc.call(peer, request, 2.0) for peer in peers))
        self._progress.merge(*filter(None, tables))
        return any(tables)

    async def run(self) -> None:
        """Fetches the samples for the charts, which no census carries, and keeps in touch when no census comes."""
        ctx, progress, has_samples = self._ctx, self._progress, False
        while True:
            if not has_samples or progress.age_s(progress.sums.began) > OUT_OF_TOUCH_S + 2 * ctx.health.slack_s:
                has_samples |= await self.exchange(ctx.members.others(1, progress.group) or ctx.members.others(1))
            await asyncio.sleep(ctx.tick_in((FRESH_S if has_samples else 1) + ctx.health.slack_s))

    @property
    def _lacks_last_counts(self) -> bool:
        return self._register.finished and bool(self._register.unretired - self._progress.flagged(Flag.HAS_LAST_COUNTS))

    @property
    def _is_fresh(self) -> bool:
        """Where heartbeats are left out, a reader gets counts as new as if they were not."""
        progress = self._progress
        has_signs = progress.is_whole or progress.summary.number > 0
        fresh_s = LAST_HEARTBEAT_S if progress.is_whole else FRESH_S
        return has_signs and progress.clock.is_current and progress.age_s(progress.sums.began) <= fresh_s

    def _spacing_s(self) -> float:
        return SPACING_S + self._ctx.members.size / 2000 + self._ctx.health.slack_s

    async def _have_one_taken(self, since: float) -> None:
        ctx = self._ctx
        if len(groups_of(ctx.config.everyone)) == 1 and ctx.me in ctx.config.by_id:
            await self._batcher.join(None)
        elif result := await ask_hub(ctx, Hub.SHARES, AskCensus(since), hedge_s=1.0, timeout_s=4.0):
            self._on_publish(result, ctx.me)

    async def _take_for(self, askers: list[None]) -> None:
        await self.take()

    async def _fetch_for(self, askers: list[None]) -> ProgressSnapshot:
        return (await self._fetch(self._ctx.config.everyone))[0]

    async def _fetch(self, peers: PeerSet, latest: bool = False) -> tuple[ProgressSnapshot, PeerSet]:
        """Also gives the members of the groups that did not answer."""
        groups = [group for group in groups_of(self._ctx.config.everyone) if group & peers]
        calls = (self._ctx.spawn(self._ask(group, FetchRows(peerset.pack(group & peers), latest))) for group in groups)
        whole, unanswered = ProgressSnapshot([], 0.0, []), NOBODY
        for group, table in zip(groups, await asyncio.gather(*calls), strict=True):
            whole.rows.extend(table.rows if table else ())
            whole.builds.update(table.builds if table else {})
            unanswered |= NOBODY if table else group
        return whole, unanswered

    async def _ask(self, group: PeerSet, request: Request[Reply]) -> Reply | None:
        ctx = self._ctx
        calls = (ctx.rpc.call(relay, request, ANSWER_S) for relay in self._relays(group))
        replies = await first_successes(calls, 1, RELAY_S, lambda: 2 * ctx.health.slack_s)
        return replies[0] if replies else None

    def _relays(self, group: PeerSet) -> Iterator[int]:
        ctx = self._ctx
        if ctx.me in group:
            yield ctx.me
        elif live := list(group & ctx.members.up):
            first = int(ctx.ring_time() // TURN_S) % len(live)
            in_turn = sorted(
                live[first:] + live[:first], key=lambda peer: (peer in ctx.members.slow, peer in ctx.members.suspects)
            )
            yield in_turn[0]
            yield from ctx.rng.sample(in_turn[1:], min(len(live), RELAYS_TRIED) - 1)

    def _request_for(self, group: PeerSet) -> AskRows:
        return AskRows({peer: self._progress.version_of(peer) for peer in group}, self._progress.notes_digest)

    def _take_in(self, tables: list[ProgressSnapshot], are_all: bool) -> None:
        digests = {table.notes for table in tables}
        self._groups_notes = digests.pop() if are_all and len(digests) == 1 else None
        self._progress.merge(*tables)

    async def _collect(self, group: PeerSet) -> None:
        ctx, request = self._ctx, self._request_for(group)
        tries = ctx.health.tries(2)
        others = (peer for peer in group & ctx.members.up if peer != ctx.me)
        if calls := [ctx.rpc.call(peer, request, 2 * ROW_S / tries, tries) for peer in others]:
            await asyncio.wait(calls, timeout=2 * ROW_S + ctx.health.slack_s)
        tables = [table for call in calls if call.done() and (table := call.result())]
        self._take_in(tables, are_all=len(tables) == len(calls))
        if late := [call for call in calls if not call.done()]:
            ctx.spawn(self._merge_when_answered(late))

    async def _merge_when_answered(self, calls: list[asyncio.Future[ProgressSnapshot | None]]) -> None:
        self._progress.merge(*filter(None, await asyncio.gather(*calls)))

    def _on_ask_rows(self, request: AskRows, sender: int) -> ProgressSnapshot:
        progress = self._progress
        later = [peer for peer, version in request.versions.items() if progress.version_of(peer) > version]
        return progress.snapshot({*later, self._ctx.me}, request.notes)

    async def _on_count(self, request: CountGroup, sender: int) -> GroupCount:
        ctx, progress, group = self._ctx, self._progress, peerset.unpack(request.members)
        if request.collects:
            await self._collect(group)
        rows = progress.snapshot(group, progress.notes_digest).rows
        times = sorted(row.reported for row in current(ctx, rows) if ctx.members.is_prompt(row.peer))
        return GroupCount(
            relay=ctx.me,
            totals=Totals.sum(row.totals for row in rows),
            is_short=any(map(ctx.config.is_former, group - ctx.config.everyone)),
            as_of=times[len(times) // 10] if times else math.inf,
            summary=self._summary_of(group, request) if request.groups > 1 else Summary(),
            table=progress.heading(request.notes),
            found=[Found.among(peerset.unpack(members), rows) for members in request.absent],
        )

    def _summary_of(self, group: PeerSet, request: CountGroup) -> Summary:
        ctx, progress = self._ctx, self._progress
        signs = Signs.of(ctx, group, progress.rows)
        signs.flags[Flag.UNHEARD] = peerset.pack(self._unheard())
        limit = ctx.run.stop.evaluations_without_improvement or 0
        return Summary(
            signs=signs,
            stall=progress.stall.sum_of(request.index, request.groups, limit),
            settled_claims={peer: progress.settled_claims(peer) for peer in group if request.with_claims},
        )

    def _on_publish(self, result: Publish, sender: int) -> None:
        progress = self._progress
        progress.merge(result.table, summary=result.summary)
        if result.onward:
            table = progress.as_written(notes=self._groups_notes)
            table = replace(table, sums=result.table.sums, acknowledged=result.table.acknowledged)
            self._ctx.rpc.tell(peerset.unpack(result.onward) & self._ctx.members.up, Publish(result.summary, table))

    async def _on_ask_census(self, request: AskCensus, sender: int) -> Publish:
        """On a full core the last census is late because of the load, to which another would only add."""
        progress = self._progress
        if progress.sums.began < request.since and (self._register.finished or not self._ctx.health.is_crowded):
            await self._batcher.join(None)
        return Publish(progress.summary, replace(progress.heading(None), sums=progress.sums))

    async def _on_fetch(self, request: FetchRows, sender: int) -> ProgressSnapshot:
        """A relay that has just joined or come back does not know what the absent have made, and asks its group."""
        progress, peers = self._progress, peerset.unpack(request.peers)
        if request.latest or not self._is_fresh or any(peer not in progress.rows for peer in peers):
            await self._collect(progress.group | peers)
        return progress.snapshot(peers, progress.notes_digest)

    def _on_exchange(self, request: Exchange, sender: int) -> ProgressSnapshot:
        self._progress.merge(request.table)
        return self._progress.in_full()

    def _tell_when_done(self) -> None:
        was_done, self._was_done = self._was_done, self._ctx.me in peerset.unpack(self._register.run_state.done)
        if self._was_done and not was_done:
            self.tell_the_group()
