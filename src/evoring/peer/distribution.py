"""One distribution for the whole ring, such as that of an evolution strategy. See journal/one-distribution.md.

Every peer holds a generation in its saved state, and draws children from it (`search/sampler.py`). Their scores go to
the *owner*, whose evaluator makes the next generation, which then goes to all. The mathematics is the problem's.

The owner is a hub, and has no authority: whoever is sent enough scores makes the next generation. Nothing waits for
it, as peers go on drawing from the one that they hold. If it dies the next hub goes on from its own, and if its
evaluator does not answer, it passes the scores on. Each side of a partition has an owner.

So there may be several branches. Every peer keeps the generation that `beats` all others that it has seen. One that has
refused a generation, or has had none for a while, compares its own with the owner's, and the loser takes the other's.
That serves a restart from any disk, a lost message and a heal alike.
"""

import math
from collections.abc import Callable

from evoring.model.generations import Advance, Generation, Header, Score, Step, decode_step, question
from evoring.model.record import Record
from evoring.peer.context import Context
from evoring.peer.orders import WITHDRAWN, Bred, Breed, Failed, Output
from evoring.peer.replication.priority import Priority
from evoring.peer.replication.scheduler import Scheduler
from evoring.peer.rpc.calls import Message, Request, transfer_timeout_s
from evoring.peer.rpc.hubs import Hub, usual_hub
from evoring.peer.rpc.scatter_gather import DIRECT_PEERS, ScatterGather
from evoring.peer.search.breeder import Breeder
from evoring.peer.search.islands import OPEN
from evoring.peer.search.sampler import Scored
from evoring.peer.search.state import State
from evoring.peer.waiting import AutoResetEvent, now

LOOK_EVERY_S, LONGEST_QUIET_S = 1.0, 8.0
PATIENCE_S, PATIENCE_EVALUATIONS = 5.0, 3  # with this peer's evaluator, before scores are passed on
MOST_HOPS = 8
MOST_SCORES = 20_000  # that wait
MOST_BYTES_PER_S, LINK_SHARE = 10e6, 0.25  # for generations; the second is of an uplink that has been full lately


class Scores(Request[None], frozen=True):
    scores: list[Scored]
    hops: int = 0


class NewGeneration(Request[None], frozen=True):
    traffic = "archive"
    record: Record


class Compared(Message, frozen=True):
    record: Record | None = None  # if it beats the asker's
    wants_yours: bool = False


class Compare(Request[Compared], frozen=True):
    traffic = "archive"
    header: Header | None


