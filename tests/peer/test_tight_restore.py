"""A restored ring has even segments, so one of them may be fuller than any of a ring that grew by joins."""

from types import SimpleNamespace

import pytest

from evoring.model.candidate import structure_id
from evoring.model.search import ArchiveSettings, Run
from evoring.peer.archive.budget import floor_for
from evoring.peer.consensus.run_state import Floor
from evoring.peer.membership.config import Config, Newcomer
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.leaders import Label


def kept(config, leaders, pooled_segments=5):
    run = Run(run_id="run", api_token="token", archive=ArchiveSettings(size=100, disk_mb=0.1))
    ctx = SimpleNamespace(run=run, config=config, has_elites=False)
    return leaders[: floor_for(ctx, leaders, Floor(), pooled_segments).leaders]


@pytest.mark.parametrize("pooled_before", [0, 5])
def test_a_ring_of_as_many_peers_has_room_for_the_leaders_of_one_that_grew_by_joins(pooled_before):
    grown, counts = Config.of_roster(3).joined(Newcomer(None, seat, seat) for seat in (1, 2)), []
    assert len(grown.spans) == 5
    for first in range(0, 2000, 100):
        leaders = [Label(-x, structure_id(x), 5000, Retention.LEADER) for x in range(first, first + 100)]
        old = kept(grown, leaders, pooled_before)
        counts.append((len(old), len(kept(Config.of_roster(5), old))))
    assert all(old == new for old, new in counts), counts
