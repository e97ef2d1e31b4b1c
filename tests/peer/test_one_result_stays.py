"""All holders of an entry come to keep the same result, and it is the best whose weights still exist."""

import asyncio

import pytest

from evoring.model.candidate import Result
from evoring.model.record import Traits, seal
from evoring.peer.archive.store import Retention
from evoring.proving.faults import Kill
from tests.peer.fixtures.bundles import MB, heavy, rest
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.two_results import ID, made, with_niches
from tests.peer.watched import events, evolving


async def archive_tied_results(machines):
    nodes = await rest(machines, 3)
    holders = list(nodes[0].writer.nearest(ID))
    for peer in holders:
        bundle = (await made(machines[peer], -5.0, peer)).bundle
        result = seal(ID, b'{"n":1}', (), Result(-5.0), traits=Traits(niche=(999,)), bundle=bundle)
        nodes[peer].ctx.spawn(nodes[peer].archive.put([result], {ID: Retention.ARCHIVED}))
    return [nodes[peer] for peer in holders]


def test_the_holders_of_an_entry_come_to_keep_the_same_weights():
    async def script(stage, machines):
        holders = await archive_tied_results(machines)
        await asyncio.sleep(20)
        return {node.archive.bundles[ID].name for node in holders}

    assert len(with_niches(script)) == 1


def test_a_tied_result_that_a_client_has_read_outlives_the_holder_that_gave_it():
    async def script(stage, machines):
        holders = await archive_tied_results(machines)
        await asyncio.sleep(1)
        read = await machines[0].request("record", ID.hex())
        (first,) = (node.ctx.me for node in holders if node.archive.bundles[ID] == read.bundle)
        await asyncio.sleep(15)
        machines[first].take_down("kill")
        await asyncio.sleep(5)
        return read, await machines[(first + 1) % 5].request("record", ID.hex())

    read, later = with_niches(script)
    assert later == read


async def plain(machine, score):
    return seal(ID, b'{"n":1}', (), Result(score), bundle=(await made(machine, score, 0)).bundle)


async def set_a_result_aside(stage, machines):
    nodes = await rest(machines, 3)
    nodes = {peer: node for peer, node in nodes.items() if peer in node.writer.nearest(ID)}
    for peer, node in nodes.items():
        node.ctx.spawn(node.archive.put([better := await plain(machines[peer], -4.0)], {ID: Retention.ARCHIVED}))
    await asyncio.sleep(1)
    stage.harmed.add(name := better.bundle.name)
    away = {peer: machines[peer].medium.files.pop(name) for peer in nodes}
    for peer, node in nodes.items():
        await node.ctx.bundles.port.verify(better.bundle)
        node.ctx.spawn(node.archive.put([await plain(machines[peer], -5.0)], {ID: Retention.PINNED}))
    return name, away


@pytest.mark.parametrize("faults", [(), (Kill(at_s=12, for_s=1, victims=(0, 1, 2)),)], ids=["running", "restarted"])
@pytest.mark.parametrize("has_moved", [False, True])
def test_a_result_whose_weights_were_away_takes_its_row_back_from_a_worse_one(faults, has_moved):
    async def script(stage, machines):
        name, away = await set_a_result_aside(stage, machines)
        await asyncio.sleep(15)
        for node in evolving(machines).values() if has_moved else ():
            node.ctx.spawn(node.archive.drop([node.archive.label(ID)]))
        await asyncio.sleep(5)
        for peer, file in away.items():
            machines[peer].medium.files[name] = file
        await asyncio.sleep(20)
        return [(node.archive.label(ID).score, node.ctx.bundles.has(name)) for node in evolving(machines).values()]

    assert follow(heavy(3, size=MB, duration_s=60, faults=faults), script)[1] == [(-4.0, True)] * 3


def test_a_drain_waits_for_the_weights_of_a_result_that_gave_its_row_to_a_worse_one():
    async def script(stage, machines):
        name, away = await set_a_result_aside(stage, machines)
        await asyncio.sleep(5)
        await machines[0].request("drain", tuple(away))
        await asyncio.sleep(30)
        for peer, file in away.items():
            machines[peer].medium.files[name] = file
        await asyncio.sleep(30)
        return [(node.archive.label(ID).score, node.ctx.bundles.has(name)) for node in evolving(machines).values()]

    run, kept = follow(heavy(6, size=MB, duration_s=85), script)
    assert kept == [(-4.0, True)] * 3 and len(events(run, "left")) == 3
