"""A client other than evoring's takes a submit that kills its peer to one peer after another."""

import json
import urllib.request

from tests.known_issues.verdict import demand, known
from tests.ring.fixtures.deadly_submit import DEADLY
from tests.ring.harness import PATIENCE_S, until, write_search


@known("the others hear of a crash only once its peer has started again, and give a structure up only after six")
def test_a_deadly_submit_takes_down_no_more_peers_than_evorings_own_client_lets_it(tmp_path, new_ring):
    search = write_search(tmp_path)
    (tmp_path / "hill.py").write_text((tmp_path / "hill.py").read_text() + DEADLY)
    ring = new_ring(search, 7)
    ring.start()

    def is_refused_or_dead(peer):
        headers = {"Authorization": f"Bearer {ring.run.api_token}", "Content-Type": "application/json"}
        body = json.dumps({"structure": "deadly"}).encode()
        request = urllib.request.Request(f"http://{ring.http[peer]}/v1/candidates", body, headers)
        try:
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=PATIENCE_S).close()
        except OSError as error:
            return getattr(error, "code", 0) == 422 or ring.processes[peer].poll() is not None

    for peer in range(4):
        until(lambda peer=peer: is_refused_or_dead(peer), "an answer or a crash")
    demand(ring.processes[3].poll() is None, "a fourth peer has crashed")
