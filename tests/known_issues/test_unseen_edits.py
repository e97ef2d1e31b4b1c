"""Edits of a function that change only a few scores, and that `minimize` does not see."""

import csv
import os
import subprocess
from contextlib import suppress

from evoring.model.errors import InvalidInput
from evoring.optimize.resuming.fingerprint import Fingerprint
from tests.known_issues.verdict import demand, known
from tests.optimize.fixtures.unseen_files import gains, pytestmark  # noqa: F401


@known("only a few settings of libraries are in a hash")
def test_a_new_setting_of_any_library_is_at_least_a_doubt():
    def prints(limit):
        usual = csv.field_size_limit(limit)
        try:
            return Fingerprint(lambda x: len(next(csv.reader(["a" * x]))), {}).prints
        finally:
            csv.field_size_limit(usual)

    demand(any(prints(9).since(prints(99))), "it is taken for the same")


@known("a copy of the environment that a program gets is taken to be only for it")
def test_a_variable_in_a_copy_of_the_environment_is_compared_although_a_program_gets_that_copy(monkeypatch):
    def gain(x):
        subprocess.run("true", env=(copy := os.environ.copy()), check=True, timeout=60)
        return int(copy["_".join(["gain", str(x >= 0)]).upper()])

    monkeypatch.setenv("GAIN_TRUE", "1")
    assert gains(gain, 4) == {1}
    monkeypatch.setenv("GAIN_TRUE", "2")
    with suppress(InvalidInput):
        demand(gains(gain, 8) != {1, 2}, "the scores have mixed")
