"""The fingerprint follows names that are looked up as the function runs, and settings that also hold something live."""

import importlib
import sys
from unittest.mock import patch

import pytest

import evoring
from evoring.optimize.resuming.fingerprint import Fingerprint

MODELS = """\
import dataclasses, functools, random, threading, time, types
STARTED = time.time_ns()
deep = {0}
def model_deep(): return {0}
PREFIX = 'run_'
def run_deep_t(): return {0}
def by_parts(kind): return globals()[PREFIX + kind + '_' + 't']()
def by_kind(kind): return globals()["model_" + kind]()
def report(): return time.time_ns() - STARTED
settings = types.SimpleNamespace(base={0}, rng=random.Random(), more=dict(base={0}, lock=threading.Lock()))
settings.started = STARTED
curried = functools.partial(max, {0}, key=random.Random())
@dataclasses.dataclass(slots=True)
class Slots:
    base: int
    rng: random.Random
slots = Slots({0}, random.Random())
@functools.singledispatch
def dispatched(value): return 0
dispatched.register(str, lambda value: {0})
"""
USES = [
    "getattr(models, kind)",
    "getattr(models, f'model_{kind}')()",
    "vars(models)[kind]",
    "models.by_kind(kind)",
    "models.settings.base",
    "models.by_parts(kind)",
    "getattr(models, kind) + len('Since it STARTED')",
    "models.curried()",
    "models.slots.base",
    "models.dispatched(kind)",
    "getattr(models, kind) + len(open('data', 'r').read())",  # which does not name `report`
    "models.settings.more['base']",
]


@pytest.fixture
def load(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)

    def load(use, value):
        (tmp_path / "models.py").write_text(MODELS.format(value))
        sys.modules.pop("models", None)
        importlib.invalidate_caches()
        return eval(f"lambda kind: {use}", {"models": importlib.import_module("models"), "__name__": "__main__"})

    yield load
    del sys.modules["models"]


@pytest.mark.parametrize("use", USES)
def test_an_edit_is_never_taken_for_the_same_nor_another_start_for_a_change(load, use):
    first, again = (Fingerprint(load(use, 1), {}, ["deep", "t"]).prints for _ in range(2))
    assert not again.since(first).changed
    with patch("time.time_ns", lambda: 0):
        first, again, edited = (Fingerprint(load(use, each), {}, ["deep", "t"], True).prints for each in (1, 1, 2))
    assert not any(again.since(first)) and any(edited.since(first))


def test_minimize_names_the_function_that_has_changed(load):
    def search(value):
        function = load(USES[1], 1)
        exec(f"def model_deep(): return {value}", vars(sys.modules["models"]))
        return evoring.minimize(function, evoring.Choice(["deep"]), evaluations=1, workers=1, dir="search")

    assert search(1).best.fitness == 1
    with pytest.raises(evoring.EvoringError, match=r"models\.model_deep.* it now gives 2"):
        search(2)
