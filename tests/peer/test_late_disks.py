"""A disk that turns up after a `recover` joins the ring, and undoes nothing."""

import asyncio

import pytest

from evoring.peer.reconfiguration.operator import Operator
from evoring.proving.faults import Configure, Drain, Join, Kill, Leave, Partition, Recover
from evoring.proving.history import Evaluation
from tests.peer.fixtures.founding import play
from tests.peer.fixtures.no_member_left import MEMBERS, after_a_change_of_all_members
from tests.peer.fixtures.recover import insist
from tests.peer.watched import calm, events, watch

SIZE = "archive.size"
KEPT = [(200, 2)] * 2  # both have the size that was set after the `recover`, and both vote
LATE = Kill(at_s=40, for_s=30, victims=(1,))


def context(machine):
    return machine.processes[0].peer.node.ctx


def settings_after_a_late_disk(*faults):
    """Place 0 misses some epochs, and recovers at 50 s. Place 1 has seen them, and turns up at 70 s."""

    async def script(_, machines):
        await asyncio.sleep(95)
        return [(config.settings.get(SIZE), len(config.voters)) for config in (context(m).config for m in machines[:2])]

    missed = [Configure(at_s=22 + step, to={SIZE: 100 + step}) for step in range(8)]
    faults = *missed, Recover(at_s=50, victims=(0,)), Configure(at_s=60, to={SIZE: 200}), *faults
    return play(calm(3, spare=3, warm_up=0, duration_s=100, faults=faults), script)[1]


def test_a_former_member_with_a_later_epoch():
    before = Join(at_s=2, victims=MEMBERS), Drain(at_s=14, victims=(0,)), Drain(at_s=32, victims=(1,))
    after = Join(at_s=44, victims=(0,), disk="intact"), Join(at_s=70, victims=(1,), disk="intact")
    assert settings_after_a_late_disk(*before, Leave(at_s=42, victims=(2, *MEMBERS)), *after) == KEPT


@pytest.mark.parametrize("disk", ["intact", "old"])
def test_a_member_with_a_later_epoch(disk):
    first, second = Kill(at_s=14, for_s=30, victims=(0,), disk=disk, old_by_s=4), Kill(at_s=40, for_s=30, victims=(1,))
    assert settings_after_a_late_disk(first, second, Leave(at_s=40, victims=(2,))) == KEPT


def test_after_a_recover_at_a_member_that_was_cut_off():
    cut = Partition(at_s=14, for_s=30, victims=(0,))
    assert settings_after_a_late_disk(cut, LATE, Leave(at_s=40, victims=(2,))) == KEPT


def test_a_disk_from_after_an_earlier_recover():
    earlier = Leave(at_s=10, victims=(2,)), Kill(at_s=10, for_s=1, victims=(1,)), Recover(at_s=14, victims=(1,))
    assert settings_after_a_late_disk(Kill(at_s=10, for_s=34, victims=(0,)), *earlier, LATE) == KEPT


def test_a_late_disk_does_not_hide_the_work_of_a_newcomer_whose_id_it_knew_as_another_peers():
    async def script(ask, machines):
        await asyncio.sleep(90)
        assert context(machines[4]).me == 3
        made = (await ask(4, "this_peer")).evaluations
        await asyncio.sleep(5)
        rings = [await ask(place, "ring") for place in (0, 1)]
        shown = [each.evaluations for ring in rings for each in ring.members if each.id == 3]
        return made, shown, (await ask(4, "this_peer")).evaluations

    before = Kill(at_s=10, for_s=34, victims=(0,)), Join(at_s=14, victims=(3,)), Kill(at_s=22, for_s=1, victims=(3,))
    after = Recover(at_s=50, victims=(0,)), Join(at_s=58, victims=(4,))
    faults = *before, Leave(at_s=40, victims=(2, 3)), LATE, *after
    _, (least, shown, most) = play(calm(3, spare=2, warm_up=0, duration_s=100, faults=faults), script)
    assert [least <= each <= most for each in shown] == [True, True]


def test_a_stop_that_only_a_late_disk_knows_of_does_not_end_the_recovered_run():
    async def script(ask, machines):
        await asyncio.sleep(12)
        await ask(1, "stop")
        await asyncio.sleep(33)
        return await ask(0, "status")

    loss = Kill(at_s=6, for_s=12, victims=(0,)), Kill(at_s=15, for_s=15, victims=(1,)), Leave(at_s=15, victims=(2,))
    scenario = calm(3, warm_up=0, duration_s=46, faults=(*loss, Recover(at_s=22, victims=(0,))))
    _, status = play(scenario, script, must_pass=False)  # the record lacks the script's calls
    assert (status.state, status.members) == ("running", (0, 3))


