import json
import subprocess
import sys
import time
from pathlib import Path
from random import Random

import msgspec
import numpy as np
import pytest

from evoring import Candidate
from evoring.model.candidate import Origin
from evoring.model.errors import InvalidInput
from evoring.pitch import PitchProblem
from evoring.pitch.data.dataset import WARM_UP, WINDOW, tile
from evoring.pitch.effort import Effort
from evoring.pitch.forecast import forecast
from evoring.pitch.genome import MAX_BRED_WEIGHTS, Breeder
from evoring.pitch.net.average import Average
from evoring.pitch.net.network import Network
from evoring.pitch.net.training import score
from evoring.pitch.selection import choose_members, shortlist
from tests.pitch.support import evaluated, search

SMALL = {"inputs": ["Pitch", "Elevator", "IAS"], "lags": 2, "layers": [{"cell": "gru", "size": 8}]}


@pytest.fixture(scope="module")
def problem():
    return PitchProblem(flights=6)


def test_a_result_repeats_in_another_instance_however_slow_the_machine(problem):
    parent = evaluated(problem, SMALL)
    structure = problem.breed([parent, parent], Random(0))
    assert structure["parent"] == parent.id
    slowed = PitchProblem(flights=6, burn_s=0.1, sleep_s=0.2)
    began, began_cpu = time.monotonic(), time.process_time()
    assert slowed.evaluate(structure, [parent]) == problem.evaluate(structure, [parent])
    assert time.monotonic() - began >= 0.2
    assert time.process_time() - began_cpu >= 0.1


def test_a_child_gains_from_the_parent_that_it_names_and_from_no_other(problem):
    brief = SMALL | {"effort_s": 0.005}  # with ten times as much, so small a network needs no parent
    parent = evaluated(problem, brief)
    child = brief | {"parent": parent.id, "seed": 1}
    orphan = problem.evaluate(child, [])
    assert problem.evaluate(child, [parent]).fitness > orphan.fitness + 0.005
    assert problem.evaluate(child, [Candidate("0" * 32, SMALL, 1.0, parent.weights)]) == orphan


@pytest.mark.parametrize("cell", ["elman", "gru", "lstm"])
def test_an_input_that_acts_through_a_curve_pays_within_two_generations(cell):
    """The nose drops in a turn to either side, so roll is of no use to a linear readout."""
    problem = PitchProblem()

    def trained(structure, parent, generations):
        for seed in range(generations):
            child = structure | {"seed": seed, "parent": parent and parent.id}
            result = problem.evaluate(child, [parent] if parent else [])
            parent = Candidate("0" * 32, child, result.fitness, result.weights)
        return parent

    inputs, training = ["Pitch", "Elevator", "AOA", "NormAc", "E1 MAP"], {"lags": 3, "ridge": 0.001, "dropout": 0}
    blind = training | {"inputs": inputs, "layers": [{"cell": cell, "size": 20}], "rate": 0.002}
    parent = trained(blind | {"rate": 0.008}, None, 15)
    seeing = blind | {"inputs": [*inputs, "Roll"], "layers": [{"cell": cell, "size": 22}]}
    assert trained(seeing, parent, 2).fitness > trained(blind, parent, 2).fitness + 0.004


def test_inputs_are_charged_for_and_less_with_more_validation_flights():
    def charge(structure, **options):
        result = PitchProblem(**options).evaluate(structure, [])
        figures = result.metrics
        assert figures["validation_skill"] == 1 - figures["validation_mse"] / figures["validation_persistence_mse"]
        return figures["validation_skill"] - result.fitness

    wide = SMALL | {"inputs": [*SMALL["inputs"], "OAT", "volt1", "amp1", "FQtyL", "FQtyR", "HDG"]}
    assert charge(wide, flights=3) > 2 * charge(SMALL, flights=3) > 0
    assert charge(SMALL, flights=3) > 1.5 * charge(SMALL, flights=35) > 0
    assert charge(wide, flights=3, input_charge=0) == 0


def test_cost_buys_training(problem):
    design = Breeder(problem.data.channels, "Pitch", 2).parse(SMALL)
    assert Effort(2).plan(design, None, 100).steps > 30 * Effort(0.05).plan(design, None, 100).steps > 0
    assert Effort(None).plan(design, 2, 100) == Effort(2).plan(design, None, 100)
    assert Effort(0.1).plan(design, 1000, 100) == Effort(0.1).plan(design, None, 100)
    assert Effort(None).plan(design, 1000, 100) == Effort(None).plan(design, 2, 100)


