"""A full disk hides no loss, and keeps no small ring from its finish."""

import pytest
from msgspec.structs import replace

from evoring.proving.faults import FullDisk, PowerLoss, StalledDisk, Stop
from evoring.proving.history import Evaluation
from evoring.proving.scenario import Load
from tests.peer.fixtures.lost_work import SMALL, outcomes
from tests.peer.watched import calm, events, evolving, watch


@pytest.mark.parametrize("peers", [1, 4])
def test_work_that_no_disk_had_room_for_is_reported_once_after_a_power_cut(peers):
    def lose_the_spools(stage, machines):
        for machine in machines:
            machine.medium.spool.clear()

    faults = FullDisk(at_s=3, for_s=30, victims="everyone"), PowerLoss(at_s=30, for_s=4, victims="everyone")
    faults += (PowerLoss(at_s=55, for_s=1, victims="everyone"),)
    faults += (Stop(at_s=45),)
    run = watch(calm(peers=peers, islands=SMALL, duration_s=65, faults=faults), lose_the_spools)
    assert [outcomes(run, peer) for peer in range(peers)] == [["new", "recovered", "resumed"]] * peers


@pytest.mark.parametrize("submits", [0, 1])
@pytest.mark.parametrize("fault", [FullDisk, StalledDisk])
def test_a_ring_of_three_finishes_with_its_true_best_though_one_disk_takes_nothing(fault, submits):
    bests = []

    def look(stage, machines):
        if (node := evolving(machines).get(0)) and node.register.finished:
            bests.append(node.register.run_state.best.score)

    faults = fault(at_s=3, for_s=57, victims=(1,)), Stop(at_s=25)
    scenario = calm(peers=3, islands=SMALL, duration_s=70, faults=faults)
    run = watch(replace(scenario, clients=Load(per_second=2 * submits, submit=1)), look)
    assert events(run, "finished")[0].time < run.zero_s + 55
    sign = scenario.search.problem.sign
    assert bests[0] == max(each.fitness * sign for each in run.history.all(Evaluation) if each.fitness is not None)
    assert not [each for each in events(run, "archived") if run.zero_s + 5 < each.time < run.zero_s + 60]


def test_leaders_that_a_full_disk_has_refused_count_as_missing_copies():
    missing = {}

    def look(stage, machines):
        if node := evolving(machines).get(0):
            missing[stage.now()] = node.repair.missing_copies()

    run = watch(calm(peers=3, islands=SMALL, duration_s=100, faults=(FullDisk(at_s=10, for_s=60, victims=(1,)),)), look)
    at = {round(time - run.zero_s): count for time, count in missing.items()}
    assert (at[8], at[65] > 0, at[98]) == (0, True, 0)
