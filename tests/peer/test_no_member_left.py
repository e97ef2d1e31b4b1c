"""`recover` goes on from the folders of former members, when every member is gone."""

import asyncio

import pytest

from evoring.model.errors import Unsure
from evoring.model.search import ArchiveSettings
from evoring.peer.reconfiguration.next_config import Application
from evoring.proving.faults import Join, Leave, Recover
from tests.peer.fixtures.founding import play
from tests.peer.fixtures.no_member_left import FORMER, MEMBERS, after_a_change_of_all_members
from tests.peer.watched import calm, events


@pytest.mark.parametrize("at", FORMER)
def test_former_members_go_on_with_their_entries(at):
    async def script(_, machines):
        await asyncio.sleep(14)
        best = await machines[0].request("best", None)
        await asyncio.sleep(31)
        planned = await machines[at].request("recover", False)
        assert (planned.given_up, planned.members, planned.confirmed) == (list(MEMBERS), [], False)
        await asyncio.sleep(3)
        assert machines[at].processes[0].peer.node.ctx.me == at
        await asyncio.sleep(40)
        assert (await machines[0].request("best", None)).fitness >= best.fitness
        await machines[0].request("get", best.id)
        return [machines[place].processes[0].peer.node.ctx.config for place in FORMER]

    gone = Leave(at_s=30, victims=MEMBERS), Join(at_s=32, victims=FORMER, disk="intact")
    run, configs = play(after_a_change_of_all_members(*gone, Recover(at_s=50, victims=(at,))), script)
    assert all(len(each.voters) == len(each.members) == 3 for each in configs)
    assert len(events(run, "recovered")) == 1


def test_no_id_is_taken_while_a_member_answers():
    async def script(_, machines):
        await asyncio.sleep(45)
        with pytest.raises(Unsure, match=r"but peer [345] .* run `evoring recover` there"):
            await machines[0].request("recover", True)

    gone = Leave(at_s=30, victims=(3, 4)), Join(at_s=32, victims=FORMER, disk="intact")
    play(after_a_change_of_all_members(*gone), script)


def test_a_newcomer_that_stands_in_lists_all_that_it_has_though_no_rank_is_exact():
    async def script(_, machines):
        await asyncio.sleep(65)
        return await machines[3].request("top", 10)

    faults = Leave(at_s=8, victims=(0, 1)), Join(at_s=10, victims=(3,)), Leave(at_s=30, victims=(2,))
    scenario = calm(
        3, archive=ArchiveSettings(size=1000), spare=1, duration_s=70, faults=(*faults, Recover(at_s=40, victims=(3,)))
    )
    _, top = play(scenario, script)
    assert (len(top.candidates), top.exact_to) == (10, 0)


def test_an_application_that_was_made_before_its_process_stood_in_is_not_granted():
    async def script(_, machines):
        await asyncio.sleep(45)
        node = machines[0].processes[0].peer.node
        applicant = node.joining._seated()
        late = Application(None, applicant.seat, applicant.nonce, node.ctx.config.next_id)
        await asyncio.sleep(35)
        node = machines[0].processes[0].peer.node
        node.ctx.spawn(node.joining._coordinator.ask(late))
        await asyncio.sleep(5)
        return node.ctx.config

    gone = Leave(at_s=30, victims=MEMBERS), Join(at_s=32, victims=FORMER, disk="intact")
    _, config = play(after_a_change_of_all_members(*gone, Recover(at_s=50, victims=(0,))), script)
    assert len(config.members) == 3
