"""Clients that are not evoring's own, or that miss the finish."""

import http.client
import json
import subprocess
from contextlib import closing, suppress
from dataclasses import replace

from evoring.client import Client
from tests.host.fixtures.process import OnePeer
from tests.host.support import wait_for
from tests.known_issues.verdict import demand, known
from tests.ring.harness import evoring, until, write_search


@known("a command that a proxy sends late, on a new connection, is byte for byte a new one")
def test_a_plain_command_that_arrives_late_does_not_undo_a_later_one(tmp_path, held):
    """The first is sent last, as by a proxy that holds it back and hides its client's hang-up."""
    one = OnePeer(tmp_path, held)
    headers = {"Authorization": f"Bearer {one.run.api_token}"}

    def deliver_the_first():
        with closing(http.client.HTTPConnection(one.http, timeout=60)) as late:
            late.request("PATCH", "/v1/stop-rules", json.dumps({"evaluations": 2_000_000}), headers)
            status = late.getresponse().status
            assert status in (200, 412, 428, 503)
            return status != 503

    one.launch()
    one.start()
    wait_for(lambda: one.ask("best"))
    with Client(one.run, one.http, patience_s=60) as client:
        client.change_stop_rules({"evaluations": 3_000_000})
        wait_for(deliver_the_first)
        rules = client.status().stop
    demand(rules.evaluations == 3_000_000, rules)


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
    for ticket in tmp_path.glob("finished-*.ticket"):  # which another machine would not see
        ticket.unlink()
    process = ring.spawn(replace(ring.command(2), options=("--exit-when-finished",)), "late")
    until(lambda: process.poll() == 0 or ring.clients[2].status(), "it to listen")
    with suppress(subprocess.TimeoutExpired):
        assert process.wait(15) == 0
    demand(process.poll() == 0, "it waits")
