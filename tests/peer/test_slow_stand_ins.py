"""A stand-in for a slow holder helps only if its own disk is quick, or if one copy is left."""

from msgspec.structs import replace

from evoring.model.search import ArchiveSettings
from evoring.peer.archive.intake import Intake
from evoring.peer.replication.offers import Answer, Stored
from evoring.proving.faults import Kill, SlowDisk
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, events, evolving, watch


def whole_copies(*faults, duration_s=55, aged_mb=0.5, must_pass=True):
    """When each was first confirmed, by segment and holder."""
    scenario = calm(8, SMALL, ArchiveSettings(size=100), warm_up=5, duration_s=duration_s, faults=faults)
    ring, workload = replace(scenario.ring, aged_archive_mb=aged_mb), replace(scenario.workload, weights_bytes=2000)
    run = watch(replace(scenario, ring=ring, workload=workload), must_pass=must_pass)
    supplied = [each for each in events(run, "supplied") if each.fields["entries"] > 40]
    return {(each.fields["segment"], each.fields["holder"]): each.time for each in reversed(supplied)}


def test_disks_that_are_all_slow_are_given_no_spare_copies_of_whole_segments():
    assert len(whole_copies(SlowDisk(at_s=1, for_s=50, sync_s=14, victims="everyone"))) == 8 * 3


def clockwise():
    order = {}

    def look(stage, machines):
        for node in evolving(machines).values():
            order.update(node.ctx.members.positions)

    watch(calm(8, SMALL, duration_s=2, settle_s=0), look, must_pass=False)
    return sorted(order, key=order.get)


def test_a_quick_disk_stands_in_for_a_slow_one():
    ring = clockwise()
    slow = SlowDisk(at_s=1, for_s=25, sync_s=14, victims=(ring[3],))
    assert whole_copies(slow, Kill(at_s=2, for_s=24, victims=(ring[2],)), duration_s=26)[0, ring[4]] < 26


def test_a_slow_disk_stands_in_if_one_copy_is_left():
    ring = clockwise()
    faults = (
        SlowDisk(at_s=1, for_s=54, sync_s=14, victims=tuple(ring[3:5])),
        SlowDisk(at_s=1, for_s=54, sync_s=4.2, victims=tuple(ring[5:])),
        Kill(at_s=2, for_s=53, victims=tuple(ring[1:3])),
    )
    copies = whole_copies(*faults, aged_mb=0.25)
    assert any(copies.get((0, peer), 55) < 55 for peer in ring[5:]), copies


def test_a_slow_disk_stands_in_for_a_holder_that_refuses(monkeypatch):
    ring, on_offer = clockwise(), Intake._on_offer

    def refuse(intake, offer, sender):
        return Answer(Stored.CANNOT) if intake._ctx.me == ring[3] else on_offer(intake, offer, sender)

    monkeypatch.setattr(Intake, "_on_offer", refuse)
    slow = SlowDisk(at_s=1, for_s=54, sync_s=4.2, victims=tuple(ring[4:]))
    copies = whole_copies(slow, Kill(at_s=12, for_s=43, victims=(ring[2],)), aged_mb=0.25, must_pass=False)
    assert any(15 < copies.get((0, peer), 55) < 50 for peer in ring[4:]), copies
