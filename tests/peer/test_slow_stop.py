"""`stop` takes effect before any disk has synced, so a client that gives up on slow disks has not asked in vain."""

import pytest

from evoring.proving.faults import SlowDisk, Stop
from evoring.proving.history import Call
from tests.peer.fixtures.lost_work import SMALL
from tests.peer.watched import calm, events, watch


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("asked_s", [5, 30])
def test_a_stop_gets_through_though_every_sync_takes_5_s(seed, asked_s):
    faults = SlowDisk(at_s=1, sync_s=5, victims="everyone"), Stop(at_s=asked_s)
    run = watch(calm(5, SMALL, duration_s=130, faults=faults, seed=seed), must_pass=False)
    answered = next(call for call in run.history.all(Call) if call.operation == "stop" and call.status == 200)
    assert events(run, "stopping")[0].time - run.zero_s < asked_s + 2
    assert answered.end - run.zero_s < 120 and events(run, "finished")[0].time - run.zero_s < 130
