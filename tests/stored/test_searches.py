"""In each format since 6: finished searches by CMA-ES, by OpenAI-ES with a winner, and with a wide island."""

import json

import pytest

from evoring.model.files import load_run
from evoring.results.backup.folder import Backup
from evoring.results.seal.folders import Folders
from tests.ring.harness import ask
from tests.stored.conftest import RELEASED
from tests.stored.searches import distribution_of, trend_in


@pytest.fixture(params=RELEASED[5:])
def stored(sample, request):
    """Gives a search's folder, and what was read from it then, once its answer has been compared."""

    def search(name):
        folder = sample(request.param)
        then = json.loads((folder / "searches.json").read_bytes())[name]
        assert ask("winner", "--dir", folder / name / "ring") == then.pop("answer")
        return folder / name, then

    return search


@pytest.mark.parametrize("name", ["cma", "gradient"])
def test_the_disk_and_the_backup_give_the_same_distribution_and_winner(stored, name):
    folder, then = stored(name)
    assert then["loss"] < 3  # a new distribution has over 4
    then["loss"] = pytest.approx(then["loss"], rel=0.25)  # another numpy may draw other samples
    with Folders(run := load_run(folder / "ring/run.toml"), [folder / "ring/peer-0"]) as disk:
        assert distribution_of(run, disk) == distribution_of(run, Backup.open(folder / "backup")) == then


def test_the_disk_gives_the_same_trend_of_the_wide_island(stored):
    folder, then = stored("wide")
    assert then["best"] and trend_in(folder) == then
