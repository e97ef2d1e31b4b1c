"""The work of repair is linear in the number of entries that are missing (P1)."""

from msgspec.structs import replace

from evoring.model.search import ArchiveSettings
from evoring.peer.archive.store import ArchiveStore
from evoring.proving.faults import Kill
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, evolving, watch


def test_a_wiped_peer_looks_at_each_missing_entry_only_a_few_times(monkeypatch):
    lacks, looks, held = ArchiveStore.lacks, [], {}

    def count(archive, *rank):
        looks.append(archive._ctx.me)
        return lacks(archive, *rank)

    def look(stage, machines):
        held.update({id: len(node.archive.ranking) for id, node in evolving(machines).items()})

    monkeypatch.setattr(ArchiveStore, "lacks", count)
    faults = (Kill(at_s=1, for_s=1, victims=(1,), disk="empty"),)
    scenario = calm(4, SMALL, ArchiveSettings(size=20), warm_up=0, duration_s=15, settle_s=1, faults=faults)
    ring, workload = replace(scenario.ring, aged_archive_mb=2), replace(scenario.workload, weights_bytes=100)
    watch(replace(scenario, ring=ring, workload=workload), look, must_pass=False)
    assert held[1] > 9000 and looks.count(1) < 15 * held[1]
