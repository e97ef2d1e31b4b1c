"""A client waits for a command that slow disks hold up, while its peer answers on the side, but not for ever."""

import asyncio

import pytest

from evoring import Client
from evoring.model.errors import Unsure
from evoring.web import link
from tests.web.fakes import FakeApi, make_run, serving


async def never(*_, **__):
    await asyncio.Event().wait()


def test_a_command_is_waited_for_while_its_peer_answers(served, client, monkeypatch):
    async def until_asked_on_the_side(*call):
        while served.api.calls.count(("this_peer",)) < 5:
            await asyncio.sleep(0.01)
        served.api.calls.append(call)

    can_be_read, served.api._note = link._can_be_read, until_asked_on_the_side
    monkeypatch.setattr(link, "_can_be_read", lambda sock, within_s: can_be_read(sock, within_s / 100))
    client.configure({"a": 1})
    assert ("configure", {"a": 1}) in served.api.calls


@pytest.mark.parametrize("is_frozen", [False, True])
def test_a_command_that_is_never_answered_is_given_up_and_not_called_deadly(is_frozen):
    api = FakeApi()
    api.configure, api.this_peer = never, never if is_frozen else api.this_peer
    with (
        serving(api, make_run()) as served,
        Client(served.run, [served.address] * 2, timeout_s=0.3) as client,
        pytest.raises(Unsure) as refusal,
    ):
        client.configure({"a": 1})
    assert type(refusal.value) is Unsure and "no answer in time" in str(refusal.value)
