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


@pytest.mark.parametrize(("up", "exits_s"), [([0, 1, 2], 5), ([0, 1], 60)])
def test_a_peer_goes_by_that_with_the_members_that_are_down(monkeypatch, up, exits_s):
    clock, peer, process = SimpleNamespace(now=0.0), MagicMock(), MagicMock()
    peer.node.register.unretired, peer.node.ctx.members.up = peerset.of(range(3)), peerset.of(up)
    process._options.linger_s, process._scrapes.is_due_after.return_value = 5, False
    peer.finished = asyncio.Event()
    peer.finished.set()

    async def sleep(seconds):
        clock.now += seconds

    monkeypatch.setattr(lifetime, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(lifetime, "asyncio", SimpleNamespace(sleep=sleep))
    asyncio.run(lifetime.Lifetime._linger_after_finish(process, peer, SimpleNamespace(last_knock=-1)))
    assert clock.now == exits_s


@pytest.mark.parametrize(("majority_until_s", "exits_s"), [(5, 64.75), (0, 3600), (9999, 3600)])
def test_a_long_wait_ends_once_the_ring_has_exited_but_not_before_it_has_gathered(majority_until_s, exits_s):
    lingering, times = Lingering(3600), itertools.count(0, 0.25)
    assert next(s for s in times if lingering.is_over(s, [], has_majority=s < majority_until_s)) == exits_s
