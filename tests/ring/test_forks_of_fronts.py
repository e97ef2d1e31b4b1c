"""A fork whose front has another grid or other values than that of its old run."""

import pytest

from tests.ring.fixtures.forks_of_fronts import SEARCH
from tests.ring.harness import ask, evoring

PROBLEM = """
import os
from evoring import Result

class Line:
    def random(self, rng):
        return rng.random()

    def breed(self, parents, rng):
        return rng.random()

    def evaluate(self, x, parents):
        return Result((x, float(os.readlink({price!r})) - x))  # unseen, as a value from a server is
"""


def run(home, dir, name, step, *words):
    (home / "search.toml").write_text(SEARCH.format(name=name, step=step))
    return evoring("run", home / "search.toml", "--peers", 1, "--dir", dir, *words).stdout


def set_price(home, price):
    (home / "price").unlink(missing_ok=True)
    (home / "price").symlink_to(str(price))


@pytest.fixture(scope="module")
def home(tmp_path_factory):
    home = tmp_path_factory.mktemp("fronts")
    (home / "project").mkdir()
    (home / "project/line.py").write_text(PROBLEM.format(price=str(home / "price")))
    set_price(home, 1001)
    run(home, home / "old", "mass", 0.5)
    return home


@pytest.mark.parametrize(("step", "is_complete"), [(0.5, True), (0.001, False)])
def test_kept_scores_make_a_complete_front_only_on_the_old_grid(home, tmp_path, step, is_complete):
    assert "Old scores will be kept" in run(home, tmp_path / "new", "mass", step, "--from", home / "old")
    assert ask("front", "--dir", tmp_path / "new")["complete"] == is_complete


def test_a_new_objective_may_have_steps(home, tmp_path):
    run(home, tmp_path / "new", "weight", 0.001, "--from", home / "old")
    assert len(ask("front", "--dir", tmp_path / "new")["candidates"]) > 20


def test_samples_show_a_change_to_a_later_objective(home, tmp_path, request):
    request.addfinalizer(lambda: set_price(home, 1001))
    set_price(home, 2001)
    assert "Old scores will be kept" in run(home, tmp_path / "new", "mass", 0.5, "--from", home / "old")
    assert min(each["objectives"][1] for each in ask("front", "--dir", tmp_path / "new")["candidates"]) > 2000
