"""A backup of a live ring has all that was acknowledged, whatever the peers do meanwhile."""

import csv
import shutil
import signal
import time

import pytest
from msgspec.structs import replace

from evoring.client import Client
from evoring.model.record import REF_BYTES
from evoring.peer.archive.catalogue import Verdict
from evoring.results.backup import taking
from evoring.results.backup.folder import Backup
from evoring.results.backup.writer import writing
from evoring.results.collect import from_seal
from tests.ring.harness import ask, evoring, write_search


@pytest.fixture
def ring(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path / "project"), 5)
    ring.start()
    ring.submitted = {ring.anyone.submit({"x": x}).id: repr(x).encode() * 100 for x in range(100, 130)}
    return ring


def weights_in(ring, path):
    return {each.id: each.weights for each in from_seal(ring.run, Backup.open(path), 10_000).candidates}


def test_it_outlasts_the_peers_that_it_reads_and_needs_to_reach_only_one(ring, tmp_path, monkeypatch):
    members, fetch = Client.ring, taking._Fetch.__init__

    def behind_a_firewall(client, member):
        seen = members(client, member=member)
        return replace(seen, members=[replace(each, http=closed) for each in seen.members])

    def kill_first(*arguments):
        ring.kill(0, 1)
        fetch(*arguments)

    closed = ring.free_address()
    for name, patched in (
        ("relayed", (Client, "ring", behind_a_firewall)),
        ("killed", (taking._Fetch, "__init__", kill_first)),
    ):
        with monkeypatch.context() as patch, writing(tmp_path / name, ring.run) as writer:
            patch.setattr(*patched)
            contents = writer.commit(*taking.from_ring(ring.clients[0], writer, 30, print))
        assert contents.lacks == [] and {each.owner for each in contents.seal.islands} == set(ring.ids)
        assert ring.submitted.items() <= weights_in(ring, tmp_path / name).items()


def test_a_run_that_is_continued_during_its_backup_is_not_called_finished(tmp_path, new_ring, monkeypatch):
    """Or an export would leave out the records that wait, and call the other ranks exact."""

    def continue_first(*arguments, fetch=taking._Fetch.__init__):
        monkeypatch.setattr(taking._Fetch, "__init__", fetch)
        ring.clients[0].continue_run()
        fetch(*arguments)

    def finish_in(name):
        with writing(tmp_path / name, ring.run) as writer:
            return writer.commit(*taking.from_ring(ring.clients[0], writer, 30, print)).seal.finish

    (ring := new_ring(write_search(tmp_path / "project"), 1)).start()
    ring.clients[0].stop()
    ring.await_finish(0)
    assert finish_in("finished") == 0
    monkeypatch.setattr(taking._Fetch, "__init__", continue_first)
    assert finish_in("continued") is None


def test_islands_with_a_member_that_died_with_its_peer_give_way_to_their_copy(ring, tmp_path, monkeypatch):
    inventory = taking._Peer.inventory

    def with_a_last_result(peer):
        if (found := inventory(peer)) and peer.id == 0:
            ring.kill(0)
            own = dict(found.states)[0]
            vector = replace(own.head.stamp.vector, current=replace(own.version, step=10**6, evaluations=10**6))
            later = own.changed(replace(own.head, stamp=replace(own.head.stamp, vector=vector)), {0: b"x" * REF_BYTES})
            return replace(found, states=[(0, later)])
        return found

    ring.await_evaluations(0, 60)  # so that its islands have been copied
    monkeypatch.setattr(taking._Peer, "inventory", with_a_last_result)
    with writing(tmp_path / "backup", ring.run) as writer:
        seal, lacks = taking.from_ring(ring.clients[1], writer, 20, print)
        (islands,) = (each for each in seal.islands if each.owner == 0)
        assert lacks == [] and islands.members[0] and all(ref in writer for ref in islands.members[0])


@pytest.mark.parametrize("step", ["inventory", "history_files"])
def test_it_gives_up_on_a_paused_peer_before_it_would_on_a_slow_one(ring, tmp_path, monkeypatch, step):
    plain = getattr(taking._Peer, step)

    def pause_first(peer, *arguments):
        ring.processes[0].send_signal(signal.SIGSTOP)
        return plain(peer, *arguments)

    ring.await_evaluations(0, 60)
    monkeypatch.setattr(taking._Peer, step, pause_first)
    with writing(tmp_path / "backup", ring.run) as writer:
        began = time.monotonic()
        contents = writer.commit(*taking.from_ring(ring.clients[0], writer, 30, print))
    assert time.monotonic() - began < 29 and contents.lacks == [] and contents.seal.unread == [0]
    assert ring.submitted.items() <= weights_in(ring, tmp_path / "backup").items()


def test_it_has_the_history_and_says_when_too_many_peers_are_down(ring, tmp_path):
    made = ask("backup", *ring.at, "--out", backup := tmp_path / "backup")["evaluations"]
    told = ask("history", "--dir", backup, "--out", tmp_path / "history.csv")
    assert told["missing"] == 0 and told["rows"] >= made > 0
    assert ring.submitted.keys() <= {
        row["id"] for row in csv.DictReader((tmp_path / "history.csv").read_text().splitlines())
    }
    ring.kill(0, 1, 2)
    said = evoring("backup", *ring.at, "--out", backup, "--wait", 0, code=1).stderr
    assert "the disks of peers 0, 1, 2 were not read whole" in said and "The last whole backup is kept" in said
    assert ring.submitted.items() <= weights_in(ring, backup).items()


def test_it_says_so_if_the_ring_has_lost_an_entry_that_it_does_not_have(ring, tmp_path, monkeypatch):
    inventory = taking._Peer.inventory
    monkeypatch.setattr(taking._Peer, "inventory", lambda *args: replace(inventory(*args), verdict=Verdict(1, (1, 2))))
    with writing(tmp_path / "backup", ring.run) as writer:
        assert (
            "the ring has lost every copy of 2 acknowledged entries"
            in taking.from_ring(ring.anyone, writer, 0, print)[1]
        )


def test_a_peer_that_has_lost_its_disk_does_not_make_up_for_two_that_are_down(ring, tmp_path):
    ring.await_evaluations(0, 60)  # so that its islands have been copied
    ring.kill(0)
    shutil.rmtree(ring.data(0))
    ring.boot(0)
    ring.await_voting(0)
    ring.kill(1, 2)
    said = evoring("backup", *ring.at, "--out", tmp_path / "backup", "--wait", 0, code=1).stderr
    assert "may hold every copy of some entries" in said


def test_it_does_not_wait_for_the_ring_to_notice_a_loss(ring, tmp_path, monkeypatch):
    id, inventory = bytes.fromhex(ring.anyone.submit({"x": 1e6}).id), taking._Peer.inventory

    def without_it(*arguments):
        disk = inventory(*arguments)
        index = disk.index[0], [each for each in disk.index[1] if each.id != id]
        return replace(disk, held=[each for each in disk.held if not each.ref.startswith(id)], index=index)

    monkeypatch.setattr(taking._Peer, "inventory", without_it)
    with writing(tmp_path / "backup", ring.run) as writer:
        lacks = taking.from_ring(ring.anyone, writer, 0, print)[1]
    assert "the ring has lost every copy of 1 acknowledged entries" in lacks
