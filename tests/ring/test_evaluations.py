"""What only real processes can show: their random streams, and evaluators that hang or crash."""

import shutil
import socket
from contextlib import ExitStack

from evoring.peer.membership.placement import ring_order
from tests.ring.harness import until, write_search

NOTE_EVERY_DRAW = """
class Noted(Hill):
    def random(self, rng):
        with open(Path(__file__).with_name("draws"), "a") as draws:
            print(rng.getrandbits(60), file=draws)
        return super().random(rng)
"""
NOW_AND_THEN_FATAL = """
import ctypes, os

class Fatal(Hill):
    def evaluate(self, structure, parents):
        for name, fault in (("spin", lambda: sum(range(10**15))), ("segfault", lambda: ctypes.string_at(0))):
            if os.environ["EVORING_PEER"] == "0" and (order := Path("orders", name)).exists():
                order.unlink()
                fault()
        return super().evaluate(structure, parents)
"""


def search_with(folder, name, code, **settings):
    search = write_search(folder, **settings)
    (folder / "hill.py").write_text((folder / "hill.py").read_text() + code)
    search.write_text(search.read_text().replace("hill:Hill", f"hill:{name}").replace("count = 1", "count = 2"))
    return search


def test_no_island_shares_a_random_stream_and_none_is_replayed_after_a_loss(tmp_path, new_ring):
    """With nine peers, four that lose their disks take every copy of the first one's islands with them."""
    search = search_with(
        tmp_path, "Noted", NOTE_EVERY_DRAW, problem="options = {sleep_s = 0.2}", population=1000, outputs=["draws"]
    )
    search.write_text(search.read_text().replace("count = 2", "count = 2\nwide = false"))  # so that all draw founders
    ring, victims = new_ring(search, 9), ring_order(9)[:4]
    ring.start()
    ring.kill(*victims)
    for peer in victims:
        shutil.rmtree(ring.data(peer))
    ring.boot(*victims)
    assert until(lambda: ring.clients[victims[0]].this_peer().restart, "a report").outcome == "lost"
    ring.await_evaluations(victims[0], 4)
    ring.kill(*ring.ids)
    draws = (tmp_path / "draws").read_text().split()
    assert len(set(draws)) == len(draws) > 9 * 4


def test_a_peer_stays_in_the_ring_while_its_evaluator_spins_or_segfaults(tmp_path, new_ring):
    ring = new_ring(search_with(tmp_path, "Fatal", NOW_AND_THEN_FATAL, problem="timeout_s = 6", outputs=["orders/"]), 3)
    ring.start()
    for failures, fault in enumerate(("spin", "segfault"), 1):
        (tmp_path / "orders" / fault).touch()
        until(lambda count=failures: len(ring.events(0, "evaluation_failed")) == count, f"the {fault} to fail")
        ring.await_evaluations(0, 3)
    assert not [event for peer in ring.ids for event in ring.events(peer, "peer_down")]


def test_submits_whose_clients_have_gone_are_not_evaluated(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path, problem="options = {sleep_s = 0.5}"), 1)
    ring.start()
    host, port = ring.http[0].split(":")
    with ExitStack() as connections:
        for number in range(40):  # 20 s of work
            body = b'{"structure": {"x": %d}}' % (100 + number)
            head = f"POST /v1/candidates HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {ring.run.api_token}\r\n"
            connection = connections.enter_context(socket.create_connection((host, int(port))))
            connection.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
        until(lambda: any(event["fitness"] < -90 for event in ring.events(0, "archived")), "a submit to be evaluated")
    ring.anyone.stop()
    ring.await_finish()
    assert sum(event["fitness"] < -90 for event in ring.events(0, "archived")) < 15
