"""A fork loses nothing to an outage of its data, or to an old database that is empty."""

import os

import pytest

from evoring.launch.folder import RingFolder
from tests.ring.fixtures.forks import PROBLEM, entries, write_search
from tests.ring.fixtures.troubled_forks import write_noisy_search
from tests.ring.harness import evoring

# The outage is counted in calls, so that it lasts as long on any machine.
AWAY = """
def earlier_calls():
    with open(HOME / "calls", "a") as calls:
        calls.write("x")
        return calls.tell() - 1

def away_for_a_while(method):
    def call(*arguments):
        if (HOME / "outage").exists() and 0 <= earlier_calls() - int((HOME / "outage").read_text()) < 5:
            raise OSError("the data is away")
        return method(*arguments)
    return call

Hill.evaluate, Hill.rescore = away_for_a_while(Hill.evaluate), away_for_a_while(Hill.rescore)
"""
ONE_FAILS = """
import itertools

calls, fails = itertools.count(1), {}

def rescore(self, candidate):
    if fails.setdefault(candidate.structure["x"], next(calls) == 10):
        raise ValueError("it no longer fits")
    time.sleep(0.1)  # so the next is under way when the peer hears of the failure
    return Result(candidate.structure["x"])

Hill.rescore = rescore
"""


def test_the_fork_of_a_noisy_search_goes_on_after_a_result_has_failed(tmp_path):
    project, old, new = tmp_path / "project", RingFolder(tmp_path / "old"), RingFolder(tmp_path / "new")
    evoring("run", write_noisy_search(project, evaluations=30), "--peers", 1, "--dir", old.path)
    search = write_noisy_search(project, evaluations=30, slope=2, code=PROBLEM + ONE_FAILS)
    assert "Finished" in evoring("run", search, "--from", old.path, "--dir", new.path).stdout


@pytest.mark.parametrize("begins_at", [0, 5])
def test_an_outage_fails_no_result_of_a_noisy_problem(tmp_path, begins_at):
    search = write_search(tmp_path / "project", 1, code=f"{PROBLEM}\nHOME = Path({str(tmp_path)!r}){AWAY}")
    old, new = RingFolder(tmp_path / "old"), RingFolder(tmp_path / "new")
    noisy = search.read_text().replace("[problem]\n", "[problem]\nnoisy = true\n")
    search.write_text(noisy.replace("evaluations = 1", "evaluations = 20").replace("size = 10", "size = 100"))
    evoring("run", search, "--peers", 1, "--dir", old.path)
    search.write_text(noisy.replace("slope = 1", "slope = 2").replace("size = 10", "size = 100"))
    evoring("fork", old.run_file, "--out", fork := tmp_path / "fork.toml", "--search", search)
    (tmp_path / "outage").write_text(str(begins_at))
    evoring("run", fork, "--from", old.path, "--dir", new.path)
    assert len(entries(old)) >= 20 and entries(old).keys() <= entries(new).keys()


def test_the_copies_make_up_for_an_old_database_of_length_0(tmp_path):
    search, old, new = write_search(tmp_path / "project", 20), tmp_path / "old", RingFolder(tmp_path / "new")
    evoring("run", search, "--peers", 2, "--dir", old)
    before = entries(RingFolder(old)).keys()
    os.truncate(old / "peer-1" / "peer.db", 0)
    evoring("run", search, "--from", old, "--dir", new.path)
    assert before <= entries(new).keys()
