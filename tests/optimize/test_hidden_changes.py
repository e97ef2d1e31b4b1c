"""Changes that touch few scores, which repeating some results would miss."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

import evoring
from evoring import Float
from evoring.optimize.resuming.labels import Labels
from tests.optimize.fixtures import data_wrong_for_a_moment as moment
from tests.optimize.fixtures import files_come_and_go as files
from tests.optimize.fixtures.files_come_and_go import shell

RARE = 0.75
HELPERS = """
def rare(x): return {} if x == 0.75 else x
def model(p): return rare(p["x"]) {}
def loss(p): return model(p)
"""
ADDRESS = """
import evoring
class Handle:
    def __reduce__(self): return int, (id(self),)
handle = Handle()
print(evoring.minimize(lambda x: x + (handle is None), evoring.Float(0, 1), evaluations=4, workers=1, version='1').dir)
"""


def score_of_the_rare(search):
    return {each.fitness for each in search.top if each.structure["x"] == RARE}


def test_a_resume_keeps_no_score_of_another_environment(monkeypatch):
    def loss(p):
        return float(os.environ["RARE"]) if p["x"] == RARE else p["x"]

    def search(value):
        monkeypatch.setenv("RARE", value)
        return evoring.minimize(loss, {"x": Float(0, 1)}, evaluations=100, workers=1, points=[{"x": RARE}])

    assert score_of_the_rare(search("5")) == {5}
    assert (scores := score_of_the_rare(search("-5"))) == {-5}, scores


def test_defaults_do_not_excuse_a_helper_of_code_that_names_the_parameter():
    def search(edits, space, **options):
        exec(HELPERS.format(*edits), script := {"__name__": "__main__"})
        return evoring.minimize(script["loss"], {"x": Float(0, 1)} | space, workers=1, **options)

    first = search([5, ""], {}, evaluations=100, points=[{"x": RARE}])
    assert score_of_the_rare(first) == {5}
    options = {"evaluations": 4, "start_from": first.dir, "defaults": {"shift": 0}}
    second = search([-5, "+ p['shift']"], {"shift": Float(0, 1)}, **options)
    assert 5 not in score_of_the_rare(second), second.top[-1]


def test_a_value_whose_pickle_holds_an_address_resumes_with_a_version():
    first, second = (subprocess.check_output([sys.executable, "-c", ADDRESS]) for _ in range(2))
    assert first == second, second


def says_changed(search, *arguments):
    try:
        search(*arguments)
    except evoring.EvoringError as error:
        assert "changed during the search" in str(error)
        return True
    return False


def test_a_script_may_use_up_a_file():
    def use():
        if (once := Path("once")).exists():
            subprocess.run(["sh", "clean.sh", once.read_text()], check=True)

    shell("echo 1 > once; echo 'rm once' > clean.sh; touch -d yesterday once")
    assert not says_changed(files.search, {}, use), "it raised"


def test_a_change_that_is_undone_within_an_evaluation_is_seen_after_harmless_ones():
    shell("echo 100 > data; touch -d yesterday data")
    before = {5: "touch data", 10: "touch data", 15: "echo 0.5 > data"}
    if not says_changed(moment.search, before, {15: "echo 100 > data"}):
        assert (top := evoring.load("search").top[0]).fitness >= 100, top


def test_a_hydra_config_counts_by_its_values_and_not_by_the_time_that_it_has_cached():
    configs = pytest.importorskip("omegaconf").OmegaConf

    def hashed(goal, now):
        config = configs.create({"a": {"goal": "${goal}", "unset": "${nothing}"}, "goal": goal})
        configs.get_cache(config)["now"]["%H"] = now
        return [Labels(lambda x, part=part: x - part.goal).own for part in (config, config.a)]

    assert hashed(2, "09") == hashed(2, "10")
    assert all(one != other for one, other in zip(hashed(2, "09"), hashed(3, "09"), strict=True))
