"""Among peers that are at ease, leaders travel with the islands' changes, and lists are as exact as ever (P8)."""

import pytest
from msgspec.structs import replace

from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.peer.ports import BEAT_S
from evoring.proving.faults import ClockJump
from evoring.proving.history import Call, Evaluation
from evoring.proving.workload import Shape
from tests.peer.watched import calm, events, evolving, watch

AT_EASE_S, DURATION_S, SIZE = 20, 44, 200


def searched(cost_s=0.2, faults=(), act=lambda stage, machines: None):
    """The run, and for each late leader: how long it waited, when in the beat it went, and if it may be a record."""
    shape = Shape(cost_s=cost_s, weights_bytes=2000, members=100, rediscover_share=0, trend=0.2)
    islands, archive, clocks = IslandSettings(count=1, population=20), ArchiveSettings(size=SIZE), []
    scenario = calm(5, islands, archive, workload=shape, warm_up=0, duration_s=DURATION_S, faults=faults)
    scenario = replace(scenario, clients=replace(scenario.clients, per_second=4, best=0, get=0, top=1, submit=0))

    def look(stage, machines):
        clocks.append(machines[0].wall_clock() - stage.now())
        act(stage, machines)

    run = watch(scenario, look, every_s=0.9)
    made, copied, leaders = {each.id: each for each in run.history.all(Evaluation)}, events(run, "replicated"), []
    for event in (each for each in copied if AT_EASE_S < each.time < DURATION_S and each.peer == 0):
        result = made[event.fields["id"]]
        best = max(each.fields["fitness"] for each in copied if each.time < result.end - BEAT_S)
        leaders.append((event.time - result.end, (event.time + clocks[-1]) % BEAT_S, result.fitness > best))
    return run, leaders


def exact_ranks(run):
    tops = (call for call in run.history.all(Call) if call.operation == "top" and AT_EASE_S < call.begin < DURATION_S)
    return {call.exact_to for call in tops}


@pytest.mark.parametrize("cost_s", [0.05, 0.4])
def test_leaders_go_on_the_beat_and_every_rank_stays_exact(cost_s):
    run, leaders = searched(cost_s)
    phases = [phase_s for _, phase_s, is_record in leaders if not is_record]
    assert len(phases) >= 10 and all(min(phase_s, BEAT_S - phase_s) < 0.2 for phase_s in phases)
    assert exact_ranks(run) == {SIZE}


def test_a_peer_whose_clock_disagrees_sends_them_at_once():
    run, leaders = searched(faults=(ClockJump(at_s=1, victims=(0,), by_s=0.7),))
    waits = sorted(waited_s for waited_s, _, is_record in leaders if not is_record)
    assert len(waits) >= 10 and waits[len(waits) // 2] < 0.7
    assert exact_ranks(run) == {SIZE}


@pytest.mark.parametrize("by_s", [-1.5, -0.4, 0.3, 1.0])
def test_clocks_that_jump_while_leaders_wait_cost_no_exact_rank(by_s):
    jumps = (ClockJump(at_s=22 + 2.3 * peer, for_s=7.7, victims=(peer,), by_s=by_s) for peer in range(5))
    assert exact_ranks(searched(faults=tuple(jumps))[0]) == {SIZE}


def test_nor_does_a_peer_that_asks_for_a_poll_as_one_that_has_restarted_does():
    def ask(stage, machines):
        if stage.now() > AT_EASE_S and (node := evolving(machines).get(1)):
            stage.clock.post(
                stage.now(), machines[1].processes[0].loop, lambda: node.ctx.spawn(node.leader_poll.refresh())
            )

    assert exact_ranks(searched(act=ask)[0]) == {SIZE}
