"""Picks parents, has the evaluator breed from them, and drops the structures that this peer already knows."""

import itertools
import math
from collections import Counter
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from evoring.model.candidate import ID_BYTES
from evoring.model.costs import Receipt
from evoring.peer.context import Context
from evoring.peer.orders import DUPLICATE, Bred, Breed, Evaluate, Failed, Parents
from evoring.peer.search.calls import Calls
from evoring.peer.search.child import Child, receipts_of
from evoring.peer.search.failures import Failures
from evoring.peer.search.islands import OPEN
from evoring.peer.search.pace import Pace
from evoring.peer.search.repeats import MANY, Repeats
from evoring.peer.search.sampler import Sampler, unwrap
from evoring.peer.search.state import State
from evoring.peer.waiting import now

MANY_UNUSABLE = 16  # answers in a row


class Breeding:
    def __init__(
        self, ctx: Context, state: State, pace: Pace, repeats: Repeats, failures: Failures, calls: Calls
    ) -> None:
        self.jobs: dict[int, tuple[Breed, Sequence[int]]] = {}  # each one's order, with the islands of that
        self.sampler = Sampler(ctx, state)
        self.rows = 0  # that it has added to the history
        self._unusable = 0  # paid answers in a row
        self._was_of_use = False  # any has been
        self._ctx = ctx
        self._state = state
        self._pace = pace
        self._repeats = repeats
        self._failures = failures
        self._calls = calls

    def order(self, room: float, room_for_bred: int, affordable: float, has_idle_slots: bool) -> list[Breed]:
        """Enough that `room` children are under way, but few if they would have parents, or are slow to breed."""
        state, pace, repeats, calls = self._state, self._pace, self._repeats, self._calls
        under_way = len(self.jobs) + calls.earlier + len(state.children) + self.sampler.is_advancing
        if under_way >= room:
            return []
        sources = {island: repeats.parents_from(island) for island in state.islands.in_turn()}
        kinds = {source is not None for source in sources.values()} | ({False} if repeats.dryness else set())
        kinds = {True} if self.sampler.makes_all else kinds
        most = min(room, room_for_bred) if True in kinds else room
        free = min(map(pace.most_breeding, kinds)) - len(self.jobs) - calls.resting
        free = calls.free() if calls.most and True in kinds else free
        count = max(0, int(min(most - under_way, free, affordable)))
        samples = self.sampler.parents(0 if repeats.dryness else count)
        at_random, bred, parents = list[int](), list[int](), list[Parents]()
        for island, children in Counter(state.islands.next_islands(count - len(samples))).items():
            mated = 0 if (source := sources[island]) is None else repeats.with_parents(children)
            at_random += [island] * (children - mated)
            if source is not None:
                bred += [island] * mated
                parents += state.islands.parents(source, mated)
        largest = max(pace.least_per_order(), math.ceil(count / pace.slots) if has_idle_slots else count)
        orders = self._cut([OPEN] * len(samples), samples, room, largest)
        orders += self._cut(at_random, [()] * len(at_random), room, largest)
        with_parents = self._cut(bred, parents, room, 1 if calls.most else largest)
        if calls.most:
            calls.open |= {order.job: (island, now()) for order, island in zip(with_parents, bred, strict=True)}
        return orders + with_parents

    def _cut(self, islands: list[int], parents: list[Parents], room: float, largest: int) -> list[Breed]:
        orders = []
        size = min(self._pace.children_per_order(bool(parents[0]), room), largest) if parents else 1
        for start in range(0, len(parents), size):
            some = parents[start : start + size]
            orders.append(order := Breed(self._state.new_number(len(some)), self._ctx.rng.getrandbits(63), some))
            self.jobs.update(dict.fromkeys(order.jobs, (order, islands[start : start + size])))
        return orders

    def on_failure(self, failure: Failed) -> None:
        order, islands = self.jobs.pop(failure.job)
        offset = failure.job - order.job
        is_paid = self._calls.open.pop(failure.job, None) or failure.cost
        if failure.cost:
            self._state.spend([failure.cost])
            self._state.prices.note_breeding([failure.cost])
            self._record(Child(bytes(ID_BYTES), b"null", order.parents[offset][:2], 0, 0, receipt=Receipt()), failure)
        if failure.rest_s is not None:
            if self._calls.rest(failure.rest_s):
                self._failures.log(replace(failure, error=f"`breed` has been refused, and waits: {failure.error}"))
        elif failure.infeasible:
            self._repeats.note_repeat(islands[offset], at_random=not order.parents[offset], is_infeasible=True)
            if is_paid:
                self._note_unusable(failure)
        else:
            self._failures.note(None, failure)

    def _note_unusable(self, failure: Failed) -> None:
        """A few such answers are normal. A run that pays for nothing else must say so."""
        self._unusable += 1
        if self._unusable >= MANY_UNUSABLE or not self._was_of_use:
            error = f"`breed` gave no usable answer, {self._unusable} in a row: {failure.error}"
            self._failures.log(replace(failure, error=error))

    def note_duplicate(self, child: Child) -> None:
        if child.receipt and not child.may_have_a_row:
            self._record(child, Failed(0, DUPLICATE, "", 0.0))

    def make_own(self, child: Child) -> None:
        """An adopted one, whose receipt has been granted. It then waits to be claimed under its true id."""
        state = self._state
        del state.children[child.id]
        child.id, child.true_id, child.number = child.true_id, b"", state.new_number()
        if child.id in state.children or child.id in state.islands:
            self.note_duplicate(child)
        else:
            state.children[child.id] = child
            state.inherited.append(child)

    def _record(self, child: Child, failure: Failed) -> None:
        """A row for a paid child that gets no evaluation, so that the history has every cost."""
        self.rows += 1
        columns, me = ([child.id], [child.structure], [child.parents], ()), self._ctx.me
        self._ctx.history.add(Evaluate(failure.job, *columns, peer=me, receipts=receipts_of([child])), failure, 0)

    def on_bred(self, outputs: Iterable[Bred]) -> list[Child]:
        """The children that are new here. They are now part of the state, and share the number of one claim."""
        state, number = self._state, self._state.new_number()
        children: list[Child] = []
        for bred in outputs:
            if bred.job not in self.jobs:
                continue  # a job of an earlier incarnation
            order, islands = self.jobs[bred.job]
            for job in bred.jobs:
                del self.jobs[job]
            start = bred.job - order.job
            parents = order.parents[start:] if len(order.parents[0]) <= 2 else [p[:2] for p in order.parents[start:]]
            children += map(Child, bred.ids, bred.structures, parents, islands[start:], itertools.repeat(number))
            for job in bred.receipts.keys() & bred.jobs if bred.receipts else ():
                children[job - bred.jobs.stop].receipt = bred.receipts[job]
            self._calls.open.pop(bred.job, None)
            state.spend(costs := [each.cost for each in bred.receipts.values()])
            if parents[0]:
                self._unusable, self._was_of_use = 0, True
            if parents[0] or any(costs):
                state.prices.note_breeding(costs)
            self._pace.note_breeding(bool(parents[0]), len(bred.ids), bred.seconds)
            self._pace.structure_bytes = max(self._pace.structure_bytes, max(map(len, bred.structures)))
        if state.generation:
            unwrap(children)
        new = {child.id: child for child in children}
        known = state.children.keys() & new.keys() | state.islands.among(new)
        for id in known | state.tried.touch(new):
            del new[id]
        state.children.update(new)
        repeats = [child for child in children if new.get(child.id) is not child] if len(new) < len(children) else []
        if children and children[0].parents:
            self._calls.note_children(len(children), len(new))
        for child in repeats:
            self.note_duplicate(child)
        if len(new) > max(len(repeats), MANY // 2):
            self._repeats.note_repeats_among_new(repeats)
        else:
            for child in repeats:
                self._repeats.note_repeat(child.island, not child.parents, is_in_progress=child.id in state.children)
        return list(new.values())
