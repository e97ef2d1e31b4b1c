"""A client that a fork inherits shares no connection with its parent."""

import os

from evoring.web.link import Link
from tests.ring.harness import write_search


def test_a_fork_opens_its_own_connection(tmp_path, new_ring, monkeypatch):
    ring = new_ring(write_search(tmp_path), 1)
    ring.start()
    client, connect, opened = ring.clients[0], Link._connect, []
    client.this_peer()
    monkeypatch.setattr(Link, "_connect", lambda link: opened.append(link) or connect(link))
    if not (pid := os.fork()):
        try:
            client.this_peer()
            client.close()
        finally:
            os._exit(len(opened))
    assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == 1
    client.this_peer()
    assert not opened
