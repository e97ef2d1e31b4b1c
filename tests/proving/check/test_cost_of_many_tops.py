"""The checker does not work out an entry's holders again for every `top`, which takes hours in a large ring."""

from collections import Counter

from msgspec.structs import replace

from evoring.proving.check import archive
from evoring.proving.check.facts import Facts
from evoring.proving.faults import Kill
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, watch


def test_the_sure_copies_of_an_entry_are_worked_out_once_and_hold_for_any_time(monkeypatch):
    faults = tuple(Kill(at_s=at_s, for_s=40, victims=(peer,), disk="empty") for peer, at_s in enumerate((2, 20)))
    scenario = calm(5, SMALL, duration_s=70, faults=faults)
    facts = Facts(watch(replace(scenario, workload=replace(scenario.workload, cost_s=4.0))).history)
    direct, asked, known = archive.sure_copies, Counter(), archive.SureCopies(facts)
    monkeypatch.setattr(archive, "sure_copies", lambda *args: asked.update([args[1][0].id]) or direct(*args))
    counts = set()
    for owed in archive.acknowledgements(facts, leaders_too=True).values():
        for time in (50, facts.ended, 10, 45, 70):
            copies = list(direct(facts, owed, time))
            assert list(known.until(owed, time)) == copies
            counts.add(len(copies))
    assert set(asked.values()) == {1} and max(counts) > 3 == min(counts)
