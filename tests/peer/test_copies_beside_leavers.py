"""Peers with notice that never left are members like any other that is down, and those that left keep their copies."""

from evoring.peer.node import Node
from evoring.proving.faults import Kill, Terminate
from evoring.proving.history import Call
from tests.peer.fixtures.copies_beside_leavers import with_submits
from tests.peer.watched import events, evolving, watch


def test_nothing_is_acknowledged_with_two_copies_while_three_members_that_had_notice_are_away(monkeypatch):
    monkeypatch.setattr(Node, "_hand_over", lambda node: False)
    notice = Terminate(at_s=2, for_s=12, victims=(0, 1, 2), leave_within_s=3)
    run = watch(with_submits(5, duration_s=28, faults=(notice,)))
    submits = [call for call in run.history.all(Call) if call.operation == "submit" and call.status == 200]
    assert len(events(run, "not_left")) == 3 and submits[-1].end > events(run, "restart")[-1].time
    assert min(len(call.holders) for call in submits) == 3


def test_the_folders_of_leavers_bring_back_entries_whose_only_heirs_were_then_wiped():
    last = {}

    def look(stage, machines):
        last.update(evolving(machines))

    faults = (
        Kill(at_s=4, for_s=26, victims=(6,), disk="empty"),
        Terminate(at_s=8, for_s=30, victims=(0, 1, 2, 3), leave_within_s=9),
        Kill(at_s=19, for_s=1, victims=(4, 5), disk="empty"),
    )
    run = watch(with_submits(7, duration_s=60, faults=faults), look)
    submits = [call for call in run.history.all(Call) if call.operation == "submit" and call.status == 200]
    early = [bytes.fromhex(call.argument) for call in submits if call.end < events(run, "wish")[0].time]
    assert len(events(run, "left")) == len(events(run, "few_copies")) == 4 and early
    assert all(any(node.archive.label(id) for node in last.values()) for id in early)
