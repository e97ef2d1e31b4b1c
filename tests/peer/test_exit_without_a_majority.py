"""A peer that has spent its notice in trying to leave has little of its grace left."""

import asyncio

from evoring.host.setup import LEAVING_SHARE
from evoring.peer.consensus.reconfigure import Reconfigurer
from evoring.proving.faults import Leave, Terminate
from evoring.proving.history import Exit
from evoring.proving.workload import Shape
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, events, watch


def test_it_does_not_wait_again_for_results_that_it_could_not_archive():
    faults = Leave(at_s=2, victims=(0, 1)), Terminate(at_s=8, victims=(2,), leave_within_s=4.2)
    times = {"warm_up": 2, "duration_s": 16, "settle_s": 1, "finish_within_s": 1}
    run = watch(calm(3, SMALL, workload=Shape(cost_s=0.1, trend=10), faults=faults, **times), must_pass=False)
    exit = next(each for each in run.history.all(Exit) if each.peer == 2)
    assert not exit.error and exit.time - events(run, "not_left")[0].time < 0.5


def test_it_keeps_its_grace_though_the_ring_still_needs_its_vote(monkeypatch):
    def look(stage, machines):
        if stage.now() > 4:
            monkeypatch.setattr(Reconfigurer, "change", lambda *_: asyncio.sleep(3600))
            monkeypatch.setattr(Reconfigurer, "is_under_way", True)

    notice = Terminate(at_s=5, victims=(0, 1, 2), leave_within_s=LEAVING_SHARE * 20)
    times = {"warm_up": 2, "duration_s": 32, "settle_s": 1, "finish_within_s": 1}
    run = watch(calm(5, SMALL, faults=(notice,), **times), look, must_pass=False)
    took_s = [each.time - each.asked_at for each in run.history.all(Exit) if each.asked_at][:3]
    assert len(events(run, "not_left")) == len(took_s) == 3 and max(took_s) < 20
