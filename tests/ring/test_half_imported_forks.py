"""A fork that still owes an old folder does not pass for a whole run."""

import shutil
import sqlite3
from contextlib import closing

import pytest

from evoring.host.folder import DATABASE
from evoring.launch.folder import RingFolder
from evoring.model.errors import InvalidInput
from evoring.model.files import load_run
from evoring.peer.storage import meta
from evoring.results.collect import NOT_IMPORTED, from_ring
from evoring.results.fork import folders
from evoring.results.seal.folders import Folders
from tests.disks import from_disks
from tests.ring.fixtures.forks import write_search
from tests.ring.harness import events, evoring, refusal, until


def is_half_imported(run, disks):
    with Folders(run, disks) as source:
        return source.seal.is_half_imported


def test_its_export_is_incomplete_and_it_is_not_forked_until_the_import_has_ended(tmp_path, launch):
    search, old, away = write_search(tmp_path / "project", 20), tmp_path / "old", tmp_path / "away"
    evoring("run", search, "--peers", 2, "--dir", old)
    shutil.move(old / "peer-1", away)
    fork = launch("run", search, "--from", old, dir=tmp_path / "new")
    until(lambda: events(fork.folder.data(0) / "events.jsonl", "import_read"), "the first folder")
    live = fork.ask(0, lambda client: from_ring(client, 1, print))
    assert (live.notes[0], live.exact_to) == (NOT_IMPORTED, 0)
    until(lambda: fork.ask(0, lambda client: client.top(1).candidates), "a leader")
    assert fork.ask(0, lambda client: client.top(1)).exact_to == 0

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


def test_its_folder_is_refused_with_no_run_file_beside_it(tmp_path, launch):
    search, old = write_search(tmp_path / "project", 20), tmp_path / "old"
    evoring("run", search, "--peers", 2, "--dir", old)
    shutil.rmtree(old / "peer-1")
    fork = launch("run", search, "--from", old, dir=tmp_path / "new")
    until(lambda: events(fork.folder.data(0) / "events.jsonl", "import_read"), "the first folder")
    evoring("stop", "--dir", fork.folder.path)
    fork.wait()
    evoring("fork", fork.folder.run_file, "--out", third := tmp_path / "third.toml")
    bare = shutil.copytree(fork.folder.data(0), tmp_path / "bare" / "peer")
    with pytest.raises(InvalidInput, match="has not imported all"):
        folders.check(load_run(third), bare, tmp_path / "third")

    evoring("fork", old / "run.toml", "--out", other := tmp_path / "other.toml")
    folders.check(load_run(other), shutil.copytree(old / "peer-0", tmp_path / "whole" / "peer"), tmp_path / "third")


def test_so_is_one_that_the_last_release_left_half_done(tmp_path, release, launch, monkeypatch):
    search, old, new = write_search(tmp_path / "project", 40, for_release=True), tmp_path / "old", tmp_path / "new"
    evoring("run", search, "--peers", 1, "--dir", old, env=release("ec17ae2"))
    write_search(tmp_path / "project", slope=2, rescore_s=3, for_release=True)
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", release("ec17ae2")["PYTHONPATH"])
        fork = launch("run", search, "--from", old, "--peers", 1, "--evaluators", 1, dir=new)
    until((tmp_path / "project" / "rescored").read_text, "the first result")
    fork.process.terminate()
    fork.process.wait()
    assert NOT_IMPORTED in from_disks(load_run(fork.folder.run_file), fork.folder.all_data(), 1).notes
    assert "has not imported all" in refusal("run", search, "--from", new, "--dir", tmp_path / "third")

    (tmp_path / "project" / "rescore_s").write_text("0")
    evoring("run", search, "--from", old, "--dir", whole := tmp_path / "whole", env=release("ec17ae2"))
    assert NOT_IMPORTED not in from_disks(load_run(whole / "run.toml"), RingFolder(whole).all_data(), 1).notes


def upgraded_after_a_drain(tmp_path, release, launch, monkeypatch):
    """A fork that the last release had imported wholly. Peer 3 has left it."""
    search, old, new = write_search(tmp_path / "project", 40, for_release=True), tmp_path / "old", tmp_path / "new"
    evoring("run", search, "--peers", 4, "--dir", old, env=release("ec17ae2"))
    write_search(tmp_path / "project", 1_000_000, for_release=True)
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", release("ec17ae2")["PYTHONPATH"])
        fork = launch("run", search, "--from", old, "--peers", 4, "--evaluators", 1, dir=new)
        until(lambda: all(events(fork.folder.data(id) / "events.jsonl", "imported") for id in range(4)), "the import")
        evoring("drain", 3, "--until-left", "--dir", new)
        evoring("stop", "--dir", new)
        fork.process.wait()
    evoring("run", search, "--dir", new)
    return fork.folder


