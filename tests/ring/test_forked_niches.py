"""Other steps put a fork's front in doubt, and not its niches."""

from tests.ring.fixtures.forks_of_fronts import SEARCH
from tests.ring.harness import ask, evoring, until
from tests.stored.write import serving

PROBLEM = """
from evoring import Result

class Line:
    def random(self, rng):
        return rng.random()

    def breed(self, parents, rng):
        return rng.random()

    def evaluate(self, x, parents):
        return Result((x, 2 - x), niche=[int(4 * x)])
"""


def test_a_fork_with_other_steps_has_complete_niches(tmp_path):
    def is_complete(name, step, *words):
        (search := tmp_path / "search.toml").write_text(SEARCH.format(name="mass", step=step) + "problem.niches = [4]")
        evoring("run", search, "--peers", 1, "--dir", tmp_path / name, *words)
        return ask("niches", "--dir", tmp_path / name)["complete"]

    (tmp_path / "project").mkdir()
    (tmp_path / "project/line.py").write_text(PROBLEM)
    assert is_complete("old", 0.5) and is_complete("same", 0.5, "--from", tmp_path / "old")
    assert is_complete("finer", 0.001, "--from", tmp_path / "old")
    evoring("backup", "--dir", tmp_path / "finer", "--out", tmp_path / "backup")
    assert is_complete("again", 0.001, "--from", tmp_path / "backup")
    assert not any(ask("front", "--dir", tmp_path / name)["complete"] for name in ("finer", "again"))
    with serving(tmp_path / "again", ["peer-0"]) as (_, (client,)):
        until(lambda: client.niches().complete, "complete niches")
        assert not client.front().complete