@pytest.mark.parametrize(
    ("flights", "cost_s", "efforts"),
    [
        (240, None, [0.02, 0.08, 0.32, 1.28, 2, 2]),
        (100, None, [0.02, 0.08, 0.32, 0.86, 0.86, 0.86]),
        (3, None, [0.02, 0.05, 0.05, 0.05, 0.05, 0.05]),
        (3, 2, [0.02, 0.08, 0.32, 1.28, 2, 2]),
        (3, 0.1, [0.02, 0.08, 0.1, 0.1, 0.1, 0.1]),
    ],
)
def test_each_generation_trains_longer_up_to_the_cost_and_then_some_children_found_lineages(flights, cost_s, efforts):
    problem, rng = PitchProblem(flights=flights, cost_s=cost_s), Random(0)
    line = [Candidate("0" * 32, problem.random(rng), 0.0)]
    for _ in range(5):
        line.append(Candidate("0" * 32, problem.breed(line[-1:], rng), 0.0))
    assert [each.structure["effort_s"] for each in line] == efforts
    assert {problem.breed(line[:1], rng)["founder"] for _ in range(50)} == {line[0].structure["seed"]}
    children = [problem.breed(line[-1:], rng) for _ in range(200)]
    fresh = [child for child in children if child["parent"] is None]
    assert 30 < len({child["founder"] for child in fresh}) == len(fresh) < 90
    assert {child["founder"] for child in children if child["parent"]} == {line[-1].structure["founder"]}


@pytest.mark.parametrize("stored", json.loads(Path(__file__).with_name("from-0.2.0.json").read_text()))
def test_a_candidate_of_0_2_0_keeps_its_fitness_and_its_children_their_cost(stored):
    problem, old = PitchProblem(**stored["options"]), msgspec.convert(stored["candidate"], Candidate)
    assert problem.identity == stored["identity"]
    assert problem.rescore(old).fitness == pytest.approx(old.fitness, rel=1e-5)
    children = [problem.breed([old], Random(seed)) for seed in range(30)]
    assert {(child["parent"], child["effort_s"], child["clip"]) for child in children} == {(old.id, None, 4)}
    assert problem.evaluate(children[0], [old]).metrics["validation_skill"] > 0


def test_noise_and_decay_keep_a_long_training_from_learning_a_few_flights_by_heart():
    problem = PitchProblem(flights=6, horizon=10)
    long = {"inputs": problem.data.channels[:12], "lags": 1, "layers": [{"cell": "lstm", "size": 16}], "effort_s": 1}

    def fitness(**guard):  # one unguarded training can be lucky
        structures = (long | {"decay": 0, "dropout": 0, "seed": seed} | guard for seed in range(3))
        return np.mean([problem.evaluate(structure, []).fitness for structure in structures])

    assert min(fitness(noise=0.4), fitness(decay=2)) > fitness() + 0.2


def test_the_average_takes_networks_whose_errors_cancel_and_leaves_a_bad_one(problem):
    good = evaluated(problem, SMALL)

    def biased(bias):
        network = Network.decode(good.weights)
        network.weights["readout"][-1] += bias
        return network

    assert sorted(choose_members([biased(3), biased(4), biased(50), biased(-3)], problem.data)) == [0, 3]


def test_the_average_takes_the_winners_of_other_lineages_beside_a_family_that_fills_the_top():
    ranked = [Candidate(str(at), {"founder": 1}, -at, origin=Origin(0, 0, "", str(max(at, 999)))) for at in range(1030)]
    assert [int(each.id) for each in shortlist(ranked)] == [*range(16), *range(1000, 1015)]


def test_the_members_of_the_average_are_chosen_without_the_validation_or_test_flights(problem, monkeypatch):
    networks = [Network.decode(evaluated(problem, SMALL | {"seed": seed}).weights) for seed in range(6)]
    splits, windows = [], type(problem.data).windows
    monkeypatch.setattr(type(problem.data), "windows", lambda *given: splits.append(given[1]) or windows(*given))
    assert len(set(choose_members(networks, problem.data))) == 3
    assert splits == ["training"]


