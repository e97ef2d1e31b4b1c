"""Finds out whether this peer could send its acknowledged entries in time, if it had their last copy (P1).

Ordinary copies mostly wait for round trips and disks, and may go to a neighbour behind the same uplink.
So the peer sends padding to some others: a second's worth at the speed that it needs. It works up to
that from a little, and stops at the first step that is late, so that it does not fill a link that is far too slow.
A link that has not been measured is too slow for anything. None is measured while last copies need it.
Padding goes many messages at a time, but repair only a few batches each round trip, which bounds a far link's speed.

Peers behind one uplink may have to repair at the same time. Any of a zone may share one, so they all take the last
step together, each for what it has admitted, and each goes by the speed that it got. The zone's first peer calls them
together, once for all who ask meanwhile. So a round takes a few messages a peer, and it renews the trust of all.
Every restart asks for one. So most rounds are *partial*: a peer sits them out if it counts on only a small part of
the speed that it got in the last whole round. Together such peers need only that part of any uplink.
"""

import asyncio
import enum
import itertools
import math
from collections import Counter

from msgspec.structs import replace

from evoring.peer.context import Context
from evoring.peer.ports import SHORT_PAYLOAD_BYTES
from evoring.peer.replication.scheduler import BATCH_BYTES, Scheduler
from evoring.peer.rpc.calls import Request
from evoring.peer.rpc.health import FAR_S
from evoring.peer.waiting import now

SEND_S = 25.0  # of P1's 30 s. The rest is for noticing a failure, and for the syncs
LEAST_PROBE_BYTES = 120_000  # or it would measure round trips. If that is over a second's worth, it may take longer
PROBE_S = 1.0
PADDING_BYTES = 500_000  # in one message
RECEIVERS = 3
MOST_AT_ONCE = 64  # messages, so that a distant link is in use while the answers come back
BATCHES_A_ROUND_TRIP = 5  # of six: each of three segments has two senders, or two new holders
TRUSTED_S = 300.0
AGAIN_S = (3.0, 24.0)  # after one measurement that was too low, and after many
CROWDED_REST_S = 120.0
SMALL_PART = 1 / 8
FIRST_STEP_BYTES, LARGEST_STEP_BYTES = 16_000, 8_000_000
ROUND_TRIP_S = 0.3


class Padding(Request[bool], frozen=True):
    traffic = "repair"
    content: bytes


class Stage(enum.IntEnum):
    READY = 0
    BUSY = 1
    SITS_OUT = 2


class Prepare(Request[Stage], frozen=True):
    """The receiver works up to its last step."""

    traffic = "repair"
    needed: float  # by the sender, in bytes a second
    is_repeat: bool = False


class Convene(Prepare, frozen=True):
    """The receiver has its zone prepare and begin."""


class Begin(Request[bool], frozen=True):
    """The receiver takes its last step now, unless an earlier one was late."""

    traffic = "repair"
    needed: float
    is_partial: bool


