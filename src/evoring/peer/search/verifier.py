"""Keeps a peer whose fitness function is not the run's from contributing.

A result is *in doubt* if its evaluator's inputs are new to this peer, if it is a rare or a wide record, and now and
then for no reason. It waits, with all later ones, while evaluation goes on. Inputs that have changed must reproduce the
peer's own earlier results, which needs nobody else. A first result or a record is evaluated again by other peers, on
other machines if there are any, and most of them must agree. A peer that fails either test stops.
"""

import asyncio
import itertools
import math
from collections.abc import Callable

from evoring.model.record import Record
from evoring.peer.context import Context
from evoring.peer.ports import Evaluate, Evaluated, Evaluator, Failed, PeerStopped
from evoring.peer.quorum.register import Register
from evoring.peer.rpc.calls import Message, Request
from evoring.peer.search.baseline import Reference
from evoring.peer.search.state import State
from evoring.peer.waiting import now, resolve

VOTERS = 7
ROUNDS = 3
TIED_ROUNDS = 30
ROUND_S = 0.5
TRIES = 8
LAST_WORDS_S = 2.0
WIDE_MARGIN = 3.0  # times the usual distance of a result from the best
ANY_RECORD_AFTER = 1000  # evaluations of the whole ring without one
ANY_RESULT_AFTER = 5000  # of this peer, without a check
ADVICE = (
    "The results in doubt are not used. Restore the problem's code and data, or mend this machine. If the fitness is "
    "meant to vary, set `noisy = true` under [problem]; if it only rounds differently, raise `tolerance` there"
)


class Vote(Message, frozen=True):
    fitness: float | None = None  # None: the voter abstains
    agrees: bool = False
    verified: bool = False  # the voter's own inputs are


class Reevaluate(Request[Vote], frozen=True):
    traffic = "archive"
    reference: Reference


