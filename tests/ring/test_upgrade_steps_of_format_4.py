"""The changelog's upgrade steps from 0.3.0. journal/upgrades.md has each step's test."""

import csv

import evoring as library
from tests.pitch.support import cells, text
from tests.ring.fixtures.upgrade_steps import SMALL, edit, goes_further
from tests.ring.harness import Ring, ask, contents, evoring, refusal, write_search

LAST = "c58b34c"
SUBCLASS = """
from evoring.pitch import PitchProblem

class Mine(PitchProblem):
    def __init__(self, data):
        super().__init__(data=data)
"""


def test_a_client_or_a_peer_that_is_upgraded_before_the_ring_says_so(tmp_path, release, request):
    ring = Ring(tmp_path, write_search(tmp_path, stop="duration_s = 5000"), 3, env=(old := release(LAST)))
    request.addfinalizer(ring.close)
    ring.boot(*ring.ids, env=old)
    evoring("start", *ring.at, "--wait", 60, env=old)
    evoring("submit", *ring.at, '{"x": 100}', "--wait", 60, env=old)
    for command in ("export", "backup"):
        assert "Upgrade the ring" in refusal(command, *ring.at, "--wait", 60, "--out", tmp_path / command)
    ring.kill(0)
    ring.boot(0)
    assert ring.processes[0].wait(90) == 2
    assert "speaks wire version 3" in (tmp_path / "peer-0.log").read_text()


def test_the_history_has_the_rows_of_both_kinds_of_file(tmp_path, release):
    def rows(name, env=None):
        evoring("history", "--dir", ring, "--out", tmp_path / name, env=env)
        return [row[:13] for row in csv.reader((tmp_path / name).read_text().splitlines())]

    search, ring = write_search(tmp_path, stop="evaluations = 10"), tmp_path / "ring"
    evoring("run", search, "--peers", 1, "--dir", ring, env=release(LAST))
    before, files = rows("before.csv", release(LAST)), contents(ring / "peer-0/history")
    goes_further(search, ring)
    after = rows("after.csv")
    assert after[: len(before)] == before and len(after) >= len(before) + 10 > 20
    assert files.items() < contents(ring / "peer-0/history").items() and any(ring.glob("peer-0/history/*.rows"))


def test_a_function_that_scores_next_to_nothing_raises_infeasible(tmp_path, monkeypatch):
    def loss(x):
        if x != 0.123:
            raise library.Infeasible
        return x

    monkeypatch.chdir(tmp_path)
    found = library.minimize(loss, library.Float(0, 1), evaluations=20, points=[0.123], workers=1)
    assert (found.best.structure, found.failures) == (0.123, 0)


def test_a_subclass_of_pitch_keeps_the_rules_by_which_its_run_read_the_logs(tmp_path, release):
    for seed in range(5):
        table = cells(seed, rows=600)
        for row in table[200:400]:
            row[2] = "0.00"
        (tmp_path / f"log-{seed}.csv").write_text(text(table))
    (tmp_path / "mine.py").write_text(SUBCLASS)
    search, ring = tmp_path / "search.toml", tmp_path / "ring"
    search.write_text(f'[problem]\nfactory = "mine:Mine"\noptions.data = ["log-*.csv"]\n{SMALL}')
    evoring("run", search, "--peers", 1, "--dir", ring, env=release(LAST))
    best = ask("best", "--dir", ring, env=release(LAST))
    assert "reader=1" in evoring("run", search, "--dir", ring, code=2).stderr
    edit(tmp_path / "mine.py", "data=data", "data=data, reader=1")
    goes_further(search, ring)
    assert ask("get", "--dir", ring, best["id"])["fitness"] == best["fitness"]
