"""An export of a search that was stopped while a record was evaluated again."""

import signal
from pathlib import Path

from evoring.model.export import read_manifest
from tests.host.support import wait_for
from tests.optimize.fixtures.whole_answers import caller  # noqa: F401
from tests.ring.harness import evoring


def test_export_has_a_wild_record_whose_check_was_interrupted(caller):  # noqa: F811
    Path("leap").mkdir()
    wait_for(Path("held").exists)
    caller.send_signal(signal.SIGINT)
    caller.wait(60)
    evoring("backup", "--dir", "search", "--out", "backup")
    for source in ("search", "backup"):
        evoring("export", "--dir", source, "--out", out := Path(f"export-of-{source}"))
        manifest = read_manifest(out)
        assert manifest.candidates[0].fitness == 0 and len(manifest.candidates) == 5 and manifest.exact_to == 0
        assert any("was being evaluated again" in note for note in manifest.notes)


def test_a_backup_of_the_live_ring_has_it(caller):  # noqa: F811
    def best_in(source):
        evoring("export", "--dir", source, "--out", out := Path(f"export-of-{source}"))
        return read_manifest(out).candidates[0].fitness

    Path("leap").mkdir()
    wait_for(Path("held").exists)
    evoring("backup", "--dir", "search", "--out", "backup")
    caller.send_signal(signal.SIGINT)
    caller.wait(60)
    assert best_in("search") == 0
    assert (best := best_in("backup")) == 0, best
    assert read_manifest(Path("export-of-backup")).exact_to == 0
