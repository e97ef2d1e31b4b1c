"""`recover` counts the acknowledged entries that only the absent hold, or says that it cannot."""

import asyncio
import itertools

import pytest

from evoring.cli.members import _account
from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.archive import witnesses
from evoring.peer.archive.repair import Repair
from evoring.peer.membership.place import Place
from evoring.peer.membership.placement import Placement
from evoring.proving.faults import Drain, Kill, Leave
from evoring.proving.workload import Shape
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.recover import held, insist
from tests.peer.fixtures.uncounted_losses import ORDER
from tests.peer.watched import calm, events


def plan(*faults):
    """With the number of acknowledged entries that no peer holds."""

    async def script(stage, machines):
        await asyncio.sleep(42)
        return await insist(machines[ORDER[8]], "recover", False), await held(machines[ORDER[8]])

    times = {"warm_up": 0, "duration_s": 50, "settle_s": 1, "finish_within_s": 1}
    islands, workload = IslandSettings(count=1, population=5), Shape(cost_s=0.5, weights_bytes=100, trend=5)
    scenario = calm(9, islands, ArchiveSettings(size=20), faults=faults, workload=workload, **times)
    run, (recovery, kept) = follow(scenario, script)
    return recovery, len({each.fields["id"] for each in events(run, "archived") if each.time < run.zero_s + 42} - kept)


def test_members_that_went_together_are_counted():
    recovery, lost = plan(Leave(at_s=35, victims=tuple(ORDER[:5])))
    assert recovery.lost.acknowledged == lost > 0 and not recovery.lost.uncounted
    assert "unknown" not in _account(recovery)


def test_members_without_whom_the_ring_went_on_archiving_are_counted():
    recovery, lost = plan(Leave(at_s=12, victims=tuple(ORDER[:4])), Leave(at_s=35, victims=(ORDER[6],)))
    assert recovery.lost.acknowledged == lost > 0 and not recovery.lost.uncounted


def test_members_that_went_before_they_had_handed_over_are_counted(monkeypatch):
    monkeypatch.setattr(Repair, "_is_due", lambda *_: False)
    recovery, lost = plan(Drain(at_s=30, victims=tuple(ORDER[:5])), Leave(at_s=35, victims=tuple(ORDER[:5])))
    assert recovery.lost.acknowledged == lost > 0 and not recovery.lost.uncounted


def test_peers_that_were_down_while_the_majority_went_on_name_the_absent():
    recovery, lost = plan(Kill(at_s=12, for_s=25, victims=tuple(ORDER[5:])), Leave(at_s=35, victims=tuple(ORDER[:5])))
    assert recovery.lost.acknowledged < lost and recovery.lost.uncounted == sorted(ORDER[:5])
    assert "an unknown number of acknowledged entries" in _account(recovery)


def test_holders_that_have_not_run_since_an_upgrade_from_before_the_catalogue_are_named(monkeypatch):
    monkeypatch.setattr("evoring.peer.termination.reporter.HAS_A_CATALOGUE", ())  # as in their rows
    recovery, _ = plan(Leave(at_s=35, victims=tuple(ORDER[:5])))
    assert recovery.lost.uncounted == sorted(ORDER[:5])


def test_holders_that_went_with_their_witnesses_are_named():
    recovery, lost = plan(Leave(at_s=35, victims=tuple(ORDER[at] for at in (0, 1, 2, 5, 7))))
    assert recovery.lost.acknowledged <= lost and recovery.lost.uncounted == sorted(ORDER[:3])
    assert "an unknown number of acknowledged entries" in _account(recovery)


@pytest.mark.parametrize("peers", [5, 9, 10, 48, 301])
def test_no_run_of_neighbours_up_to_two_thirds_of_the_ring_has_all_who_know_of_an_entry(peers):
    placement = Placement([(id, 1, Place(host=str(id))) for id in range(peers)], 3)
    for position in range(peers):
        knowing = sorted(witnesses.usual(placement, position))
        widest_gap = max((after - before) % peers for before, after in itertools.pairwise([*knowing, knowing[0]]))
        assert len(set(knowing)) == 5 and peers - widest_gap + 1 > 2 * peers / 3


def test_witnesses_are_in_zones_that_have_no_copy():
    placement = Placement([(id, 1, Place(zone=str(id % 6))) for id in range(48)], 3)
    assert all(len({peer % 6 for peer in witnesses.usual(placement, at)}) == 5 for at in range(48))