class Owner:
    """Every peer's part, whether or not it is the owner now."""

    def __init__(
        self,
        ctx: Context,
        scatter: ScatterGather,
        state: State,
        breeder: Breeder,
        uplink: Scheduler,
        evaluations: Callable[[], int],
    ) -> None:
        """`evaluations()` are the ring's."""
        self.awaits_a_start = False  # from an import
        self.start: Record | None = None  # of the first generation, in place of this peer's best
        self._ctx = ctx
        self._scatter = scatter
        self._state = state
        self._breeder = breeder
        self._sampler = breeder.sampler
        self._uplink = uplink
        self._evaluations = evaluations
        self._scores: list[Scored] = []
        self._asked: tuple[int, Generation | None, list[Scored]] | None = None  # the job, and what it was given
        self._unanswered_since = math.inf
        self._rests_until = 0.0
        self._wanted: tuple[Generation | None, int] = None, 0  # scores, if they are not what its terms say
        self._made: Generation | None = None  # the latest by this author
        self._heard_at = now()
        self._has_refused = AutoResetEvent()
        self._sampler.on_outputs, self._sampler.is_on = self._on_outputs, True
        ctx.rpc.serve(Scores, lambda request, _: self._on_scores(request))
        ctx.rpc.serve(Compare, self._on_compare)
        scatter.subscribe(NewGeneration, lambda request, _: self._take(request.record))

    @property
    def _hub(self) -> int:
        """That of contests, into which its centres go."""
        return usual_hub(self._ctx, Hub.TOP)

    async def run(self) -> None:
        ctx, quiet_s, is_due = self._ctx, LOOK_EVERY_S, True
        while True:
            self._sampler.is_the_hub = (hub := self._hub) == ctx.me
            if hub == ctx.me:
                self._on_scores(Scores([]))
            elif is_due or now() > self._heard_at + quiet_s:
                self._heard_at, quiet_s = (
                    now(),
                    min(2 * quiet_s, LONGEST_QUIET_S) if self._state.generation else quiet_s,
                )
                await self._compare(hub)
            is_due = await self._has_refused.wait(ctx.tick_in(LOOK_EVERY_S))

    async def _compare(self, hub: int) -> None:
        held, rpc = self._state.generation, self._ctx.rpc
        timeout_s = transfer_timeout_s(len(held.record.body) if held else 0)
        answer = await rpc.call(hub, Compare(held and held.header), timeout_s)
        if answer and answer.record:
            self._take(answer.record)
        elif answer and answer.wants_yours and held:
            await rpc.call(hub, NewGeneration(held.record), LOOK_EVERY_S)

    def _on_compare(self, request: Compare, sender: int) -> Compared:
        held, theirs = self._state.generation, request.header
        if held and (theirs is None or held.header.beats(theirs)):
            return Compared(held.record)
        return Compared(wants_yours=theirs is not None and (held is None or theirs.beats(held.header)))

    def _take(self, record: Record) -> None:
        if not (self._state.is_restored and record.is_intact()):
            return
        held, new = self._state.generation, Generation.of(record)
        if new.beats(held):
            self._state.generation, self._heard_at = new, now()
            if not (held and new.header.descends_from(*held.header.name)):
                self._ctx.log("generation_taken", step=new.header.generation, author=new.header.name[0])
        elif held and not held.header.descends_from(*new.header.name):
            self._has_refused.set()

    def _on_outputs(self, outputs: list[Output], scores: list[Scored]) -> list[Output]:
        job = self._asked[0] if self._asked else None
        for answer in [each for each in outputs if each.job == job]:
            outputs = [each for each in outputs if each is not answer]
            self._on_answer(answer)
        if (hub := self._hub) == self._ctx.me:
            self._on_scores(Scores(scores))
        elif scores:
            self._ctx.rpc.tell([hub], Scores(scores))
        return outputs

    def _on_scores(self, request: Scores) -> None:
        if not self._state.is_restored:
            return
        self._scores += request.scores
        del self._scores[:-MOST_SCORES]
        self._advance()
        patience_s = PATIENCE_S + PATIENCE_EVALUATIONS * self._breeder.evaluation_s
        is_stuck = now() > self._unanswered_since + patience_s
        if is_stuck and request.hops < MOST_HOPS and (following := self._ctx.members.next_alive()) != self._ctx.me:
            self._ctx.rpc.tell([following], Scores(self._scores, request.hops + 1))
            self._scores = []

    def _is_due(self, held: Generation | None) -> bool:
        """The first starts from what a run imports. Each process asks once at its start, as its method may be new."""
        if self._asked or now() < self._rests_until or self._state.is_importing:
            return False
        if held is None:
            return not self.awaits_a_start
        terms = held.header.terms
        wanted = self._wanted[1] if self._wanted[0] in (None, held) else terms.scores
        return len(self._scores) >= wanted or (terms.due is not None and self._evaluations() >= terms.due)

    def _advance(self) -> None:
        state, held = self._state, self._state.generation
        if not self._is_due(held):
            return
        given = [each for each in self._scores if held and held.header.descends_from(*each[:2])]
        step = held.header.generation if held else 0
        scores = [Score(step - of, tag, score, violation) for _, of, tag, score, violation in given]
        stop, seed = self._ctx.run.stop, self._ctx.rng.getrandbits(63)
        worth_s = math.inf if stop.evaluations or stop.evaluations_per_peer else self._breeder.evaluation_s
        asked = Advance(bool(held), scores, self._sampler.cores, self._evaluations(), seed, worth_s)
        members = state.islands.members(OPEN)[: held.header.terms.members if held else 1]
        members = [self.start] if self.start and not held else members
        parents = question(asked), *([held.record] if held else []), *members
        self._scores, self._asked = [], (job := state.new_number(), held, given)
        self._unanswered_since, self._sampler.is_advancing = min(self._unanswered_since, now()), True
        self._breeder.weights.submit([Breed(job, 0, [parents])])

    def _on_answer(self, answer: Output) -> None:
        assert self._asked
        (_, last, given), self._asked, self._sampler.is_advancing = self._asked, None, False
        if isinstance(answer, Bred):
            self._unanswered_since = math.inf
            if last is self._state.generation:
                if (step := decode_step(answer.structures[0])).state:
                    self._publish(last, step)
                self._wanted = self._state.generation, step.terms.scores
                self._scores[:0] = [given[at] for at in step.unused]
        elif isinstance(answer, Failed) and answer.error == WITHDRAWN:
            self._scores[:0] = given
        elif isinstance(answer, Failed):
            self._rests_until = now() + LOOK_EVERY_S
            self._breeder.failures.log(answer)

    def _publish(self, last: Generation | None, step: Step) -> None:
        """An author that has taken another's generation goes on under a new name."""
        ctx = self._ctx
        is_own = last is not None and last is self._made
        author = last.header.name[0] if last and is_own else ctx.rng.getrandbits(48)
        self._state.generation = self._made = made = Generation.after(last, author, step, ctx.sign)
        if not is_own:
            ctx.log("generation_made", step=made.header.generation, author=author)
        self._heard_at, receivers = now(), min(len(ctx.members.alive()) - 1, DIRECT_PEERS)
        is_full = self._uplink.delay_s(1, Priority.LEADERS) > 0
        bytes_per_s = min(LINK_SHARE * self._uplink.bytes_per_s if is_full else math.inf, MOST_BYTES_PER_S)
        self._rests_until = now() + receivers * len(made.record.body) / bytes_per_s
        self._scatter.broadcast(NewGeneration(made.record))
