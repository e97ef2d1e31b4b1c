"""Exports from disks that the tests write themselves; test_on_a_ring.py has real ones."""

import csv
import io
import runpy
import shutil
import sqlite3
from contextlib import closing
from random import Random

import msgspec
import numpy as np
import onnxruntime
import pytest

from evoring import Candidate
from evoring.evaluate.problem import load
from evoring.evaluate.seeding import Seeded
from evoring.launch.creation import create_run
from evoring.model.candidate import structure_id
from evoring.model.errors import InvalidInput
from evoring.model.export import read_candidate, read_manifest
from evoring.model.search import ProblemSettings, Search
from evoring.peer.storage import schema
from evoring.pitch import PitchProblem
from evoring.pitch.data.dataset import WARM_UP, WINDOW
from evoring.results.collect import top_of
from evoring.results.seal.folders import Folders
from tests.disks import from_disks
from tests.pitch.support import evaluated
from tests.results.fixtures.export import (
    hill,
    hill_ring,
    pitch,  # noqa: F401
    put,
    table,
)
from tests.ring.harness import ask, contents, evoring, refusal

# ruff: noqa: F811


@pytest.mark.parametrize(("direction", "sign"), [("maximize", 1), ("minimize", -1)])
def test_export_merges_the_disks_and_changes_none(tmp_path, direction, sign):
    entries = [hill(x, -sign * (x - 0.25)) for x in range(1, 7)]
    worse_twin = msgspec.structs.replace(entries[0], fitness=-sign * 50.0, weights=b"worse")
    disks = [[worse_twin, *entries[3:]], entries[2::-1], [*entries[1:5], worse_twin]]
    run = hill_ring(tmp_path, disks, f'direction = "{direction}"\noptions = {{sign = {sign}, sleep_s = 0}}')
    before = contents(tmp_path / "ring")

    assert evoring("export", "--dir", tmp_path / "ring", "--top", 2, cwd=tmp_path).stderr == ""
    assert contents(tmp_path / "ring") == before
    out = tmp_path / "export"
    rows = table(out / "archive.csv")
    assert [(row["id"], float(row["fitness"])) for row in rows] == [(each.id, each.fitness) for each in entries]
    exported = read_manifest(out).candidates
    assert [read_candidate(out, entry) for entry in exported] == entries[:2]
    assert [entry.rescored for entry in exported] == [each.fitness for each in entries[:2]]
    assert not any(key.encode() in data for key in (run.secret, run.api_token) for data in contents(out).values())
    assert "never replaces" in refusal("export", "--dir", tmp_path / "ring", "--out", out)


def test_a_fitness_that_does_not_repeat_is_reported(tmp_path):
    hill_ring(tmp_path, [[hill(1, 7.0), hill(2)]])
    warnings = evoring("export", "--dir", tmp_path / "ring", "--out", tmp_path / "out").stderr
    assert warnings == "evoring: candidate 1 was archived at 7.0 and now scores -0.75\n"


@pytest.mark.parametrize(
    ("code", "cause"), [("import absent", "No module named"), ("import os; os._exit(9)", "status 9")]
)
def test_a_problem_that_no_longer_loads_does_not_cost_the_export(tmp_path, code, cause):
    hill_ring(tmp_path, [[hill(1)]])
    (tmp_path / "search" / "hill.py").write_text(code)
    assert cause in evoring("export", "--dir", tmp_path / "ring", "--out", tmp_path / "out").stderr
    assert (tmp_path / "out" / "1" / "weights.bin").read_bytes() == b"w1"


VANDAL = """
class Vandal(Hill):
    def _spoil(self, candidate):
        x = candidate.structure.pop("x")
        candidate.metrics["spoilt"] = 1.0
        return x

    def rescore(self, candidate):
        return Result(-abs(self._spoil(candidate) - self.peak))

    def assess(self, candidate):
        return {"x": self._spoil(candidate)}

    def export(self, candidate, folder):
        (folder / "x").write_text(str(self._spoil(candidate)))

    def breed(self, parents, rng):
        return {"x": self._spoil(parents[0]) + 0.5, "of": parents[0].id}

    def evaluate(self, structure, parents):
        return Result(self._spoil(parents[0]))

Hill = Vandal
"""


