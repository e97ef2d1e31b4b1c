"""`evoring run`: a ring on this machine, which does not depend on its launcher."""

import os
import shutil
import signal

import pytest

from evoring.client import Client
from tests.ring.harness import ask, contents, evoring, is_of_an_intact_disk, refusal, saved_at, until, write_search


@pytest.mark.parametrize("peers", [1, 2, 3])
def test_small_rings_finish_and_print_their_best(tmp_path, launch, peers):
    search = write_search(tmp_path / "project", stop="evaluations_per_peer = 30")
    first = launch("run", search, "--peers", peers, dir=tmp_path / "ring")
    printed = first.wait().partition("The best candidate")[2]
    assert not first.pids()
    archived = [event for peer in range(peers) for event in first.events(peer, "archived")]
    assert max(archived, key=lambda event: event["fitness"])["id"] in printed
    assert {len(event["holders"]) for event in archived} == {peers}
    assert all(first.events(peer, "done") and first.events(peer, "finished") for peer in range(peers))
    assert "is running" in evoring("status", "--dir", tmp_path / "ring", code=1).stderr

    again = launch("run", search, "--peers", peers, dir=tmp_path / "ring").wait()
    assert again.partition("The best candidate")[2].splitlines()[:3] == printed.splitlines()[:3]
    assert "had finished before" in again


def test_the_disks_of_a_finished_ring_answer_as_its_peers_did(tmp_path, launch):
    problem = 'direction = "minimize"\noptions = {sign = -1, sleep_s = 0.01}'
    search, at = write_search(tmp_path, stop="evaluations = 60", problem=problem), ("--dir", tmp_path / "ring")
    launcher = launch("run", search, "--peers", 3, "--keep-serving", dir=tmp_path / "ring")
    until(lambda: "Serving until" in launcher.output, "the finish")

    def answers():
        best = ask("best", *at)
        entry = ask("get", best["id"], "--weights", tmp_path / "weights", *at)
        return best, entry, (tmp_path / "weights").read_bytes(), ask("top", "-k", 20, *at)

    served = answers()
    addresses = [word for where in launcher.folder.all_whereabouts().values() for word in ("--at", where.http)]
    evoring("export", launcher.folder.run_file, *addresses, "--out", tmp_path / "asked")
    launcher.process.terminate()
    launcher.wait(code=130)
    stored = contents(tmp_path / "ring")
    assert answers() == served
    assert "holds" in refusal("get", "0" * 32, *at)
    assert contents(tmp_path / "ring") == stored

    again = launch("run", "--keep-serving", dir=tmp_path / "ring")  # its entries are in the databases now, not the logs
    until(lambda: "Serving until" in again.output, "the peers to serve again")
    evoring("export", *at, "--out", tmp_path / "nearby")
    assert (tmp_path / "nearby" / "archive.csv").read_text() == (tmp_path / "asked" / "archive.csv").read_text()
    again.process.terminate()
    again.wait(code=130)
    shutil.rmtree(launcher.folder.data(1))
    assert "is running" in evoring("best", *at, code=1).stderr


def test_among_equals_the_export_ranks_first_the_one_that_the_ring_calls_best(tmp_path, launch):
    search, at = write_search(tmp_path, stop="evaluations = 30", problem="options = {sign = 0}"), tmp_path / "ring"
    printed = launch("run", search, "--peers", 1, dir=at).wait().partition("The best candidate")[2]
    exported = ask("export", "--dir", at, "--out", tmp_path / "export")["candidates"]
    assert {each["fitness"] for each in exported} == {0}
    assert printed.split()[2] == exported[0]["id"]


def test_killing_the_whole_ring_and_running_the_same_command_resumes_it(tmp_path, launch):
    command, ring = ("run", write_search(tmp_path), "--peers", 4), tmp_path / "ring"
    first = launch(*command, dir=ring)
    before = [first.await_evaluations(peer, 30) for peer in range(4)]
    best = ask("best", "--dir", ring, "--wait", 10)
    first.kill()
    first.kill_peers()
    saved = [saved_at(first.folder.data(peer), peer) for peer in range(4)]
    assert "is running" in evoring("best", "--dir", ring, code=1).stderr  # the disks cannot be sure before the finish

    second = launch(*command, dir=ring)
    assert ask("best", "--dir", ring, "--wait", 60)["fitness"] >= best["fitness"]
    assert ask("get", best["id"], "--dir", ring, "--wait", 30)["structure"] == best["structure"]
    for peer in range(4):
        second.await_evaluations(peer, before[peer] + 20)
        until(lambda peer=peer: is_of_an_intact_disk(second.events(peer, "restart")[-1], saved[peer]), "its report")
        assert second.events(peer, "restart")[-1]["evaluations"] >= before[peer] - 1
    evoring("stop", "--dir", ring)
    printed = second.wait()
    assert "Resuming" in printed
    assert all(f"peer {peer}: {second.events(peer, 'restart')[-1]['message']}" in printed for peer in range(4))


