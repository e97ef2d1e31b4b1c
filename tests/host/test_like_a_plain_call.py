"""Drawn file operations have the same scores, and leave the same files, under evoring as in a plain Python."""

import asyncio
import json
import os
import shutil
import subprocess
import sys
from pathlib import Path
from random import Random

import pytest

from evoring.evaluate.isolation.leftovers import LEFT
from tests.host.fixtures.evaluator import evaluate
from tests.host.fixtures.other_data import put
from tests.host.fixtures.working_folder import a_pool
from tests.host.support import on_uvloop

DECLARED = {"inputs": ("../data", "images"), "outputs": ("out/", "results.csv", "lock", "results.db", "../calls")}
FILES = {
    "../data/train/a.csv": "11\n",
    "../data/train/b.csv": "12\n",
    "../neighbour/keep": "13\n",
    "images/2026/one": "14\n",
    "template/mesh": "15\n",
    "params": "16",
    "results.csv": "17\n",
}
# Each gives a number. X stands for the structure, and W for a scratch name that several steps may share.
STEPS = (
    "sh('rm -rf W; cp -r ../data W; echo X > W/train/a.csv; rm W/train/b.csv; cat W/train/* ../data/train/*')",
    "sh('rm -rf W; cp -r images W; echo X >> W/2026/one; cat W/*/one images/*/one')",
    "sh('rm -rf W; cp -a template W; cd W; echo X > in; cat in mesh')",
    "sh('rm -rf W; ln -s ../data W; cat W/train/*')",
    "sh('rm -rf W; ln ../neighbour/keep W; cat W')",
    "sh('rm -rf W; echo X > W; mv W out/X; cat out/X')",
    "sh('rm -rf W; seq X > W') + os.path.getsize('W')",
    "sh('printf X > params; cat template/params')",
    "sh('[ -f table ] || echo 0 > table; echo X >> table')",
    "sh('flock lock sh -c \"cp results.csv out/draft; echo X >> out/draft; mv out/draft results.csv\"')",
    "sh('find images ../data -type f | wc -l; grep -rl 14 images | wc -l')",
    "sh('rm -rf W') + Path('W.tmp').write_text('X') + (os.replace('W.tmp', 'W') or int(Path('W').read_text()))",
    "sh('rm -rf W') + len(os.listdir(shutil.copytree('../data/train', 'W'))) + (shutil.rmtree('W') or 0)",
    "sh('rm -rf W; echo X > W') + ctypes.CDLL(None).rename(b'W', b'out/native-X') + sh('cat out/native-X')",
    "sum(len(names) for _, _, names in os.walk('images'))",
    "LOG.write('X\\n')",
    "sql('scratch.db', 'drop table if exists t; create table t (x); insert into t values (X)')",
    "0 * sql('results.db', 'create table if not exists t (x); insert into t values (X)')",
    "sh('mkdir -p ../models; echo X > ../models/X; chmod 600 ../models/X')",
)
MODULE = """
import contextlib, ctypes, json, os, shutil, sqlite3, subprocess
from pathlib import Path

LOG = open("python.log", "a")

def sh(command):
    return sum(map(int, subprocess.check_output(["sh", "-ec", command]).split()))

def sql(name, script):
    with contextlib.closing(sqlite3.connect(name, timeout=60)) as db:
        return db.executescript("pragma synchronous = off;" + script).execute("select sum(x) from t").fetchone()[0]

def score(steps):
    found = sum(eval(step) * (1 + place) for place, step in enumerate(steps))
    with open("../calls", "a") as calls:
        calls.write(json.dumps(steps) + "\\n")
    return found
"""
REPLAY = "import json, steps, sys; print([steps.score(each) for each in json.load(sys.stdin)])"


def lay_out(root):
    home = root / "lab/project"
    for name, text in (FILES | {"steps.py": MODULE}).items():
        put(Path(os.path.normpath(home / name)), text)
    (home / "images/latest").symlink_to("2026")
    (home / "template/params").symlink_to("../params")
    (home / "out").mkdir()
    return home


