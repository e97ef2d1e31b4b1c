"""Copies, exports and counts."""

import asyncio
import signal
from pathlib import Path

from evoring.model.export import read_manifest
from evoring.model.search import ArchiveSettings
from evoring.peer.change.next_config import removing
from evoring.proving.faults import Leave
from tests.host.support import wait_for
from tests.known_issues.verdict import demand, known
from tests.peer.test_configure import follow
from tests.peer.test_losing_side import SIZE, reunite
from tests.peer.test_recover import insist
from tests.peer.test_submits import ISLANDS, QUICK, Inheriting, poor, submit_all
from tests.peer.test_uncounted_losses import ORDER, plan
from tests.peer.watched import calm, evolving
from tests.ring.harness import evoring


@known("`export` does not read the spool, where a wild record waits for its check")
def test_export_has_a_wild_record_whose_check_was_interrupted(caller):
    Path("leap").mkdir()
    wait_for(Path("held").exists)
    caller.send_signal(signal.SIGINT)
    caller.wait(60)
    evoring("export", "--dir", "search", "--out", "export")
    best = read_manifest(Path("export")).candidates[0]
    demand(best.fitness == 0, best)


@known("the floor of a losing side's smaller archive outlives the reunion")
def test_every_rank_is_exact_again_after_a_mistaken_recover():
    tops = []

    async def then(stage, machines):
        tops.append(await insist(machines[0], "top", SIZE))

    reunite(("configure", {"archive.size": 5}), then)
    demand(tops[0].exact_to == SIZE, f"{tops[0].exact_to} of {SIZE} are exact")


@known("nobody counts what was archived while some members were already away")
def test_recover_counts_the_losses_of_a_majority_that_went_in_two_steps():
    lost = plan(Leave(at_s=12, victims=tuple(ORDER[:4])), Leave(at_s=35, victims=(ORDER[6],))).lost
    demand(not lost.uncounted, lost)


@known("a submit cannot know of a result that only a silent peer has")
def test_a_submit_is_not_acknowledged_with_less_than_a_silent_peers_result():
    async def script(stage, machines):
        await asyncio.sleep(20)
        nodes = evolving(machines)
        for node in nodes.values():
            node.breeder.pause()
        await asyncio.sleep(5)
        maker, record = next(
            (peer, each)
            for peer, node in nodes.items()
            for each in node.state.islands.bests.values()
            if each.fitness > 1
            and not any(other.archive.label(each.id) for other in nodes.values())
            and not any(each.id in other.state.islands for other in nodes.values() if other is not node)
        )
        machines[maker].pause()
        nodes[asked := (maker + 1) % 5].breeder.resume()
        answer = await machines[asked].request("submit", problem.structures[record.id.hex()])
        machines[maker].resume()
        return answer.fitness, record.fitness

    problem, scenario = (
        Inheriting(),
        calm(5, ISLANDS, ArchiveSettings(size=2, disk_mb=2), workload=QUICK, duration_s=45),
    )
    _, (answered, kept) = follow(scenario, script, problem)
    demand(answered == kept, f"{answered} for {kept}")


@known("a submit does not mark its id as known")
def test_a_structure_that_was_submitted_is_not_evaluated_again_as_a_child():
    class Rediscovering(Inheriting):
        def breed(self, parents, rng):
            return again.pop() if again else self.random(rng)

    async def script(stage, machines):
        assert await submit_all(machines, poor(10)) == {"Acknowledged": 10}
        await asyncio.sleep(5)
        again.extend(poor(10))
        await asyncio.sleep(10)
        assert not again
        return sum(count for id, count in problem.made.items() if problem.structures[id]["f"] < 0)

    again, problem = [], Rediscovering()
    _, made = follow(calm(4, ISLANDS, workload=QUICK, duration_s=25), script, problem)
    demand(made == 10, f"10 structures took {made} evaluations")


@known("the config keeps only the latest 64 retired ids")
def test_a_peer_that_was_retired_long_ago_is_still_called_retired():
    async def script(stage, machines):
        return evolving(machines)[0].ctx.config

    _, config = follow(calm(3, ISLANDS, duration_s=5), script)
    config = removing(config, [2], [2], {})
    assert 2 in config.retired
    demand(2 in removing(config, [], range(3, 67), {}).retired, "it passes for one that has left")
