"""The changelog's upgrade steps for programs that read and command a ring. journal/upgrades.md has each step's test."""

import os
import select
import socket
import socketserver
import stat
import threading
import time
from contextlib import contextmanager, suppress

import pytest
from msgspec.structs import replace

from evoring.client import Client
from evoring.model.errors import Conflict, InvalidInput, NoRoom
from evoring.model.files import load_run
from evoring.web.link import Endpoint, Link, Request
from tests.ring.fixtures.upgrade_steps import edit
from tests.ring.harness import PATIENCE_S, ask, evoring, refusal, until, write_search


def test_rules_that_end_the_run_at_once_are_confirmed(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 1)
    ring.start()
    ring.await_evaluations(0, 5)
    assert "--confirm" in refusal("stop-rules", *ring.at, "--evaluations", 2)
    evoring("stop-rules", *ring.at, "--evaluations", 2, "--confirm")
    ring.await_finish()

    ring.anyone.continue_run({"evaluations": None})
    ring.await_evaluations(0, 5)
    with pytest.raises(Conflict, match="confirm"):
        ring.anyone.change_stop_rules({"evaluations": 2})
    ring.anyone.change_stop_rules({"evaluations": 2}, confirm=True)
    ring.await_finish()

    ring.anyone.continue_run({"evaluations": None})
    link = Link(ring.run, Endpoint.parse(ring.http[0]), PATIENCE_S)
    for query, status in (("", 409), ("?confirm=true", 200)):
        assert link.exchange(Request("PATCH", f"/v1/stop-rules{query}", b'{"evaluations": 2}'))[0] == status
    link.close()
    ring.await_finish()


def test_a_retired_peer_is_no_member_and_returns_under_a_new_id(tmp_path, new_ring):
    search = write_search(tmp_path)
    with (tmp_path / "hill.py").open("a") as module:
        module.write(f"import os\nPath('{tmp_path}', " + "f'loaded-by-{os.environ.get(\"EVORING_PEER\")}').touch()\n")
    ring = new_ring(search, 4)
    ring.start()
    ring.kill(3)
    until(lambda: ring.anyone.status().down == [3], "it to be missed")
    evoring("retire", *ring.at, 3, "--wait", 60)
    until(lambda: ring.clients[0].status().peers == 3, "it to be removed")
    status = ring.clients[0].status()
    assert (status.down, status.retired) == ([], [3])
    ring.boot(3)
    until(lambda: ring.clients[3].this_peer().id == 4, "its new id")

    (tmp_path / "loaded-by--1").unlink(missing_ok=True)
    ring.boot(*ring.add(1))
    until(lambda: ring.clients[4].this_peer().id == 5, "the newcomer")
    assert (tmp_path / "loaded-by--1").exists()


def test_ids_that_are_archived_or_submitted_stay_and_the_events_and_the_status_tell_of_them(tmp_path, new_ring):
    search = write_search(tmp_path, problem="[problem.options]\nsleep_s = 0.02")
    edit(tmp_path / "hill.py", "else 0.25", "else 1e6")  # so that new leaders keep coming
    edit(search, "size = 20", "size = 5\ndisk_mb = 0.5")
    ring = new_ring(search, 3)
    ring.start()
    client = ring.anyone

    def archived_while_held():
        """A hold may catch a record before its repeat, and then nothing is archived."""
        with ring.held():
            time.sleep(6)
            return [each.id for each in client.top(5).candidates if each.archived]

    marked = until(archived_while_held, "an archived leader")
    submitted = client.submit(client.best().structure)
    until(lambda: (client.status().floor or -1e9) > submitted.fitness, "the floor to pass them")
    assert all(client.get(id).archived for id in [*marked, submitted.id])
    assert "bar" not in ask("status", *ring.at)

    def logged(name, id):
        return {peer for peer in ring.ids if id in {event["id"] for event in ring.events(peer, name)}}

    assert until(lambda: logged("archived", marked[0]), "its owner's event")
    found = next(event["id"] for event in reversed(ring.events(0, "replicated")))
    assert logged("replicated", found) == {0}
    with pytest.raises(NoRoom):
        for x in range(1000):
            client.submit({"x": -x})


def test_events_are_read_outside_the_private_folder_and_a_long_list_by_pages(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path, stop="evaluations = 12"), 1)
    before = os.umask(0o022)
    try:
        ring.start()
    finally:
        os.umask(before)
    ring.await_finish()
    assert not ring.data(0).stat().st_mode & stat.S_IXOTH
    assert (tmp_path / "events-0.jsonl").stat().st_mode & stat.S_IROTH and ring.events(0, "restart")

    with pytest.raises(InvalidInput, match=r"10,?000"):
        ring.anyone.top(10_001)
    fewer = {each.id for each in ring.anyone.top(10_000).candidates}
    assert len(fewer) >= 12 and fewer == {each.id for page in ring.anyone.pages() for each in page.candidates}


@contextmanager
def tunnel_to(address):
    """Another port of this machine, as `ssh -L` gives."""

    class Forward(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(address.split(":")) as peer, suppress(OSError):
                other = {peer: self.request, self.request: peer}
                while data := (ready := select.select(list(other), [], [])[0][0]).recv(65536):
                    other[ready].sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Forward) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


def test_a_client_file_reaches_a_peer_through_a_tunnel(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 1)
    ring.start()
    evoring("client-file", ring.run_file, "--out", client_file := tmp_path / "client.toml")
    with tunnel_to(ring.http[0]) as address:
        token_only = replace(load_run(client_file), certificate="")
        with Client(token_only, address) as client, pytest.raises(InvalidInput, match="the token was not sent"):
            client.status()
        assert ask("status", client_file, "--at", address)["state"] == "running"


def test_a_seed_of_simulate_names_another_scenario_and_a_file_keeps_it(tmp_path, release):
    draw = ("simulate", "--random", 1, "--seed", 1, "--peers", 3, "--toml")
    kept = evoring(*draw, env=release("ec17ae2")).stdout
    (path := tmp_path / "kept.toml").write_text(kept)
    assert evoring("simulate", path, "--seed", 1, "--toml").stdout != evoring(*draw).stdout
    evoring("simulate", path, "--seed", 1)
