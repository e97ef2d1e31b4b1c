"""A fork waits for old weights and history that are only away."""

import json
import shutil

import pytest

from evoring.launch.folder import RingFolder
from evoring.model.history import catalogue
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
