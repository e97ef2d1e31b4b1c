import gzip
import json
import subprocess
import sys
from contextlib import closing
from random import Random

import pytest

from evoring.model.candidate import Infeasible
from evoring.model.errors import InvalidInput
from evoring.model.search import ProblemSettings
from evoring.pitch import PitchProblem
from evoring.pitch.genome import Breeder
from evoring.pitch.logs import table
from evoring.pitch.logs.finding import find_logs
from evoring.pitch.options import LogOptions
from evoring.pitch.problem import _as_json
from tests.pitch.fixtures.sizes import LINEAR
from tests.ring.harness import Launchers

CHANNELS = ["Pitch", *"abcdefghijklmnopqrst"]


@pytest.mark.parametrize("limit", [2, 30, 200, 1000])
def test_children_stay_within_max_weights_even_of_a_larger_parent(limit):
    rng, breeder, sizes = Random(0), Breeder(CHANNELS, "Pitch", 1.0, limit), []
    genome = Breeder(CHANNELS, "Pitch", 1.0).random(rng)
    assert genome.weight_count > limit
    for _ in range(200):
        genome = breeder.breed("id", _as_json(genome), _as_json(mate := breeder.random(rng)), rng)
        sizes += [breeder.parse(_as_json(each)).weight_count for each in (genome, mate)]
    assert 0.9 * limit < max(sizes) <= limit


def test_a_network_above_max_weights_is_refused_before_training(monkeypatch):
    assert PitchProblem(flights=3, max_weights=4).evaluate(LINEAR, []).metrics["weights"] == 4
    monkeypatch.delattr(PitchProblem, "_train")
    with pytest.raises(Infeasible, match="4 weights; max_weights is 3"):
        PitchProblem(flights=3, max_weights=3).evaluate(LINEAR, [])


def test_the_first_objective_follows_its_direction():
    problem = PitchProblem(flights=3)
    skill = problem.evaluate(LINEAR, []).fitness
    for direction, first in (("maximize", skill), ("minimize", 1 - skill)):
        problem.use_settings(ProblemSettings(objectives={"first": direction, "size": "minimize"}))
        assert problem.evaluate(LINEAR, []).fitness == (first, 4)
    with pytest.raises(InvalidInput, match="its objectives are"):
        problem.use_settings(ProblemSettings(objectives={"size": "minimize", "skill": "maximize"}))


def test_members_of_a_front_from_packed_logs_are_exported_and_predict(tmp_path):
    def evoring(command):
        return subprocess.check_output([sys.executable, "-m", "evoring", *command.split()], cwd=tmp_path, text=True)

    evoring("data generate logs --flights 3")
    for path in list((tmp_path / "logs").glob("*.csv")):
        (log := path.with_suffix(".csv.gz")).write_bytes(gzip.compress(path.read_bytes()))
        path.replace(tmp_path / "plain.csv")
    (tmp_path / "search.toml").write_text(
        'problem.objectives = {error = "minimize", size = "minimize"}\n'
        'problem.options = {data = "logs", max_weights = 300}\n'
    )
    with closing(Launchers(tmp_path)) as launch:
        launcher = launch("run", tmp_path / "search.toml", "--peers", 1, dir=tmp_path / "ring")
        launcher.await_evaluations(0, 30)
        # The smallest network, and a poor one. The smallest of the others may also be the best.
        launcher.ask(0, lambda client: client.submit({**LINEAR, "lags": 0}))
        evoring("stop --dir ring")
        launcher.wait()
    best, *_, least = json.loads(evoring("front --dir ring --json"))["candidates"]
    assert least["objectives"][1] < best["objectives"][1] <= 300
    assert json.loads(evoring("top --dir ring --json"))["candidates"][0]["structure"] == best["structure"]
    for member, which in ((best, "--out best"), (least, f"--out least --id {least['id']}")):
        export = json.loads(evoring(f"export --dir ring --json {which}"))
        assert export["candidates"][0]["rescored"] == pytest.approx(member["fitness"])
        assert not export.get("average")
    predicted = evoring(f"predict least logs/{log.name}")
    assert predicted.count("\n") > 100
    assert predicted == evoring("predict least plain.csv")


def test_a_packed_log_is_refused_if_cut_off_or_too_large(tmp_path, monkeypatch):
    monkeypatch.setattr(table, "FILE_BYTES", 1000)
    for content, message in ((gzip.compress(b"1\n" * 400)[:-9], "cut off"), (gzip.compress(b"1\n" * 501), "larger")):
        (tmp_path / "a.csv.gz").write_bytes(content)
        with pytest.raises(InvalidInput, match=message):
            table._text(tmp_path / "a.csv.gz", LogOptions())
    (tmp_path / "a.csv").touch()
    assert list(find_logs(str(tmp_path))) == ["a.csv"]
