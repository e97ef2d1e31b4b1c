"""A reader of a stopped ring does not pass over a disk that gives an error."""

import shutil

import pytest

from evoring.host.folder import DATABASE
from evoring.host.history.folder import HISTORY
from evoring.launch.folder import RingFolder
from tests.ring.harness import evoring, write_search


@pytest.fixture(scope="module")
def finished(tmp_path_factory):
    path = tmp_path_factory.mktemp("finished")
    evoring("run", write_search(path / "search", "evaluations = 30"), "--peers", 2, "--dir", path / "ring")
    return path / "ring"


def spoil_the_database(data):
    """Even root cannot read a folder as a file."""
    (log := data / f"{DATABASE}-wal").unlink(missing_ok=True)
    (log / "entry").mkdir(parents=True)


def spoil_the_history(data):
    shutil.rmtree(data / HISTORY)
    (data / HISTORY).touch()


@pytest.mark.parametrize("spoil", [spoil_the_database, spoil_the_history])
@pytest.mark.parametrize(("command", "name"), [("export", "out"), ("history", "out.csv"), ("report", "out.html")])
def test_it_is_refused_unless_a_part_will_do(finished, tmp_path, spoil, command, name):
    ring, out = shutil.copytree(finished, tmp_path / "ring"), tmp_path / name
    spoil(data := RingFolder(ring).all_data()[1])
    assert str(data) in evoring(command, "--dir", ring, "--out", out, code=1).stderr
    assert not out.exists()
    evoring(command, "--dir", ring, "--out", out, "--partial")
    assert out.exists()
