"""What a log does not state: that it is a copy in other units or at another rate, or that a 0 means no data."""

import numpy as np
import pytest

from evoring.cli.reading import with_record_of_split
from evoring.launch.creation import create_run
from evoring.launch.resume import as_written
from evoring.model.errors import InvalidInput
from evoring.model.search import ProblemSettings, Search
from evoring.pitch import PitchProblem
from tests.pitch.fixtures.misreadings import ROWS, cut, fleet, flight, inputs, log, report_on
from tests.pitch.fixtures.splits import AT_FIRST, logs, write  # noqa: F401
from tests.pitch.fixtures.unstated import doubted, each, without_a_clock
from tests.pitch.fixtures.vendors import checked, read, save  # noqa: F401

# ruff: noqa: F811


def interpolated(rows):
    return each(lambda values: np.interp(np.linspace(0, ROWS - 1, rows), np.arange(ROWS), values).round(2))


CONVERSIONS = {
    "in radians": each(np.radians),
    "in rounded radians": each(lambda values: np.radians(values).round(4)),
    "a part in hundredths": each(lambda values: 100 * values[100:300]),
    "every second row": lambda made: cut(made, slice(0, ROWS, 2)),
    "every third row of a part, in radians": each(lambda values: np.radians(values[61:370:3])),
    "means of four rows": each(lambda values: values.reshape(-1, 4).mean(axis=1)),
    "each row twice": each(lambda values: values.repeat(2)),
    "at 0.7 of the rate": interpolated(280),
    "at 2.5 times the rate": interpolated(1000),
}


@pytest.mark.parametrize("kind", CONVERSIONS)
@pytest.mark.parametrize("copied", [1, 2])
def test_a_converted_copy_of_a_flight_is_named_and_shares_its_split(save, kind, copied):
    for seed in range(5):
        save(without_a_clock(flight(seed)), f"{seed}.csv")
    path = save(without_a_clock(CONVERSIONS[kind](flight(copied))), "again.csv")
    files = checked(path.parent).files
    assert [each.unusable for each in files] == [None] * 6
    assert files[5].split == files[copied].split
    assert doubted(path.parent) == ["again.csv"] and f"it may be '{copied}.csv' in other" in str(files[5].notes)


def test_a_converted_copy_within_a_download_shares_the_split_too(save):
    folder = fleet(save)
    converted = CONVERSIONS["in radians"](flight(2)) | {"Time": np.arange(ROWS)}
    save(log(flight(7)) + log(converted), "download.csv")
    assert doubted(folder) == ["download.csv"]
    assert report_on(folder, "download.csv").split == checked(folder).files[2].split


def at_amplitudes(save, count):
    """As from a linear simulator."""
    for size in range(1, count + 1):
        path = save(
            log(each(lambda values, size=size: size * values)(flight(0)) | {"Time": np.arange(ROWS)}), f"{size}.csv"
        )
    return path.parent


def test_runs_of_a_linear_simulator_are_all_used(save):
    report = checked(folder := at_amplitudes(save, 5))
    assert report.obstacle is None and [each.unusable for each in report.files] == [None] * 5
    assert "not in the same split" in str([each.notes for each in report.files])
    options = with_record_of_split(ProblemSettings(options={"data": str(folder)}), None).options
    assert len(options["split"]) == 5


def test_a_run_without_a_record_keeps_its_split_and_a_new_one_keeps_them_together(save):
    folder = at_amplitudes(save, 3)
    for seed in (7, 8, 9):
        save(log(flight(seed, 100)), f"{seed}.csv")

    def splits(**options):
        layout = PitchProblem(**options).data.layout
        assert not [key for key in layout.identity if key.startswith("changed")]
        return {layout.record[layout.identity[f"log {size}.csv"]].split()[0] for size in (1, 2, 3)}

    assert splits(data=str(folder)) == {"training", "validation", "test"}
    assert splits(**with_record_of_split(ProblemSettings(options={"data": str(folder)}), None).options) == {"training"}


def test_flights_of_one_shape_and_several_lengths_all_stay(save):
    for seed, rows in enumerate(range(300, 900, 100)):
        noise = np.random.default_rng(seed).normal(0, 0.05, rows)
        path = save(log({"Pitch": (10 * np.sin(np.linspace(0, 9, rows)) + noise).round(2)}), f"{seed}.csv")
    assert [each.unusable for each in checked(path.parent).files] == [None] * 6
    assert not doubted(path.parent)


def test_a_flight_of_its_own_in_unstated_radians_is_named(save):
    folder, made = fleet(save), flight(9)
    save(log(made | {"Pitch": np.radians(made["Pitch"])}), "other.csv")
    named = [each.path[-9:] for each in checked(folder).files if "another unit" in str(each.notes)]
    assert named == ["other.csv"]


@pytest.mark.parametrize("mark", [0, -1])
@pytest.mark.parametrize("rows", [slice(100, 150), slice(100, 101), slice(20)], ids=str)
def test_a_small_mark_for_no_data_is_a_missing_value(save, mark, rows):
    made = flight(0)
    made["Roll"] += 30
    made["Roll"][rows] = mark
    found = inputs(save(log(made)))
    assert np.flatnonzero(np.isnan(found.columns["roll"])).tolist() == [*range(ROWS)[rows]]
    assert f"a leap to {mark} in 'Roll' is taken to mean no data" in found.remarks.assumptions


def test_a_real_0_stays_though_the_same_column_has_it_as_a_mark(read):
    roll = (30 * np.sin(np.arange(ROWS) * np.pi / 200)).round(2)  # 0 at rows 0 and 200
    roll[90:110] = 0
    found = read(log(flight(0) | {"Roll": roll})).columns["roll"]
    assert np.flatnonzero(np.isnan(found)).tolist() == [*range(90, 110)]


