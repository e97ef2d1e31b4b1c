"""The changelog's upgrade steps for fitness functions and `minimize`. journal/upgrades.md has each step's test."""

import json
import subprocess
import sys
from random import Random

import pytest

from evoring.launch.folder import RingFolder
from evoring.model.errors import InvalidInput
from evoring.pitch import PitchProblem
from evoring.results.ending import has_finished
from tests.pitch.fixtures.misreadings import flight
from tests.pitch.fixtures.splits import LENGTHS, as_released, begin, split, write
from tests.ring.fixtures.upgrade_steps import SMALL, edit
from tests.ring.harness import PATIENCE_S, ask, evoring, write_search

PROGRAM = """
import evoring, json, sys

def loss(p):
    return (p["x"] - 2) ** 2

search = evoring.minimize(loss, {"x": evoring.Float(-10, 10)}, workers=2, progress=False, **json.loads(sys.argv[1]))
print(json.dumps([str(search.dir), [each.id for each in search.top]]))
"""


def minimize(folder, env=None, **options):
    (folder / "program.py").write_text(PROGRAM)
    command = [sys.executable, "program.py", json.dumps(options)]
    done = subprocess.run(command, cwd=folder, env=env, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)


@pytest.mark.parametrize("option", [{"timeout_s": 99}, {"threads": 2}, {"peers": 2}], ids=str)
def test_a_search_that_set_how_it_runs_is_resumed_by_its_folder(tmp_path, release, option):
    folder, before = minimize(tmp_path, release("ec17ae2"), evaluations=10, **option)
    again, after = minimize(tmp_path, evaluations=30, dir=folder, **option)
    assert again == folder and set(before) < set(after)


def test_an_integer_fitness_that_would_be_rounded_is_returned_as_a_float(tmp_path):
    search = write_search(tmp_path, stop="evaluations = 3")
    edit(tmp_path / "hill.py", '-self.sign * abs(structure["x"] - self.peak)', "2**53 + 1")
    assert "would round the integer" in evoring("run", search, "--peers", 1, "--dir", tmp_path / "no", code=2).stdout
    edit(tmp_path / "hill.py", "2**53 + 1", "float(2**53 + 1)")
    evoring("run", search, "--peers", 1, "--dir", tmp_path / "ring")
    assert ask("best", "--dir", tmp_path / "ring")["fitness"] == 2**53


@pytest.mark.parametrize(("cost", "is_limited"), [({}, False), ({"cost_s": 0.05}, True)])
def test_a_pitch_search_with_the_old_cost_trains_no_network_for_longer(cost, is_limited):
    problem = PitchProblem(flights=3, **cost)
    structure = problem.random(Random(0))
    usual, longer = (problem.evaluate(structure | {"effort_s": s}, []).weights for s in (0.05, 0.2))
    assert (usual == longer) == is_limited


def test_a_pitch_search_stops_by_its_duration(tmp_path):
    (search := tmp_path / "search.toml").write_text(f"[problem.options]\nflights = 3\n{SMALL}")
    edit(search, "evaluations = 14", "duration_s = 2")
    evoring("run", search, "--peers", 1, "--dir", tmp_path / "ring")
    assert has_finished(RingFolder(tmp_path / "ring").load_run(), RingFolder(tmp_path / "ring").all_data())


def test_a_fork_that_names_a_trained_flight_names_another_or_adds_a_log(tmp_path):
    for rows in LENGTHS:
        write(tmp_path, rows, flight(rows, rows))
    old = as_released(begin(tmp_path))
    for part in ("validation", "test"):
        with pytest.raises(InvalidInput, match="a training flight of the earlier run"):
            begin(tmp_path, old, **{part: ["300.csv"]})
    assert split(begin(tmp_path, old, test=["280.csv"]))["test"] == {280}
    write(tmp_path, "new", flight(1, 200))
    assert 200 in split(begin(tmp_path, old, test=["new.csv"]))["test"]


PARTS = """
import abc, functools, random, threading, types
settings = types.SimpleNamespace(lock=threading.Lock(), rng=random.Random(), rare={})
class Model(abc.ABC):
    def score(self, x): return scaled(x) + settings.rare * (x > 99)
def by(factor): return lambda x: factor * x
scaled = functools.cache(by(2))
"""


def test_a_search_that_has_no_fingerprint_yet_is_judged_by_the_hashes_that_it_has(tmp_path, release, monkeypatch):
    helper = "import parts\ndef helper(x): return parts.Model().score(x)\ndef loss(p):\n    return helper(p['x']) + "
    monkeypatch.setitem(globals(), "PROGRAM", PROGRAM.replace("def loss(p):\n    return ", helper))
    (tmp_path / "parts.py").write_text(PARTS.format(1))
    folder, before = minimize(tmp_path, release("6b307f9d"), evaluations=4)
    (tmp_path / "parts.py").write_text(PARTS.format(22))
    assert minimize(tmp_path, evaluations=1)[0] == f"{folder}-2"
    (tmp_path / "parts.py").write_text(PARTS.format(1))
    again, after = minimize(tmp_path, evaluations=6, noisy=True)  # so no evaluation could settle a doubt
    assert again == folder and set(before) < set(after)
