"""Peers that exit at the finish wait for a member that has not heard of it."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from evoring.host import lifetime
from evoring.host.lingering import Lingering
from evoring.peer.membership import peerset


@pytest.mark.parametrize(
    ("linger_s", "down_from_s", "down_until_s", "exits_s"),
    [
        (5, 0, 0, 5),
        (5, 1, 20, 22.25),
        (5, 0, 999, 60),
        (5, 4, 999, 5),  # it had heard, and has exited
        (0, 0, 999, 0),
        (3600, 0, 999, 3600),
    ],
)
def test_when_it_exits(linger_s, down_from_s, down_until_s, exits_s):
    lingering, times = Lingering(linger_s), itertools.count(0, 0.25)
    assert next(s for s in times if lingering.is_over(s, [3] * (down_from_s <= s < down_until_s))) == exits_s


@pytest.mark.parametrize(
    ("linger_s", "up", "exits_s"),
    [(5, [0, 1, 2], 5), (5, [0, 1], 60), (3600, [0], 3600)],  # the last is left alone, or is the first of its job
)
def test_a_peer_goes_by_that_with_the_members_that_are_down(monkeypatch, linger_s, up, exits_s):
    clock, peer, process = SimpleNamespace(now=0.0), MagicMock(), MagicMock()
    members = peer.node.ctx.members
    peer.node.register.unretired = members.up = peerset.of(range(3))
    members.is_majority = lambda peers: peerset.is_majority(peers, [peer.node.register.unretired])
    process._options.linger_s, process._scrapes.is_due_after.return_value = linger_s, False
    peer.finished, peer.node.inventories.is_being_read = asyncio.Event(), False
    peer.finished.set()

    async def sleep(seconds):
        clock.now += seconds
        members.up = peerset.of(up)

    monkeypatch.setattr(lifetime, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(lifetime, "asyncio", SimpleNamespace(sleep=sleep))
    asyncio.run(lifetime.Lifetime._linger_after_finish(process, peer, SimpleNamespace(last_knock=-1)))
    assert clock.now == exits_s
