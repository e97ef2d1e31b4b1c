"""See journal/bugs/returned-weights-leave-fewer-exact-ranks.md."""

from evoring.proving.faults import Join, Stop, UnreadableDisk
from evoring.proving.sim import simulate
from evoring.proving.sim.bundles import Bundles
from tests.peer.fixtures.bundles import heavy


def test_all_ranks_are_exact_again_once_weights_that_counted_as_lost_are_back(monkeypatch):
    monkeypatch.setattr(Bundles, "is_unsure", lambda *_: False)  # as after two minutes
    away = UnreadableDisk(at_s=20, for_s=60, victims=(0, 1, 2), share=0, bundles="absent")
    run = simulate(heavy(3, duration_s=120, spare=3, faults=(Stop(at_s=10), away, Join(at_s=30, victims=(3, 4, 5)))))
    assert not (run.errors or run.report.not_applied or any(each.breaches for each in run.report.verdicts)), run.failure
