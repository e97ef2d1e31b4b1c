"""Reads that must be refused do not swamp a large ring."""

from msgspec.structs import replace

from evoring.peer.consensus.best import BestReader
from evoring.peer.rpc.hubs import MOST_HUBS_TRIED, SMALL_RING
from evoring.proving.faults import Kill
from evoring.proving.scenario import Load
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, watch


def test_only_hubs_poll_a_large_ring_that_waits_for_an_absent_voter(monkeypatch):
    pollers, read = [], BestReader._read
    monkeypatch.setattr(
        BestReader, "_read", lambda reader, *rest: pollers.append(reader._ctx.me) or read(reader, *rest)
    )
    faults = (Kill(at_s=0, for_s=1, victims="everyone"), Kill(at_s=0, victims=(1,)))
    scenario = calm(SMALL_RING + 4, SMALL, warm_up=2, duration_s=10, settle_s=5, faults=faults)
    watch(replace(scenario, clients=Load(per_second=5, best=1, top=0, get=0, submit=0, zipf=0)), must_pass=False)
    assert 0 < len(set(pollers)) <= MOST_HUBS_TRIED