@pytest.mark.parametrize("winner", [0, 2])
def test_every_evaluation_counts_once_though_both_sides_of_a_mistaken_recover_gave_out_one_id(winner):
    async def script(ask, machines):
        await asyncio.sleep(35)
        assert context(machines[5]).me == context(machines[6]).me == 5
        for number in range(8):
            await insist(machines[winner], "configure", {SIZE: 100 + number})
        await asyncio.sleep(45)
        await insist(machines[0], "stop")
        await asyncio.sleep(15)
        return await ask(0, "status")

    faults = Partition(at_s=10, for_s=40, victims=(0, 1, 5)), Recover(at_s=15, victims=(0,))
    scenario = calm(5, spare=2, warm_up=0, duration_s=100, faults=(*faults, Join(at_s=22, victims=(5, 6))))
    run, status = play(scenario, script, must_pass=False)  # the record lacks the script's calls
    assert (status.state, len(status.members), status.settings) == ("finished", 7, {SIZE: 107})
    assert status.evaluations == len(run.history.all(Evaluation))


def test_a_member_that_crosses_back_after_a_mistaken_recover_keeps_its_id_and_all_its_work():
    changes = [Configure(at_s=6 + step, to={SIZE: 100 + step}) for step in range(5)]
    mistake = Partition(at_s=2, for_s=18, victims=(0,)), Recover(at_s=14, victims=(0,))
    run = watch(calm(3, warm_up=0, duration_s=30, faults=(*changes, *mistake, Kill(at_s=25, for_s=1, victims=(0,)))))
    assert len(events(run, "crossing", 0)) == 1
    assert [each.fields["outcome"] for each in events(run, "restart", 0)] == ["new", "resumed", "resumed"]


def test_a_ring_that_has_changed_nothing_outlasts_a_mistaken_recover_that_has_lost_its_majority():
    async def script(ask, machines):
        await asyncio.sleep(30)
        await ask(0, "best")
        return (await ask(0, "status")).members

    faults = Partition(at_s=2, for_s=20, victims=(0, 1)), Recover(at_s=10, victims=(0,)), Leave(at_s=17, victims=(1,))
    assert play(calm(5, warm_up=0, duration_s=32, faults=faults), script)[1] == (0, 1, 2, 3, 4)


@pytest.mark.parametrize("restarts", [False, True])
def test_the_member_whose_id_was_taken_joins_as_a_new_one(restarts):
    async def script(_, machines):
        await asyncio.sleep(27)
        places = {context(machines[place]).me: place for place in MEMBERS}
        await asyncio.sleep(35)
        back = machines[places[context(machines[0]).me]]
        back.launch([machines[0].address], "intact")
        await asyncio.sleep(25)
        assert back.processes
        assert sorted(context(back).config.voters) == sorted(context(each).me for each in (machines[0], back))
        await back.request("best", None)

    gone = Kill(at_s=30, for_s=200, victims=MEMBERS)
    faults = gone, Join(at_s=32, victims=(0,), disk="intact"), Recover(at_s=40, victims=(0,))
    restart = [Kill(at_s=52, for_s=1, victims=(0,))] * restarts
    run, _ = play(after_a_change_of_all_members(*faults, *restart), script)
    assert not events(run, "replaced")


def test_a_former_member_does_not_call_lost_what_others_have_yet_to_bring():
    async def script(_, machines):
        await asyncio.sleep(40)
        return await machines[0].request("recover", True)

    faults = Leave(at_s=30, victims=MEMBERS), Join(at_s=32, victims=(0, 1, 2), disk="intact")
    _, recovery = play(after_a_change_of_all_members(*faults), script, must_pass=False)  # the record lacks this call
    assert (recovery.lost.leaders, recovery.lost.acknowledged) == (0, 0)
    assert recovery.lost.uncounted == list(MEMBERS)


@pytest.mark.parametrize("restart", [(), (Kill(at_s=65, for_s=5, victims=(0,)),)], ids=["running", "started together"])
def test_after_a_recover_that_began_no_generation(monkeypatch, restart):
    """So it was up to 0.3.0."""
    only = Operator._only
    monkeypatch.setattr(Operator, "_only", lambda self, present, plan, _, agreed: only(self, present, plan, 0, agreed))
    cut = Partition(at_s=14, for_s=30, victims=(0,))
    assert settings_after_a_late_disk(cut, LATE, Leave(at_s=40, victims=(2,)), *restart) == KEPT
