"""What a noisy function learns from its command line, from a variable in a path, or from a new folder."""

import argparse
import glob
import os
import string
import subprocess
import sys
from pathlib import Path

import pytest

from evoring import Float
from evoring.model.errors import InvalidInput
from evoring.optimize.shipping import packing
from evoring.optimize.task import Task
from tests.optimize.fixtures.unseen_files import gains, pytestmark, shell  # noqa: F401

COPY = "from evoring.optimize.shipping.packing import unpack; print(unpack().function(0))"


@pytest.fixture(params=["argparse", "sys.argv"])
def option(request):
    def parsed(x):
        (parser := argparse.ArgumentParser()).add_argument("--gain", type=int, default=0)
        return parser.parse_known_args()[0].gain

    return parsed if request.param == "argparse" else lambda x: int(sys.argv[-1])


def test_another_command_line_is_a_doubt(monkeypatch, option):
    monkeypatch.setattr(sys, "argv", ["tune.py", "--gain", "1"])
    assert gains(option, 2) == {1}
    sys.argv[2] = "2"
    with pytest.raises(InvalidInput, match="the command line is not as it was"):
        gains(option, 4)
    sys.argv[:] = ["./tune.py", "--gain", "1"]
    assert gains(option, 4) == {1}


def test_the_command_line_is_sent_only_with_a_function_that_may_read_it(monkeypatch, tmp_path, option):
    def sent(function):
        return packing.shipment(Task(function, Float(0, 1), {}, True, tmp_path), []).files[packing.FUNCTION]

    def in_a_copy(function):
        variables = os.environ | {packing.VARIABLE: sent(function)}
        return subprocess.check_output([sys.executable, "-c", f"import argparse; {COPY}"], env=variables, timeout=60)

    monkeypatch.setattr(sys, "argv", ["tune.py", os.fsdecode(b"\xff"), "--gain", "7"])
    monkeypatch.setattr(packing, "_is_in_the_project", lambda path: True)  # no snapshot gives the copy a path
    assert in_a_copy(option) == b"7\n"
    assert in_a_copy(lambda x: vars(sys)["argv"][1:]) == b"[]\n"


@pytest.mark.parametrize("by_a_template", [False, True])
def test_a_variable_that_is_expanded_in_a_path_is_compared(monkeypatch, by_a_template):
    def gain(x):
        path = string.Template("$SET").substitute(os.environ) if by_a_template else os.path.expandvars("$SET")
        return int(Path(path).read_text())

    shell("echo 1 > one; echo 2 > two; sleep 0.02")
    monkeypatch.setenv("SET", "one")
    assert gains(gain, 2) == {1}
    monkeypatch.setenv("SET", "two")
    with pytest.raises(InvalidInput, match="the variable SET changed"):
        gains(gain, 4)


def test_data_in_a_new_subfolder_is_a_doubt_even_for_a_finished_search():
    def gain(x):
        return sum(int(Path(each).read_text()) for each in glob.glob("data/*/*.txt"))

    shell("mkdir -p data/day1; echo 1 > data/day1/m.txt; sleep 0.02")
    assert gains(gain, 4) == {1}
    shell("mkdir data/day2 data/plots; echo 1 > data/day2/m.txt; touch data/plots/m.png")
    with pytest.raises(InvalidInput, match=r"data/day2/m\.txt has come among its data"):
        gains(gain, 4)
    shell("rm -r data/day2")
    assert gains(gain, 6) == {1}
