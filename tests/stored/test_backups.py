"""In each format since 4: a backup of the sample's ring, taken while it ran and just after its export."""

import pytest

from evoring.model.export import read_manifest
from evoring.model.files import load_run
from evoring.results.backup.folder import Backup
from evoring.system.bundles.unread import candidate_in
from tests.ring.harness import evoring
from tests.stored.conftest import SAMPLES


@pytest.fixture(params=SAMPLES[3:])
def folder(sample, request):
    return sample(request.param)


def test_it_has_all_that_it_lists_with_weights_and_files(folder):
    backup = Backup.open(folder / "backup")
    assert not backup.damaged() and not backup.notes
    held = [candidate_in(each, backup.folders) for each in backup.records(list(backup.seal.results))]
    assert [(each.files / "model").read_text() for each in held if each.files] == ["of 100"]
    assert len(held) == len(backup.seal.results) > 20
    assert min(each.fitness for each in held) <= read_manifest(folder / "export").candidates[0].fitness
    weighted = [each for each in held if not each.files]
    assert max(len(each.weights) for each in weighted) == 300_000
    assert all(each.weights.rstrip() == repr(each.structure["x"]).encode() for each in weighted)


def test_it_is_restored_with_its_objectives_and_niches(folder):
    evoring("restore", "backup", "--dir", "again", cwd=folder)
    problem = load_run(folder / "again/run.toml").problem
    assert (problem.objectives, problem.niches) == ({"x": "minimize", "rest": "minimize"}, (3, 3))
