"""What becomes of the old folders after an import is no concern of the fork, and changed data is never missed."""

import shutil

from evoring.launch.folder import RingFolder
from evoring.model.files import load_run
from tests.ring.harness import evoring
from tests.ring.test_forks import entries, write_search


def test_a_fork_goes_on_once_the_old_path_is_emptied_and_another_run_has_it(tmp_path):
    search, old, new = write_search(tmp_path / "project", 20), tmp_path / "old", RingFolder(tmp_path / "new")
    evoring("run", search, "--peers", 1, "--dir", old)
    evoring("run", search, "--from", old, "--dir", new.path)
    imported = entries(new).keys()
    shutil.rmtree(old / "peer-0")
    evoring("continue", "--dir", new.path, "--evaluations", 60)
    shutil.rmtree(old)
    evoring("run", search, "--peers", 1, "--dir", old)
    evoring("continue", "--dir", new.path, "--evaluations", 100)
    assert imported <= entries(new).keys() and not entries(RingFolder(old)).keys() & entries(new).keys()


def test_changed_data_has_a_noisy_problem_scored_again(tmp_path):
    search, old = write_search(tmp_path / "project"), tmp_path / "old.toml"
    search.write_text(search.read_text().replace("[problem]\n", "[problem]\nnoisy = true\n"))
    evoring("init", search, "--out", old)
    evoring("fork", old, "--out", same := tmp_path / "same.toml")
    (search.parent / "peak").write_text("5")
    evoring("fork", old, "--out", changed := tmp_path / "changed.toml")
    assert [load_run(each).fork.rescore for each in (same, changed)] == [False, True]