def test_the_average_recovers_from_leaders_that_lack_inputs_and_reads_no_test_flight_to_do_so(tmp_path):
    """Selection that fits the validation flights drops the inputs that those flights can do without."""
    clean, poisoned = (PitchProblem(flights=6, cost_s=0.05) for _ in range(2))
    for first, end in poisoned.data.layout.stretches["test"]:
        poisoned.data.rows[first:end] *= -2
    leaders = [evaluated(clean, SMALL | {"inputs": ["Pitch"], "seed": seed}) for seed in range(3)]
    averaged = clean.export_average(leaders, tmp_path / "clean")
    assert averaged.assessment["test_mse"] < 0.8 * min(clean.test_errors(each.weights).model for each in leaders)
    assert set(averaged.members) <= {each.id for each in leaders}
    assert averaged.metrics["retrained_members"] == len(averaged.members) == 13
    assert poisoned.export_average(leaders, tmp_path / "poisoned").weights_sha256 == averaged.weights_sha256


def misled_average_and_best(tmp_path):
    problem = PitchProblem(flights=6, cost_s=0.05)
    rows, (_, *others) = problem.data.rows, problem.data.layout.channels.values()
    for first, end in problem.data.layout.stretches["training"]:  # there alone, every channel gives the answer away
        answer = np.diff(rows[first:end, 0]) / problem.data.task.change_spread
        rows[first : end - 1, 1:] = np.stack([each.mean + each.spread * answer for each in others], axis=1)
    leaders = [evaluated(problem, SMALL | {"inputs": ["Pitch"], "seed": seed}) for seed in range(6)]
    averaged = problem.export_average(leaders, tmp_path / "average")
    return averaged.assessment, problem.test_errors(leaders[0].weights)


def test_networks_that_are_good_only_on_the_training_flights_cannot_ruin_the_average(tmp_path):
    average, best = misled_average_and_best(tmp_path)
    assert average["test_skill"] > 0.85 * best.skill
    assert average["test_mse"] < 1.02 * best.model


def test_the_average_keeps_leaders_that_have_learnt_more_than_one_training_can(tmp_path):
    problem = PitchProblem(flights=6, cost_s=0.05)
    wide = SMALL | {"inputs": problem.data.channels, "effort_s": 0.5, "decay": 0.1}
    leaders = [evaluated(PitchProblem(flights=6), wide | {"seed": seed}) for seed in range(2)]
    of_a_subclass = [msgspec.structs.replace(each, structure={"own": each.id}) for each in leaders]
    for name, ranked in (("built-in", leaders), ("subclass", of_a_subclass)):
        problem.export_average(ranked, tmp_path / name)
        members = Average.decode((tmp_path / name / "weights.bin").read_bytes()).members
        assert {each.weights for each in leaders} < {each.encode() for each in members}


def test_the_shortlist_reaches_below_a_family_that_fills_the_top():
    ranked = [Candidate(str(at), {"founder": 1 + at // 400}, -at) for at in range(1000)]
    assert [int(each.id) for each in shortlist(ranked)] == [*range(16), 400, 800]


def test_breeding_varies_every_part_and_stays_valid(problem):
    rng, breeder = Random(0), Breeder(problem.data.channels, "Pitch", 2)
    lineage = [Candidate("0" * 32, problem.random(rng), 0.0)]
    for _ in range(1000):
        lineage.append(Candidate("0" * 32, problem.breed([lineage[-1], rng.choice(lineage)], rng), 0.0))
    genomes = [breeder.parse(each.structure) for each in lineage]
    assert max(genome.weight_count for genome in genomes) <= MAX_BRED_WEIGHTS
    assert {layer.cell for genome in genomes for layer in genome.layers} == {"elman", "gru", "lstm"}
    assert {len(genome.layers) for genome in genomes} == {1, 2, 3}
    for part in ("inputs", "lags", "rate", "ridge", "dropout", "decay", "noise"):
        assert len({getattr(genome, part) for genome in genomes}) > 2


@pytest.mark.parametrize(
    ("structure", "message"),
    [
        (None, "Expected `object`"),
        ({"x": 1}, "unknown field `x`"),
        (SMALL | {"inputs": ["Pitch", "Rol"]}, "no usable channel 'Rol'; the nearest is 'Roll'"),
        (SMALL | {"inputs": ["Roll"]}, "must include the target"),
        (SMALL | {"inputs": ["Pitch", "Pitch"]}, "twice"),
        (SMALL | {"layers": [{"cell": "gru", "size": 10**9}]}, "<= 128"),
        (SMALL | {"layers": [{"cell": "transformer", "size": 4}]}, "transformer"),
    ],
)
def test_nonsense_gets_a_clear_error(problem, structure, message):
    with pytest.raises(InvalidInput, match=message):
        problem.evaluate(structure, [])


def test_whole_numbers_may_be_spelled_as_floats(problem):
    spelled = SMALL | {"lags": 2.0, "layers": [{"cell": "gru", "size": 8.0}]}
    assert problem.evaluate(spelled, []) == problem.evaluate(SMALL, [])


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"cost": 1}, "no option 'cost'; the nearest is 'cost_s'"),
        ({"cost_s": 0.001}, r">= 0.05 - at `cost_s`"),
        ({"channels": ["Rol"]}, "nearest is 'Roll'"),
        ({"data": "/no/such/folder"}, "no flight log at /no/such/folder"),
    ],
)
def test_a_wrong_option_is_named(options, message):
    with pytest.raises(InvalidInput, match=message):
        PitchProblem(**options)


