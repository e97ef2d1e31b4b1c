"""Marks, units and copies that differ a little from the usual ones."""

import numpy as np
import pytest

from tests.pitch.fixtures.misreadings import ROWS, fleet, flight, inputs, log, report_on
from tests.pitch.fixtures.vendors import checked, save  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("mark", [-32.768, -327.68, 655.35, -3276.8, -2147483.648, -12345.6])
def test_a_mark_need_not_be_whole(save, mark):
    made = flight(0)
    made["Pitch"][[100, 300, 301]] = mark
    assert inputs(save(log(made))).stretches == [(0, 100), (101, 300), (302, ROWS)]


@pytest.mark.parametrize("others", ["lbf," * 7 + "lbf", "lbf,slug,tesla,ohm,lux,dyn,erg,torr"])
def test_a_unit_counts_beside_many_that_are_not_listed(save, others):
    for seed, unit in enumerate(["deg", "deg", "deg", "rad"]):
        made = flight(seed) | {f"More{n}": flight(10 * seed + n + 10)["Roll"] for n in range(6)}
        path = save(log(made).replace("\n", f"\ns,{unit},{others}\n", 1), f"{seed}.csv")
    assert report_on(path.parent, "3.csv").unusable == "its column 'Pitch' has the unit rad, where most logs have deg"


@pytest.mark.parametrize("kind", ["corrected", "whole"])
def test_a_copy_is_found_though_its_target_is_corrected_or_rounded_to_whole_numbers(save, kind):
    folder, made = fleet(save), flight(7, 3000)
    made["Pitch"] *= 0.4 / np.diff(made["Pitch"]).std()
    save(log(made), "original.csv")
    part = {name: values[500:2500] for name, values in made.items()}
    whole = {name: values.round() for name, values in part.items()}
    save(log(whole if kind == "whole" else part | {"Pitch": part["Pitch"] + 0.5}), "again.csv")
    assert report_on(folder, "again.csv").unusable == "it is a copy of 'original.csv', or of a part of it"
    assert sum(bool(each.unusable) for each in checked(folder).files) == 1