def test_a_0_that_may_be_real_stays_and_is_named_if_it_may_be_a_mark(save, read):
    made, rows = flight(0), np.arange(ROWS)
    columns = {
        "Pump": np.where(abs(rows - 200) < 30, 0, made["Roll"] + 50),
        "IAS": np.where(rows < 50, 0, made["Yaw"] + 60),
        "Heading": (made["Yaw"] - made["Yaw"][200]).round(2) % 360,
        "Bank": np.where(rows < 100, 0, made["Roll"] - made["Roll"][99]),
        "Gear": np.where(abs(rows - 200) < 30, 0, 1),
    }
    found = read(text := log(made | columns))
    assert np.array_equal(found.table(list(columns)), np.stack(list(columns.values()), axis=1).astype(np.float32))
    assert [note[:17] for note in report_on(save(text), "").notes] == ["'Pump' leaps to 0"]


def test_a_network_without_units_says_so_to_a_log_that_states_some(save):
    path = save(log(flight(9), "s,rad,rad,rad\n"), "other.csv")
    (said,) = inputs(path, units={}).remarks.assumptions
    assert "units are unknown" in said and "Pitch in rad, Roll in rad" in said
    assert not inputs(path, units={"Pitch": "rad", "Roll": "rad"}).remarks.assumptions


def test_a_network_names_a_log_in_unstated_radians(save):
    made = flight(9)
    (said,) = inputs(save(log(made | {"Pitch": np.radians(made["Pitch"])}))).remarks.assumptions
    assert "times less than in the training flights" in said


class Own(PitchProblem):
    def __init__(self, colour="red", **options):
        print(colour)
        super().__init__(**options)


class Closed(PitchProblem):
    def __init__(self, folder):
        super().__init__(data=folder)


class Other:
    def __init__(self, data):
        raise AssertionError


def begin(kind, old=None, **options):
    problem = with_record_of_split(ProblemSettings(factory=f"{__name__}:{kind.__name__}", options=options), old)
    made = kind(**problem.options)
    splits = {name: {end - first for first, end in spans} for name, spans in made.data.layout.stretches.items()}
    assert as_written(problem).options == options
    return create_run(Search(problem=problem), 1, made.identity), splits


def test_the_flights_of_a_subclass_keep_their_split(logs):
    first, closed = begin(Own, data=str(logs), colour="blue")[0], begin(Closed, folder=str(logs))[0]
    recorded = begin(Own, first, data=str(logs), colour="blue")[0]
    assert "split" in recorded.problem.options
    write(logs, "new", flight(1, 310))
    for old in (first, recorded, closed):
        assert begin(Own, old, data=str(logs))[1] == AT_FIRST | {"training": {310, 300, 270, 260}}


def test_a_subclass_that_takes_no_record_is_forked_only_while_the_split_holds(logs):
    old, _ = begin(Closed, folder=str(logs))
    assert begin(Closed, old, folder=str(logs))[1] == AT_FIRST
    write(logs, "new", flight(1, 310))
    with pytest.raises(InvalidInput, match="pass the option `split` on"):
        begin(Closed, old, folder=str(logs))


def test_another_problem_keeps_its_options():
    settings = ProblemSettings(factory=f"{__name__}:Other", options={"data": "x", "split": {"train": 0.8}})
    assert as_written(with_record_of_split(settings, None)) == settings


RESTLESS = """
import pathlib, subprocess, threading, time
from evoring.pitch import PitchProblem
pathlib.Path(__file__).with_name("imported").touch()
threading.Thread(target=time.sleep, args=[30]).start()
HELPER = subprocess.Popen(["sh", "-c", "sleep 30; touch waited"], cwd=pathlib.Path(__file__).parent)
class Own(PitchProblem): pass
"""


def test_a_users_module_is_imported_only_for_a_fork_of_a_run_on_logs_and_is_not_waited_for(logs, tmp_path):
    (tmp_path / "restless.py").write_text(RESTLESS)
    settings = ProblemSettings(factory="restless:Own", directory=str(tmp_path), options={"data": str(logs)})
    assert with_record_of_split(settings, None) == settings
    assert not (tmp_path / "imported").exists()
    assert "split" in with_record_of_split(settings, begin(Own, data=str(logs))[0]).options
    assert not (tmp_path / "waited").exists()


PARTS = {
    "means of four rows": lambda values: values.reshape(-1, 4).mean(axis=1),
    "rounded means of six rows": lambda values: values[1:397].reshape(-1, 6).mean(axis=1).round(2),
    "rounded to even numbers": lambda values: 2 * (values / 2).round(),
    "rounded to halves": lambda values: (2 * values).round() / 2,
}


@pytest.mark.parametrize("kind", PARTS)
def test_an_averaged_or_coarsely_rounded_part_of_a_flight_is_found(save, kind):
    for seed in range(5):
        save(without_a_clock(flight(seed, 800)), f"{seed}.csv")
    path = save(without_a_clock(each(PARTS[kind])(cut(flight(2, 800), slice(200, 600)))), "again.csv")
    assert doubted(path.parent) == ["again.csv"]


@pytest.mark.parametrize("rows", [3, 5, 9])
def test_a_short_dropout_to_zero_is_named(save, rows):
    made = flight(0)
    roll = (made["Roll"] - made["Roll"][99] + 0.1).round(2)
    made["Roll"] = [*roll[:100], *[0] * rows, *roll[99 : 399 - rows]]
    found = inputs(save(log(made)))
    assert f"stands still at 0 in rows 101 to {100 + rows}" in found.remarks.caveats["roll"]
    assert not np.isnan(found.columns["roll"]).any()
