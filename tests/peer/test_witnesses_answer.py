"""A loss can be counted only if a survivor has heard of the entry."""

import asyncio

from evoring.peer.archive import witnesses
from evoring.peer.archive.catalogue import Catalogue
from evoring.peer.archive.keyset import key_of
from evoring.proving.workload import submission
from tests.peer.test_configure import follow
from tests.peer.test_submits import ISLANDS, structure_id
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

        def cut_and_acknowledge(ids, holders):
            if id in ids and not cuts:
                cuts.append(frozenset([one, other]))
                stage.loop.call_later(0.15, cuts.clear)
            return acknowledge(ids, holders)

        nodes[owner].writer.on_archived = cut_and_acknowledge
        await machines[owner].request("submit", submission(1))
        return [key_of(id) in nodes[peer].catalogue.fresh for peer in (one, other)]

    assert follow(calm(9, ISLANDS, warm_up=0, duration_s=10, settle_s=1), script)[1] == [True, True]
