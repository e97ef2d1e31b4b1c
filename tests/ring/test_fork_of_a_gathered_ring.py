"""The folder of a finished ring is enough for a fork, though other machines had joined it."""

import shutil
import sqlite3
from contextlib import closing

import pytest

from evoring.host.folder import DATABASE
from evoring.launch.folder import RingFolder
from evoring.model.errors import InvalidInput
from evoring.results.backup.folder import Backup
from evoring.results.fork import folders
from tests.disks import from_disks
from tests.ring.fixtures.fork_of_a_gathered_ring import ids_in
from tests.ring.fixtures.late_gathering import HERE
from tests.ring.harness import evoring, until, write_search


def test_a_fork_needs_no_folder_of_a_machine_that_had_joined(tmp_path, launch):
    ring, joined, new = (tmp_path / name for name in ("ring", "joined", "new"))
    launcher = launch("run", write_search(tmp_path / "search"), "--peers", 1, dir=ring)
    until(lambda: launcher.ask(0, lambda client: client.top().candidates), "a leader")
    evoring("invite", "--dir", ring, "--out", tmp_path / "invitation.toml")
    joiner = launch("join", tmp_path / "invitation.toml", *HERE, "--exit-when-finished", dir=joined)
    until(lambda: launcher.ask(0, lambda client: any(row.peer for row in client.history())), "the newcomer's work")
    evoring("stop", "--dir", ring, "--wait", 60)
    assert launcher.process.wait(90) == 0
    joiner.process.terminate()
    joiner.process.wait(90)

    search = write_search(tmp_path / "search", stop="evaluations = 10")
    for _ in range(2):
        evoring("run", search, "--from", ring, "--dir", new)
    assert ids_in(new) >= ids_in(ring) > set()
    with pytest.raises(InvalidInput, match="needs no --from"):
        folders.check(RingFolder(new).load_run(), joined, tmp_path / "elsewhere")

    shutil.rmtree(ring / "peer-0")
    evoring("run", search, "--from", ring, "--dir", tmp_path / "again", "--peers", 1)
    assert ids_in(tmp_path / "again") >= ids_in(ring)


@pytest.mark.parametrize("peers", [1, 2])
def test_a_fork_of_the_disks_also_imports_what_only_the_gathered_result_has(tmp_path, launch, peers):
    """The ring has gone on since it was gathered, and the one disk that is left has only a share."""
    old, search = RingFolder(tmp_path / "old"), write_search(tmp_path / "search", stop="evaluations = 200")
    evoring("run", search, "--peers", peers, "--dir", old.path)
    evoring("backup", "--dir", old.path, "--out", tmp_path / "backup")
    rows, entries = ids_in(old.path), from_disks(old.load_run(), old.all_data(), 1).candidates
    shutil.move(tmp_path / "backup", old.gathered)
    for path in (*map(old.data, range(1, peers)), old.data(0) / "history"):
        shutil.rmtree(path)
    with closing(sqlite3.connect(old.data(0) / DATABASE)) as connection, connection:
        connection.execute("DELETE FROM archive")

    fork = launch("run", search, "--from", old.path, dir=(new := tmp_path / "new"))
    if peers > 1:
        until(lambda: fork.ask(0, lambda client: client.top().candidates), "a leader")
        evoring("configure", "--dir", new, "fork.without=[1]")
    fork.wait()
    archived = {each.id.hex() for each in Backup.open(old.gathered).seal.ranking() if each.is_archived}
    found = from_disks(fork.folder.load_run(), fork.folder.all_data(), 1).candidates
    assert {each.id for each in found} >= archived >= {entries[0].id}
    assert ids_in(new) >= rows
