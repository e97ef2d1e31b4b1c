"""The example that evolves a controller, as a ring of real peers with one distribution."""

import runpy
import shutil
from pathlib import Path

import numpy as np

from evoring.model.generations import Generation
from evoring.results.backup.folder import Backup
from tests.ring.harness import ask, evoring, until

EXAMPLE = Path(__file__).parents[2] / "examples" / "controller"


def test_it_outlasts_its_owner_all_peers_and_their_disks_and_its_winner_is_exported(tmp_path, new_ring):
    shutil.copytree(EXAMPLE, project := tmp_path / "project")
    (search := project / "search.toml").write_text(search.read_text().partition("[stop]")[0])
    (ring := new_ring(search, 3)).start()
    assert ring.run.archive.size == 64

    def saved():
        evoring("backup", *ring.at, "--out", tmp_path / "backup")
        return Generation.of(Backup.open(tmp_path / "backup").seal.generation).header

    def goes_on_from(header):
        later = until(lambda: (now := saved()).generation > header.generation + 30 and now, "later generations")
        assert later.descends_from(*header.name)
        return later

    first = until(lambda: all(ring.evaluations(peer) > 200 for peer in ring.ids) and saved(), "samples")
    owner = max(ring.ids, key=lambda peer: [each["step"] for each in ring.events(peer, "generation_made")][-1:])
    second = goes_on_from(first)
    ring.kill(owner)
    shutil.rmtree(ring.data(owner))
    ring.boot(owner)
    ring.await_voting(owner)
    third = goes_on_from(first)
    ring.kill(*ring.ids)
    ring.boot(*ring.ids)
    ring.await_voting(*ring.ids)
    assert goes_on_from(second).generation > third.generation
    last, made = saved(), ask("status", *ring.at)["evaluations"]
    ring.kill(*ring.ids)

    evoring("restore", tmp_path / "backup", "--dir", restored := tmp_path / "restored")
    search.write_text(f"{search.read_text()}[stop]\nevaluations = {made + 3000}\n")
    evoring("run", search, "--dir", restored, "--peers", 1, "--evaluators", 2)
    evoring("backup", "--dir", restored, "--out", tmp_path / "end")
    end = Generation.of(Backup.open(tmp_path / "end").seal.generation).header
    assert end.descends_from(*last.name) and end.generation > last.generation

    evoring("export", "--dir", restored, "--out", out := tmp_path / "export", "--top", 1)
    winner, episode = ask("winner", "--dir", restored), runpy.run_path(project / "swing_up.py")["episode"]
    net = dict(np.load(out / "winner" / "arrays.npz"))
    scores = [episode(net, seed) for seed in range(200)]
    assert abs(np.mean(scores) - winner["mean"]) < 6 * np.std(scores) / np.sqrt(min(winner["repeats"], 200))
    assert np.mean(scores) > 0.25  # a random network has about 0.05; see journal/one-distribution.md for the margin
