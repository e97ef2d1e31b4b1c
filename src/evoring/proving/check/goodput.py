"""Where the evaluators' time went, from the fitness log."""

from collections import defaultdict
from functools import lru_cache
from math import inf
from operator import attrgetter
from typing import NamedTuple

import msgspec

from evoring.proving.check.facts import Facts
from evoring.proving.check.machines import Process
from evoring.proving.check.work import kept_evaluations
from evoring.proving.history import Child, Evaluation, RecordRepeat

# Children are evaluated in the order of their claims, and a claim takes less than this. So a child was passed over,
# and is not merely waiting, if its breeder has evaluated one that it bred this much later.
CLAIM_S = 10.0
LAST_FEW = 20  # of a process's evaluations; one of them is the child that it bred last
# A claim outlives its breeder by at most this.
LAPSE_S = 10.0


class Window(NamedTuple):
    begin: float
    end: float

    def overlap_s(self, begin: float, end: float) -> float:
        return max(0.0, min(end, self.end) - max(begin, self.begin))

    def work_s(self, work: Evaluation | RecordRepeat) -> float:
        """The part of it that was done in here."""
        if self.begin <= work.begin and work.end <= self.end:
            return work.work_s
        return work.work_s * self.overlap_s(work.begin, work.end) / (work.end - work.begin or inf)


class Goodput(msgspec.Struct, frozen=True):
    """Shares are of the evaluator time available, which runs from each launch. `idle` is all the rest."""

    share: float  # distinct candidates whose results were kept
    repeated_share: float  # kept, but the id had been evaluated and kept before
    rolled_back_share: float
    failed_share: float
    idle_share: float
    evaluations: int
    kept_per_minute: float  # distinct ones
    twice: int
    twice_share: float  # of the evaluations
    twice_share_in_mass_rejoin: float | None
    children: int
    dropped: int
    forgone: int  # passed over because another peer was at work on it, which then crashed
    records_share: float = 0.0  # the repeats of records, which are neither goodput nor needless

    @property
    def share_with_repeats(self) -> float:
        """As if no structure were ever rediscovered: a repeat counts like any other result."""
        return self.share + self.repeated_share


def evaluator_s(facts: Facts, window: Window) -> float:
    return sum(facts.setup.slots_of(p.peer) * window.overlap_s(p.begin, p.end) for p in facts.machines.processes)


@lru_cache(1)
def earliest_kept(facts: Facts) -> dict[str, Evaluation]:
    first_kept: dict[str, Evaluation] = {}
    for each in kept_evaluations(facts.kept):
        if first_kept.setdefault(each.id, each).end > each.end:
            first_kept[each.id] = each
    return first_kept


@lru_cache(1)
def repeats_of_records(facts: Facts) -> list[Evaluation | RecordRepeat]:
    """Each repeat that a real peer has logged explains two later evaluations at most: the record and the reference.

    The reference is the first that a real worker evaluates.
    """
    found: list[Evaluation | RecordRepeat] = [*facts.history.all(RecordRepeat)]
    if found or not (made := facts.history.all(Evaluation)):
        return found
    reference, first_kept = min(made, key=attrgetter("begin")).id, earliest_kept(facts)
    events = facts.events("record_repeated")
    wanted, again = {reference, *(event.fields["id"] for event in events)}, defaultdict(list)
    for each in (each for each in made if each.id in wanted and first_kept.get(each.id) is not each):
        again[each.peer, each.id].append(each)
    for event in events:
        began = event.time - event.fields.get("seconds", 0.0) - facts.skew_s
        for of_id in (again[event.peer, event.fields["id"]], again[event.peer, reference]):
            if during := [at for at, each in enumerate(of_id) if began <= each.end <= event.time + facts.skew_s]:
                found.append(of_id.pop(during[-1]))
    return found


