"""Every holder of a former member's state adopts its waiting children, and only the claims keep them from repeats."""

import asyncio
import itertools

from msgspec.structs import replace

from evoring.peer.island_replication.replicator import Replicator
from evoring.peer.search.claimant import Claimant
from tests.peer.watched import calm, watch


def far_and_wide(**changes):
    scenario = calm(6, duration_s=12, settle_s=2, **changes)
    ring, machines = replace(scenario.ring, evaluators=8, sites=3), replace(scenario.machines, site_round_trip_s=0.06)
    return replace(scenario, ring=ring, machines=machines, workload=replace(scenario.workload, cost_s=0.8))


def test_a_lagging_copy_does_not_make_a_peer_take_an_unanswered_claim_for_granted(monkeypatch):
    send, refuse, lagging, turns, refused = Claimant.send, Claimant._on_refusals, set(), itertools.count(), []

    def lag_for_a_moment(breeder):
        lagging.add(breeder._replicator)
        breeder.feed()
        lagging.clear()

    def send_and_lag(claimant):
        if claimant._unsent and next(turns) % 2:
            asyncio.get_running_loop().call_soon(lag_for_a_moment, claimant._on_verdicts.__self__)
        send(claimant)

    def note_refusals(claimant, refusals, sender):
        breeder = claimant._on_verdicts.__self__
        children = [breeder._state.children.get(id) for _, ids in refusals.claims for id in ids]
        refused.extend(child.was_granted for child in children if child and breeder.has_room())
        refuse(claimant, refusals, sender)

    monkeypatch.setattr(Replicator, "room", lambda replicator, _: -1000 if replicator in lagging else 1000)
    monkeypatch.setattr(Claimant, "send", send_and_lag)
    monkeypatch.setattr(Claimant, "_on_refusals", note_refusals)
    watch(far_and_wide())
    assert len(refused) >= 5 and not any(refused)
