"""An export of pitch does without a lineage whose weights are away, says so, and has the others."""

from types import SimpleNamespace

import pytest

from evoring import Client
from evoring.model.search import Run
from evoring.results import collect
from evoring.results.seal.merge import Merge
from evoring.system.bundles.format import BUNDLES, DRAFT, path_of
from tests.results.fixtures.export import hill_ring
from tests.results.fixtures.incomplete import ENTRIES, answering
from tests.results.fixtures.unreadable_weights import stored


@pytest.fixture
def run(tmp_path, monkeypatch):
    found = hill_ring(tmp_path, [[]])
    monkeypatch.setattr(Run, "is_pitch", True)
    return found


def test_a_live_export_goes_on_to_the_later_lineages_and_waits_only_once(run, monkeypatch):
    waited = answering(monkeypatch, ENTRIES[1:3])
    monkeypatch.setattr(Client, "lineages", lambda client, k: SimpleNamespace(candidates=ENTRIES))
    monkeypatch.setattr(Client, "get", lambda client, id: next(each for each in ENTRIES if each.id == id))
    monkeypatch.setattr(Client, "weights", lambda client, id: client.candidate(id).weights)
    found = collect.from_ring(Client(run, "127.0.0.1:1", patience_s=10), 1, print)
    assert [each.id for each in found.lineages] == [each.id for each in (ENTRIES[0], *ENTRIES[3:])]
    assert waited == [10, 0] and "2 of the lineages" in found.notes[-1]


def test_a_lineage_without_its_weights_does_not_cost_the_export_of_stopped_folders(run, tmp_path, monkeypatch):
    first, second, third = bests = [stored(tmp_path, x) for x in (1, 2, 3)]
    path_of(tmp_path / BUNDLES, second.bundle.name, DRAFT).unlink()
    monkeypatch.setattr(collect, "lineages_of", lambda source, count: bests)
    source = SimpleNamespace(seal=Merge(run).seal(), records=lambda refs: [], folders=[tmp_path], notes=[])
    found = collect.from_seal(run, source, 1)
    assert [each.id for each in found.lineages] == [first.id.hex(), third.id.hex()]
    assert "1 of the lineages" in found.notes[-1]
