"""Large weights and folders come out of a ring as they went in, by every way there is."""

import shutil

import pytest

from evoring import Float, Result, minimize
from evoring.model.files import load_run
from tests.host.fixtures.bundles import flip
from tests.ring.fixtures.large_weights import PROBLEM, exported, model, search_in
from tests.ring.harness import evoring, refusal


def test_a_live_ring_gives_them_from_any_peer_and_past_a_damaged_copy(tmp_path, new_ring):
    ring = new_ring(search_in(tmp_path / "project"), 4)
    ring.start()
    even, odd = (ring.anyone.submit({"x": x}).id for x in (10**9, 10**9 + 1))
    for client in ring.clients:
        assert (client.weights(even) == model(10**9)) is True
    at = ring.run_file, "--at", ring.clients[0].address
    evoring("get", *at, odd, "--files", tmp_path / "files")
    assert ((tmp_path / "files/model").read_bytes() == model(10**9 + 1)) is True
    assert "never replace" in refusal("get", *at, odd, "--files", tmp_path / "files")
    assert "--files DIR" in refusal("get", *at, odd, "--weights", tmp_path / "none")
    ring.await_evaluations(0, 10)
    assert ring.anyone.status().failures == 0
    assert exported(tmp_path / "live", *at)[:2] == [odd, even]
    evoring("backup", *at, "--out", tmp_path / "backup")
    assert exported(tmp_path / "saved", "--dir", tmp_path / "backup")[:2] == [odd, even]

    name = next(each.name for each in (tmp_path / "backup/bundles").iterdir() if model(10**9) in each.read_bytes())
    shutil.rmtree(tmp_path / "backup")
    for copy in sorted(tmp_path.glob(f"*/bundles/{name}"))[:-1]:
        flip(copy, -1)
    ring.clients[0].save_weights(even, tmp_path / "weights")
    assert ((tmp_path / "weights").read_bytes() == model(10**9)) is True


def test_they_outlast_a_backup_a_restore_and_forks_whose_sources_are_then_deleted(tmp_path):
    search, first = search_in(tmp_path / "project", "evaluations = 24"), tmp_path / "first"
    search.write_text(search.read_text().replace("population = 4\n", "").replace("size = 20\n", ""))
    said = evoring("run", search, "--peers", 3, "--dir", first).stdout
    evoring("run", search, "--dir", first)  # the fitted defaults are no change
    run = load_run(first / "run.toml")
    assert run.archive.size == 45 and f"archive.size = {run.archive.size}" in said
    assert run.islands.count == 1
    best = exported(tmp_path / "of-first", "--dir", first)
    evoring("backup", "--dir", first, "--out", tmp_path / "backup")
    shutil.rmtree(first)
    evoring("restore", tmp_path / "backup", "--dir", restored := tmp_path / "restored")
    evoring("run", "--dir", restored, "--peers", 3)
    shutil.rmtree(restored / "restored")
    assert exported(tmp_path / "of-restored", "--dir", restored) == best

    edited = PROBLEM.replace("10**5, 0", "10**8, -(10**7)").replace("randrange(10**6)", "randrange(-99, 0)")
    (search.parent / "hill.py").write_text(edited)  # so all are scored again, and nothing new is as good
    search.write_text(search.read_text().replace("evaluations = 24", "evaluations = 60"))
    evoring("run", search, "--from", restored, "--dir", tmp_path / "fork")
    shutil.rmtree(restored)
    assert exported(tmp_path / "of-fork", "--dir", tmp_path / "fork") == best


def test_a_fork_scores_them_again_on_peers_that_read_no_old_folder(tmp_path):
    search, first = search_in(tmp_path / "project", "evaluations = 16"), tmp_path / "first"
    evoring("run", search, "--peers", 1, "--dir", first)
    best = exported(tmp_path / "of-first", "--dir", first)
    edited = PROBLEM.replace("10**5, 0", "10**8, -(10**7)").replace("randrange(10**6)", "randrange(-(10**8), -(10**7))")
    (search.parent / "hill.py").write_text(edited)  # so all are scored again, and nothing new is as good
    evoring("run", search, "--from", first, "--peers", 3, "--dir", tmp_path / "fork")
    assert exported(tmp_path / "of-fork", "--dir", tmp_path / "fork") == best


@pytest.mark.parametrize("noisy", [False, True])
def test_minimize_gives_those_of_the_best(tmp_path, noisy):
    def train(x):
        return Result(x * x, repr(x).encode() * 100_000)

    best = minimize(train, Float(-1, 1), evaluations=20, noisy=noisy, workers=2, dir=tmp_path / "search").best
    assert (best.weights == repr(best.structure).encode() * 100_000) is True
