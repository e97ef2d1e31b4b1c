"""A wave of notice on a full core can take the majority with it: journal/bugs/wave-on-starved-cores.md."""

from msgspec.structs import replace

from evoring.proving.faults import Preempt
from evoring.proving.history import Call
from evoring.proving.sim import cpu, disk, network
from tests.known_issues.verdict import demand, known
from tests.peer.watched import calm, watch

STARVED = 14  # times the simulator's usual costs. At 4, all nine leave in time


@known("the leavers exit as members, and the seven that stay are too few to retire them")
def test_a_ring_on_a_starved_core_needs_no_recovery_after_most_of_it_had_notice(monkeypatch):
    for module, cost in ((cpu, "WAKE_S"), (cpu, "CALLBACK_S"), (network, "MESSAGE_S"), (disk, "COMMIT_S")):
        monkeypatch.setattr(module, cost, STARVED * getattr(module, cost))
    scenario = calm(16, duration_s=30, settle_s=10, faults=(Preempt(at_s=10, victims=tuple(range(9))),))
    run = watch(replace(scenario, machines=replace(scenario.machines, cores=1)))
    recoveries = [call for call in run.history.all(Call) if call.operation == "recover"]
    demand(not recoveries, recoveries)
