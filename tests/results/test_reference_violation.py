"""Machines are held to the reference's violation only if `init` has seen it repeat."""

import pytest

from evoring.evaluate.project.snapshot import with_snapshot
from evoring.launch.creation import create_run
from evoring.model.files import load_search
from evoring.results import reference
from tests.ring.harness import write_search

EVALUATE = """
import time, evoring
Hill.evaluate = lambda self, structure, parents: evoring.Result(1.0, violation={})
"""


@pytest.mark.parametrize(("violation", "kept"), [("2", 2), ("time.monotonic()", 0)])
def test_a_violation_that_varies_is_left_out(tmp_path, monkeypatch, violation, kept):
    for name in ("QUICK_S", "SLOW_REFERENCE_S"):  # so that a busy machine gets a reference too
        monkeypatch.setattr(reference, name, 600.0)
    search = write_search(tmp_path / "project")
    search.write_text(search.read_text().replace("[problem]", "[problem]\ntolerance = 0"))
    with (tmp_path / "project" / "hill.py").open("a") as problem:
        problem.write(EVALUATE.format(violation))
    run = reference.with_reference(with_snapshot(create_run(load_search(search), 1, {})))
    assert run.reference.record().violation == kept
