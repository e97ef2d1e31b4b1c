"""What cannot be compared never counts as unchanged."""

import importlib
import re
import sqlite3
import subprocess
import sys
from pathlib import Path

import pytest

import evoring
from evoring import Float
from evoring.optimize.resuming.fingerprint import Fingerprint
from evoring.optimize.resuming.labels import Labels

RARE = 0.75
# The module `parts` with a 1 or a 2 in it, and what the function does with that.
EDITS = {
    "method": (
        "import abc\nclass A(abc.ABC):\n def f(s): 0\nclass B(A):\n if {0} == 2:\n  def f(s): 1",
        "parts.B().f()",
    ),
    "setting": ("if {0} == 2: GAMMA = 1", "getattr(parts, 'GAMMA', 0)"),
    "unhinted name": ("peed = {0}", "getattr(parts, kind[::-1])"),
    "local import": ("peed = {0}\ndef f(k):\n import parts as own\n return vars(own)[k[::-1]]", "parts.f(kind)"),
    "held module": ("import parts\npeed, held = {0}, [parts]", "getattr(parts.held[0], kind[::-1])"),
    "dotted string": ("def f(): return {0}", "library('parts.f')"),
    "struct": ("import msgspec\nclass C(msgspec.Struct):\n n: int = {0}", "parts.C()"),
    "factory": ("import msgspec as m\nclass C(m.Struct):\n n: int = m.field(default_factory=lambda: {0})", "parts.C()"),
    "wrapper": (
        "import functools\nclass W:\n def __init__(s): functools.update_wrapper(s, abs)\nw = W()\nw.n = {0}",
        "parts.w",
    ),
    "library's closure": ("import string, reprlib\nf = reprlib.recursive_repr('{0}')(string.capwords)", "parts.f"),
    "warm cache": ("import functools\n@functools.cache\ndef load(): return [0]\nload()[0] = {0}", "parts.load()"),
    "bounded cache": (
        "import functools\n@functools.lru_cache\ndef load(): return [0]\nload()[0] = {0}",
        "parts.load()",
    ),
    "query": ("LIMIT = {0}\ndef f(frame): return frame.query('x < @LIMIT')", "parts.f(kind)"),
    "arguments": (
        "exec('def f(%s, %s): return %s' % (*'aba ab'[{0} - 1 : {0} + 1], 'ab'[{0} - 1]))",
        "parts.f(a=1, b=2)",
    ),
    "hidden state": ("class C:\n def __getstate__(s): return 0\nc = C()\nc.n = {0}", "parts.c"),
    "seed": ("import random\nrng = random.Random({0})", "parts.rng"),
    "link": ("a = [[[]]]\na[0][0].append([a, a[0]][{0} - 1])", "parts.a"),
    "library's value": ("import cmaes\ncmaes.CMA = {0}", "parts.cmaes.CMA"),
    "library's function": ("import cmaes\ncmaes.CMA = lambda: {0}", "parts.cmaes.CMA()"),
    "package": ("import cmaes\ncmaes.__version__ = '{0}'", "parts.cmaes.CMA"),
}


@pytest.fixture
def prints_of(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    monkeypatch.setattr("cmaes.__version__", "")
    monkeypatch.setattr("cmaes.CMA", None)

    def prints_of(source, use):
        Path("parts.py").write_text(source)
        importlib.invalidate_caches()
        function = eval(f"lambda kind: {use}", {"parts": importlib.import_module("parts"), "__name__": "__main__"})
        try:
            return Fingerprint(function, {}, ["deep"]).prints
        finally:
            del sys.modules["parts"]

    return prints_of


@pytest.mark.parametrize("edit", EDITS)
def test_an_edit_is_seen_and_another_start_is_the_same(prints_of, edit):
    source, use = EDITS[edit]
    first, again, edited = (prints_of(source.format(number), use) for number in (1, 1, 2))
    assert not any(again.since(first))
    assert any(edited.since(first)) and any(first.since(edited))


def test_a_module_that_is_used_only_by_its_names_may_hold_the_time(prints_of):
    source = "import time\nSTARTED, rate = time.time_ns(), 1"
    first, again = (prints_of(source, "getattr(kind, 'real') * parts.rate") for _ in range(2))
    assert not any(again.since(first))


def test_objects_may_be_linked_to_any_depth():
    def hashes(end):
        for _ in range(20_000):
            end = [end]
        return Labels(lambda: end).own["function's end"], Fingerprint(lambda: end, {}).prints.sure["function's end"]

    assert hashes(1) == hashes(1) and not set(hashes(1)) & set(hashes(2))


def test_a_c_library_is_the_same_at_each_start():
    program = (
        "import ctypes; from evoring.optimize.resuming import fingerprint, labels\n"
        "c = ctypes.CDLL('libm.so.6'); c.cos\n"
        "f = lambda: c.cos; print(labels.Labels(f).own, fingerprint.Fingerprint(f, {}).prints)"
    )
    first, second = (subprocess.check_output([sys.executable, "-c", program], text=True) for _ in range(2))
    assert first == second and "unread=[]" in first


def search(rare, **options):
    """Four samples would hardly find the one score that the database decides."""
    data = sqlite3.connect(":memory:")
    data.execute(f"create table t as select {rare} as v")

    def loss(x):
        return data.execute("select v from t").fetchone()[0] if x == RARE else x

    options = {"evaluations": 60, "workers": 1, "points": [RARE], "progress": False} | options
    return evoring.minimize(loss, Float(0, 1), **options)


def test_a_quick_function_settles_a_doubt_by_scoring_everything_again(capfd):
    first = search(5)
    assert "function's data cannot be compared" in capfd.readouterr().err
    assert search(5).dir == first.dir
    assert search(-5).best.fitness == -5
    assert 5 not in [each.fitness for each in search(7, start_from=first.dir, points=[], evaluations=2, dir="next").top]


@pytest.mark.filterwarnings("ignore:no leader of this noisy search")
def test_any_other_is_refused_until_the_user_vouches_for_it():
    options = {"noisy": True, "reevaluations": 0}
    first = search(5, evaluations=3, **options)
    with pytest.raises(evoring.EvoringError, match=r"cannot tell.*function's data cannot be compared") as refusal:
        search(5, evaluations=5, **options)
    assert list(Path("runs").iterdir()) == [first.dir]
    assert len(search(5, start_from=first.dir, dir="next", points=[], evaluations=1, **options).top) == 1
    later = search(5, evaluations=5, version=re.search('version="(.*?)"', str(refusal.value))[1], **options)
    assert (later.dir, later.evaluations) == (first.dir, 5)
