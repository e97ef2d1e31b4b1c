"""A file is ignored after the snapshot was taken: journal/bugs/file-ignored-later-is-sent.md."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from evoring.evaluate.project import bans
from evoring.launch.fetching import fetch_project
from evoring.model.errors import Unsure
from evoring.model.files import load_run, with_directory
from tests.ring.fixtures.fitness import edit, search_of
from tests.ring.fixtures.joining import HERE
from tests.ring.harness import contents, evoring, until


def test_a_file_that_only_the_search_file_has_come_to_ignore_is_not_sent(tmp_path, new_ring):
    search = search_of(project := tmp_path / "project")
    edit(project, "patients.csv", "private")
    run = load_run((ring := new_ring(search, 1)).run_file)
    search.write_text(search.read_text().replace("[problem]", '[problem]\nignore = ["*.csv"]'))
    ring.start()
    elsewhere = replace(with_directory(run, str(tmp_path / "none")), folder=str(tmp_path / "other"))
    with suppress(Unsure):
        fetch_project(elsewhere, ring.at[-1:])
    assert not (sent := list(tmp_path.glob("other/**/patients.csv"))), sent


@pytest.mark.parametrize("how", ["ignored", "private"])
def test_nor_does_it_leave_peers_that_are_running_or_enter_a_backup(tmp_path, new_ring, how):
    search = search_of(project := tmp_path / "project")
    edit(project, "patients.csv", "confidential")
    run = load_run((ring := new_ring(search, 1)).run_file)
    ring.start()
    if how == "ignored":
        search.write_text(search.read_text().replace("[problem]", '[problem]\nignore = ["*.csv"]'))
    else:
        (project / "patients.csv").chmod(0o600)
    elsewhere = replace(with_directory(run, str(tmp_path / "none")), folder=str(tmp_path / "other"))
    with pytest.raises(Unsure, match=rf"patients\.csv.* is (now )?{how}"):
        fetch_project(elsewhere, ring.at[-1:])
    backup = "backup", *ring.at, "--out", tmp_path / "safe"
    assert "it has no snapshot, since it would be sent patients.csv" in evoring(*backup, code=1).stderr
    evoring("update", *ring.at, "--same-fitness")
    evoring(*backup)
    with pytest.raises(Unsure):  # the first snapshot is still on the peer's disk
        fetch_project(replace(elsewhere, operator=""), ring.at[-1:])
    fetch_project(elsewhere, ring.at[-1:])
    sent = contents(tmp_path / "safe") | contents(tmp_path / "other")
    assert not any(b"confidential" in each for each in sent.values())


def test_a_machine_that_has_joined_does_not_send_a_file_that_is_ignored_later(tmp_path, launch):
    search, ring = search_of(project := tmp_path / "project"), tmp_path / "ring"
    edit(project, "patients.csv", "confidential")
    first = launch("run", search, "--peers", 1, "--evaluators", 1, dir=ring)
    first.await_evaluations(0, 1)
    (invitation := tmp_path / "far/invitation.toml").parent.mkdir()
    evoring("invite", "--dir", ring, "--out", invitation)
    invitation.write_text(invitation.read_text().replace(str(project), "/not/on/this/machine"))
    joiner = launch("join", invitation, *HERE, dir=tmp_path / "far/ring")
    joiner.await_evaluations(peer := until(joiner.pids, "its peer").popitem()[0], 1)

    search.write_text(search.read_text().replace("[problem]", '[problem]\nignore = ["*.csv"]'))
    run = with_directory(load_run(ring / "run.toml"), str(tmp_path / "none"))
    with pytest.raises(Unsure, match="is now ignored"):
        fetch_project(replace(run, folder=str(tmp_path / "refused")), [first.folder.whereabouts(0).http])
    with suppress(Unsure):
        fetch_project(replace(run, folder=str(tmp_path / "other")), [joiner.folder.whereabouts(peer).http])
    assert not (sent := list(tmp_path.glob("other/**/patients.csv"))), sent


def test_a_ban_reaches_a_member_that_was_down_outlasts_its_source_and_can_be_lifted(tmp_path, launch):
    search, ring, far = search_of(project := tmp_path / "project"), tmp_path / "ring", tmp_path / "far"
    edit(project, "patients.csv", "confidential")
    run_here = "run", search, "--peers", 2, "--evaluators", 1
    (first := launch(*run_here, dir=ring)).await_evaluations(0, 1)
    far.mkdir()
    evoring("invite", "--dir", ring, "--out", invitation := far / "invitation.toml")
    invitation.write_text(invitation.read_text().replace(str(project), "/not/on/this/machine"))
    joiner = launch("join", invitation, *HERE, dir=far / "ring")
    joiner.await_evaluations(peer := until(joiner.pids, "its peer").popitem()[0], 1)
    joiner.kill()
    joiner.kill_peers()

    (project / "patients.csv").chmod(0o600)
    assert "it is private" in evoring("invite", "--dir", ring, "--out", tmp_path / "late.toml", code=2).stderr
    joiner = launch("join", invitation, *HERE, dir=far / "ring")
    until(lambda: bans.known(joiner.folder.load_run()), "word of the ban")
    backup = evoring("backup", "--dir", far / "ring", "--out", tmp_path / "safe", "--wait", 30, code=1)
    assert "it would be sent patients.csv" in backup.stderr

    def fetch():
        run = replace(load_run(invitation), folder=str(tmp_path / "other"))
        fetch_project(run, [joiner.folder.whereabouts(peer).http])

    first.kill()
    first.kill_peers()
    with pytest.raises(Unsure, match=r"patients\.csv.* is now private in .*project"):
        fetch()
    sent = contents(tmp_path / "safe") | contents(tmp_path / "other")
    assert not any(b"confidential" in each for each in sent.values())

    (project / "patients.csv").chmod(0o644)
    evoring("invite", ring / "run.toml", "--at", joiner.folder.whereabouts(peer).http, "--out", tmp_path / "late.toml")
    fetch()
    assert list(tmp_path.glob("other/**/patients.csv"))
