"""`evoring.trial()`, through which a long evaluation keeps checkpoints, reports progress and learns of notice.

Nothing is made until an evaluation asks for it. A worker and its ring process say all this in their shared words, so a
report costs no message.
"""

import atexit
import hashlib
import math
import os
import resource
import tempfile
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext, suppress
from pathlib import Path
from typing import NamedTuple, SupportsFloat

from evoring.evaluate import protocol
from evoring.evaluate.protocol import TrialFields
from evoring.evaluate.trials.checkpoints import Checkpoints, remove_tree
from evoring.evaluate.trials.folds import Folds
from evoring.evaluate.trials.kin import Kin
from evoring.evaluate.trials.noted import NotedFiles
from evoring.evaluate.trials.provenance import Provenance
from evoring.evaluate.trials.rungs import FOLDER, Rungs
from evoring.evaluate.watch.inputs import Inputs
from evoring.evaluate.workers.devices import SLOT
from evoring.model.candidate import Pruned
from evoring.model.errors import InvalidInput
from evoring.model.search import ProblemSettings

MEASURE_EVERY_S = 10.0
SIGNAL_S = 0.5  # for the peer to pass on a signal that has already ended a process of the evaluation
PROGRAM_S = 0.05  # the same, for one without checkpoints, which may be quick and fail often
NOTICE_S = 5.0  # the same, once the signal has come here too
NOTICE_SHARE = 0.1  # of an evaluation's time, in place of that, if evaluations signal their own group
SLOWER_STEP = 1.5  # than the slowest so far


class Subject(NamedTuple):
    name: str  # of its folder
    structure: bytes | None = None  # None: it is never pruned
    vet: Callable[[Checkpoints], None] = lambda checkpoints: None  # before they are used


class Interrupted(Pruned):
    """The machine has notice. The evaluation has no outcome, and is run again."""


