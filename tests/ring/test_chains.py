"""Chains of run, continue, backup, restore and fork, against the log of the fitness function itself."""

import csv
import json
import os
import time

from evoring.client import Client
from evoring.host.setup import LINGER_S
from evoring.launch.folder import RingFolder
from evoring.results.backup import taking
from evoring.results.backup.writer import Writer, writing
from tests.disks import from_disks
from tests.ring.harness import ask, evoring, until, write_search

PROBLEM = """
import json
from evoring import Result

class Logged:
    def __init__(self, log, table):
        self.log, self.table = log, table

    def random(self, rng):
        return {"x": rng.random()}

    def breed(self, parents, rng):
        return self.random(rng)

    def evaluate(self, structure, parents):
        x = structure["x"] + (float(open(self.table).read()) if structure["x"] == 7 else 0)
        with open(self.log, "a") as log:
            print(json.dumps(x), file=log)
        return Result((x, -x), weights=repr(x).encode().ljust(300_000 * (x < 1)))
"""
# In every process, the first opening of a file in each of these folders fails.
FAILING = """
import errno, os, sys

folders = set(os.environ["FAILING"].split(":"))

def fail(event, arguments):
    if event == "open" and isinstance(path := arguments[0], str | os.PathLike):
        if (folder := os.path.dirname(os.path.abspath(path))) in folders:
            folders.remove(folder)
            raise OSError(errno.ESTALE, "Stale file handle", str(path))

sys.addaudithook(fail)
"""


def search(tmp_path, evaluations, second="minimize"):
    (project := tmp_path / "project").mkdir(exist_ok=True)
    (project / "logged.py").write_text(PROBLEM)
    (project / "search.toml").write_text(
        f'[problem]\nfactory = "logged:Logged"\noutputs = ["{tmp_path}/log"]\n'
        f'options = {{log = "{tmp_path}/log", table = "{tmp_path}/table"}}\n'
        f'objectives = {{x = "maximize", y = "{second}"}}\n'
        f"[islands]\ncount = 1\npopulation = 4\n[archive]\nsize = 200\n[stop]\nevaluations = {evaluations}\n"
    )
    return project / "search.toml"


def failing(tmp_path, *folders):
    (tmp_path / "site").mkdir(exist_ok=True)
    (tmp_path / "site/sitecustomize.py").write_text(FAILING)
    path = os.pathsep.join(filter(None, [str(tmp_path / "site"), os.environ.get("PYTHONPATH")]))
    return os.environ | {"PYTHONPATH": path, "FAILING": ":".join(str(tmp_path / each) for each in folders)}


def test_a_chain_with_a_failed_read_at_each_step_has_all_that_was_evaluated(tmp_path, monkeypatch):
    def logged():
        return set(map(json.loads, (tmp_path / "log").read_text().split()))

    monkeypatch.chdir(tmp_path)
    evoring("run", search(tmp_path, 6), "--peers", 1, "--dir", "first")
    evoring("backup", "--dir", "first", "--out", "safe", env=failing(tmp_path, "first/peer-0/bundles"), code=1)
    evoring("backup", "--dir", "first", "--out", "safe")
    evoring("restore", "safe", "--dir", "second", env=failing(tmp_path, "safe/packs"), code=2)
    evoring("restore", "safe", "--dir", "second")
    before = logged()  # with the trials that come before a new run
    copies = (f"second/restored/{each}" for each in ("bundles", "files"))
    evoring("run", search(tmp_path, 12), "--dir", "second", "--peers", 1, env=failing(tmp_path, *copies))
    continued = logged() - before
    old = (f"second/peer-0/{each}" for each in ("bundles", "history"))
    evoring("run", search(tmp_path, 1), "--from", "second", "--dir", "third", env=failing(tmp_path, *old))

    third = RingFolder(tmp_path / "third")
    found = from_disks(third.load_run(), third.all_data(), 100)
    assert not ask("history", "--dir", "third", "--out", "rows.csv")["notes"] and not found.notes
    rows = list(csv.DictReader((tmp_path / "rows.csv").read_text().splitlines()))
    inherited = {float(row["fitness"]) for row in rows if row["purpose"] == "inherited"}
    assert len(inherited) == 12 and inherited <= logged()
    assert len(continued) >= 6 and continued <= inherited
    assert inherited <= {float(each.weights) for each in found.candidates if float(each.weights) == each.fitness}


def test_a_fork_of_a_live_backup_scores_again_what_one_structure_read(tmp_path, monkeypatch, launch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "scratch").mkdir()
    monkeypatch.setenv("TMPDIR", str(tmp_path / "scratch"))  # so that the table is no temporary file
    (tmp_path / "table").write_text("10")
    file = search(tmp_path, 10**6)
    (file.parent / "logged.py").write_text(PROBLEM.replace("300_000", "0"))
    ring = launch("run", file, "--peers", 1, dir=tmp_path / "first")
    until(lambda: ring.ask(0, lambda client: client.submit({"x": 7})), "the submit")
    evoring("backup", "--dir", "first", "--out", "safe")
    ring.ask(0, Client.stop)
    assert "Every old result will be scored again" in evoring("fork", "safe", "--out", "fork.toml").stdout
    evoring("restore", "safe", "--dir", "second")
    assert "Every old result will be scored again" in evoring("fork", "second/run.toml", "--out", "other.toml").stdout


def test_a_fork_in_another_direction_scores_all_again(tmp_path):
    evoring("init", search(tmp_path, 1), "--out", tmp_path / "run.toml")
    fork = "fork", tmp_path / "run.toml", "--search"
    assert "will be kept" in evoring(*fork, search(tmp_path, 1), "--out", tmp_path / "same.toml").stdout
    assert "Every old" in evoring(*fork, search(tmp_path, 1, "maximize"), "--out", tmp_path / "other.toml").stdout


def test_peers_that_exit_at_the_finish_stay_for_a_slow_backup(tmp_path, monkeypatch, launch):
    evoring("init", write_search(tmp_path / "project"), "--out", tmp_path / "run.toml")
    here = "--host", "127.0.0.1", "--port", 0, "--http-port", 0, "--evaluators", 1, "--exit-when-finished"
    ring = launch("launch", tmp_path / "run.toml", *here, dir=tmp_path / "ring")
    evoring("start", "--dir", ring.folder.path, "--min-peers", 1, "--wait", 60)
    ring.await_evaluations("m0", 3)

    def slowly(writer, found, add=Writer.add_history):
        monkeypatch.undo()
        ring.ask("m0", Client.stop)
        until(lambda: ring.ask("m0", Client.status).state == "finished", "the finish")
        time.sleep(LINGER_S + 1.5)
        return add(writer, found)

    with writing(tmp_path / "safe", ring.folder.load_run()) as writer:
        monkeypatch.setattr(Writer, "add_history", slowly)
        assert ring.ask("m0", lambda client: taking.from_ring(client, writer, 0.0, print))[1] == []
