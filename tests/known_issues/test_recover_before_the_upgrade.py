"""A `recover` of 0.3.0 began no generation."""

from evoring.peer.membership.config import Config
from evoring.proving.faults import Leave, Partition
from tests.known_issues.verdict import demand, known
from tests.peer.test_late_disks import KEPT, LATE, settings_after_a_late_disk


@known("both histories are of one generation, so the later epoch wins although it has no majority")
def test_a_disk_that_was_given_up_before_the_upgrade_undoes_nothing(monkeypatch):
    monkeypatch.setattr(Config, "in_generation", lambda config, _: config)
    cut = Partition(at_s=14, for_s=30, victims=(0,))
    settings = settings_after_a_late_disk(cut, LATE, Leave(at_s=40, victims=(2,)))
    demand(settings == KEPT, settings)
