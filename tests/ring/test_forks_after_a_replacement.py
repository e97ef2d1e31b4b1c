"""An id that was given to another machine has two old folders. The abandoned one never stands for the live one."""

import os
import shutil

import pytest

from evoring.launch.folder import RingFolder
from evoring.results.ending import has_finished
from evoring.results.fork import folders
from tests.ring.fixtures.forks import entries, write_search
from tests.ring.harness import ask, evoring


@pytest.fixture(scope="module")
def old(tmp_path_factory):
    """`peer-m0` was abandoned early, and `peer-0` went on to the finish."""
    folder = tmp_path_factory.mktemp("replaced")
    ring = RingFolder(folder / "ring")
    evoring("run", write_search(folder / "project", evaluations=12), "--peers", 1, "--dir", ring.path)
    shutil.copytree(ring.data(0), folder / "abandoned")
    evoring("continue", "--dir", ring.path, "--evaluations", 100)
    (folder / "abandoned").rename(ring.data("m0"))
    return ring


@pytest.mark.parametrize("last_written", ["peer-0", "peer-m0"])
def test_a_fork_imports_both_whatever_their_times(old, tmp_path, last_written):
    copy, new = RingFolder(shutil.copytree(old.path, tmp_path / "old")), RingFolder(tmp_path / "new")
    os.utime(copy.path / last_written / "peer.db")
    evoring("run", write_search(tmp_path / "project"), "--from", copy.path, "--peers", 1, "--dir", new.path)
    assert len(entries(old)) > 10
    assert entries(old).keys() <= entries(new).keys()


def test_the_finished_ring_is_read_from_the_live_folder(old):
    assert ask("best", "--dir", old.path)["fitness"] == max(each.fitness for each in entries(old).values())
    assert has_finished(old.load_run(), old.all_data())


def test_a_folder_that_a_machine_took_by_id_is_read_there_whatever_the_ring_has_read(old, tmp_path):
    here, new = RingFolder(shutil.copytree(old.path, tmp_path / "old")), RingFolder(tmp_path / "new")
    here.launched.touch()
    new.data("m0").mkdir(parents=True)
    assert set(folders.own(here.path, new.data("m0"))) == {here.data("m0"), here.data(0)}
    new.data(0).mkdir()
    assert folders.own(here.path, new.data("m0")) == [here.data("m0")]