def test_code_that_changes_its_arguments_changes_no_export_and_no_seed(tmp_path):
    hill_ring(tmp_path, [[hill(1), hill(2)]])
    (module := tmp_path / "search" / "hill.py").write_text(module.read_text() + VANDAL)
    evoring("export", "--dir", tmp_path / "ring", "--out", tmp_path / "out")
    best = read_manifest(tmp_path / "out").candidates[0]
    assert (best.structure, best.metrics, best.notes) == ({"x": 1}, {}, [])
    assert (best.rescored, best.assessment, (tmp_path / "out" / "1" / "x").read_text()) == (-0.75, {"x": 1}, "1")
    seeded, rng = Seeded(runpy.run_path(module)["Hill"](), tmp_path / "out"), Random(1)
    seeds = [seeded.random(rng), seeded.random(rng)]
    child = next(each for _ in range(50) if "of" in (each := seeded.random(rng)))
    for _ in range(2):
        assert [seeded.evaluate(seed, []).fitness for seed in seeds] == [-0.75, -1.75]
        assert seeded.evaluate(child, []).fitness == child["x"] - 0.5


def test_text_stays_text_in_the_table(tmp_path):
    structure = "=1+1;=cmd()\n\x1b[2J"
    hill_ring(tmp_path, [[Candidate(structure_id(structure).hex(), structure, 1.0, metrics={"=a;@b\x1b": 2.0})]])
    done = evoring("export", "--dir", tmp_path / "ring", "--out", tmp_path / "out")
    content = (tmp_path / "out" / "archive.csv").read_text()
    assert "\x1b" not in content + done.stdout + done.stderr
    for separator in ",;":
        assert not any(
            cell[:1] in tuple("=@+") for row in csv.reader(io.StringIO(content), delimiter=separator) for cell in row
        )
    assert msgspec.json.decode(table(tmp_path / "out" / "archive.csv")[0]["structure"]) == structure


def test_damaged_missing_and_foreign_disks(tmp_path):
    run = hill_ring(tmp_path, [[hill(1)], [hill(2)], [hill(3)]])
    folders = [tmp_path / "ring" / f"peer-{peer}" for peer in range(3)]
    (folders[0] / "peer.db-wal").unlink()
    (folders[0] / "peer.db").write_bytes(b"rubbish" * 1000)
    shutil.rmtree(folders[1])
    candidates, (damaged, missing), *_ = from_disks(run, folders, 5)
    assert candidates == [hill(3)]
    assert "peer-0/peer.db is damaged" in damaged
    assert "2 of 3 peers" in missing
    (folders[2] / "evoring-v1.peer-2.run-0123").touch()
    assert "another run" in refusal("export", tmp_path / "ring" / "run.toml", "--data", *folders)


def test_exactly_the_best_keep_their_weights_in_whatever_order_they_are_read(tmp_path):
    order = Random(0).sample(range(1, 41), 40)
    run = hill_ring(tmp_path, [[hill(x) for x in order[:30]], [hill(x) for x in order[10:]]])
    candidates, *_ = from_disks(run, [tmp_path / "ring" / f"peer-{peer}" for peer in range(2)], 3)
    assert [each.weights for each in candidates] == [b"w1", b"w2", b"w3"] + [b""] * 37


@pytest.mark.parametrize("part", ["1", "average"])
def test_predict_and_onnx_give_the_error_that_the_export_states(pitch, tmp_path, part):
    log, manifest = pitch / "logs" / "flight-003.csv", read_manifest(pitch / "export")
    assert [entry.reproduces for entry in manifest.candidates] == [True, True]
    stated = manifest.candidates[0] if part == "1" else manifest.average
    evoring("predict", pitch / "export" / part, log, "--out", tmp_path / "out.csv", "--plot", tmp_path / "out.png")
    rows = np.genfromtxt(tmp_path / "out.csv", delimiter=",", names=True)
    assert len(rows) == 900
    error = np.nanmean((rows["predicted"] - rows["actual"]) ** 2)
    assert error == pytest.approx(stated.assessment["test_mse"], rel=1e-4)
    assert (tmp_path / "out.png").read_bytes().startswith(b"\x89PNG")

    flight = np.genfromtxt(log, delimiter=",", names=True, deletechars="", replace_space=" ")
    inputs = np.load(pitch / "export" / part / "network.npz")["inputs"]
    window = np.stack([flight[name][:WINDOW] for name in inputs], axis=1).astype(np.float32)
    session = onnxruntime.InferenceSession(pitch / "export" / part / "network.onnx")
    (predicted,) = session.run(["prediction"], {"rows": window[None]})
    np.testing.assert_allclose(predicted[0, WARM_UP:], rows["predicted"][WARM_UP:WINDOW], atol=1e-4)


