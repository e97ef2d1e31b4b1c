"""A status that says "finished" has the last counts, wherever the token is."""

import asyncio

from evoring.model.search import StopRules
from evoring.peer.api import PeerApi
from evoring.peer.termination.token import TokenRing
from evoring.proving.history import Evaluation
from tests.peer.fixtures.true_reasons import SMALL, Steps
from tests.peer.watched import calm, watch


def test_in_a_ring_whose_lap_is_long(monkeypatch):
    pass_on, counted, asked = TokenRing._pass, [], []

    async def pass_slowly(*arguments):
        await asyncio.sleep(0.5)
        await pass_on(*arguments)

    async def ask(peer):
        await peer.finished.wait()
        counted.append((await PeerApi(peer).status(read_best=False)).evaluations)

    def look(stage, machines):
        if stage.now() > 3 and not asked:
            asked.append(process := machines[0].processes[0])
            stage.clock.post(stage.now(), process.loop, process.peer.node.ctx.spawn, ask(process.peer))

    monkeypatch.setattr(TokenRing, "_pass", pass_slowly)
    run = watch(calm(24, SMALL, stop=StopRules(duration_s=6), duration_s=15, settle_s=5), look, problem=Steps(50))
    assert counted == [len(run.history.all(Evaluation))]
