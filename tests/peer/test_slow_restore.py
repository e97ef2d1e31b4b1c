"""A wiped peer whose copy arrives slowly, and in fits, recovers. It does not say `lost`."""

import asyncio

from evoring.model.search import IslandSettings
from evoring.peer.island_replication.messages import ISLANDS
from evoring.peer.replication import transfer
from evoring.proving.faults import Kill
from evoring.proving.workload import Shape
from tests.peer.fixtures.lost_work import outcomes
from tests.peer.watched import calm, watch


def in_batches_of(count, monkeypatch):
    monkeypatch.setattr(transfer, "FIRST_NAMES", count)
    monkeypatch.setattr(transfer, "MOST_NAMES", count)


def test_what_has_arrived_is_kept_and_the_peer_waits_while_more_does(monkeypatch):
    ask, calls = transfer.Transfer._ask, []

    async def in_fits(self, source, set, *rest):
        """One batch in four arrives. The others take as long as a timeout does."""
        if self._ctx.me == 1 and set == (ISLANDS, 1):
            calls.append(source)
            if len(calls) % 4:
                return await asyncio.sleep(7)
        return await ask(self, source, set, *rest)

    monkeypatch.setattr(transfer.Transfer, "_ask", in_fits)
    in_batches_of(8, monkeypatch)
    islands, shape = IslandSettings(count=1, population=40, founders=40), Shape(cost_s=0.5, weights_bytes=2000)
    faults = (Kill(at_s=20, for_s=1, victims=(1,), disk="empty"),)
    run = watch(calm(5, islands, workload=shape, duration_s=200, faults=faults), must_pass=False)
    assert len(calls) >= 20
    assert outcomes(run, 1) == ["new", "recovered"]


def test_its_own_state_comes_before_the_copies_that_it_keeps_for_others(monkeypatch):
    ask, owners = transfer.Transfer._ask, []

    async def slowly(self, source, set, *rest):
        if set[0] == ISLANDS and self._ctx.me == 1 and self._ctx.members.mine.incarnation >> 24:
            owners.append(set[1])
            await asyncio.sleep(1)
        return await ask(self, source, set, *rest)

    monkeypatch.setattr(transfer.Transfer, "_ask", slowly)
    in_batches_of(2, monkeypatch)
    islands, shape = IslandSettings(count=1, population=40, founders=40), Shape(cost_s=0.5, weights_bytes=2000)
    faults = (Kill(at_s=20, for_s=1, victims=(1,), disk="empty"),)
    watch(calm(5, islands, workload=shape, duration_s=60, faults=faults), must_pass=False)
    own = [at for at, owner in enumerate(owners) if owner == 1]
    assert len(own) >= 20 and set(owners[own[3] : own[-1]]) == {1} != set(owners)
