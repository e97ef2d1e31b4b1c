"""Starting a run from the candidates of an export.

The seeds enter through the problem's own interface, so the ring needs to know nothing of them. Their old fitness
is not believed: the data or the problem may have changed. User code gets copies, which it may change.
"""

import hashlib
from collections.abc import Mapping, Sequence
from copy import deepcopy
from pathlib import Path
from random import Random
from typing import Any

from msgspec.structs import replace

from evoring.model.candidate import Candidate, Problem, Result, Structure, canonical
from evoring.model.errors import InvalidInput
from evoring.model.export import read_candidate, read_manifest

IDENTITY_KEY = "seed_from"
_CHILDREN = 0.5  # of the islands' first members; the rest are random, or the run could only refine the old one


def without_seeds(identity: Mapping[str, str]) -> dict[str, str]:
    """The identity of the problem alone."""
    return {key: text for key, text in identity.items() if key != IDENTITY_KEY}


def rescored(problem: Any, old: Candidate, parents: Sequence[Candidate]) -> Any:
    """The weights and metrics that `rescore` leaves out stay as they were."""
    structure = deepcopy(old.structure)  # `rescore` may change its own
    if not isinstance(result := problem.rescore(old), Result):
        return result
    if result.files is None and type(result.weights) is bytes and not result.weights:
        if old.violation and result.violation is Result(0).violation:  # it may have gone, or only be left out too
            return problem.evaluate(structure, parents)
        result = replace(result, weights=old.weights, files=old.files)
    return replace(result, metrics=result.metrics or old.metrics)


class Seeded:
    def __init__(self, problem: Problem, export: Path) -> None:
        self._problem = problem
        entries = read_manifest(export).candidates
        if not entries:
            raise InvalidInput(f"the export {export} holds no candidates")
        self._seeds = [read_candidate(export, entry) for entry in entries]
        self._by_structure = {canonical(seed.structure): seed for seed in self._seeds}
        self._not_offered = self._seeds[::-1]
        named = "".join(entry.id + entry.weights_sha256 + entry.files_sha256 for entry in entries)
        digest = hashlib.sha256(named.encode()).hexdigest()
        self.distribution = getattr(problem, "distribution", None)
        if hasattr(problem, "evaluate_batch"):
            self.evaluate_batch = self._evaluate_batch
        if hasattr(problem, "rescore"):
            self.rescore = problem.rescore
        self.identity = {**getattr(problem, "identity", {}), IDENTITY_KEY: digest[:16]}

    @property
    def is_spent(self) -> bool:
        return getattr(self._problem, "is_spent", False)

    def random(self, rng: Random) -> Structure:
        if self._not_offered:
            return self._not_offered.pop().structure  # every peer offers it, and the claims let one evaluate it
        if rng.random() < _CHILDREN:
            ranks = sorted(rng.choices(range(len(self._seeds)), k=2))
            return self._problem.breed([deepcopy(self._seeds[rank]) for rank in ranks], rng)
        return self._problem.random(rng)

    def breed(self, parents: Sequence[Candidate], rng: Random) -> Structure:
        return self._problem.breed(parents, rng)

    def _evaluate_batch(self, structures: list[Structure], parents: Sequence[Sequence[Candidate]]) -> Any:
        if all(parents):  # so none is a seed, or a seed's child
            return self._problem.evaluate_batch(structures, parents)  # type: ignore[attr-defined]
        return list(map(self.evaluate, structures, parents))

    def evaluate(self, structure: Structure, parents: Sequence[Candidate]) -> Result:
        encoded = canonical(structure)
        if encoded in self._by_structure and hasattr(self._problem, "rescore"):
            result: Result = rescored(self._problem, deepcopy(self._by_structure[encoded]), parents)
            return result
        # To the ring a seed's child is a random structure, with no parents. But one that inherits names its parent.
        named = [seed for seed in self._seeds if seed.id.encode() in encoded]
        return self._problem.evaluate(structure, deepcopy(named) if named and not parents else parents)
