"""By the fitness function's own log, the history has every call that a peer made, and `top` every structure."""

import json
from collections import Counter

from tests.ring.fixtures.history import gathered
from tests.ring.harness import ask, evoring, write_search

LOGGING = """
import os

class Logging(Hill):
    def evaluate(self, structure, parents):
        if "EVORING_TRIALS" in os.environ:
            with open("calls.log", "a") as log:
                print(structure["x"], "EVORING_CHECK" in os.environ, file=log)
        return super().evaluate(structure, parents)
"""


def test_the_history_has_the_checks_and_top_has_the_reference(tmp_path):
    search, where = write_search(tmp_path, "evaluations = 15", outputs=["calls.log"]), ("--dir", tmp_path / "ring")
    (tmp_path / "hill.py").write_text((tmp_path / "hill.py").read_text() + LOGGING)
    search.write_text(search.read_text().replace(":Hill", ":Logging"))
    evoring("run", search, "--peers", 1, *where)
    lines = (tmp_path / "calls.log").read_text().splitlines()
    calls = [(float(x), is_check == "True") for x, is_check in map(str.split, lines)]
    rows, told = gathered(tmp_path / "history.csv", *where)
    written = [(json.loads(row["structure"])["x"], row["purpose"] == "check") for row in rows]
    assert calls[0][1] and Counter(written) == Counter(calls) and not told["missing"]
    assert sum(not is_check for _, is_check in calls) == 15
    assert {each["id"] for each in ask("top", "-k", 100, *where)["candidates"]} == {row["id"] for row in rows}
