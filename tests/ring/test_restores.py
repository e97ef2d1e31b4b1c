"""Folders that were copied back are told from the originals."""

import os
import shutil

import pytest

from evoring.client import Client
from evoring.host.folder import DATABASE, DataFolder
from evoring.host.witness import WITNESS, Witness
from evoring.model.errors import Unsure
from tests.ring.harness import ask, evoring, until, write_search


def copy_back(folder):
    shutil.copytree(folder, copy := folder.with_name("copy"))
    shutil.rmtree(folder)
    shutil.copytree(copy, folder)
    shutil.rmtree(copy)


def copy_over(folder):
    shutil.copytree(shutil.copytree(folder, folder.with_name("copy")), folder, dirs_exist_ok=True)


def replace_the_database(folder):
    shutil.copy2(folder / DATABASE, folder / "new").replace(folder / DATABASE)


def write_changed_files_in_place(folder):
    """As `rsync -a --inplace` does, from a backup that is a minute old."""
    then = (folder / WITNESS).stat().st_mtime - 60
    (folder / WITNESS).write_text("earlier")
    os.utime(folder / WITNESS, (then, then))


@pytest.mark.parametrize("restore", [copy_back, copy_over, replace_the_database, write_changed_files_in_place])
def test_a_restore_changes_the_mark_and_a_restart_or_a_rename_does_not(tmp_path, restore):
    def mark(path):
        (folder := DataFolder(path, "run", 0)).claim()
        (path / DATABASE).touch()
        (path / WITNESS).write_text("now")
        folder.note_id(0)
        folder.close()
        return folder.mark()

    first, moved = mark(tmp_path / "data"), (tmp_path / "data").rename(tmp_path / "moved")
    assert first and mark(moved) == first
    until(lambda: (tmp_path / "tick").touch() or (tmp_path / "tick").stat().st_ctime > moved.stat().st_ctime, "a tick")
    restore(moved)
    assert (second := mark(moved)) not in (first, "")
    assert mark(moved) == second


def test_a_restored_ring_refuses_reads_until_recover_and_a_restart_after_that_does_not(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 3)
    ring.start()
    kept = ring.anyone.submit({"x": 0.25}).id
    ring.kill(*ring.ids)
    for peer in ring.ids:
        copy_back(ring.data(peer))
    ring.boot(*ring.ids)
    until(lambda: "lost_disks" in [each.kind for each in ring.clients[0].status().obstacles], "the obstacle")
    reports = [until(lambda each=each: each.this_peer().restart, "a report") for each in ring.clients]
    assert {report.outcome for report in reports} == {"recovered"}
    with pytest.raises(Unsure, match="evoring recover"):
        ring.clients[0].best()
    assert "The ring works again" in evoring("recover", *ring.at, "--confirm").stdout
    assert ask("best", *ring.at)["id"] == kept

    ring.kill(*ring.ids)
    ring.boot(*ring.ids)
    ring.await_voting(*ring.ids)


def test_a_lone_peer_whose_log_was_lost_shows_no_best(tmp_path, new_ring):
    ring, notes = new_ring(write_search(tmp_path), 1), set()
    ring.start()
    until(lambda: (ring.data(0) / WITNESS).exists(), "a commit")
    ring.kill(0)
    ring.boot(0)  # which moves the config from the log into the database
    ring.await_voting(0)
    ring.await_evaluations(0, 5)
    until(lambda: notes.add(Witness(ring.data(0)).read()) or len(notes) > 2, "commits of that work")
    ring.kill(0)
    (ring.data(0) / "peer.db-wal").unlink()
    ring.boot(0)
    until(lambda: ring.clients[0].this_peer().restart, "the report")
    with pytest.raises(Unsure, match="evoring recover"):
        ring.clients[0].best()


def test_a_local_ring_goes_on_in_a_copy_of_its_folder_and_says_so(tmp_path, launch):
    first = launch("run", write_search(tmp_path), "--peers", 1, dir=tmp_path / "ring")
    best = until(lambda: first.ask(0, Client.best), "a best")
    first.process.terminate()
    first.process.wait()
    second = launch("run", dir=shutil.copytree(tmp_path / "ring", tmp_path / "moved"))
    assert until(lambda: second.ask(0, Client.best), "the best").fitness >= best.fitness
    assert "is a copy" in until(lambda: second.ask(0, Client.this_peer).restart, "the report").message
