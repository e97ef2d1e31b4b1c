"""Does what `status` and the refusals advise, on real processes, and sees that it helps."""

import re
import resource
import shutil
import typing
from dataclasses import replace
from pathlib import Path

import pytest

from evoring.model.errors import Conflict
from evoring.model.views import ObstacleKind
from tests.ring.fixtures.bad_disks import fill
from tests.ring.fixtures.changes import ANYWHERE, ids_of, listed, open_ring
from tests.ring.harness import PROBLEM, ask, evoring, refusal, until, write_search

FOLLOWED_IN_VIRTUAL_TIME = {"no_room", "refilling", "lost_leaders"}  # by peer/test_configure.py and test_recover.py
FOLLOWED_IN_VIRTUAL_TIME |= {"importing", "not_imported"}  # by peer/test_imports.py
FOLLOWED_IN_VIRTUAL_TIME |= {"left_out"}  # by peer/test_failed_imports.py
FOLLOWED_IN_VIRTUAL_TIME |= {"lost_disks"}  # by peer/test_lost_disks.py
FOLLOWED_IN_VIRTUAL_TIME |= {"no_progress"}  # by peer/test_no_progress.py
FOLLOWED_IN_VIRTUAL_TIME |= {"done_early"}  # by peer/test_done_early.py
FOLLOWED_IN_VIRTUAL_TIME |= {"mixed_scores"}  # shown by peer/test_samples.py; ring/test_forks.py scores again
FOLLOWED_IN_VIRTUAL_TIME |= {"lost_entries", "held_back", "old_counts"}  # by peer/test_true_status.py
FOLLOWED_IN_VIRTUAL_TIME |= {"unfound_entries"}  # by peer/test_lost_entries.py
FOLLOWED_IN_VIRTUAL_TIME |= {"vital_zone", "lost_zone", "second_zone"}  # by peer/test_lost_zones.py
FOLLOWED_IN_VIRTUAL_TIME |= {"slow_link", "slow_disk"}  # by peer/test_bundles.py
FOLLOWED_IN_VIRTUAL_TIME |= {"passed_over"}  # by peer/test_slow_peers.py
FOLLOWED_IN_VIRTUAL_TIME |= {"stuck"}  # by peer/test_ailing_peers.py
FOLLOWED_IN_VIRTUAL_TIME |= {"forked"}  # by peer/test_recover.py
ASK_FOR_NOTHING = {"forgetting", "no_token", "lost_weights"}  # they tell what happened, or mend themselves

AILING = """
import os

class Ailing(Hill):
    def evaluate(self, structure, parents):
        ailment = Path(f"ailment-{os.environ.get('EVORING_PEER')}")
        if (kind := ailment.exists() and ailment.read_text()) == "failing" and structure["x"] % 0.01 < 0.006:
            raise OSError("the sensor file is away")
        time.sleep(0.12 if kind == "slow" else 0)
        return super().evaluate(structure, parents)
"""


def advised(ring, peer, kind, words):
    """The peers that this obstacle names, once the peer shows it."""
    (obstacle,) = until(lambda: [o for o in ring.clients[peer].status().obstacles if o.kind == kind], kind)
    assert words in obstacle.remedy
    return listed(obstacle.peers)


def cleared(ring, peer, *kinds):
    until(lambda: not {o.kind for o in ring.clients[peer].status().obstacles} & set(kinds), f"the end of {kinds}")


def at(ring, peer):
    return ring.run_file, "--at", ring.http[peer]