class Trial:
    """One evaluation. Outside a ring its folder is temporary, and it is never pruned or stopped."""

    def __init__(
        self, settings: ProblemSettings, shared: TrialFields, subject: Subject, kin: Kin | None = None
    ) -> None:
        self._kin = kin
        self._name = kin.name if kin else os.urandom(8).hex()
        root = os.environ.get(protocol.TRIALS) if subject.name else None
        self._root = Path(root) if root else None
        self._settings, self._shared, self._subject = settings, shared, subject
        self._rungs = rungs() if subject.name else None
        self._checkpoints: Checkpoints | None = None
        self._scratch: Path | None = None
        self._ending: Exception | None = None
        self._step, self._value = -math.inf, math.nan  # the highest, in this or an earlier run of the evaluation
        self._folds = Folds()
        self._is_resumed = False  # then it cannot tell which fold it is in
        self._reported_at = self._measured_at = time.monotonic()
        self._slowest_s = 0.0
        self._expects_time = False  # it has asked, and had no notice

    @property
    def slot(self) -> int:
        """This evaluator's number on its machine, from 0. A restart keeps it."""
        return int(os.environ.get(SLOT, 0))

    @property
    def seed(self) -> int:
        """A number below 2**31 for this evaluation's noise. Its threads and forks share it; a repeat has another.

        The two samples of a mirrored pair have the same, so that their difference has less noise.
        """
        name = (_worker.pair if _worker and self._kin else "") or self._name
        return int.from_bytes(hashlib.sha256(name.encode()).digest()[:4]) >> 1

    @property
    def dir(self) -> Path:
        """A folder for checkpoints, which is still there if this evaluation is cut short and run again."""
        if self._root is None:
            return self._temporary()
        self._shared.saves = True
        (checkpoints := self._open(self._root)).make_durable()
        return checkpoints.files

    @property
    def stopping(self) -> bool:
        """Whether the machine has notice, in which case the evaluation should finish or save a checkpoint.

        An evaluation that then raises an exception is run again later.
        """
        self._expects_time = not self._shared.deadline
        return not self._expects_time

    def report(self, step: SupportsFloat, value: SupportsFloat) -> None:
        """Reports the evaluation's step and its fitness so far. Save first, as this may raise `Pruned`."""
        step, value = float(step), float(value)
        if not math.isfinite(step):
            raise InvalidInput(f"the step of a report must be a finite number, not {step}")
        self._shared.reports += 1
        if _worker:
            _worker.provenance.look()
        self._ending = self._ending or self._advance(step, value) or self._too_large() or self._out_of_time()
        if self._ending:
            raise self._ending

    def _alone(self) -> AbstractContextManager[None]:
        return self._kin.alone() if self._kin else nullcontext()

    def _temporary(self) -> Path:
        with self._alone():
            if self._scratch is None:
                name = protocol.SCRATCH_PREFIX + self._name
                scratch = Path(os.getenv(protocol.SCRATCH) or tempfile.gettempdir(), name)
                scratch.mkdir(0o700, exist_ok=True)
                self._scratch = scratch
                if self._kin:
                    self._kin.folder = 0
                else:
                    atexit.register(remove_tree, scratch)
            return self._scratch

    def _open(self, root: Path) -> Checkpoints:
        with nullcontext() if self._checkpoints else self._alone():
            if self._checkpoints is None:
                self._shared.has_folders = True
                root.mkdir(0o700, parents=True, exist_ok=True)
                checkpoints = Checkpoints(root / self._subject.name, self._kin.folder if self._kin else None)
                try:
                    self._subject.vet(checkpoints)
                except BaseException:
                    checkpoints.close(keep=True)
                    raise
                if self._kin:
                    self._kin.folder = checkpoints.number
                self._is_resumed = checkpoints.step > self._step
                self._step, self._checkpoints = max(self._step, checkpoints.step), checkpoints
            return self._checkpoints

    def _adopt_folder(self) -> None:
        """That of a fork, so that it ends with the evaluation."""
        with suppress(OSError):
            self._open(self._root) if self._root else self._temporary()

    def _advance(self, step: float, value: float) -> Pruned | None:
        """A step that an earlier run has passed is neither judged again nor taken for progress."""
        if self._root:
            with suppress(OSError):
                self._open(self._root)
        if _worker and _worker.provenance.has_read_an_edit:
            self._rungs = None  # its result will not count, so it is nobody's rival
        rungs, (id, structure, _), folds = self._rungs, self._subject, self._folds
        score = value * self._settings.sign
        begins_a_fold = folds.note(step, score)
        if begins_a_fold and rungs and structure and not self._is_resumed:
            whole = folds.scores[:-1]
            if not (math.isfinite(whole[-1]) and rungs.passes_fold(id, structure, self._step, whole)):
                return Pruned(f"pruned after fold {len(whole)}, with {self._value:.6g}")
        if (step := folds.steps) <= self._step:
            return None
        before, self._step, self._value = self._step, step, value
        self._shared.step, self._shared.value, self._shared.has_advanced = step, value, True
        if rungs and structure and len(folds.scores) == 1:
            is_at_a_rung = rungs.rung_of(step) > rungs.rung_of(before)
            if is_at_a_rung and not (math.isfinite(score) and rungs.passes(id, structure, step, score)):
                return Pruned(f"pruned at step {step:g}, with {value:.6g}")
        if self._checkpoints:
            self._checkpoints.note(step)
        return None

    def _too_large(self) -> InvalidInput | None:
        if self._checkpoints and time.monotonic() - self._measured_at > MEASURE_EVERY_S:
            self._measured_at, limit_mb = time.monotonic(), self._settings.checkpoint_mb
            if (size_mb := self._checkpoints.size_bytes() / 1e6) > limit_mb:
                return InvalidInput(f"its checkpoints take {size_mb:,.0f} MB; problem.checkpoint_mb is {limit_mb:g}")
        return None

    def _out_of_time(self) -> Interrupted | None:
        """Only one that has checkpoints gains by stopping, and only once it has had the chance to save."""
        before, self._reported_at = self._reported_at, time.monotonic()
        self._slowest_s = max(self._slowest_s, self._reported_at - before)
        is_surprised, self._expects_time = self._expects_time, False
        if not self._shared.deadline or is_surprised or not self._shared.saves:
            return None
        is_late = self._shared.is_hurried or self._reported_at + SLOWER_STEP * self._slowest_s > self._shared.deadline
        return Interrupted("the machine has notice") if is_late else None

    def _close(self, error: BaseException | None, keep: bool, violates: bool = False) -> BaseException | None:
        """What the evaluation has come to. Catching what `report` raises does not make a result of a part."""
        error = self._ending or error
        if isinstance(error, Pruned) and math.isfinite(self._step):
            error.last_report = {"step": self._step, "value": self._value if math.isfinite(self._value) else None}
        rungs, (id, structure, _), scores = self._rungs, self._subject, self._folds.scores
        if error is None and rungs and structure and math.isfinite(self._value + sum(scores)):
            may_lack_folds = self._is_resumed and rungs.has_folds()
            if violates:
                rungs.note_violation(id)
            elif not may_lack_folds:
                rungs.note_end(id, structure, self._step, *scores)
        if self._checkpoints:
            is_put_off = isinstance(error, Interrupted)
            self._checkpoints.note(self._checkpoints.step, has_ended=not is_put_off)
            self._checkpoints.close(keep or is_put_off)
        self._shared.saves = self._shared.has_advanced = False
        if self._scratch:
            remove_tree(self._scratch)
        return error


