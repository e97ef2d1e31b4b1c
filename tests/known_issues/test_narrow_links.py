"""A peer begins about two evaluations for each evaluator before it knows how large their results are.

Likewise it goes on for about 2 s before it knows that a link has narrowed.
"""

import asyncio

from msgspec.structs import replace

from evoring.model.search import ArchiveSettings, IslandSettings
from evoring.proving.workload import Shape
from tests.known_issues.verdict import demand, known
from tests.peer.test_founding import play
from tests.peer.test_narrow_uplinks import greatest_age_and_evaluations, narrow, still_on_the_last_holder_alone
from tests.peer.test_shared_link import ages_and_evaluations
from tests.peer.watched import calm, evolving


@known("the first results are made before their size or the link's speed is known")
def test_the_newest_copy_stays_current_though_the_first_results_fill_the_link_for_two_seconds_each():
    age_s, _ = greatest_age_and_evaluations(mb_s=0.2, evaluators=3, cost_s=1, duration_s=52)
    demand(age_s < 15, age_s)


@known("results are made at the old pace until the congestion shows")
def test_the_other_zone_stays_current_though_the_link_narrows_to_a_third_of_the_new_results(monkeypatch):
    ages, _ = ages_and_evaluations(monkeypatch, 0.35, 100_000)
    demand(max(ages) < 15, ages)


@known("other segments' third copies take too much of the link", strict=False)
def test_the_last_holder_gives_every_entry_a_second_copy_within_30_seconds():
    alone = still_on_the_last_holder_alone(seed=4)
    demand(not alone, len(alone))


@known("small leaders need no credit, and fill the link")
def test_a_peer_whose_leaders_fill_its_uplink_evaluates_only_while_a_copy_is_current():
    async def script(ask, machines):
        await asyncio.sleep(8)
        narrow(machines, 0.02)
        ages, made = [], 0
        for _ in range(30):
            await asyncio.sleep(1)
            nodes = evolving(machines)
            copies = [each.head.stamp.time for id in nodes.keys() - {0} for each in nodes[id].snapshots.of(0)]
            if made < (made := nodes[0].state.evaluations):
                ages.append(nodes[0].ctx.wall_clock() - max(copies))
        return max(ages)

    work = Shape(cost_s=0.05, fill_cost_s=0.05, weights_bytes=100, members=20, trend=50, rediscover_share=0)
    islands, archive = IslandSettings(count=1, population=20), ArchiveSettings(size=100)
    scenario = calm(5, islands, archive, workload=work, warm_up=0, duration_s=40)
    _, age_s = play(replace(scenario, settle_s=1), script, must_pass=False)
    demand(age_s < 15, age_s)
