"""A drain has no deadline, so the owner's own disk does not pass for one of a state's three holders."""

from evoring.peer.island_replication.replica import SavedStateReplica
from evoring.peer.membership.placement import ring_order
from evoring.peer.replication.offers import Answer, Stored
from evoring.proving.faults import Drain
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, events, watch


def test_a_drained_holder_waits_for_the_one_that_takes_its_place(monkeypatch):
    owner, drained, _, _, heir, _ = ring_order(6)
    on_offer = SavedStateReplica._on_offer

    def late(replica, of, *rest):
        is_held_up = (replica._ctx.me, of) == (heir, owner) and not is_over
        return Answer(Stored.NOT_YET) if is_held_up else on_offer(replica, of, *rest)

    is_over = []
    monkeypatch.setattr(SavedStateReplica, "_on_offer", late)
    scenario = calm(6, SMALL, warm_up=0, duration_s=35, faults=(Drain(at_s=10, victims=(drained,)),))
    run = watch(scenario, lambda stage, _: stage.now() >= 16 and is_over.append(True))
    assert events(run, "left")[0].time > 16
