"""Runs that real processes of a release began. They need that release's source, from the repository's history."""

import pytest

from evoring.host.network.envelope import WIRE_VERSION
from tests.ring.harness import Ring, ask, evoring, until, write_search


@pytest.mark.parametrize("finishes", [False, True])
def test_a_run_of_the_last_release_opens_whole_and_then_grows(tmp_path, old, finishes, request):
    ring = Ring(tmp_path, write_search(tmp_path, stop="duration_s = 5000"), 5, env=old)
    request.addfinalizer(ring.close)

    def before(*arguments):
        return ask(arguments[0], *ring.at, *arguments[1:], "--wait", 60, env=old)

    ring.boot(*ring.ids, env=old)
    before("start")
    kept = {before("submit", f'{{"x": {100 + n}}}')["id"] for n in range(3)}
    rules = before("stop-rules", "--evaluations", 10**6, "--remove", "duration_s")
    ring.kill(4)
    before("retire", 4)
    if finishes:
        before("stop")
        until(lambda: all(ring.events(peer, "finished") for peer in range(4)), "the finish")

    ring.processes[0].terminate()
    ring.processes[0].wait(20)
    ring.boot(0)
    assert ring.processes[0].wait(30) == 2
    assert "speaks wire version 1" in (tmp_path / "peer-0.log").read_text()
    best, evaluations = before("best"), before("status")["evaluations"]
    for peer in (1, 2, 3):
        ring.processes[peer].terminate()
    assert [ring.processes[peer].wait(20) for peer in (1, 2, 3)] == [0, 0, 0]

    ring.boot(0, 1, 2, 3)
    ring.await_voting(0, 1, 2, 3)
    assert ring.anyone.best().fitness >= best["fitness"]
    assert kept <= {entry.id for entry in ring.anyone.archive()}
    status = ask("status", *ring.at)
    assert (status["state"], status["stop"]) == ("finished" if finishes else "running", rules)
    assert (status["down"], status["retired"]) == ([], [4])
    until(lambda: ring.anyone.status().members == (0, 1, 2, 3), "the retired peer to be removed")
    until(lambda: ring.anyone.status().evaluations >= evaluations, "the count to be whole")
    assert {until(lambda p=peer: ring.clients[p].this_peer().restart, "a report").outcome for peer in range(4)} == {
        "resumed"
    }

    ring.boot(4, env=old)
    assert ring.processes[4].wait(30) == 2
    assert f"speaks wire version {WIRE_VERSION}" in (tmp_path / "peer-4.log").read_text()

    if finishes:
        evoring("continue", *ring.at)
    ring.boot(*ring.add(1))
    ring.await_voting(5)
    ring.await_evaluations(5, 5)
    ring.await_evaluations(0, 5)
    evoring("drain", *ring.at, 1, "--until-left")
    assert all(ring.anyone.get(id) for id in kept)
    evoring("stop", *ring.at)
    ring.await_finish(0, 2, 3, 5)


def test_a_killed_ring_that_had_skipped_epochs_needs_no_recover_and_a_late_disk_undoes_nothing(
    tmp_path, release, request
):
    ring = Ring(tmp_path, write_search(tmp_path, stop="duration_s = 5000"), 3, env=(old := release("c58b34c")))
    request.addfinalizer(ring.close)

    def before(*arguments):
        return ask(arguments[0], *ring.at, *arguments[1:], "--wait", 60, env=old)

    ring.boot(*ring.ids, env=old)
    before("start")
    kept = {before("submit", f'{{"x": {100 + n}}}')["id"] for n in range(3)}
    ring.kill(0)
    for size in (30, 31):
        before("configure", f"archive.size={size}")
    ring.kill(1, 2)
    ring.boot(0, env=old)
    before("recover", "--confirm")
    before("configure", "archive.size=40")
    best = before("best")
    ring.kill(0)

    ring.boot(0, 1)
    until(lambda: ring.clients[0].status().members == (0, 3), "the late disk to join")
    assert until(ring.clients[0].best, "the best").fitness >= best["fitness"]
    assert kept <= {entry.id for entry in ring.clients[0].archive()}
    assert ring.clients[0].status().settings == {"archive.size": 40}
    assert ring.events(0, "disk_error") == ring.events(1, "disk_error") == []
