"""A drained peer leaves for good, wherever a crash interrupts it."""

from evoring.model.search import IslandSettings
from evoring.peer.archive.repair import Repair
from evoring.proving.faults import Drain, Kill, Leave, Recover
from evoring.proving.history import Call, Evaluation
from tests.peer.watched import calm, events, watch

DRAIN = Drain(at_s=5, victims=(2,))


def drained(*faults):
    return watch(calm(islands=IslandSettings(count=1, population=5), duration_s=20, faults=(DRAIN, *faults)))


def test_a_peer_that_is_killed_between_its_removal_and_its_exit_does_not_join_again():
    undisturbed = drained()
    leaving, removal = (event.time for event in events(undisturbed, "decided")[1:3])
    (left,) = events(undisturbed, "left")
    asked = next(call.begin for call in undisturbed.history.all(Call) if call.operation == "drain")
    assert asked < leaving < removal < left.time

    run = drained(Kill(at_s=DRAIN.at_s + (removal + left.time) / 2 - asked, for_s=2, victims=(2,)))
    (left_later,) = events(run, "left")
    assert left_later.time > left.time + 1.5
    assert events(run, "removed") == [] and len(events(run, "joined", peer=2)) == 1


def test_a_drain_is_called_off_if_nobody_else_is_left(monkeypatch):
    monkeypatch.setattr(Repair, "has_handed_over", lambda *_: False)
    faults = Drain(at_s=1, victims=(0, 1)), Leave(at_s=4, victims=(2, 3, 4)), Recover(at_s=12, victims=(0,))
    run = watch(calm(peers=5, duration_s=25, faults=faults), must_pass=False)
    assert {each.peer for each in run.history.all(Evaluation) if each.begin > run.zero_s + 18} == {0, 1}
