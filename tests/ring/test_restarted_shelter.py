"""A machine that waits to join keeps the last copies through a restart, and `recover` goes on with them (P1)."""

from evoring.host.folder import DATABASE
from evoring.host.stopped import DAMAGE, untouched
from evoring.peer.storage import archive
from tests.ring.harness import evoring, until, write_search


def test_recover_works_at_once_after_the_restart(new_ring, tmp_path):
    def has_copied():
        try:
            with untouched(ring.data(3) / DATABASE) as connection:
                return archive.get(connection, bytes.fromhex(entry.id))
        except DAMAGE:  # the peer is writing
            return None

    ring = new_ring(write_search(tmp_path), 3)
    ring.start()
    entry = until(lambda: ring.clients[0].submit({"x": 50.0}), "the submit")
    ring.kill(1, 2)
    ring.boot(*ring.add(1))
    until(lambda: ring.events(3, "applying") and has_copied(), "the copy")
    ring.kill(0, 3)
    ring.boot(3)
    evoring("recover", ring.run_file, "--at", ring.http[3], "--confirm")
    assert until(lambda: ring.clients[3].get(entry.id), "the entry").fitness == entry.fitness
