"""A structure was evaluated twice. One result is archived, and the other broke a constraint and is on an island."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from evoring.model.candidate import Result, structure_id
from evoring.model.errors import InvalidInput
from evoring.model.record import Traits, seal
from evoring.model.search import Fork, Run
from evoring.peer.storage.archive import Retention
from evoring.results.collect import from_seal, one_of_seal
from evoring.results.fork.part import PARTS_OF_A_BACKUP, Part
from evoring.results.seal.merge import Merge
from evoring.results.seal.seal import Islands, Listed

RUN, ID = Run(run_id="old", api_token="t"), structure_id(1)
ENTRY = seal(ID, b"1", (), Result(1.0, b"feasible"))


def source(fitness, is_intact=True):
    twin = seal(ID, b"1", (), Result(fitness, b"violating"), traits=Traits(violation=0.5))
    by_rank = Retention.ARCHIVED if fitness == ENTRY.fitness else None  # which is all that an index names
    results = {twin.ref: Listed(fitness, 1, by_rank), ENTRY.ref: Listed(1.0, 1, Retention.ARCHIVED)}
    sealed = replace(Merge(RUN).seal(), results=results, islands=[Islands(0, [[twin.ref]], [])])

    def records(refs):
        return [each for each in [twin] + [ENTRY] * is_intact if each.ref in refs]

    return SimpleNamespace(seal=sealed, records=records, folders=(), notes=["damaged"] * (not is_intact))


def imported(source):
    parts = [Part(source, Fork("old"), id) for id in range(PARTS_OF_A_BACKUP)]
    return [part.read(item) for part in parts for item in part.items]


def test_a_restore_or_a_fork_imports_the_entry_or_says_that_it_cannot():
    assert imported(source(2.0)) == [ENTRY]
    with pytest.raises(InvalidInput, match="damaged"):
        imported(source(2.0, is_intact=False))


def test_an_export_has_the_entry_though_the_scores_are_equal():
    assert [each.weights for each in from_seal(RUN, source(1.0), 1).candidates] == [b"feasible"]
    assert one_of_seal(source(1.0), ID.hex()).candidates[0].weights == b"feasible"
