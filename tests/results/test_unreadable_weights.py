"""An export leaves out a rank whose weights cannot be read, says so, and writes the others."""

import pytest

from evoring import Result
from evoring.model.candidate import structure_id
from evoring.model.errors import EvoringError, NotFound
from evoring.model.export import read_candidate, read_manifest
from evoring.model.record import seal
from evoring.results.collect import Collected
from evoring.results.export import write_export
from evoring.results.fork.given import Given
from evoring.system.bundles.copies import Copies
from evoring.system.bundles.unread import candidate_in, candidate_of, save_weights
from tests.results.fixtures.export import hill_ring
from tests.results.fixtures.unreadable_weights import damaged, stored


def displaced(folder, x):
    """As a peer answers once its loan has ended, and the result is no leader any more."""

    def read(offset, size):
        raise NotFound("the ring no longer has those weights")

    return candidate_of(stored(folder, x), lambda bundle: Copies(bundle, [read]))


def not_kept(folder, x):
    return seal(structure_id(x), b"%d" % x, (), Result(-x, metrics=Given(x).without_weights().metrics)).candidate()


@pytest.mark.parametrize("unreadable", [damaged, displaced, not_kept])
def test_the_other_ranks_are_exported_and_only_those_above_are_exact(tmp_path, unreadable):
    run, out = hill_ring(tmp_path, [[]]), tmp_path / "out"
    first, third = (candidate_in(stored(tmp_path, x), [tmp_path]) for x in (1, 3))
    second = unreadable(tmp_path, 2)
    write_export(run, Collected([first, second, third], [], 3, 3), 3, out, verify=False)
    manifest = read_manifest(out)
    assert {each.rank: read_candidate(out, each).weights[-1] for each in manifest.candidates} == {1: 1, 3: 3}
    assert manifest.exact_to == 1 and "rank 2 is left out" in manifest.notes[0] and not (out / "2").exists()
    with pytest.raises(EvoringError, match="weights"):
        write_export(run, Collected([second], [], 1, 1), 1, tmp_path / "alone", verify=False)
    with pytest.raises(EvoringError, match="weights"):
        save_weights(second, tmp_path / "weights")
