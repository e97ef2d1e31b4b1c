"""Which edits `evoring update` takes without the user's word."""

import pytest

from evoring.evaluate.project import snapshot
from evoring.evaluate.project.edits import may_change_scores
from evoring.evaluate.protocol import Values
from tests.host.fixtures.other_data import put
from tests.host.fixtures.snapshot_selection import run_of

HILL = """
import random
import numpy as np
from helpers import Base, Init

class Hill({base}):
    def random(self, rng):
        {random}
        return dict(x=rng.random())

    def breed(self, parents, rng):
        child = parents[0].structure
        child["x"] += self.random(rng)["x"]
        child["layers"].append(1)
        {breed}
        return child

    {member}

    def evaluate(self, structure, parents):
        noise = random.random() + np.random.rand() + random.Random(0).random() + getattr(np, structure["f"])(1)
        return {evaluate}
"""
HELPERS = """
class Base:
    def breed(self, parents, rng):
        {inherited}

class Init:
    def random(self, size):
        {helper}
"""
USUAL = dict.fromkeys(["random", "breed", "member", "evaluate", "inherited", "helper"], "0") | {"base": "Base"}


def needs_a_word(home, parts):
    runs = []
    put(home / "test_hill.py", "from hill import Hill\nHill().random(None)")
    for value in "12":
        for name, text in {"hill.py": HILL, "helpers.py": HELPERS}.items():
            put(home / name, text.format(**USUAL | parts).replace("EDIT", value))
        runs.append(snapshot.with_snapshot(run_of(home)))
    return bool(may_change_scores(*runs, ["helpers.py", "hill.py"], Values()))


@pytest.mark.parametrize(
    "parts",
    [
        {"random": "EDIT", "breed": "EDIT"},
        {"inherited": "EDIT"},
        {"evaluate": "self.random(0)  # EDIT"},
        {"breed": "child['x'] += rng.gauss(0, self.step / EDIT)", "member": "def __init__(self, s): self.step = s"},
        {"breed": "self.grow(child, EDIT)", "member": "def grow(self, child, by): child['layers'].append(by)"},
        {"breed": "child['f'] = rng.choice(self.KINDS[EDIT:])", "member": "KINDS = 'sin', 'cos', 'tan'"},
    ],
)
def test_the_problems_own_breeding_and_comments_need_no_word(tmp_path, parts):
    assert not needs_a_word(tmp_path, parts)


@pytest.mark.parametrize(
    "parts",
    [
        {"helper": "EDIT"},
        {"random": "EDIT", "evaluate": "self.random(random.Random(0))"},
        {"random": "EDIT", "evaluate": "self.breed(parents, None)"},
        {"random": "EDIT", "evaluate": "getattr(self, structure['how'])(None)"},
        {"breed": "EDIT", "member": "polish = breed"},
        {"breed": "EDIT", "base": "library.Search"},
        {"breed": "self.scale = EDIT"},
        {"breed": "table = self.table; table['b'] = EDIT"},
        {"breed": "self.cool(EDIT)", "member": "def cool(self, by): self.scale /= by"},
        {"breed": "weights = self.weights; weights /= EDIT"},
        {"breed": "random.seed(EDIT)"},
        {"breed": "self.stream.random() * EDIT", "member": "stream = random.Random(0)"},
        {"breed": "(self.table + [EDIT])[0].clear()", "member": "table = [[1]]"},
        {"breed": "rng.gauss(EDIT, self.step)", "member": "@property\n    def step(self): return CASES.pop()"},
        {"breed": "self.add(EDIT)", "member": "def add(self, by, to=CASES): to.append(by)"},
        {"breed": "[CASES.clear() for CASES in CASES[EDIT:]]"},
        {"breed": "CASES.append(EDIT)"},
        {"breed": "global SCALE; SCALE = EDIT"},
    ],
)
def test_an_edit_that_an_evaluation_may_feel_needs_a_word(tmp_path, parts):
    assert needs_a_word(tmp_path, parts)