def draw(seed):
    rng = Random(seed)
    steps = [STEPS[(4 * seed + n) % len(STEPS)] for n in range(4)] + rng.sample(STEPS, 2)
    return [
        [each.replace("X", str(x)).replace("W", rng.choice("vw")) for each in rng.sample(steps, 4)]
        for x in range(100, 106)
    ]


def plainly(home, calls):
    return json.loads(
        subprocess.check_output([sys.executable, "-Bc", REPLAY], cwd=home, input=json.dumps(calls).encode())
    )


def tree(home):
    shutil.rmtree(home.parent / "spool", ignore_errors=True)  # this and the next are the test's own
    (home / "made.py").unlink(missing_ok=True)
    return {
        str(path.relative_to(home.parent)): os.readlink(path)
        if path.is_symlink()
        else (path.stat().st_mode, path.is_file() and path.read_bytes())
        for path in home.parent.rglob("*")
    }


async def outcomes(pool, calls):
    outputs = sorted(await evaluate(pool, *(f"self.score({each!r})" for each in calls)), key=lambda each: each.job)
    return [each.record.fitness if hasattr(each, "record") else each.error for each in outputs]


LOADING = "from steps import score; self.score = score"
SEEDS = range(int(os.environ.get("EVORING_TEST_SEEDS", 5)))


@pytest.mark.parametrize("seed", SEEDS)
@on_uvloop
async def test_one_evaluator_scores_and_writes_as_a_plain_python_does(tmp_path, seed):
    home, twin, other, calls = *(lay_out(tmp_path / name) for name in "abc"), draw(seed)
    with a_pool(home, LOADING, **DECLARED) as pool:
        assert await outcomes(pool, calls) == await asyncio.to_thread(plainly, other, calls)
    plainly(twin, list(map(json.loads, (home.parent / "calls").read_text().splitlines())))
    assert tree(home) == tree(twin)


@pytest.mark.parametrize("seed", SEEDS)
@on_uvloop
async def test_three_evaluators_score_as_a_plain_python_does_and_spare_the_data(tmp_path, seed):
    home, twin, calls = lay_out(tmp_path / "a"), lay_out(tmp_path / "b"), draw(seed)
    with a_pool(home, LOADING, slots=3, **DECLARED) as pool:
        assert await outcomes(pool, calls) == await asyncio.to_thread(plainly, twin, calls)
    assert all((home / name).read_text() == FILES[name] for name in FILES.keys() - {"params", "results.csv"})
    assert set((home / "results.csv").read_text().split()) == set((twin / "results.csv").read_text().split())
    assert set(os.listdir(home / "out")) == set(os.listdir(twin / "out"))


@pytest.mark.parametrize("seed", SEEDS)
@on_uvloop
async def test_an_isolated_evaluator_scores_and_writes_as_a_plain_python_in_a_twin_folder(tmp_path, seed):
    home, twin, other, calls = *(lay_out(tmp_path / name) for name in "abc"), draw(seed)
    with a_pool(home, LOADING, isolated=True, inputs=DECLARED["inputs"], outputs=("../calls",)) as pool:
        assert await outcomes(pool, calls) == await asyncio.to_thread(plainly, twin, calls)
    (left,) = (home / LEFT).rename(tmp_path / LEFT).iterdir()
    untouched = {name: each for name, each in tree(other).items() if name.startswith("project")}
    assert untouched == {name: each for name, each in tree(home).items() if name.startswith("project")}
    subprocess.run(["cp", "-a", "--no-preserve=timestamps", *left.iterdir(), home], check=True)
    assert tree(home) == tree(twin)


@pytest.mark.parametrize("seed", SEEDS)
@on_uvloop
async def test_three_isolated_evaluators_score_as_a_plain_python_does_and_spare_the_data(tmp_path, seed):
    home, twin, calls = lay_out(tmp_path / "a"), lay_out(tmp_path / "b"), draw(seed)
    with a_pool(home, LOADING, slots=3, isolated=True, inputs=DECLARED["inputs"]) as pool:
        assert await outcomes(pool, calls) == await asyncio.to_thread(plainly, twin, calls)
    assert all((home / name).read_text() == FILES[name] for name in FILES)
    assert {each.name for each in home.glob(f"{LEFT}/*/out/*")} == set(os.listdir(twin / "out"))
