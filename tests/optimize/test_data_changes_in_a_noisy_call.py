"""A noisy search never returns scores from two versions of its data."""

import random
import subprocess
from pathlib import Path

import pytest

import evoring


def loss(x):
    value = float(Path("data").read_text())
    with Path("calls").open("a") as calls:
        if calls.write("x") and calls.tell() == 30:
            subprocess.run("echo 0.5 > data", shell=True, check=True)
    return value + x + random.random() / 100


@pytest.mark.parametrize("evaluations", [40, 10**7])
def test_the_call_names_the_file(evaluations):
    subprocess.run("echo 100 > data; touch -d yesterday data", shell=True, check=True)
    with pytest.raises(evoring.EvoringError, match="data changed during the search"):
        evoring.minimize(loss, evoring.Float(0, 1), evaluations=evaluations, workers=1, noisy=True, inputs=[])


def test_a_file_that_the_function_reads_and_deletes_is_no_change():
    def tidy(x):
        if Path("stale").exists():
            Path("stale").read_text()
            Path("stale").unlink()
        return x + random.random() / 100

    subprocess.run("touch -d yesterday stale", shell=True, check=True)
    assert evoring.minimize(tidy, evoring.Float(0, 1), evaluations=20, workers=1, noisy=True).evaluations == 20
