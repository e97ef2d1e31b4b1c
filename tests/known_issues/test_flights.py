"""Flight logs that are misread in silence."""

import numpy as np
import pytest

from tests.known_issues.verdict import demand, known
from tests.pitch.test_misreadings import flight, inputs, log
from tests.pitch.test_unstated import doubted, each, without_a_clock
from tests.pitch.test_vendors import checked


@known("averaged rows share no landmark with their flight, and a part of it has another outline")
def test_an_averaged_part_of_a_flight_is_found(save):
    for seed in range(5):
        save(without_a_clock(flight(seed, 800)), f"{seed}.csv")
    averaged = each(lambda values: values[200:600].reshape(-1, 4).mean(axis=1))(flight(2, 800))
    path = save(without_a_clock(averaged), "again.csv")
    demand(doubted(path.parent), "none is named")


@known("a flight that may be a copy is kept, and the option `test` names the whole test")
def test_a_converted_copy_of_a_flight_that_is_named_for_the_test_is_not_trained_on(save):
    for seed in range(5):
        save(without_a_clock(flight(seed)), f"{seed}.csv")
    path = save(without_a_clock(each(np.radians)(flight(2))), "again.csv")
    split = checked(path.parent, test=("2.csv",)).files[5].split
    demand(split in (None, "test"), split)


@known("a mark for no data that is near the column's values is read as a value")
@pytest.mark.parametrize("mark", [0, -1])
def test_a_small_mark_for_no_data_in_level_flight_is_a_missing_value(save, mark):
    made = flight(0)
    made["Roll"] = (made["Roll"] - made["Roll"][99] + mark + 0.1).round(2)
    made["Roll"][100:140] = mark
    read = inputs(save(log(made))).columns["roll"][100:140]
    demand(np.isnan(read).all(), read[:3])
