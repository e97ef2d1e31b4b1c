"""A fork that still owes an old folder does not pass for a whole run."""

import shutil

from evoring.results.collect import NOT_IMPORTED, from_disks, from_ring
from tests.ring.harness import events, evoring, refusal, until
from tests.ring.test_forks import write_search


def test_its_export_is_incomplete_and_it_is_not_forked_until_the_import_has_ended(tmp_path, launch):
    search, old, away = write_search(tmp_path / "project", 20), tmp_path / "old", tmp_path / "away"
    evoring("run", search, "--peers", 2, "--dir", old)
    shutil.move(old / "peer-1", away)
    fork = launch("run", search, "--from", old, dir=tmp_path / "new")
    until(lambda: events(fork.folder.data(0) / "events.jsonl", "import_read"), "the first folder")
    live = fork.ask(0, lambda client: from_ring(client, 1, print))
    assert (live.notes[0], live.exact_to) == (NOT_IMPORTED, 0)

    evoring("stop", "--dir", new := fork.folder.path)
    fork.wait()
    stored = from_disks(run := fork.folder.load_run(), fork.folder.all_data(), 1)
    assert (stored.notes, stored.exact_to) == ([NOT_IMPORTED], 0)
    assert "has not imported all" in refusal("run", search, "--from", new, "--dir", tmp_path / "third")
    evoring("fork", fork.folder.run_file, "--out", blind := tmp_path / "blind.toml")
    one_machine = "--from", fork.folder.data(0), "--dir", tmp_path / "third", "--host", "127.0.0.1"
    assert "has not imported all" in refusal("launch", blind, *one_machine, "--port", 0, "--http-port", 0)

    shutil.move(away, old / "peer-1")
    evoring("continue", "--dir", new, "--evaluations", 100)
    stored = from_disks(run, fork.folder.all_data(), 1)
    assert not stored.notes and stored.exact_to
    evoring("fork", fork.folder.run_file, "--from", new, "--out", tmp_path / "third.toml")