def test_a_whole_fork_of_the_last_release_stays_whole_though_a_peer_has_left(tmp_path, release, launch, monkeypatch):
    ring = upgraded_after_a_drain(tmp_path, release, launch, monkeypatch)
    assert NOT_IMPORTED not in from_disks(load_run(ring.run_file), ring.all_data(), 1).notes
    assert NOT_IMPORTED not in from_disks(load_run(ring.run_file), [ring.data(id) for id in range(3)], 1).notes


@pytest.mark.parametrize(("age_s", "shows"), [(60, False), (0, True)])
def test_a_copy_from_the_middle_of_an_import_counts_unless_it_is_stale(tmp_path, release, age_s, shows):
    search, old, new = write_search(tmp_path / "project", 20, for_release=True), tmp_path / "old", tmp_path / "new"
    evoring("run", search, "--peers", 1, "--dir", old, env=release("ec17ae2"))
    evoring("run", search, "--from", old, "--peers", 1, "--dir", new, env=release("ec17ae2"))
    ring = RingFolder(new)
    with closing(sqlite3.connect(ring.data(0) / DATABASE)) as connection, connection:
        (head,) = meta.items(connection, "head/", list).values()
        meta.put(connection, "head/7/1", [*head[:13], {"7": (5, b"")}])
        rows, *rest = meta.get(connection, "ledger", list)
        row = [7, *rows[0][1:5], int(head[0][1]) + age_s, *rows[0][6:]]
        meta.put(connection, "ledger", [[*rows, row], *rest])
    assert is_half_imported(load_run(ring.run_file), ring.all_data()) == shows


def fork_of_the_last_release_without_a_folder(tmp_path, release):
    search, old, new = write_search(tmp_path / "project", 20, for_release=True), tmp_path / "old", tmp_path / "new"
    evoring("run", search, "--peers", 2, "--dir", old, env=release("ec17ae2"))
    shutil.rmtree(old / "peer-1")
    evoring("run", search, "--from", old, "--peers", 1, "--dir", new, env=release("ec17ae2"))
    return RingFolder(new)


def test_an_upgraded_fork_owes_the_folder_that_the_last_release_did_without(tmp_path, release):
    ring = fork_of_the_last_release_without_a_folder(tmp_path, release)
    assert NOT_IMPORTED in from_disks(load_run(ring.run_file), ring.all_data(), 1).notes
    evoring("run", "--dir", ring.path)
    assert is_half_imported(load_run(ring.run_file), ring.all_data())


def test_an_upgraded_fork_owes_no_peer_that_had_left_the_old_run(tmp_path, release, launch, monkeypatch):
    """The first folder is of a peer that left before that one did."""
    search, old, new = (
        write_search(tmp_path / "project", 1_000_000, for_release=True),
        tmp_path / "old",
        tmp_path / "new",
    )
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", release("ec17ae2")["PYTHONPATH"])
        first = launch("run", search, "--peers", 5, "--evaluators", 1, dir=old)
        until(lambda: all(events(first.folder.data(id) / "events.jsonl", "started") for id in range(5)), "the start")
        for id in (0, 4):
            evoring("drain", id, "--until-left", "--wait", 60, "--dir", old)
        evoring("stop", "--dir", old)
        first.process.wait()
        shutil.rmtree(old / "peer-4")
        evoring("run", write_search(tmp_path / "project", for_release=True), "--from", old, "--peers", 1, "--dir", new)
    evoring("run", "--dir", new)
    assert not is_half_imported(load_run(new / "run.toml"), RingFolder(new).all_data())


def test_a_fork_that_is_stopped_in_mid_import_calls_no_rank_exact(tmp_path, launch):
    search, old = write_search(tmp_path / "project", 20), tmp_path / "old"
    evoring("run", search, "--peers", 2, "--dir", old)
    shutil.rmtree(old / "peer-1")
    fork = launch("run", search, "--from", old, "--keep-serving", dir=tmp_path / "new")
    until(lambda: fork.ask(0, lambda client: client.top(1).candidates), "a leader")
    evoring("stop", "--dir", fork.folder.path)
    until(lambda: fork.ask(0, lambda client: client.status().state == "finished"), "the finish")
    assert until(lambda: fork.ask(0, lambda client: client.top(1)), "an answer").exact_to == 0
