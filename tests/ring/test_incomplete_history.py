"""`history` and `failures` do not pass a part for the whole."""

import json
import shutil
from dataclasses import replace

from evoring.client import Client
from evoring.host.history.folder import HISTORY
from evoring.model.errors import EvoringError
from tests.ring.fixtures.history import gathered, search_of
from tests.ring.harness import evoring, until


def test_a_peer_that_has_not_joined_is_passed_over_and_lost_causes_are_counted(tmp_path, new_ring):
    ring = new_ring(search_of(tmp_path, "Uneven"), 3)
    ring.start()
    client = ring.clients[0]
    until(lambda: client.status().failures > 5, "failures")
    http, own = ring.free_address(), {"data": tmp_path / "new", "listen": ring.free_address()}
    ring.spawn(replace(ring.command(0), id=None, http=http, join=(), **own), "new")

    def serves():
        try:
            with Client(ring.run_file, http) as new:
                return new.status().state == "waiting"
        except EvoringError:
            return False

    until(serves, "the peer that has not joined")
    client.stop()
    ring.await_finish()
    made = client.status()
    at = [ring.run_file, "--at", http, "--at", ring.http[0]]
    assert gathered(tmp_path / "all.csv", *at)[1]["rows"] >= made.evaluations
    told = json.loads(evoring("failures", *at, "--json").stdout)
    assert sum(each["count"] for each in told["causes"]) >= made.failures and not told["uncounted"]
    assert "no started ring" in evoring("history", *at[:3], "--out", tmp_path / "none.csv", code=1).stderr

    for process in ring.processes.values():
        process.terminate()
    for process in ring.processes.values():
        process.wait(60)
    folders = [ring.command(peer).data for peer in ring.ids]
    for folder in folders:
        shutil.rmtree(folder / HISTORY)
    done = evoring("failures", ring.run_file, *(word for folder in folders for word in ("--data", folder)))
    assert "more evaluations failed" in done.stderr
