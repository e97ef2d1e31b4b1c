"""A target that goes round, a file whose headers differ, and an attitude that stands still at a mark for no data."""

import math

import numpy as np
import pytest

from evoring.launch.creation import create_run
from evoring.launch.folder import RingFolder
from evoring.launch.resume import refuse_changes
from evoring.model.errors import InvalidInput
from evoring.model.files import load_run, write_run
from evoring.model.search import RUN_FORMAT, ProblemSettings, Search
from evoring.pitch import PitchProblem
from evoring.pitch.baselines import ridge_regression
from evoring.pitch.forecast import forecast_log
from evoring.pitch.logs.log import read_log
from evoring.pitch.net.average import change
from evoring.pitch.net.onnx_graph import to_onnx
from evoring.pitch.options import LogOptions
from tests.pitch.fixtures.angles_and_sections import turning
from tests.pitch.fixtures.misreadings import cut, flight, inputs, log
from tests.pitch.fixtures.unstated import each, without_a_clock
from tests.pitch.fixtures.vendors import checked, save  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize(("period", "lowest"), [(360, 0), (360, -0.5), (math.tau, 0), (math.tau, -0.5)])
def test_the_errors_of_a_heading_go_round_the_circle(save, period, lowest):
    from onnx.reference import ReferenceEvaluator

    path, persistence = turning(save, period, lowest), pytest.approx((period / 100) ** 2, rel=0.01)
    report = checked(path.parent, target="HDG")
    assert [each.persistence_mse for each in (*report.files, *report.baselines.values())] == [persistence] * 7
    network = ridge_regression(PitchProblem(data=str(path.parent), target="HDG").data)
    forecast, read = forecast_log(network, path, LogOptions(), allow_missing=False)
    assert forecast.errors.persistence == persistence
    assert forecast.errors.model < forecast.errors.persistence / 100
    rows = read.table(network.inputs)[:, None]
    (theirs,) = ReferenceEvaluator(to_onnx(network, {})).run(["change"], {"rows": rows.transpose(1, 0, 2)})
    assert theirs.T / network.task.change_spread == pytest.approx(change(network, rows), abs=1e-3)


def test_a_run_keeps_the_rules_that_it_began_with(save):
    path = turning(save, 360, 0)
    search = Search(problem=ProblemSettings(options={"data": str(path.parent), "target": "HDG"}))
    write_run(create_run(search, 3, {}), run_file := path.with_name("run.toml"))
    assert PitchProblem(**load_run(run_file).problem.options).data.task.period == 360
    run_file.write_text(run_file.read_text().replace(f"format = {RUN_FORMAT}", "format = 3"))
    assert PitchProblem(**load_run(run_file).problem.options).data.task.period is None
    refuse_changes(RingFolder(path.parent), load_run(run_file), search, 3)


@pytest.mark.parametrize("padded", [False, True])
@pytest.mark.parametrize("later", ["Time Pitch Roll Yaw", "Time Yaw Pitch Roll", "Time Pitch", "Time Roll Pitch"])
def test_each_part_of_a_file_is_read_under_its_own_header(save, later, padded):
    parts = [
        {name: flight(seed)[name] for name in names.split()} for seed, names in enumerate(["Time Pitch Roll", later])
    ]
    lines = "".join(map(log, parts)).splitlines()
    widest = max(line.count(",") for line in lines) if padded else 0
    read = read_log(save("\n".join(line + "," * (widest - line.count(",")) for line in lines)), "Pitch")
    assert [end - first for first, end in read.stretches] == [400, 400]
    for part, (first, end) in zip(parts, read.stretches, strict=True):
        for name in {*parts[0], *parts[1]} - {"Time"}:
            wanted = part.get(name, np.full(400, np.nan))
            assert read.columns[name.lower()][first:end] == pytest.approx(wanted, abs=1e-4, nan_ok=True)


@pytest.mark.parametrize("mark", [0, -1])
def test_a_small_mark_for_no_data_in_level_flight_is_named_in_an_input_and_refused_in_the_target(save, mark):
    made = flight(0)
    made["Roll"] = (made["Roll"] - made["Roll"][99] + mark + 0.1).round(2)
    made["Roll"] = np.r_[made["Roll"][:100], [mark] * 40, made["Roll"][99:359]]  # with no leap at either end
    path, seen = save(log(made)), f"'Roll' stands still at {mark} in rows 101 to 140"
    assert seen in str(inputs(path).remarks.assumptions)
    with pytest.raises(InvalidInput, match=f"{seen}.*empty those cells"):
        read_log(path, "Roll")
    earlier = read_log(path, "Roll", LogOptions(reader=2))
    assert earlier.stretches == [(0, 100), (140, 400)]
    assert earlier.remarks.column_changes == {"roll": "marks for no data are missing values"}  # as its identity says
    for first, end in ((0, 120), (120, 400)):  # the remedy if the values are real
        assert read_log(save(log(cut(made, slice(first, end)))), "Roll").stretches == [(0, end - first)]


def test_a_converted_copy_of_a_flight_that_is_named_for_the_test_is_not_trained_on(save):
    for seed in range(5):
        save(without_a_clock(flight(seed)), f"{seed}.csv")
    path = save(without_a_clock(each(np.radians)(flight(2))), "again.csv")
    assert checked(path.parent, test=("2.csv",)).files[5].split in (None, "test")