class Link:
    def __init__(self, ctx: Context, uplink: Scheduler) -> None:
        self._ctx = ctx
        self._uplink = uplink
        self._turns = itertools.count(ctx.session, RECEIVERS)  # of the receivers
        self._bytes_per_s = 0.0
        self._probe_bytes = 0  # a small probe may pass in one burst, which says little of a larger one
        self._measured_at = -math.inf
        self._refused, self._refused_at, self._rest_s = 0.0, -math.inf, 0.0  # the last speed that it did not reach
        self._measuring: asyncio.Task[None] | None = None
        self._preparing: asyncio.Task[float] | None = None  # for another peer's measurement
        self._convening: asyncio.Task[None] | None = None
        self._counted_on = 0.0  # bytes a second, for the most that it has admitted lately
        self._counted_at = -math.inf
        self._whole_until, self._whole_bytes = -math.inf, 0  # the last whole round serves for these
        self._is_in_a_whole_round = False
        self._sits_out_up_to = 0.0  # of what it counts on
        self._crowded_due = now() + CROWDED_REST_S  # when it measures for leaders even on a full core
        ctx.rpc.serve(Padding, lambda *_: True)
        ctx.rpc.serve(Prepare, self._on_prepare)
        ctx.rpc.serve(Convene, self._on_convene)
        ctx.rpc.serve(Begin, self._on_begin)

    def is_filled_by(self, bytes_per_s: float) -> bool:
        """As far as it was last measured."""
        return 0 < self._bytes_per_s <= 2 * bytes_per_s

    def sends_in_time(self, size_bytes: int, rest_s: float = 0.0) -> bool | None:
        """None while that is being measured. A link that was too slow is left alone for at least `rest_s`."""
        size_bytes = FIRST_STEP_BYTES if size_bytes <= FIRST_STEP_BYTES else max(size_bytes, LEAST_PROBE_BYTES)
        needed, age_s = size_bytes / SEND_S, now() - self._measured_at
        if min(len(self._ctx.members.up), self._ctx.run.archive.copies) == 1:
            return True
        was_quick = needed <= self._bytes_per_s and age_s < TRUSTED_S
        was_large_enough = _probe_bytes(needed) <= 2 * self._probe_bytes
        if was_quick and was_large_enough:
            if needed >= self._counted_on or now() - self._counted_at > TRUSTED_S:
                self._counted_on, self._counted_at = needed, now()
            return True
        is_resting = self._rest_s and now() - self._refused_at < max(self._rest_s, rest_s)
        if not was_quick and (is_resting or (was_large_enough and age_s < max(AGAIN_S[0], rest_s))):
            return False
        if rest_s == math.inf:
            return False
        if not (self._measuring or self._uplink.is_filled_by_last_copies):
            self._measuring = self._ctx.spawn(self._measure(needed))
        return None

    async def admits_leaders(self, size_bytes: int, is_stopping: bool) -> bool:
        """On a slow disk it waits for a measurement, since a refusal would cost another round of syncs.

        Otherwise none is made for a run that is stopping, whose finish archives them all. On a full core it is put
        off, since it would measure the core, and fill it further.
        """
        is_put_off = self._ctx.health.is_crowded and now() < self._crowded_due
        if (is_stopping and not self._ctx.store.is_slow) or is_put_off:
            return bool(self.sends_in_time(size_bytes, math.inf))
        if self.sends_in_time(size_bytes, AGAIN_S[1]) is None and self._measuring and self._ctx.store.is_slow:
            await asyncio.wait([self._measuring], timeout=PROBE_S / 2)
        return bool(self.sends_in_time(size_bytes, AGAIN_S[1]))

    async def speed_up_to(self, enough: float) -> float:
        """In bytes a second. It doubles the padding until that shows enough, or takes long enough to show the link."""
        size_bytes = LEAST_PROBE_BYTES
        while (bytes_per_s := await self._speed_of(size_bytes, 2 * PROBE_S)) < enough:
            telling_s = PROBE_S / 2 + 4 * self._ctx.health.longest_way_s  # a new connection begins slowly
            if size_bytes > min(bytes_per_s * telling_s, LARGEST_STEP_BYTES / 2):
                break
            size_bytes *= 2
        return bytes_per_s

    async def _measure(self, needed: float) -> None:
        if (most := await self._work_up_to(needed)) < math.inf:
            self._bytes_per_s = min(self._bytes_per_s, most)  # what was measured for less still holds, up to that
            return self._end(needed, is_enough=False)
        if (zone := self._sharing()) and await self._await(min(zone), Convene(needed)) is None:
            await self._convene(needed)
        return await self._take_the_last_step(needed)

    async def _await(self, peer: int, request: Prepare) -> Stage | None:
        """None if it falls silent."""
        while (stage := await self._ctx.rpc.call(peer, request, ROUND_TRIP_S, tries=2)) == Stage.BUSY:
            request = replace(request, is_repeat=True)
        return stage

    async def _on_convene(self, request: Convene, sender: int) -> Stage:
        if not (request.is_repeat or (self._convening and not self._convening.done())):
            self._convening = self._ctx.spawn(self._convene(request.needed))
        return await _stage_of(self._convening)

    async def _convene(self, needed: float) -> None:
        asked = {peer: self._ctx.spawn(self._await(peer, Prepare(needed))) for peer in self._sharing()}
        stages = {peer: await stage for peer, stage in asked.items()}
        begin, ready = Begin(needed, Stage.SITS_OUT in stages.values()), (p for p in stages if stages[p] == Stage.READY)
        await asyncio.gather(*(self._ctx.rpc.call(peer, begin, ROUND_TRIP_S, tries=2) for peer in ready))

    async def _on_prepare(self, request: Prepare, sender: int) -> Stage:
        part, is_busy = self._part_in(request.needed), self._preparing and not self._preparing.done()
        is_trusted = now() - self._measured_at < TRUSTED_S and _probe_bytes(part) <= self._probe_bytes
        adds_nothing = (is_trusted or self._ctx.health.is_crowded) and not self._counted_on
        if not (request.is_repeat or self._measuring or is_busy or adds_nothing):
            if self._sits_out(request.needed) or self._uplink.is_filled_by_last_copies:
                return Stage.SITS_OUT
            if not _is_dwarfed(part, request.needed):
                self._preparing = self._ctx.spawn(self._work_up_to(part))
        return await _stage_of(self._preparing)

    def _sits_out(self, needed: float) -> bool:
        """Nobody does once the last whole round is old, or was for much less. So the next is whole again."""
        is_covered = now() < self._whole_until and _probe_bytes(needed) <= 2 * self._whole_bytes
        return is_covered and 0 < self._counted_on <= min(self._sits_out_up_to, SMALL_PART * self._bytes_per_s)

    def _on_begin(self, request: Begin, sender: int) -> bool:
        self._is_in_a_whole_round = not request.is_partial
        if not request.is_partial:
            self._whole_until, self._whole_bytes = now() + TRUSTED_S / 2, _probe_bytes(request.needed)
            self._sits_out_up_to = 0.0
        if _is_dwarfed(self._part_in(request.needed), request.needed):
            if self._counted_on and not self._measuring:
                self._ctx.spawn(self._speed_of(round(self._counted_on * _span_s(request.needed)), SEND_S))
        elif self._preparing and self._preparing.done():
            if self._preparing.result() == math.inf and not self._measuring:
                self._measuring = self._ctx.spawn(self._take_the_last_step(self._part_in(request.needed)))
            self._preparing = None
        return True

    def _part_in(self, needed: float) -> float:
        """One that holds little joins in all the same, or each in turn would soon have all the others send again."""
        return max(self._counted_on, min(needed, LEAST_PROBE_BYTES / SEND_S))

    async def _work_up_to(self, needed: float) -> float:
        """The speed that the first late step would have needed, or infinity.

        On a link that has lately been quick enough, one small step gets a second try.
        """
        step_bytes = FIRST_STEP_BYTES
        was_near = needed <= 2 * self._bytes_per_s and _probe_bytes(needed) <= 2 * self._probe_bytes
        if was_near and now() - self._measured_at < TRUSTED_S and _probe_bytes(needed) <= 2 * LEAST_PROBE_BYTES:
            return math.inf  # the steps would cost more of a narrow link than they could save
        may_be_a_burst = needed <= self._bytes_per_s and now() - self._measured_at < TRUSTED_S  # of other traffic
        while step_bytes < _probe_bytes(needed) / 2:
            in_time_s = self._in_time_s(step_bytes, needed)
            if await self._speed_of(step_bytes, in_time_s) * in_time_s >= step_bytes:
                step_bytes *= 2
            elif may_be_a_burst and step_bytes < LEAST_PROBE_BYTES:
                may_be_a_burst = False
            else:
                return step_bytes / in_time_s
        return math.inf

    async def _take_the_last_step(self, needed: float) -> None:
        size_bytes = _probe_bytes(needed)
        is_whole, self._is_in_a_whole_round = self._is_in_a_whole_round or not self._sharing(), False
        bytes_per_s = await self._speed_of(size_bytes, self._in_time_s(size_bytes, needed))
        self._bytes_per_s = bytes_per_s if is_whole else bytes_per_s * (1 - SMALL_PART)
        if is_whole:  # small probes may not have overlapped, so they vouch for no more than their size
            self._sits_out_up_to = min(SMALL_PART * bytes_per_s, 2 * size_bytes / PROBE_S)
        self._probe_bytes, self._measured_at = size_bytes, now()
        self._end(needed, self._bytes_per_s >= needed)

    def _in_time_s(self, size_bytes: int, needed: float) -> float:
        return size_bytes / needed + min(max(self._ctx.health.prompt_s, ROUND_TRIP_S), PROBE_S)

    def _end(self, needed: float, is_enough: bool) -> None:
        if not is_enough:
            self._refused, self._refused_at = needed, now()
            self._rest_s = min(max(3 * self._rest_s, AGAIN_S[0]), AGAIN_S[1])
        elif needed >= self._refused or now() - self._refused_at > TRUSTED_S:
            self._rest_s = 0.0
        self._measuring, self._crowded_due = None, now() + CROWDED_REST_S

    def _sharing(self) -> list[int]:
        """Its zone. Nothing says which of those share an uplink. Where none does, sending at once slows nobody."""
        ctx = self._ctx
        places = {peer: ctx.config.place_of(peer) for peer in ctx.members.up & ctx.config.staying}
        if ctx.me not in places or len({each.host for each in places.values()}) == 1:  # no copy leaves the machine
            return []
        return [
            peer for peer, place in places.items() if place.zone == places[ctx.me].zone and ctx.members.is_prompt(peer)
        ]

    def _furthest(self) -> list[int]:
        """Padding for a peer on this machine, or in this zone, does not cross the link that copies must.

        A lone peer elsewhere is only one of the receivers. Repair can do without it, so its link must not decide.
        """
        members = self._ctx.members
        others = [peer for peer in members.alive() if peer != members.me and members.is_prompt(peer)]
        placed = [peer for peer in others if peer in members.positions]
        mine = [members.me] * (members.me in members.positions)
        shared = {peer: members.placement.shared(peer, mine) for peer in placed}
        ranked = sorted(shared.values())
        most = ranked[1] if len(ranked) >= RECEIVERS else min(ranked, default=0)
        far = [peer for peer in others if shared.get(peer, most) <= most]
        first = next(self._turns)
        return [far[(first + step) % len(far)] for step in range(min(len(far), RECEIVERS))]

    async def _speed_of(self, size_bytes: int, in_time_s: float) -> float:
        """It ends once enough has arrived, so that a receiver which is slow or silent does not count.

        One of three never suffices, since it may be behind the same uplink though no zone says so.
        """
        ctx, began, arrived_bytes, bytes_per_s = self._ctx, now(), 0, 0.0
        at_once = min(max(size_bytes // PADDING_BYTES + 1, 2 * RECEIVERS), MOST_AT_ONCE)
        receivers = list(itertools.islice(itertools.cycle(self._furthest()), at_once))
        padding = Padding(bytes(min(size_bytes // max(len(receivers), 1) + 1, PADDING_BYTES)))
        sent, answers, needed = Counter[int](), Counter[int](), size_bytes / len(padding.content)

        def has_more_for(peer: int) -> bool:
            has_overtaken = answers[peer] > 1 + min(answers[each] for each in receivers)
            has_had_enough = len(set(receivers)) == RECEIVERS and sent[peer] >= needed / 2
            return not has_had_enough and (sent.total() < needed or has_overtaken)

        async def send(peer: int) -> None:
            nonlocal arrived_bytes, bytes_per_s
            while arrived_bytes < size_bytes and now() - began < in_time_s and has_more_for(peer):
                sent[peer] += 1
                if not await ctx.rpc.call(peer, padding, max(2 * PROBE_S, in_time_s)):
                    return
                answers[peer] += 1
                arrived_bytes += len(padding.content)
                if answers.total() > math.ceil(needed / 2):  # the first may have passed in a burst
                    bytes_per_s = max(bytes_per_s, arrived_bytes / max(now() - began, 1e-3))

        sending = {ctx.spawn(send(peer)) for peer in receivers}
        while sending and arrived_bytes < size_bytes:
            _, sending = await asyncio.wait(sending, return_when=asyncio.FIRST_COMPLETED)
        way_s = min(map(ctx.health.least_s, receivers), default=0.0)
        return min(bytes_per_s, BATCHES_A_ROUND_TRIP * BATCH_BYTES / way_s) if way_s > FAR_S else bytes_per_s


async def _stage_of(work: asyncio.Task[object] | None) -> Stage:
    return Stage.BUSY if work and (await asyncio.wait([work], timeout=ROUND_TRIP_S / 2))[1] else Stage.READY


def _is_dwarfed(part: float, needed: float) -> bool:
    """Its least probe would be far more than its part of this round. So it sends only that part, and learns nothing."""
    return 2 * part * _span_s(needed) < min(_probe_bytes(part), LEAST_PROBE_BYTES)


def _span_s(needed: float) -> float:
    """The time of a repair that a probe stands for."""
    return max(PROBE_S, min(SEND_S, LEAST_PROBE_BYTES / needed))


def _probe_bytes(needed: float) -> int:
    """Sending all that it holds, in the time that repair has, is proof enough.

    Short payloads overtake the queue in which copies wait. So a probe is up to doubled, if its parts are then long.
    """
    size_bytes = round(needed * _span_s(needed))
    long_bytes = 2 * RECEIVERS * SHORT_PAYLOAD_BYTES
    return max(size_bytes, long_bytes) if 2 * size_bytes > long_bytes else size_bytes
