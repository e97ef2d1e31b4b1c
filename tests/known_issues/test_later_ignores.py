"""A file is ignored after the snapshot was taken: journal/bugs/file-ignored-later-is-sent.md."""

from contextlib import suppress

from msgspec.structs import replace

from evoring.launch.fetching import fetch_project
from evoring.model.errors import Unsure
from evoring.model.files import load_run, with_directory
from tests.known_issues.verdict import demand, known
from tests.ring.fixtures.fitness import edit, search_of


@known("peers follow the run file, and know of no search file")
def test_a_file_that_only_the_search_file_has_come_to_ignore_is_not_sent(tmp_path, new_ring):
    search = search_of(project := tmp_path / "project")
    edit(project, "patients.csv", "private")
    run = load_run((ring := new_ring(search, 1)).run_file)
    search.write_text(search.read_text().replace("[problem]", '[problem]\nignore = ["*.csv"]'))
    ring.start()
    elsewhere = replace(with_directory(run, str(tmp_path / "none")), folder=str(tmp_path / "other"))
    with suppress(Unsure):
        fetch_project(elsewhere, ring.at[-1:])
    demand(not (sent := list(tmp_path.glob("other/**/patients.csv"))), sent)
