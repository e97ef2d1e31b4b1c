"""A wave of notice on a full core can take the majority with it: journal/bugs/wave-on-starved-cores.md."""

from tests.known_issues.verdict import demand, known
from tests.peer.test_notice_on_starved_cores import wave


@known("the leavers exit before the epoch that takes their votes is complete")
def test_a_ring_needs_no_recovery_though_one_epoch_takes_the_whole_notice(monkeypatch):
    _, recoveries = wave(monkeypatch, 20, must_pass=False)  # such a core may also refuse the audit's reads
    demand(not recoveries, recoveries)
