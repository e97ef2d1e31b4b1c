"""Faults and changes in a random order, none waiting for the last. A seed fixes the draws, not the timing."""

import os
from asyncio import sleep
from collections.abc import Awaitable, Callable
from contextlib import AbstractContextManager, nullcontext
from random import Random

from blackbox.record import Setup
from blackbox.ring import Ring
from blackbox.scenarios.demands import CHANGE_S, members_become
from blackbox.scenarios.registry import SCENARIOS, Scenario

ROUNDS = 8
SEEDS = range(int(os.environ.get("BLACKBOX_SEEDS", 4)))


class Mixer:
    def __init__(self, ring: Ring, seed: int) -> None:
        self.ring, self.random = ring, Random(seed)
        self.leaving: set[int] = set()
        self.disks_to_lose = 2  # so that nothing excuses a loss

    def staying(self) -> list[int]:
        return [slot for slot in self.ring.peers.live() if slot not in self.leaving]

    def some(self, most: int) -> list[int]:
        return self.random.sample(self.staying(), self.random.randint(1, most))

    async def join(self) -> None:
        first = len(self.ring.peers.current)
        self.ring.launch(range(first, first + self.random.randint(1, 3)))

    async def drain(self) -> None:
        known = [slot for slot in self.staying() if self.ring.peers.current[slot].peer is not None]
        if len(known) > 6:
            slots = self.random.sample(known, self.random.randint(1, 2))
            self.leaving.update(slots)
            await self.ring.order_on("drain", slots)

    async def retire(self) -> None:
        if self.disks_to_lose and len(self.staying()) > 6:
            self.disks_to_lose -= 1
            await self.ring.ids(slots := self.some(1))
            await self.ring.kill(slots)
            await self.ring.order_on("retire", slots)

    async def change_rules(self) -> None:
        await self.ring.command("stop-rules", "--evaluations", self.random.randrange(10**6, 10**7), at=self.some(1))

    async def crash(self, slots: list[int]) -> None:
        await self.ring.ids([slot for slot in slots if slot in self.leaving])
        await self.ring.kill(slots)
        await sleep(self.random.uniform(0, 3))
        slots = self.ring.peers.not_left(slots)
        if len(slots) == 1 and self.disks_to_lose and slots[0] not in self.leaving:
            self.disks_to_lose -= 1
            self.ring.launch(slots, "empty")
        else:
            self.ring.launch(slots)

    async def fault(self) -> None:
        ring, everyone = self.ring, sorted(self.ring.peers.current)
        side = self.some(len(self.staying()) // 2)
        rest = [slot for slot in everyone if slot not in side]
        faults: list[Callable[[], AbstractContextManager[None]]] = [
            lambda: ring.partition(side, rest),
            lambda: ring.one_way(*self.random.sample([side, rest], 2)),
            lambda: ring.paused(side),
            lambda: ring.loss(20),
            nullcontext,
            nullcontext,
        ]
        fault = self.random.choice(faults)
        with fault():
            if fault is nullcontext:
                live = ring.peers.live()
                await self.crash(self.random.sample(live, self.random.choice([1, 1, 3, len(live)])))
            await sleep(self.random.uniform(1, 6))


def mixed(seed: int) -> Callable[[Ring], Awaitable[None]]:
    async def play(ring: Ring) -> None:
        mixer = Mixer(ring, seed)
        changes = [mixer.join, mixer.join, mixer.drain, mixer.drain, mixer.retire, mixer.change_rules]
        await ring.begin(0, "--min-peers", len(ring.all))
        await members_become(ring, ring.all)
        await sleep(5)
        for _ in range(ROUNDS):
            await mixer.random.choice(changes)()
            await sleep(mixer.random.choice([0, 0.5, 1, 4.5]))
            await mixer.fault()
        await members_become(ring, mixer.staying(), CHANGE_S)
        await ring.finish()

    return play


for each in SEEDS:
    SCENARIOS[f"mixed-{each}"] = Scenario(mixed(each), Setup(peers=8, numbered=each % 2 == 0), needs_root=True)
