"""`evoring update --rescore` in rings of `run`, `join` and `launch`."""

from unittest.mock import Mock, call

from msgspec.structs import replace

from evoring.cli import rescore
from evoring.client import Client
from evoring.launch import succession
from evoring.launch.folder import RingFolder
from evoring.model.errors import Unsure
from evoring.model.files import load_run
from tests.ring.fixtures.joining import HERE
from tests.ring.harness import ask, evoring, ports_in_a_row, refusal, until, write_search


def lower_the_fitness(project):
    (project / "hill.py").write_text((project / "hill.py").read_text().replace("Result(-self", "Result(-100 - self"))


def has_imported(*ring):
    return not any("import" in each["kind"] for each in ask("status", *ring, "--wait", 60)["obstacles"])


def test_a_local_ring_and_its_joiners_go_over_also_one_that_was_away(launch, tmp_path, held):
    search, ring = write_search(project := tmp_path / "project"), ("--dir", tmp_path / "first")
    invitation = tmp_path / "sent/invitation.toml"
    invitation.parent.mkdir()
    listen = f"127.0.0.1:{ports_in_a_row(2, held)}"
    first = launch("run", search, "--peers", 2, "--listen", listen, "--invitation", invitation, dir=ring[1])
    until(invitation.exists, "the invitation")
    (away := launch("join", invitation, *HERE, dir=tmp_path / "away")).await_evaluations("m0", 3)
    until(lambda: not first.ask(0, Client.status).joining, "its admission")
    kept = ask("submit", *ring, '{"x": 50}')
    evoring("configure", *ring, "archive.size=25")
    away.kill()
    away.kill_peers()
    until(lambda: first.ask(0, Client.status).absent, "it to be missed")

    lower_the_fitness(project)
    done = evoring("update", "--rescore", *ring, code=1)
    assert "Every result is scored again" in done.stdout and "peer 2 did not come yet" in done.stderr
    assert "still importing" in refusal("update", "--rescore", *ring)
    launch("join", invitation, *HERE, dir=tmp_path / "away")  # which is of the new run by now
    until(lambda: has_imported(*ring), "the import")
    assert ask("get", *ring, kept["id"])["fitness"] == kept["fitness"] - 100
    assert ask("status", *ring)["settings"] == {"archive.size": 25}
    evoring("stop", *ring)
    first.wait()
    leaders = ask("top", *ring, "-k", 25)["candidates"]
    assert len(leaders) == 25 and all(each["fitness"] <= -100 for each in leaders)


def test_the_first_invitation_gets_only_the_latest_snapshot_after_a_rescoring(launch, tmp_path, held):
    search, ring = write_search(project := tmp_path / "project"), ("--dir", tmp_path / "first")
    (project / "customers.txt").write_text("MARKED")
    (invitation := tmp_path / "sent/invitation.toml").parent.mkdir()
    listen = f"127.0.0.1:{ports_in_a_row(2, held)}"
    first = launch("run", search, "--peers", 1, "--listen", listen, "--invitation", invitation, dir=ring[1])
    until(invitation.exists, "the invitation")
    first.await_evaluations(0, 3)
    (project / "customers.txt").unlink()
    lower_the_fitness(project)
    evoring("update", "--rescore", *ring)
    launch("join", invitation, *HERE, dir=tmp_path / "joiner").await_evaluations("m0", 1)
    assert list((tmp_path / "joiner").rglob("hill.py")) and not list((tmp_path / "joiner").rglob("customers.txt"))


