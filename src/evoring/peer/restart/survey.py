"""Asks the ring what it knows of one peer's state. A hub holds one poll for all the peers that are asking."""

from collections.abc import Callable

from evoring.peer.context import Context
from evoring.peer.island_replication.manifest import Losses, Session, Stamp
from evoring.peer.island_replication.store import SavedStateStore
from evoring.peer.membership import peerset
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.rpc.hubs import Hub, ask_hub
from evoring.peer.rpc.scatter_gather import Query, Replies, ScatterGather
from evoring.peer.waiting import Batcher, now

SETTLED_S = 10.0  # until then, the others may only be starting too


class Copy(Message, frozen=True):
    owner: int
    holder: int
    stamp: Stamp


class Heard(Message, frozen=True):
    """What one session of a peer last told the progress table."""

    version: Session  # with the evaluations that it had made, saved or not
    time: float  # of its last commit
    losses: Losses
    counted: int = 0  # all the peer's evaluations until then
    forgotten: int = 0  # of those
    cost: int = 0  # all the peer's until then


class CopiesFound(Message, frozen=True):
    copies: list[Copy]
    heard: dict[int, list[Heard]]
    is_cut_off: bool = False  # the one peer that answers has run for a while, and reaches no majority


class FindCopies(Query[CopiesFound], frozen=True):
    owners: bytes

    def combine(self, answers: list[CopiesFound]) -> CopiesFound:
        heard: dict[int, list[Heard]] = {}
        for answer in answers:
            for owner, news in answer.heard.items():
                heard[owner] = latest([*heard.get(owner, ()), *news])
        return CopiesFound(list(dict.fromkeys(copy for answer in answers for copy in answer.copies)), heard)


class Surveyed(Message, frozen=True):
    answered: bytes
    copies: list[Copy]
    heard: list[Heard]
    is_cut_off: bool = False


class SurveyForMe(Request[Surveyed], frozen=True):
    pass


def latest(heard: list[Heard]) -> list[Heard]:
    """The last news of each session."""
    return list(
        {each.version.session: each for each in sorted(heard, key=lambda each: each.version.evaluations)}.values()
    )


class Surveyor:
    def __init__(
        self, ctx: Context, snapshots: SavedStateStore, scatter: ScatterGather, heard_of: Callable[[int], list[Heard]]
    ) -> None:
        self._ctx = ctx
        self._snapshots = snapshots
        self._scatter = scatter
        self._heard_of = heard_of
        self._began = now()
        self._batcher = Batcher(ctx.spawn, self._poll, lambda: 0.05 + ctx.members.size / 3000 + ctx.health.slack_s)
        ctx.rpc.serve(FindCopies, self._on_find)
        ctx.rpc.serve(SurveyForMe, self._on_survey)

    async def survey(self, by_myself: bool) -> Surveyed | None:
        """`by_myself` is for a second try: the hub may not reach a holder that this peer does."""
        if by_myself and not self._ctx.health.is_crowded:
            return await self._on_survey(SurveyForMe(), self._ctx.me)
        return await ask_hub(self._ctx, Hub.COPIES, SurveyForMe(), 0.8 + self._ctx.members.size / 600, timeout_s=5.0)

    async def ask_directly(self, peer: int) -> Surveyed | None:
        me = self._ctx.me
        findings = await self._ctx.rpc.call(peer, FindCopies(peerset.pack(peerset.of([me]))), 0.3, tries=4)
        if findings is None:
            return None
        return Surveyed(
            peerset.pack(peerset.of([peer])), findings.copies, findings.heard.get(me, []), findings.is_cut_off
        )

    async def _on_survey(self, request: SurveyForMe, sender: int) -> Surveyed:
        replies = await self._batcher.join(sender)
        copies = [copy for copy in replies.answer.copies if copy.owner == sender]
        return Surveyed(peerset.pack(replies.answered), copies, replies.answer.heard.get(sender, []))

    async def _poll(self, owners: list[int]) -> Replies[CopiesFound]:
        return await self._scatter.poll(FindCopies(peerset.pack(peerset.of(owners))))

    def _on_find(self, query: FindCopies, sender: int) -> CopiesFound:
        me, owners = self._ctx.me, peerset.unpack(query.owners)
        held = [owner for owner in self._snapshots.manifests if owner in owners and owner != me]
        copies = [Copy(owner, me, manifest.head.stamp) for owner in held for manifest in self._snapshots.of(owner)]
        is_cut_off = self._ctx.members.margin < 0 and now() - self._began > SETTLED_S
        return CopiesFound(copies, {owner: heard for owner in owners if (heard := self._heard_of(owner))}, is_cut_off)
