"""A short search should not spend its time waiting for the token's next pulse."""

import asyncio

import pytest

from evoring.model.search import StopRules
from evoring.peer.api import PeerApi
from evoring.peer.termination.token import TokenRing
from tests.peer.watched import calm, events, watch


@pytest.mark.parametrize("evaluations", [10, 11, 12, 13])
def test_the_holder_of_the_token_declares_as_soon_as_it_is_the_last_to_be_done(evaluations):
    run = watch(calm(peers=1, stop=StopRules(evaluations=evaluations), duration_s=30))
    assert events(run, "finished")[0].time - events(run, "done")[0].time < 0.2


def test_a_status_that_says_finished_has_the_last_counts(monkeypatch):
    pass_on, asked, counted = TokenRing._pass, set(), []

    async def pass_slowly(*arguments):
        await asyncio.sleep(0.2)
        await pass_on(*arguments)

    async def ask(peer):
        await peer.finished.wait()
        counted.append((await PeerApi(peer).status(read_best=False)).evaluations)

    def look(stage, machines):
        for process in (each.processes[0] for each in machines if stage.now() > 3 and each not in asked):
            stage.clock.post(stage.now(), process.loop, process.peer.node.ctx.spawn, ask(process.peer))
        asked.update(machines if stage.now() > 3 else ())

    monkeypatch.setattr(TokenRing, "_pass", pass_slowly)
    watch(calm(peers=8, stop=StopRules(evaluations=240), duration_s=15), look)
    assert counted == [240] * 8
