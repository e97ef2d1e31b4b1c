"""A newcomer that has heard of the finish, and has yet to be let in, gives no counts of its own for the last ones."""

import signal

import pytest

from evoring.model.errors import Unsure
from tests.ring.harness import until, write_search


def test_it_refuses_until_it_is_a_member(new_ring, tmp_path):
    ring = new_ring(write_search(tmp_path, stop="evaluations = 30"), 3)
    ring.start()
    ring.await_finish()
    for peer in (1, 2):
        ring.processes[peer].send_signal(signal.SIGSTOP)
    ring.boot(*ring.add(1))

    def has_heard():
        try:
            return ring.clients[3].status().state == "finished"
        except Unsure as refusal:
            return "let in" in str(refusal)

    until(has_heard, "the newcomer to hear of the finish")
    with pytest.raises(Unsure, match="let in"):
        ring.clients[3].status()
    for peer in (1, 2):
        ring.processes[peer].send_signal(signal.SIGCONT)
    until(lambda: ring.clients[3].status().evaluations == 30, "the ring's count")
