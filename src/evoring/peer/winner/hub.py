"""Takes the contests of a noisy run through their rounds. One peer does so, a hub, which has no authority.

If it fails, the next goes on from the round that the register has. Only the larger side of a partition holds contests.

The last begins once every peer is done, and the run finishes only after it. So each of its steps is bounded, and so is
the number of hubs that may try. A contest that is given up leaves the winner of the one before.
"""

import asyncio
import math
from collections.abc import Callable, Coroutine
from contextlib import suppress
from functools import partial
from typing import Any

from msgspec.structs import replace

from evoring.model.errors import NotFound, Unsure
from evoring.model.generations import Centre
from evoring.model.winner import Stamp
from evoring.peer.archive.index import Index
from evoring.peer.archive.lookup import Lookup, Summary
from evoring.peer.archive.poll import LeaderPoll
from evoring.peer.archive.writes import Writer
from evoring.peer.consensus.register import Register
from evoring.peer.consensus.run_state import RunState
from evoring.peer.context import Context
from evoring.peer.rpc.hubs import Hub, usual_hub
from evoring.peer.storage.archive import Retention
from evoring.peer.waiting import AutoResetEvent, now
from evoring.peer.winner import budget
from evoring.peer.winner.contest import MOST_ARMS, NO_END, Arm, Contest, Plan, Scores
from evoring.peer.winner.repeats import TRIES, Repeats

LOOK_EVERY_S, CENTRE_LOOK_S = 1.0, 0.25
MOST_TAKEOVERS = 8
RIVALS, HASTY_PER_PEER = 2, 8  # with a centre, which is soon out of date
STOPPED_S = 12.0  # after which the last contest is given up, if an operator has asked for the stop

Step = Callable[[], Coroutine[Any, Any, Contest]]  # gives the next value


