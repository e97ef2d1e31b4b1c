import os
import subprocess
import sys
from contextlib import closing

import pytest

from evoring.host.folder import DataFolder, id_in
from evoring.model.errors import InvalidInput

HOLDER = """
import pathlib, subprocess, sys
from evoring.host.folder import DataFolder
DataFolder(pathlib.Path(sys.argv[1]), "run", 3).claim()
subprocess.Popen(["cat"], close_fds=False)
print(flush=True)
import time; time.sleep(600)
"""


def test_a_folder_is_its_last_ids_though_that_is_not_its_highest(tmp_path):
    for id in (3, 2, 0, 3, 1, 7):
        with closing(DataFolder(tmp_path, "run", None)) as folder:
            folder.claim()
            folder.note_id(id)
        with closing(DataFolder(tmp_path, "run", 3)) as folder:  # as its launcher may still name it
            folder.claim()
        with closing(DataFolder(tmp_path, "run", None)) as folder:
            assert id_in(tmp_path) == folder.peer == id


def test_nothing_is_made_before_the_claim(tmp_path):
    path = tmp_path / "a" / "b"
    with closing(DataFolder(path, "run/é", 3)) as folder:
        assert folder.is_fresh and not path.parent.exists()
        folder.claim()
    with closing(DataFolder(path, "run/é", 3)) as folder:
        assert not folder.is_fresh


def test_the_whole_path_of_a_folder_that_a_launcher_made_is_synced(tmp_path, monkeypatch):
    (path := tmp_path / "ring" / "peer-3").mkdir(parents=True)
    synced = []
    monkeypatch.setattr("os.fsync", lambda descriptor: synced.append(os.readlink(f"/proc/self/fd/{descriptor}")))
    with closing(DataFolder(path, "run", 3)) as folder:
        folder.claim()
    assert set(map(str, (path, path.parent, tmp_path))) <= set(synced)


@pytest.mark.parametrize(("run", "peer", "message"), [("other", 3, "another run"), ("run", 4, "peer 3, not peer 4")])
def test_anothers_folder_is_refused_even_if_it_appears_late(tmp_path, run, peer, message):
    late = DataFolder(tmp_path / "data", run, peer)
    with closing(DataFolder(tmp_path / "data", "run", 3)) as folder:
        folder.claim()
    for attempt in (late.claim, lambda: DataFolder(tmp_path / "data", run, peer)):
        with pytest.raises(InvalidInput, match=message):
            attempt()
    assert sorted(path.name for path in folder.path.iterdir()) == ["evoring-v7.peer-3.run-run", "original"]


def test_a_later_format_and_a_file_are_refused(tmp_path):
    (label := tmp_path / "evoring-v8.whatever").touch()
    with pytest.raises(InvalidInput, match="has format 8"):
        DataFolder(tmp_path, "run", 3)
    with pytest.raises(InvalidInput, match="Not a directory"):
        DataFolder(label, "run", 3)


def test_the_lock_ends_with_its_process_though_a_child_lives_on(tmp_path):
    with subprocess.Popen(
        [sys.executable, "-c", HOLDER, tmp_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as one:
        try:
            one.stdout.readline()
            with pytest.raises(InvalidInput, match="in use"):
                DataFolder(tmp_path, "run", 3)
        finally:
            one.kill()
            one.wait()
        with closing(DataFolder(tmp_path, "run", 3)) as folder:
            assert not folder.is_fresh
