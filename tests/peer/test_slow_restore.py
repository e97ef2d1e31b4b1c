"""A wiped peer whose copy arrives slowly, and in fits, recovers. It does not say `lost`."""

import asyncio

from evoring.model.search import IslandSettings
from evoring.peer.saved import transfer
from evoring.proving.faults import Kill
from evoring.proving.workload import Shape
from tests.peer.test_lost_work import outcomes
from tests.peer.watched import calm, watch


def test_what_has_arrived_is_kept_and_the_peer_waits_while_more_does(monkeypatch):
    get_records, calls = transfer._get_records, []

    async def in_fits(ctx, source, request):
        """One batch in four arrives. The others take as long as a timeout does."""
        if ctx.me == request.owner == 1:
            calls.append(source)
            if len(calls) % 4:
                return await asyncio.sleep(7)
        return await get_records(ctx, source, request)

    monkeypatch.setattr(transfer, "_get_records", in_fits)
    monkeypatch.setattr(transfer, "PULL_REFS", 8)
    islands, shape = IslandSettings(count=1, population=40, founders=40), Shape(cost_s=0.5, weights_bytes=2000)
    faults = (Kill(at_s=20, for_s=1, victims=(1,), disk="empty"),)
    run = watch(calm(5, islands, workload=shape, duration_s=200, faults=faults), must_pass=False)
    assert len(calls) >= 20
    assert outcomes(run, 1) == ["new", "recovered"]


def test_its_own_state_comes_before_the_copies_that_it_keeps_for_others(monkeypatch):
    get_records, owners = transfer._get_records, []

    async def slowly(ctx, source, request):
        if ctx.me == 1 and ctx.members.mine.incarnation >> 24:
            owners.append(request.owner)
            await asyncio.sleep(1)
        return await get_records(ctx, source, request)

    monkeypatch.setattr(transfer, "_get_records", slowly)
    monkeypatch.setattr(transfer, "PULL_REFS", 2)
    islands, shape = IslandSettings(count=1, population=40, founders=40), Shape(cost_s=0.5, weights_bytes=2000)
    faults = (Kill(at_s=20, for_s=1, victims=(1,), disk="empty"),)
    watch(calm(5, islands, workload=shape, duration_s=60, faults=faults), must_pass=False)
    own = [at for at, owner in enumerate(owners) if owner == 1]
    assert len(own) >= 20 and set(owners[own[3] : own[-1]]) == {1} != set(owners)
