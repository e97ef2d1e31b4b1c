"""Asynchronous successive halving (Li et al. 2020), in the form that stops evaluations instead of pausing them.

The *rungs* are at `prune_after` times 1, 3, 9 and so on steps. An evaluation goes on from a rung only if it is in the
best third of those that have reached it lately. Nobody waits for anybody.

An evaluation whose steps begin again is a cross-validation, and each pass is a *fold*. Folds disagree about the best
structure, so once a search is seen to have folds, its rungs no longer prune. An evaluation is then judged after each
fold from the second on. It ends if its mean is not in the best third, and the best whole evaluation beat it in every
fold so far.

A report says nothing of constraints, and the best scores may all break them. So once an evaluation has ended with a
violation, the only rivals are those that have ended without one.

Each rung is a file of JSON lines, which all evaluators that see the folder append to without a lock. A line that is
torn or lost changes at most who is pruned. One that was made with other contents of a common file is passed over.
So are all that were there when a `noted` file changed, and those of another `prune_after`.
Peers bring each other's lines into their own folders (`peer/search/bulletin.py`).
"""

import bisect
import itertools
import math
import os
import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from statistics import fmean

import msgspec

from evoring.evaluate.project.contents import Digests, digest
from evoring.evaluate.trials.noted import NotedFiles, mark_of
from evoring.model.candidate import Structure

REDUCTION = 3
NEARLY_DONE = 2 / 3  # of the steps of a whole evaluation; beyond that, pruning saves less than it throws away
WINDOW = 256
FIRST_INPUTS = 16  # that an evaluator has read; a line has a digest of each
STRUCTURE_BYTES = 2000  # a larger one is left out
FOLD = "fold-"  # with a number: holds the evaluations that have completed so many folds
ENDS = "ends"  # holds the last reports of whole evaluations
VIOLATIONS = "violations"  # holds those of evaluations that ended with a violation, instead
FOLDER = "rungs"  # in that of the trials
_NAME = re.compile(f"({FOLD})?[0-9]+|{ENDS}|{VIOLATIONS}")


Stamp = tuple[str, str]  # digests of the names of an evaluation's data files, and of their contents and the code


class Entry(msgspec.Struct, array_like=True):
    id: str
    step: float
    score: float
    structure: msgspec.Raw
    stamp: Stamp = ("", "")
    folds: Sequence[float] = ()  # the last score of each; `score` is then their mean
    inputs: Digests = {}  # see `_first_of`
    first_step: float = 0.0  # of the search that wrote it; 0: not known


