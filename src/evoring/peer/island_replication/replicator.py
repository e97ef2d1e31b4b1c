"""Commits this peer's state to its own disk and keeps copies on its successors (P2).

Results are committed in rounds. Between commits the evaluator's spool has them.

In each round one holder is sent what has changed, and its confirmation serves as a ping. Holders take turns by the wall
clock, so that each peer is called in every round by one of its predecessors. Rounds are a second apart, so no copy is
over 3 s old. While the peer is *at ease*, in one zone and with holders that have long been prompt, they are a beat
apart, and the other holders are *pushed* their deltas, to which they do not reply.
Only committed versions are sent, so an intact disk is never behind a copy, unless the disk is too slow or too full.

A holder that goes down is usually back, with its copy, within a minute or two, and a new copy is the dearest thing that
a peer sends. So while two holders remain, the third is replaced only after a wait that grows with the state's size.
There is no wait if both are the very next peers, as three neighbours that die together would then take every copy.
A holder that a newcomer displaces is kept for a random part of that wait, so a wave of joins is paid for slowly.
It is then kept current until the new one has its copy, and so are holders that all leave at once.

A version is *saved* once any one disk has synced it. Work that nothing saves would be lost by a crash, and nobody could
say so afterwards, so the peer evaluates only while saving keeps up.

It also begins no more evaluations than the link can copy in time (`admission.py`), and none while any copy or the
history is about to be 15 s behind. That lasts for as long as the holder is healthy: up, answering, and with a disk that
is neither failing nor very slow. A side without a majority waits only for the first copy, and a peer that is cut off
for none (P7). Work that earlier sessions left uncopied counts too, or each restart would allow another 15 s.
Holders whose offers time out on a full link are waited for once none of their copies is current.

While the link to the other zones is congested, it begins none if those lack results that are 1 s old (P9).
While its own link has a queue and no copy is current, it begins none either, and keeps lists of leaders off that link.
A copy on its own machine counts for none of this while it has a holder on another.
"""

import asyncio
import contextlib
import itertools
import math
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from msgspec.structs import replace

from evoring.model.record import Bundle, Record
from evoring.peer.context import Context
from evoring.peer.island_replication import witness
from evoring.peer.island_replication.admission import Admission
from evoring.peer.island_replication.heirs import Heirs
from evoring.peer.island_replication.manifest import SESSIONS_KEPT, Manifest, SavedState, Session
from evoring.peer.island_replication.messages import AskHeirs, Delta, Holding, Whole, Withdraw
from evoring.peer.island_replication.precedence import DRAINED_COPIES, SAFE_COPIES, awaits_a_third_copy, urgent_holders
from evoring.peer.island_replication.store import SavedStateStore
from evoring.peer.membership.members import TIE_BREAK_BITS
from evoring.peer.membership.peerset import PeerSet
from evoring.peer.membership.placement import ISLAND_COPIES
from evoring.peer.ports import BEAT_S
from evoring.peer.replication.crossing import LARGE_BYTES
from evoring.peer.replication.offers import Offers, Stored
from evoring.peer.replication.priority import Priority
from evoring.peer.replication.records import first_that_fit
from evoring.peer.replication.scheduler import Scheduler
from evoring.peer.replication.transfer import Blob, Wanted
from evoring.peer.rpc.calls import transfer_timeout_s
from evoring.peer.waiting import AutoResetEvent, now, resolve

COPIES = ISLAND_COPIES
LEAST_COPIES = 2
FAR_PLACES = 3
WAIT_BYTES_PER_S = 150_000
LONGEST_WAIT_S = 150.0
DELTA_S = 1.0
CURRENT_S = 1.5  # an older commit is made again before it is sent, even if nothing has changed
REPLY_S = 0.5
PROMPT_S = 0.25
CALM_S = 10.0  # after a start or any trouble, until the peer is at ease
RESULTS_S = 0.02  # those of a beat come within this time of it, and its round follows them
AFTER_RESULTS_S = 0.002
COMMIT_EVERY_S = 1.0
COMMIT_WAIT_S = 0.5
LAGGING_S = 6.0
UNSAVED_S = 10.0
FALLING_BEHIND_S = 10.0
OUTDATED_S = 5.0
FIRST_COPY_S = 3.5
CROSSING_S = 1.0
QUEUED_S = 0.5
LOSSY_IDLE_S = 2.0
MUTE_IDLE_S = 5.0
CACHED_INCARNATIONS = SESSIONS_KEPT // 2 << TIE_BREAK_BITS  # a holder drops an older version once its owner allows it


class _Taken(NamedTuple):
    snapshot: SavedState
    time: float
    batches: int  # of results, in this incarnation


class _Confirmed(NamedTuple):
    manifest: Manifest
    taken_at: float
    sent_at: float
    batches: int


