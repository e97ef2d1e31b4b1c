"""What many scenarios demand."""

from collections.abc import Sequence
from typing import Any

from blackbox.ring import Ring, Status

CHANGE_S = 60


async def members_become(ring: Ring, slots: Sequence[int], within_s: float = CHANGE_S) -> None:
    """Exactly these, all of them up and voting."""

    def is_so(status: Status) -> bool:
        ids = {ring.peers.current[slot].peer for slot in slots}
        return set(status["members"]) == ids and not (status["down"] or status["joining"] or status["leaving"])

    await ring.everywhere("members", f"the members are the slots {list(slots)}", within_s, is_so, at=slots)
    margin = (await ring.clients.insist("status", slots[0])).body["margin"]
    ring.expect("members", f"{len(slots)} members have the margin {margin}", margin == (len(slots) - 1) // 2)


async def have_exited(ring: Ring, slots: Sequence[int], within_s: float = CHANGE_S) -> None:
    async def are_gone() -> bool:
        return not set(slots) & set(ring.peers.live())

    ring.require("members", f"slots {list(slots)} exit within {within_s} s", await ring.eventually(within_s, are_gone))


async def is_refused(ring: Ring, *words: object, at: Sequence[int]) -> None:
    command = await ring.command(*words, at=at)
    ring.record.commands.remove(command)  # so that it excuses nothing
    ring.expect("members", f"`{' '.join(command.words)}` is refused at slots {list(at)}", command.exit_status != 0)


async def read_top(ring: Ring, slot: int | None = None) -> dict[str, Any]:
    answer = await ring.clients.insist("top", slot, k=ring.record.setup.size)
    ring.require(
        "P8", f"slot {answer.slot} answers top: {answer.status} {str(answer.body)[:300]}", answer.status == 200
    )
    return dict(answer.body)


async def leaders_stay(ring: Ring, before: dict[str, Any], *, is_exact: bool) -> None:
    """Every live peer lists each earlier leader, unless a full list beats it."""
    for slot in ring.peers.live():
        top = await read_top(ring, slot)
        listed = {each["id"]: each["fitness"] for each in top["candidates"]}
        is_full = len(listed) >= len(before["candidates"])
        gone = [
            each
            for each in before["candidates"]
            if each["id"] not in listed and not (is_full and each["fitness"] <= min(listed.values()))
        ]
        ring.expect("P8", f"slot {slot} lists the earlier leaders; it lacks {len(gone)}: {gone[:1]}", not gone)
        if is_exact:
            claim = f"slot {slot} calls {top['exact_to']} exact, where {before['exact_to']} were"
            ring.expect("P8", claim, top["exact_to"] >= before["exact_to"])
