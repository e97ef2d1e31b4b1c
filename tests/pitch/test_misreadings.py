"""Logs that look sound and would give wrong numbers. Each is read rightly, or refused with the cause."""

import numpy as np
import pytest

from evoring.model.errors import InvalidInput
from evoring.pitch import PitchProblem
from evoring.pitch.logs.inputs import read_inputs
from evoring.pitch.logs.log import read_log
from evoring.pitch.net.design import Task
from evoring.pitch.net.network import Network
from evoring.pitch.options import LogOptions
from tests.pitch.fixtures.misreadings import ROWS, cut, fleet, flight, inputs, log, report_on
from tests.pitch.fixtures.vendors import checked, read, save, walk  # noqa: F401
from tests.pitch.support import evaluated

# ruff: noqa: F811

COPIES = {
    "a row shorter": lambda made: cut(made, slice(-1)),
    "its middle": lambda made: cut(made, slice(130, 260)),
    "with a hole": lambda made: cut(made, np.r_[:150, 170:ROWS]),
    "another column": lambda made: made | {"Note": made["Roll"] * 2},
    "a column fewer": lambda made: {name: made[name] for name in ("Time", "Pitch", "Roll")},
    "a column corrected": lambda made: made | {"Yaw": made["Yaw"] + 3},
    "another clock": lambda made: cut(made, slice(5, None)) | {"Time": np.arange(ROWS - 5)},
    "rounded": lambda made: {name: values.round(1) for name, values in made.items()},
    "overlapping": lambda made: (
        {name: np.r_[made[name][250:], flight(9)[name][:200]] for name in made} | {"Time": np.arange(350)}
    ),
}


@pytest.mark.parametrize("kind", COPIES)
def test_a_flight_that_shares_rows_with_another_is_left_out(save, kind):
    folder = fleet(save)
    save(log(COPIES[kind](flight(2))), "again.csv")
    assert [each.unusable for each in checked(folder).files] == [None] * 5 + [
        "it is a copy of '2.csv', or of a part of it"
    ]


def test_a_near_copy_within_a_download_is_left_out_alone(save):
    folder = fleet(save)
    save(log(flight(7)) + log(cut(flight(2), slice(300))), "download.csv")
    assert [each.usable_rows for each in report_on(folder, "download.csv").flights] == [ROWS, 0]


def test_flights_that_only_resemble_each_other_are_kept(save):
    time = np.arange(2000)
    for seed in range(12):
        pitch = np.sin(time / 9 + seed) + 0.3 * np.sin(time / 2.3 + 2 * seed)
        path = save(log(flight(seed, 2000) | {"Pitch": pitch.round(4)}), f"{seed}.csv")
    assert not any(each.unusable for each in checked(path.parent).files)


@pytest.mark.parametrize("order", [("Q", "q"), ("q", "Q")])
def test_names_that_differ_only_in_case_are_not_guessed_at(save, order):
    path = save(log(flight(0) | dict(zip(order, (walk(7, ROWS), walk(8, ROWS)), strict=True))))
    report, cause = checked(path), "'Q' and 'q' differ only in case"
    assert report.channels == ("Pitch", "Roll", "Yaw")
    assert [cause in reason for reason in report.unused_channels.values()] == [True, True]
    for options in ({"channels": ("q",)}, {"time": "q"}, {"where": "Q=1"}):
        assert cause in checked(path, **options).files[0].unusable


def test_columns_of_one_name_are_said_to_be_taken_in_order(save):
    path = save(log(flight(0)).replace("Yaw", "Roll"))
    assert "several columns are named 'Roll', and are told apart by their order" in checked(path).files[0].notes


@pytest.mark.parametrize(
    ("hertz", "digits"), [(8, 3), (8, 2), (8, 1), (16, 4), (30, 3), (32, 6), (60, 3), (12, 2), (0.8, 0)]
)
def test_the_rate_is_exact_however_the_clock_is_rounded(read, hertz, digits):
    made = flight(0, 600) | {"Time": (np.arange(600) / hertz + 1e-9).round(digits)}
    found = read(log(made))
    assert (found.step_s, found.stretches) == (pytest.approx(1 / hertz), [(0, 600)])


