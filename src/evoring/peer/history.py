"""Other peers' access to this one's history. No promise depends on it, so one copy has to do."""

import contextlib
import itertools

from evoring.model.errors import Unsure
from evoring.peer.context import Context
from evoring.peer.rpc.calls import Request

CALL_S = 4.0
HEIRS_TRIED = 3


class FindHistory(Request[dict[str, bytes]], frozen=True):
    traffic = "archive"
    pattern: str
    with_contents: bool


class KeepHistory(Request[bool], frozen=True):
    traffic = "repair"
    name: str
    content: bytes


def serve(ctx: Context) -> None:
    ctx.rpc.serve(FindHistory, lambda request, _: ctx.history.find(request.pattern, request.with_contents))
    ctx.rpc.serve(KeepHistory, lambda request, _: ctx.history.keep(request.name, request.content))


async def find_at(ctx: Context, peer: int, request: FindHistory) -> dict[str, bytes]:
    found = await ctx.rpc.call(peer, request, CALL_S, tries=2) if ctx.members.is_alive(peer) else None
    if found is None:
        raise Unsure(f"peer {peer} is down, is no member, or cannot read its history")
    return found


async def hand_over(ctx: Context) -> None:
    """For a peer that has left. The newest files go first, in case time runs out."""
    with contextlib.suppress(Unsure):
        for name in reversed(await ctx.history.find("*", False)):
            for content in (await ctx.history.find(name, True)).values():
                for heir in list(itertools.islice(ctx.members.staying(ctx.me % ctx.members.size), HEIRS_TRIED)):
                    if await ctx.rpc.call(heir, KeepHistory(name, content), CALL_S):
                        break
