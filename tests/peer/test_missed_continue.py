"""A peer that is cut off cannot know that its finished run has been continued."""

import asyncio
from contextlib import contextmanager
from types import SimpleNamespace

from evoring.cli import status
from evoring.cli.target import Target
from evoring.proving.faults import Partition, Stop
from tests.peer.fixtures.founding import play
from tests.peer.watched import calm


def test_its_status_says_that_the_others_may_have_gone_on():
    async def script(_, machines):
        await asyncio.sleep(30)
        return await machines[0].request("status", None)

    faults = Stop(at_s=1), Partition(at_s=10, for_s=25, victims=(0,))
    _, found = play(calm(3, warm_up=5, duration_s=40, faults=faults), script)
    assert found.state == "finished" and "may have continued" in found.obstacles[0].message


def test_a_watch_that_has_seen_the_run_go_on_does_not_end_at_it(monkeypatch):
    answers = iter([("running", 3), ("finished", 2), ("finished", 4)])

    def answer():
        state, epoch = next(answers)
        return SimpleNamespace(state=state, epoch=epoch, peer=0)

    @contextmanager
    def connect(*_, **__):
        yield SimpleNamespace(status=answer, ring=lambda: SimpleNamespace(members=[]))

    monkeypatch.setattr(Target, "connect", connect)
    monkeypatch.setattr(status, "WATCH_EVERY_S", 0)
    monkeypatch.setattr(status, "print_json", lambda _: None)
    monkeypatch.setattr(status, "_finished_on_disk", lambda *_: False)
    reported = []
    status._watch(None, Target(), True, lambda _, found: reported.append(found.epoch))
    assert reported == [4]
