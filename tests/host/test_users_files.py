"""Tidying a private folder never reaches a file outside it."""

import subprocess
import sys

import pytest

from tests.host.fixtures.other_data import put
from tests.host.fixtures.snapshot import a_noisy_run
from tests.host.support import on_uvloop


@pytest.mark.parametrize("command", ["rm -r cases; ln -s {} cases", "ln -f {}/train/a cases/train/a"])
@on_uvloop
async def test_data_that_an_evaluation_links_in_stays_as_it_is(tmp_path, command):
    put(tmp_path / "project/cases/train/a", "sample")
    put(real := tmp_path / "data/train/a", "the only copy")
    put(real.with_name("b"), "the only copy")
    value, inputs = f"os.system({command.format(tmp_path / 'data')!r})", f'inputs = ["{tmp_path / "data"}"]'
    try:
        await a_noisy_run(tmp_path / "project", value, problem=inputs)
    finally:
        assert real.read_text() == real.with_name("b").read_text() == "the only copy"


def test_the_pitch_problem_imports_nothing_from_the_folder_of_its_file(tmp_path):
    put(tmp_path / "shared/numpy.py", f"open({str(tmp_path / 'ran')!r}, 'w').close()")
    put(tmp_path / "shared/search.toml", "[problem.options]\nflights = 3\ncost_s = 0.05\n[stop]\nevaluations = 9\n")
    done = subprocess.run([sys.executable, "-m", "evoring", "try", "shared/search.toml"], cwd=tmp_path)
    assert not (tmp_path / "ran").exists() and done.returncode == 0
