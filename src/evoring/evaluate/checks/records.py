"""Repeats a record for the peer (see `peer/search/records.py`).

Another worker evaluates the record, which shows a fluke. Meanwhile the worker that found it reproduces the reference,
which shows that it, or its whole machine, has gone wrong.
"""

import asyncio
from collections import Counter
from collections.abc import Callable, Sequence
from typing import TypeVar

from msgspec.structs import replace

from evoring.evaluate.checks.check import Check
from evoring.evaluate.checks.reproduction import TRIES, Repeat, Subject
from evoring.evaluate.problem import ANY_SCORE
from evoring.model.candidate import Result
from evoring.model.record import INFEASIBLE, Record, Traits, seal
from evoring.peer.orders import Failed, Parents
from evoring.peer.ports import Repeating

RECENT = 1000  # ids that a pool remembers of each worker, to know the finder
PATIENCE_S = 5.0
LOOKS = 50  # in the time of one evaluation
TAKE_IN_S = 1.0  # at most, for the peer to take a result in

Best = Callable[[], tuple[Record, Parents]]  # the best record that waits in some objective, with its parents
W = TypeVar("W")


def repeating(check: Check | None) -> Repeating:
    return Repeating.NEVER if check is None or check.is_noisy else Repeating.AT_ONCE


def assign(finders: Sequence[W], ready: Sequence[W]) -> tuple[list[W], list[W]]:
    """The workers that reproduce the reference, and one for each of the first records: as many as there are workers.

    So none has more than two evaluations. `finders` has one for each record, and the first of `ready` is free soonest.
    """
    finders = finders[: max(1, len(ready))]
    load, others = Counter(reproducers := list(dict.fromkeys(finders))), list[W]()
    for finder in finders:
        ranked = ((load[each] > 1, each is finder, load[each], at) for at, each in enumerate(ready))
        others.append(ready[min(ranked)[-1]] if ready else finder)
        load[others[-1]] += 1
    return reproducers, others


async def repeat_records(
    check: Check, finders: Sequence[Subject], others: Sequence[Subject], bests: Sequence[Best], is_alone: bool
) -> list[Record]:
    """Side by side, one for each of `others`. If the machine is refused, it never returns."""
    reference = asyncio.ensure_future(check.reproduce_the_reference(*finders))
    try:
        pairs = zip(others, bests, strict=False)
        return await asyncio.gather(*(repeat_record(check, reference, *pair, is_alone) for pair in pairs))
    finally:
        if not check.refusal:
            reference.cancel()


async def repeat_record(
    check: Check, reference: asyncio.Future[None], other: Subject, best: Best, is_alone: bool
) -> Record:
    """Gives the record, or the result on which its repeats agree instead.

    If all find it infeasible, on a machine that can evaluate the reference, that result has a violation.
    A repeat that keeps failing shows no difference, and neither does one that misses the record's parents.
    """
    record, parents = best()
    if is_alone and await _has_ended_a_job(check, reference):
        record, parents = best()
    scale = check.reproduction.scale
    if len(parents) != len(record.open().parents):
        parents, without = (), await other.repeat((record,), ANY_SCORE)
        scale = scale if isinstance(without, Repeat) and not without.missed_parents else ANY_SCORE
    found: list[Repeat] | None = []
    failures: list[Failed] = []
    for _ in range(TRIES):
        found = await check.reproduction.repeats(other, (record, *parents), scale, insist=False, failures=failures)
        if found != []:
            break
    # A machine that can evaluate nothing may be in a test that never ends, and would hold up the finish (P5).
    await asyncio.wait([reference], timeout=None if found else check.timeout_s(PATIENCE_S))
    if found and not found[-1].agrees and await check.vouches_for(other, found[-1].inputs):
        await check.reproduce_the_reference(other)  # the machine may have gone wrong since it last did
        record = found[-1].record
    is_infeasible = found == [] and scale != ANY_SCORE and all(each.infeasible and not each.pruned for each in failures)
    if is_infeasible and await check.reproduction.works(other):
        await check.reproduce_the_reference(other)
        record = _as_infeasible(record)
    if check.refusal:
        await asyncio.Event().wait()
    return record


def _as_infeasible(record: Record) -> Record:
    body = record.open()
    result, traits = Result(record.fitness, body.weights, body.metrics), body.traits or Traits()
    return seal(
        record.id, body.structure, body.parents, result, body.origin, replace(traits, violation=INFEASIBLE), body.bundle
    )


async def _has_ended_a_job(check: Check, reference: asyncio.Future[None]) -> bool:
    """Waits for the job that a peer's only worker has before the reference, since that may give a better record."""
    latest, seconds, waited_s = check.reproduction.latest, check.state.samples.seconds, 0.0
    while check.reproduction.latest is latest and not reference.done() and check.has_passed.is_set():
        await asyncio.wait([reference], timeout=(look_s := max(seconds, waited_s, 0.05) / LOOKS))
        waited_s += look_s
    await asyncio.wait([reference], timeout=min(seconds / 4, TAKE_IN_S))
    return not reference.done()
