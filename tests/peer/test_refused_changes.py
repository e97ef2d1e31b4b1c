"""Changes that are refused, however many, do not keep the ring from making those that are due."""

import asyncio
from contextlib import suppress

from evoring.model.errors import Conflict, Unsure
from evoring.peer.reconfiguration.coordinator import Coordinator
from evoring.proving.faults import Configure, Leave
from tests.peer.fixtures.founding import play
from tests.peer.watched import calm


def status_after_refusals(seconds, *faults, first="status"):
    async def script(ask, machines):
        for turn in range(2 * seconds):
            await asyncio.sleep(0.5)
            with suppress(Conflict, Unsure):
                await machines[0].request("drain", (0, 1, 2))  # too few would stay
            if turn == 10:
                await ask(0, first)
        return await ask(0, "status")

    return play(calm(5, warm_up=0, duration_s=seconds + 8, faults=faults), script, must_pass=False)[1]


def test_a_retired_peer_is_removed_though_the_one_request_for_that_was_lost(monkeypatch):
    monkeypatch.setattr(Coordinator, "ask", lambda *_: asyncio.sleep(0.1, False))
    faults = Configure(at_s=1, to={"members.retire_after_s": 12}), Leave(at_s=2, victims=(4,))
    assert status_after_refusals(25, *faults).members == (0, 1, 2, 3)


def test_a_stopped_run_finishes():
    assert status_after_refusals(20, first="stop").state == "finished"
