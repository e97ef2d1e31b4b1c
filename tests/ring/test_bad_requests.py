"""No number that a client sends harms a peer, and no task or thread of a peer dies unheard."""

import os

import pytest

from evoring import Client
from evoring.model.errors import Conflict, InvalidInput
from evoring.model.search import CONFIGURABLE, StopRules
from tests.ring.fixtures.bugs import PLANT
from tests.ring.harness import evoring, write_search

HUGE = (10**20, -(10**20), 2**64, 10**400)
SLOTS = """
from evoring.evaluate.workers.slot import Slot

slots, make = [], Slot.__init__
Slot.__init__ = lambda slot, *rest: slots.append(slot) or make(slot, *rest)

async def bug_in(*_):
    bug()
"""


def test_every_number_has_a_bound_and_a_stop_before_the_start_is_refused(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 1)
    ring.boot(0)
    with Client(ring.run, ring.at[-1], patience_s=60) as client:
        with pytest.raises(Conflict, match="not been started"):
            client.stop()
        client.start()
        ring.await_voting(0)
        rules = set(StopRules.__struct_fields__) - {"target_fitness"}
        calls = [client.drain, client.retire, client.ticket, client.top, client.lineages]
        calls += [lambda n, name=name: client.configure({name: n}) for name in CONFIGURABLE]
        calls += [lambda n, name=name: client.change_stop_rules({name: n}) for name in rules]
        calls += [lambda n, name=name: client.continue_run({name: n}) for name in rules]
        for call in calls:
            for number in HUGE:
                with pytest.raises(InvalidInput):
                    call(number)
        with pytest.raises(InvalidInput):
            client.change_stop_rules({"target_fitness": 10**400})
        with pytest.raises(InvalidInput, match="10000"):
            client.top(10_001)
        assert client.change_stop_rules({"target_fitness": 10**20}).target_fitness == 1e20
        client.configure({"archive.size": 20_000, "islands.lookahead": 2**63 - 1, "islands.draw_every": 2**63 - 1})
        assert client.top(20_000).unreachable == 0
    assert ring.processes[0].poll() is None


@pytest.mark.parametrize(
    "call",
    [
        "__import__('threading').Thread(target=bug).start()",
        "Slot._back_off = bug_in; slots[0]._replacing or slots[0]._replace()",
    ],
    ids=["thread", "task"],
)
def test_a_thread_or_a_task_that_dies_stops_its_peer(tmp_path, new_ring, call):
    ring, trigger = new_ring(write_search(tmp_path), 2), tmp_path / "trigger"
    (plant := tmp_path / "plant").mkdir()
    (plant / "sitecustomize.py").write_text(PLANT.format(call=call) + SLOTS)
    ring.boot(0)
    ring.boot(1, env={**os.environ, "PYTHONPATH": str(plant), "TRIGGER": str(trigger)})
    evoring("start", *ring.at, "--wait", 60)
    ring.await_voting(0, 1)
    trigger.touch()
    assert ring.processes[1].wait(30) == 1
    assert "planted" in ring.events(1, "internal_error")[0]["error"]