@pytest.mark.parametrize("verdict", [True, False, None])
def test_predict_uses_the_average_whatever_validation_said_of_it(pitch, tmp_path, verdict):
    log, export = pitch / "logs" / "flight-003.csv", shutil.copytree(pitch / "export", tmp_path / "export")
    manifest = msgspec.json.decode((export / "export.json").read_bytes())
    manifest["average"]["is_better"] = verdict  # as format 2 wrote it
    if verdict is None:  # as 0.2.0 wrote it
        del manifest["average"]
    (export / "export.json").write_bytes(msgspec.json.encode(manifest))
    is_best = evoring("predict", export, log).stdout == evoring("predict", export, log, "--rank", 1).stdout
    assert is_best == (verdict is None)


def test_predict_takes_a_candidates_folder_and_explains_other_mix_ups(pitch):
    log, export = pitch / "logs" / "flight-003.csv", pitch / "export"
    second = evoring("predict", export / "2", log).stdout
    assert second == evoring("predict", export, log, "--rank", 2).stdout != evoring("predict", export, log).stdout
    assert "evoring export --dir" in refusal("predict", pitch / "ring", log)
    assert "comes first" in refusal("predict", log, export)
    assert "one log at a time" in refusal("predict", export, log.parent)


def test_predict_refuses_what_it_would_get_wrong(pitch, tmp_path):
    log, export = tmp_path / "log.csv", shutil.copytree(pitch / "export", tmp_path / "export")
    log.write_text("Time,Pitch\n" + "".join(f"{row},{row % 5}\n" for row in range(30)))
    assert "log.csv: it has no column" in refusal("predict", export, log)
    assert len(evoring("predict", export, log, "--allow-missing").stdout.splitlines()) == 31
    log.write_text("Time,Pitch\n" + "".join(f"{row / 10},{row % 5}\n" for row in range(30)))
    assert "0.1 s apart" in refusal("predict", export, log, "--allow-missing")
    for part in ("1", "average"):
        (export / part / "weights.bin").write_bytes((export / "2" / "weights.bin").read_bytes())
        assert "damaged or was changed" in refusal("predict", export / part, log)
    assert "not the folder of an export" in refusal("predict", tmp_path, log)


def test_networks_are_exported_where_the_flights_are_not(pitch, tmp_path):
    run_file = tmp_path / "run.toml"
    run_file.write_text((pitch / "ring" / "run.toml").read_text().replace(str(pitch / "logs"), str(tmp_path / "gone")))
    manifest = ask("export", run_file, "--data", pitch / "ring" / "peer-0", "--out", tmp_path / "out", "--top", 1)
    assert "not scored again: there is no flight log" in manifest["notes"][0]
    assert (tmp_path / "out" / "1" / "network.onnx").exists()


def test_seeds_bring_their_weights_and_are_scored_on_the_new_flights(pitch):
    settings = ProblemSettings(options={"flights": 3, "seed": 5}, seed_from=str(pitch / "export"))
    seeded, plain, rng = load(settings), PitchProblem(flights=3, seed=5), Random(0)
    seeds = [read_candidate(pitch / "export", entry) for entry in read_manifest(pitch / "export").candidates]
    assert seeded.identity.keys() - plain.identity.keys() == {"seed_from"}
    for seed in seeds:
        again = evaluated(seeded, seeded.random(rng))
        assert (again.id, again.weights) == (seed.id, seed.weights)
        assert again.fitness == plain.rescore(seed).fitness != seed.fitness
    later = [seeded.random(rng) for _ in range(30)]
    assert {structure["parent"] for structure in later} == {None, *(seed.id for seed in seeds)}
    child = next(structure for structure in later if structure["parent"])
    assert seeded.evaluate(child, []) == plain.evaluate(child, seeds) != plain.evaluate(child, [])
    with pytest.raises(InvalidInput, match="not the folder of an export"):
        load(ProblemSettings(seed_from=str(pitch)))


def test_fitnesses_come_from_the_records_when_a_label_is_damaged(tmp_path):
    def listed():
        with Folders(create_run(Search(), 1, {}), [tmp_path]) as source:
            return sorted((bytes.fromhex(each.id), each.fitness) for each in top_of(source.seal).candidates)

    candidates = [hill(x) for x in range(1, 6)]
    expected = sorted((bytes.fromhex(each.id), each.fitness) for each in candidates)
    with closing(sqlite3.connect(tmp_path / "peer.db", isolation_level=None)) as connection:
        schema.create(connection)
        put(connection, candidates)
        assert listed() == expected
        connection.execute("UPDATE archive SET fitness = 99 WHERE id = ?", expected[0][:1])
    assert listed() == expected[1:]
