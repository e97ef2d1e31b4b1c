"""The changelog's upgrade steps for those who start, stop and move peers. journal/upgrades.md has each step's test."""

import json
import shutil
import signal
import subprocess
import sys
from dataclasses import replace
from itertools import islice

import pytest

from evoring.client import Client
from evoring.launch.folder import RingFolder
from evoring.model.errors import Unsure
from tests.ring.fixtures.history import gathered
from tests.ring.fixtures.unsaved import fill
from tests.ring.fixtures.upgrade_steps import LAUNCH, edit, evaluations, goes_further
from tests.ring.harness import PATIENCE_S, Ring, ask, evoring, refusal, until, write_search


def test_before_the_start_the_run_file_and_min_peers_stand_for_the_commands(tmp_path, release, request):
    ring = Ring(tmp_path, write_search(tmp_path, stop="evaluations = 5000"), 3, env=release("ec17ae2"))
    request.addfinalizer(ring.close)
    edit(ring.run_file, "evaluations = 5000", "evaluations = 12")
    ring.boot(0, 1)
    until(lambda: all(ring.clients[peer].status() for peer in (0, 1)), "the peers")
    for command, *options in ("stop-rules", "--evaluations", 12), ("retire", 2):
        assert "knows of no started ring" in evoring(command, *ring.at, *options, "--wait", 0, code=1).stderr
    reads = ("history", "--out", tmp_path / "all.csv"), ("failures",), ("plot", "--out", tmp_path / "plots")
    for command, *options in reads:
        evoring(command, *ring.at, *options, "--wait", 0, code=1)

    evoring("start", *ring.at, "--min-peers", 2, "--wait", 60)
    ring.await_finish(0, 1)
    status = ring.anyone.status()
    assert (status.members, status.stop.evaluations) == ((0, 1), 12)
    for command, *options in reads:
        evoring(command, *ring.at, *options, "--wait", 60)


@pytest.mark.parametrize("step", ["ticket", "join addresses"])
def test_a_start_by_http_with_half_the_roster_takes_a_ticket_or_all_join_addresses(tmp_path, new_ring, step):
    ring = new_ring(write_search(tmp_path), 4)
    for peer in (0, 1):
        command = ring.command(peer)
        ring.spawn(command if step == "ticket" else replace(command, join=(ring.listen[1 - peer],)), f"peer-{peer}")
    client = ring.clients[0]
    assert not client.folder  # so it keeps no ticket, and sends what it is given
    ticket = None
    if step == "ticket":
        ticket = until(lambda: client.ticket(2), "a ticket")
        with pytest.raises(Unsure):
            client.start(2)
    until(lambda: client.start(2, ticket) or True, "the start")
    assert until(lambda: client.status(member=True), "the ring").members == (0, 1)


def test_start_needs_a_folder_that_it_can_write(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 1)
    ring.boot(0)
    (folder := tmp_path / "operator").mkdir()
    start = ["start", shutil.copy(ring.run_file, folder), "--at", ring.http[0], "--wait", "60"]
    no_room = "import resource, evoring.__main__ as app; resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0)); app.main()"
    refused = subprocess.run([sys.executable, "-c", no_room, *start], capture_output=True, text=True)
    assert refused.returncode == 2 and str(folder) in refused.stderr, refused.stderr
    assert ring.clients[0].status().state == "waiting"
    evoring(*start)
    ring.await_evaluations(0, 1)