class Trials:
    """A worker's end: it calls `begin` for each evaluation, ends it with `fail` or `finish`, and clears `subject`.

    A result needs no `finish` unless a trial `is_in_use`, or this process `was_signalled`.
    """

    def __init__(self, settings: ProblemSettings, words: memoryview, inputs: Inputs) -> None:
        global _worker
        _worker = self
        self.settings, self.shared = settings, protocol.trial_fields(words)
        self.provenance, self.was_signalled = Provenance(inputs, self.show_life), False
        self.noted = NotedFiles(settings)
        self._pid = os.getpid()
        self._false_alarm_at = -math.inf  # the last signal that no notice followed
        self._loading_programs = _ended_programs()
        self.subject: tuple[bytes, bytes | None, str] | None = None  # id, structure and the suffix of its folder
        self.current: Trial | None = None
        self.has_resumed = False  # the last evaluation, from checkpoints
        self.pair = ""  # names what the running evaluation shares its seed with
        self.kin = Kin()

    def begin(self, id: bytes, structure: bytes | None, suffix: str = "") -> None:
        self.subject, self.has_resumed = (id, structure, suffix), False
        self.provenance.has_read_an_edit = False
        self.kin.begin()

    def vet(self, checkpoints: Checkpoints) -> None:
        self.provenance.follow(checkpoints)
        self.has_resumed = any(checkpoints.files.iterdir())

    @property
    def is_in_use(self) -> bool:
        return self.current is not None or self.kin.folder is not None

    def finish(self, keep: bool, violates: bool = False) -> None:
        """For one that has returned. Raises what it has caught."""
        if error := self._close(None, keep, violates):
            raise error

    def fail(self, error: BaseException, keep: bool) -> BaseException:
        return self._close(error, keep) or error

    def show_life(self) -> None:
        self.shared.reports += 1

    def _close(self, error: BaseException | None, keep: bool, violates: bool = False) -> BaseException | None:
        if os.getpid() != self._pid:
            return error
        if self.kin.folder is not None:
            trial()._adopt_folder()
        current, self.current, self.kin.folder = self.current, None, None
        if not (current and current._ending) and self._was_cut_short(error):
            error = Interrupted("the machine has notice")
        return current._close(error, keep, violates) if current else error

    def _was_cut_short(self, error: BaseException | None) -> bool:
        """Slurm signals every process of a job, so the programs that an evaluation runs die of it.

        Whatever it raises then says nothing of its structure, and nor does a result that it makes of their remains.
        The notice may be a moment behind the signal, and this process's own signal behind a program's.
        """
        runs_programs = _ended_programs() != self._loading_programs
        if error is None and not (self.was_signalled and runs_programs):
            return False
        wait_s = 0.0 if isinstance(error, Pruned) else SIGNAL_S if self.shared.saves else PROGRAM_S * runs_programs
        began = time.monotonic()
        notice_s = max(wait_s, min(NOTICE_S, NOTICE_SHARE * (began - self._false_alarm_at)))
        while not self.shared.deadline and time.monotonic() < began + (notice_s if self.was_signalled else wait_s):
            self.show_life()  # this wait is no part of the timeout
            time.sleep(PROGRAM_S / 10)
        if self.was_signalled:
            self._false_alarm_at = time.monotonic()
        self.was_signalled = bool(self.shared.deadline)
        return bool(self.shared.deadline)


_worker: Trials | None = None


def note_signal(*_: object) -> None:
    if _worker:
        _worker.was_signalled = True


def was_signalled() -> bool:
    return bool(_worker and _worker.was_signalled)


def share_the_seed(pair: str) -> None:
    """With other evaluations that give this name, until it is taken back with an empty one. No repeat does."""
    if _worker:
        _worker.pair = "" if pair and protocol.CHECKING in os.environ else pair


def has_a_trial() -> bool:
    return bool(_worker and _worker.is_in_use)


def discard_trial() -> bool:
    """So that the evaluation can begin anew. Not after a resume or notice, or short lives might never end it."""
    if not (_worker and _worker.subject) or _worker.has_resumed or _worker.shared.deadline:
        return False
    _worker.fail(Pruned(), keep=False)
    _worker.begin(*_worker.subject)
    return True


def _ended_programs() -> resource.struct_rusage:
    return resource.getrusage(resource.RUSAGE_CHILDREN)


def rungs() -> Rungs | None:
    """In a worker of a search that prunes."""
    root = os.environ.get(protocol.TRIALS) if _worker and _worker.settings.prune else None
    if not (_worker and root):
        return None
    return Rungs(Path(root, FOLDER), _worker.settings.prune_after, _worker.provenance.digests, _worker.noted)


def trial() -> Trial:
    """The evaluation that is running. In a plain call of your function it is a new one each time."""
    if _worker is None or _worker.subject is None:
        return Trial(ProblemSettings(), TrialFields(), Subject(""))
    if _worker.kin.is_left_over:
        raise InvalidInput(
            "evoring.trial() was called in a process that an earlier evaluation started; "
            "call it in the evaluation itself, and pass on `trial.dir`"
        )
    with _worker.kin.lock:
        if _worker.current is None:
            id, structure, suffix = _worker.subject
            subject = Subject(id.hex() + suffix, structure, _worker.vet)
            _worker.current = Trial(_worker.settings, _worker.shared, subject, _worker.kin)
        return _worker.current
