"""Queues a child while its claim travels, and takes it back if that is refused. See journal/peers-own-cost.md.

PYTHONPATH=studies/speed/queued_claims evoring drill ...
"""

import sys
from typing import Any


def apply() -> None:
    from evoring.peer.search import pace
    from evoring.peer.search.breeder import Breeder
    from evoring.peer.search.child import Child
    from evoring.peer.search.claimant import Claimant
    from evoring.peer.search.claims import Notice, Refusals, Verdict
    from evoring.peer.search.packed import by_segment

    claim_first, on_refusals = Breeder._claim, Claimant._on_refusals
    refused: dict[bytes, Verdict] = {}
    breeders: dict[int, Breeder] = {}  # by the id of its claimant

    def claim(self: Breeder, children: list[Child]) -> None:
        """A child that was taken back comes here again, and is dropped."""
        ctx, claimant = self._ctx, self._claimant
        breeders[id(claimant)] = self
        for child in (back := [each for each in children if each.id in refused]):
            self._on_refused(child, refused.pop(child.id))
        if not (children := [each for each in children if each not in back]):
            self._wake.set()
            return
        if len(self._evaluating) < self.slots or self._pace.cost_s < pace.ORDER_S or children[0].was_granted:
            claim_first(self, children)
            return
        for ids in by_segment(ctx.config, [each.id for each in children]):
            if (owner := ctx.members.owner_of(ids[0])) == ctx.me:
                claimant.claim(children[0].number, ids, can_wait=False)
            else:
                ctx.rpc.tell([owner], Notice([claimant._claim(children[0].number, ids)]))
                self._on_granted(ids, self._allowance_for_children() - len(self._evaluating))

    def take_back(self: Claimant, refusals: Refusals, sender: int) -> None:
        on_refusals(self, refusals, sender)
        breeder = breeders[id(self)]
        for key, verdict in (each for _, verdicts in refusals.claims for each in verdicts.items()):
            if verdict != Verdict.ASK_ANOTHER and (child := breeder._state.children.get(key)) and child.job:
                refused[key] = verdict
                breeder._evaluator.withdraw({child.job})

    patches: list[tuple[Any, str, Any]] = [(Breeder, "_claim", claim), (Claimant, "_on_refusals", take_back)]
    for owner, name, value in [*patches, (pace, "AHEAD_BATCHES", pace.AHEAD_BATCHES - 1)]:
        setattr(owner, name, value)


if "peer" in sys.orig_argv:
    apply()
