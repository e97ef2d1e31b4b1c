"""Real noisy rings whose function shifts through data that no watch sees, or whose noise or variables are wrong."""

import os
import sqlite3
from contextlib import closing

import pytest

from evoring.model.baseline import Baseline
from evoring.model.files import load_run, write_run
from tests.ring.fixtures.fitness import PROBLEM as PLAIN
from tests.ring.fixtures.fitness import edit, search_of
from tests.ring.fixtures.other_traits import AIMS, EVALUATE
from tests.ring.harness import ask, evoring, refusal, until

PROBLEM = """\
import os, random, sqlite3, subprocess, time
import evoring

def database(path):
    return sqlite3.connect(path + ".db").execute("select gain from settings").fetchone()[0]

def cat(path):
    return float(subprocess.check_output(["cat", path]))

class Hill:
    def __init__(self):
        self.rng = RNG

    def random(self, rng):
        return rng.random()

    def breed(self, parents, rng):
        return rng.random()

    def evaluate(self, structure, parents):
        time.sleep(0.01)
        return evoring.Result(SCORE)
"""


def set_gain(folder, gain):
    edit(folder, "gain", str(gain))
    with closing(sqlite3.connect(folder / "gain.db")) as database:
        database.executescript(
            f"create table if not exists settings as select 0 as gain; update settings set gain = {gain}"
        )


def search(folder, score="self.rng.gauss()", rng="random.Random()", stop="evaluations = 30"):
    """GAIN in `score` names data outside the project."""
    set_gain(folder, 0)
    problem = PROBLEM.replace("SCORE", score).replace("RNG", rng).replace("GAIN", repr(str(folder / "gain")))
    file = search_of(folder / "project", problem, noisy=True)
    file.write_text(file.read_text() + stop + "\n")
    return file, ("--dir", folder / "ring")


def shift_of(done):
    return "has shifted from about" in done.stderr


@pytest.mark.parametrize("read", ["database", "cat"])
def test_an_edit_outside_the_project_holds_a_run_and_flags_its_last_results(tmp_path, launch, read):
    file, ring = search(tmp_path, f"{read}(GAIN) + self.rng.gauss()", stop="")
    running = launch("run", file, "--peers", 1, dir=tmp_path / "ring")
    running.await_evaluations(0, 50)
    set_gain(tmp_path, 50)
    running.wait(2)
    assert "has shifted" in running.output and "flagged" in running.output and "fork --rescore" in running.output
    set_gain(tmp_path, 0)
    file.write_text(file.read_text() + "evaluations = 500\n")
    assert "Scores had shifted on a machine" in evoring("run", file, *ring).stderr
    forked = evoring("run", file, "--from", tmp_path / "ring", "--dir", tmp_path / "fork")
    assert "Every old result will be scored again" in forked.stdout and "shifted" not in forked.stderr
    assert ask("best", "--dir", tmp_path / "fork")["fitness"] < 10


def test_a_resume_is_refused_until_the_data_is_restored_or_the_fitness_is_declared_measured(tmp_path):
    file, ring = search(tmp_path, "100 + database(GAIN) + self.rng.gauss()")
    evoring("run", file, "--peers", 1, *ring)
    set_gain(tmp_path, 4)
    said = evoring("continue", *ring, "--evaluations", 40, code=2).stderr
    assert "has shifted" in said and "flagged" not in said and 'measured = ["fitness"]' in said
    assert "has shifted" in evoring("reevaluate", *ring, "--evaluations", 20, code=2).stderr
    file.write_text(file.read_text().replace("[problem]", '[problem]\nmeasured = ["fitness"]').replace("= 30", "= 40"))
    done = evoring("run", file, *ring)
    assert "shifted" not in done.stderr and "its 40 evaluations" in done.stdout


def test_a_run_of_the_last_release_gains_a_baseline_which_its_backup_has(tmp_path, release):
    file, ring = search(tmp_path, "database(GAIN) + self.rng.gauss()")
    evoring("run", file, "--peers", 1, *ring, env=release("84282b87"))
    evoring("continue", *ring, "--evaluations", 40)
    evoring("backup", *ring, "--out", tmp_path / "backup")
    evoring("restore", tmp_path / "backup", "--dir", tmp_path / "restored", "--peers", 1)
    set_gain(tmp_path, 5)
    assert shift_of(evoring("continue", *ring, "--evaluations", 50, code=2))
    assert shift_of(evoring("run", "--dir", tmp_path / "restored", code=2))


