"""From a search on real peers to a result, through the command line."""

import json
import math
import runpy
import shutil

from evoring.model.export import read_manifest
from evoring.pitch import PitchProblem
from evoring.pitch.baselines import ridge_regression
from evoring.pitch.net.network import Network
from evoring.pitch.net.training import score
from tests.results.test_try import EXAMPLE
from tests.ring.conftest import launch, new_ring  # noqa: F401
from tests.ring.harness import ask, contents, evoring

PITCH = """
[islands]
count = 1
population = 6
draw_every = 10
[archive]
size = 10
[stop]
evaluations = 300
"""


def test_the_winner_beats_persistence_and_ridge_on_flights_that_the_search_never_saw(tmp_path, launch):  # noqa: F811
    (tmp_path / "search.toml").write_text(PITCH)
    launch("run", tmp_path / "search.toml", "--peers", 2, dir=tmp_path / "ring").wait()
    disks = contents(tmp_path / "ring")
    evoring("export", "--dir", "ring", "--top", 1, cwd=tmp_path)
    evoring("plot", "--dir", "ring", "--out", "plot.svg", cwd=tmp_path)
    assert contents(tmp_path / "ring") == disks
    assert "no best has been recorded" not in (drawing := (tmp_path / "plot.svg").read_text())
    assert "Pitch, 1 ahead" in drawing

    (winner,) = read_manifest(tmp_path / "export").candidates
    assert winner.reproduces
    figures = winner.assessment
    assert figures["test_mse"] < figures["test_ridge_mse"] < figures["test_persistence_mse"]
    unseen = PitchProblem(seed=12345, flights=60).data
    networks = (
        Network.decode((tmp_path / "export" / "1" / "weights.bin").read_bytes()),
        ridge_regression(PitchProblem().data),
    )
    ours, ridge = (score(network, unseen, unseen.windows("test")) for network in networks)
    assert ours.model < ridge.model < ridge.persistence


def test_the_example_runs_is_exported_from_live_peers_and_seeds_another_run(tmp_path, new_ring, launch):  # noqa: F811
    search = shutil.copytree(EXAMPLE.parent, tmp_path / "route") / "search.toml"
    search.write_text(search.read_text().replace("10_000", "3000"))
    ring = new_ring(search, 2)
    ring.start()
    ring.await_finish()
    out = search.parent / "first"
    manifest = ask("export", *ring.at, "--out", out)
    best, entries = ring.anyone.best(), list(ring.anyone.archive())
    assert manifest["notes"] == []
    assert manifest["archive_entries"] == len(entries) == len((out / "archive.csv").read_text().splitlines()) - 1
    assert manifest["candidates"][0]["rescored"] == best.fitness
    route = runpy.run_path(search.parent / "route.py")["Route"]()
    tour = [route.places[stop] for stop in (0, *json.loads((out / "1" / "structure.json").read_text()), 0)]
    assert sum(map(math.dist, tour, tour[1:])) == best.fitness < 3000  # a random one is about 5,000 long
    evoring("plot", *ring.at, "--out", tmp_path / "plot.png")
    assert (tmp_path / "plot.png").read_bytes().startswith(b"\x89PNG")

    search.write_text(search.read_text().replace("3000", "20").replace("[problem]", '[problem]\nseed_from = "first"'))
    launch("run", search, "--peers", 1, dir=tmp_path / "second").wait()
    second = ask("export", "--dir", tmp_path / "second", "--out", tmp_path / "out")
    assert second["notes"] == []
    assert second["candidates"][0]["rescored"] <= best.fitness
