"""The crashes that a submit has caused at one peer count at all."""

import json
import urllib.request

from evoring.evaluate.checks.memory import recall
from evoring.evaluate.workers.culprits import Attempts
from tests.ring.fixtures.deadly_submit import DEADLY
from tests.ring.harness import PATIENCE_S, until, write_search


def submit_the_deadly_one(ring, peer):
    headers = {"Authorization": f"Bearer {ring.run.api_token}", "Content-Type": "application/json"}
    body = json.dumps({"structure": "deadly"}).encode()
    request = urllib.request.Request(f"http://{ring.http[peer]}/v1/candidates", body, headers)
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=PATIENCE_S).close()


def test_another_peer_refuses_a_structure_that_has_crashed_one_six_times(tmp_path, new_ring):
    search = write_search(tmp_path)
    (tmp_path / "hill.py").write_text((tmp_path / "hill.py").read_text() + DEADLY)
    ring = new_ring(search, 2)
    ring.start()

    def is_refused_or_dead(peer):
        try:
            submit_the_deadly_one(ring, peer)
        except OSError as error:
            return getattr(error, "code", 0) == 422 or ring.processes[peer].poll() is not None

    for _ in range(6):
        until(lambda: is_refused_or_dead(0), "a crash")
        assert ring.processes[0].poll() == -9
        ring.boot(0)
    until(lambda: len(recall(ring.data(1), Attempts).crashed) == 6, "the other peer to hear")
    until(lambda: is_refused_or_dead(1), "its answer")
    assert ring.processes[1].poll() is None


def test_a_client_that_moves_on_at_once_takes_down_three_peers_and_no_more(tmp_path, new_ring):
    search = write_search(tmp_path)
    (tmp_path / "hill.py").write_text((tmp_path / "hill.py").read_text() + DEADLY)
    ring = new_ring(search, 7)
    ring.start()

    def is_put_off_or_dead(peer):
        try:
            submit_the_deadly_one(ring, peer)
        except OSError as error:
            is_put_off = getattr(error, "code", 0) == 503 and b"peers [0, 1, 2] have gone down" in error.read()
            return is_put_off or ring.processes[peer].poll() is not None

    for peer in range(7):
        until(lambda peer=peer: is_put_off_or_dead(peer), "an answer or a crash")
    assert [ring.processes[peer].poll() for peer in range(7)] == [-9] * 3 + [None] * 4
    until(lambda: ring.clients[3].submit({"x": 20}), "another structure to be taken")