class Replicator:
    def __init__(
        self,
        ctx: Context,
        snapshots: SavedStateStore,
        take_snapshot: Callable[[tuple[int, ...]], SavedState],
        take_from: Callable[[int, Session | None], Awaitable[bool]],
        offers: Offers,
        uplink: Scheduler,
        is_history_behind: Callable[[], bool],
        uncopied_commits: Callable[[], int],
    ) -> None:
        """`take_from(holder, version)` merges what a holder has before its copy is replaced."""
        self.is_running = False
        self.hurry = AutoResetEvent()
        self.on_room: Callable[[], None] = lambda: None  # it has run out, or has changed since it did
        self.evaluation_s: Callable[[], float] = float  # of the next that begins
        self.settled_claims = 0  # as in the newest version that is safe on another peer
        self._ctx = ctx
        self._snapshots = snapshots
        self._take_snapshot = take_snapshot
        self._take_from = take_from
        self._offers = offers
        self._uplink = uplink
        self._admission = Admission(uplink)
        self._heirs = Heirs(ctx, self.hurry)
        self._last_room = 0, math.inf  # what `room` was last asked, and gave
        self._is_history_behind = is_history_behind
        self._uncopied_commits = uncopied_commits
        self._committed: _Taken | None = None
        self._tried: _Taken | None = None  # the last version whose commit has ended, one way or the other
        self._batches = self._saved_batches = 0
        self._saved_at = float("-inf")  # when the newest saved version was last the present one
        self._saved = asyncio.Event()
        self._beat_at = math.inf  # the next, while this peer waits for it
        self._committing: asyncio.Future[bool] | None = None
        self._changed_at = now()
        self._migrant_at = -math.inf  # when it last took in a large one
        self._uncopied_since = math.inf  # no holder has the results from then on
        self._confined_since = math.inf  # likewise outside its zone or machine, where it has holders there
        self._dirty = AutoResetEvent()
        self._commit_waiters: list[asyncio.Future[bool]] = []
        self._confirmed: dict[int, _Confirmed] = {}
        self._sending: dict[int, tuple[_Taken, asyncio.Task[None]]] = {}
        self._pushed: dict[int, Manifest] = ctx.members.by_peer()  # the last, if it is later than the confirmed one
        self._prompt: dict[int, None] = ctx.members.by_peer()  # holders that confirmed their last version at once
        self._refusing: dict[int, None] = ctx.members.by_peer()
        self._overdue: dict[int, None] = ctx.members.by_peer()  # a delta may be on its way, so they pull what they lack
        self._new_since: dict[int, float] = {}  # holders that have never been current
        self._away: dict[int, float] = {}  # holders that are down, and since when
        self._wait_s = 0.0
        self._first = ctx.me  # the last holder to get a first copy
        self._ailing: dict[int, Stored | None] = ctx.members.by_peer()  # holders that are silent or slow, or refuse
        self._redirected: dict[int, None] = ctx.members.by_peer()  # to a newer version, since they last confirmed one
        self._keeps_holders_until = float("-inf")
        ctx.members.listeners.append(self._on_change)
        ctx.rpc.is_reserved = self._needs_the_link
        uplink.priority_of_copy, uplink.islands_need = self.priority_of, self._need
        uplink.crossing.on_overdue = self._review_the_room
        uplink.crossing.on_migrant = self._note_a_migrant
        ctx.rpc.serve(AskHeirs, lambda *_: self.holders() if self.is_running else None)
        ctx.rpc.serve(Holding, self._on_holding)

    @property
    def committed(self) -> SavedState | None:
        return self._committed.snapshot if self._committed else None

    @property
    def has_unsaved_results(self) -> bool:
        return self._saved_batches < self._batches

    @property
    def lacks_room(self) -> bool:
        """The link had room for one more evaluation at most, when last asked."""
        return self._last_room[1] <= 1

    @property
    def keeps_up(self) -> bool:
        """Whether more work may be begun."""
        return now() - self._saved_at < UNSAVED_S

    @property
    def under_replicated_s(self) -> float:
        """The age of the oldest result that the loss of this disk, machine or zone would take."""
        return max(0.0, now() - self._confined_since) if self._ctx.members.size > 1 else 0.0

    def copied_until(self) -> float:
        """Every healthy holder has the state as it was then, or is being sent that as its first."""
        times = {peer: taken.time for peer, (taken, _) in self._sending.items()}
        times |= {peer: each.taken_at for peer, each in self._confirmed.items()}
        return min((time for peer, time in times.items() if self._is_healthy(peer)), default=now())

    def is_a_copied_best(self, record: Record) -> bool:
        """Whether it would outlast this disk and any one holder, or this machine or zone."""
        members, heads = self._ctx.members, {peer: each.manifest.head for peer, each in self._confirmed.items()}
        having = [
            peer
            for peer, head in heads.items()
            if record.ref in head.lineage_bests and record.bundle not in head.lacking and members.is_alive(peer)
        ]
        is_apart = any(map(self._ctx.is_remote, having)) or len(self._ctx.config.zones) <= 1
        is_apart = is_apart and members.are_apart([members.me, *having], self._holders_tried())
        return len(having) >= min(SAFE_COPIES, members.size - 1) and is_apart

    def room(self, admitted: int) -> float:
        """How many more evaluations may be under way, or under 0 if too many are.

        `admitted` counts those that are, from their breeding on, and those that this session has made.
        """
        copies = {peer: taken.snapshot.manifest for peer, (taken, _) in self._sending.items()}  # a new holder's base
        copies |= {peer: each.manifest for peer, each in self._confirmed.items()}
        kept_up = (peer for peer in copies if self._is_healthy(peer) and not self._is_catching_up(peer))
        healthy = sorted(kept_up, key=lambda peer: copies[peer].version.step)
        awaited = healthy if self._ctx.members.margin >= 0 else healthy[-1:]
        room = self._admission.room(admitted, {peer: copies[peer] for peer in awaited}, self.evaluation_s())
        is_behind = any(map(self._is_falling_behind, self._sending)) or self._is_history_behind()
        is_behind = is_behind or self._has_long_had_no_copy()
        if self._ctx.members.margin >= 0 and self._needs_the_link():
            room = min(room, -self._admission.coming(admitted))  # so what has not begun is withdrawn
        if (is_behind or self._is_outrunning_every_copy()) and self._ctx.members.margin >= 0:
            room = min(room, int(self._must_not_idle() and self._admission.coming(admitted) <= 0))
        if self.may_be_cut_off() and self._admission.coming(admitted) <= 0:
            room = max(room, 1)
        self._last_room = admitted, room
        return room

    def _needs_the_link(self) -> bool:
        return self._is_outrunning_the_other_zones() or self._waits_behind_a_queue()

    def _must_not_idle(self) -> bool:
        """A bad network delays copies however little is made, and hides for long that this is a smaller side (P7)."""
        return self._ctx.health.has_a_bad_network and now() - self._changed_at > LOSSY_IDLE_S

    def may_be_cut_off(self) -> bool:
        """It has idled for a while, and a holder has fallen mute. The loss of the majority shows only later (P7)."""
        is_idle = now() - self._changed_at > MUTE_IDLE_S
        return is_idle and any(map(self._ctx.health.is_mute, self._confirmed)) and not self._has_long_had_no_copy()

    def _review_the_room(self) -> None:
        admitted, before = self._last_room
        if min(before, after := self.room(admitted)) <= 0 and after != before:
            self.on_room()

    def _is_healthy(self, holder: int) -> bool:
        """A slow peer is waited for only where no other can take its place."""
        members = self._ctx.members
        is_spared = holder in members.slow and holder not in members.holders_by(members.islands_rule(members.me))
        return members.is_alive(holder) and holder not in self._ailing and not is_spared

    def _is_falling_behind(self, holder: int) -> bool:
        """One that is mute may be cut off, and would gain nothing if this peer paused (P7)."""
        confirmed = self._confirmed.get(holder)
        if (confirmed and confirmed.batches == self._batches) or self._is_catching_up(holder):
            return False
        since = confirmed.taken_at if confirmed else self._sending[holder][0].time
        if not self._confirmed:
            since -= self._uncopied_commits() * COMMIT_EVERY_S
        return now() - since > FALLING_BEHIND_S and self._is_healthy(holder) and not self._ctx.health.is_mute(holder)

    def _is_catching_up(self, holder: int) -> bool:
        """While the others are current, a new holder has the time of two evaluations. A pause would show too late."""
        if now() - self._new_since.get(holder, -math.inf) > 2 * self.evaluation_s():
            return False
        return now() - self._confined_since < LAGGING_S and not self._confirmed.keys() <= self._new_since.keys()

    def _has_long_had_no_copy(self) -> bool:
        """Whatever keeps the results from a holder that answers and has a sound disk."""
        return now() - self._uncopied_since >= FALLING_BEHIND_S and self._has_a_sound_holder()

    def _waits_behind_a_queue(self) -> bool:
        """Whether results lack their first copy because this peer sends more than its link carries."""
        health = self._ctx.health
        if health.queue_s < health.prompt_s + QUEUED_S or health.has_a_bad_network:
            return False
        if any(now() - each.taken_at < CURRENT_S for each in self._copies_beyond_the_link().values()):
            return False
        return any(now() - taken.time > DELTA_S for taken, _ in self._sending.values()) and self._has_a_sound_holder()

    def _has_a_sound_holder(self) -> bool:
        members, holders = self._ctx.members, filter(self._is_beyond_the_link, self._holders_tried())
        sound = (p for p in holders if p not in members.failing_disks and self._ailing.get(p) != Stored.SLOW)
        return any(members.is_alive(peer) and not self._ctx.health.is_mute(peer) for peer in sound)

    def _is_outrunning_every_copy(self) -> bool:
        """On a full link offers time out, and then no holder counts as healthy, though nothing is wrong with them."""
        if not (health := self._ctx.health).has_a_full_link:
            return False
        copies = self._copies_beyond_the_link()
        is_any_current = any(now() - each.taken_at < LAGGING_S for each in copies.values())
        return not is_any_current and not all(map(health.is_mute, copies))

    def _copies_beyond_the_link(self) -> dict[int, _Confirmed]:
        return {peer: each for peer, each in self._confirmed.items() if self._is_beyond_the_link(peer)}

    def _is_beyond_the_link(self, holder: int) -> bool:
        """A sibling passes for that only while there is no other holder."""
        is_sibling = self._ctx.members.is_sibling
        return not is_sibling(holder) or all(map(is_sibling, self._holders_tried()))

    def _holders_tried(self) -> tuple[int, ...]:
        return self._tried.snapshot.manifest.head.stamp.holders if self._tried else ()

    def _is_outrunning_the_other_zones(self) -> bool:
        """It goes by age, since the speed of a shared link is known only once too much has been made."""
        if not self._uplink.crossing.is_surely_congested or not self._awaits_another_zone():
            return False
        remote = (each for peer, each in self._confirmed.items() if self._ctx.is_remote(peer))
        since = max(now() - CROSSING_S, self._migrant_at)
        return all(self._lacks_news(each) and each.taken_at < since for each in remote)

    def _awaits_another_zone(self) -> bool:
        return any(self._ctx.is_remote(peer) and self._is_healthy(peer) for peer in self._holders_tried())

    async def until(self, condition: Callable[[], bool]) -> None:
        """For a condition that a save makes true."""
        while not condition():
            self._saved.clear()
            await self._saved.wait()

    def expect(self, result_bytes: float) -> None:
        """Call with the size of the first results, which no version has yet."""
        self._admission.expect(result_bytes)

    def changed(self) -> None:
        """Call when there are new results."""
        self._batches, self._changed_at = self._batches + 1, now()
        self._uncopied_since = min(self._uncopied_since, self._changed_at)
        self._confined_since = min(self._confined_since, self._changed_at)
        if self._ctx.round_s != BEAT_S:
            self._dirty.set()
        elif now() > self._beat_at - RESULTS_S:
            self.hurry.set()
        self._hurry_across()
        self._hurry_the_proof()

    def _hurry_the_proof(self) -> None:
        """Evaluators that wait for the first copy of a result must not wait for a round too.

        Large results do: on narrow links, hurrying them made copies up to 20 s old (P2).
        """
        if self.lacks_room and not self._admission.is_proven and 0 < self._admission.result_bytes < LARGE_BYTES:
            self.commit().add_done_callback(lambda _: self.hurry.set())

    def _hurry_across(self) -> None:
        """Large results go to another zone at once, so that few are left over if the link slows (P9)."""
        if self._admission.result_bytes >= LARGE_BYTES and self._awaits_another_zone():
            self.hurry.set()

    def _note_a_migrant(self) -> None:
        self._migrant_at = now()
        self.hurry.set()

    def commit(self) -> asyncio.Future[bool]:
        """Ends when the state as it is now is synced here, or could not be."""
        self._commit_waiters.append(asyncio.get_running_loop().create_future())
        self._dirty.set()
        return self._commit_waiters[-1]

    def fresh_copies(self) -> int:
        return sum(now() < self._lags_from(peer) for peer in self._confirmed)

    def has_handed_over(self, heirs: PeerSet, until: float) -> bool:
        """Whether enough of the heirs have every result, or all that had come by then."""
        holders = [
            peer for peer, each in self._confirmed.items() if each.batches == self._batches or each.taken_at > until
        ]
        members, holders = self._ctx.members, list(filter(self._ctx.members.stays, holders))
        placed = self._placed()
        willing = [peer for peer in placed if peer not in self._refusing]
        rule, enough = members.islands_rule(members.me), min(SAFE_COPIES, len(heirs))
        if awaits_a_third_copy(self._ctx):
            enough = max(enough, min(DRAINED_COPIES, sum(map(members.stays, filter(members.is_prompt, willing)))))
        return len(holders) >= enough and members.may_leave_to(holders, placed, self._refusing, rule, heirs)

    def read_blobs(self, wanted: Wanted, room_bytes: int) -> list[Blob]:
        """Serves the version that this holder is being offered, but no members that have died long since.

        A holder that is refused those keeps the rest, and is offered the present version. That is served whole, or a
        slow copy could chase newer versions for ever.
        """
        served = self._served_to(wanted.receiver)
        return first_that_fit(wanted.names, served.records if served else {}, room_bytes)

    def bundles_offered(self) -> list[Bundle]:
        """The collector deletes those of other members that have died, and so ends their transfers."""
        return [
            each for state in filter(None, map(self._served_to, self._sending)) for each in state.manifest.head.bundles
        ]

    def _served_to(self, holder: int) -> SavedState | None:
        if holder not in self._sending:
            return self.committed
        offered = self._sending[holder][0]
        latest = self._committed.time if self._committed else -math.inf
        is_outdated = latest - offered.time > OUTDATED_S
        return self.committed if is_outdated and holder not in self._redirected else offered.snapshot

    def priority_of(self, holder: int) -> Priority:
        """The first copy of a change, be it only a migrant, goes to the healthy holder apart that lacks the least."""
        taken_at = {peer: each.taken_at for peer, each in self._confirmed.items()}
        farthest = max(map(self._how_far, filter(self._is_healthy, self._holders_tried())), default=0)
        counted = (time for peer, time in taken_at.items() if self._how_far(peer) >= farthest)
        newest = max(counted, default=float("-inf"))
        uncopied = (peer for peer, (taken, _) in self._sending.items() if taken.time > newest)
        healthy = filter(self._is_healthy, uncopied)
        first = max(healthy, key=lambda peer: (self._how_far(peer), taken_at.get(peer, float("-inf"))), default=None)
        if (kept := self._kept_first()) is not None:
            first = kept
        elif holder == first:
            self._first = holder
        if holder == first:
            return Priority.LATE_FIRST_COPY if taken_at and now() - newest > FIRST_COPY_S else Priority.FIRST_COPY
        return Priority.LATE_COPIES if now() - taken_at.get(holder, now()) > OUTDATED_S else Priority.FURTHER_COPIES

    def _how_far(self, holder: int) -> int:
        """How many of this peer's machine and zone its copy outlasts. Only the farthest count as a first copy."""
        return self._ctx.is_remote(holder) + (not self._ctx.members.is_sibling(holder))

    def _need(self) -> Priority:
        """A first copy is late though its batch set out in good time. One that is still to come outranks leaders."""
        if Priority.LATE_FIRST_COPY in map(self.priority_of, self._sending):
            return Priority.LATE_FIRST_COPY
        return Priority.LATE_COPIES if self._uncopied_since < math.inf and self._has_a_sound_holder() else Priority.BEST

    def _kept_first(self) -> int | None:
        """On a congested link one holder gets every first copy, since another would need the same results again."""
        first = self._first
        is_slow = self._uplink.crossing.is_congested or self.under_replicated_s > FIRST_COPY_S
        is_kept = first in self._confirmed and is_slow and self._ctx.members.is_apart(first)
        return first if is_kept and self._is_healthy(first) else None

    async def run(self) -> None:
        self.is_running = True
        self._ctx.spawn(self._commit_for_ever())
        ctx, is_regular, next_round, calm_since = self._ctx, False, 0.0, now()
        while True:
            if is_regular:
                calm_since = calm_since if self._is_calm() else now()
                ctx.round_s = BEAT_S if now() - calm_since > CALM_S else DELTA_S
            if not (is_at_ease := ctx.round_s == BEAT_S):
                next_round = now() + ctx.tick_in(DELTA_S)
            elif is_regular:
                next_round = now() + BEAT_S + 2 * RESULTS_S - (ctx.wall_clock() + 2 * RESULTS_S) % BEAT_S
            await self._send_round(ctx.round_s if is_regular else None)
            self._beat_at = next_round if is_at_ease else math.inf
            is_hurried = await self.hurry.wait(next_round + (RESULTS_S if is_at_ease else AFTER_RESULTS_S) - now())
            is_regular, self._beat_at = not is_hurried or now() > self._beat_at - RESULTS_S, math.inf

    def _is_calm(self) -> bool:
        ctx, holders = self._ctx, self._confirmed.keys()
        if self._sending or not holders or not holders <= self._prompt.keys() or self._last_room[1] <= 0:
            return False
        if ctx.health.loss_s or ctx.health.is_crowded or not self._has_a_sound_disk():
            return False
        is_light = self.committed is not None and not self.committed.manifest.head.bundles
        return is_light and len(ctx.config.zones) <= 1 and ctx.members.stays(ctx.me)

    def _has_a_sound_disk(self) -> bool:
        store, last = self._ctx.store, self._committed
        return last is not None and now() - last.time < BEAT_S + REPLY_S and store.write_s < PROMPT_S

    async def flush(self) -> None:
        """Bring the disk and every holder up to the present. Neither waits for the other to recover."""
        await asyncio.wait([commit := self.commit()], timeout=DELTA_S)
        for _ in range(2):  # the first round skips holders that are still busy with an older version
            await self._send_round()
            if self._sending:
                await asyncio.wait([task for _, task in self._sending.values()])
        await commit

    async def _commit_for_ever(self) -> None:
        me, due = self._ctx.me, 0.0
        while True:
            await self._dirty.wait(3600)
            while not self._commit_waiters and now() < due - COMMIT_EVERY_S / 20:
                await self._dirty.wait(due + AFTER_RESULTS_S - now())
            due = now() + self._ctx.tick_in(COMMIT_EVERY_S, COMMIT_EVERY_S)
            self._committing = asyncio.get_running_loop().create_future()
            waiters, self._commit_waiters = [*self._commit_waiters, self._committing], []
            taken = self._take(self.holders())
            snapshot = taken.snapshot
            await self._ctx.history.written()  # no row is made again for a result that a commit has counted
            plan = self._snapshots.plan(me, snapshot.manifest)
            saved = await self._snapshots.save(plan, [snapshot.records[ref] for ref in sorted(plan.lacking)])
            self._tried = taken
            if not saved:
                self._tell_the_witness()
            else:
                self._committed = taken
                self._note_saved(taken)
                if self._ctx.members.size == 1:
                    self.settled_claims = snapshot.settled_claims
            self._committing = None
            for waiter in waiters:
                resolve(waiter, saved)
            self._hurry_the_bundles()
            if not saved:
                await asyncio.sleep(COMMIT_WAIT_S)

    def holders(self) -> list[int]:
        ctx, placed = self._ctx, self._placed()
        if ctx.members.stays(ctx.me) or not (ctx.me in ctx.config.by_id and ctx.bundles.in_use.is_set()):
            return placed
        return self._heirs.instead_of(placed, self._confirmed, self._refusing)

    def _placed(self) -> list[int]:
        members, me = self._ctx.members, self._ctx.me
        is_keeping = now() < self._keeps_holders_until
        kept = [peer for peer in self._confirmed if is_keeping and members.is_prompt(peer) and members.stays(peer)]
        rule = members.islands_rule(me, max(COPIES - self._awaited(), LEAST_COPIES))
        holders = members.holders_by(rule, self._refusing, self._unresponsive(), kept)
        if all(map(self._is_lagging, holders)) or not any(map(self._is_far, holders)):
            further = itertools.chain(kept, members.successors(me))
            holders += itertools.islice((peer for peer in further if peer not in holders), 1)
        empty = sum(peer not in self._confirmed and peer not in self._refusing for peer in holders)
        displaced = (p for p in self._confirmed if p not in holders and members.is_alive(p) and members.stays(p))
        return holders + list(itertools.islice(displaced, empty)) + self._needed_leavers()

    def _needed_leavers(self) -> list[int]:
        """A new holder saves nothing until it has all the weights. Until one has caught up, one of the old serves."""
        members = self._ctx.members
        copies = {peer: each for peer, each in self._confirmed.items() if members.is_alive(peer)}
        staying = (each for peer, each in copies.items() if members.stays(peer))
        if any(each.batches == self._batches or now() - each.taken_at < LAGGING_S for each in staying):
            return []
        leavers = (peer for peer, each in copies.items() if not members.stays(peer) and each.manifest.head.bundles)
        return sorted(leavers, key=lambda peer: (self._how_far(peer), peer))[-1:]

    def _unresponsive(self) -> set[int]:
        """The holders apart that are no longer waited for, so that another outside must stand in (P2, P9)."""
        ailing = (peer for peer in self._ailing if peer not in self._confirmed or self._is_lagging(peer))
        return set(filter(self._ctx.members.is_apart, ailing))

    def _take(self, holders: list[int]) -> _Taken:
        self._admission.note_version(snapshot := self._take_snapshot(tuple(holders)))
        self._review_the_room()
        return _Taken(snapshot, now(), self._batches)

    def _note_saved(self, taken: _Taken) -> None:
        self._saved_batches = max(self._saved_batches, taken.batches)
        self._saved_at = max(self._saved_at, taken.time if self.has_unsaved_results else now())
        self._saved.set()
        self._tell_the_witness()

    def _tell_the_witness(self) -> None:
        if tried := self._tried:
            is_saved = self._saved_at > float("-inf") and self._saved_batches >= tried.batches
            witness.note(self._ctx, tried.snapshot.manifest.version, is_saved, is_here=tried is self._committed)

    def _awaited(self) -> int:
        """How many holders are down and may yet return before a new copy would pay."""
        stays, wait_s = self._ctx.members.stays, self._wait_s
        self._away = {peer: since for peer, since in self._away.items() if now() - since < wait_s and stays(peer)}
        return len(self._away) if stays(self._ctx.me) else 0

    def _on_change(self, peer: int) -> None:
        members = self._ctx.members
        self._ailing.pop(peer, None)
        self._prompt.pop(peer, None)
        if members.is_alive(peer) or not members.stays(peer):
            self._away.pop(peer, None)
        elif peer in self._confirmed:
            self._away.setdefault(peer, now())
            self._wait_s = self._worth_waiting_s()
        has_moved_since = now() > self._keeps_holders_until + (COPIES + 1) * DELTA_S
        if has_moved_since and peer not in members.config.voters and peer in self.holders():
            self._keeps_holders_until = now() + self._ctx.rng.random() * self._worth_waiting_s()

    def _worth_waiting_s(self) -> float:
        records = self.committed.records.values() if self.committed else ()
        return min(sum(record.size for record in records) / WAIT_BYTES_PER_S, LONGEST_WAIT_S)

    async def _on_holding(self, request: Holding, holder: int) -> bool:
        """Whether the holder may drop that version."""
        if not await self._take_from(holder, request.version):
            return False
        restarts = self._ctx.members.incarnation_of(self._ctx.me) - request.version.incarnation
        if restarts >= CACHED_INCARNATIONS and not self._confirmed:
            return False  # that version may be the only copy outside this peer's disk
        return bool(self.committed and self.committed.manifest.dominates(request.version)) or await self.commit()

    def _is_far(self, peer: int) -> bool:
        members = self._ctx.members
        return members.distance(members.positions[self._ctx.me], peer) >= FAR_PLACES

    def _is_lagging(self, peer: int) -> bool:
        if self._uplink.serves(peer):
            return False
        over_s = now() - self._lags_from(peer) if peer in self._confirmed else 0.0
        return over_s > 0 and over_s > self._ctx.health.slack_s

    def _lags_from(self, holder: int) -> float:
        """One that is pushed its deltas is asked only after LAGGING_S, and must have time to answer."""
        return self._confirmed[holder].sent_at + LAGGING_S + REPLY_S * (holder in self._pushed)

    async def _send_round(self, every_s: float | None = None) -> None:
        """Without a period, to every holder. Even an unchanged state is committed, to show that it is current."""
        last = self._committed
        if every_s == BEAT_S:
            await asyncio.wait([self.commit()], timeout=2 * COMMIT_WAIT_S)
        elif self._committing is not None:
            await asyncio.wait([self._committing], timeout=COMMIT_WAIT_S)
        elif last is None or now() - last.time > CURRENT_S or self._would_cross_a_round_late(last):
            await asyncio.wait([self.commit()], timeout=COMMIT_WAIT_S)
        holders = self.holders()
        taken = self._committed
        if taken is None or now() - taken.time > CURRENT_S + COMMIT_WAIT_S * (every_s != BEAT_S):
            taken = self._take(holders)
        self._confirmed = {peer: self._confirmed[peer] for peer in holders if peer in self._confirmed}
        self._new_since = {peer: since for peer, since in self._new_since.items() if peer in holders}
        if taken.snapshot.manifest.head.bundles:  # a stand-in of a moment might go on fetching for a minute
            self._ctx.rpc.tell([peer for peer in self._sending if peer not in holders], Withdraw())
        turn, turns = round(self._ctx.wall_clock() / (every_s or 1)), min(max(len(holders), LEAST_COPIES), COPIES)
        due = [peer for place, peer in enumerate(holders) if not every_s or (turn - place) % turns == 0]
        due += itertools.islice(filter(self._ctx.is_remote, holders), 1)  # always the same, which so lacks the least
        for peer in itertools.filterfalse(self._sending.__contains__, holders):
            age_s = now() - self._confirmed[peer].sent_at if peer in self._confirmed else math.inf
            is_late = age_s > (turns - 1) * (every_s or 0) + 1.5 * DELTA_S
            is_due = is_late or peer in due or peer == self._kept_first()
            if is_due or (every_s == BEAT_S and not self._push(peer, taken.snapshot)):
                self._sending[peer] = (taken, self._ctx.spawn(self._send(peer, taken)))

    def _would_cross_a_round_late(self, last: _Taken) -> bool:
        """A round shares its tick with the commit of its results, and may come first (P9)."""
        return self._lacks_news(last) and self._awaits_another_zone()

    def _lacks_news(self, version: _Taken | _Confirmed) -> bool:
        return (
            version.batches < self._batches
            or (version.time if isinstance(version, _Taken) else version.taken_at) < self._migrant_at
        )

    def _push(self, holder: int, snapshot: SavedState) -> bool:
        """Unless the delta is too large to go without credit."""
        delta = _delta(self._pushed.get(holder, self._confirmed[holder].manifest), snapshot)
        if sum(len(record.body) for record in delta.records) > self._uplink.unasked_bytes(holder):
            return False
        self._pushed[holder] = snapshot.manifest
        self._ctx.rpc.tell([holder], delta)
        return True

    async def _send(self, holder: int, taken: _Taken) -> None:
        members, snapshot, began, heard = self._ctx.members, taken.snapshot, now(), set[Stored | None]()

        def note(news: Stored | None) -> None:
            heard.add(news)
            if news in (Stored.CANNOT, Stored.SLOW, None):
                self._ailing[holder] = news
            elif self._ailing.get(holder) is None or (news == Stored.YES and Stored.SLOW not in heard):
                self._ailing.pop(holder, None)

        stored: Stored | None = Stored.LACKS_THE_BASE
        self._prompt.pop(holder, None)
        if holder in self._confirmed:
            base = self._pushed.get(holder, self._confirmed[holder].manifest)
            stored = await self._offer_delta(holder, _delta(base, snapshot), note)
            if stored == Stored.YES and now() - began < PROMPT_S:
                self._prompt[holder] = None
        else:
            self._new_since.setdefault(holder, now())
            await self._take_from(holder, None)
        if stored == Stored.LACKS_THE_BASE:
            willing = [peer for peer in self.holders() if peer not in self._refusing]
            whole = Whole(members.me, snapshot.manifest, holder in urgent_holders(members, self._confirmed, willing))
            stored = await self._offers.make(holder, whole, note)
        note(stored)
        if stored == Stored.YES:
            self._confirmed[holder] = _Confirmed(snapshot.manifest, taken.time, began, taken.batches)
            self._note_saved(taken)
            lacks_since = math.inf if taken.batches == self._batches else taken.time
            if self._is_beyond_the_link(holder):
                self._admission.is_proven |= taken.batches > 0
                self._uncopied_since = max(self._uncopied_since, lacks_since)
            if self._how_far(holder) >= max(map(self._how_far, snapshot.manifest.head.stamp.holders), default=0):
                self._confined_since = max(self._confined_since, lacks_since)
            if self._last_room[1] <= 0 and now() - began > DELTA_S:
                self.hurry.set()  # it has missed its turn
            self.settled_claims = max(self.settled_claims, snapshot.settled_claims)
            if now() - taken.time < LAGGING_S:
                self._new_since.pop(holder, None)
            self._refusing.pop(holder, None)
            self._overdue.pop(holder, None)
            self._pushed.pop(holder, None)
            self._redirected.pop(holder, None)
        elif stored == Stored.NOT_YET:
            self._redirected[holder] = None
        elif stored == Stored.CANNOT or (members.is_alive(holder) and not members.stays(members.me)):
            self._refusing[holder] = None  # a leaver waits for all its copies, so it also replaces a silent holder
        del self._sending[holder]
        self._review_the_room()
        if stored == Stored.YES:
            self._hurry_the_bundles()
            if self._ctx.is_remote(holder) and self._lacks_news(taken):
                self._hurry_across()

    def _hurry_the_bundles(self) -> None:
        """While evaluators wait for the link, it must not wait for a holder's turn."""
        if self.lacks_room and self.committed and (bundles := set(self.committed.manifest.head.bundles)):
            idle = (each for peer, each in self._confirmed.items() if peer not in self._sending)
            if any(bundles.difference(each.manifest.head.bundles) for each in idle):
                self.hurry.set()

    async def _offer_delta(self, holder: int, delta: Delta, note: Callable[[Stored], None]) -> Stored | None:
        ctx, size_bytes, once_within_s = self._ctx, sum(len(record.body) for record in delta.records), 0.0
        if is_pulled := size_bytes > self._uplink.unasked_bytes(holder) or holder in self._overdue or ctx.health.loss_s:
            delta = replace(delta, records=[])
        elif size_bytes:
            once_within_s = transfer_timeout_s(size_bytes)
        began = now()
        doubt = asyncio.get_running_loop().call_later(REPLY_S + ctx.health.slack_s, ctx.rpc.doubt, holder)

        def on_news(news: Stored) -> None:
            doubt.cancel()
            unanswered.close()
            note(news)

        # Less urgent transfers yield from the offer on, or the holder's first pull would wait behind them.
        with contextlib.ExitStack() as offered, contextlib.ExitStack() as unanswered:
            if once_within_s:
                unanswered.enter_context(self._uplink.crossing.carrying(holder))
            if size_bytes and (is_pulled or self._ctx.is_remote(holder)):
                offered.enter_context(self._uplink.used_by(self.priority_of(holder), holder))
            stored = await self._offers.make(holder, delta, on_news, once_within_s)
        doubt.cancel()
        if stored is None and size_bytes:
            self._overdue[holder] = None
        is_on_its_way = once_within_s and self._ctx.is_remote(holder) and ctx.health.has_answered(holder, began)
        return Stored.NOT_YET if stored is None and is_on_its_way else stored  # so it is still waited for


def _delta(base: Manifest, snapshot: SavedState) -> Delta:
    changes = snapshot.manifest.changes_since(base)
    records = [snapshot.records[ref] for ref in sorted(changes.gained)]
    return Delta(snapshot.manifest.head, base.version.step, changes.slots, records)
