"""The backup of a search by `minimize` goes on under the same call, and is checked as its own folder would be."""

import subprocess
import sys
from pathlib import Path

import pytest

import evoring
from evoring import Choice, Float
from evoring.model.errors import InvalidInput

SPACE = {"x": Float(0, 1), "shape": Choice([(1, 2), (3, 4)])}


def loss(point):
    return point["x"] + float(Path("price").read_text())


def command(*words):
    return subprocess.run([sys.executable, "-m", "evoring", *words], check=True, capture_output=True, text=True).stdout


def call(dir, evaluations):
    return evoring.minimize(loss, SPACE, evaluations=evaluations, workers=1, dir=dir)


def test_a_restored_search_goes_on_but_not_with_other_data():
    Path("price").write_text("1")
    first = call("a", 6)
    command("backup", "--dir", "a", "--out", "safe")
    assert "Your call of minimize" in command("restore", "safe", "--dir", "b")
    assert evoring.load("b").best.structure == first.best.structure
    Path("safe/function.json").unlink()  # as in a backup that was taken with a client file
    command("restore", "safe", "--dir", "c")

    Path("price").write_text("5")
    with pytest.raises(InvalidInput, match="price changed"):
        call("b", 8)
    with pytest.raises(InvalidInput, match="it now gives"):
        call("c", 8)

    Path("price").write_text("1")
    later = call("b", 8)
    assert later.evaluations == 8 and {each.id for each in first.top} <= {each.id for each in later.top}
