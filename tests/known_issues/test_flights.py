"""Flight logs that are misread in silence."""

from tests.known_issues.verdict import demand, known
from tests.pitch.test_misreadings import flight
from tests.pitch.test_unstated import doubted, each, without_a_clock


@known("averaged rows share no landmark with their flight, and a part of it has another outline")
def test_an_averaged_part_of_a_flight_is_found(save):
    for seed in range(5):
        save(without_a_clock(flight(seed, 800)), f"{seed}.csv")
    averaged = each(lambda values: values[200:600].reshape(-1, 4).mean(axis=1))(flight(2, 800))
    path = save(without_a_clock(averaged), "again.csv")
    demand(doubted(path.parent), "none is named")
