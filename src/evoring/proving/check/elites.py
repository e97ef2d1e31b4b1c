"""The front and the niches: each answer is true, none is worse than an earlier one, and a complete one lacks nothing.

The truth is the fitness function's own log, and a result is owed on the same terms as in P8. The rule for covering is
written again here, so that a bug in the ring's cannot hide itself.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from math import inf
from operator import attrgetter, ge
from typing import NamedTuple

from evoring.model.record import Traits
from evoring.proving.check.facts import QUIET_S, Facts
from evoring.proving.check.leaders import Truth, can_archive
from evoring.proving.check.quorum import awaits_an_operator, can_read, may_have_lost_all_copies
from evoring.proving.check.verdict import Breach, Verdict, verdict
from evoring.proving.history import OK, Call, Elite, Evaluation, Holdings, Inherited, Listing

STEPS_IN_A_DOUBLING = {2: 1024, 3: 32, 4: 8}  # by the number of objectives
KEY_DIGITS = 16  # that a repeat's id shares with its structure's
EARLIER_READS = 3  # that each read is held against; those that overlap have no order


class _Place(NamedTuple):
    """One result covers another in the same group if none of its coordinates is lower."""

    group: tuple[int, ...]
    coordinates: tuple[float, ...]


class _Answer:
    def __init__(self, facts: Facts, call: Call) -> None:
        self.call, self._facts = call, facts
        self.groups: dict[tuple[int, ...], list[tuple[float, ...]]] = defaultdict(list)
        for each in call.elites:
            group, coordinates = self._place(each.fitness, each.traits)
            self.groups[group].append(coordinates)

    def covers(self, result: Elite | Evaluation | Inherited) -> bool:
        assert result.fitness is not None and result.traits
        group, coordinates = self._place(result.fitness, result.traits)
        return any(all(map(ge, member, coordinates)) for member in self.groups.get(group, ()))

    def tied_from(self, result: Evaluation) -> float:
        """When its structure first gave the same fitness in a result that this answer covers."""
        tied = (each for each in self._facts.results_of(result.id) if each.traits and each.fitness == result.fitness)
        return min((each.end for each in tied if self.covers(each)), default=inf)

    def has_outdone(self, result: Evaluation) -> bool:
        listed = [(each.fitness, each.traits) for each in self.call.elites]
        return self._facts.score(result) == -inf or (
            self.covers(result) and (result.fitness, result.traits) not in listed
        )

    def breach(self, message: str) -> Breach:
        return self._facts.breach(self.call.end, self.call.peer, f"answered {self.call.operation} {message}")

    def _place(self, fitness: float, traits: Traits) -> _Place:
        score, signs = fitness * self._facts.sign, self._facts.setup.signs
        if self.call.operation == "niches":
            return _Place(traits.niche, (score,))
        steps = (_rounded(each, STEPS_IN_A_DOUBLING[len(signs)]) for each in traits.objectives[1:])
        return _Place((), (score, *(step * sign for step, sign in zip(steps, signs[1:], strict=True))))


def _rounded(value: float, steps: int) -> float:
    """Towards zero."""
    mantissa, exponent = math.frexp(value)
    return math.ldexp(int(mantissa * 2 * steps) / (2 * steps), exponent)


def check_elites(facts: Facts) -> Verdict:
    answers = [_Answer(facts, call) for call in facts.answered("front", "niches")]
    breaches = list(_violations(facts))
    if calls := facts.calls("front", "niches"):
        truth = Truth(facts)
        breaches += [*_untrue(facts, answers), *_falls(facts, truth, answers), *_needlessly_unsure(facts, truth, calls)]
        for answer in (each for each in answers if each.call.complete):
            breaches += [*_lacking(facts, truth, answer), *_not_kept(facts, answer)][:1]
    return verdict(
        "elites",
        "the front and the niches are true, and never get worse",
        breaches,
        exercised=any(each.call.complete and each.call.elites for each in answers),
        summary=f"{len(answers):,} lists, {sum(each.call.complete for each in answers):,} of them complete",
    )


def _violations(facts: Facts) -> Iterator[Breach]:
    """In the workload it follows from the structure whether a result breaks a constraint."""
    if broken := {each.id for each in facts.history.all(Evaluation) if each.violation}:
        named = [(call.end, call.peer, id) for call in facts.history.all(Call) for id, _ in call.candidates]
        named += [(call.end, call.peer, each.id) for call in facts.history.all(Call) for each in call.elites]
        named += [(disk.time, disk.peer, id) for disk in facts.history.all(Holdings) for id in disk.ids]
        for time, peer, id in named:
            if id[: facts.id_digits] in broken:
                yield facts.breach(time, peer, f"lists or archives {id}, which breaks a constraint")


def _untrue(facts: Facts, answers: list[_Answer]) -> Iterator[Breach]:
    logged = [(each.end, each.id, each.fitness, each.traits) for each in facts.history.all(Evaluation)]
    logged += [(-inf, each.id, each.fitness, each.traits) for each in facts.history.all(Inherited) if each.is_unchanged]
    logged.sort(key=lambda each: -each[0])
    made = {(id[:KEY_DIGITS], fitness, traits): (end, id) for end, id, fitness, traits in logged}
    digits = min(KEY_DIGITS, facts.id_digits or KEY_DIGITS)
    for answer in answers:
        elites = answer.call.elites
        results = [(each.id[:digits], each.fitness, each.traits) for each in elites]
        for each, result in zip(elites, results, strict=True):
            end, id = made.get(result, (inf, ""))
            if end > answer.call.end + facts.skew_s or (each.proof and not each.proof.startswith(id)):
                yield answer.breach(f"with {each}, which no evaluation had given")
        if min(len(set(results)), len({each.id for each in elites})) < len(elites):
            yield answer.breach("with one result or one id twice")
        if answer.call.operation == "niches":
            if len(answer.groups) < len(elites):
                yield answer.breach("with one niche twice")
            continue
        scores = [tuple(map(float.__mul__, each.traits.objectives, facts.setup.signs)) for each in elites]
        if any(one is not other and all(map(ge, one, other)) for one in scores for other in scores):
            yield answer.breach("with a member that another dominates")


def _falls(facts: Facts, truth: Truth, answers: list[_Answer]) -> Iterator[Breach]:
    by_end = sorted((each.call for each in answers), key=attrgetter("end"))
    for answer in answers:
        later = answer.call
        ended = [each for each in by_end if each.operation == later.operation and each.end + facts.skew_s < later.begin]
        for earlier in ended[-EARLIER_READS:]:
            gone = next((each for each in earlier.elites if not answer.covers(each)), None)
            if gone and not truth.may_have_lost_the_index(earlier.begin, later.end):
                yield answer.breach(f"worse than at {facts.when(earlier.end)}, when peer {earlier.peer} showed {gone}")


def _lacking(facts: Facts, truth: Truth, answer: _Answer) -> Iterator[Breach]:
    call, as_of = answer.call, truth.as_of(answer.call)
    due = (each for each in facts.history.all(Evaluation) if each.end <= as_of and facts.score(each) > -inf)
    absent = ((each, answer.tied_from(each)) for each in due if not answer.covers(each))
    lacking = [each for each, time in absent if truth.is_owed(each, call, or_a_better=False, tied_from=time)]
    lacking += [each for each in truth.held_too_long(call) if facts.score(each) > -inf and not answer.covers(each)]
    for each in lacking:
        yield answer.breach(f"as complete without {each.id}, which peer {each.peer} found at {facts.when(each.end)}")
    for old in () if may_have_lost_all_copies(facts, call.end) else facts.history.all(Inherited):
        if old.is_unchanged and old.is_settled and not answer.covers(old):
            yield answer.breach(f"as complete without {old.id}, a result of the old run")


def _needlessly_unsure(facts: Facts, truth: Truth, calls: list[Call]) -> Iterator[Breach]:
    """A fork's lists are incomplete until its import has ended, which a stop may put off for good."""
    is_whole_from = facts.finished_at if facts.setup.old_folders else -inf
    if facts.setup.old_folders and any(call.begin < facts.mark("calm") for call in facts.calls("stop")):
        return
    for call in (each for each in calls if not each.complete and each.begin > is_whole_from):
        if call.status == 503 and (awaits_an_operator(facts, call.begin) or not can_read(facts, call.begin)):
            continue  # P4 demands this refusal
        if call.status == OK and not all(map(_Answer(facts, call).has_outdone, truth.uncopied(call))):
            continue  # an elite lacks its copies
        is_a_member = facts.serving(call.peer, call.begin - QUIET_S, call.end)
        if is_a_member and truth.has_no_reason_to_doubt(call) and truth.best_lost(call) == -inf:
            what = "an incomplete list" if call.status == OK else f"{call.status} {call.message}"
            yield facts.breach(call.end, call.peer, f"answered {call.operation} in a calm ring with {what}")


def _not_kept(facts: Facts, answer: _Answer) -> Iterator[Breach]:
    """At the finish all are archived. The audit reads the weights and counts the copies of what is listed."""
    call, disks = answer.call, facts.history.all(Holdings)
    listed = {id for listing in facts.history.all(Listing) for id, _ in listing.candidates}
    if not listed or not facts.finished_at < facts.mark("audit") <= call.begin:
        return
    copies = Counter(id for disk in disks for id in disk.ids)
    for each in call.elites:
        is_repeat = each.proof != each.id if each.proof else not facts.results_of(each.id)
        if not (each.id in listed or (is_repeat and (copies[each.id] or not disks))):
            yield answer.breach(f"after the finish with {each.id}, whose weights are not kept")
        if not each.archived and can_archive(facts, call):
            yield answer.breach(f"after the finish with {each.id}, which is not archived")
