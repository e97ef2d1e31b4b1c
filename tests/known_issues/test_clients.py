"""Peers that miss the finish."""

import subprocess
from contextlib import suppress
from dataclasses import replace

from tests.known_issues.verdict import demand, known
from tests.ring.harness import evoring, until, write_search


@known("without a shared folder, a finish looks like a partition")
def test_a_peer_that_returns_after_the_others_have_exited_exits_too(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 3)
    ring.start()
    ring.kill(2)
    until(lambda: all(2 in client.status().down for client in ring.clients[:2]), "its absence")
    evoring("retire", *ring.at, 2, "--wait", 60)
    evoring("stop", *ring.at, "--wait", 60)
    ring.await_finish(0, 1)
    ring.kill(0, 1)
    process = ring.spawn(replace(ring.command(2), options=("--exit-when-finished",)), "late")
    until(lambda: process.poll() == 0 or ring.clients[2].status(), "it to listen")
    with suppress(subprocess.TimeoutExpired):
        assert process.wait(15) == 0
    demand(process.poll() == 0, "it waits")
