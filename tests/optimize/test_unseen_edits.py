"""Edits of a function that change only a few scores, and that no hash of its code shows."""

import mmap
import os
import re
import subprocess
import warnings
from contextlib import suppress
from pathlib import Path

import pytest

from evoring import Float, minimize
from evoring.model.errors import InvalidInput
from evoring.optimize.resuming.fingerprint import Fingerprint
from tests.optimize.fixtures.unseen_files import gains, pytestmark, shell  # noqa: F401


def test_a_new_filter_of_warnings_is_at_least_a_doubt():
    def prints(action):
        with warnings.catch_warnings(action=action):
            return Fingerprint(lambda x: x == 7 and warnings.warn("no convergence", stacklevel=1), {}).prints

    assert any(prints("error").since(prints("ignore"))), "it is taken for the same"


def test_defaults_excuse_no_second_edit_of_a_noisy_function():
    options, space = {"noisy": True, "reevaluations": 1, "workers": 1}, {"x": Float(0, 1)}
    first = minimize(lambda p: 5 if p["x"] == 0.75 else p["x"], space, evaluations=9, points=[{"x": 0.75}], **options)
    options |= {"start_from": first.dir, "defaults": {"y": 0}, "evaluations": 1}
    second = minimize(lambda p: p["x"] + p["y"], space | {"y": Float(0, 1)}, **options)
    assert second.top[-1].fitness != 5, second.top[-1]


def from_a_copy(x):
    return int(os.environ.copy()[f"gain_{x >= 0}".upper()])


def beside_a_program(x):
    shell("true")
    return from_a_copy(x)


def from_a_programs_copy(x):
    subprocess.run("true", env=(copy := dict(os.environ)), check=True, timeout=60)
    return int(copy[f"gain_{x >= 0}".upper()])


def test_a_copy_for_a_program_does_not_make_every_variable_count(monkeypatch):
    monkeypatch.setenv("GAIN_TRUE", "1")
    assert gains(from_a_programs_copy, 2) == {1}
    monkeypatch.setenv("SLURM_NODELIST", "another")
    assert gains(from_a_programs_copy, 4) == {1}


@pytest.mark.parametrize("gain", [from_a_copy, beside_a_program])
def test_a_variable_with_a_computed_name_is_compared_in_a_copy_of_the_environment(monkeypatch, gain):
    monkeypatch.setenv("GAIN_TRUE", "1")
    assert gains(gain, 4) == {1}
    monkeypatch.setenv("GAIN_TRUE", "2")
    with suppress(InvalidInput):
        assert gains(gain, 8) != {1, 2}, "the scores have mixed"


def test_the_user_can_vouch_for_the_edit_that_a_new_parameter_needs(capfd):
    options, space = {"noisy": True, "reevaluations": 0, "workers": 1}, {"x": Float(0, 1)}
    first = minimize(lambda p: p["x"], space, evaluations=9, **options)
    options |= {"start_from": first.dir, "defaults": {"y": 0}, "evaluations": 1}
    assert len(minimize(lambda p: p["x"] + p["y"], space | {"y": Float(0, 1)}, **options).top) == 1
    options |= {"version": re.search(r"same-as-\w+", "".join(capfd.readouterr()))[0], "dir": "new"}
    assert len(minimize(lambda p: p["x"] + p["y"], space | {"y": Float(0, 1)}, **options).top) == 10


@pytest.mark.parametrize("version", [None, "1"])
def test_the_user_can_vouch_for_a_peak_of_memory_that_depends_on_the_calling_program(version):
    def loss(x):
        return x, int(Path("/proc/self/statm").read_text().split()[0]) // 10**6

    options = {"objectives": ["loss", "size"], "workers": 1, "dir": "a", "version": version}
    minimize(loss, Float(0, 1), evaluations=4, **options)
    with mmap.mmap(-1, 1 << 33, mmap.MAP_PRIVATE, prot=0):
        with pytest.raises(InvalidInput, match="only a measurement") as refusal:
            minimize(loss, Float(0, 1), evaluations=5, **options)
        options["version"] = str(refusal.value).split('"')[1]
        options["points"] = [0.0]  # a record, before whose repeat the peer compares an old result
        assert minimize(loss, Float(0, 1), evaluations=5, **options).evaluations == 5
