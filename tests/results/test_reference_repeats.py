"""An exact run begins only with a reference that separate processes have reproduced."""

import pytest

from evoring.evaluate.project.snapshot import with_snapshot
from evoring.launch.creation import create_run
from evoring.model.errors import InvalidInput
from evoring.model.files import load_search
from evoring.results import reference
from tests.ring.harness import write_search

EVALUATE = """
import os, evoring
log = os.open({log!r}, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
os.write(log, b".")
LOAD = os.fstat(log).st_size
Hill.evaluate = lambda self, structure, parents: evoring.Result(float({fitness}))
"""


@pytest.fixture
def reference_of(tmp_path, monkeypatch):
    def made(fitness):
        search = write_search(tmp_path / "project")
        with (tmp_path / "project" / "hill.py").open("a") as problem:
            problem.write(EVALUATE.format(log=str(tmp_path / "loads"), fitness=fitness))
        return reference.with_reference(with_snapshot(create_run(load_search(search), 1, {}))).reference.record()

    for name in ("QUICK_S", "SLOW_REFERENCE_S"):  # so that a busy machine gets a reference too
        monkeypatch.setattr(reference, name, 600.0)
    return made


def test_a_problem_that_differs_in_each_process_is_refused(reference_of):
    with pytest.raises(InvalidInput, match=r"scored 1\.0, then 2\.0 and 3\.0.*seed"):
        reference_of("LOAD")


def test_after_a_fluke_the_score_that_repeats_is_the_reference(reference_of):
    assert reference_of("5 if LOAD == 1 else 7").fitness == 7


def test_one_failed_repeat_does_not_cost_the_reference(reference_of):
    assert reference_of("7 / (LOAD != 2)").fitness == 7


def test_a_result_that_no_other_process_can_make_is_refused(reference_of):
    with pytest.raises(InvalidInput, match=r"scored 7\.0, but a new process.*ZeroDivisionError"):
        reference_of("7 / (LOAD == 1)")


def test_a_repeat_has_the_variables_of_a_peers_check(reference_of):
    assert reference_of("os.environ['EVORING_PEER'] and 7").fitness == 7
