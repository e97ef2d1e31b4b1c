"""What an operator does to a running ring, as the manual describes it."""

import json
import os
import re
import signal
from dataclasses import replace

import pytest

from evoring.client import Client
from tests.ring.harness import ask, evoring, refusal, until, write_search


def test_a_rolling_restart_loses_nothing(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 4)
    ring.start()
    until(lambda: any(ring.events(peer, "archived") for peer in ring.ids), "an acknowledgement to put at risk")
    for peer in ring.ids:
        ring.await_evaluations(peer, 10)
        before, best = ring.evaluations(peer), until(ring.anyone.best, "a best")
        ring.processes[peer].terminate()
        assert ring.processes[peer].wait(20) == 0
        ring.boot(peer)
        ring.await_voting(peer)
        report = until(lambda peer=peer: ring.clients[peer].this_peer().restart, "a report")
        assert (report.outcome, report.evaluations >= before) == ("resumed", True)
        assert until(ring.clients[peer].best, "a best").fitness >= best.fitness
    acknowledged = {event["id"] for peer in ring.ids for event in ring.events(peer, "archived")}
    assert acknowledged
    assert acknowledged <= {entry.id for entry in ring.anyone.archive()}


def test_the_client_commands_read_submit_and_change_the_stop_rules(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path, stop="duration_s = 100_000"), 3)
    ring.start()
    assert "started already" in evoring("start", *ring.at).stdout
    hostile = {"x": 0.25, "note": "\x1b[2J[bold]"}
    (file := tmp_path / "structure.json").write_text(json.dumps(hostile), encoding="utf-8-sig")
    answer = ask("submit", *ring.at, file)
    assert (answer["fitness"], sorted(answer["holders"])) == (0, [0, 1, 2])
    assert answer["id"] in evoring("submit", *ring.at, "-", input=json.dumps(hostile)).stdout
    assert ask("best", *ring.at) == {"id": answer["id"], "fitness": 0, "structure": hostile}
    assert evoring("top", *ring.at, "-k", 1).stdout.split()[-2] == answer["id"]
    shown = evoring("get", *ring.at, answer["id"], "--weights", tmp_path / "weights").stdout
    assert "\\u001b[2J[bold]" in shown
    assert (tmp_path / "weights").read_bytes() == b"0.25" * 100
    assert "KeyError" in refusal("submit", *ring.at, "{}")
    assert "neither JSON nor a file" in refusal("submit", *ring.at, "{x: 1}")
    assert "0" * 32 in refusal("get", *ring.at, "0" * 32)
    until(lambda: "Running, and healthy" in evoring("status", *ring.at).stdout, "health")

    assert "nearest valid value is 1" in refusal("stop-rules", *ring.at, "--evaluations", 0)
    assert ask("stop-rules", *ring.at, "--evaluations", 10**9) == {"evaluations": 10**9, "duration_s": 100_000}
    ring.kill(2)
    with ring.held():
        goal = ring.evaluations(0) + 60
        evoring("stop-rules", *ring.at, "--evaluations-per-peer", goal, "--remove", "duration_s", "--wait", 30)
    ring.boot(2)
    last = json.loads(evoring("status", *ring.at, "--watch", "--json").stdout.splitlines()[-1])
    assert (last["state"], last["stop"]) == ("finished", {"evaluations": 10**9, "evaluations_per_peer": goal})
    assert min(map(ring.evaluations, ring.ids)) >= goal


def test_a_run_waits_for_a_dead_peer_until_it_is_retired(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 4)
    ring.start()
    assert "is up" in refusal("retire", *ring.at, 3)
    ring.kill(3)
    evoring("stop", *ring.at, "--wait", 30)
    until(lambda: ring.anyone.status().not_done == [3], "the others to be done")
    assert ring.anyone.status().state == "running"
    assert "evoring retire" in evoring("status", *ring.at).stdout
    assert "(peer 3)" in evoring("stop", *ring.at).stdout
    assert ask("retire", *ring.at, 3, "--wait", 30) == {"retired": [3]}
    ring.await_finish(0, 1, 2)
    assert "has finished" in evoring("start", *ring.at).stdout


def test_start_says_whom_it_waits_for(tmp_path, launch):
    run_file, dir = tmp_path / "run.toml", tmp_path / "ring"
    evoring("init", write_search(tmp_path), "--peers", 3, "--out", run_file)
    options = ("launch", run_file, "--host", "127.0.0.1", "--port", 0, "--http-port", 0, "--evaluators", 1)
    launch(*options, "--ids", "0-1", dir=dir)
    starter = launch("start", "--wait", 80, dir=dir)
    until(lambda: re.search(r"still trying: .*peers \[?2\b", starter.output), "the absent peer to be named")
    launch(*options, "--ids", 2, dir=dir)
    assert "The run has started." in starter.wait()


