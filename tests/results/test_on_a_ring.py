"""From a search on real peers to a result, through the command line."""

import csv
import json
import math
import runpy
import shutil
import signal

from evoring.model.export import read_manifest
from evoring.pitch import PitchProblem
from evoring.pitch.baselines import ridge_regression
from evoring.pitch.net.network import Network
from evoring.pitch.net.training import score
from tests.results.fixtures.trying import EXAMPLE
from tests.ring.conftest import launch, new_ring, show_logs  # noqa: F401
from tests.ring.harness import ask, contents, evoring, write_search

PITCH = """
[problem.options]
cost_s = 0.05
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
    first, *_, last = ask("top", "--dir", tmp_path / "ring", "--lineages")["candidates"]
    assert first["lineage"] != last["lineage"] and first["fitness"] > last["fitness"]
    assert last["lineage"] in evoring("top", "--dir", "ring", "--lineages", cwd=tmp_path).stdout
    evoring("get", "--dir", "ring", last["id"], "--weights", "last.bin", cwd=tmp_path)
    Network.decode((tmp_path / "last.bin").read_bytes())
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
    lineages = ring.anyone.lineages(8).candidates
    assert lineages[0].id == best.id and len({ring.anyone.get(each.id).origin.lineage for each in lineages}) == 8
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


def test_an_export_through_one_peer_is_whole_while_one_holder_is_silent_and_another_is_empty(tmp_path, new_ring):  # noqa: F811
    ring = new_ring(write_search(tmp_path / "search"), 5)
    ring.start()
    for number in range(60):  # more than one page can carry
        ring.anyone.submit({"x": 10 + number, "note": "n" * 60_000})
    ring.anyone.stop()
    ring.await_finish()
    expected = {each.id: ring.anyone.get(each.id) for each in ring.anyone.archive()}
    sizes = [len(page.candidates) for page in ring.anyone.full_pages()]
    assert len(sizes) > 1 and sum(sizes) == len(expected) > 60

    ring.kill(1)
    shutil.rmtree(ring.data(1))
    ring.processes[2].send_signal(signal.SIGSTOP)
    ring.boot(1)
    manifest = ask("export", ring.run_file, "--at", ring.http[1], "--wait", 60, "--out", tmp_path / "out")
    with (tmp_path / "out" / "archive.csv").open() as table:
        rows = list(csv.DictReader(table))
    assert sorted(row["id"] for row in rows) == sorted(expected)
    for row in rows:
        entry, exported = expected[row["id"]], (float(row["fitness"]), json.loads(row["structure"]))
        assert (*exported, row["parents"].split()) == (entry.fitness, entry.structure, entry.parents)
    assert any("did not answer" in note for note in manifest["notes"])
