"""A peer that exits in good order says so to the clients that wait, which then do not blame their requests."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from evoring import Client
from evoring.model.errors import Unsure
from tests.ring.harness import until, write_search

SLOW = """
class Slow(Hill):
    def evaluate(self, structure, parents):
        if "mark" in structure:
            Path(structure["mark"]).touch()
            time.sleep(600)
        return super().evaluate(structure, parents)
"""


def test_a_submit_that_waits_at_a_peer_which_is_told_to_exit_is_answered(tmp_path, new_ring):
    search, mark = write_search(tmp_path), tmp_path / "mark"
    search.write_text(search.read_text().replace("hill:Hill", "hill:Slow"))
    (tmp_path / "hill.py").write_text((tmp_path / "hill.py").read_text() + SLOW)
    ring = new_ring(search, 1)
    ring.boot(0)
    with Client(ring.run, ring.at[-1], patience_s=60) as client:
        client.start()
    ring.await_evaluations(0, 1)
    with Client(ring.run, ring.at[-1]) as client, ThreadPoolExecutor(1) as thread:
        submit = thread.submit(client.submit, {"x": 1, "mark": str(mark)})
        until(mark.exists, "the evaluation")
        ring.processes[0].terminate()
        with pytest.raises(Unsure, match="this peer is stopping"):
            submit.result()
    assert ring.processes[0].wait(60) == 0