def test_an_edit_of_the_stop_rules_is_undone_and_made_by_the_command(tmp_path, release, launch, monkeypatch):
    run_file, ring, old = tmp_path / "run.toml", tmp_path / "ring", release("ec17ae2")
    evoring("init", write_search(tmp_path, stop="evaluations = 5000"), "--peers", 1, "--out", run_file, env=old)
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", old["PYTHONPATH"])
        first = launch("launch", run_file, *LAUNCH, dir=ring)
    until(first.folder.any_running, "the peer")
    evoring("start", "--dir", ring, "--wait", 60, env=old)
    first.process.terminate()
    first.process.wait(PATIENCE_S)

    edit(run_file, "evaluations = 5000", "evaluations = 9000")
    assert "`evoring stop-rules`" in refusal("launch", run_file, *LAUNCH, "--dir", ring)
    edit(run_file, "evaluations = 9000", "evaluations = 5000")
    second = launch("launch", run_file, *LAUNCH, dir=ring)
    second.await_evaluations(0, 1)
    assert ask("stop-rules", "--dir", ring, "--evaluations", 9000, "--wait", 60)["evaluations"] == 9000


@pytest.mark.parametrize("step", ["SIGINT", "a short grace"])
@pytest.mark.deadline
def test_a_peer_exits_without_waiting_for_its_evaluation(tmp_path, new_ring, step):
    search = write_search(tmp_path, outputs=["waiting"])
    edit(tmp_path / "hill.py", "        time.sleep(0.05)", "        Path('waiting').touch(); time.sleep(0.05)")
    ring = new_ring(search, 1)
    command, grace_s = ring.command(0), "3600" if step == "SIGINT" else "3"
    peer = ring.spawn(replace(command, options=(*command.options, "--grace-s", grace_s)), "peer-0")
    evoring("start", *ring.at, "--wait", 60)
    ring.await_evaluations(0, 3)
    with ring.held():
        until((tmp_path / "waiting").exists, "an evaluation that does not end")
        peer.send_signal(signal.SIGINT if step == "SIGINT" else signal.SIGTERM)
        assert peer.wait(PATIENCE_S) == 0


def test_a_peer_is_moved_once_it_has_been_stopped(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 3)
    ring.start()
    moved = replace(ring.command(2), data=tmp_path / "moved", listen=ring.free_address(), http=ring.free_address())
    assert ring.spawn(moved, "too-soon").wait(PATIENCE_S) == 2
    made = ring.evaluations(2)
    ring.processes[2].terminate()
    assert ring.processes[2].wait(PATIENCE_S) == 0
    ring.spawn(moved, "moved")
    with Client(ring.run, moved.http) as client:
        assert until(lambda: client.this_peer().restart, "its report").outcome == "recovered"
        until(lambda: client.this_peer().evaluations > made, "it to go on")
        assert client.this_peer().id == 2


@pytest.mark.parametrize("step", ["bring it back", "retire it"])
def test_a_stall_rule_waits_for_a_peer_that_is_down(tmp_path, new_ring, step):
    ring = new_ring(write_search(tmp_path), 3)
    ring.start()
    ring.anyone.submit({"x": 0.25})  # nothing improves on it
    ring.kill(2)
    until(lambda: ring.anyone.status().down == [2], "it to be missed")
    ring.anyone.change_stop_rules({"evaluations_without_improvement": 5}, confirm=True)
    ring.await_evaluations(0, 60)
    assert ring.anyone.status().stop_reason is None
    if step == "bring it back":
        ring.boot(2)
    else:
        evoring("retire", *ring.at, 2, "--wait", 60)
    ring.await_finish(0, 1)


def test_a_run_with_too_small_a_budget_goes_on_once_that_is_raised(tmp_path, release):
    search, ring = write_search(tmp_path, stop="evaluations = 14"), tmp_path / "ring"
    edit(search, "size = 20", "size = 20\ndisk_mb = 0.0005")
    evoring("run", search, "--peers", 1, "--dir", ring, env=release("ec17ae2"))
    assert "disk_mb" in refusal("run", search, "--dir", ring)
    for path in (search, ring / "run.toml"):
        edit(path, "disk_mb = 0.0005", "disk_mb = 1")
    goes_further(search, ring)


