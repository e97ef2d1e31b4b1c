"""Modules that a noisy function's child Pythons import."""

import subprocess
import sys
from pathlib import Path

import pytest

from evoring.model.errors import InvalidInput
from tests.optimize.fixtures.code_of_programs import EDIT, by_its_own_path
from tests.optimize.fixtures.draws import calls
from tests.optimize.fixtures.unseen_files import gains, pytestmark, shell  # noqa: F401


def edit_in_the_sixth():
    if calls() == 6:
        shell(EDIT)


@pytest.fixture(params=["compiled", "not yet compiled", "never compiled"])
def model(request, monkeypatch):
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1" * (request.param == "never compiled"))
    shell("echo 'gain = 1' > model.py; sleep 0.02")
    if request.param == "compiled":
        by_its_own_path(0)


def test_an_edit_between_calls_is_a_doubt(model):
    assert gains(by_its_own_path, 4) == {1}
    shell(EDIT)
    with pytest.raises(InvalidInput, match=r"model\.py is not as it was"):
        gains(by_its_own_path, 8)


def test_an_edit_during_the_call_ends_it(model):
    with pytest.raises(InvalidInput, match=r"model\.py changed during the search"):
        gains(lambda x: edit_in_the_sixth() or by_its_own_path(x), 9)


@pytest.mark.parametrize("look", ["PYTHONPATH=. mkdir once && cat mode?.py", "cat mode?.py __pycache__/*"])
def test_a_script_that_was_only_looked_at_may_be_edited(look):
    def gain(x):
        return int(shell(f"({look}) > /dev/null 2>&1; echo 1"))

    shell(f"echo 'gain = 1' > model.py; {sys.executable} -m py_compile model.py; sleep 0.02")
    assert gains(gain, 4) == {1}
    shell(EDIT)
    assert gains(gain, 8) == {1}


SCRIPT = """
import ctypes, multiprocessing, sys, evoring, model

def loss(x):
    with open("calls", "a") as calls:
        if calls.write("x") and calls.tell() == int(sys.argv[1]):
            ctypes.CDLL(None).system(b"sed -i 's/1/22/' model.py")  # unseen, as the user's editor is
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        return pool.apply(model.gain)

if __name__ == "__main__":
    evoring.minimize(loss, evoring.Float(0, 1), evaluations=5, workers=1, noisy=True, reevaluations=0, dir="a")
"""


@pytest.mark.parametrize("edited_in", [0, 4])
def test_the_callers_own_modules_must_stay_while_a_pool_imports_them_anew(edited_in):
    def call(script):
        Path("tune.py").write_text(script)
        return subprocess.run([sys.executable, "tune.py", str(edited_in)], capture_output=True, text=True, timeout=120)

    Path("model.py").write_text("def gain(): return 1")
    assert ("model.py changed during the search" in call(SCRIPT).stderr) == bool(edited_in)
    assert edited_in or call(SCRIPT.replace("evaluations=5", "evaluations=6")).returncode == 0


def test_an_edit_of_a_module_that_an_isolated_python_imports_is_a_doubt():
    def gain(x):
        return int(shell(f"{sys.executable} -u -E -c 'import model; print(model.gain)'"))

    shell("echo 'gain = 1' > model.py; sleep 0.02")
    assert gains(gain, 4) == {1}
    shell(EDIT)
    with pytest.raises(InvalidInput, match=r"model\.py is not as it was"):
        gains(gain, 8)
