"""Flight logs that are misread in silence."""

from contextlib import suppress

import numpy as np
import pytest

from evoring.cli.reading import with_record_of_split
from evoring.model.errors import InvalidInput
from evoring.model.search import ProblemSettings
from evoring.pitch import PitchProblem
from tests.known_issues.verdict import demand, known
from tests.pitch.test_misreadings import ROWS, cut, fleet, flight, inputs, log
from tests.pitch.test_vendors import checked


class Own(PitchProblem):
    pass


@known("a copy is found only in the same units and at the same rate")
@pytest.mark.parametrize("kind", ["in radians", "resampled"])
def test_a_copy_of_a_flight_is_left_out(save, kind):
    def without_a_clock(columns):
        return log({name: values for name, values in columns.items() if name != "Time"})

    for seed in range(5):
        save(without_a_clock(flight(seed)), f"{seed}.csv")
    in_radians = {name: np.radians(values) for name, values in flight(2).items()}
    path = save(without_a_clock(in_radians if kind == "in radians" else cut(flight(2), slice(0, ROWS, 2))), "again.csv")
    demand(any(each.unusable for each in checked(path.parent).files), "all six are used")


@known("a mark for no data that is near the column's values is read as a value")
@pytest.mark.parametrize("mark", [0, -1])
def test_a_small_mark_for_no_data_is_a_missing_value(save, mark):
    made = flight(0)
    made["Roll"] += 30
    made["Roll"][100:150] = mark
    read = inputs(save(log(made))).columns["roll"][100:150]
    demand(np.isnan(read).all(), read[:3])


@known("only the built-in problem gets a record of its split")
def test_a_subclass_gets_a_record_of_its_split(logs):
    settings = ProblemSettings(factory="tests.known_issues.test_flights:Own", options={"data": str(logs)})
    assert "split" in with_record_of_split(ProblemSettings(options=settings.options), None).options
    demand("split" in with_record_of_split(settings, None).options, "it has none")


@known("the networks of released versions hold no units")
def test_a_network_without_units_does_not_predict_from_radians(save):
    fleet(save, 3, "s,deg,deg,deg\n")
    path, read = save(log(flight(9), "s,rad,rad,rad\n"), "other.csv"), None
    with suppress(InvalidInput):
        read = inputs(path, units={})
    demand(read is None or any("unit" in each for each in read.remarks.assumptions), "it was read without a word")
