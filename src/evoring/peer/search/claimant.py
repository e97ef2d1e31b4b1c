"""The breeder's side of claims. Every doubt ends in a grant: better a repeat than an idle evaluator.

Most claims are granted, so one that can wait goes in a notice, which is answered only with refusals. Silence grants it.
Each refusal makes the next few claims ask for an answer. If one is lost, more do, and many if its owner was up.
A full batch is always answered, since that costs little for each id and keeps no fast evaluator waiting.
"""

import asyncio
import itertools
import math
from collections.abc import Callable, Sequence
from functools import partial

from evoring.peer.context import Context
from evoring.peer.search.claims import Claim, Notice, Refusals, Refused, Verdict, replicas
from evoring.peer.search.packed import by_segment, pack
from evoring.peer.waiting import now

CLAIM_S = 0.25
CLAIM_WAIT_S = 5.0
SILENCE_S = 0.15
FULL_BATCH = 8  # ids of one segment
IDS_PER_DATAGRAM = 24
INSIST_S = 1.0
INSIST_TRIES = 5
ANSWERS_PER_REFUSAL = 2
ANSWERS_PER_TIMEOUT = 20
ANSWERS_PER_LOSS = 200
LOSS_LASTS_S = 20.0
WAITS_AVERAGED = 16
LATE_S = CLAIM_S / 5
START_S = 5.0  # when a ring starts, a claim that is not answered has met an owner that is still loading


