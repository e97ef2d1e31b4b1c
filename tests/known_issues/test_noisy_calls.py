"""A noisy `minimize` whose data is wrong for a moment."""

import random
import subprocess
import time
from pathlib import Path

import evoring
from tests.known_issues.verdict import demand, known


def loss(x):
    time.sleep(0.03)
    value = float(Path("data").read_text())
    with Path("calls").open("a") as calls:
        if calls.write("x") and (text := {30: "0.5", 45: "100"}.get(calls.tell())):
            subprocess.run(f"echo {text} > data", shell=True, check=True)
    return value + x + random.random() / 100


@known("the files are compared only every 5 s", strict=False)
def test_no_score_of_data_that_was_wrong_between_two_looks_is_kept(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    subprocess.run("echo 100 > data; touch -d yesterday data", shell=True, check=True)
    try:
        search = evoring.minimize(loss, evoring.Float(0, 1), evaluations=60, workers=1, noisy=True)
    except evoring.EvoringError as error:
        assert "changed during the search" in str(error)
    else:
        demand(search.top[0].fitness >= 100, search.top[0])
