"""The simulated operator does what a refusal advises, and audits only a ring that has had its time."""

from evoring.proving.faults import Join, Kill, Leave, Retire, Stop, Twin
from evoring.proving.history import OK, Call, Exit, Mark
from evoring.proving.workload import Shape
from tests.peer.fixtures.history_copies import SMALL
from tests.peer.watched import calm, events, watch


def test_half_of_a_finished_rings_members_are_given_up_by_recover_when_retire_is_refused():
    """The newcomers go before they vote, so the ring still has its majority of voters, and `status` advises nothing."""
    faults = Stop(at_s=1), Join(at_s=10, victims=(3, 4, 5)), Leave(at_s=11.5, victims=(3, 4, 5))
    run = watch(calm(3, SMALL, spare=3, duration_s=20, faults=faults))
    calls = run.history.all(Call)
    assert len(events(run, "joined")) == 6 and events(run, "finished")[0].time < run.zero_s + 10
    assert any("3 of 6 members" in each.message for each in calls if each.operation == "retire")
    assert any(len(each.down) == 3 for each in calls if each.operation == "recover" and each.status == OK)


def test_the_audit_waits_for_a_process_that_is_still_checking_its_fitness():
    faults = Stop(at_s=1), Twin(at_s=55, victims=(1,))
    run = watch(calm(3, SMALL, workload=Shape(cost_s=60, fill_cost_s=60), duration_s=60, faults=faults))
    refused = next(each for each in run.history.all(Exit) if each.error)
    audit = next(each for each in run.history.all(Mark) if each.name == "audit")
    assert run.zero_s + 55 + 60 < refused.time < audit.time


def test_the_last_stop_waits_for_a_start_that_long_checks_put_off():
    faults = Kill(at_s=205, for_s=1, victims=(1, 2), disk="empty"), Leave(at_s=212, victims=(0,))
    shape = Shape(cost_s=200, fill_cost_s=200)
    run = watch(calm(3, SMALL, workload=shape, duration_s=215, finish_within_s=700, faults=faults))
    assert events(run, "finished")[0].time > events(run, "applying")[-1].time > run.zero_s + 205 + 200


def test_a_retired_peer_that_is_being_checked_is_waited_for_and_advises_no_recover():
    faults = Kill(at_s=205, for_s=15, victims=(3,), disk="old", old_by_s=200), Retire(at_s=212, victims=(3,))
    shape = Shape(cost_s=200, fill_cost_s=200)
    run = watch(calm(4, SMALL, workload=shape, duration_s=222, finish_within_s=700, faults=faults))
    assert events(run, "joined", 3)[-1].time > events(run, "removed", 3)[0].time + 100
    assert not [each for each in run.history.all(Call) if each.operation == "recover"]


def test_an_applicant_of_a_finished_ring_that_is_gone_is_recovered_as_its_refusal_advises():
    faults = Stop(at_s=1), Leave(at_s=10, victims=(1, 2)), Join(at_s=11, victims=(3,)), Leave(at_s=20, victims=(0,))
    run = watch(calm(3, SMALL, spare=1, duration_s=25, faults=faults))
    assert any(each.status == 503 for each in run.history.all(Call) if each.operation == "status" and each.peer == 3)
    assert events(run, "recovered") and "anew" not in [each.name for each in run.history.all(Mark)]
