"""Which of a structure's results a submit takes."""

import asyncio
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from evoring.model.candidate import Result, canonical, structure_id
from evoring.model.record import Bundle, Traits, seal
from evoring.model.search import IslandSettings
from evoring.peer.search.earlier import EarlierResults
from evoring.peer.search.islands import OPEN, Islands
from evoring.proving.faults import Leave
from evoring.proving.workload import submission
from tests.peer.fixtures.bundles import heavy, rest
from tests.peer.fixtures.configure import follow

ID = structure_id(0)
LEADER = seal(ID, b"0", (), Result(1.0))
VIOLATING = seal(ID, b"0", (), Result(2.0), traits=Traits(violation=0.5))


@pytest.mark.parametrize("keeper", [0, 1], ids=["on one peer", "on two"])
def test_a_submit_takes_the_feasible_result_though_a_violating_one_scores_more(keeper):
    async def search(query, is_enough):
        return SimpleNamespace(answer=query.combine([each._on_who_keeps(query, 0) for each in peers]), silent=())

    def peer(me):
        ctx = Mock(me=me, sign=1.0, rpc=Mock(call=lambda to, request, _: peers[to]._on_fetch(request, me)))
        outbox = Mock(records={}, delivered={ID: LEADER} if me == keeper else {})
        outbox.withholds.return_value = outbox.is_above_the_best.return_value = False
        islands = Islands(IslandSettings(count=1), 1.0, Random(1))
        if me == 0:
            islands.add_result(OPEN, VIOLATING, ())
        archive = Mock(label=lambda _: None, get=AsyncMock(return_value=[]))
        return EarlierResults(ctx, Mock(islands=islands, outbox=outbox), archive, Mock(), Mock(search=search))

    peers = [peer(0), peer(1)]
    assert asyncio.run(peers[0].find(ID)) == LEADER


@pytest.mark.parametrize("faults", [(), (Leave(at_s=1, victims=(4,)),)], ids=["all up", "one down"])
def test_a_submit_is_evaluated_if_the_only_result_is_a_migrant_whose_weights_are_gone(faults):
    async def script(stage, machines):
        nodes = await rest(machines, 0)
        structure, gone = submission(1), Bundle(bytes(16), 1_000_000, is_folder=False)
        best = nodes[2].register.run_state.best_rank[0]  # a better one may have had no repeat, and is not offered
        record = seal(structure_id(structure), canonical(structure), (), Result(best), bundle=gone)
        nodes[2].state.add_migrant(record, is_listed=True)
        assert await nodes[0].earlier.find(record.id) == record
        answer = await machines[0].request("submit", structure)
        names = [nodes[peer].archive.bundles[record.id].name for peer in answer.holders]
        return [machines[peer].medium.files.is_whole(name) for peer, name in zip(answer.holders, names, strict=True)]

    assert follow(heavy(5, duration_s=30, faults=faults), script)[1] == [True] * 3