def test_settings_that_a_release_took_and_this_one_refuses_keep_no_peer_from_starting(tmp_path, release, request):
    old = release("ec17ae2")
    ring = Ring(tmp_path, write_search(tmp_path), 1, env=old)
    request.addfinalizer(ring.close)
    ring.boot(0, env=old)
    evoring("start", *ring.at, "--wait", 60, env=old)
    kept = ask("submit", *ring.at, '{"x": 0.25}', "--wait", 60, env=old)["id"]
    settings = "archive.disk_mb=0.0005", f"islands.draw_every={2**63}", f"islands.lookahead={2**63}"
    evoring("configure", *ring.at, *settings, "--wait", 60, env=old)
    ring.processes[0].terminate()
    assert ring.processes[0].wait(PATIENCE_S) == 0

    ring.boot(0)
    assert ring.anyone.best().id == kept
    assert "islands.draw_every cannot be" in refusal("configure", *ring.at, "archive.disk_mb=1", "--wait", 60)
    evoring("configure", *ring.at, "archive.disk_mb=1", "islands.draw_every=50", "islands.lookahead=0", "--wait", 60)
    ring.await_evaluations(0, 5)


def test_a_fork_of_a_release_takes_an_evaluation_for_each_result(tmp_path, release):
    search, old, new = write_search(tmp_path, stop="evaluations = 14"), tmp_path / "old", tmp_path / "new"
    evoring("run", search, "--peers", 1, "--dir", old, env=release("ec17ae2"))
    results = {each["id"] for each in ask("top", "--dir", old, "-k", 20)["candidates"]}
    edit(search, "evaluations = 14", f"evaluations = {len(results)}")
    evoring("run", search, "--from", old, "--dir", new)
    rows, _ = gathered(tmp_path / "history.csv", "--dir", new)
    assert sorted(row["id"] for row in rows if row["purpose"] == "import") == sorted(results)
    assert evaluations(new) >= len(results)


def test_a_run_that_could_not_confirm_its_save_is_run_again(tmp_path, launch):
    search, ring = write_search(tmp_path), RingFolder(tmp_path / "ring")
    first = launch("run", search, "--peers", 1, dir=ring.path)
    first.await_evaluations(0, 5)
    fill(ring)
    first.process.terminate()
    first.wait(1)
    edit(search, "[stop]", "[stop]\nevaluations = 1000000")
    again = launch("run", search, dir=ring.path)
    until(lambda: "Dashboard" in again.output, "the launcher")
    again.await_evaluations(0, again.await_evaluations(0, 1) + 5)
    again.ask(0, Client.stop)
    again.wait()


def test_a_watch_outlasts_a_long_outage_if_it_is_told_to_wait(tmp_path, new_ring):
    """The watch's own clock runs fast, so that a second counts as 10 minutes."""
    ring = new_ring(write_search(tmp_path), 1)
    ring.start()
    ring.kill(0)
    hurried = (
        "import runpy, time, types, evoring.cli.status as status; "
        "status.time = types.SimpleNamespace(monotonic=lambda: 600 * time.monotonic(), sleep=time.sleep); "
        "runpy.run_module('evoring', run_name='__main__')"
    )
    watch = [sys.executable, "-c", hurried, "status", *map(str, ring.at), "--watch", "--json"]
    gave_up = subprocess.run(watch, capture_output=True, text=True, timeout=PATIENCE_S)
    assert gave_up.returncode == 1 and "no answer for 600 s" in gave_up.stderr
    with subprocess.Popen([*watch, "--wait", "864000"], stdout=subprocess.PIPE, stderr=subprocess.PIPE) as waiting:
        try:
            assert len(list(islice((line for line in waiting.stderr if b"No answer, trying again" in line), 3))) == 3
            ring.boot(0)
            evoring("stop", *ring.at, "--wait", 60)
            assert json.loads(waiting.communicate(timeout=PATIENCE_S)[0].splitlines()[-1])["state"] == "finished"
            assert waiting.returncode == 0
        finally:
            waiting.kill()
