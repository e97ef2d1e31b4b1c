"""What the check of fitness cannot see."""

import os

import pytest

from evoring.peer.ports import Evaluated
from evoring.proving.faults import Join
from tests.host import test_trial
from tests.host.support import on_uvloop
from tests.host.test_changing_inputs import put
from tests.known_issues.verdict import demand, known
from tests.peer.test_evaluator_check import evaluations
from tests.ring.harness import evoring, until
from tests.ring.test_noisy_inputs import boot_a_copy, slow_ring

REPORTING = """
from pathlib import Path
import evoring

class Steps:
    random = breed = print

    def evaluate(self, job, parents):
        value = float(Path("data", "value").read_text()) * job["skill"]
        for step in range(1, 10):
            evoring.trial().report(step, value)
        return evoring.Result(value)
"""


@known("a noisy or very slow run compares only files")
@pytest.mark.parametrize(
    "kind", [{"noisy": True, "duration_s": 30}, {"cost_s": 610, "duration_s": 1300}], ids=["noisy", "slow"]
)
def test_a_machine_that_differs_in_no_file_is_refused(ring, kind):
    run, _ = ring(lambda peer, *_: 100 * (peer == 1), peers=1, spare=1, faults=(Join(at_s=10, victims=(1,)),), **kind)
    assert evaluations(run, 0)
    demand(not evaluations(run, 1), f"it made {evaluations(run, 1)} evaluations")


@known("of a file that `init` did not see, the first copy to be read is taken as right")
def test_a_right_founder_stays_though_a_wrong_one_reads_the_data_first(tmp_path, new_ring, monkeypatch):
    ring = slow_ring(tmp_path, new_ring, monkeypatch, peers=2)
    (gate := tmp_path / "gate").touch()
    boot_a_copy(ring, 1, tmp_path, "data/45")
    os.utime(tmp_path / "copy-1" / "project" / "data" / "45", (1e9, 1e9))
    ring.boot(0, env=os.environ | {"GATE": str(gate)})
    until(lambda: all(client.status() for client in ring.clients), "both to listen")
    evoring("start", *ring.at)
    until(lambda: ring.events(1, "fitness_differs") or ring.evaluations(1), "the wrong one's first result")
    gate.unlink()
    until(lambda: any(ring.events(peer, "fitness_differs") for peer in ring.ids), "a verdict")
    demand(not ring.events(0, "fitness_differs"), "the right founder was refused")


@known("the rungs keep reports that were made under wrong data")
@on_uvloop
async def test_reports_under_wrong_data_prune_nobody(tmp_path, monkeypatch):
    monkeypatch.setattr(test_trial, "PROBLEM", REPORTING)
    (tmp_path / "data").mkdir()
    put(tmp_path, 100)
    with test_trial.a_pool(tmp_path, prune=True, prune_after=1) as pool:
        assert isinstance(await test_trial.outcome(pool, skill=1), Evaluated)
    put(tmp_path, 1)
    with test_trial.a_pool(tmp_path, prune=True, prune_after=1) as pool:
        better = await test_trial.outcome(pool, skill=2)
    demand(isinstance(better, Evaluated), better)
