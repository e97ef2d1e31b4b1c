"""The backup of a search by `minimize` goes on under the same call, and is checked as its own folder would be."""

import subprocess
import sys
from pathlib import Path

import pytest

import evoring
from evoring import Choice, Float
from evoring.client import Client
from evoring.launch.folder import RingFolder
from evoring.model.errors import InvalidInput
from tests.ring.harness import until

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
    command("restore", "safe", "--dir", "c")
    Path("c/function.json").unlink()  # as from a backup that was taken while the first machine was away

    Path("price").write_text("5")
    with pytest.raises(InvalidInput, match="price changed"):
        call("b", 8)
    with pytest.raises(InvalidInput, match="it now gives"):
        call("c", 8)

    Path("price").write_text("1")
    later = call("b", 8)
    assert later.evaluations == 8 and {each.id for each in first.top} <= {each.id for each in later.top}


def test_a_restored_search_knows_its_points_and_takes_new_ones():
    Path("price").write_text("1")
    points = [{"x": 0.25, "shape": (1, 2)}, {"x": 1e-9, "shape": (3, 4)}]
    first = evoring.minimize(loss, SPACE, evaluations=4, workers=1, dir="a", points=points[:1])
    command("backup", "--dir", "a", "--out", "safe")
    command("restore", "safe", "--dir", "b")
    assert evoring.minimize(loss, SPACE, evaluations=4, workers=1, dir="b", points=points[:1]).top == first.top
    later = evoring.minimize(loss, SPACE, evaluations=8, workers=1, dir="b", points=points)
    assert [list(later.history()["params.x"]).count(each["x"]) for each in points] == [1, 1] and later.evaluations == 8


SCRIPT = """
import evoring, pathlib, time

def loss(point):
    time.sleep(0.05)
    return point["x"] + (float(pathlib.Path("price").read_text()) if point["x"] == 0.75 else 0)

evoring.minimize(loss, {"x": evoring.Float(0, 1)}, evaluations=10**6, workers=1, dir="a", points=[{"x": 0.75}])
"""


def test_a_backup_by_a_client_file_knows_what_the_function_has_read():
    Path("price").write_text("1")
    Path("tune.py").write_text(SCRIPT)
    with subprocess.Popen([sys.executable, "tune.py"]) as caller:
        try:
            at = until(lambda: RingFolder(Path("a")).whereabouts(0), "the peer").http
            with Client("a/run.toml", at) as client:
                until(lambda: 1.75 in [each.fitness for each in client.top(1000).candidates], "the point")
                command("client-file", "a/run.toml", "--out", "client.toml")
                command("backup", "client.toml", "--at", at, "--out", "safe")
                client.stop()
            caller.wait(60)
        finally:
            caller.kill()
    command("restore", "safe", "--dir", "b")
    assert "price" in Path("b/function.json").read_text()
