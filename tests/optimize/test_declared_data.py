"""What `minimize` cannot see a noisy function use, it still holds fixed once that is declared.

Each change is a thousandth of the noise, so no repeat could show it. See journal/what-cannot-be-seen.md.
"""

import csv
import os
import subprocess
from pathlib import Path

import pytest

from evoring import Float, minimize
from evoring.evaluate.watch import openings
from evoring.model.errors import InvalidInput
from evoring.optimize.resuming.fingerprint import Fingerprint
from tests.optimize.fixtures.code_of_programs import EDIT, by_its_own_path
from tests.optimize.fixtures.native_files import natively
from tests.optimize.fixtures.unseen_files import gains, pytestmark, shell  # noqa: F401


def found_elsewhere(x):
    return int(shell("name=data; cat ../$name/gain"))


def imported_now_and_then(x):
    with open("calls", "a") as calls:
        calls.write(".")
        is_due = calls.tell() % 2
    return by_its_own_path(x) if is_due else int(shell("echo 1"))


def natively_in_a_child(x):
    child = os.fork() or os._exit(natively("gain"))
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


def beside_outputs(x):
    shell("cd sets; echo 0 > out/$(date +%s%N).txt")
    return sum(int(path.read_text()) for path in Path("sets").glob("**/*.txt"))


CASES = {  # the function, the data to declare, and an edit of it
    "found elsewhere": (found_elsewhere, "../data", "echo 2 > ../data/gain"),
    "imported now and then": (imported_now_and_then, "model.py", EDIT),
    "natively in a child": (natively_in_a_child, "gain", "echo 2 > gain"),
    "without fanotify": (lambda x: natively("gain"), "gain", "echo 2 > gain"),
    "beside outputs": (beside_outputs, "sets", "echo 1 > sets/b.txt"),
}


@pytest.fixture(autouse=True)
def project(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    shell("mkdir -p project/sets/out data; cd project; echo 1 | tee gain sets/a.txt ../data/gain")
    shell("echo 'gain = 1' > project/model.py; sleep 0.02")
    monkeypatch.chdir("project")
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    monkeypatch.setattr(openings._libc, "fanotify_init", lambda *_: -1)


@pytest.mark.parametrize("case", ["found elsewhere", "imported now and then", "beside outputs"])
def test_a_function_whose_program_has_such_data_gives_no_score_until_it_declares_it(case):
    with pytest.raises(InvalidInput, match="noisy and starts a program"):
        minimize(CASES[case][0], Float(0, 1), evaluations=4, workers=1, noisy=True)


@pytest.mark.parametrize("case", CASES)
def test_an_edit_of_declared_data_is_a_change_however_it_is_read(case):
    gain, data, edit = CASES[case]
    declared = {"inputs": [data], "outputs": ["sets/out"]}
    assert gains(gain, 4, **declared) == {1}
    shell(edit)
    with pytest.raises(InvalidInput, match=f"the input {data}"):
        gains(gain, 8, **declared)


def test_data_that_is_added_to_a_declared_folder_during_the_call_gives_no_score():
    def gain(x):
        if len(os.listdir("sets/out")) == 4:
            shell("echo 1 > sets/b.txt")
        return beside_outputs(x)

    with pytest.raises(InvalidInput, match=r"sets/b\.txt"):
        gains(gain, 12, inputs=["sets"], outputs=["sets/out"])


def test_a_declared_variable_is_compared_although_only_a_copy_of_the_environment_gives_it(monkeypatch):
    def gain(x):
        subprocess.run("true", env=(copy := os.environ.copy()), check=True, timeout=60)
        return int(copy["_".join(["gain", str(x >= 0)]).upper()])

    monkeypatch.setenv("GAIN_TRUE", "1")
    assert gains(gain, 4, environment=["GAIN_TRUE"]) == gains(gain, 6, environment=["GAIN_TRUE"]) == {1}
    monkeypatch.setenv("GAIN_TRUE", "2")
    with pytest.raises(InvalidInput, match="GAIN_TRUE"):
        gains(gain, 8, environment=["GAIN_TRUE"])


def test_a_librarys_setting_is_compared_if_the_function_makes_it():
    def prints(limit):
        def length(x):
            csv.field_size_limit(limit)
            return len(next(csv.reader(["a" * x])))

        return Fingerprint(length, {}).prints

    assert any(prints(9).since(prints(99))) and not any(prints(9).since(prints(9)))
