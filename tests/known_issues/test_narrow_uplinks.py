"""Traffic that no admission counts fills a narrow uplink, and the copies fall behind: journal/open-failures.md."""

from msgspec.structs import replace

import evoring
from evoring.model.search import IslandSettings
from evoring.proving.history import Evaluation
from evoring.proving.workload import Shape
from tests.known_issues.verdict import demand, known
from tests.peer.fixtures.shared_link import ages_and_evaluations
from tests.peer.watched import calm, evolving, watch

STRUCTURE_BYTES = 25_000


class Large:
    def random(self, rng):
        return rng.randbytes(STRUCTURE_BYTES // 2).hex()

    def breed(self, parents, rng):
        return self.random(rng)

    def evaluate(self, structure, parents):
        return evoring.Result(int(structure[:4], 16))


@known("every delta has the structures of all waiting children")
def test_a_large_structure_crosses_to_each_holder_about_once():
    sent = []

    def look(stage, machines):
        sent.extend(node.ctx.rpc.sent_bytes["deltas"] for id, node in evolving(machines).items() if not id)

    shape = Shape(cost_s=8, fill_cost_s=8, cost_spread=0.5)
    scenario = calm(4, IslandSettings(1, 4), workload=shape, warm_up=0, duration_s=30, settle_s=1)
    run = watch(replace(scenario, ring=replace(scenario.ring, evaluators=8)), look, problem=Large())
    made = sum(each.peer == 0 for each in run.history.all(Evaluation))
    assert made > 20
    demand(sent[-1] < 2 * 3 * made * STRUCTURE_BYTES, (sent[-1], made))


@known("leaders get too little of a link that other peers keep full")
def test_leaders_get_a_share_of_a_link_that_other_peers_keep_full(monkeypatch):
    ages, made = ages_and_evaluations(monkeypatch, 5, 1_000_000, seed=3)
    assert max(ages) < 15
    demand(min(made) >= 5 and sum(made) >= 95, made)
