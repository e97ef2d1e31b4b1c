"""A bug stops a real peer as it stops a simulated one, since it may have left state half changed."""

import os

import pytest

from tests.ring.fixtures.bugs import PLANT
from tests.ring.harness import evoring, write_search


@pytest.mark.parametrize("call", ["bug()", "asyncio.get_running_loop().call_later(0.01, bug)"])
def test_a_bug_in_a_handler_or_a_timer_stops_the_peer_and_a_restart_cures_it(tmp_path, new_ring, call):
    ring, trigger = new_ring(write_search(tmp_path), 2), tmp_path / "trigger"
    (plant := tmp_path / "plant").mkdir()
    (plant / "sitecustomize.py").write_text(PLANT.format(call=call))
    ring.boot(0)
    ring.boot(1, env={**os.environ, "PYTHONPATH": str(plant), "TRIGGER": str(trigger)})
    evoring("start", *ring.at, "--wait", 60)
    ring.await_voting(0, 1)
    trigger.touch()
    assert ring.processes[1].wait(30) == 1
    assert "planted" in ring.events(1, "internal_error")[0]["error"]
    assert "ZeroDivisionError: planted" in (tmp_path / "peer-1.log").read_text()
    ring.boot(1)
    ring.await_voting(1)
