"""Forks, backups and readers do not take files that are only away for lost."""

import json
import shutil
from contextlib import suppress

import pytest

from evoring.launch.folder import RingFolder
from evoring.model.errors import InvalidInput
from evoring.model.history import catalogue
from evoring.results.backup import taking, writer
from evoring.results.backup.folder import Backup
from evoring.results.seal.folders import Folders
from tests.ring.harness import events, evoring, until, write_search

HEAVY = """
class Heavy(Hill):
    def evaluate(self, structure, parents):
        return Result(super().evaluate(structure, parents).fitness, b"w" * 300_000)

Hill = Heavy
"""


def ids_in(path):
    return {each["id"] for each in json.loads(evoring("top", "--dir", path, "-k", 100, "--json").stdout)["candidates"]}


@pytest.fixture
def old(tmp_path):
    search = write_search(project := tmp_path / "project", "evaluations = 12")
    (project / "hill.py").write_text((project / "hill.py").read_text() + HEAVY)
    evoring("run", search, "--peers", 1, "--dir", tmp_path / "old")
    return tmp_path / "old"


@pytest.mark.parametrize("is_marked", [False, True])
def test_it_waits_for_a_volume_of_weights(old, tmp_path, launch, is_marked):
    """Unmarked, as 0.4.0 left it. A marked one is missed even if something lies in its mount point."""
    bundles, volume, archived = old / "peer-0/bundles", tmp_path / "volume", ids_in(old)
    bundles.rename(volume)
    bundles.mkdir()
    if is_marked:
        (bundles / ("0" * 64)).touch()
        bundles.with_suffix(".volume").write_bytes(b"\0".join([bytes(bundles.resolve())] * 2))
    fork = launch("run", tmp_path / "project/search.toml", "--from", old, dir=tmp_path / "new")
    log = fork.folder.data(0) / "events.jsonl"
    until(lambda: events(log, "import_waits") or events(log, "imported"), "the first try")
    assert not events(log, "imported")
    shutil.rmtree(bundles)
    volume.rename(bundles)
    bundles.with_suffix(".volume").unlink(missing_ok=True)
    fork.wait()
    assert ids_in(tmp_path / "new") >= archived > set()


def test_the_history_of_a_folder_that_has_gone_away_is_not_taken_for_empty(old, tmp_path):
    ring = RingFolder(old)
    with Folders(ring.load_run(), ring.all_data(), is_strict=True) as source:
        old.rename(tmp_path / "away")
        with pytest.raises(FileNotFoundError):
            catalogue(source.history())


def test_a_backup_of_such_a_folder_says_that_it_lacks_the_history(old, tmp_path):
    run = (ring := RingFolder(old)).load_run()
    with Folders(run, ring.all_data()) as source, writer.writing(tmp_path / "backup", run) as out:
        out.add_from(source, source.seal.results)
        old.rename(tmp_path / "away")
        assert "history could not be read" in " ".join(taking.from_stopped(source, out)[1])


@pytest.mark.parametrize(
    ("owner", "read"), [(Backup, "damaged"), (writer, "paths_in"), (writer.Writer, "_reuse"), (writer, "_backups_of")]
)
def test_a_backup_whose_own_volume_is_away_for_a_moment_keeps_its_files(old, tmp_path, monkeypatch, owner, read):
    def while_away(*arguments, **options):
        backup.rename(away := tmp_path / "away")
        try:
            return plain(*arguments, **options)
        finally:
            away.rename(backup)

    evoring("backup", "--dir", old, "--out", backup := tmp_path / "backup")
    plain, before = getattr(owner, read), Backup.open(backup)
    with monkeypatch.context() as patch, suppress(InvalidInput):
        patch.setattr(owner, read, while_away)
        with writer.writing(backup, RingFolder(old).load_run()) as out:
            out.commit(before.seal, [])
    assert not before.damaged()


def test_a_finished_folder_without_weights_has_no_exact_rank(old):
    def exact_to():
        return json.loads(evoring("top", "--dir", old, "--json").stdout)["exact_to"]

    assert exact_to() >= 10
    shutil.rmtree(old / "peer-0/bundles")
    assert exact_to() == 0