@pytest.mark.parametrize(("ours", "other"), [(8, 10), (20, 16), (25, 30), (60, 50), (10, 9), (30, 32)])
def test_a_nearby_rate_is_another_rate(save, ours, other):
    for seed in range(3):
        save(log(flight(seed, step_s=1 / ours)), f"{seed}.csv")
    path = save(log(flight(9, step_s=1 / other)), "other.csv")
    assert "s apart, and most logs'" in report_on(path.parent, "other.csv").unusable
    with pytest.raises(InvalidInput, match="s apart, and the training flights'"):
        inputs(path, 1 / ours)
    assert inputs(path, float(f"{1 / other:.2g}")).stretches  # as earlier releases stored it


def test_a_part_at_a_nearby_rate_is_left_out(read):
    steps = [0.1] * 400 + [0.125] * 200
    assert read(log(flight(0, 600) | {"Time": np.cumsum(steps).round(3)})).stretches == [(0, 400)]


@pytest.mark.parametrize(
    ("cells", "cause"),
    [
        ([f"{value} deg" for value in walk(1, ROWS)], "holds text"),
        ([""] * ROWS, "is empty"),
        ([-9999] * ROWS, "holds only -9999, a mark for no data"),
        (None, "is absent"),
    ],
)
def test_a_channel_that_one_log_lacks_is_named(save, capsys, cells, cause):
    folder, made = fleet(save, 10), flight(10) | {"Roll": cells}
    save(log({name: values for name, values in made.items() if values is not None}), "odd.csv")
    data = PitchProblem(data=str(folder), test=["odd.csv"]).data
    ((first, end),) = data.layout.stretches["test"]
    assert np.isnan(data.rows[first:end, data.channels.index("Roll")]).all()
    (said,) = capsys.readouterr().err.splitlines()
    assert f"'odd.csv': a channel is taken as average if it {cause}" in said and said.endswith("'Roll'")
    assert cause in report_on(folder, "odd.csv").notes[-1]


@pytest.mark.parametrize("mark", [-9999, -999, 9999, 999.9, -999.25, -99, -32768, 65535, -99999.99, 1e10, -5000])
def test_a_mark_for_no_data_is_a_missing_value(save, mark):
    made = flight(0)
    made["Pitch"][[100, 300, 301]] = made["Roll"][:250] = mark
    found = inputs(path := save(log(made)))
    assert found.stretches == [(0, 100), (101, 300), (302, ROWS)]
    assert np.flatnonzero(np.isnan(found.columns["roll"])).tolist() == [*range(250)]
    assert f"{mark:.7g} in 'Pitch' is taken to mean no data" in found.remarks.assumptions
    assert f"{mark:.7g} in 'Roll' is taken to mean no data" in report_on(path, "", channels=("Roll",)).notes


def test_values_that_look_like_marks_are_kept(read):
    rows = np.arange(ROWS)
    columns = {
        "Alt": 9999 - 10 * abs(rows - 200),
        "Selected": np.where(rows < 200, 0, -1000),
        "Squawk": np.where(rows < 200, 1200, 999),
        "Heading": (rows * 3 + 90) % 360 - 180,
        "Raw": np.r_[65535, np.random.default_rng(0).integers(0, 65535, ROWS - 1)],
    }
    found = read(log(flight(0) | columns))
    assert np.array_equal(found.table(list(columns)), np.stack(list(columns.values()), axis=1))


UNITS = {
    "above": lambda units: log(flight(9), f"#s, {units}, deg\n"),
    "under a title": lambda units: log(flight(9), f"#airframe_info, a=1\n#s, {units}, deg\n"),
    "below": lambda units: log(flight(9)).replace("\n", f"\ns,{units},deg\n", 1),
    "in brackets": lambda units: log(flight(9)).replace("\n", f"\n[s],[{units.replace(',', '],[')}],[deg]\n", 1),
    "in long names": lambda units: log(flight(9), f"Time,Nose ({units.replace(',', '),Bank (')}),Heading (deg)\n"),
}