def test_launchers_that_share_a_folder_go_over_and_resume_with_the_old_run_file(launch, tmp_path):
    search, ring = write_search(project := tmp_path / "project"), ("--dir", tmp_path / "ring")
    evoring("init", search, "--out", run_file := project / "run.toml")
    machines = [launch("launch", run_file, *HERE, "--machine", each, "--leave-on-exit", dir=ring[1]) for each in (0, 1)]
    evoring("start", *ring, "--min-peers", 2, "--wait", 60)
    kept = ask("submit", *ring, '{"x": 50}', "--wait", 60)

    lower_the_fitness(project)
    at = "--at", machines[0].folder.whereabouts("m0").http
    assert "The ring goes on as run" in evoring("update", "--rescore", run_file, *at).stdout
    until(lambda: has_imported(*ring), "the import")
    evoring("backup", run_file, *at, "--out", tmp_path / "safe")
    for each in machines:
        assert "left the ring" not in each.output
        each.kill()
    machines[0].kill_peers()
    for each in 0, 1:
        launch("launch", run_file, *HERE, "--machine", each, dir=ring[1])
    assert ask("get", *ring, kept["id"], "--wait", 60)["fitness"] == kept["fitness"] - 100


def test_a_joiner_goes_over_though_no_other_member_answers(launch, tmp_path):
    """All others may be joiners too, each of which would wait for another to be first."""
    evoring("init", write_search(project := tmp_path / "project"), "--out", run_file := project / "run.toml")
    first = launch("launch", run_file, *HERE, dir=tmp_path / "first")
    evoring("start", "--dir", first.folder.path, "--min-peers", 1, "--wait", 60)
    evoring("invite", "--dir", first.folder.path, "--out", invitation := tmp_path / "invitation.toml", "--wait", 60)
    (joiner := launch("join", invitation, *HERE, dir=tmp_path / "joiner")).await_evaluations("m0", 1)
    first.kill()
    first.kill_peers()

    old = joiner.folder.load_run()
    succession.announce(old, new := replace(old, run_id=f"{old.run_id}.1.a", fork=replace(old.fork, run_id=old.run_id)))
    until(lambda: joiner.folder.load_run().run_id == new.run_id, "the next run's file")
    until(lambda: joiner.process.poll() is not None or joiner.ask("m0", Client.this_peer), "a peer of the next run")
    assert joiner.process.poll() is None, joiner.output


def test_the_next_run_begins_without_a_machine_that_went_over_and_died():
    client = Mock(**{"status.return_value": Mock(state="waiting", up=4), "start.side_effect": [Unsure("4 of 5"), None]})
    rescore._start(client, 5)
    assert client.start.call_args_list == [call(5), call(4)]


def test_only_the_operators_word_for_this_very_run_counts(tmp_path):
    evoring("init", write_search(project := tmp_path / "project"), "--out", project / "run.toml")
    old = load_run(project / "run.toml")
    succession.announce(old, new := replace(old, run_id=f"{old.run_id}.1.a", fork=replace(old.fork, run_id=old.run_id)))
    (word,) = project.glob("evoring-snapshots/successor-*")
    assert succession.latest(old) == new and old.secret.encode() not in word.read_bytes()

    word.with_name(f"successor-{new.run_id}").write_bytes(word.read_bytes())
    assert succession.latest(old) == new
    word.write_bytes(word.read_bytes().replace(b"hill:Hill", b"hill:Evil"))
    succession.advance(RingFolder(project), print, waits=True)
    assert load_run(project / "run.toml") == old


def test_a_pitch_search_goes_over_to_an_added_flight(launch, tmp_path):
    evoring("data", "generate", logs := tmp_path / "project/logs", "--flights", 4)
    (added := max(logs.iterdir())).rename(spare := tmp_path / added.name)
    search, ring = logs.with_name("search.toml"), ("--dir", tmp_path / "ring")
    search.write_text('[problem.options]\ndata = "logs"\ncost_s = 0.05\nsleep_s = 1\n')
    evoring("init", search, "--out", run_file := logs.with_name("run.toml"))
    launch("launch", run_file, *HERE, dir=ring[1])
    evoring("start", *ring, "--min-peers", 1, "--wait", 60)
    best = until(lambda: ask("status", *ring, "--wait", 60)["best"], "a result")
    spare.rename(added)
    assert "The ring goes on as run" in evoring("update", "--rescore", *ring).stdout
    until(lambda: has_imported(*ring), "the import")
    assert ask("get", *ring, best["id"]) and f"log {added.name}" in load_run(ring[1] / "run.toml").identity