def test_a_ring_that_loses_peers_one_by_one(tmp_path, new_ring, launch):
    ring = new_ring(write_search(tmp_path), 0)
    ring.boot(*ring.add(5))
    advised(ring, 0, "not_started", "`evoring start")
    evoring("start", *ring.at, "--min-peers", 5, "--wait", 60)
    ring.await_voting(*range(5))
    ids = ids_of(ring, *range(5))
    assert "`drain`" in refusal("retire", *ring.at, ids[4])

    ring.kill(4)
    down = advised(ring, 0, "down", "`evoring launch --ids`")
    assert "`retire`" in refusal("drain", *at(ring, 0), down)
    there = ("--host", "localhost", *ANYWHERE[2:], "--ids", down, "--join", ring.listen[0])
    spare = launch("launch", ring.run_file, *there, dir=tmp_path / "spare")
    cleared(ring, 0, "down")
    until(lambda: spare.ask(ids[4], lambda client: client.this_peer().voting), "its vote")

    fill(ring, 3)
    evoring("drain", *at(ring, 0), advised(ring, 0, "disk", "`evoring drain`"))
    cleared(ring, 0, "disk", "leaving")
    assert ring.processes[3].wait(60) in (0, 1)  # 1: its own disk lacks what it has handed over

    spare.kill()
    spare.kill_peers()
    advised(ring, 0, "thin_margin", "`evoring retire`")
    assert advised(ring, 0, "down", "`evoring retire`") == down
    assert "`evoring status --peers`" in refusal("retire", *at(ring, 0), "--host", "127.0.0.9")
    assert re.search(rf"^{down} +localhost +127.0.0.1:\d+ .* down", evoring("status", *ring.at, "--peers").stdout, re.M)
    assert len(ask("status", *ring.at, "--peers")["peer_list"]) == 4
    assert ask("retire", *at(ring, 0), "--host", "localhost", "--wait", 30) == {"retired": [ids[4]]}
    cleared(ring, 0, "down", "thin_margin")

    ring.kill(2)
    advised(ring, 0, "few_copies", "add a machine")
    ring.boot(*ring.add(1))
    cleared(ring, 0, "few_copies")
    ring.await_voting(5)

    ring.kill(1)
    advised(ring, 0, "no_majority", "Start them with their disks")
    ring.boot(1, 2)
    cleared(ring, 0, "no_majority", "unheard")
    evoring("best", *at(ring, 0), "--wait", 30)


def test_a_ring_that_has_lost_its_majority(tmp_path, new_ring):
    ring = open_ring(new_ring, write_search(tmp_path), 5)
    best, gone = until(ring.anyone.best, "a best"), listed(ids_of(ring, 2, 3, 4))
    until(lambda: len(ring.clients[0].top(20).candidates) == 20, "leaders")
    ring.kill(2, 3, 4)
    advised(ring, 0, "no_majority", "`evoring recover`")
    for words in (
        ("best",),
        ("stop",),
        ("retire", gone),
        ("configure", "archive.size=30"),
        ("drain", *ids_of(ring, 1)),
    ):
        assert "`evoring recover`" in evoring(words[0], *at(ring, 0), *words[1:], "--wait", 0, code=1).stderr

    outputs = {"top": (), "export": ("--out", tmp_path / "export"), "history": ("--out", tmp_path / "history.csv")}
    for command, options in outputs.items():
        assert "--partial" in evoring(command, *at(ring, 0), *options, "--wait", 0, code=1).stderr
        assert "incomplete" in evoring(command, *at(ring, 0), *options, "--partial").stderr
    top = ask("top", *at(ring, 0), "--partial")
    assert top["exact_to"] == 0 and len(top["candidates"]) == 10 and top["candidates"][0]["fitness"] >= best.fitness
    assert (tmp_path / "export" / "5" / "weights.bin").exists()

    ring.boot(*ring.add(1))  # a new machine cannot help, and must not begin a second ring
    until(lambda: ring.events(5, "applying"), "the end of its check, during which the advice is to wait")
    advised(ring, 5, "applying", "`evoring recover`")
    assert "`evoring start`" not in evoring("status", *at(ring, 5)).stdout
    assert "works again" in evoring("recover", *at(ring, 5), "--at", ring.http[0], "--confirm").stdout
    cleared(ring, 0, "no_majority")
    ring.await_voting(5)

    ring.kill(0, 1, 5)  # a power cut, after which one stays away
    ring.boot(0, 1)
    absent = advised(ring, 0, "unheard", "`evoring recover`")
    assert listed(ask("recover", *at(ring, 0), "--confirm")["given_up"]) == absent
    cleared(ring, 0, "unheard", "down")
    assert ask("best", *at(ring, 1))["fitness"] >= best.fitness


