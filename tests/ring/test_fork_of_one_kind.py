"""A backup's parts and the old peers' folders have the same numbers, so no run imports some of each."""

import pytest

from evoring.launch.folder import RingFolder
from evoring.model.errors import InvalidInput
from evoring.model.files import load_run
from evoring.results.fork.folders import remember
from tests.ring.harness import evoring, write_search
from tests.ring.test_fork_of_a_gathered_ring import ids_in


@pytest.fixture(scope="module")
def old(tmp_path_factory):
    path = tmp_path_factory.mktemp("old")
    evoring("run", write_search(path / "search", stop="evaluations = 20"), "--peers", 1, "--dir", path / "ring")
    evoring("backup", "--dir", path / "ring", "--out", path / "backup")
    return path


def assert_takes_only(run_file, taken, refused):
    """As a further machine's `--from`."""
    run, machine = load_run(run_file), RingFolder(run_file.parent / "machine")
    remember(run, taken, machine)
    with pytest.raises(InvalidInput, match="this run imports"):
        remember(run, refused, machine)


def test_a_fork_of_folders_refuses_a_backup(old, tmp_path):
    evoring("fork", old / "ring/run.toml", "--out", tmp_path / "new.toml")
    assert_takes_only(tmp_path / "new.toml", old / "ring", old / "backup")


def test_a_fork_of_a_backup_refuses_folders(old, tmp_path):
    evoring("fork", old / "ring/run.toml", "--from", old / "backup", "--out", tmp_path / "new.toml")
    assert_takes_only(tmp_path / "new.toml", old / "backup", old / "ring")


def test_a_restored_run_refuses_folders(old, tmp_path):
    evoring("restore", old / "backup", "--dir", tmp_path / "new")
    assert_takes_only(tmp_path / "new/run.toml", old / "backup", old / "ring")


def test_a_local_ring_may_still_choose_the_backup_and_then_refuses_folders(old, tmp_path):
    evoring("fork", old / "ring/run.toml", "--out", tmp_path / "new.toml")
    evoring("run", tmp_path / "new.toml", "--from", old / "backup", "--dir", tmp_path / "new")
    assert ids_in(tmp_path / "new") >= ids_in(old / "ring") > set()
    assert_takes_only(tmp_path / "new/run.toml", old / "backup", old / "ring")
