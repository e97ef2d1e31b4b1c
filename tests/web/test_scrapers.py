"""Every server that scrapes a peer must see the finish."""

from types import SimpleNamespace

import pytest

from evoring.web import scrapes


def is_due(monkeypatch, seen, finish, now):
    monkeypatch.setattr(scrapes, "time", SimpleNamespace(monotonic=lambda: now))
    noted = scrapes.Scrapes()
    for each in seen:
        noted.note(*each)
    return noted.is_due_after(finish)


@pytest.mark.parametrize("rounds", [1, 2, 10])
def test_the_gap_between_two_servers_is_not_taken_for_their_interval(monkeypatch, rounds):
    seen = [(at, "a", at) for start in range(0, 30 * rounds, 30) for at in (start, start + 2)]
    assert is_due(monkeypatch, seen, 30 * rounds - 25, 30 * rounds)
    assert not is_due(monkeypatch, seen, 30 * rounds - 25, 30 * rounds + 70)


@pytest.mark.parametrize("second", [("b", 1), ("a", 2)])
def test_the_second_server_is_waited_for_too(monkeypatch, second):
    seen = [each for at in (0, 30, 60) for each in ((at, "a", 1), (at + 15, *second))]
    assert is_due(monkeypatch, seen[:-1], 50, 70)
    assert not is_due(monkeypatch, seen, 50, 75)