class Contests:
    def __init__(
        self,
        ctx: Context,
        register: Register,
        index: Index,
        polls: LeaderPoll,
        lookup: Lookup,
        writer: Writer,
        repeats: Repeats,
        progress: Callable[[], tuple[int, float]],
        centre: Callable[[], Centre | None],
    ) -> None:
        """`progress()` is the ring's evaluations and its running time. `centre()` is a distribution's latest."""
        self._ctx = ctx
        self._register = register
        self._index = index
        self._polls = polls
        self._lookup = lookup
        self._writer = writer
        self._repeats = repeats
        self._progress = progress
        self._centre = centre
        self._ending_since = math.inf
        self._wake = AutoResetEvent()

    @property
    def _contest(self) -> Contest:
        return self._register.run_state.contest or Contest()

    @property
    def _ending(self) -> int:
        """The continuation of the run that is at its end, if any."""
        return NO_END if self._register.awaited else self._ctx.config.continuation

    @property
    def _is_overdue(self) -> bool:
        return self._register.run_state.stop_asked and now() > self._ending_since + STOPPED_S

    @property
    def _is_the_hub(self) -> bool:
        ctx, register = self._ctx, self._register
        is_importing = register.owes_imports and self._ending == NO_END
        return ctx.members.margin >= 0 and not (register.finished or is_importing) and usual_hub(ctx, Hub.TOP) == ctx.me

    async def run(self) -> None:
        """Each step begins with a read, so a hub that was away, or has lost its disk, goes on from the ring's value.

        A hub that is cut off thus gets only one step ahead, which the next hub's first write outdoes.
        """
        register, session = self._register, self._ctx.session
        register.listeners.append(self._note_the_ending)
        self._note_the_ending()
        while True:
            step = self._next_step() and await register.read_with_writeback(caught_up=True) and self._next_step()
            if step and (following := await self._unless_overtaken(step)):
                number = following.step + (1 if following.nonce == session else 2)
                register.merge(RunState(contest=replace(following, step=number, nonce=session)))
                if not following.arms:
                    await register.read_with_writeback(thorough=True)
            else:
                await self._wake.wait(self._ctx.tick_in(CENTRE_LOOK_S if self._centre() else LOOK_EVERY_S))

    def _note_the_ending(self) -> None:
        if self._register.awaited:
            self._ending_since = math.inf
        elif self._ending_since == math.inf:
            self._ending_since = now()
            self._wake.set()

    async def _unless_overtaken(self, step: Step) -> Contest | None:
        def standing() -> object:
            return self._contest, self._ending, self._is_overdue, self._register.finished

        before, task = standing(), self._ctx.spawn(step())
        while not task.done() and standing() == before:
            await asyncio.wait([task], timeout=LOOK_EVERY_S)
        task.cancel()
        return task.result() if standing() == before else None

    def _next_step(self) -> Step | None:
        contest, ending, run_state = self._contest, self._ending, self._register.run_state
        if not self._is_the_hub or contest.closed >= ending > NO_END:
            return None
        if ending != NO_END and (contest.closes != ending or self._is_overdue):
            return partial(self._begin_the_last, replace(contest, closes=ending))
        if (last := contest.winner) and (label := self._index.get(last.id)) and last.is_displaced_by(label.score):
            return partial(self._drop_the_winner, contest)
        if contest.arms:
            return partial(self._play if contest.nonce == self._ctx.session else self._take_over, contest)
        if run_state.stop_reason:
            return None
        evaluations, batch = self._progress()[0], self._repeats.children_per_call
        centre, size = self._centre(), budget.for_a_centre(contest, evaluations, batch)
        if centre and size and centre.outdoes(contest.merit):
            return partial(self._begin_alone, replace(contest, closes=NO_END, evaluations=evaluations), centre, size)
        target = self._ctx.run.stop.target_fitness
        may_have_it = target is not None and run_state.best_rank[0] >= target * self._ctx.sign
        plan = budget.during_the_run(contest, evaluations, may_have_it, batch)
        return partial(self._begin, replace(contest, closes=NO_END), plan) if plan and self._index.ranking else None

    def _pace(self) -> budget.Pace:
        (evaluations, elapsed_s), peers = self._progress(), self._repeats.evaluators()
        evaluators = sum(peers.values())
        batch = self._repeats.children_per_call
        evaluation_s = max(elapsed_s, 1e-3) * evaluators / max(evaluations / batch, 1)
        return budget.Pace(evaluations, len(peers), evaluators, evaluation_s, batch)

    async def _begin_the_last(self, contest: Contest) -> Contest:
        if (last := contest.winner) and last.result:
            with suppress(NotFound, Unsure):
                if last.is_displaced_by(*self._stamp((await self._lookup.find(last.id)).summary)):
                    contest = contest.without_the_winner()
        plan = budget.at_the_end(contest, pace := self._pace(), self._register.run_state.stop_asked)
        if plan is None or self._is_overdue:
            is_nearly_over = contest.is_measuring and not contest.winner and pace.evaluation_s < budget.STOPPING_S
            return contest if is_nearly_over and not self._is_overdue else contest.ended()
        await self._polls.refresh()
        return await self._begin(contest, plan) if self._index.ranking else contest.ended()

    async def _drop_the_winner(self, contest: Contest) -> Contest:
        return contest.without_the_winner()

    def _stamp(self, summary: Summary) -> Stamp:
        return summary.fitness * self._ctx.sign + 0.0, summary.checksum

    async def _begin(self, contest: Contest, plan: Plan) -> Contest:
        if not (leaders := [label.id for label in reversed(self._index.ranking[-MOST_ARMS:])]):
            return contest.ended()
        if (centre := self._centre()) and await self._archive(centre):
            leaders = list(dict.fromkeys([centre.record.id, *leaders[:RIVALS]]))
            plan = Plan(plan.size, 2, min(plan.per_peer, HASTY_PER_PEER))
        return replace(contest.begun(leaders, plan, self._ctx.sign), evaluations=self._progress()[0])

    async def _begin_alone(self, contest: Contest, centre: Centre, size: int) -> Contest:
        if not await self._archive(centre):
            return contest
        arms = (Arm(centre.record.id),)
        return replace(contest, arms=arms, rounds=(size,), takeovers=0, per_peer=HASTY_PER_PEER, merit=centre.merit)

    async def _archive(self, centre: Centre) -> bool:
        """Its one draw seldom leads, though it is mostly better than any of its samples."""
        with self._ctx.bundles.holding([centre.bundle]):
            return bool(await self._writer.write(centre.record, submitted=True, others_wait=True))

    async def _take_over(self, contest: Contest) -> Contest:
        """The wait grows, so that two peers which both take themselves for the hub let each other work."""
        await asyncio.sleep(contest.takeovers * LOOK_EVERY_S)
        is_hopeless = contest.takeovers >= MOST_TAKEOVERS
        return contest.ended() if is_hopeless else replace(contest, takeovers=contest.takeovers + 1)

    async def _play(self, contest: Contest) -> Contest:
        chosen = contest.arms[0].id
        if (kept := await self._keep(chosen, contest) if contest.is_measuring else (b"", None)) is None:
            return contest.ended()
        structure, result = kept
        if contest.is_measuring:
            self._ctx.log("chosen", id=chosen.hex())
        drawn = await self._repeats.make(contest, self._pace().evaluation_s, result)
        if drawn and any(map(self._differ, drawn, drawn.values())):
            contest = replace(contest, has_varied=True)
        if drawn is None:
            return replace(contest.ended(), winner=None, inherits=True)
        if not contest.is_measuring:
            return contest.after_choosing(drawn)
        following = contest.after_measuring(drawn[chosen], structure, self._ctx.sign, result)
        if following.winner is not contest.winner and not contest.has_varied:
            return replace(following, winner=None, unvaried=following.winner)
        if (winner := following.winner) and winner is not contest.winner:
            self._ctx.log("measured", id=chosen.hex(), mean=winner.mean, repeats=winner.repeats)
        return following

    def _differ(self, id: bytes, scores: Scores) -> bool:
        """From each other, or from that leader's first. A failure differs too."""
        label = self._index.get(id)
        return None in scores or len({*scores, *([label.score] if label else [])}) > 1

    async def _keep(self, id: bytes, contest: Contest) -> tuple[bytes, Stamp | None] | None:
        """Pins it, so that no lucky draw displaces it, and its owner archives it (P1).

        Gives its structure, and which result is to be repeated. None if it cannot be kept. The finish archives every
        leader anyway.
        """
        is_pinned, are_of_weights = contest.winner and contest.winner.id == id, self._repeats.are_of_weights
        if contest.winner and is_pinned and not are_of_weights:
            return contest.winner.structure, None
        for attempt in range(TRIES):
            await asyncio.sleep(attempt * LOOK_EVERY_S)
            with suppress(NotFound, Unsure):
                found, peers = await self._lookup.find(id), list(self._writer.nearest(id))
                kept = found.summary.structure, self._stamp(found.summary) if are_of_weights else None
                if is_pinned or (found.archived and not self._index.get(id)):  # a centre need not be a leader
                    return kept
                if label := self._index.get(id):
                    holders = (await self._writer.raise_retention([label], peers, Retention.PINNED)).get(id, [])
                    if 2 * len(holders) > len(peers) or contest.closes != NO_END:
                        return kept
        return None
