"""A worker whose problem has `evaluate_batch`, and so scores a whole order in one call.

That call counts only if nothing about it is in doubt. Otherwise the order's first job is done alone, which settles
the doubt as for any evaluation, and the rest are tried again. An order whose call raises, crashes or times out goes
back into the queue in parts, until each bad structure fails alone.
"""

import os
import time
from itertools import count
from typing import Any

import msgspec

from evoring.evaluate import batches, children, problem, protocol, weights
from evoring.evaluate.problem import Checked, Parent
from evoring.evaluate.protocol import HOLDS_RESULTS, MADE, OVERHEAD_NS, RUNNING_JOB, Raised, Scored
from evoring.evaluate.stopwatch import stopwatch
from evoring.evaluate.workers.parents import NAME_BYTES
from evoring.evaluate.workers.worker import Worker
from evoring.model.candidate import Infeasible
from evoring.model.record import Subject

TRIES = 3  # of one order as a batch. A function that shares scratch files is in doubt each time

_decode = msgspec.json.Decoder().decode


class BatchWorker(Worker):
    def _evaluate_all(self, order: protocol.EvaluateOrder, may_prune: bool) -> float:
        first, ids, structures, bars, counts, names, floor, peer, self._receipts = order
        if len(ids) == 1 or not self._taker.may_begin(first + len(ids) - 1):
            return super()._evaluate_all(order, may_prune)
        self._surroundings.set_variable("EVORING_PEER", str(peer))
        self._peer, get, stop, tries = peer, self._taker.parents.get, 0, 0
        families = [get(names, stop, stop := stop + each * NAME_BYTES) for each in counts]
        for at in range(len(ids)):
            if self._is_spent:
                break
            if tries < TRIES and not self._taker.figures[HOLDS_RESULTS]:
                tries += 1
                if self._evaluate_together(first + at, ids[at:], structures[at:], families[at:], bars[at:], floor):
                    break
            start = sum(counts[:at]) * NAME_BYTES
            own = names[start : start + counts[at] * NAME_BYTES]
            one = first + at, [ids[at]], [structures[at]], [bars[at]], [counts[at]], own, floor, peer, self._receipts
            super()._evaluate_all(one, may_prune)
        return 0.0

    def _evaluate_together(
        self,
        first: int,
        ids: list[bytes],
        structures: list[bytes],
        families: list[list[Parent]],
        bars: list[float],
        floor: float,
    ) -> bool:
        """False if they are still to be done."""
        began = time.monotonic()
        found = self._call(first, ids[0], structures, families)
        if found is None and not self._is_spent:
            return False
        if not isinstance(found, list):
            self._is_spent |= not isinstance(found, Infeasible)
            self._channel.tell(protocol.GivenBack(self._channel.words[protocol.ORDER]))
            return True
        seconds, sign = (time.monotonic() - began) / len(ids), self._sign
        made = time.time() - seconds  # all have ended together
        is_plain = batches.are_plain(found) and not (self._settings.objectives or self._settings.niches)
        results = [Checked(each + 0.0) for each in found] if is_plain else list(map(self._checked, found))
        scores = [each.fitness * sign for each in results if isinstance(each, Checked)]
        self._channel.words[OVERHEAD_NS] += int(1e9 * len(scores) * (seconds - stopwatch.seconds / len(ids)))
        self._channel.note_made(time.monotonic(), max(scores, default=floor))
        for job, id, structure, parents, bar, result in zip(count(first), ids, structures, families, bars, results):
            outcome: Scored | Raised
            if isinstance(result, Checked):
                outcome = self._scored(job, id, structure, parents, bar, result, made, seconds)
            else:
                is_infeasible = isinstance(result, Infeasible)
                outcome = Raised(job, *problem.describe(result), seconds, is_infeasible, self._previous, id=id)
                outcome = msgspec.structs.replace(outcome, cost=children.cost_of(result))
            lineage = parents[0].lineage if parents else id.hex()
            self._hand_over(outcome, floor, Subject(structure, tuple([each.id for each in parents]), lineage, made))
        self._channel.progress[MADE] = 0
        self._is_spent |= self._leak_watch.leaks(seconds * len(ids))
        return True

    def _call(
        self, job: int, id: bytes, structures: list[bytes], families: list[list[Parent]]
    ) -> list[Any] | BaseException | None:
        """None if it is in doubt."""
        found: list[Any] | BaseException
        self._begin_evaluation(id)
        began, self._channel.words[RUNNING_JOB] = time.monotonic(), job
        self._trials.begin(id, None, f".batch-{os.urandom(4).hex()}")  # no other call may resume its checkpoints
        if self._scratch:
            self._scratch.begin()
        try:
            self._inputs.begin(is_repeat=False)
            parents = batches.Lazy(families, lambda each: list(map(Parent.candidate, each)))
            decoded = list(map(_decode, structures))
            with stopwatch:
                returned = self._problem.evaluate_batch(decoded, parents)  # type: ignore[attr-defined]
            found = batches.outcomes_in(returned, len(structures))
            self._trials.finish(keep=False)
        except BaseException as error:  # sys.exit() in user code is just another failure
            found = self._trials.fail(error, keep=False)
        verdict, fault = self._end_call(has_failed=not isinstance(found, list)), weights.job.fault
        inputs, self._trials.subject = self._inputs.fingerprints(), None
        uses_files = isinstance(found, list) and any(getattr(each, "files", None) for each in found)
        self._after_user_code(began)
        shared = self._scratch and self._scratch.shared()
        is_in_doubt = verdict or shared or uses_files or inputs != self._passed_inputs
        is_in_doubt = is_in_doubt or self._kernels.has_seen_a_failure  # it may have spoiled the rest of the batch
        return fault or (None if is_in_doubt and isinstance(found, list) else found)

    def _checked(self, outcome: Any) -> Checked | Exception:
        try:
            return problem.checked(batches.result_in(outcome), self._settings)
        except Exception as error:
            return error

    def _scored(
        self,
        job: int,
        id: bytes,
        structure: bytes,
        parents: list[Parent],
        bar: float,
        result: Checked,
        made: float,
        seconds: float,
    ) -> Scored | Raised:
        record, fitness, metrics = None, result.fitness, result.metrics or None
        if fitness * self._sign >= bar or result.traits:
            try:
                record = self._sealed(id, structure, parents, result, made)
            except Exception as error:  # the disk has no room for its weights
                return msgspec.structs.replace(self._raised(job, error, time.monotonic(), self._previous), id=id)
            finally:
                if weights.job.has_used_any:
                    weights.job.end()
        figures = fitness, made, metrics, result.traits
        return Scored(job, record, seconds, (), None, self._previous, not record, id, *figures, cost=result.cost)
