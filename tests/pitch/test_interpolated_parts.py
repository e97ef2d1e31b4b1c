"""A part of a flight at another rate has neither its landmarks nor its outline."""

from tests.pitch.fixtures.misreadings import cut, flight
from tests.pitch.fixtures.splits import interpolated
from tests.pitch.fixtures.unstated import doubted, without_a_clock
from tests.pitch.fixtures.vendors import save  # noqa: F401


def test_an_interpolated_part_of_a_flight_is_found(save):  # noqa: F811
    for seed in range(5):
        save(without_a_clock(flight(seed, 800)), f"{seed}.csv")
    path = save(without_a_clock(interpolated(cut(flight(2, 800), slice(400)), 280)), "again.csv")
    assert doubted(path.parent) == ["again.csv"]
