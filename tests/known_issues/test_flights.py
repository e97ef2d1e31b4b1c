"""Flight logs that are misread in silence."""

import numpy as np

from tests.known_issues.verdict import demand, known
from tests.pitch.test_misreadings import flight
from tests.pitch.test_unstated import checked, doubted, each, without_a_clock


@known("averaged rows share no landmark with their flight, and a part of it has another outline")
def test_an_averaged_part_of_a_flight_is_found(save):
    for seed in range(5):
        save(without_a_clock(flight(seed, 800)), f"{seed}.csv")
    averaged = each(lambda values: values[200:600].reshape(-1, 4).mean(axis=1))(flight(2, 800))
    path = save(without_a_clock(averaged), "again.csv")
    demand(doubted(path.parent), "none is named")


@known("among hundreds of noisy channels, two go on in each other's columns by chance")
def test_a_wide_log_of_noise_is_read_to_its_end(tmp_path):
    rng, rows = np.random.default_rng(1), 3000
    header = ",".join(["Time", "Pitch", *(f"c{number}" for number in range(200))])
    (logs := tmp_path / "logs").mkdir()
    for number in range(6):
        columns = [np.arange(rows), np.cumsum(rng.normal(size=rows)) / 10, rng.normal(size=(rows, 200))]
        np.savetxt(logs / f"{number}.csv", np.column_stack(columns), "%.3f", ",", header=header, comments="")
    cut = [each.path for each in checked(logs).files if "the columns change" in str(each.notes)]
    demand(not cut, cut)
