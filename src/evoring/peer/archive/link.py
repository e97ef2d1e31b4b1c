"""Finds out whether this peer could send its acknowledged entries in time, if it had their last copy (P1).

Ordinary copies mostly wait for round trips and disks, and may go to a neighbour behind the same uplink.
So the peer sends padding to some others: a second's worth at the speed that it needs. It works up to
that from a little, and stops at the first step that is late, so that it does not fill a link that is far too slow.
"""

import asyncio
import itertools
import math
from collections import Counter

from evoring.peer.context import Context
from evoring.peer.rpc.calls import Request
from evoring.peer.waiting import now

SEND_S = 25.0  # of P1's 30 s. The rest is for noticing a failure, and for the syncs
UNMEASURED_BYTES = 1_000_000  # 0.27 Mbit/s sends this much in 30 s, and probes would crowd a narrower link
LEAST_PROBE_BYTES = 120_000  # or it would measure round trips. If that is over a second's worth, it may take longer
PROBE_S = 1.0
PADDING_BYTES = 500_000  # in one message
RECEIVERS = 3
MOST_AT_ONCE = 64  # messages, so that a distant link is in use while the answers come back
TRUSTED_S = 300.0
AGAIN_S = (3.0, 24.0)  # after one measurement that was too low, and after many
FIRST_STEP_BYTES = 16_000
ROUND_TRIP_S = 0.3


class Padding(Request[bool], frozen=True):
    traffic = "repair"
    content: bytes


class Link:
    def __init__(self, ctx: Context) -> None:
        self._ctx = ctx
        self._bytes_per_s = 0.0
        self._probe_bytes = 0  # a small probe may pass in one burst, which says little of a larger one
        self._measured_at = -math.inf
        self._rest_s = 0.0
        self._measuring: asyncio.Task[None] | None = None
        ctx.rpc.serve(Padding, lambda *_: True)

    def sends_in_time(self, size_bytes: int, rest_s: float = 0.0) -> bool | None:
        """None while that is being measured. A link that was too slow is left alone for at least `rest_s`."""
        needed, age_s = size_bytes / SEND_S, now() - self._measured_at
        if size_bytes <= UNMEASURED_BYTES or min(len(self._ctx.members.up), self._ctx.run.archive.copies) == 1:
            return True
        was_quick = needed <= self._bytes_per_s and age_s < TRUSTED_S
        if was_quick and needed * PROBE_S <= 2 * self._probe_bytes:
            return True
        if not was_quick and age_s < max(self._rest_s, AGAIN_S[0], rest_s * (self._rest_s > 0)):
            return False
        self._measuring = self._measuring or self._ctx.spawn(self._measure(needed))
        return None

    async def admits_leaders(self, size_bytes: int) -> bool:
        """On a slow disk it waits for a measurement, since a refusal would cost another round of syncs."""
        if self.sends_in_time(size_bytes, AGAIN_S[1]) is None and self._measuring and self._ctx.store.is_slow:
            await asyncio.wait([self._measuring], timeout=PROBE_S / 2)
        return bool(self.sends_in_time(size_bytes, AGAIN_S[1]))

    async def _measure(self, needed: float) -> None:
        size_bytes = max(math.ceil(needed * PROBE_S), LEAST_PROBE_BYTES)
        step_bytes, round_trips_s = FIRST_STEP_BYTES, min(max(self._ctx.health.prompt_s, ROUND_TRIP_S), PROBE_S)
        while step_bytes < size_bytes / 2:
            in_time_s = step_bytes / needed + round_trips_s
            if await self._speed_of(step_bytes, in_time_s) * in_time_s < step_bytes:
                self._bytes_per_s = 0.0
                break
            step_bytes *= 2
        else:
            self._bytes_per_s = await self._speed_of(size_bytes, size_bytes / needed + round_trips_s)
        is_enough = self._bytes_per_s >= needed
        self._rest_s = 0.0 if is_enough else min(max(3 * self._rest_s, AGAIN_S[0]), AGAIN_S[1])
        self._probe_bytes, self._measured_at, self._measuring = size_bytes, now(), None

    def _furthest(self) -> list[int]:
        """Padding for a peer on this machine, or in this zone, does not cross the link that copies must."""
        members = self._ctx.members
        placed = [peer for peer in members.alive() if peer in members.positions and peer != members.me]
        mine = [members.me] * (members.me in members.positions)
        shared = {peer: members.placement.shared(peer, mine) for peer in placed}
        least = min(shared.values(), default=0)
        return members.others(RECEIVERS, (peer for peer in members.alive() if shared.get(peer, least) == least))

    async def _speed_of(self, size_bytes: int, in_time_s: float) -> float:
        """It ends once enough has arrived, so that a receiver which is slow or silent does not count.

        One of three never suffices, since it may be behind the same uplink though no zone says so.
        """
        ctx, began, arrived_bytes, bytes_per_s = self._ctx, now(), 0, 0.0
        at_once = min(max(size_bytes // PADDING_BYTES + 1, 2 * RECEIVERS), MOST_AT_ONCE)
        receivers = list(itertools.islice(itertools.cycle(self._furthest()), at_once))
        padding = Padding(ctx.rng.randbytes(min(size_bytes // max(len(receivers), 1) + 1, PADDING_BYTES)))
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
        return bytes_per_s
