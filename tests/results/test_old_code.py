"""A copy of the snapshots from before an update neither makes a whole backup nor scores anything."""

import shutil
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from evoring.cli import present_code
from evoring.evaluate.project import updates
from evoring.model.errors import InvalidInput
from evoring.model.files import load_run
from evoring.results.backup.folder import Backup
from tests.ring.harness import evoring

PROBLEM = """
from evoring import Result

class P:
    def random(self, rng):
        return rng.random()

    def breed(self, parents, rng):
        return rng.random() + 1

    def evaluate(self, structure, parents):
        return Result(structure)
"""
SEARCH = '[problem]\nfactory = "prob:P"\n[stop]\nevaluations = 5\n'


@pytest.fixture
def ring(tmp_path):
    (project := tmp_path / "project").mkdir()
    (project / "prob.py").write_text(PROBLEM)
    (project / "search.toml").write_text(SEARCH)
    evoring("run", project / "search.toml", "--peers", 1, "--dir", tmp_path / "ring")
    return tmp_path / "ring"


def test_a_backup_of_disks_has_their_code_or_is_incomplete(tmp_path, ring):
    shutil.copytree(ring / "evoring-snapshots", tmp_path / "host/evoring-snapshots")
    run_file = shutil.copy(ring / "run.toml", tmp_path / "host")
    (tmp_path / "project/prob.py").write_text(PROBLEM.replace("+ 1", "+ 2"))
    evoring("update", "--dir", ring, "--same-fitness")
    evoring("continue", "--dir", ring, "--evaluations", 20)
    alone = shutil.copytree(ring / "peer-0", tmp_path / "far/peer-0")
    assert (
        "before an `evoring update`"
        in evoring("backup", run_file, "--data", alone, "--out", tmp_path / "a", code=1).stderr
    )
    assert "before an `evoring update`" in evoring("reevaluate", run_file, "--data", alone, code=2).stderr
    evoring("backup", run_file, "--data", ring / "peer-0", "--out", tmp_path / "b")
    assert Backup.open(tmp_path / "b").load_run().snapshot != load_run(ring / "run.toml").snapshot


def test_a_live_ring_is_asked_which_code_it_runs(ring, monkeypatch):
    run = load_run(ring / "run.toml")
    uses = {0: SimpleNamespace(snapshot=run.snapshot, serial=0), 1: SimpleNamespace(snapshot="later", serial=7)}
    monkeypatch.setattr(present_code, "Uptake", lambda _: SimpleNamespace(uses=uses))
    client = SimpleNamespace(in_use=lambda: run, this_peer=lambda: None, run_id=run.run_id)
    target = SimpleNamespace(backup=None, folder_to_read=lambda: None, connect=lambda *_, **__: nullcontext(client))
    with pytest.raises(InvalidInput, match="before an `evoring update`"):
        present_code.with_present_code(run, None, target, (), [])
    present_code.with_present_code(replace(run, snapshot="later"), None, target, (), [])


def test_a_backup_with_the_first_of_two_updates_is_not_whole(tmp_path, ring):
    def update(step):
        (tmp_path / "project/prob.py").write_text(PROBLEM.replace("+ 1", f"+ {step}"))
        evoring("update", "--dir", ring, "--same-fitness")

    update(2)
    shutil.copytree(ring / "evoring-snapshots", tmp_path / "host/evoring-snapshots")
    update(3)
    evoring("continue", "--dir", ring, "--evaluations", 20)
    alone = shutil.copytree(ring / "peer-0", tmp_path / "far/peer-0")
    run_file = shutil.copy(ring / "run.toml", tmp_path / "host")
    backup = evoring("backup", run_file, "--data", alone, "--out", tmp_path / "safe", code=1)
    assert "before an `evoring update`" in backup.stderr
    assert "before an `evoring update`" in evoring("reevaluate", run_file, "--data", alone, code=2).stderr
    shutil.move(tmp_path / "host/evoring-snapshots", tmp_path / "outdated")
    shutil.copytree(ring / "evoring-snapshots", tmp_path / "host/evoring-snapshots")
    evoring("backup", run_file, "--data", alone, "--out", tmp_path / "safe")
    assert Backup.open(tmp_path / "safe").load_run().snapshot == updates.latest(load_run(ring / "run.toml")).snapshot
