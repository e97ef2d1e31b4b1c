"""A peer has left only when peers that stay have its history."""

import asyncio
from collections import Counter

import pytest

from evoring.model.errors import Unsure
from evoring.peer.ports import History
from evoring.proving.faults import Drain, Terminate
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.peer.fixtures.history_copies import SMALL, disks, last_nodes, rows_by_peer  # noqa: F401
from tests.peer.watched import calm, events

SHAPE = Shape(cost_s=0.3, weights_bytes=100)


def refuse_until(monkeypatch, time):
    keep = History.keep

    async def refuse(history, name, offset, content):
        if asyncio.get_running_loop().clock.now < time:
            raise Unsure("the history's disk fails")
        return await keep(history, name, offset, content)

    monkeypatch.setattr(History, "keep", refuse)


def test_a_drain_waits_however_long_nobody_takes_the_history(disks, monkeypatch):  # noqa: F811
    refuse_until(monkeypatch, 110)
    run, nodes = last_nodes(calm(4, SMALL, workload=SHAPE, duration_s=130, faults=(Drain(at_s=15, victims=(0,)),)))
    assert events(run, "left")[0].time > 110 and not events(run, "left_behind")
    assert rows_by_peer(disks, nodes)[0] == Counter(each.peer for each in run.history.all(Evaluation))[0] > 20


def test_a_peer_whose_notice_is_too_short_for_its_history_stays_a_member_and_says_why(disks, monkeypatch):  # noqa: F811
    refuse_until(monkeypatch, 30)
    faults = (Terminate(at_s=15, for_s=20, victims=(0,), leave_within_s=5),)
    run, _ = last_nodes(calm(4, SMALL, workload=SHAPE, duration_s=50, faults=faults))
    assert not events(run, "left") and "its history" in events(run, "not_left")[0].fields["message"]


@pytest.mark.parametrize("hangs", [False, True])
def test_what_its_own_disk_will_not_yield_is_named_and_holds_up_no_drain(disks, monkeypatch, hangs):  # noqa: F811
    find = History.find

    async def fail(history, name, offset=0):
        if name == "0-2.rows":
            await asyncio.sleep(1000 * hangs)
            raise Unsure("the history's disk fails")
        return await find(history, name, offset)

    monkeypatch.setattr(History, "find", fail)
    run, nodes = last_nodes(calm(4, SMALL, workload=SHAPE, duration_s=60, faults=(Drain(at_s=15, victims=(0,)),)))
    assert events(run, "left") and ("history/" if hangs else "0-2.") in events(run, "left_behind")[0].fields["files"]
    made = Counter(each.peer for each in run.history.all(Evaluation))[0]
    assert hangs or rows_by_peer(disks, nodes)[0] == made - 10
