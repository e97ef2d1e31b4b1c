"""Old folders on real disks: deleted after the import, missing before it, or made with other data."""

import shutil

from evoring.client import Client
from evoring.launch.folder import RingFolder
from evoring.model.files import load_run
from tests.ring.fixtures.forks import entries, write_search
from tests.ring.harness import evoring, refusal, until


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


def test_a_fork_without_an_old_folder_finishes_once_that_is_given_up(tmp_path, launch):
    search, old = write_search(tmp_path / "project", 20), tmp_path / "old"
    evoring("run", search, "--peers", 2, "--dir", old)
    before = entries(RingFolder(old)).keys()
    shutil.rmtree(old / "peer-1")
    fork = launch("run", search, "--from", old, dir=tmp_path / "new")

    def advice():
        return [each.remedy for each in fork.ask(0, Client.status).obstacles if "fork.without=[1]" in each.remedy]

    until(advice, "the advice")
    assert "fork.without" in refusal("configure", "--dir", fork.folder.path, "fork.without=[-1]")
    fork.ask(0, lambda client: until(lambda: client.configure({"fork.without": [1]}), "the change"))
    fork.wait()
    assert before <= entries(fork.folder).keys()


def test_a_fork_of_the_last_release_goes_on_without_its_old_folder(tmp_path, release):
    search, old, new = write_search(tmp_path / "project", 20, for_release=True), tmp_path / "old", tmp_path / "new"
    evoring("run", search, "--peers", 2, "--dir", old, env=release("ec17ae2"))
    evoring("run", search, "--from", old, "--dir", new, env=release("ec17ae2"))
    shutil.rmtree(old)
    evoring("continue", "--dir", new, "--evaluations", 100)
