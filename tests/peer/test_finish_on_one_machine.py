"""See journal/bugs/acknowledged-on-one-machine.md."""

from msgspec.structs import replace

from evoring.proving.faults import FullDisk, Stop
from evoring.proving.sim import simulate
from tests.peer.fixtures.poor_links import SMALL
from tests.peer.watched import calm, events


def test_a_finish_archives_nothing_on_one_machine_of_two():
    scenario = calm(6, SMALL, duration_s=50, faults=(FullDisk(at_s=0, for_s=50, victims=(4, 5)), Stop(at_s=15)))
    run = simulate(replace(scenario, ring=replace(scenario.ring, hosts=(4, 2))))
    assert not run.errors and events(run, "finished")
    assert not (alone := [each for each in events(run, "archived") if max(each.fields["holders"]) < 4]), len(alone)
