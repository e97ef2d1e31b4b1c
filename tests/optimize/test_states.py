"""An unchanged function has the same hashes at each start, and an edited one has not."""

import importlib
import json
import subprocess
import sys
import types
from collections import defaultdict
from pathlib import Path

import numpy as np
import pytest

import evoring
from evoring.optimize.resuming import labels, states
from evoring.optimize.resuming.fingerprint import Fingerprint

SCRIPT = """
import collections, functools, json, random, sys, types, typing, numpy
from random import gauss
from scipy.spatial import KDTree
from scipy.stats import norm
from sklearn.feature_extraction.text import TfidfVectorizer
from evoring.optimize.resuming.fingerprint import Fingerprint
from evoring.optimize.resuming.labels import Labels
class Table(dict):
    def score(self): return {0}
class Pair(typing.NamedTuple):
    def score(self): return {0}
padded = numpy.frombuffer(bytearray(random.randbytes(16)), numpy.dtype("u1,f8", align=True))
padded["f0"], padded["f1"] = 0, {0}
class Scaled:
    value = property(lambda self: 0, lambda self, value: {0})
bound = functools.update_wrapper(functools.partial(abs, {0}), abs)
table, pair, lazy = Table(), Pair(), collections.defaultdict(lambda: {0})
proxy, view = types.MappingProxyType(dict(a={0})), dict(a={0}).values()
normal, draw, tree = norm({0}), (gauss, {0}), KDTree(numpy.arange(200.0).reshape(-1, 2) + {0})
words = TfidfVectorizer(stop_words=["the"]).fit(["aa bb", "cc{0}"])
seeded, unseeded = random.Random({0}), numpy.random.default_rng()
def loss(): return table, pair, lazy, proxy, view, normal, draw, tree, words, padded, seeded, Scaled, bound
found = Fingerprint(loss, dict()).prints
assert not found.unread, found.unread
print(json.dumps(Labels(loss).own | dict(prints=repr(found)) | dict(noisy=Labels(lambda: unseeded, noisy=True).own)))
"""
MODELS = """
import functools, time
STARTED = time.time_ns()
deep_params = DEEP = {0}
@functools.cache
def build_deep(): return {0}
def scaled(): return scaled.factor
scaled.factor = other = {0}
NAMES = dict(deep="other")
def by_table(kind): return globals()[NAMES[kind]]
bound_deep = functools.partial(abs, {0})
"""


def test_each_value_changes_with_an_edit_and_not_with_the_process():
    first, again, edited = (
        json.loads(subprocess.check_output([sys.executable, "-c", SCRIPT.format(value)])) for value in (1, 1, 2)
    )
    assert first == again
    assert {name for name in first if first[name] == edited[name]} == {"python", "function", "noisy"}


def test_a_tensor_counts_by_the_bytes_of_its_storage(monkeypatch):
    class Storage:
        """As torch's, whose pickle holds its address."""

        __module__ = "torch.storage"

        def __init__(self, byte):
            self.numpy = lambda: np.full(3, byte)
            self.untyped = self.cpu = lambda: self

        def __reduce__(self):
            return int, (id(self),)

    torch = types.SimpleNamespace(uint8=None, empty=lambda *_, **__: types.SimpleNamespace(set_=lambda data: data))
    monkeypatch.setitem(sys.modules, "torch", torch)
    first, again, edited = (Fingerprint(len, {"x": each}).prints for each in [Storage(1), Storage(1), Storage(2)])
    assert first == again != edited


@pytest.mark.parametrize(
    "use",
    [
        "lib.models.DEEP",
        "lib.models.scaled()",
        "lib.models.by_table(kind)",
        "getattr(lib.models, kind + '_params')",
        "getattr(lib.models, kind.upper())",
        "getattr(lib.models, 'build_' + kind)()",
        "getattr(lib.models, 'bound_' + kind)()",
    ],
)
@pytest.mark.parametrize("file", ["__init__.py", "README"])
def test_an_edit_in_a_package_is_seen(tmp_path, monkeypatch, use, file):
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    monkeypatch.setattr("time.time_ns", lambda: 0)
    Path("lib").mkdir()
    Path("lib", file).touch()

    def hashes(value):
        Path("lib/models.py").write_text(MODELS.format(value))
        importlib.invalidate_caches()
        function = eval(f"lambda kind: {use}", {"lib": __import__("lib.models"), "__name__": "__main__"})
        try:
            return Fingerprint(function, {}, ["deep"] + ["started"] * ("upper" not in use)).prints
        finally:
            del sys.modules["lib"], sys.modules["lib.models"]

    assert hashes(1) == hashes(1) != hashes(2)


def search(table, **options):
    def loss(x):
        return x + table[x > 2]

    return evoring.minimize(loss, evoring.Float(0, 1), **{"evaluations": 4, "workers": 1} | options)


@pytest.mark.parametrize("dir", [None, "search"])
def test_a_folder_with_the_released_hashes_resumes_and_is_then_guarded(monkeypatch, capfd, dir):
    with monkeypatch.context() as released:
        released.setattr(labels, "states", types.SimpleNamespace(**vars(states) | {"state_of": lambda *_, **__: None}))
        first = search(defaultdict(lambda: 1, {False: 0}), dir=dir)
    assert search(defaultdict(lambda: 1, {False: 0}), dir=dir, evaluations=6).dir == first.dir
    search(defaultdict(lambda: 1, {False: 0}), dir="next", start_from=first.dir)
    assert "keeping 6 results" in capfd.readouterr().err
    with pytest.raises(evoring.EvoringError, match="<lambda> changed"):
        search(defaultdict(lambda: 2, {False: 0}), dir=first.dir)


def test_a_search_that_begins_anew_says_what_differs(capfd):
    first = search([0, 1])
    assert "anew" not in capfd.readouterr().err
    second = search([0, 2])
    said = f"{first.dir} holds another search: function's table changed. Beginning anew in {second.dir}"
    assert said in capfd.readouterr().err


def test_a_field_whose_type_is_defined_later_does_not_bring_in_every_global():
    """From Python 3.14 on it needs no quotes, and what stands for it holds the globals."""
    later = "Later" if sys.version_info >= (3, 14) else "'Later'"

    def prints(default, unused):
        members = {"__name__": "__main__", "unused": unused}
        exec(f"import dataclasses\n@dataclasses.dataclass\nclass Row:\n    x: {later} = {default}", members)
        return Fingerprint(len, {"row": members["Row"]}).prints

    assert prints(1, 1) == prints(1, 2) != prints(2, 1) and not prints(1, 1).unread