class Claimant:
    def __init__(
        self,
        ctx: Context,
        on_verdicts: Callable[[list[bytes], Refused], None],
        is_idle: Callable[[], bool],
        evaluations: Callable[[], int],
    ) -> None:
        """`on_verdicts(granted, refused)` is called in a later turn of the loop, for any part of a batch."""
        self.on_late: Callable[[], None] = lambda: None  # a verdict is, and an evaluator may be waiting for it
        self.wait_s = 0.0  # for a verdict, on average
        self._late: asyncio.TimerHandle | None = None
        self._ctx = ctx
        self._on_verdicts = on_verdicts
        self._is_idle = is_idle
        self._evaluations = evaluations
        self._unrefused: dict[bytes, tuple[int, float]] = {}  # by id: the claim's number, and when it was sent
        self._unsent: dict[int, list[tuple[int, list[bytes]]]] = {}  # by owner
        self._asked: dict[tuple[int, bytes], tuple[list[bytes], float]] = {}  # by number and first id, oldest first
        self._answers_due = ANSWERS_PER_REFUSAL
        self._began = now()
        self._loss_seen_at, self._first_verdict_at = -math.inf, math.inf
        ctx.rpc.serve(Refusals, self._on_refusals)

    def late(self) -> int:
        """How many children have waited long for a verdict, as when a zone has vanished."""
        asked = itertools.takewhile(lambda each: each[1] <= now() - LATE_S / 2, self._asked.values())
        return sum(len(ids) for ids, asked_at in asked if asked_at >= self._first_verdict_at)

    def claim(self, number: int, ids: Sequence[bytes], can_wait: bool) -> None:
        """The ids are distinct. Those that can wait may leave with the next `send`, for a later `collect` to grant."""
        ctx, tries = self._ctx, self._ctx.health.telling_timeouts
        can_wait = can_wait and ctx.health.tries(1) == 1
        for part in by_segment(ctx.config, ids):
            owner = ctx.members.owner_of(part[0])
            is_trusted = owner != ctx.me and owner not in ctx.members.suspects
            if can_wait and is_trusted and not self._answers_due and len(part) < FULL_BATCH:
                self._unsent.setdefault(owner, []).append((number, part))
            else:
                self._answers_due = max(0, self._answers_due - (owner != ctx.me))
                self._asked[number, part[0]] = part, now()
                then = partial(self._settle, number, part, owner)
                ctx.rpc.ask(owner, self._claim(number, part), CLAIM_S, then, tries)
        if self._asked and not self._late and self._is_idle():
            self._late = asyncio.get_running_loop().call_later(LATE_S, self._note_late)

    def _note_late(self) -> None:
        self._late = None
        self.on_late()

    def insist(self, number: int, id: bytes) -> None:
        """Claim an id at every replica, since its owner may be starting. No verdict follows."""
        for peer in replicas(self._ctx, self._ctx.members.position_of(id)):
            self._ctx.rpc.call(peer, self._claim(number, [id]), INSIST_S, INSIST_TRIES)

    def send(self) -> None:
        if not self._unsent:
            return
        unsent, self._unsent, sent = self._unsent, {}, now()
        for owner, parts in unsent.items():
            self._unrefused |= {id: (number, sent) for number, ids in parts for id in ids}
            step = IDS_PER_DATAGRAM // max(len(ids) for _, ids in parts)
            for start in range(0, len(parts), step):
                self._ctx.rpc.tell((owner,), Notice([self._claim(*part) for part in parts[start : start + step]]))

    def collect(self, at_once: bool = False) -> list[bytes]:
        """The ids that silence has granted."""
        if not self._unrefused:
            return self._overdue()
        sent_by = now() - (0.0 if at_once else SILENCE_S + self._ctx.health.slack_s)
        granted = [id for id, (_, sent) in self._unrefused.items() if sent <= sent_by]
        for id in granted:
            del self._unrefused[id]
        return granted + self._overdue()

    def _overdue(self) -> list[bytes]:
        """After a bad network every try waits for seconds, and an evaluator would idle through them all (P7)."""
        granted: list[bytes] = []
        while self._asked and self._asked[oldest := next(iter(self._asked))][1] < now() - CLAIM_WAIT_S:
            if not self._is_idle():
                break
            granted += self._asked.pop(oldest)[0]
        return granted

    def _claim(self, number: int, ids: list[bytes]) -> Claim:
        return Claim(pack(ids), self._ctx.members.mine.incarnation, number, self._evaluations())

    def _on_refusals(self, refusals: Refusals, sender: int) -> None:
        for number, refused in refusals.claims:
            if ids := [id for id in refused if id in self._unrefused and self._unrefused[id][0] == number]:
                for id in ids:
                    del self._unrefused[id]
                self._asked[number, ids[0]] = ids, now()
                self._settle(number, ids, sender, {id: refused[id] for id in ids})

    def _settle(self, number: int, ids: list[bytes], owner: int, refused: Refused | None) -> None:
        is_late = refused is None and now() > self._began + START_S
        if refused != {}:
            more = ANSWERS_PER_TIMEOUT if is_late else ANSWERS_PER_REFUSAL
            self._answers_due = min(self._answers_due + more, ANSWERS_PER_LOSS)
        if refused is None or Verdict.ASK_ANOTHER in refused.values():
            unheard = {owner} if refused is None else set()
            self._ctx.spawn(self._ask_around(number, ids, owner if is_late else None, unheard))
        else:
            self._conclude(number, ids, refused)

    def _is_open(self, number: int, ids: list[bytes]) -> bool:
        """A claim that was overdue may have been put off since, and made again."""
        return self._asked.get((number, ids[0]), [None])[0] is ids

    def _conclude(self, number: int, ids: list[bytes], refused: Refused) -> None:
        if self._is_open(number, ids):
            _, asked_at = self._asked.pop((number, ids[0]))
            self._first_verdict_at = min(self._first_verdict_at, now())
            if asked_at >= self._first_verdict_at:  # the earlier ones may have waited for the ring to start
                self.wait_s += (now() - asked_at - self.wait_s) / WAITS_AVERAGED
            if self._late and not self._asked:
                self._late.cancel()
                self._late = None
            self._on_verdicts([id for id in ids if id not in refused] if refused else ids, refused)

    async def _ask_around(self, number: int, ids: list[bytes], silent: int | None, unheard: set[int]) -> None:
        """An unheard peer may have granted it, and would take a dropped child for done. So it gives way to no grant."""
        began = now()
        while self._is_open(number, ids):
            for peer in replicas(self._ctx, self._ctx.members.position_of(ids[0])):
                # The next replica may not have the owner's latest grants, so a lost packet should not lead to it.
                tries = 2 if peer == silent and now() - self._loss_seen_at < LOSS_LASTS_S else 1
                refused = await self._ctx.rpc.call(peer, self._claim(number, ids), CLAIM_S, tries)
                if refused is not None and peer == silent:
                    self._answers_due, self._loss_seen_at = ANSWERS_PER_LOSS, now()
                if refused is None:
                    unheard.add(peer)
                elif Verdict.ASK_ANOTHER not in refused.values():
                    if unheard - {peer}:
                        refused = {id: verdict for id, verdict in refused.items() if verdict == Verdict.KNOWN}
                    self._conclude(number, ids, refused)
                    return
            if now() - began > (2 * CLAIM_S if self._is_idle() else CLAIM_WAIT_S):
                self._conclude(number, ids, {})
                return
            await asyncio.sleep(CLAIM_S / 2)