def test_a_second_process_with_a_live_id_refuses_to_start(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 4)
    ring.start()
    ring.await_evaluations(3, 20)
    first = ring.processes[3]
    command = replace(ring.command(3), data=tmp_path / "twin", listen=ring.free_address(), http=ring.free_address())
    twin = ring.spawn(command, "twin")
    assert twin.wait(60) == 2
    assert "another process runs as peer 3" in (tmp_path / "twin.log").read_text().splitlines()[-1]
    ring.await_evaluations(3, 20)
    assert not ring.events(3, "renumbered")
    evoring("stop", *ring.at)
    ring.await_finish()
    assert first.poll() is None


def test_machines_launch_their_shares_and_a_dead_ones_ids_are_taken_over(tmp_path, launch):
    run_file, free = tmp_path / "run.toml", ("--port", 0, "--http-port", 0, "--evaluators", 1, "--exit-when-finished")
    evoring("init", write_search(tmp_path), "--peers", 5, "--out", run_file)
    share = ("launch", run_file, *free, "--machines", 2)
    starter = launch("start", "--wait", 60, dir=tmp_path / "a")  # before there is such a folder, as after sbatch
    dying = launch(*share, "--host", "127.0.0.2", "--machine", 0, dir=tmp_path / "a")
    join = until(lambda: dying.folder.whereabouts(0), "an address").listen
    lasting = launch(*share, "--host", "127.0.0.3", "--machine", 1, "--join", join, dir=tmp_path / "b")
    starter.wait()
    dying.await_evaluations(0, 20)
    until(lambda: all(dying.ask(peer, Client.this_peer).state_copies >= 3 for peer in (0, 1)), "copies")
    assert (sorted(dying.pids()), sorted(lasting.pids())) == ([0, 1], [2, 3, 4])
    dying.kill()
    dying.kill_peers()
    until(lambda: "down: 0-1" in evoring("status", "--dir", tmp_path / "b").stdout, "status to name them")

    # A spare that shares the second machine's folder needs no --join.
    spare = launch("launch", run_file, *free, "--host", "127.0.0.4", "--ids", "0-1", dir=tmp_path / "b")
    for peer in (0, 1):
        assert until(lambda peer=peer: spare.ask(peer, Client.this_peer).restart, "a report").outcome == "recovered"
    assert "belongs to `evoring launch`" in refusal("run", "--dir", tmp_path / "a")
    os.kill(stopped := spare.pids()[4], signal.SIGTERM)  # its exit code of 0 must not pass for the finish
    until(lambda: spare.pids().get(4, stopped) != stopped, "a restart")
    evoring("stop", "--dir", tmp_path / "b", "--wait", 30)
    spare.wait()
    lasting.wait()
    assert all(spare.events(peer, "finished") for peer in range(5))


@pytest.mark.deadline
def test_a_launcher_keeps_to_its_cores_and_gives_its_peers_a_grace(tmp_path, launch):
    run_file = tmp_path / "run.toml"
    evoring("init", write_search(tmp_path), "--peers", 4, "--out", run_file)
    options = ("launch", run_file, "--host", "127.0.0.1", "--port", 0, "--http-port", 0, "--grace-s", 1)
    allowed = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {core := max(allowed)})
    try:
        launcher = launch(*options, "--ids", "2-", dir=tmp_path / "a")
    finally:
        os.sched_setaffinity(0, allowed)
    until(lambda: launcher.ask(2, Client.this_peer), "the peer")
    ((peer, pid),) = launcher.pids().items()
    assert (peer, os.sched_getaffinity(pid)) == (2, {core})
    for process in (pid, launcher.process.pid):  # whatever else runs on that core must not use up the grace
        os.sched_setaffinity(process, allowed)
    os.kill(pid, signal.SIGSTOP)
    launcher.process.terminate()
    launcher.wait()
    assert not launcher.pids()

    evoring("init", write_search(tmp_path), "--peers", 4, "--out", tmp_path / "other.toml")
    assert "another run" in refusal(
        "launch", tmp_path / "other.toml", *options[2:], "--ids", 2, "--dir", tmp_path / "a"
    )
    for copy in list(tmp_path.rglob("hill.py")):
        copy.unlink()
    assert "lacks or differs in hill.py" in refusal(*options, "--ids", 2, "--dir", tmp_path / "a")
