"""When a peer makes a new copy of its islands, as seen on the wire."""

import msgspec

from evoring.peer.island_replication.messages import Whole
from evoring.peer.membership.placement import ring_order
from evoring.peer.rpc.calls import Envelope
from evoring.proving.history import Event
from evoring.proving.scenario import load
from evoring.proving.sim import simulate


def test_a_holder_is_replaced_after_the_wait_unless_the_others_are_too_few_or_too_near():
    first_offer_s = {}

    def tap(time_s, sender, receiver, payload, fate):
        if msgspec.msgpack.decode(payload, type=Envelope).kind == Whole.__name__:
            first_offer_s.setdefault((sender, receiver), time_s)

    run = simulate(load("holder-away"), tap=tap)
    assert run.passed, run.failure
    order = ring_order(10)
    fourth, fifth = (first_offer_s[0, peer] - run.zero_s for peer in order[4:6])
    assert 18 + 15 <= fourth <= 18 + 15 + 3
    assert 42 <= fifth <= 42 + 3
    assert 2 <= first_offer_s[order[-2], order[2]] - run.zero_s <= 2 + 3
    last_report = [event for event in run.history.all(Event) if event.event == "restart" and event.peer == 0][-1]
    assert last_report.fields["outcome"] == "recovered"
    assert last_report.fields["state_time"] - run.zero_s >= 49 - 3
