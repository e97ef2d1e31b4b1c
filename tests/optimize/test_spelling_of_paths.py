"""Data is watched, and code comes from the snapshot, however their paths are spelt."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from evoring.evaluate.project.plan import Plan
from evoring.evaluate.startup import sitecustomize
from evoring.evaluate.watch.names import Names
from evoring.model.errors import InvalidInput
from evoring.model.search import ProblemSettings
from tests.optimize.fixtures.unseen_files import gains, pytestmark  # noqa: F401


def python(code, **options):
    return subprocess.check_output([sys.executable, "-c", code], timeout=60, **options)


@pytest.mark.parametrize(
    "name", ["a\u3000b/gain", "a\xa0b/c\td", os.fsdecode(b"caf\xe9/gain"), "ml-packages/gain"], ids=ascii
)
def test_an_edit_of_its_data_is_a_change(name):
    def gain(x):
        return int(python(f"print(open({name[::-1]!r}[::-1]).read())") if "packages" in name else data.read_text())

    (data := Path(name)).parent.mkdir()
    data.write_text("1")
    assert gains(gain, 2) == gains(gain, 3) == {1}
    data.write_text("2")
    with pytest.raises(InvalidInput, match=r"the file .* changed"):
        gains(gain, 4)


@pytest.mark.parametrize(
    ("path", "is_chosen", "is_data"),
    [
        ("/run/media/ann/disk/a.csv", False, True),
        ("/usr/local/share/a.csv", True, True),
        ("/usr/share/zoneinfo/UTC", False, False),
        ("/usr/bin/sort", True, False),
    ],
)
def test_data_may_lie_in_the_systems_folders(path, is_chosen, is_data):
    assert Names(ProblemSettings(factory="a:B"), Plan()).is_machines(path, lambda _: is_chosen) != is_data


def test_code_below_a_folder_that_is_named_like_pips_comes_from_the_snapshot(tmp_path):
    places = [tmp_path / "ml-packages", tmp_path / "copy", tmp_path / "ledger"]
    for place in places:
        place.mkdir()
        (place / "model.py").write_text(f"print('{place.name}')")
    environment = dict(zip(sitecustomize.PLACES, places, strict=True), PYTHONPATH=Path(sitecustomize.__file__).parent)
    assert python("import model", cwd=places[0], env=environment) == b"copy\n"
