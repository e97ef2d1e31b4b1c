"""Entries whose last copies are on machines that wait to join."""

import asyncio

from msgspec.structs import replace

from evoring.proving.faults import Join, Leave
from tests.known_issues.verdict import demand, known
from tests.peer.test_founding import play
from tests.peer.test_reunion import ring
from tests.peer.test_shelter import STRUCTURES


@known("after its restart it does not offer its entries")
def test_a_waiting_machine_that_has_restarted_passes_its_entries_on():
    async def script(ask, machines):
        await asyncio.sleep(3)
        id = bytes.fromhex((await ask(0, "submit", STRUCTURES[0])).id)
        await asyncio.sleep(34 - asyncio.get_running_loop().time())
        machines[3].take_down("kill")
        machines[3].launch([machines[0].address], "intact")
        await asyncio.sleep(11)
        machines[4].launch([machines[3].address], "empty")
        await asyncio.sleep(3)
        return [bool(machines[place].processes[0].peer.node.archive.label(id)) for place in (3, 4)]

    faults = Leave(at_s=20, victims=(1, 2)), Join(at_s=22, victims=(3,)), Leave(at_s=32, victims=(0,))
    scenario = replace(ring(3, *faults, spare=2), duration_s=55)
    has_kept_it, is_passed_on = play(scenario, script, must_pass=False)[1]
    assert has_kept_it
    demand(is_passed_on, "one copy")


@known("machines that wait to join do not learn of each other from the member that they ask")
def test_a_waiting_machine_that_knows_only_lost_ones_finds_the_one_that_recovered_the_ring():
    async def script(ask, machines):
        await asyncio.sleep(22 - asyncio.get_running_loop().time())
        for machine in machines[3:]:
            machine.launch([machines[0].address], "empty")
        await asyncio.sleep(20)
        assert (await ask(3, "recover", True)).given_up == [1, 2]
        await asyncio.sleep(30)
        return (await ask(3, "status")).members

    faults = Leave(at_s=20, victims=(1, 2)), Leave(at_s=32, victims=(0,))
    members = play(replace(ring(3, *faults, spare=2), duration_s=90), script, must_pass=False)[1]
    demand(len(members) == 2, members)
