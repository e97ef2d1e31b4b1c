"""An update succeeds only if every peer runs its snapshot, however the ring was named."""

import shutil
from contextlib import ExitStack, closing

import pytest
from msgspec.structs import replace

from evoring.evaluate.project import updates
from evoring.evaluate.project.credentials import Credentials
from evoring.evaluate.project.snapshot import STORE, with_snapshot
from evoring.launch.addresses import reserve
from evoring.launch.fetching import fetch_project
from evoring.model.errors import Unsure
from evoring.model.files import load_run, with_directory, write_run
from evoring.model.search import configured
from tests.ring.fixtures.fitness import PROBLEM, edit, search_of
from tests.ring.fixtures.joining import HERE
from tests.ring.harness import Launchers, contents, evoring, refusal, until


def test_updates_by_folder_run_file_and_invitation_each_reach_the_peer(tmp_path):
    search, run_file = search_of(project := tmp_path / "project"), tmp_path / "run.toml"
    evoring("init", search, "--out", run_file)
    with closing(Launchers(tmp_path)) as launchers:
        launcher, ring = launchers("launch", run_file, *HERE, dir=tmp_path / "ring"), ("--dir", tmp_path / "ring")
        evoring("invite", *ring, "--wait", 60, "--out", invitation := project / "invitation.toml")
        evoring("start", *ring, "--min-peers", 1)
        launcher.await_evaluations("m0", 5)
        for count, named in enumerate([ring, (run_file, "--at", launcher.folder.whereabouts("m0").http), [invitation]]):
            edit(project, "hill.py", PROBLEM.replace("(1, 9)", f"(1, {count + 2})"))
            said = evoring("update", *named).stdout
            (updated,) = until(lambda count=count: launcher.events("m0", "updated")[count:], "its event", 20)
            assert f"Snapshot {updated['snapshot']} changes hill.py" in said
        (elsewhere := tmp_path / "elsewhere").mkdir()
        (elsewhere / "diary").write_text("private")
        assert "none of the project's files" in refusal("update", shutil.copy(invitation, elsewhere), "--same-fitness")


def test_an_update_fails_until_a_peer_that_cannot_see_it_has_a_copy(tmp_path, new_ring):
    ring = new_ring(search_of(project := tmp_path / "project"), 1)
    ring.start()
    ring.await_evaluations(0, 5)
    evoring("client-file", ring.run_file, "--out", project / "client.toml")
    (ring.folder / STORE).rename(project / STORE)  # as if the peer's folder were on another machine
    edit(project, "notes.py", "")
    command = "update", project / "client.toml", *ring.at[1:], "--same-fitness"
    assert "other code still runs at peer 0" in evoring(*command, "--wait", 1, code=1).stderr
    shutil.copytree(project / STORE, ring.folder / STORE)
    assert "Every peer has taken it up" in evoring(*command).stdout


def test_a_file_with_the_token_is_refused_until_the_search_file_ignores_it(tmp_path):
    search, ring = search_of(tmp_path, noisy=True), ("--dir", tmp_path / "ring")
    search.write_text(search.read_text() + "evaluations = 2\n")
    evoring("run", search, "--peers", 1, *ring)
    edit(tmp_path, "scrape.yml", f"credentials: {load_run(tmp_path / 'ring/run.toml').api_token}")
    assert 'ignore = ["scrape.yml"]' in refusal("update", *ring, "--same-fitness")
    search.write_text(search.read_text().replace("[problem]", '[problem]\nignore = ["scrape.yml"]'))
    assert "is as in the run's snapshot" in evoring("update", *ring, "--same-fitness").stdout


def test_a_snapshot_that_already_has_the_token_enters_no_backup(tmp_path, monkeypatch):
    search, ring = search_of(project := tmp_path / "project", noisy=True), ("--dir", tmp_path / "ring")
    search.write_text(search.read_text() + "evaluations = 2\n")
    evoring("run", search, "--peers", 1, *ring)
    edit(project, "auth.txt", token := (run := load_run(tmp_path / "ring/run.toml")).api_token)
    monkeypatch.setattr(Credentials, "keep_out", lambda *_: False)
    updates.publish(run, with_snapshot(run))
    assert "holds a key in auth.txt" in evoring("backup", *ring, "--out", tmp_path / "safe", code=1).stderr
    evoring("update", *ring, "--same-fitness")
    evoring("backup", *ring, "--out", tmp_path / "safe")
    assert not any(token.encode() in each for each in contents(tmp_path / "safe").values())


def test_a_log_of_the_problems_own_is_no_edit_but_breeding_that_changes_scores_is_refused(tmp_path):
    search, ring = search_of(project := tmp_path / "project"), ("--dir", tmp_path / "ring")
    search.write_text(search.read_text() + "evaluations = 2\n")
    edit(project, "hill.py", logs := PROBLEM.replace("time.sleep(0.05)", "open('log', 'a').write('x')"))
    evoring("run", search, "--peers", 1, *ring)
    edit(project, "hill.py", logs.replace("(1, 9)", "(1, 8)"))
    assert "changes hill.py. " in evoring("update", *ring).stdout and (project / "log").exists()
    edit(project, "hill.py", logs.replace("parents, rng):", "parents, rng):\n        shape.height = abs"))
    assert "but the edited project gives" in refusal("update", *ring, "--same-fitness")


def test_a_ring_is_not_opened_until_an_update_has_taken_out_what_is_now_ignored(tmp_path):
    search, ring = search_of(project := tmp_path / "project", noisy=True), ("--dir", tmp_path / "ring")
    search.write_text(search.read_text() + "evaluations = 2\n")
    edit(project, "patients.csv", "private")
    evoring("run", search, "--peers", 1, *ring)
    search.write_text(search.read_text().replace("[problem]", '[problem]\nignore = ["*.csv"]'))
    with ExitStack() as held:
        address = f"127.0.0.1:{reserve('127.0.0.1', 0, held)}"
        opening = "run", search, *ring, "--listen", address, "--http-port", 0
        assert "would be sent patients.csv" in refusal(*opening)
        evoring("update", *ring, "--same-fitness")
        evoring(*opening)
    assert "patients.csv" not in updates.latest(load_run(tmp_path / "ring/run.toml")).project.files


def test_an_earlier_invitation_fetches_no_file_that_is_now_ignored(tmp_path, new_ring):
    search = search_of(project := tmp_path / "project")
    edit(project, "patients.csv", "private")
    run = load_run((ring := new_ring(search, 1)).run_file)
    write_run(configured(run, {"problem.ignore": ("*.csv",)}), ring.run_file, update=True)
    ring.start()
    with pytest.raises(Unsure, match=r"patients\.csv.* is now ignored"):
        fetch_project(
            replace(with_directory(run, str(tmp_path / "none")), folder=str(tmp_path / "other")), ring.at[-1:]
        )
    assert not list(tmp_path.glob("other/**/patients.csv"))


def test_a_fork_without_a_search_file_leaves_out_what_that_file_has_since_come_to_ignore(tmp_path):
    search = search_of(project := tmp_path / "project")
    evoring("init", search, "--peers", 1, "--out", tmp_path / "run.toml")
    edit(project, "patients.csv", "private")
    search.write_text(search.read_text().replace("[problem]", '[problem]\nignore = ["*.csv"]'))
    evoring("fork", tmp_path / "run.toml", "--out", tmp_path / "new.toml")
    assert load_run(tmp_path / "new.toml").project.files == load_run(tmp_path / "run.toml").project.files
