"""A loss can be counted only if a survivor has heard of the entry."""

import asyncio

from evoring.model.candidate import structure_id
from evoring.peer.archive import witnesses
from evoring.peer.archive.catalogue import Catalogue
from evoring.peer.archive.keyset import key_of
from evoring.peer.archive.promotion import Promoter
from evoring.proving.workload import submission
from tests.peer.fixtures.configure import follow
from tests.peer.fixtures.recover import insist
from tests.peer.fixtures.submits import ISLANDS, Inheriting, poor
from tests.peer.fixtures.uncounted_losses import ORDER
from tests.peer.watched import calm, evolving


def test_the_witnesses_know_of_an_acknowledgement_though_the_first_messages_were_lost(monkeypatch):
    id = structure_id(submission(1))
    monkeypatch.setattr(Catalogue, "hear", lambda *_: None)

    async def script(stage, machines):
        await asyncio.sleep(5)
        nodes = evolving(machines)
        members = nodes[0].ctx.members
        owner, *_, one, other = witnesses.usual(members.placement, members.position_of(id))
        acknowledge, cuts = nodes[owner].writer.on_archived, stage.network.cuts[owner]

        def cut_and_acknowledge(labels, holders):
            if id in [each.id for each in labels] and not cuts:
                cuts.append(frozenset([one, other]))
                stage.loop.call_later(0.15, cuts.clear)
            return acknowledge(labels, holders)

        nodes[owner].writer.on_archived = cut_and_acknowledge
        await machines[owner].request("submit", submission(1))
        return [key_of(id) in nodes[peer].catalogue.fresh for peer in (one, other)]

    assert follow(calm(9, ISLANDS, warm_up=0, duration_s=10, settle_s=1), script)[1] == [True, True]


def test_other_peers_hear_of_an_acknowledgement_in_place_of_witnesses_that_are_cut_off(monkeypatch):
    id = structure_id(submission(1))
    monkeypatch.setattr(Catalogue, "hear", lambda *_: None)
    monkeypatch.setattr(Catalogue, "add", lambda *_: None)

    async def script(stage, machines):
        await asyncio.sleep(5)
        nodes = evolving(machines)
        members = nodes[0].ctx.members
        *holders, one, other = witnesses.usual(members.placement, members.position_of(id))
        stage.network.cuts[holders[0]].append(frozenset([one, other]))
        await machines[holders[0]].request("submit", submission(1))
        stage.network.cuts[holders[0]].clear()
        return sum(key_of(id) in node.catalogue.fresh for peer, node in nodes.items() if peer not in holders)

    assert follow(calm(9, ISLANDS, warm_up=0, duration_s=10, settle_s=1), script)[1] == 2


def test_recover_counts_an_entry_whose_witnesses_were_not_reached(monkeypatch):
    monkeypatch.setattr(Promoter, "run", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(witnesses, "to_tell", lambda *_: [])

    async def script(stage, machines):
        await asyncio.sleep(10)
        members = evolving(machines)[0].ctx.members
        structure = next(each for each in poor(99) if members.owner_of(structure_id(each)) == ORDER[0])
        await machines[ORDER[0]].request("submit", structure)
        for peer in ORDER[:5]:
            machines[peer].take_down("kill")
        await asyncio.sleep(7)
        return (await insist(machines[ORDER[8]], "recover", False)).lost

    scenario = calm(9, ISLANDS, warm_up=0, duration_s=30, settle_s=1, finish_within_s=1)
    lost = follow(scenario, script, Inheriting())[1]
    assert lost.acknowledged == 1
