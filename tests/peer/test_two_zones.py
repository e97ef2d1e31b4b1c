"""What is acknowledged is in two zones, and so are the islands, unless only one can be reached or has room (P9)."""

import pytest
from msgspec.structs import replace

from evoring.peer import status
from evoring.peer.archive.intake import Offer
from evoring.peer.membership import peerset
from evoring.peer.replication.offers import Stored
from evoring.proving.faults import FullDisk, Kill, Partition, SlowDisk, StalledDisk
from evoring.proving.history import Call
from tests.peer.fixtures.poor_links import SMALL, acknowledged, with_submits
from tests.peer.watched import calm, events, evolving, watch

LARGE, SMALLER = set(range(8)), (8, 9, 10, 11)


def two_zones(*faults, duration_s=40, zones=True):
    scenario = with_submits(calm(12, SMALL, duration_s=duration_s, faults=faults, warm_up=5))
    return replace(scenario, ring=replace(scenario.ring, sites=(8, 4), zones=zones))


def acknowledgements(run):
    """The holders that each named."""
    submits = [call.holders for call in run.history.all(Call) if call.operation == "submit" and call.holders]
    return submits + [event.fields["holders"] for event in events(run, "archived")]


@pytest.mark.parametrize(
    "fault",
    [
        SlowDisk(at_s=0, for_s=40, victims=SMALLER, sync_s=3.0),
        StalledDisk(at_s=0, for_s=30, victims=SMALLER[1:]),
        FullDisk(at_s=0, for_s=40, victims=SMALLER[1:]),
        Kill(at_s=0, for_s=30, victims=SMALLER[1:]),
    ],
    ids=lambda fault: fault.kind,
)
def test_an_acknowledgement_waits_for_the_other_zone_while_any_peer_there_can_take_a_copy(fault):
    holders = acknowledgements(watch(two_zones(fault)))
    assert len(holders) > 40 and [each for each in holders if set(each) <= LARGE] == []


@pytest.mark.parametrize("kind", [FullDisk, StalledDisk, Kill])
def test_islands_get_a_stand_in_in_the_other_zone(kind):
    ages = []

    def look(stage, machines):
        if 25 < stage.now() < 35:
            last = (nodes := evolving(machines))[SMALLER[0]]
            copies = (max((each.head.stamp.time for each in last.snapshots.of(peer)), default=0) for peer in LARGE)
            ages.append(nodes[0].ctx.wall_clock() - min(copies))

    watch(two_zones(kind(at_s=0, for_s=35, victims=SMALLER[1:])), look)
    assert ages and max(ages) < 15


@pytest.mark.parametrize("kind", [FullDisk, Partition])
def test_entries_are_acknowledged_in_the_only_zone_left_and_counted_until_they_are_safe(kind):
    counts = {}

    def look(stage, machines):
        if len(nodes := evolving(machines)) == 12:
            entries = set().union(*(acknowledged(nodes[peer]) for peer in LARGE))
            remote = set().union(*(acknowledged(nodes[peer]) for peer in SMALLER))
            counts[round(stage.now())] = (
                status.of_ring(nodes[0], None, False).entries_at_risk,
                len(entries - remote),
                len(entries),
            )

    watch(two_zones(kind(at_s=5, for_s=30, victims=SMALLER), duration_s=70), look)
    at_risk, only_there, entries = counts[38]
    assert only_there > 20 and 0.8 * only_there <= at_risk <= entries
    assert counts[70][0] == 0


def test_copies_move_when_a_running_ring_is_given_labels():
    seen = {}

    def look(stage, machines):
        for machine in machines if stage.now() > 10 else ():
            machine.zone = "large" if machine.id in LARGE else "smaller"
        if len(nodes := evolving(machines)) == 12 and stage.now() < 75:
            entries = set().union(*map(acknowledged, nodes.values()))
            remote = {label.id for peer in SMALLER for label in nodes[peer].archive.ranking}
            islands = {peer for peer in LARGE if not any(nodes[other].snapshots.of(peer) for other in SMALLER)}
            seen[round(stage.now())] = entries - remote, islands

    restarts = (Kill(at_s=15 + 2 * peer, for_s=1, victims=(peer,)) for peer in range(12))
    scenario = two_zones(*restarts, duration_s=70, zones=False)
    run = watch(scenario, look)
    assert seen[18][0] and seen[74] == (set(), set())
    assert {event.fields["outcome"] for event in events(run, "restart")} == {"new", "resumed"}


def test_a_holder_confirms_a_spare_copy_only_in_the_config_in_which_it_is_spare_and_a_poll_needs_one_holder():
    seen = []

    def look(stage, machines):
        if not seen and stage.now() > 12:
            node = evolving(machines)[0]
            config, members = node.ctx.config, node.ctx.members
            span, segment = next(iter(node.archive.segments.items()))
            for version in config.version, (config.epoch + 1, 0):
                seen.append(node.repair.intake._on_offer(Offer(span, segment.digests, only_in=version), 1).stored)
            for at in range(12):
                silent = members.usual_holders(at, 3)
                assert not node.leader_poll._reaches_every_segment(config.everyone - peerset.of(silent))
            seen.append(node.leader_poll._reaches_every_segment(peerset.of(LARGE)))

    watch(two_zones(duration_s=10), look)
    assert seen == [Stored.YES, Stored.NOT_YET, True]
