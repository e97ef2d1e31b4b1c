"""A file is ignored after a machine has joined: journal/bugs/file-ignored-later-is-sent.md."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from evoring.launch.fetching import fetch_project
from evoring.model.errors import Unsure
from evoring.model.files import load_run, with_directory
from tests.known_issues.verdict import demand, known
from tests.ring.fixtures.fitness import edit, search_of
from tests.ring.fixtures.joining import HERE
from tests.ring.harness import evoring, until


@known("only the machine that has the project learns that a file is now ignored")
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
    demand(not (sent := list(tmp_path.glob("other/**/patients.csv"))), sent)
