"""The crashes that a submit has caused at one peer count at all."""

import json
import urllib.request

from evoring.evaluate.checks.memory import recall
from evoring.evaluate.workers.culprits import Attempts
from tests.ring.fixtures.deadly_submit import DEADLY
from tests.ring.harness import PATIENCE_S, until, write_search


def test_another_peer_refuses_a_structure_that_has_crashed_one_six_times(tmp_path, new_ring):
    search = write_search(tmp_path)
    (tmp_path / "hill.py").write_text((tmp_path / "hill.py").read_text() + DEADLY)
    ring = new_ring(search, 2)
    ring.start()

    def is_refused_or_dead(peer):
        headers = {"Authorization": f"Bearer {ring.run.api_token}", "Content-Type": "application/json"}
        body = json.dumps({"structure": "deadly"}).encode()
        request = urllib.request.Request(f"http://{ring.http[peer]}/v1/candidates", body, headers)
        try:
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=PATIENCE_S).close()
        except OSError as error:
            return getattr(error, "code", 0) == 422 or ring.processes[peer].poll() is not None

    for _ in range(6):
        until(lambda: is_refused_or_dead(0), "a crash")
        assert ring.processes[0].poll() == -9
        ring.boot(0)
    until(lambda: len(recall(ring.data(1), Attempts).crashed) == 6, "the other peer to hear")
    until(lambda: is_refused_or_dead(1), "its answer")
    assert ring.processes[1].poll() is None
