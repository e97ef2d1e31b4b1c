"""What no hash shows is looked for by evaluating again, and by watching the function's files."""

import os
import random
import re
import subprocess
import sys
from pathlib import Path

import pytest

import evoring
from evoring import Float
from evoring.launch.folder import RingFolder
from evoring.optimize import outcome
from evoring.optimize.resuming import sameness
from tests.optimize.fixtures import files_come_and_go as files
from tests.optimize.fixtures.files_come_and_go import data, shell  # noqa: F401

MOVED = """
import concurrent.futures, math, evoring, models
{}
models.pool.submit(int).result()
def loss(n):
    return models.pool.submit(float, models.Rare().floor() * math.tau if n == 7 else 99).result()
evoring.minimize(loss, evoring.Int(0, 10**6), points=[0, 7], evaluations=2, workers=1)
"""
MODELS = """
import concurrent.futures
pool = concurrent.futures.ThreadPoolExecutor(1)
class Rare:
    def floor(self): return 1
"""


def run(script):
    Path("tune.py").write_text(script)
    return subprocess.run([sys.executable, "tune.py"], capture_output=True, text=True, timeout=90, check=False)


@pytest.mark.parametrize(
    ("setup", "said"),
    [
        ("models.Rare.floor = lambda self: 3", "would run other code"),
        ("math.tau = 1", "scores 1 in the calling program"),
    ],
)
def test_new_processes_do_not_score_with_other_code(setup, said):
    Path("models.py").write_text(MODELS)
    assert said in run(MOVED.format(setup)).stderr.splitlines()[-1]


def test_noise_that_the_peers_have_not_seen_is_refused():
    def loss(x):
        return random.random() if x == 0.5 else 2.0

    with pytest.raises(evoring.EvoringError, match="noisy=True"):
        evoring.minimize(loss, Float(0, 1), points=[0.1, 0.2, 0.3, 0.4, 0.5], evaluations=5, workers=1)


def test_cma_es_is_not_taken_for_a_sign_of_trial_nor_from_the_users_file(monkeypatch):
    Path("cmaes.py").touch()
    done = run("import evoring\nevoring.minimize(sum, [evoring.Float(0, 1)] * 2, evaluations=200, workers=1, dir='a')")
    assert done.returncode == 0 and "fail" not in done.stderr, done.stderr
    monkeypatch.setattr(sameness, "SLOW_REFERENCE_S", 0)
    folder = RingFolder(Path("a"))
    assert sameness.training_s(folder, folder.load_run()) == 0


def test_a_file_that_it_has_asked_for_in_vain_is_a_change_once_it_exists():
    def loss(x):
        return x + 0 * (os.path.exists("one") or Path("other").is_file())

    evoring.minimize(loss, Float(0, 1), evaluations=3, workers=1, dir="a")
    shell("touch one other")
    with pytest.raises(evoring.EvoringError, match=r"/(one|other), the file .*/(one|other) changed"):
        evoring.minimize(loss, Float(0, 1), evaluations=3, workers=1, dir="a")


def write_beside_the_data():
    Path("data", f"{os.urandom(8).hex()}.txt").write_text("0")


def test_data_that_is_added_beside_outputs_gives_no_score():
    commands = {10: "echo 30 > data/c.txt"}
    with pytest.raises(evoring.EvoringError, match=re.escape("as data/c.txt came")):
        files.search(commands, write_beside_the_data)
    with pytest.raises(evoring.EvoringError, match=re.escape("data/c.txt has come")):
        files.search(commands, write_beside_the_data)
    shell("rm data/c.txt")
    found = files.search(commands, write_beside_the_data)
    assert found.evaluations == 30 and not found.failures and max(found.history()["fitness"]) < 5


def test_a_later_objective_that_goes_wild_with_no_sign_is_not_kept():
    def loss(x):
        with open("calls", "a") as calls:
            return x, 0.0 if calls.write("x") and calls.tell() > 40 else 100 - x

    with pytest.raises(evoring.EvoringError, match="for objective 2"):
        evoring.minimize(loss, Float(1, 2), evaluations=80, workers=1, objectives=["a", "b"], dir="a")
    assert all(each.objectives[1] > 90 for each in outcome.stored(RingFolder(Path("a"))).front)
