"""Peers that meet again: after a mistaken `recover`, a suspend, or a cut of TCP alone."""

import asyncio
from itertools import pairwise

from evoring.model.search import StopRules
from evoring.proving.faults import Partition
from evoring.proving.sim.evaluator import Logged
from tests.known_issues.verdict import demand, known
from tests.peer.test_configure import follow
from tests.peer.test_losing_side import reunite
from tests.peer.test_lost_work import SMALL
from tests.peer.test_no_progress import Padded, block_streams, observe
from tests.peer.test_recover import insist
from tests.peer.test_submits import QUICK, Inheriting
from tests.peer.watched import calm


@known("the losing side's stall is carried over under equal rules")
def test_the_losing_sides_stall_does_not_end_a_run_that_improves(monkeypatch):
    breed = Logged.breed

    def stuck_on_one_side(logged, parents, rng):
        return {"f": -rng.random()} if logged._process[0] in (0, 1) else breed(logged, parents, rng)

    async def script(stage, machines):
        await asyncio.sleep(15)
        assert (await insist(machines[0], "recover", True)).given_up == [2, 3, 4]
        for number in range(8):  # so that these win
            await insist(machines[2], "configure", {"problem.timeout_s": 700 + number})
        await asyncio.sleep(18)
        assert [(await insist(machines[peer], "status")).state for peer in (0, 2)] == ["finished", "running"]
        await asyncio.sleep(25)
        status = await insist(machines[2], "status")
        assert status.settings == {"problem.timeout_s": 707}
        return status

    monkeypatch.setattr(Logged, "breed", stuck_on_one_side)
    faults, stop = (Partition(at_s=10, for_s=30, victims=(0, 1)),), StopRules(evaluations_without_improvement=150)
    times = {"warm_up": 0, "duration_s": 70, "settle_s": 1, "finish_within_s": 1}
    _, status = follow(calm(5, SMALL, stop=stop, workload=QUICK, faults=faults, **times), script, Inheriting(rise=1))
    demand(status.state == "running", status.stop_reason)


@known("the clock of a finish outlives the side that had finished")
def test_the_losing_sides_finish_does_not_turn_the_clock_back():
    lags_s = []

    async def then(stage, machines):
        status = await insist(machines[2], "status")
        assert status.state == "running"
        lags_s.append(stage.now() - status.elapsed_s)

    reunite(("change_stop_rules", ({"duration_s": 20}, True)), then)
    demand(lags_s[0] < 5, f"it is {lags_s[0]:.0f} s behind")


@known("heartbeats from the other side tell of a token that cannot come")
def test_a_side_that_only_datagrams_reach_has_a_token(monkeypatch):
    seen = []

    def note(stage, nodes):
        if stage.now() > 5 and 0 in nodes:
            seen.append((stage.now(), max(nodes[peer].token._visited_at for peer in (0, 1))))

    block_streams(monkeypatch, lambda sender, receiver, time: (sender < 2) != (receiver < 2) and 8 < time < 55)
    observe(calm(7, SMALL, duration_s=65, settle_s=5), Padded(100), must_pass=False, also=note)
    visits = [time for (_, before), (time, after) in pairwise(seen) if after != before]
    gap_s = max(later - earlier for earlier, later in pairwise(visits))
    demand(gap_s <= 20, f"it had none for {gap_s:.0f} s")
