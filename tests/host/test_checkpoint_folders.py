"""Folders of checkpoints that a dead node had locked, or that an evaluation made read-only."""

import os
import subprocess
import sys

import pytest

from evoring.evaluate.trials.checkpoints import Checkpoints
from tests.host.fixtures.checkpoint_folders import ordinary  # noqa: F401
from tests.ring.harness import argv, write_search

# ruff: noqa: F811

READ_ONLY = """
import pathlib
from evoring.evaluate.trials.checkpoints import Checkpoints
saved = Checkpoints(pathlib.Path("ab"))
for end in (saved.clear, lambda: saved.close(keep=False)):
    (saved.files / "case").mkdir()
    (saved.files / "case/mesh").touch()
    (saved.files / "case/link").symlink_to(pathlib.Path("template").absolute())
    (saved.files / "case").chmod(0o555)
    end()
"""
TEMPORARY = """
import evoring
(case := evoring.trial().dir / "case").mkdir()
(case / "mesh").touch()
case.chmod(0o555)
"""


def test_a_training_resumes_from_the_copy_in_which_it_went_on(tmp_path):
    (dead := Checkpoints(tmp_path / "ab")).note(10)
    (copy := Checkpoints(tmp_path / "ab")).note(108)
    for each in (dead, copy):
        each.close(keep=True)
    (resumed := Checkpoints(tmp_path / "ab")).close(keep=True)
    assert resumed.step == 108


def test_read_only_folders_are_removed_and_those_behind_links_are_left_alone(tmp_path, ordinary):
    (tmp_path / "template").mkdir(0o500)
    subprocess.run([*ordinary, sys.executable, "-c", READ_ONLY], cwd=tmp_path, check=True)
    assert {each.name: each.stat().st_mode & 0o777 for each in tmp_path.iterdir()} == {"template": 0o500}


@pytest.mark.parametrize("by_hand", [True, False])
def test_so_are_those_in_the_temporary_folder_of_a_trial(tmp_path, ordinary, by_hand):
    search, problem = write_search(tmp_path / "project"), tmp_path / "project/hill.py"
    problem.write_text(problem.read_text().replace("time.sleep(self.sleep_s)", f"exec({TEMPORARY!r})"))
    (temporary := tmp_path / "tmp").mkdir()
    command = [sys.executable, "-c", TEMPORARY] if by_hand else argv("init", search, "--out", tmp_path / "run.toml")
    subprocess.run([*ordinary, *command], env=os.environ | {"TMPDIR": str(temporary)}, check=True)
    assert not list(temporary.iterdir())
