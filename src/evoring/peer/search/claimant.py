"""The breeder's side of claims. Every doubt ends in a grant: better a repeat than an idle evaluator.

Most claims are granted, so one that can wait goes in a notice, which is answered only with refusals. Silence grants it.
Each refusal makes the next few claims ask for an answer. If one is lost, more do, and many if its owner was up.
"""

import asyncio
import math
from collections.abc import Callable
from functools import partial

from evoring.peer.context import Context
from evoring.peer.search.claims import CLAIMS_PER_DATAGRAM, Claim, Notice, Refusals, Verdict, replicas
from evoring.peer.waiting import now

CLAIM_S = 0.25
CLAIM_WAIT_S = 5.0
SILENCE_S = 0.15
ANSWERS_PER_REFUSAL = 2
ANSWERS_PER_TIMEOUT = 20
ANSWERS_PER_LOSS = 200
LOSS_LASTS_S = 20.0
START_S = 5.0  # when a ring starts, a claim that is not answered has met an owner that is still loading


class Claimant:
    def __init__(self, ctx: Context, on_verdict: Callable[[bytes, Verdict], None], is_idle: Callable[[], bool]) -> None:
        self._ctx = ctx
        self._on_verdict = on_verdict
        self._is_idle = is_idle
        self._unrefused: dict[int, tuple[Claim, float]] = {}  # by number, with when each was sent
        self._unsent: dict[int, list[Claim]] = {}  # by owner
        self._answers_due = ANSWERS_PER_REFUSAL
        self._began = now()
        self._loss_seen_at = -math.inf
        ctx.rpc.serve(Refusals, self._on_refusals)

    def claim(self, claim: Claim, can_wait: bool) -> None:
        """One that can wait leaves with the next `send`, and is granted by a later `collect`."""
        ctx, owner = self._ctx, self._ctx.members.owner_of(claim.id)
        is_trusted = ctx.health.tries(1) == 1 and owner != ctx.me and owner not in ctx.members.suspects
        if can_wait and is_trusted and not self._answers_due:
            self._unsent.setdefault(owner, []).append(claim)
        else:
            self._answers_due = max(0, self._answers_due - (owner != ctx.me))
            ctx.rpc.ask(owner, claim, CLAIM_S, partial(self._settle, claim, owner), ctx.health.telling_timeouts)

    def send(self) -> None:
        unsent, self._unsent, sent = self._unsent, {}, now()
        for owner, claims in unsent.items():
            self._unrefused.update((claim.number, (claim, sent)) for claim in claims)
            for start in range(0, len(claims), CLAIMS_PER_DATAGRAM):
                self._ctx.rpc.tell((owner,), Notice(claims[start : start + CLAIMS_PER_DATAGRAM]))

    def collect(self, at_once: bool = False) -> list[bytes]:
        """The ids that silence has granted."""
        sent_by = now() - (0.0 if at_once or not self._unrefused else SILENCE_S + self._ctx.health.slack_s)
        granted = [claim for claim, sent in self._unrefused.values() if sent <= sent_by]
        return [self._unrefused.pop(claim.number)[0].id for claim in granted]

    def _on_refusals(self, refusals: Refusals, sender: int) -> None:
        for number, verdict in refusals.verdicts.items():
            if unrefused := self._unrefused.pop(number, None):
                self._settle(unrefused[0], sender, verdict)

    def _settle(self, claim: Claim, owner: int, verdict: Verdict | None) -> None:
        is_late = verdict is None and now() > self._began + START_S
        if verdict != Verdict.GRANTED:
            more = ANSWERS_PER_TIMEOUT if is_late else ANSWERS_PER_REFUSAL
            self._answers_due = min(self._answers_due + more, ANSWERS_PER_LOSS)
        if verdict is None or verdict == Verdict.ASK_ANOTHER:
            self._ctx.spawn(self._insist(claim, owner if is_late else None, {owner} if verdict is None else set()))
        else:
            self._on_verdict(claim.id, verdict)

    async def _insist(self, claim: Claim, silent: int | None, unheard: set[int]) -> None:
        """An unheard peer may have granted it, and would take a dropped child for done. So it gives way to no grant."""
        began = now()
        while True:
            for peer in replicas(self._ctx, self._ctx.members.position_of(claim.id)):
                # The next replica may not have the owner's latest grants, so a lost packet should not lead to it.
                tries = 2 if peer == silent and now() - self._loss_seen_at < LOSS_LASTS_S else 1
                verdict = await self._ctx.rpc.call(peer, claim, CLAIM_S, tries)
                if verdict is not None and peer == silent:
                    self._answers_due, self._loss_seen_at = ANSWERS_PER_LOSS, now()
                if verdict is None:
                    unheard.add(peer)
                elif verdict == Verdict.IN_PROGRESS and unheard - {peer}:
                    return self._on_verdict(claim.id, Verdict.GRANTED)
                elif verdict != Verdict.ASK_ANOTHER:
                    return self._on_verdict(claim.id, verdict)
            if now() - began > (2 * CLAIM_S if self._is_idle() else CLAIM_WAIT_S):
                return self._on_verdict(claim.id, Verdict.GRANTED)
            await asyncio.sleep(CLAIM_S / 2)
