"""In each format since 4: a backup of the sample's ring, taken while it ran and just after its export."""

import pytest

from evoring.model.costs import PER_UNIT
from evoring.model.export import read_manifest
from evoring.model.files import load_run
from evoring.results.backup.folder import Backup
from evoring.system.bundles.unread import candidate_in
from tests.ring.harness import evoring
from tests.stored.conftest import RELEASED, SAMPLES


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


@pytest.mark.parametrize("format", RELEASED[5:])
def test_it_has_the_costs_the_notes_and_the_paid_children(sample, format):
    backup = Backup.open(sample(format) / "backup")
    held = [candidate_in(each, backup.folders) for each in backup.records(list(backup.seal.results))]
    bred = [each for each in held if each.parents]
    assert {each.cost for each in bred} == {0.75}
    assert all(0.95 <= each.structure["x"] / each.notes["from"] <= 1.01 for each in bred)
    paid = [child.receipt for each in backup.seal.islands for child in each.paid]
    assert {(each.cost, *each.notes) for each in paid} == {(0.25, "from")}
    assert backup.seal.progress.totals.cost >= PER_UNIT * (0.75 * len(bred) + 0.25 * len(paid))