class Verifier:
    def __init__(
        self,
        ctx: Context,
        evaluator: Evaluator,
        state: State,
        register: Register,
        has_room: Callable[[], bool],
        publish: Callable[[str], None],
    ) -> None:
        self.jobs: dict[int, tuple[Evaluate, asyncio.Future[Evaluated | Failed]]] = {}  # until they are counted
        self._ctx = ctx
        self._evaluator = evaluator
        self._state = state
        self._baseline = state.baseline
        self._register = register
        self._has_room = has_room
        self._publish = publish
        self._asked: dict[int, tuple[bytes, asyncio.Task[Vote]]] = {}  # by peer
        self._agreed: dict[int, tuple[bytes, ...]] = {}  # peers whose result this one reproduced, and with what inputs
        self._superseded: set[tuple[bytes, ...]] = set()
        self._unchecked = 0
        self._overdue_at = math.inf
        self._best = -math.inf, 0  # its score, and for how many of this peer's results it has stood
        self._usual_gap: float | None = None
        ctx.rpc.serve(Reevaluate, self._on_reevaluate)

    @property
    def is_due(self) -> bool:
        """The first check, unless it takes so long that a voter must be out of reach."""
        return not (self._ctx.run.problem.noisy or self._baseline.accepted) and now() < self._overdue_at

    def doubts(self, result: Evaluated) -> bool:
        return not self._ctx.run.problem.noisy and (not self._trusts(result) or self._stands_out(result))

    def admit(self, result: Evaluated, parents: Reference) -> None:
        if not self._ctx.run.problem.noisy:
            self._baseline.accept(result.inputs)
            self._baseline.note((result.record, *parents))
            self._unchecked += 1
            best = self._best_score()
            self._best = best, self._best[1] + 1 if best == self._best[0] else 0
            if self._usual_gap is not None:
                self._usual_gap += (abs(self._lead(result.record)) - self._usual_gap) / 16

    async def verify(self, result: Evaluated, parents: Reference, submitted: bool) -> bool:
        """False if the inputs have changed again, so that there is no telling. Raises PeerStopped."""
        baseline, reference = self._baseline, (result.record, *parents)
        if result.inputs in self._superseded and not baseline.dominates(result.inputs):
            return False
        references = baseline.references or self._old_references()
        is_local = bool(references) and (submitted or not self._trusts(result))
        needs_vote = not is_local or (self._stands_out(result) and not submitted)
        baseline.in_doubt, self._overdue_at = True, now() + 3 * max(ROUND_S, result.seconds)
        inputs = await self._reproduce(references, result.inputs) if is_local else result.inputs
        if needs_vote and not await self._wins_vote(reference, result, is_first=not references) and not is_local:
            own = [reference] if self._has_room() else []  # shows only noise, so it is not worth exceeding a budget
            inputs = await self._reproduce(references or own, result.inputs)
        baseline.in_doubt, self._unchecked = False, 0
        baseline.accept(inputs)
        self._ctx.log("fitness_verified", id=result.record.id.hex())
        if not baseline.dominates(result.inputs):
            self._superseded.add(result.inputs)
        return baseline.dominates(result.inputs)

    async def evaluation_works(self) -> bool:
        """Whether a structure that has been evaluated before still can be."""
        references = self._baseline.references
        return not references or isinstance(await self._evaluate(references[0]), Evaluated)

    def note(self, output: Evaluated | Failed) -> None:
        if output.job in self.jobs:
            resolve(self.jobs[output.job][1], output)
            if isinstance(output, Evaluated) and not output.agrees and self._baseline.references:
                self._baseline.in_doubt = True  # it may be this peer that has gone wrong

    def _trusts(self, result: Evaluated) -> bool:
        return not self._baseline.in_doubt and self._baseline.dominates(result.inputs)

    def _best_score(self) -> float:
        best = self._register.run_state.best
        own = (each[0].fitness * self._ctx.sign for each in self._baseline.references)
        return max([*own, best.score if best else -math.inf])

    def _lead(self, record: Record) -> float:
        return record.fitness * self._ctx.sign - self._best_score()

    def _stands_out(self, result: Evaluated) -> bool:
        if result.agrees is not None:  # it is a second evaluation already
            return False
        members = self._state.islands.records.values()
        if self._usual_gap is None and self._baseline.references and len(members) + self._unchecked >= 8:
            self._usual_gap = max((abs(self._lead(each)) for each in members), default=0.0)
        usual = math.inf if self._usual_gap is None else self._usual_gap
        margin = 0.0 if self._best[1] * len(self._ctx.members.alive()) >= ANY_RECORD_AFTER else WIDE_MARGIN * usual
        return self._unchecked >= ANY_RESULT_AFTER or self._lead(result.record) > margin

    def _old_references(self) -> list[Reference]:
        """0.2.0 kept none, but its islands may hold a result together with its parents."""
        members = {record.id: record for record in self._state.islands.records.values()}
        for record in sorted(members.values(), key=lambda each: -each.fitness * self._ctx.sign):
            if (body := record.open()).origin is None and all(id in members for id in body.parents):
                return [(record, *(members[id] for id in body.parents))]
        return []

    def _evaluate(self, reference: Reference, setup: bytes = b"") -> asyncio.Future[Evaluated | Failed]:
        job, record = self._state.new_number(), reference[0]
        order = Evaluate(job, record.id, record.open().structure, reference[1:], True, self._ctx.me, record, setup)
        self.jobs[job] = order, asyncio.get_running_loop().create_future()
        self._evaluator.submit([order])
        return self.jobs[job][1]

    async def _reproduce(self, references: list[Reference], inputs: tuple[bytes, ...]) -> tuple[bytes, ...]:
        """The inputs with which that succeeded."""
        setup = inputs[0]
        for reference in references:
            for attempt in range(TRIES):  # a failure may pass
                await asyncio.sleep(ROUND_S * attempt**2)
                output = await self._evaluate(reference, setup)
                if isinstance(output, Evaluated) or output.infeasible:
                    break
            if isinstance(output, Failed) or not output.agrees:
                found = f"fails ({output.error})" if isinstance(output, Failed) else f"gives {output.record.fitness!r}"
                raise await self._refusal(reference[0], f"in this run, but evaluating it again here {found}")
            inputs = output.inputs
        return inputs

    async def _wins_vote(self, reference: Reference, result: Evaluated, is_first: bool) -> bool:
        """False if too few could vote. Raises PeerStopped if it is lost."""
        ctx, majority = self._ctx, min(self._ctx.members.size, VOTERS) // 2 + 1
        timeout_s = max(ROUND_S, result.seconds) + sum(len(each.body) for each in reference) / 1e6
        votes: dict[int, Vote] = {}
        for round in range(TIED_ROUNDS):
            voters = list(itertools.islice(ctx.members.successors(ctx.me), VOTERS - 1))
            for peer in voters:
                is_due = peer not in votes and ctx.members.is_alive(peer)
                if is_due and (vote := await ctx.rpc.call(peer, Reevaluate(reference), timeout_s, TRIES)):
                    votes[peer] = vote
                    if is_first and vote.agrees and not vote.verified and majority > 2:
                        await asyncio.sleep(result.seconds / 8)  # for its own vote on another's, which ends about now
                if is_first:
                    votes |= {
                        each: Vote(0.0, True) for each, used in self._agreed.items() if used[0] == result.inputs[0]
                    }
                ayes, nays = _tally(votes)
                if ayes >= majority or (not nays and (ayes > 2 or any(each.verified for each in votes.values()))):
                    return True
                if len(nays) >= majority:
                    raise await self._outvoted(reference[0], nays)
            ayes, nays = _tally(votes)
            is_tied = is_first and ayes == len(nays) and len(votes) + 1 < min(ctx.members.size, VOTERS)
            if not is_tied and (round + 1 >= ROUNDS or all(peer in votes for peer in voters)):
                break
            await asyncio.sleep(ROUND_S)
        if len(nays) > ayes or (len(nays) == ayes and is_first):
            raise await self._outvoted(reference[0], nays)
        return ayes > max(1, len(nays))

    async def _outvoted(self, record: Record, nays: dict[int, Vote]) -> PeerStopped:
        others = " and ".join(f"{vote.fitness!r} on peer {peer}" for peer, vote in nays.items())
        return await self._refusal(record, f"here, but {others}")

    async def _refusal(self, record: Record, finding: str) -> PeerStopped:
        message = f"the peer's fitness function differs from the run's: {record.id.hex()} scored {record.fitness!r}"
        self._ctx.log("fitness_differs", id=record.id.hex(), message=f"{message} {finding}")
        self._publish(f"{message} {finding}")
        await asyncio.sleep(LAST_WORDS_S + self._ctx.members.size / 100)  # a lap of the token, which tells the ring why
        return PeerStopped(f"{message} {finding}. {ADVICE}")

    async def _on_reevaluate(self, request: Reevaluate, sender: int) -> Vote | None:
        ref = request.reference[0].ref
        if sender not in self._asked or self._asked[sender][0] != ref:
            if not self._state.is_restored:
                return None
            if not self._has_room():
                return Vote()
            self._asked[sender] = ref, self._ctx.spawn(self._vote(self._evaluate(request.reference), sender))
        return await asyncio.shield(self._asked[sender][1])

    async def _vote(self, evaluation: asyncio.Future[Evaluated | Failed], sender: int) -> Vote:
        output, baseline = await evaluation, self._baseline
        # Inputs that have changed, and may yet be refused, must not vouch for the same change elsewhere.
        if isinstance(output, Failed) or (baseline.references and not baseline.dominates(output.inputs)):
            return Vote()
        if output.agrees:
            self._agreed[sender] = output.inputs
        return Vote(output.record.fitness, bool(output.agrees), self._trusts(output))


def _tally(votes: dict[int, Vote]) -> tuple[int, dict[int, Vote]]:
    """The asker counts among the ayes."""
    nays = {peer: vote for peer, vote in votes.items() if vote.fitness is not None and not vote.agrees}
    return 1 + sum(vote.agrees for vote in votes.values()), nays