class Rungs:
    def __init__(
        self, folder: Path, first_step: float, inputs: Callable[[], Digests] = dict, noted: NotedFiles | None = None
    ) -> None:
        """`inputs` gives those of this evaluator. Its code comes first, under an empty name."""
        self._folder, self._first_step, self._inputs, self._noted = folder, first_step, inputs, noted

    def rung_of(self, step: float) -> int:
        """The highest that this step has reached, or -1."""
        return -1 if step < self._first_step else int(math.log(step / self._first_step, REDUCTION) + 1e-9)

    def passes(self, id: str, structure: bytes, step: float, score: float) -> bool:
        name = str(self.rung_of(step))
        rivals = self._rivals(name, id)
        self._append(name, id, structure, step, score)
        if _is_among_the_best(score, rivals) or self.has_folds():
            return True
        return step > NEARLY_DONE * max((each.step for each in self.read(ENDS)), default=math.inf)

    def _rivals(self, name: str, id: str) -> list[float]:
        feasible = {each.id for each in self.read(ENDS)} if self.read(VIOLATIONS) else None
        return [each.score for each in self.read(name) if each.id != id and (feasible is None or each.id in feasible)]

    def has_folds(self) -> bool:
        return bool(self.read(f"{FOLD}1"))

    def passes_fold(self, id: str, structure: bytes, step: float, folds: Sequence[float]) -> bool:
        name = f"{FOLD}{len(folds)}"
        rivals = self._rivals(name, id)
        self._append(name, id, structure, step, fmean(folds), folds)
        whole = [each for each in self.read(ENDS) if len(each.folds) > len(folds)]
        if len(folds) == 1 or not whole or _is_among_the_best(fmean(folds), rivals):
            return True
        best = max(whole, key=lambda each: each.score)
        return any(ours >= theirs for ours, theirs in zip(folds, best.folds, strict=False))

    def note_end(self, id: str, structure: bytes, step: float, *folds: float) -> None:
        self._append(ENDS, id, structure, step, fmean(folds), folds)

    def note_violation(self, id: str) -> None:
        self._append(VIOLATIONS, id, b"null", 0.0, 0.0)

    def standings(self) -> list[tuple[int, Structure]]:
        """Each structure with its place, by how far it has come and then by its last score. Equals share a place."""
        furthest: dict[str, tuple[tuple[float, float], bytes]] = {}
        with suppress(OSError):
            levels = [name for name in os.listdir(self._folder) if name.removeprefix(FOLD).isdecimal()]
            for level, name in enumerate([*sorted(levels, key=lambda name: (len(name), name)), ENDS]):
                furthest |= {each.id: ((-level, -each.score), bytes(each.structure)) for each in self.read(name)}
        if self.read(VIOLATIONS):  # only the islands know which way the constraints lie
            return []
        ranking = sorted(each for each in furthest.values() if each[1] != b"null")
        keys = [key for key, _ in ranking]
        return [(bisect.bisect_left(keys, key), msgspec.json.decode(structure)) for key, structure in ranking]

    def read(self, name: str) -> list[Entry]:
        """The latest entries, one for each structure."""
        entries: dict[str, Entry] = {}
        (names, contents), own = _stamp_of(inputs := self._inputs()), _first_of(inputs)
        cleared = self._cleared()
        for line in (line for line in _latest(self._folder / name) if not (cleared and mark_of(line) in cleared)):
            with suppress(msgspec.DecodeError, UnicodeError):
                entry = _decode(line)
                agrees = all(own.get(key, each) == each for key, each in entry.inputs.items())
                if agrees and (entry.stamp[0] != names or entry.stamp[1] == contents) and self._is_at(name, entry):
                    entries[entry.id] = entry
        return list(entries.values())

    def _is_at(self, name: str, entry: Entry) -> bool:
        """With another `prune_after`, a rung of this number lies at another step."""
        if not name.isdecimal() or entry.first_step:
            return not name.isdecimal() or entry.first_step == self._first_step
        return name == str(self.rung_of(entry.step)) != str(self.rung_of(entry.step - 1))

    def _cleared(self) -> set[str]:
        folder = self._folder
        held = (line for path in _files(folder) for line in _latest(path))
        return self._noted.cleared(folder, held) if self._noted else set()

    def _append(
        self, name: str, id: str, structure: bytes, step: float, score: float, folds: Sequence[float] = ()
    ) -> None:
        shown = msgspec.Raw(structure if len(structure) <= STRUCTURE_BYTES else b"null")
        entry = Entry(id, step, score, shown, _stamp_of(inputs := self._inputs()), folds, _first_of(inputs))
        entry.first_step = self._first_step
        self._cleared()  # first, since this report may be the first on new data
        _add(self._folder / name, msgspec.json.encode(entry))
        if self._noted:
            self._noted.enter(self._folder, inputs)


def merge(folder: Path, lines: Sequence[tuple[str, bytes]]) -> list[tuple[str, bytes]]:
    """Adds other peers' lines, each with the name of its rung. Gives the latest that were there before."""
    held = [(path.name, line) for path in _files(folder) for line in _latest(path)]
    known = set(held)
    for name, line in lines:
        if (name, line) not in known and _NAME.fullmatch(name):
            _add(folder / name, line)
    return held


def _stamp_of(inputs: Digests) -> Stamp:
    names = sorted(inputs)
    return digest(names[1:]).hex(), digest([inputs[name] for name in names]).hex()


def _first_of(inputs: Digests) -> Digests:
    """Short digests of their names and contents, by which evaluators that have read different files compare."""
    return {digest(name).hex(): digest(inputs[name]).hex() for name in itertools.islice(inputs, FIRST_INPUTS)}


def _files(folder: Path) -> list[Path]:
    with suppress(OSError):
        return [folder / name for name in sorted(os.listdir(folder)) if _NAME.fullmatch(name)]
    return []


def _latest(path: Path) -> list[bytes]:
    lines = []
    with suppress(OSError):
        lines = path.read_bytes().split(b"\n")[:-1]
        if len(lines) > 2 * WINDOW:
            (draft := path.with_suffix(f".{os.urandom(4).hex()}")).write_bytes(b"\n".join([*lines[-WINDOW:], b""]))
            draft.replace(path)
    return lines[-WINDOW:]


def _add(path: Path, line: bytes) -> None:
    with suppress(OSError):
        path.parent.parent.mkdir(0o700, parents=True, exist_ok=True)  # it will hold checkpoints too
        path.parent.mkdir(exist_ok=True)
        with open(path, "ab", buffering=0) as file:
            file.write(line + b"\n")


def _is_among_the_best(score: float, rivals: list[float]) -> bool:
    return sum(rival > score for rival in rivals) < max(1, (len(rivals) + 1) // REDUCTION)


_decode = msgspec.json.Decoder(Entry).decode
