"""A restored ring has even segments, so one of them may be fuller than any of a ring that grew by joins."""

from types import SimpleNamespace

from evoring.model.candidate import structure_id
from evoring.model.search import ArchiveSettings, Run
from evoring.peer.archive.budget import floor_for
from evoring.peer.consensus.run_state import Floor
from evoring.peer.membership.config import Config, Newcomer
from evoring.peer.storage.archive import Retention
from evoring.peer.storage.leaders import Label
from tests.known_issues.verdict import demand, known


def kept(config, leaders):
    run = Run(run_id="run", api_token="token", archive=ArchiveSettings(size=100, disk_mb=0.1))
    return leaders[: floor_for(SimpleNamespace(run=run, config=config, has_elites=False), leaders, Floor(), 5).leaders]


@known("only a ring that has shrunk pools the room of its segments")
def test_a_ring_of_as_many_peers_has_room_for_the_leaders_of_one_that_grew_by_joins():
    grown, counts = Config.of_roster(3).joined(Newcomer(None, seat, seat) for seat in (1, 2)), []
    assert len(grown.spans) == 5
    for first in range(0, 2000, 100):
        old = kept(grown, [Label(-x, structure_id(x), 5000, Retention.LEADER) for x in range(first, first + 100)])
        counts.append((len(old), len(kept(Config.of_roster(5), old))))
    demand(all(old == new for old, new in counts), counts)
