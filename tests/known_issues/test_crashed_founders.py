"""See journal/bugs/founders-crash-before-their-first-sync.md."""

from msgspec.structs import replace

from evoring.proving.faults import PowerLoss, Start
from evoring.proving.sim import simulate
from tests.known_issues.verdict import demand, known
from tests.peer.watched import calm, events


@known("a founder that has synced nothing cannot tell its disk from a wiped one")
def test_a_ring_needs_no_recover_if_most_founders_crash_as_it_starts():
    faults = Start(at_s=3, victims=(0,)), PowerLoss(at_s=3.01, for_s=1, victims=(0, 1, 2))
    scenario = calm(5, duration_s=40, warm_up=0, faults=faults)
    run = simulate(replace(scenario, ring=replace(scenario.ring, started=False, roster=0)))
    assert run.passed, run.failure  # with the `recover` that the ring advises
    started = events(run, "decided")[0].time
    voting = {each.peer for each in events(run, "voting") if each.time < started + 30}
    demand(len(voting) == 5, voting)
