"""What may pass, or holds only for one peer, is not given as the ring's last word."""

import pytest

from evoring.client import Client
from evoring.model.errors import Conflict, Unsure
from tests.ring.harness import evoring, until, write_search


def test_a_run_without_a_result_says_try_again_until_its_finish_and_keeps_serving(tmp_path, launch):
    search = write_search(tmp_path / "search")
    with (tmp_path / "search/hill.py").open("a") as module:
        module.write(
            "import evoring\ndef evaluate(*_):\n    raise evoring.Infeasible('no')\nHill.evaluate = evaluate\n"
        )
    launcher = launch("run", search, "--peers", 1, "--keep-serving", dir=tmp_path / "ring")
    launcher.await_evaluations(0, 1)
    assert "empty so far" in evoring("best", "--dir", tmp_path / "ring", code=1).stderr
    launcher.ask(0, Client.stop)
    until(lambda: "Serving until" in launcher.output or launcher.process.poll() is not None, "the finish")
    assert launcher.ask(0, Client.status).state == "finished"
    evoring("best", "--dir", tmp_path / "ring", code=2)


def test_a_peer_that_has_made_its_share_sends_a_submit_on_while_the_run_goes_on(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 3)
    ring.start()
    made = ring.evaluations(2)
    ring.kill(2)
    ring.anyone.change_stop_rules({"evaluations_per_peer": made + 40}, confirm=True)
    until(lambda: ring.evaluations(0) >= made + 40, "its share")
    with pytest.raises(Unsure, match="try another"):
        ring.clients[0].submit({"x": 0.25})
    ring.anyone.stop()
    until(lambda: ring.clients[0].status().stop_reason, "word of the stop")
    with pytest.raises(Conflict):
        ring.clients[0].submit({"x": 0.25})