def goodput(facts: Facts, window: Window) -> Goodput:
    first_kept = earliest_kept(facts)
    spent_s: dict[str, float] = defaultdict(float)
    counts: dict[str, int] = defaultdict(int)
    rejoin = facts.mark("mass_rejoin")
    spent_s["records"] = sum(map(window.work_s, repeats_of_records(facts)))
    of_records = set(map(id, repeats_of_records(facts)))
    for process, kept in facts.kept.items():
        for index, each in enumerate(process.evaluations):
            if each.end <= window.begin or each.begin >= window.end or id(each) in of_records:
                continue
            first = first_kept.get(each.id, each)
            repeat = first is not each and first.end <= each.end
            fate = (
                "rolled_back"
                if index >= kept
                else "failed"
                if each.fitness is None
                else "repeated"
                if repeat
                else "kept"
            )
            spent_s[fate] += window.work_s(each)
            if each.end <= window.end:
                counts[fate] += 1
                counts["twice"] += repeat
                if rejoin <= each.end < rejoin + 60:
                    counts["in_rejoin"] += 1
                    counts["twice_in_rejoin"] += repeat
    available_s = evaluator_s(facts, window) or inf
    evaluations = sum(counts[fate] for fate in ("kept", "repeated", "rolled_back", "failed"))
    children = [child for child in facts.history.all(Child) if window.begin <= child.time < window.end]
    dropped, forgone = _passed_over(facts, children, first_kept)
    return Goodput(
        share=spent_s["kept"] / available_s,
        repeated_share=spent_s["repeated"] / available_s,
        rolled_back_share=spent_s["rolled_back"] / available_s,
        failed_share=spent_s["failed"] / available_s,
        idle_share=1 - sum(spent_s.values()) / available_s,
        evaluations=evaluations,
        kept_per_minute=60 * counts["kept"] / (window.end - window.begin or inf),
        twice=counts["twice"],
        twice_share=counts["twice"] / (evaluations or 1),
        twice_share_in_mass_rejoin=counts["twice_in_rejoin"] / counts["in_rejoin"] if counts["in_rejoin"] else None,
        children=len(children),
        dropped=dropped,
        forgone=forgone,
        records_share=spent_s["records"] / available_s,
    )


def _passed_over(facts: Facts, children: list[Child], kept: dict[str, Evaluation]) -> tuple[int, int]:
    """Count the structures with no kept result, although a breeder went on to children that it bred later.

    That is `forgone` if another breeder, which then crashed or stopped, may have held the claim; else `dropped`.
    """
    reached, bred = _queue_reached(facts, {child.id for child in children if child.id not in kept})
    dropped = forgone = 0
    for of_id in bred.values():
        breeders = {child: facts.machines.that_logged(child.peer, child.pid, child.time) for child in of_id}
        passed = [child for child in of_id if child.time + CLAIM_S < reached[breeders[child]]]
        claims = [(child.time, breeders[child].end) for child in of_id if child not in passed]
        if any(all(not begin - CLAIM_S <= child.time <= end + LAPSE_S for begin, end in claims) for child in passed):
            dropped += 1
        elif passed:
            forgone += 1
    return dropped, forgone


def _queue_reached(facts: Facts, suspects: set[str]) -> tuple[dict[Process, float], dict[str, list[Child]]]:
    """For each process, when it bred the newest child that it evaluated and kept; and the children of the suspects."""
    latest = {
        (each.peer, each.pid, each.id): process
        for process, kept in facts.kept.items()
        for each in process.evaluations[max(0, kept - LAST_FEW) : kept]
    }
    wanted = suspects | {id for _, _, id in latest}
    reached: dict[Process, float] = defaultdict(lambda: -inf)
    bred: dict[str, list[Child]] = defaultdict(list)
    for child in sorted((each for each in facts.history.all(Child) if each.id in wanted), key=attrgetter("time")):
        if child.id in suspects:
            bred[child.id].append(child)
        elif process := latest.pop((child.peer, child.pid, child.id), None):
            reached[process] = child.time
    return reached, bred
