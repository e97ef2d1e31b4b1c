"""A file is ignored after the snapshot was taken: journal/bugs/file-ignored-later-is-sent.md."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from evoring.launch.fetching import fetch_project
from evoring.model.errors import Unsure
from evoring.model.files import load_run, with_directory
from tests.ring.fixtures.fitness import edit, search_of
from tests.ring.harness import contents, evoring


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
