"""The drill runs `recover` for a ring that has lost most of its disks at once, and for no other."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from evoring.model.views import Obstacle
from evoring.proving.drill import director
from tests.web.fakes import FakeApi


@pytest.mark.parametrize(
    ("lost", "kind", "down", "is_recovered"),
    [(3, "lost_disks", [], True), (2, "lost_disks", [], False), (3, "lost_disks", [4], False), (3, "down", [], False)],
)
def test_only_if_the_scenario_explains_the_advice_and_nobody_is_given_up(monkeypatch, lost, kind, down, is_recovered):
    monkeypatch.setattr(director, "_ATTEND_AFTER_S", 0)
    monkeypatch.setattr(director, "_ATTEND_EVERY_S", 0)
    working, commands = asyncio.run(FakeApi(peers=5).status()), []
    answers = [OSError(), replace(working, best=None, down=down, obstacles=[Obstacle(kind, "", [], "")]), working]

    async def call(peer, operation):
        return answers.pop(0)

    async def insist(*command):
        commands.append(command[:2])

    drill = SimpleNamespace(
        staying=lambda: range(5),
        _layout=SimpleNamespace(machine=0),
        _seats=SimpleNamespace(lost_disks=range(lost)),
        _clients=SimpleNamespace(call=call, insist=insist),
    )
    asyncio.run(director.Director.attend(drill))
    assert commands == [("recover", True)] * is_recovered
