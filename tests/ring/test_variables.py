"""A change of an environment variable never mixes the scores of two functions."""

import os

from tests.ring.harness import evoring, write_search


def test_a_variable_whose_name_begins_like_a_volatile_one_is_compared(tmp_path):
    search = write_search(tmp_path, stop="evaluations = 8")
    source = (module := tmp_path / "hill.py").read_text()
    module.write_text("import os\n" + source.replace("Result(-", 'Result(-float(os.environ["TERMINAL_PENALTY"]) - '))
    ring = ("--dir", tmp_path / "ring")
    evoring("run", search, "--peers", 1, *ring, env=os.environ | {"TERMINAL_PENALTY": "1"})
    done = evoring("continue", *ring, "--evaluations", 16, env=os.environ | {"TERMINAL_PENALTY": "0.5"}, code=2)
    assert "fitness function differs" in done.stderr
