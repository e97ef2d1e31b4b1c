"""What the ring refuses while it cannot be sure, and what an operator can do about it."""

import asyncio

from msgspec.structs import replace

from evoring.model.errors import Unsure
from evoring.model.search import StopRules
from evoring.proving.clients import Clients
from evoring.proving.faults import Kill, Leave, Partition, PowerLoss, Stop
from evoring.proving.history import Evaluation
from tests.peer.watched import calm, events, watch


def operate(scenario, *steps):
    """Each step is (seconds after the warm-up, peer, operation, argument). Gives the run and each answer or error."""
    answers, tasks = [], []

    async def play(stage, machines):
        clients = Clients(scenario, lambda peer, *ask: machines[peer].request(*ask), stage.history.add, stage.now)
        for at_s, peer, operation, argument in steps:
            await asyncio.sleep(scenario.warm_up + at_s - stage.now())
            answers.append(await clients.call(peer, operation, argument))

    def look(stage, machines):
        if not tasks:
            tasks.append(stage.loop.create_task(play(stage, machines)))

    return watch(scenario, look), answers


def test_after_most_peers_restart_the_best_waits_for_the_absent_one_until_it_is_retired():
    faults = (Leave(at_s=5, victims=(9,)), PowerLoss(at_s=6, for_s=2, victims=(0, 1, 2, 3, 4)))
    asks = [(20, peer, operation, None) for peer in (0, 6) for operation in ("best", "status")]  # 6 has stayed up
    steps = (4, 0, "best", None), *asks, (25, 1, "retire", 9), (27, 0, "best", None)
    _, (before, *refused, _, after) = operate(calm(peers=10, duration_s=30, faults=faults), *steps)
    for refusal, status in (refused[:2], refused[2:]):
        assert isinstance(refusal, Unsure) and "peers 9," in str(refusal)
        assert status.best is None and [(each.kind, each.peers) for each in status.obstacles] == [("unheard", [9])]
    assert after.fitness >= before.fitness


def test_a_ring_that_was_wiped_but_for_an_absent_peer_cannot_be_started_again():
    faults = (Kill(at_s=5, for_s=25, victims=(9,)), Kill(at_s=5, for_s=1, victims=tuple(range(9)), disk="empty"))
    run, refusals = operate(calm(peers=10, duration_s=40, faults=faults), (15, 0, "start", None), (16, 0, "stop", None))
    assert [isinstance(each, Unsure) for each in refusals] == [True, True] and "9 of the 10" in str(refusals[0])
    assert sum(event.fields["outcome"] == "new" for event in events(run, "restart")) == 10  # the true first starts


def test_retired_peers_that_return_do_not_make_a_majority_for_the_best():
    faults = (Kill(at_s=1, for_s=21, victims=(0, 1)), Partition(at_s=20, for_s=15, victims=(3, 4)))
    steps = (6, 2, "retire", 0), (7, 2, "retire", 1), (17, 2, "best", None), (29, 2, "best", None)
    _, (*_, whole, split) = operate(calm(peers=5, duration_s=40, faults=faults), *steps)
    assert whole.fitness and isinstance(split, Unsure)


def test_a_peer_that_missed_an_extension_neither_ends_the_run_nor_stays_done():
    cut_off = Partition(at_s=2, for_s=35, victims=(3, 4, 5))  # three, so that they can copy their results and be done
    scenario = calm(peers=7, stop=StopRules(duration_s=25), duration_s=60, faults=(cut_off,))
    run, _ = operate(replace(scenario, settle_s=5), (10, 0, "stop_rules", ({"duration_s": 1e6}, False)))
    assert [event.fields["reason"] for event in events(run, "done", peer=3)] == [
        "the run has lasted its 25 s",
        "an operator asked for the stop",
    ]
    assert events(run, "finished")[0].time > run.zero_s + 60
    assert {each.peer for each in run.history.all(Evaluation) if each.begin > run.zero_s + 45} == set(range(7))


def test_a_lone_peer_that_missed_an_extension_goes_on_whether_or_not_it_could_be_done():
    scenario = calm(stop=StopRules(duration_s=25), duration_s=60, faults=(Partition(at_s=2, for_s=35, victims=(3,)),))
    run, _ = operate(replace(scenario, settle_s=5), (10, 0, "stop_rules", ({"duration_s": 1e6}, False)))
    assert events(run, "finished")[0].time > run.zero_s + 60
    assert {each.peer for each in run.history.all(Evaluation) if each.begin > run.zero_s + 45} == set(range(6))


def test_after_most_peers_restart_the_finish_waits_even_for_a_peer_that_is_done():
    """Its disk may be the only one with newer stop rules."""
    last_to_report, done_and_absent = Kill(at_s=3, for_s=12, victims=(0,)), Kill(at_s=12, for_s=28, victims=(9,))
    faults = (last_to_report, Stop(at_s=5), done_and_absent, Kill(at_s=13, for_s=2, victims=tuple(range(1, 9))))
    run = watch(calm(peers=10, duration_s=50, faults=faults))
    assert {event.peer for event in events(run, "done") if event.time < run.zero_s + 25} == set(range(10))
    assert run.zero_s + 40 < events(run, "finished")[0].time < run.zero_s + 50
