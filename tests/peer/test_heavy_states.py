"""Large weights are copied only where they are needed, and idle no evaluator in vain: journal/heavy-waves.md."""

import asyncio

from msgspec.structs import replace

from evoring.peer.search import lineages
from evoring.peer.search.islands import Islands
from evoring.proving.check.measures import measure
from evoring.proving.scenario import load
from tests.peer.fixtures.bundles import MB, heavy, rest
from tests.peer.fixtures.configure import follow
from tests.peer.watched import events, evolving, watch


def test_only_the_rings_leading_lineages_keep_their_bundles_and_those_outlast_a_disk(monkeypatch):
    made, note_best = {}, Islands.note_best

    def note(islands, record, lineage=None):
        made[record.lineage] = max(record.fitness, made.get(record.lineage, record.fitness))
        note_best(islands, record, lineage)

    async def script(stage, machines):
        await rest(machines, 40)
        await asyncio.sleep(15)
        nodes, listed = evolving(machines), (await machines[0].request("lineages", 6)).candidates
        assert [each.fitness for each in listed] == sorted(made.values(), reverse=True)[:6] and len(made) > 12
        for islands in (node.state.islands for node in nodes.values()):
            assert {each.id.hex() for each in islands.bests.values() if each.id not in islands} <= {
                e.id for e in listed
            }
        last = bytes.fromhex(listed[-1].id)
        machines[owner := next(id for id in nodes if nodes[id].lineages.kept(last))].take_down("power_loss")
        machines[owner].launch([], "empty")
        await asyncio.sleep(15)
        node = evolving(machines)[owner]
        return [node.ctx.bundles.has(each.bundle.name) for each in node.lineages.kept(last)]

    monkeypatch.setattr(lineages, "LEADING", 6)
    monkeypatch.setattr(Islands, "note_best", note)
    assert follow(heavy(5, size=MB, cost_s=1.0, duration_s=85), script)[1] == [True]


def test_after_a_lost_zone_all_leave_in_time_and_the_others_go_on_training():
    scenario = load("falcon-heavy")
    clients = replace(scenario.clients, per_second=1, best=0, get=0, top=0.1, status=0, submit=0.9)
    run = watch(replace(scenario, clients=clients, duration_s=300, seed=1))
    figures = measure(run.history)
    assert not events(run, "not_left") and figures.zone_loss.dip.fall < 0.1 and figures.wave.dip.fall < 0.1