def test_the_ring_outlives_its_launcher_and_the_next_one_takes_it_over(tmp_path, launch):
    command, ring = ("run", write_search(tmp_path), "--peers", 3), tmp_path / "ring"
    first = launch(*command, dir=ring)
    count = first.await_evaluations(0, 5)
    assert "is in use" in refusal(*command, "--dir", ring)
    pids = first.pids()
    os.killpg(first.process.pid, signal.SIGKILL)
    first.await_evaluations(0, count + 30)
    assert ask("submit", '{"x": 0.25}', "--dir", ring)["fitness"] == 0

    second = launch(*command, dir=ring)
    until(lambda: "Dashboard" in second.output, "the second launcher")
    assert second.pids() == pids
    for _ in range(2):  # one that it took over, and then one of its own
        os.kill(dead := second.pids()[1], signal.SIGKILL)
        until(lambda dead=dead: second.pids().get(1, dead) != dead, "a restart")
        until(lambda: second.ask(1, Client.this_peer).voting, "the peer to vote")

    os.killpg(second.process.pid, signal.SIGINT)
    assert "have stopped" in second.wait(code=130)
    assert not second.pids()


def test_only_the_stop_rules_may_change_and_a_wiped_ring_is_not_a_new_one(tmp_path, launch):
    search, ring = write_search(tmp_path / "project", stop="evaluations = 1_000_000"), tmp_path / "ring"
    first = launch("run", search, "--peers", 2, dir=ring)
    first.await_evaluations(0, 20)
    first.process.terminate()
    first.wait(code=130)

    stored = contents(ring)
    assert "2 peers, not 3" in refusal("run", search, "--peers", 3, "--dir", ring)
    write_search(search.parent, population=9, problem="options = {sign = -1}")
    message = refusal("run", search, "--dir", ring)
    assert "islands.population is 8, not 9" in message
    assert "problem.options.sign is unset, not -1" in message
    assert contents(ring) == stored

    shutil.move(search.parent, tmp_path / "moved")
    search = write_search(tmp_path / "moved", stop="evaluations = 10")
    assert "new stop rules now apply" in launch("run", search, dir=ring).wait()

    for peer in range(2):
        shutil.rmtree(first.folder.data(peer))
    assert "its state is lost" in launch("run", search, dir=ring).wait(code=2)
    assert not first.events(0, "started")
    assert not first.pids()


def test_two_runs_on_one_host_keep_apart_and_agree_on_minimizing_and_maximizing(tmp_path, launch):
    runs = {}
    for direction, sign in (("maximize", 1), ("minimize", -1)):
        problem = f'direction = "{direction}"\noptions = {{sign = {sign}, sleep_s = 0.02}}'
        search = write_search(tmp_path / direction, stop=f"target_fitness = {-0.02 * sign}", problem=problem)
        runs[sign] = launch("run", search, "--peers", 3, "--keep-serving", dir=tmp_path / direction / "ring")
    for sign, launcher in runs.items():
        until(lambda launcher=launcher: "Serving until" in launcher.output, "the target to be met")
        at = ("--dir", launcher.folder.path)
        best, top = ask("best", *at), ask("top", "--k", 1000, *at)["candidates"]
        scores = [sign * entry["fitness"] for entry in top]
        assert scores == sorted(scores, reverse=True)
        assert scores[-1] < -0.02 <= scores[0] <= 0
        assert best["id"] == top[0]["id"]
        assert abs(best["structure"]["x"] - 0.25) <= 0.02


def test_a_problem_that_always_fails_ends_the_run_with_its_error(tmp_path, launch):
    search = write_search(tmp_path, problem='options = {sign = "wrong"}')
    launcher = launch("run", search, "--peers", 2, dir=tmp_path / "ring")
    assert launcher.process.wait(90) == 2
    assert "bad operand type" in launcher.output
    assert not launcher.pids()


def test_a_peer_that_hangs_is_named_and_the_run_goes_ahead_once_it_is_killed(tmp_path, launch):
    search = write_search(tmp_path / "project", stop="evaluations_per_peer = 5")
    ring = launch("run", search, "--peers", 10, dir=tmp_path / "ring")
    os.kill(pid := until(lambda: ring.pids().get(9), "peer 9's process"), signal.SIGSTOP)
    until(lambda: f"`kill -9 {pid}`" in ring.output and "not up yet: 9)" in ring.output, "the peer to be named")
    os.kill(pid, signal.SIGKILL)
    assert "Finished" in ring.wait()


def test_a_ring_that_has_lost_most_of_its_folders_goes_on_only_once_the_user_agrees(tmp_path, launch):
    ring = tmp_path / "ring"
    (first := launch("run", write_search(tmp_path, stop="evaluations = 20"), "--peers", 3, dir=ring)).wait()
    for peer in (1, 2):
        shutil.rmtree(first.folder.data(peer))
    again = launch("run", write_search(tmp_path, stop="evaluations = 40"), dir=ring)
    until(lambda: "evoring recover" in again.output or again.process.poll() is not None, "the advice")
    assert again.process.poll() is None
    evoring("recover", "--dir", ring, "--confirm")
    again.wait()
