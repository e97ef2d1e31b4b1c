"""The winner of a noisy run, on real processes."""

import json

import pytest

from evoring.client import Client
from tests.ring.harness import ask, evoring, until, write_search

PROBLEM = """
import random, time
import evoring

class Noisy:
    '''The true mean is -abs(x).'''

    def __init__(self, sleep_s=0.002, weights_kb=1):
        self.sleep_s, self.weights_kb = sleep_s, weights_kb

    def random(self, rng):
        return {"x": rng.uniform(-3, 3)}

    def breed(self, parents, rng):
        return {"x": parents[0].structure["x"] + rng.gauss(0, 0.3)}

    def evaluate(self, structure, parents):
        time.sleep(self.sleep_s)
        noise = random.Random(evoring.trial().seed).gauss(0, 1)
        return evoring.Result(noise - abs(structure["x"]), repr(structure["x"]).encode().ljust(1000 * self.weights_kb))

    def export(self, candidate, folder):
        (folder / "own").write_text(candidate.id)

class Inheriting(Noisy):
    def breed(self, parents, rng):
        return {"x": rng.gauss(0, 0.3), "from": parents[0].id}

    def evaluate(self, structure, parents):
        x = structure["x"] + (float(parents[0].weights) if "from" in structure and parents else 3)
        return super().evaluate({"x": x}, ())

class Unnamed(Noisy):
    def evaluate(self, structure, parents):
        return super().evaluate({"x": structure["x"] / 9 + (float(parents[0].weights) / 2 if parents else 3)}, ())

class Caching(Noisy):
    scores = {}

    def evaluate(self, structure, parents):
        return self.scores.setdefault(structure["x"], super().evaluate(structure, parents))

class Rescoring(Inheriting):
    def evaluate(self, structure, parents):
        inherited = float(parents[0].weights) / 4 if "from" in structure and parents else 12  # so that a child wins
        return Noisy.evaluate(self, {"x": structure["x"] + inherited}, ())

    def rescore(self, candidate):
        return evoring.Result(Noisy.evaluate(self, {"x": float(candidate.weights)}, ()).fitness)
"""


def search_of(folder, kind="Noisy", stop="", options=""):
    (project := folder / "project").mkdir()
    (project / "noisy.py").write_text(PROBLEM)
    (path := project / "search.toml").write_text(
        f'[problem]\nfactory = "noisy:{kind}"\nnoisy = true\noptions = {{{options}}}\n'
        f"[islands]\ncount = 1\npopulation = 8\n[archive]\nsize = 20\n[stop]\n{stop}\n"
    )
    return path


def assert_is_honest(winner, weights):
    assert winner["repeats"] >= 10
    assert winner["mean"] == pytest.approx(-abs(float(weights)), abs=7 * winner["standard_error"])


def test_the_winner_outlives_kills_and_a_restore_and_is_in_every_headline(tmp_path, new_ring, launch):
    ring = new_ring(search_of(tmp_path, options="sleep_s = 0.01"), 3)
    ring.start()
    until(lambda: ring.anyone.winner().repeats, "a first winner")
    until(lambda: all(each.winner().repeats for each in ring.clients), "all to know of it")
    evoring("backup", *ring.at, "--out", tmp_path / "backup")
    ring.kill(*ring.ids)
    ring.boot(*ring.ids)
    assert ring.anyone.winner().repeats
    ring.anyone.stop()
    ring.await_finish()
    winner = ask("winner", *ring.at)
    assert [ask("status", ring.run_file, "--at", each)["winner"] for each in ring.http] == [winner] * 3
    assert_is_honest(winner, ring.anyone.weights(winner["id"]))
    told = evoring("status", *ring.at).stdout
    assert f"{winner['mean']:.6g} +/- " in told and "a single draw" in told
    assert "single draw" in evoring("top", *ring.at).stdout
    assert ask("export", *ring.at, "--out", (out := tmp_path / "out"))["winner"] == winner
    assert json.loads((out / "winner/structure.json").read_text()) == winner["structure"]
    assert float((out / "winner/weights.bin").read_text()) == winner["structure"]["x"]
    assert (out / "winner/own").read_text() == winner["id"]

    saved = ask("export", "--dir", tmp_path / "backup", "--out", tmp_path / "saved")["winner"]
    evoring("restore", tmp_path / "backup", "--dir", (restored := tmp_path / "restored"), "--peers", 1)
    running = launch("run", dir=restored)
    again = until(lambda: running.ask(0, Client.status).winner, "the restored ring's status")
    assert saved["repeats"] and (again.id, again.mean) == (saved["id"], saved["mean"])
    assert float(running.ask(0, lambda client: client.weights(again.id))) == again.structure["x"]


def test_large_inherited_weights_are_repeated_by_rescore(tmp_path, launch):
    search = search_of(tmp_path, "Rescoring", "evaluations = 300", "weights_kb = 1100")
    told = launch("run", search, "--peers", 2, dir=(folder := tmp_path / "run")).wait()
    winner = ask("winner", "--dir", folder)
    assert f"{winner['id']}\nfitness    {winner['mean']:.6g} +/- " in told and "from" in winner["structure"]
    assert ask("export", "--dir", folder, "--out", tmp_path / "out", "--no-verify")["winner"] == winner
    assert_is_honest(winner, (tmp_path / "out/winner/weights.bin").read_text())


@pytest.mark.parametrize(
    ("kind", "evaluations"), [("Noisy", 30), ("Inheriting", 300), ("Unnamed", 300), ("Caching", 300)]
)
def test_a_run_that_cannot_repeat_says_that_its_answer_is_one_draw(tmp_path, launch, kind, evaluations):
    search = search_of(tmp_path, kind, f"evaluations = {evaluations}")
    told = launch("run", search, "--peers", 1, dir=(folder := tmp_path / "run")).wait()
    assert "one draw" in told
    winner, best = ask("winner", "--dir", folder), ask("best", "--dir", folder)
    assert (winner["id"], winner["mean"], winner["standard_error"]) == (best["id"], best["fitness"], None)
    exported = evoring("export", "--dir", folder, "--out", tmp_path / "out")
    assert "one draw" in exported.stdout and "--reevaluations" in exported.stderr


def test_the_winner_of_an_exact_run_is_its_best(tmp_path, launch):
    launch("run", write_search(tmp_path / "project", "evaluations = 20"), "--peers", 1, dir=tmp_path / "run").wait()
    winner, best = ask("winner", "--dir", tmp_path / "run"), ask("best", "--dir", tmp_path / "run")
    best["mean"] = best.pop("fitness")
    assert winner == best | {"standard_error": 0, "repeats": 0, "failures": 0}
