"""Two results of one structure never cost an elite, mix their metrics, appear twice or stay in an outbox."""

import asyncio

import msgspec
from msgspec.structs import replace

from evoring.client import Client
from evoring.model import views
from evoring.model.candidate import structure_id
from evoring.peer.archive.store import Retention, label_of
from evoring.peer.search.lineages import AskLineages, Bests, LineageBest, best_of_each
from tests.peer.fixtures.bundles import rest
from tests.peer.fixtures.two_results import ID, made, with_niches


def test_an_elite_that_is_listed_as_a_repeat_is_kept_though_the_better_result_never_reaches_its_holders():
    async def script(stage, machines):
        nodes = await rest(machines, 3)
        nodes[0].outbox.post(worse := await made(machines[0], -5.0, 999))
        await asyncio.sleep(8)
        repeat = label_of(worse, 1.0).as_repeat()
        nodes[0].index.add([repeat])
        await asyncio.sleep(10)
        return sum(node.archive.bundles.get(repeat.id) == worse.bundle for node in nodes.values())

    assert with_niches(script) == 3


def test_a_result_leaves_the_outbox_once_a_better_one_of_its_structure_has_its_niche():
    async def script(stage, machines):
        nodes = await rest(machines, 3)
        worse, better = await made(machines[0], -5.0, 999), await made(machines[1], -4.0, 999)
        nodes[0].outbox.post(worse)
        nodes[1].outbox.post(better)
        nodes[0].index.add([label_of(better, 1.0)])
        await asyncio.sleep(10)
        return len(nodes[0].outbox)

    assert with_niches(script) == 0


def test_an_elite_keeps_its_own_metrics_when_its_id_comes_to_name_a_tied_result():
    async def script(stage, machines):
        nodes = await rest(machines, 3)
        nodes[0].outbox.post(await made(machines[0], -5.0, 998))
        await asyncio.sleep(8)
        await machines[1].request("get", ID.hex())
        tied = await made(machines[0], -5.0, 999)
        for peer in nodes[0].writer.nearest(ID):
            nodes[peer].ctx.spawn(nodes[peer].archive.put([tied], {ID: Retention.LEADER}, sender=0))
        await asyncio.sleep(0.3)
        listed = (await machines[2].request("niches", None)).candidates
        named = await machines[2].request("get", ID.hex())
        return [(each.niche, each.metrics["niche"]) for each in listed if each.fitness == -5], named.metrics["niche"]

    assert with_niches(script) == ([((998,), 998)], 999)


def test_a_tied_leader_that_is_no_elite_gets_its_copies_before_it_is_listed():
    async def script(stage, machines):
        nodes = await rest(machines, 3)
        nodes[0].outbox.post(await made(machines[0], 50.0, 998))
        nodes[0].outbox.post(await made(machines[0], 60.0, 999, structure_id({"n": 2})))
        await asyncio.sleep(8)
        nodes[1].outbox.post(await made(machines[1], 50.0, 999))
        return list(nodes[1].outbox.records), list(nodes[1].outbox.delivered)

    assert with_niches(script) == ([ID], [])


def test_lineages_that_have_arrived_at_one_structure_share_a_row():
    bests = [LineageBest(3.0, ID, "a"), LineageBest(2.0, ID, "b"), LineageBest(1.0, b"c", "c")]
    query = AskLineages(2)
    relayed = query.combine([Bests([each], set()) for each in bests])
    answer = query.combine([relayed, Bests([LineageBest(1.5, b"an earlier best", "b")], set())])
    assert best_of_each(answer.bests) == [bests[0], bests[2]]


def test_a_client_fills_in_no_metrics_of_another_result():
    client, elite = Client.__new__(Client), views.Elite(ID.hex(), 1.0, True, (), (3,))
    better = msgspec.defstruct("Entry", ["fitness", "objectives", "niche", "structure", "metrics"])
    client._read = lambda *_: views.Elites([elite], 0, True, 0.0, ())
    client.run_id = "run"
    client.full_pages = lambda partial: ()
    client.get = lambda id: better(1.0, (), (4,), {"n": 1}, {"niche": 4})
    assert client.niches().candidates == [replace(elite, structure={"n": 1})]


def test_a_worse_result_does_not_take_the_row_of_one_whose_file_has_just_come_back():
    async def script(stage, machines):
        node, files = (await rest(machines, 3))[0], machines[0].medium.files
        better = await made(machines[0], -4.0, 999)
        node.ctx.spawn(node.archive.put([better], {ID: Retention.ARCHIVED}))
        await asyncio.sleep(0.05)
        stage.harmed.add(name := better.bundle.name)
        file = files.pop(name)
        await node.ctx.bundles.port.verify(better.bundle)
        worse = await made(machines[0], -5.0, 999)
        files[name] = file
        node.ctx.spawn(node.archive.put([worse], {ID: Retention.PINNED}))
        await asyncio.sleep(10)
        return node.archive.label(ID).score, name in files

    assert with_niches(script) == (-4.0, True)


def test_a_list_is_incomplete_from_the_loss_of_an_uncopied_elite_until_a_better_one_comes():
    async def script(stage, machines):
        nodes, seen = await rest(machines, 3), []
        nodes[0].outbox.post(lost := await made(machines[0], 50.0, 999))
        nodes[0].ctx.bundles.port.discard([lost.bundle.name])
        nodes[0].state.give_up(lost, for_good=True)
        for score in 40.0, 60.0:
            nodes[0].outbox.post(await made(machines[0], score, 999, structure_id({"n": score})))
            await asyncio.sleep(8)
            seen.append((await nodes[1].elite_lists.read("niches", partial=False)).complete)
        return seen

    assert with_niches(script) == [False, True]