@pytest.mark.parametrize("place", UNITS)
def test_a_log_in_other_units_is_refused(save, place):
    folder, degrees = fleet(save, 3, "s,deg,deg,deg\n"), {"Pitch": "deg", "Roll": "deg"}
    path = save(UNITS[place]("°,Degrees"), "other.csv")
    assert not report_on(folder, "other.csv").unusable and inputs(path, units=degrees)
    save(UNITS[place]("rad,deg"), "other.csv")
    assert report_on(folder, "other.csv").unusable == "its column 'Pitch' has the unit rad, where most logs have deg"
    with pytest.raises(InvalidInput, match=r"'Pitch' has the unit rad, and the training flights' has deg$"):
        inputs(path, units=degrees, allow_missing=True)
    save(UNITS[place]("deg,rad"), "other.csv")
    assert checked(folder).unused_channels == {"Roll": "has another unit in more than a tenth of the logs"}
    with pytest.raises(InvalidInput, match="'Roll' has the unit rad"):
        inputs(path, units=degrees)
    assert np.isnan(inputs(path, units=degrees, allow_missing=True).table(["Roll"])).all()


def test_a_network_holds_the_units_and_rate_of_the_flights_that_it_was_last_scored_on(save, tmp_path):
    for seed in range(3):
        save(log(flight(seed, step_s=0.25), "s,deg,deg,deg\n"), f"old-{seed}.csv")
        save(log(flight(seed + 3), "s,rad,rad,rad\n"), f"new-{seed}.csv")
    old, new = (PitchProblem(data=str(tmp_path / f"{name}-*.csv")) for name in ("old", "new"))
    seed = evaluated(old, {"inputs": ["Pitch"], "lags": 1, "layers": []})
    before, after = (Network.decode(each.weights) for each in (seed, new.rescore(seed)))
    assert (before.task.step_s, before.task.units) == (0.25, {"Pitch": "deg"})
    assert after.task == Task("Pitch", 1, before.task.change_spread, 1.0, {"Pitch": "rad"})
    assert np.array_equal(after.flat, before.flat)


def test_rows_keep_their_numbers_and_an_empty_one_is_a_gap_where_no_clock_tells(read):
    lines = log({name: values for name, values in flight(0).items() if name != "Time"}).splitlines()
    lines[201] = ",,"
    found = read("\n".join([*lines[:50], "", *lines[50:]]))
    assert found.rows.tolist() == [*range(1, 201), *range(202, ROWS + 1)]
    assert found.stretches == [(0, 200), (200, ROWS - 1)]


def test_rows_keep_their_numbers_when_one_sensor_is_chosen(read):
    made = cut(flight(0), np.arange(ROWS) // 2) | {"IMU": np.arange(ROWS) % 2}
    found = read(log(made), where="IMU=1")
    assert (found.rows.tolist(), found.stretches) == ([*range(2, ROWS + 1, 2)], [(0, ROWS // 2)])


@pytest.mark.parametrize(("offset", "scale"), [(6.4e6, 0.2), (6.4e9, 0.2), (47, 1e-5), (-1.7e9, 100)])
def test_a_column_that_moves_by_too_little_for_single_precision_is_refused_or_named(save, offset, scale):
    path = save(log(flight(0) | {"Roll": offset + scale * walk(1, ROWS)}))
    cause = "its column 'Roll' moves by too little for its size"
    assert cause in checked(path, target="Roll").files[0].unusable
    assert cause in checked(path, channels=("Roll",)).files[0].notes[-1]
    assert cause in inputs(path).remarks.assumptions[-1]
    with pytest.raises(InvalidInput, match=cause):
        read_inputs(path, Task("Roll", 1, 1.0, 1.0), ("Roll",), LogOptions(), False)


def test_a_large_column_that_moves_enough_is_read(save):
    north = 6.4e6 + 500 * walk(1, ROWS)
    path = save(log(flight(0) | {"North": north}))
    (report,) = checked(path, target="North").files
    assert (report.persistence_mse, report.notes) == (pytest.approx(np.mean(np.diff(north) ** 2), rel=1e-3), [])
    assert not read_log(path, "Pitch").blurred