def test_a_run_whose_disks_are_all_gone(tmp_path, new_ring):
    ring = open_ring(new_ring, write_search(tmp_path), 2)
    for again in range(2):
        ring.kill(0, 1)
        for peer in (0, 1):
            shutil.rmtree(ring.data(peer))
        ring.boot(0, 1)
        assert "`evoring start --anew`" in refusal("start", *ring.at, "--min-peers", 2, "--wait", 60).split(": ", 1)[1]
        assert "started before" in str(conflict(lambda: ring.anyone.start(2)))  # a client that keeps no ticket
        assert "has started" in evoring("start", *ring.at, "--min-peers", 2, "--anew").stdout
        assert "already" in evoring("start", *ring.at, "--anew").stdout
        assert len(list(tmp_path.glob("started-*.ticket"))) == 2 + again


def test_a_ring_whose_machines_ail(tmp_path, new_ring):
    search = write_search(tmp_path, problem="options.sleep_s = 0.01", outputs=["ailment-1", "ailment-2"])
    (tmp_path / "hill.py").write_text(PROBLEM + AILING)
    search.write_text(search.read_text().replace(":Hill", ":Ailing"))
    ring = new_ring(search, 3)
    (tmp_path / "ailment-2").write_text("slow")
    ring.start()
    (tmp_path / "ailment-1").write_text("failing")
    assert advised(ring, 0, "failing", "`evoring failures`") == "1"
    assert "the sensor file is away" in evoring("failures", *ring.at).stdout
    assert advised(ring, 0, "slow", "other load on their machines") == "2"
    for peer in (1, 2):
        (tmp_path / f"ailment-{peer}").write_text("")
    cleared(ring, 0, "slow")

    fill(ring, *ring.ids)
    advised(ring, 0, "unsaved", "Free space")
    for process in ring.processes.values():
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    cleared(ring, 0, "unsaved", "disk", "failing")

    (tmp_path / "ailment-2").write_text("slow")
    enough = max(map(ring.evaluations, ring.ids)) + 200
    evoring("stop-rules", *ring.at, "--evaluations-per-peer", enough)
    advised(ring, 0, "not_done", "`evoring stop`")
    evoring("stop", *ring.at)
    ring.await_finish()
    assert ring.evaluations(2) < enough


def test_two_rings_from_one_run_file(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 0)
    ring.add(2)
    for peer in (0, 1):  # each from a copy of its own, and out of the other's reach
        (copy := tmp_path / f"copy-{peer}").mkdir()
        ring.processes[peer] = ring.spawn(replace(ring.command(peer), join=()), f"peer-{peer}")
        evoring("start", shutil.copy(ring.run_file, copy), "--at", ring.http[peer], "--wait", 60)
        until(ring.clients[peer].best, "a result")
    ring.kill(1)
    ring.boot(1)
    advised(ring, 0, "other_ring", "Export one, stop it, and start its machines on empty folders")
    evoring("export", *at(ring, 1), "--out", tmp_path / "export")
    ring.kill(1)
    shutil.rmtree(ring.data(1))
    ring.boot(1)
    until(lambda: ring.clients[1].status().members == ring.clients[0].status().members == (0, 1), "one ring")


def conflict(request):
    with pytest.raises(Conflict) as refused:
        request()
    return refused.value


def test_every_kind_of_obstacle_is_followed_up():
    here = set(re.findall(r'advised\(ring, \d, "(\w+)"', Path(__file__).read_text())) | {"leaving"}
    assert set(typing.get_args(ObstacleKind)) - here == FOLLOWED_IN_VIRTUAL_TIME | ASK_FOR_NOTHING
