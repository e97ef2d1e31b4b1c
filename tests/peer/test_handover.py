"""A planned restart counts as a pause, so that reads need not wait for a member that was down already (P4)."""

import asyncio
import dataclasses

import pytest

from evoring.model.errors import Unsure
from evoring.peer.peer import Peer
from evoring.proving.faults import Kill, Partition, PowerLoss, Terminate
from evoring.proving.sim import process
from tests.peer.fixtures.founding import play
from tests.peer.fixtures.lost_disks import ring
from tests.peer.watched import events


def hand_over(monkeypatch, to_start):
    """The process of each machine with that number gets what the machine's first one has left."""
    left, starts = {}, {}

    class Carried(Peer):
        def __init__(self, run, id, ports, join):
            super().__init__(run, id, dataclasses.replace(ports, monotonic=ports.evaluators_clock), join)
            self.seat, starts[ports.seat] = ports.seat, starts.get(ports.seat, 0) + 1
            self.handed = left[self.seat] if starts[self.seat] == to_start and self.seat in left else None

        async def run(self):
            await super().run()
            left.setdefault(self.seat, self.handover())

    monkeypatch.setattr(process, "Peer", Carried)
    return left


@pytest.mark.parametrize("is_planned", [True, False])
def test_reads_go_on_after_all_have_restarted_with_a_member_down_only_if_that_was_planned(monkeypatch, is_planned):
    async def script(ask, machines):
        await asyncio.sleep(18)
        before = await ask(0, "best")
        await asyncio.sleep(12)
        return before, [await ask(peer, "best") for peer in range(4)], await ask(1, "top", 5)

    hand_over(monkeypatch, 2 if is_planned else None)
    faults = PowerLoss(at_s=10, for_s=40, victims=(4,)), Terminate(at_s=20, for_s=6, victims=(0, 1, 2, 3))
    _, (before, after, top) = play(ring(5, *faults), script)
    if is_planned:
        assert all(each.fitness >= before.fitness for each in after) and len(top.candidates) == 5
    else:
        assert all(isinstance(each, Unsure) for each in (*after, top))


def test_a_successor_does_not_count_if_another_process_has_had_its_id_meanwhile(monkeypatch):
    """That process has confirmed a best with peer 1 alone. Both are gone when the successor meets peer 2."""

    async def script(ask, machines):
        await asyncio.sleep(28)
        shown = await ask(0, "best")
        await asyncio.sleep(11)
        return shown, [await ask(peer, "best") for peer in (0, 2)]

    left = hand_over(monkeypatch, 3)
    faults = (
        Terminate(at_s=4, for_s=6, victims=(0,)),
        Partition(at_s=15, for_s=16, victims=(2,)),
        Kill(at_s=30, for_s=3, victims=(0,), disk="old", old_by_s=21),
        PowerLoss(at_s=30, for_s=20, victims=(1,)),
    )
    run, (shown, later) = play(ring(3, *faults, backups="snapshots"), script)
    boots = [each.fields["boot"] for each in events(run, "boot", 0)]
    assert boots[2] == left["host0:/data/0"].incarnation + 1 < boots[1]
    assert shown.fitness and all(isinstance(each, Unsure) for each in later)
