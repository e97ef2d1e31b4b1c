"""A ring whose disks are empty, damaged or from a backup does not pass them off as the present (P2, P4)."""

import asyncio

import pytest

from evoring.model.errors import NotFound, Unsure
from evoring.proving.faults import Join, Kill, Leave, PowerLoss, Retire, Stop
from evoring.proving.history import Call
from evoring.proving.sim.disk import Medium
from tests.peer.fixtures.founding import play
from tests.peer.fixtures.lost_disks import ring
from tests.peer.watched import events, watch

UNKNOWN_ID = "0" * 32


def outcomes(run, peer):
    return [event.fields["outcome"] for event in events(run, "restart", peer)]


async def answers(ask, peer):
    asked = ("best",), ("top", 5), ("get", UNKNOWN_ID), ("page", None)
    return [await ask(peer, *each) for each in asked]


def are_refused(answers):
    return all(isinstance(each, Unsure) and "`evoring recover`" in str(each) for each in answers)


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_no_best_is_shown_after_most_disks_were_lost_until_an_operator_accepts_that(disk):
    async def script(ask, machines):
        await asyncio.sleep(32)
        refused, status = await answers(ask, 4), await ask(4, "status")
        planned, still = await ask(4, "recover", False), await ask(4, "best")
        await ask(4, "recover", True)
        await asyncio.sleep(6)
        return refused, status, planned, still, [await ask(peer, "best") for peer in range(5)]

    lost = Kill(at_s=15, for_s=3, victims=(0, 1, 2), disk=disk, old_by_s=12)
    scenario = ring(5, PowerLoss(at_s=4, for_s=14, victims=(3, 4)), lost)
    _, (refused, status, planned, still, bests) = play(scenario, script)
    assert are_refused([*refused, still])
    assert [(each.kind, each.peers) for each in status.obstacles] == [("lost_disks", [0, 1, 2])]
    assert (planned.given_up, planned.lost_disks) == ([], [0, 1, 2])
    assert not any(isinstance(best, Exception) for best in bests)


def test_a_lost_disk_stays_lost_across_a_restart():
    async def script(ask, machines):
        await asyncio.sleep(40)
        return await answers(ask, 2)

    faults = Kill(at_s=8, for_s=2, victims=(0, 1), disk="empty"), PowerLoss(at_s=22, for_s=2, victims=(0, 1, 2))
    assert are_refused(play(ring(3, *faults), script)[1])


def test_disks_that_are_lost_in_turn_need_no_operator():
    faults = [Kill(at_s=5 + 8 * peer, for_s=2, victims=(peer,), disk="empty") for peer in range(3)]
    run = watch(ring(3, *faults, PowerLoss(at_s=35, for_s=2, victims=(0, 1, 2))))
    assert not [call for call in run.history.all(Call) if call.operation == "recover"]
    assert [outcomes(run, peer)[-1] for peer in range(3)] == ["resumed"] * 3


def test_half_of_the_disks_may_be_lost_in_a_power_cut():
    faults = Kill(at_s=8, for_s=2, victims=(0, 1), disk="empty"), PowerLoss(at_s=8, for_s=2, victims=(2, 3))
    assert not [call for call in watch(ring(4, *faults)).history.all(Call) if call.operation == "recover"]


def test_restored_founders_wait_for_the_members_that_joined_later():
    async def script(ask, machines):
        await asyncio.sleep(22)
        before = await ask(0, "best")
        await asyncio.sleep(15)
        refused = await answers(ask, 0)
        await asyncio.sleep(8)
        state = (await ask(0, "status")).state
        await asyncio.sleep(12)
        return before, refused, state, await ask(0, "best")

    restored = Kill(at_s=24, for_s=2, victims=(0, 1, 2), disk="old", old_by_s=21)
    faults = Join(at_s=5, victims=(3, 4, 5, 6)), restored, PowerLoss(at_s=24, for_s=24, victims=(3, 4, 5, 6))
    run, (before, refused, state, after) = play(ring(3, *faults, Stop(at_s=36), spare=4), script)
    assert are_refused(refused) and state == "running"
    assert after.fitness >= before.fitness
    assert all("resumed" not in outcomes(run, peer) for peer in range(3))


@pytest.mark.parametrize("backups", ["files", "snapshots"])
def test_the_first_machine_of_a_ring_that_is_up_shows_nothing_old_after_a_restore(backups):
    """It has no join address, so it learns of the others only when they probe it."""

    async def script(ask, machines):
        await asyncio.sleep(2)
        image, mark = machines[0].medium.image(), machines[0].medium.mark
        await asyncio.sleep(20)
        bests = [await ask(0, "best")]
        machines[0].take_down("kill")
        await asyncio.sleep(5.3)
        machines[0].medium = Medium(image, mark=mark if backups == "snapshots" else "a copy")
        machines[0].launch([], "old", copied_at=3.0)
        await asyncio.sleep(0.8)
        for _ in range(200):
            bests.append(await ask(0, "best"))
            await asyncio.sleep(0.03)
        return bests

    run, bests = play(ring(1, Join(at_s=5, victims=(1, 2, 3, 4)), spare=4), script, must_pass=False)
    fitnesses = [best.fitness for best in bests if not isinstance(best, Unsure | NotFound)]
    assert len(fitnesses) > 20 and fitnesses == sorted(fitnesses)
    assert not any(isinstance(best, NotFound) for best in bests)
    assert "resumed" not in outcomes(run, 0)


def test_a_folder_that_was_moved_resumes_if_the_ring_vouches_for_it():
    async def script(ask, machines):
        await asyncio.sleep(8)
        machines[0].terminate()
        await asyncio.sleep(5)
        machines[0].medium.mark = "a copy"
        machines[0].launch([machines[1].address], "intact")

    assert outcomes(play(ring(3), script)[0], 0) == ["new", "resumed"]


def test_a_retired_peer_counts_towards_a_majority_of_lost_disks():
    async def script(ask, machines):
        await asyncio.sleep(36)
        refused, status = [await ask(3, "best"), await ask(3, "top", 5)], await ask(3, "status")
        await ask(3, "recover", True)
        await asyncio.sleep(6)
        return refused, status, await ask(3, "best")

    restored = Kill(at_s=15, for_s=3, victims=(0, 1), disk="old", old_by_s=12)
    gone = Leave(at_s=15, victims=(2,)), Retire(at_s=27, victims=(2,))
    _, (refused, status, best) = play(ring(4, PowerLoss(at_s=4, for_s=14, victims=(3,)), restored, *gone), script)
    assert are_refused(refused) and "lost_disks" in [each.kind for each in status.obstacles]
    assert not isinstance(best, Exception)


def test_the_checker_lets_such_a_ring_wait_for_its_operator():
    restored = Kill(at_s=15, for_s=3, victims=(0, 1), disk="old", old_by_s=12)
    run = watch(ring(4, restored, Leave(at_s=15, victims=(2,)), Retire(at_s=27, victims=(2,))))
    assert [call for call in run.history.all(Call) if call.operation == "recover"]