def test_a_live_backup_has_the_baseline_that_the_ring_has_gained(tmp_path, new_ring):
    ring = new_ring(search(tmp_path, stop="")[0], 2)
    write_run(ring.run.with_baseline(Baseline()), ring.run_file, update=True)
    ring.start()
    ring.await_evaluations(0, 5)
    evoring("backup", *ring.at, "--out", tmp_path / "backup")
    evoring("restore", tmp_path / "backup", "--dir", tmp_path / "restored")
    assert len(load_run(tmp_path / "restored" / "run.toml").reference.baseline.draws) >= 24


def test_a_machine_is_refused_if_an_objective_that_varies_is_a_thousand_times_smaller_there(tmp_path, new_ring):
    evaluate = EVALUATE.replace("999_983", "999_983 / (1000 if wrong else 1)")
    search = search_of(project := tmp_path / "project", PLAIN + evaluate)
    search.write_text(search.read_text().replace("[problem]", f"{AIMS}\ntolerance = 0"))
    edit(project, "shape.py", "WRONG = ''")
    ring = new_ring(search, 1)
    ring.start()
    ring.await_evaluations(0, 5)
    ring.boot(*ring.add(1), env=os.environ | {"STALE": "unit"})
    until(lambda: ring.events(1, "joined") or ring.events(1, "fitness_differs"), "its check")
    assert not ring.events(1, "joined"), "it has joined"


@pytest.mark.parametrize("score", ["self.rng.random()", "self.rng.randrange(2)"])
def test_a_generator_with_a_fixed_seed_is_refused(tmp_path, score):
    file, ring = search(tmp_path, score, "random.Random(1)")
    assert "trial().seed" in refusal("run", file, *ring) and not (tmp_path / "ring" / "run.toml").exists()


@pytest.mark.parametrize(
    ("score", "rng"),
    [
        ("random.Random(evoring.trial().seed).random()", "None"),
        ("self.rng.randrange(2)", "random.Random()"),
        ("float(self.rng.random() < 0.02)", "random.Random()"),
        ("structure + 0 * self.rng.random()", "random.Random(1)"),
        ("self.rng.setdefault(structure, random.random())", "{}"),
    ],
    ids=["seeded by the trial", "coin", "rare", "no noise", "cached"],
)
def test_any_other_noise_runs(tmp_path, score, rng):
    file, ring = search(tmp_path, score, rng)
    assert "differs" not in evoring("run", file, "--peers", 2, *ring).stderr


def test_a_resume_with_another_value_of_a_variable_is_refused_unless_that_is_ignored(tmp_path):
    file, ring = search(tmp_path, "float(os.environ['BONUS']) + self.rng.gauss()")
    evoring("run", file, "--peers", 1, *ring, env=os.environ | {"BONUS": "1"})
    other = os.environ | {"BONUS": "1.01"}
    said = evoring("continue", *ring, "--evaluations", 40, env=other, code=2).stderr
    assert "the variable BONUS, which had another value" in said and 'ignore = ["$BONUS"]' in said
    evoring("continue", *ring, "--evaluations", 40, env=os.environ | {"BONUS": "1"})
    file.write_text(file.read_text().replace("[problem]", '[problem]\nignore = ["$BONUS"]').replace("= 30", "= 50"))
    evoring("run", file, *ring, env=other)


def test_a_machine_may_join_with_its_own_value_of_a_variable_and_must_keep_that(tmp_path, new_ring):
    ring = new_ring(search(tmp_path, "len(os.environ.get('PLACE', '')) / 1000 + self.rng.gauss()", stop="")[0], 1)
    ring.start()
    ring.boot(*ring.add(1), env=os.environ | {"PLACE": "here"})
    until(lambda: ring.evaluations(1), "its first result")
    assert ring.events(1, "variables_differ")[0]["names"] == "PLACE"
    ring.kill(1)
    ring.boot(1, env=os.environ | {"PLACE": "there"})
    assert ring.processes[1].wait(60) == 2
