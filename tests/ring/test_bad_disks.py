"""Real peers on disks that are full or cannot be read. A limit on the size of files stands for a full disk."""

import pytest

from evoring.model.errors import Unsure
from tests.ring.fixtures.bad_disks import fill
from tests.ring.harness import PATIENCE_S, evoring, until, write_search


def test_a_peer_that_cannot_open_its_database_says_so_can_be_stopped_and_resumes_when_it_can(new_ring, tmp_path):
    ring = new_ring(write_search(tmp_path), 1)
    ring.start()
    ring.await_evaluations(0, 10)
    ring.kill(0)
    database = ring.data(0) / "peer.db"
    aside = database.rename(tmp_path / "aside")
    database.symlink_to(database.name)  # every open fails, even root's
    for is_stopped in (True, False):
        ring.boot(0)
        until(lambda: "symbolic links" in refusal(ring.clients[0].status), "the reason")
        if is_stopped:
            ring.processes[0].terminate()
            assert ring.processes[0].wait(PATIENCE_S) == 0
    aside.replace(database)
    report = until(lambda: ring.clients[0].this_peer().restart, "the report")
    assert report.source == "disk" and report.evaluations >= 10
    assert [each["outcome"] for each in ring.events(0, "restart")].count("new") == 1
    ring.kill(0)  # or a draft may be renamed between the listing and its `stat`
    assert [path for path in [ring.data(0), *ring.data(0).rglob("*")] if path.stat().st_mode & 0o077] == []


def refusal(request):
    with pytest.raises(Unsure) as refused:
        request()
    return str(refused.value)


def test_with_every_disk_full_evaluation_waits_sigterm_fails_and_status_recalls_the_loss(new_ring, tmp_path):
    ring = new_ring(write_search(tmp_path), 2)
    ring.start()
    fill(ring, *ring.ids)
    until(lambda: [o for o in ring.anyone.status().obstacles if (o.kind, len(o.peers)) == ("unsaved", 2)], "the wait")
    made = ring.evaluations(0)
    for peer in ring.ids:
        ring.processes[peer].terminate()
    assert [ring.processes[peer].wait(PATIENCE_S) for peer in ring.ids] == [1, 1]
    assert "could not save" in (tmp_path / "peer-0.log").read_text()
    for peer in ring.ids:  # the spool's two files can hold all that is unsaved, and then nothing is lost
        min(ring.data(peer).glob("spool/*.[01]"), key=lambda file: file.stat().st_mtime_ns).unlink()
    for outcome in ("recovered", "resumed"):
        ring.boot(*ring.ids)
        until(lambda: (report := ring.clients[0].this_peer().restart) and report.outcome == outcome, outcome)  # noqa: B023
        ring.await_evaluations(0, 5)
        ring.await_evaluations(1, 5)
        until(lambda: "peers 0-1 went back" in evoring("status", *ring.at).stdout, "the loss")
        for peer in ring.ids:
            ring.processes[peer].terminate()
        assert [ring.processes[peer].wait(PATIENCE_S) for peer in ring.ids] == [0, 0]
    assert ring.events(0, "restart")[1]["evaluations"] < made


def test_one_full_disk_does_not_hold_up_the_finish(new_ring, tmp_path):
    ring = new_ring(write_search(tmp_path), 4)
    ring.start()
    fill(ring, 3)
    until(lambda: ring.events(3, "disk_error"), "the disk to fill")
    ring.await_evaluations(3, 5)
    evoring("stop", *ring.at)
    ring.await_finish()
    ring.processes[3].terminate()
    assert ring.processes[3].wait(PATIENCE_S) == 0
