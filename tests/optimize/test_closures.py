"""A number that the script gives to a library's factory is part of the function."""

import importlib
import sys

import pytest

import evoring

FACTORY = "def make_distance(goal):\n    return lambda x: abs(x - goal)\n"


@pytest.mark.parametrize("place", ["project", "site-packages"])
def test_a_number_in_a_closure_begins_a_new_search(tmp_path, monkeypatch, place):
    (tmp_path / place).mkdir()
    (tmp_path / place / "distances.py").write_text(FACTORY)
    monkeypatch.syspath_prepend(tmp_path / place)

    def best(goal):
        distance = importlib.import_module("distances").make_distance(goal)
        return evoring.minimize(lambda x: distance(x), evoring.Choice([1, 4]), evaluations=2, workers=1).best.structure

    try:
        assert [best(1), best(4)] == [1, 4]
    finally:
        del sys.modules["distances"]
