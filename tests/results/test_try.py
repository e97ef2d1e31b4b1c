import json

import pytest

from tests.results.fixtures.trying import EXAMPLE
from tests.ring.harness import PROBLEM, ask, evoring, write_search


def altered(tmp_path, old, new, problem=""):
    search = write_search(tmp_path, problem=f"options = {{sleep_s = 0}}\n{problem}")
    assert old in PROBLEM
    (tmp_path / "hill.py").write_text("import os, random\n" + PROBLEM.replace(old, new))
    return search


def test_the_example_is_sound():
    attempts = ask("try", EXAMPLE)["attempts"]
    assert [attempt["origin"] for attempt in attempts] == ["random"] * 4 + ["breed"] * 4
    assert all(attempt["fitness"] > 0 and attempt["size_bytes"] > 0 for attempt in attempts)
    assert [attempt["differences"] for attempt in attempts] == [[], [], None, None] * 2


@pytest.mark.parametrize(
    ("old", "new", "finding"),
    [
        ("rng.gauss", "random.gauss", "no: breed gave another structure"),
        ("- self.peak)", "- random.random())", "no: the fitness was"),
        (".encode() * 100", ".encode() + os.urandom(8)", "no: the weights differ"),
    ],
)
def test_results_that_do_not_repeat_are_found(tmp_path, old, new, finding):
    assert finding in evoring("try", altered(tmp_path, old, new), "-n", 2).stdout


@pytest.mark.parametrize(
    ("code", "error"), [("1 / 0", "ZeroDivisionError"), ("os.abort()", "signal 6"), ("time.sleep(60)", "0.3 s")]
)
def test_failures_are_reported(tmp_path, code, error):
    search = altered(tmp_path, "time.sleep(self.sleep_s)", code, "timeout_s = 0.3")
    done = evoring("try", search, "-n", 1, "--json", code=2)
    assert error in json.loads(done.stdout)["attempts"][0]["error"]
    assert "1 of 1 failed" in done.stderr


def test_a_traceback_shows_only_the_problems_own_code(tmp_path):
    printed = evoring("try", altered(tmp_path, "time.sleep(self.sleep_s)", "1 / 0"), "-n", 1, code=2).stdout
    assert printed.count('  File "') == 1
    assert "hill.py" in printed
