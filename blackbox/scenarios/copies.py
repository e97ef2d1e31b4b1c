"""The copies of acknowledged entries, and reads of them that a peer may answer from memory."""

import hashlib
import json
from asyncio import gather, sleep
from collections.abc import Sequence

from blackbox.ring import Ring
from blackbox.scenarios.registry import scenario

REPAIR_S = 10


async def read_at(ring: Ring, slots: Sequence[int], candidate: str, name: str) -> list[int]:
    entries = (ring.clients.call("get", slot, id=candidate) for slot in slots)
    weights = (ring.clients.call("weights", slot, id=candidate, name=name) for slot in slots)
    return [answer.status for answer in await gather(*entries, *weights)]


@scenario(peers=9)
async def hot_entries(ring: Ring) -> None:
    """Every peer has just said that an entry is absent when it is submitted, or who holds it when two of those die."""
    await ring.begin(12)
    for turn in range(8):
        name = f"submit-hot-{turn}"
        structure = {"f": -1.5, "name": name}
        candidate = hashlib.blake2b(json.dumps(structure, separators=(",", ":")).encode(), digest_size=16).hexdigest()
        await read_at(ring, ring.all, candidate, name)
        answer = await ring.clients.insist("submit", structure=structure)
        ring.require("P3", f"the id is the structure's hash: {answer.body}", answer.body.get("id") == candidate)
        statuses = await read_at(ring, ring.all, candidate, name)
        ring.expect("P1", f"every peer reads {name} at once: {statuses}", set(statuses) == {200})
        if turn % 2:
            dead = ring.clients.random.sample(answer.body["holders"], 2)
            await ring.kill(dead)
            for _ in range(14):
                statuses = await read_at(ring, ring.peers.live(), candidate, name)
                ring.expect("P1", f"every peer reads {name} without {dead}: {statuses}", set(statuses) == {200})
                await sleep(0.5)
            ring.launch(dead)
            await sleep(8)
    await ring.finish(6)


@scenario(peers=9, submits_per_s=10, weight_bytes=25_000)
async def copies_are_restored_in_time(ring: Ring) -> None:
    """A frozen machine closes no connection, like one that has vanished."""
    await ring.begin(15)
    for gone in (0, 4):
        held = {call.body["id"] for call in ring.record.answers("submit") if gone in call.body["holders"]}
        others = [slot for slot in ring.all if slot != gone]
        with ring.paused([gone]):
            await sleep(REPAIR_S)
            sample = sorted(held)[:30]
            copies = await gather(
                *(gather(*(ring.clients.call("local", slot, id=each) for slot in others)) for each in sample)
            )
        counts = [sum(answer.status == 200 for answer in answers) for answers in copies]
        claim = f"{REPAIR_S} s after slot {gone} has vanished, its entries have 3 copies: {counts}"
        ring.expect("storage", claim, min(counts, default=0) >= 3)
        await sleep(12)
    await ring.finish(2)


@scenario(peers=4, root=True, weight_bytes=3_000_000, size=5, population=2, cost_s=1, disk_mb=2000, submits_per_s=0)
async def repair_without_tcp(ring: Ring) -> None:
    """Each peer has about 30 MB to fetch. Only datagrams get through, and a fifth of those are lost."""
    await ring.begin()
    for _ in range(10):
        await gather(*(ring.clients.submit_poor(slot, 30) for slot in ring.all))
    owed = {call.body["id"] for call in ring.record.answers("submit")}
    ring.require("P1", f"40 submits are acknowledged: {len(owed)}", len(owed) == 40)
    ring.stop_clients()
    with ring.loss(20, all_of_tcp=True):
        await ring.kill([3])
        await sleep(30)
        copies = await gather(*(ring.clients.call("local", slot, id=each) for slot in range(3) for each in owed))
    lacking = sum(answer.status != 200 for answer in copies)
    ring.expect("P1", f"30 s after slot 3 has died, the others have every entry: {lacking} copies lack", not lacking)
    ring.launch([3], "empty")
    await ring.finish(30)


@scenario(peers=7, submits_per_s=6)
async def lost_entries_are_counted(ring: Ring) -> None:
    """The holders of a poor submit, which no island keeps, lose their disks together."""
    await ring.begin(20)
    await ring.crash((await ring.clients.submit_poor(0)).body["holders"], "empty")
    await ring.everywhere("P1", "a loss is reported", 20, lambda status: status["lost_entries"] > 0)
    await ring.finish(20)


@scenario(peers=11, copies=5, rise_per_s=-0.1)
async def five_copies(ring: Ring) -> None:
    """Four neighbours lose their disks, and nothing is lost but perhaps their islands."""
    await ring.begin(20)
    await ring.crash(await ring.neighbours(0, 4), "empty", down_s=6)
    await ring.finish(20)
