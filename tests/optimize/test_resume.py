"""An old answer is never returned as new."""

import functools
import importlib
import os
import random
import sqlite3
import sys
import time
from contextlib import closing
from pathlib import Path

import pytest

import evoring
from evoring import Float
from evoring.optimize.resuming.fingerprint import Fingerprint

SPACE = Float(0, 1)
PLANT = """
import helper
GAIN, UNUSED = 2, 0
class Plant:
    def loss(self, x):
        return GAIN * helper.shape(x) + 1
def loss(x, weight=1):
    return weight * Plant().loss(x)
"""
HELPER = """
import concurrent.futures, numpy
TARGET, rng, pool = 3, numpy.random.default_rng(), concurrent.futures.ThreadPoolExecutor()  # two differ at each start
def scaled(factor):
    return lambda x: factor * x
double = scaled(2.0)
def shape(x):
    return pool.submit(abs, x - TARGET).result() + double(rng.random())
"""


def search(function, **options):
    return evoring.minimize(function, SPACE, **{"evaluations": 20, "workers": 2} | options)


@pytest.mark.parametrize(
    "make",
    [
        lambda plant: plant.loss,
        lambda plant: functools.partial(plant.loss, weight=2),
        lambda plant: plant.Plant().loss,
        lambda plant: lambda x: plant.loss(x),
        lambda plant: functools.cache(plant.loss),
    ],
)
def test_the_fingerprint_follows_calls_through_the_user_s_modules(make, tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)

    def after(old, new):
        for name, text in (("plant", PLANT), ("helper", HELPER)):
            Path(f"{name}.py").write_text(text.replace(old, new))
        importlib.invalidate_caches()
        found = Fingerprint(make(importlib.import_module("plant")), {})
        del sys.modules["plant"], sys.modules["helper"]
        return found.prints.sure

    before = after("", "")
    for old, new in [("2, 0", "4, 0"), ("+ 1", "+ 5"), ("= 3", "= 4"), ("x - T", "x + T"), ("2.0", "2.5")]:
        assert any(after(old, new).get(name, hash) != hash for name, hash in before.items()), new
    assert after("2, 0", "2, 1") == after("\nclass", "\n# A comment\nclass") == before


def test_an_edited_file_begins_a_new_search_even_if_no_old_score_changes(capsys):
    def loss(x):
        return x + 0 * len(Path("data").read_text())

    Path("data").write_text("old")
    first = search(loss)
    os.utime("data", (0, 0))
    capsys.readouterr()
    assert search(loss) == first
    assert (
        capsys.readouterr().err
        == f"evoring: nothing new was searched: this is the result of the finished search in {first.dir}\n"
    )
    Path("data").write_text("new")
    assert search(loss).dir.name == f"{first.dir.name}-2"
    assert "data changed. Beginning anew" in capsys.readouterr().err


@pytest.mark.parametrize("noise", [0, 0.01])
def test_a_change_that_no_hash_sees_is_refused_and_nothing_is_mixed(noise):
    def query(sql):
        with closing(sqlite3.connect("data.db", isolation_level=None)) as connection:
            return connection.execute(sql).fetchone()

    def loss(x):
        return x + query("select v from t")[0] + random.gauss(0, noise)

    query("create table t as select 0 as v")
    first = search(loss, dir="run", noisy=bool(noise))
    query("update t set v = 5")
    for options in [{"noisy": bool(noise)}, {"evaluations": 40, "noisy": True}]:
        reason = r"another function: the file data\.db is not as it was, and it now gives (4\.9|[56]\.)"
        with pytest.raises(evoring.EvoringError, match=reason) as refusal:
            search(loss, dir="run", **options)
        assert "noisy" not in str(refusal.value)
    query("drop table t")
    with pytest.raises(evoring.EvoringError, match=r"now fails.*no such table"):
        search(loss, dir="run", noisy=bool(noise))
    assert evoring.load("run") == first


def test_a_search_that_only_failed_begins_anew_once_the_cause_is_mended():
    def loss(x):
        return x + float(Path("data").read_text())

    with pytest.raises(evoring.EvoringError):
        search(loss, evaluations=4)
    Path("data").write_text("1")
    assert not search(loss, evaluations=4).failures


def test_a_version_does_not_excuse_other_scores():
    search(lambda x: x, dir="run", version="1")
    with pytest.raises(evoring.EvoringError, match="it now gives"):
        search(lambda x: x + 1, dir="run", version="1")


def test_how_a_search_runs_may_change():
    def loss(x):
        threads = os.environ["OMP_NUM_THREADS"]
        time.sleep(0.8 * (threads == "2"))
        return evoring.Result(x, metrics={"threads": threads})

    first = search(loss, timeout_s=0.2)
    more = search(loss, evaluations=first.evaluations + 4, timeout_s=60, threads=2, peers=2, workers=4)
    assert more.dir == first.dir and not more.failures
    assert set(more.dataframe()["metrics.threads"]) == {"1", "2"}