def test_no_evaluation_reads_a_test_flight_and_no_training_a_validation_flight():
    clean, poisoned = PitchProblem(flights=6), PitchProblem(flights=6)
    for first, end in poisoned.data.layout.stretches["test"]:
        poisoned.data.rows[first:end] = np.nan
    assert search(poisoned, 4, population=2) == search(clean, 4, population=2)
    networks = [Network.decode(each.weights) for each in search(clean, 6, population=6)]
    assert choose_members(networks, poisoned.data) == choose_members(networks, clean.data)
    for first, end in poisoned.data.layout.stretches["validation"]:
        poisoned.data.rows[first:end] *= 2
    for structure in (SMALL, SMALL | {"noise": 0.25}):
        assert poisoned.evaluate(structure, []).weights == clean.evaluate(structure, []).weights


@pytest.mark.parametrize("horizon", [1, 10])
@pytest.mark.parametrize("extra", [0, 1, 51, 52, 53, 500])
def test_windows_score_each_row_once_and_stay_in_their_stretch(horizon, extra):
    first, end = 7, 7 + WINDOW + horizon + extra
    windows = tile([(first, end)], horizon)
    scored = [row for start, skipped in windows for row in range(start + skipped, start + WINDOW)]
    assert scored == list(range(first + WARM_UP, end - horizon))
    assert windows[:, 0].min() == first


@pytest.mark.parametrize("horizon", [1, 70])
def test_a_forecast_has_the_error_that_scoring_finds(horizon):
    problem = PitchProblem(flights=3, horizon=horizon)
    data, network = problem.data, Network.decode(problem.evaluate(SMALL, []).weights)
    ((first, end),) = data.layout.stretches["test"]
    rows = data.rows[first:end, [data.channels.index(name) for name in SMALL["inputs"]]]
    found = forecast(network, rows, [(0, len(rows))])
    assert found.errors[:2] == pytest.approx(score(network, data, data.windows("test"))[:2], rel=1e-4)
    assert list(np.flatnonzero(np.isnan(found.predicted))) == list(range(WARM_UP))


def test_loading_imports_no_heavy_library():
    script = "import sys; from evoring.pitch import PitchProblem; PitchProblem(); print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert "numpy" in loaded
    assert not {"polars", "onnx", "onnxruntime", "matplotlib"} & set(loaded)


def test_the_average_trains_no_network_that_a_subclass_may_forbid(tmp_path, monkeypatch):
    class Narrow(PitchProblem):
        def breed(self, parents, rng):
            return super().breed(parents, rng) | {"inputs": ["Pitch"]}

    problem = Narrow(flights=6, cost_s=0.05)
    leaders = [evaluated(problem, SMALL | {"inputs": ["Pitch"], "seed": seed}) for seed in range(3)]
    monkeypatch.setattr(problem, "_train", lambda *_: pytest.fail("a network was trained"))
    assert problem.export_average(leaders, tmp_path / "average").metrics["retrained_members"] == 0
