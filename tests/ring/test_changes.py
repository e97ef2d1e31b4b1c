"""Changing a run on real processes, as docs/changing.md describes it."""

import shutil
from concurrent.futures import ThreadPoolExecutor

from evoring import load
from evoring.client import Client
from tests.ring.fixtures.changes import ANYWHERE, ids_of, listed, open_ring
from tests.ring.harness import ask, evoring, refusal, until, write_search


def submit_some(ring):
    return {ring.anyone.submit({"x": 100 + n}).id for n in range(12)}


def test_a_ring_starts_with_what_is_there_grows_and_outlives_all_its_first_machines(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 0)
    ring.boot(*(first := ring.add(3)))
    until(lambda: "with 3 of 3 peers up" in evoring("status", *ring.at, "--wait", 30).stdout, "the three to meet")
    assert 'peer=""' in ring.clients[0].metrics()
    assert "3 of the 4" in evoring("start", *ring.at, "--min-peers", 4, "--wait", 4, code=1).stderr
    evoring("start", *ring.at, "--min-peers", 3)
    ring.await_voting(*first)
    kept, best = submit_some(ring), ring.anyone.best()
    assert "at least 3" in refusal("drain", *ring.at, 0)
    assert "no peer 7" in refusal("drain", *ring.at, 7)

    ring.boot(*(later := ring.add(3)))
    ring.await_voting(*later)
    assert sorted(ids_of(ring, *later)) == [3, 4, 5]
    assert ask("drain", *ring.at, "0-2", "--until-left") == {"left": [0, 1, 2]}
    assert [ring.processes[peer].wait(30) for peer in first] == [0, 0, 0]
    assert f"peer {ring.events(0, 'joined')[0]['peer']}: Has handed" in (tmp_path / "peer-0.log").read_text()
    for peer in first:
        shutil.rmtree(ring.data(peer))

    status = ask("status", *ring.at)
    assert (status["members"], status["down"], status["margin"], status["leaving"]) == ([3, 4, 5], [], 1, [])
    assert "Members    3-5 (epoch" in evoring("status", *ring.at).stdout
    assert all(sorted(ring.anyone.get(id).holders) == [3, 4, 5] for id in kept)
    assert ring.anyone.best().fitness >= best.fitness
    evoring("stop", *ring.at)
    ring.await_finish(*later)


def test_a_newcomer_keeps_its_id_through_a_restart_a_wipe_and_a_move(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 3)
    ring.start()
    ring.boot(*ring.add(1))
    for wipes, outcome in ((False, "resumed"), (True, "recovered")):
        ring.await_voting(3)
        ring.await_evaluations(3, 10)
        until(lambda: ring.clients[3].this_peer().state_copies == 3, "copies")
        ring.processes[3].terminate()
        assert ring.processes[3].wait(20) == 0
        if wipes:
            shutil.rmtree(ring.data(3))
        ring.listen[3] = ring.free_address()
        ring.boot(3)
        assert until(lambda: ring.clients[3].this_peer().restart, "a report").outcome == outcome
        assert (ids_of(ring, 3), ring.anyone.status().members) == ([3], (0, 1, 2, 3))
    ring.kill(3)
    elsewhere = ("--data", tmp_path / "spare", "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0")
    assert (
        "never had a peer 4"
        in evoring("peer", ring.run_file, "--id", 4, *elsewhere, "--join", ring.listen[0], code=2).stderr
    )


def test_a_run_file_with_a_count_starts_without_some_and_they_keep_their_ids(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 5)
    ring.boot(0, 2, 4)
    evoring("start", *ring.at, "--min-peers", 3, "--wait", 60)
    ring.await_voting(0, 2, 4)
    status = ring.anyone.status()
    assert (status.members, status.down) == ((0, 2, 4), [])
    ring.boot(3)
    ring.await_voting(3)
    assert ids_of(ring, 0, 2, 3, 4) == [0, 2, 3, 4]
    evoring("stop", *ring.at)
    ring.await_finish(0, 2, 3, 4)


def test_launchers_share_one_command_and_a_folder_and_leave_in_three_ways(tmp_path, launch):
    run_file, at = tmp_path / "run.toml", ("--dir", tmp_path / "ring")
    evoring("init", write_search(tmp_path), "--out", run_file)
    launchers = []
    for number in range(5):
        launchers.append(launch("launch", run_file, *ANYWHERE, "--leave-on-exit", dir=tmp_path / "ring"))
        until(lambda: f"m{number}" in launchers[0].pids(), "a peer of its own")  # noqa: B023
    evoring("start", *at, "--min-peers", 5, "--wait", 60)
    one = launchers[0]
    ids = [until(lambda n=n: (me := one.ask(f"m{n}", Client.this_peer)).voting and me, "a vote").id for n in range(5)]
    kept = ask("submit", '{"x": 99}', *at)["id"]

    launchers[0].process.terminate()
    assert "left the ring" in launchers[0].wait()
    launchers[1].kill()  # its peer is taken over by the next, which cannot see its exit status
    heir = launch("launch", run_file, *ANYWHERE, dir=tmp_path / "ring")
    until(lambda: "taking them over" in heir.output, "the takeover")
    evoring("drain", *at, ids[1])
    assert "left the ring" in heir.wait()
    assert sorted(one.pids()) == ["m2", "m3", "m4"]
    assert not one.folder.target("m1").exists()

    for launcher in launchers[2:]:  # there is no ring to stay behind
        launcher.process.terminate()
    assert not any("left the ring" in launcher.wait(code=3) for launcher in launchers[2:])
    for _ in range(3):
        launch("launch", run_file, *ANYWHERE, "--exit-when-finished", dir=tmp_path / "ring")
    assert ask("get", kept, *at, "--wait", 60)["structure"] == {"x": 99}
    assert ask("status", *at, "--wait", 30)["members"] == sorted(ids[2:])
    evoring("stop", *at, "--wait", 60)
    until(lambda: not one.pids(), "the peers to exit")
    assert all(one.events(f"m{n}", "finished") and one.events(f"m{n}", "epoch")[-1]["members"] == 3 for n in (2, 3, 4))
    assert sorted(ask("get", kept, *at)["holders"]) == sorted(ids[2:])  # from their disks

    again = [
        launch("launch", run_file, *ANYWHERE, "--exit-when-finished", "--linger-s", 600, dir=tmp_path / "ring")
        for _ in range(3)
    ]
    evoring("continue", *at, "--wait", 60)
    evoring("stop", *at, "--wait", 30)
    for launcher in again:
        launcher.wait()


