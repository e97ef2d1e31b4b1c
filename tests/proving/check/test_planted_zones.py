"""Each part of the check of P9 catches a bug that is planted in the real peer code."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.model.search import StopRules
from evoring.peer.archive.outbox import Outbox
from evoring.peer.island_replication.replicator import Replicator
from evoring.peer.membership import peerset, placement
from evoring.peer.membership.members import Members
from evoring.peer.reconfiguration import lost_zones, standing_order
from evoring.proving.check import zones
from evoring.proving.check.facts import Facts
from evoring.proving.check.quorum import may_have_lost_all_copies
from evoring.proving.faults import Leave, Partition
from evoring.proving.history import History, Setup
from evoring.proving.scenario import RingSettings, load
from evoring.proving.sim import simulate
from tests.proving.check.planted import Bugs

DESTROYED = load("zone-destroyed")
# Five of the twelve are neighbours on the ring, so a placement that is blind to zones keeps sets among them.
NEIGHBOURS = replace(
    DESTROYED,
    ring=RingSettings(peers=12, sites=(5, 4, 3), zones=True, shuffle=161),
    faults=(Leave(at_s=25, victims=(1, 3, 6, 8, 10)),),
)
CUT = load("zones-cut-in-turn")
HALVES = replace(
    CUT,
    search=replace(CUT.search, stop=StopRules(duration_s=12)),
    ring=RingSettings(peers=6, sites=2, zones=True),
    faults=(Partition(at_s=2, victims="site"),),
)
TWO_LOST = replace(CUT, duration_s=20, faults=(Leave(at_s=1, victims=(0, 1, 2, 3)),))
bug = Bugs({"neighbours": NEIGHBOURS, "stopped-in-halves": HALVES, "two-lost": TWO_LOST})


def ignoring_zones(patch):
    patch(placement, "of", placement.Placement)
    patch(placement, "_levels", lambda ring: [])
    patch(Members, "span_two_zones", lambda *_: True)


@pytest.fixture(scope="module")
def blind_to_zones():
    assert not simulate(NEIGHBOURS).failure
    with pytest.MonkeyPatch.context() as patch:
        ignoring_zones(patch.setattr)
        return Facts(simulate(NEIGHBOURS).history)


def said(breaches):
    return "\n".join(breach.message for breach in breaches)


def test_a_placement_that_is_blind_to_zones_loses_entries_and_islands(blind_to_zones):
    losses = zones.Losses(blind_to_zones)
    assert "who are all in zone0" in said(zones.check_zones(blind_to_zones).breaches)
    assert "lost with zone0" in said(losses.entries())
    assert "nobody has its islands" in said(breach for each in losses.processes for breach in losses.islands(each))
    assert "only, with peers" in said(zones.audited_in_one_zone(blind_to_zones))


def test_only_the_labels_take_away_the_excuse(blind_to_zones):
    history = blind_to_zones.history
    unlabelled = Facts(History(replace(item, zones=()) if isinstance(item, Setup) else item for item in history))
    assert not may_have_lost_all_copies(blind_to_zones, blind_to_zones.ended)
    assert may_have_lost_all_copies(unlabelled, unlabelled.ended)


@bug("P9", "zone-destroyed", "nobody has its islands")
def sending_only_the_first_changes(patch):
    send = Replicator._send

    async def send_early_on(replicator, holder, taken):
        if asyncio.get_running_loop().clock.now < 10:
            await send(replicator, holder, taken)
        await asyncio.sleep(0.1)

    patch(Replicator, "_send", send_early_on)
    patch(Replicator, "room", lambda *_: 100)


@bug("P9", "neighbours", "over 15 s before it was lost")
def keeping_the_leaders_of_one_zone_at_home(patch):
    post = Outbox.post

    def post_elsewhere(outbox, record, submitted=False, *args, **options):
        if submitted or outbox._ctx.place.zone != "zone0":
            post(outbox, record, submitted, *args, **options)

    patch(Outbox, "post", post_elsewhere)


@bug("P9", "zones-cut-in-turn", "had already given up zone0")
def forgetting_the_zone_that_was_retired(patch):
    patch(lost_zones, "LostZone", lambda *_: None)


@bug("P9", "two-lost", "as well as zone")
def retiring_whoever_is_overdue(patch):
    patch(
        standing_order, "may_retire", lambda config, up, overdue, *_: overdue if len(overdue) == 4 else peerset.NOBODY
    )


@bug("P9", "stopped-in-halves", "had already finished")
def letting_a_zone_with_half_of_the_peers_retire_the_other(patch):
    patch(peerset, "is_majority", lambda peers, electorates: all(2 * len(peers & e) >= len(e) for e in electorates))
    patch(Members, "margin", property(lambda _: 0))


@bug("departures", "stopped-in-halves", "with only peers")
def following_the_standing_order_with_half_of_the_peers(patch):
    letting_a_zone_with_half_of_the_peers_retire_the_other(patch)


@pytest.mark.parametrize("name", bug.planted)
def test_planted_bug_is_caught(name, monkeypatch):
    bug.assert_caught(name, monkeypatch.setattr)
