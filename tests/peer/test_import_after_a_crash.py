"""A peer that crashes after it has opened another's old folder, and before it reads it, does not keep it from all."""

from evoring.model.search import ArchiveSettings
from evoring.proving.faults import Kill, Leave, Retire
from evoring.proving.scenario import ForkSettings
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, events, watch


def test_folders_whose_readers_crash_while_they_wait_for_room_are_imported():
    gone = Leave(at_s=1, victims=(0, 1)), Retire(at_s=6, victims=(0, 1))
    crashes = (Kill(at_s=20 + 3 * n, for_s=1, victims=(2 + n,)) for n in range(3))
    archive, fork = ArchiveSettings(size=10, disk_mb=0.01), ForkSettings(peers=2)
    run = watch(calm(5, SMALL, archive, fork=fork, duration_s=35, faults=(*gone, *crashes)))
    waits = [each.time - run.zero_s for each in events(run, "import_waits") if each.peer > 1]
    assert sum(time < 20 for time in waits) == 2
    assert {each.fields["folder"] for each in events(run, "import_read")} == {"0", "1"}