def test_retiring_shrinks_the_majority_and_a_standing_order_does_it_unasked(tmp_path, new_ring):
    ring = open_ring(new_ring, write_search(tmp_path), 7)
    ids, kept = ids_of(ring, *range(7)), submit_some(ring)
    ring.kill(5, 6)
    until(lambda: all(len(ring.clients[peer].status().down) == 2 for peer in range(5)), "the deaths to be known")
    assert "are down" in refusal("drain", *ring.at, ids[6])
    evoring("retire", *ring.at, listed(ids[5:]), "--wait", 30)
    status = until(lambda: len((now := ring.anyone.status()).members) == 5 and now, "their removal")
    assert (status.down, status.margin, status.retired) == ([], 2, sorted(ids[5:]))

    assert ask("configure", *ring.at, "members.retire_after_s=1") == {"members.retire_after_s": 1}
    ring.kill(4)
    until(lambda: ring.anyone.status().members == tuple(sorted(ids[:4])), "the order to be carried out")
    assert all(ring.anyone.get(id) for id in kept)
    ring.boot(6)  # it was not gone after all
    ring.await_voting(6)
    until(lambda: ids_of(ring, 6) == [7], "a new id")
    evoring("stop", *ring.at)
    ring.await_finish(0, 1, 2, 3, 6)


def test_changes_made_at_once_all_hold_and_one_that_ends_the_run_needs_confirming(tmp_path, new_ring):
    ring = open_ring(new_ring, write_search(tmp_path), 3)
    clients = [Client(ring.run, address, patience_s=30) for address in ring.http]
    with ThreadPoolExecutor(3) as threads, clients[0], clients[1], clients[2]:
        for value in range(10**6, 10**6 + 10):
            changes = [{"evaluations": value}, {"duration_s": value}, {"target_fitness": value}]
            list(threads.map(Client.change_stop_rules, clients, changes))
            rules = clients[0].change_stop_rules({})
            assert (rules.evaluations, rules.duration_s, rules.target_fitness) == (value, value, value)

    assert "nearest is islands.population" in refusal("configure", *ring.at, "islands.populaton=9")
    assert "nearest valid value is 1" in refusal("configure", *ring.at, "archive.size=0")
    assert "the limit is" in refusal("configure", *ring.at, "islands.population=100000000")
    evoring("configure", *ring.at, "archive.size=30")
    assert ask("configure", *ring.at, "archive.disk_mb=50.5") == {"archive.size": 30, "archive.disk_mb": 50.5}
    assert "archive.size = 30" in evoring("status", *ring.at).stdout

    assert "has not finished" in refusal("continue", *ring.at)
    assert "--confirm" in refusal("stop-rules", *ring.at, "--evaluations", 1)
    assert ring.anyone.status().stop_reason is None
    evoring("stop-rules", *ring.at, "--evaluations", 1, "--confirm")
    ring.await_finish(0, 1, 2)
    assert "would end again at once" in refusal("continue", *ring.at)
    goal = sum(map(ring.evaluations, range(3))) + 100
    assert ask("continue", *ring.at, "--evaluations", goal)["evaluations"] == goal
    until(lambda: all(len(ring.events(peer, "finished")) == 2 for peer in range(3)), "the second finish")
    assert sum(map(ring.evaluations, range(3))) >= goal


def test_a_local_ring_is_drained_paused_finished_and_continued(tmp_path, launch):
    search, at = write_search(tmp_path), ("--dir", tmp_path / "ring")
    first = launch("run", search, "--peers", 4, dir=tmp_path / "ring")
    first.await_evaluations(1, 10)
    evoring("drain", *at, 1, "--until-left")
    until(lambda: "peer 1 has handed" in first.output, "the launcher to notice")
    first.process.terminate()
    first.wait(code=130)
    assert "has not finished" in evoring("continue", *at, code=2).stderr

    second = launch("run", dir=tmp_path / "ring")
    evoring("stop", *at, "--wait", 60)
    assert "ring of 3" in second.wait()
    assert len(first.events(1, "boot")) == 1
    best, goal = ask("best", *at), load(tmp_path / "ring").evaluations + 200
    assert ask("export", *at, "--out", tmp_path / "export")["notes"] == []

    assert ask("continue", *at, "--evaluations", goal) == {"evaluations": goal}
    assert load(tmp_path / "ring").evaluations >= goal and ask("best", *at)["fitness"] >= best["fitness"]
    write_search(tmp_path, stop=f"evaluations = {load(tmp_path / 'ring').evaluations + 100}")
    assert "goes on under its new stop rules" in launch("run", search, dir=tmp_path / "ring").wait()
    assert [len(first.events(peer, "continued")) for peer in (0, 2, 3)] == [2, 2, 2]
    shutil.rmtree(first.folder.data(2))
    assert "2 of 3 peers" in evoring("export", *at, "--out", tmp_path / "less").stderr
