"""Peers that exit at the finish wait for a member that has not heard of it."""

import itertools

import pytest

from evoring.host.lingering import Lingering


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
