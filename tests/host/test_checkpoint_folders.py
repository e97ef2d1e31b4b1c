"""Folders of checkpoints that a dead node had locked, or that an evaluation made read-only."""

import os
import shutil
import subprocess
import sys

import pytest

from evoring.evaluate.checkpoints import Checkpoints

READ_ONLY = """
import pathlib
from evoring.evaluate.checkpoints import Checkpoints
saved = Checkpoints(pathlib.Path("ab"))
for end in (saved.clear, lambda: saved.close(keep=False)):
    (saved.files / "case").mkdir()
    (saved.files / "case/mesh").touch()
    (saved.files / "case/link").symlink_to(pathlib.Path("template").absolute())
    (saved.files / "case").chmod(0o555)
    end()
"""


def test_a_training_resumes_from_the_copy_in_which_it_went_on(tmp_path):
    (dead := Checkpoints(tmp_path / "ab")).note(10)
    (copy := Checkpoints(tmp_path / "ab")).note(108)
    for each in (dead, copy):
        each.close(keep=True)
    (resumed := Checkpoints(tmp_path / "ab")).close(keep=True)
    assert resumed.step == 108


def test_read_only_folders_are_removed_and_those_behind_links_are_left_alone(tmp_path):
    ordinary = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"] * (os.geteuid() == 0)
    if ordinary and not (shutil.which("setpriv") and subprocess.run([*ordinary, "true"]).returncode == 0):
        pytest.skip("root cannot give up its rights here")
    (tmp_path / "template").mkdir(0o500)
    subprocess.run([*ordinary, sys.executable, "-c", READ_ONLY], cwd=tmp_path, check=True)
    assert {each.name: each.stat().st_mode & 0o777 for each in tmp_path.iterdir()} == {"template": 0o500}
