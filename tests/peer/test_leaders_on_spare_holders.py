"""Leaders whose usual holders are away: they are archived by the finish, and their ranks stay exact (P8)."""

import asyncio

import pytest
from msgspec.structs import replace

from evoring.model.search import ArchiveSettings
from evoring.peer.archive import repair
from evoring.peer.membership.placement import ring_order
from evoring.proving.faults import Join, Partition, PowerLoss, Stop
from evoring.proving.history import Call
from tests.peer.fixtures.changing_rings import ring
from tests.peer.fixtures.founding import play
from tests.peer.watched import events, watch


@pytest.mark.parametrize("new_entries_s", [repair.NEW_ENTRIES_S, 1000])
@pytest.mark.parametrize(("cut_s", "stop_s"), [(5, 7), (18, 21)])
def test_a_run_that_is_stopped_as_a_short_split_heals_finishes_with_every_leader_archived(
    monkeypatch, cut_s, stop_s, new_entries_s
):
    """The split is long enough for results to go to spare holders, and shorter than repair's wait for new entries.

    With the long wait for new entries, only the hurry at the end moves them.
    """
    monkeypatch.setattr(repair, "NEW_ENTRIES_S", new_entries_s)
    split = Partition(at_s=cut_s, for_s=2.5, victims=tuple(ring_order(7)[:3]))
    scenario = ring(7, split, Stop(at_s=stop_s), duration_s=cut_s + 6.5)
    run = watch(replace(scenario, search=replace(scenario.search, archive=ArchiveSettings(size=30))))
    finished = events(run, "finished")[0].time
    archived = {event.fields["id"] for event in events(run, "archived") if event.time <= finished}
    top = [call for call in run.history.all(Call) if call.operation == "top"][-1]
    assert top.exact_to == 30 and {id for id, _ in top.candidates[:30]} <= archived


@pytest.mark.parametrize("absent", [(2, 4, 5), (1, 3, 6)])
def test_ranks_are_exact_after_a_join_while_as_many_members_are_absent_as_there_are_copies(absent):
    """The newcomers have never heard from them."""

    async def script(ask, machines):
        await asyncio.sleep(24)
        return [await ask(peer, "top", 10) for peer in (0, 9, 10)]

    faults = PowerLoss(at_s=5, for_s=25, victims=absent), Join(at_s=12, victims=(9, 10))
    _, tops = play(ring(9, *faults, spare=2, duration_s=30), script)
    assert [top.exact_to for top in tops] == [10] * 3
