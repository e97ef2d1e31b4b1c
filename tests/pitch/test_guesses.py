"""No good row is lost to a guess, however its file was saved; and a run keeps the rows that it began with."""

import gzip
from types import SimpleNamespace
from unittest.mock import Mock, patch

import numpy as np
import pytest

from evoring import Candidate
from evoring.cli.reading import with_record_of_split
from evoring.launch.creation import create_run
from evoring.model.errors import InvalidInput
from evoring.model.files import load_run, write_run
from evoring.model.search import ProblemSettings, Search
from evoring.pitch import PitchProblem, forecast
from evoring.pitch.forecast import forecast_test_flight
from evoring.pitch.logs.log import read_log
from evoring.pitch.net.design import Design, Task
from evoring.pitch.options import LogOptions
from evoring.results import figures
from tests.pitch.fixtures.angles_and_sections import turning
from tests.pitch.fixtures.guesses import BOM, lengths, sparse
from tests.pitch.fixtures.misreadings import ROWS, cut, fleet, flight, inputs, log, report_on
from tests.pitch.fixtures.vendors import read, save  # noqa: F401

# ruff: noqa: F811


def pushed(engine):
    """Each column has a level, and a step at row 201."""
    noise, after = np.random.default_rng(0).uniform(-0.1, 0.1, (len(engine), ROWS)), np.arange(ROWS) >= 200
    return {f"E{at}": (level + step * after + noise[at]).round(2) for at, (level, step) in enumerate(engine)}


def lost_fix():
    return [f"14:{row // 60:02}:{row % 60:02}" if row < 150 else "" for row in range(ROWS)]


HARMLESS = {
    "an event named as the target": {"Event": sparse({150: "Pitch"})},
    "modes named as columns": {"Vertical": sparse({150: "PITCH"}), "Lateral": sparse({150: "ROLL"})},
    "an early event beside a column without a name": {"": np.arange(ROWS), "Event": sparse({50: "Pitch"})},
    "an event just before the end": {"Event": sparse({ROWS - 2: "Landed"})},
    "a push of the throttle": pushed([(14, 2), (177, 0), (16, 3), (50, 0), (19, 11), (1310, 5), (2480, 0), (1315, 7)]),
    "like sensors that jump together": pushed([(1300, 10), (1310, 10), (1320, 10)]),
    "a current": {"I": np.random.default_rng(0).normal(2, 0.05, ROWS).round(1)},
    "a temperature": {"°C": np.random.default_rng(0).integers(20, 22, ROWS)},
    "an inch mark": {"Note": sparse({100: 'MAP 24"'})},
    "two inch marks": {"Note": sparse({100: 'MAP 24"', 300: 'MAP 18"'})},
}


@pytest.mark.parametrize("kind", HARMLESS)
def test_other_columns_cost_no_row(read, kind):
    found = read(log(flight(0) | HARMLESS[kind]))
    assert found.stretches == [(0, ROWS)]
    assert found.columns["pitch"] == pytest.approx(flight(0)["Pitch"])


def test_level_flight_in_whole_degrees_is_read(read):
    climbs = 22 * np.sin(np.arange(600) * np.pi / 100)
    assert lengths(read(log(flight(0, 2000) | {"Pitch": np.r_[climbs, np.zeros(800), climbs].round()}))) == [2000]


def test_a_standstill_to_the_end_is_named(save):
    made = flight(0)
    made["Pitch"] = np.where(np.arange(ROWS) < 200, (made["Pitch"] - made["Pitch"][199] + 0.1).round(2), 0)
    assert "stands still at 0 in rows 201 to 400" in str(inputs(save(log(made))).remarks.assumptions)


@pytest.mark.parametrize("first", [log(flight(0)), log(flight(0)).rstrip()], ids=["whole", "no last newline"])
def test_files_of_a_spreadsheet_may_be_joined(read, first):
    text = (BOM + first + BOM + log(flight(1))).replace(",", ";").replace(".", ",").replace("\n", "\r\n")
    assert lengths(read(text)) == [ROWS, ROWS]


def test_a_short_first_flight_stays_though_the_next_header_is_wider(read):
    assert lengths(read(log(cut(flight(0), slice(80))) + log(flight(1) | {"IAS": flight(2)["Yaw"]}))) == [80, ROWS]


def test_ragged_rows_under_differing_headers_do_not_vanish(read):
    later = log(flight(1) | {"Note": [*["on"] * 300, *[""] * 100]}).replace(",\n", "\n")
    with pytest.raises(InvalidInput, match="save each part as a file of its own"):
        read(log(flight(0)) + later)


def test_quotes_that_take_in_rows_are_refused(read):
    with pytest.raises(InvalidInput, match="row 101 takes in later rows"):
        read(log(flight(0) | {"Note": sparse({100: '"', 300: '"'})}))


def test_units_below_a_later_header_are_compared(read):
    first, later = (log(flight(seed)).replace("\n", "\ns,deg,deg,deg\n", 1) for seed in (0, 1))
    assert lengths(read(first + later)) == [ROWS, ROWS]
    with pytest.raises(InvalidInput, match="changes from deg to rad at row 402"):
        read(first + later.replace("deg", "rad"))


@pytest.mark.parametrize("word", ["#DIV/0!", "-1.#IND", "1.#QNAN0"])
def test_a_program_s_word_for_no_number_is_a_missing_value(read, word):
    assert read(log(flight(0) | {"Pitch": [*[word] * 20, *flight(0)["Pitch"][20:]]})).stretches == [(20, ROWS)]


def test_another_clock_stands_in_for_one_that_falls_silent(read):
    made = flight(0)
    made |= {"time_ms": 1000 * (made.pop("Time") + 10 * (np.arange(ROWS) >= 300)), "UTC Time": lost_fix()}
    assert lengths(read(log(made))) == [300, 100]


def test_rows_after_the_last_time_are_read_unless_they_are_as_few_as_totals(read):
    found = read(log(flight(0) | {"Time": lost_fix()}))
    assert lengths(found) == [ROWS] and "the last 250 rows have no time" in str(found.remarks.assumptions)
    found = read(log(flight(0)) + "Mean,1,2,3\nMax,4,5,6\n")
    assert lengths(found) == [ROWS] and found.remarks.notes == ["last rows without a time, such as totals, left out: 2"]


@pytest.mark.parametrize(
    ("clock", "dates", "flights"),
    [
        ("Row", ["2024-03-11", "2024-03-12"], [0, 200]),
        ("Time", ["11.03.2024", "15.03.2024"], [0, 200]),
        ("Time", ["3/11/2024", "3/12/2024"], [0]),  # the clock runs on through midnight
        ("Time", ["2024-12-31", "2025-01-01"], [0]),
    ],
)
def test_a_new_date_begins_a_flight(read, clock, dates, flights):
    made = flight(0)
    assert read(log({"Date": np.repeat(dates, 200), clock: made.pop("Time")} | made)).flights == flights


def test_a_time_that_may_begin_with_a_day_is_refused(read):
    text = log(flight(0) | {"Time": [f"05:11:{row // 60:02}:{row % 60:02}" for row in range(ROWS)]})
    with pytest.raises(InvalidInput, match="may begin with a day"):
        read(text)
    assert read(text.replace("\n05:", "\n05 ")).step_s == read(text, time="", step_s=1).step_s == 1


def with_decimal_commas(*first, seed=0):
    """The column Alt has these cells, with _ for a point, and then only such as 1.200."""
    heights = [*first, *(f"1_{200 + row * row % 97}" for row in range(ROWS - len(first)))]
    return log(flight(seed) | {"Alt": heights}).replace(",", ";").replace(".", ",").replace("_", ".")


@pytest.mark.parametrize("first", [(), ("0", "2"), ("-999",)])
def test_points_that_may_mark_decimals_are_refused_unless_another_log_or_an_earlier_run_tells(save, first):
    for seed in range(4):
        folder = save(with_decimal_commas(*first, seed=seed), f"{seed}.csv").parent
    with pytest.raises(InvalidInput, match=r"1\.200 of 'Alt' may mark thousands or decimals"):
        PitchProblem(data=str(folder))
    assert PitchProblem(data=str(folder), channels=["Roll"])
    record = PitchProblem(data=str(folder), reader=2).data.layout.record
    assert "Alt" in PitchProblem(data=str(folder), split=record).data.channels
    save(with_decimal_commas("950", "990", seed=9), "climb.csv")
    assert "Alt" in PitchProblem(data=str(folder)).data.channels


def test_a_networks_own_mean_tells_whether_they_are_thousands(save):
    def predict(mean):
        model = SimpleNamespace(task=Task("Pitch", 1, 1.0, 1.0, {}), inputs=("Alt",), scales=[Mock(mean=mean)])
        with patch.object(forecast, "forecast"):
            return forecast.forecast_log(model, save(with_decimal_commas()), LogOptions(), False)[1]

    assert predict(2000).columns["alt"][0] == 1200
    with pytest.raises(InvalidInput, match="spelled as thousands"):
        predict(2)


@pytest.mark.parametrize("first", [("950", "990"), ("1_199.5",)])
def test_a_column_that_shows_its_points_to_mark_thousands_is_read(read, first):
    found = read(with_decimal_commas(*first))
    assert found.columns["alt"][len(first)] == 1200 and not found.remarks.guessed


def test_an_earlier_run_still_reads_such_points_as_thousands(read):
    assert "1.200 in 'Alt' is read as thousands" in read(with_decimal_commas(), reader=2).remarks.caveats["alt"]


@pytest.mark.parametrize("options", [{}, {"reader": 1}, {"reader": 2}])
def test_milliseconds_do_not_pass_for_seconds(save, options):
    made = flight(0, step_s=10)
    with pytest.raises(InvalidInput, match=r"0\.01 s apart, and the training flights' 10 s"):
        inputs(save(log({"time_ms": made.pop("Time")} | made)), 10.0, **options)


def test_24_and_25_rows_a_second_are_two_rates(save):
    for seed, hertz in enumerate([25, 25, 25, 24]):
        path = save(log(flight(seed, step_s=1 / hertz)), f"{seed}.csv")
    assert "s apart" in (report_on(path.parent, "3.csv").unusable or "")
    with pytest.raises(InvalidInput, match="s apart"):
        inputs(path, 1 / 25)


def test_a_run_from_before_gzip_still_leaves_out_a_packed_log_and_its_networks_read_one(tmp_path):
    (path := tmp_path / "log.csv.gz").write_bytes(gzip.compress(log(flight(0)).encode()))
    with pytest.raises(InvalidInput, match="an archive"):
        read_log(path, "Pitch", LogOptions(reader=1))
    assert lengths(inputs(path, reader=1)) == [ROWS]


def test_a_run_of_0_4_0_keeps_its_rows_and_a_new_run_has_all(save):
    settings = ProblemSettings(options={"data": str(folder := fleet(save, 3))})
    save(BOM + log(flight(3)) + BOM + log(flight(4)), "joined.csv")
    for problem, flights in ((settings, 4), (with_record_of_split(settings, None), 5)):
        write_run(create_run(Search(problem=problem), 3, {}), file := folder / f"{flights}.toml")
        file.write_text(file.read_text().replace(f"format = {load_run(file).format}", "format = 4"))
        assert len(PitchProblem(**load_run(file).problem.options).data.rows) == flights * ROWS


def test_a_network_that_is_a_whole_turn_off_is_not_charged_for_it(save):
    options = {"data": str(turning(save, 360, 0).parent), "target": "HDG"}
    problem, earlier = PitchProblem(**options), PitchProblem(**options, reader=2)
    network = problem.data.network(Design(("HDG",), 0, ()))
    network.flat[-1] = 360 / network.task.change_spread
    wanted = forecast_test_flight(network, problem.data).errors
    candidate = Candidate("0" * 32, {"inputs": ["HDG"], "lags": 0, "layers": []}, 0.0, network.encode())
    for each in (problem, earlier):
        assert each.assess(candidate)["test_mse"] == pytest.approx(wanted.model, rel=1e-3)
    assert problem.rescore(candidate).fitness == pytest.approx(0, abs=1e-3)
    assert earlier.rescore(candidate).fitness < -1000  # as its run's other scores were made
    assert problem.identity != earlier.identity  # so a fork scores again


def test_the_largest_scores_can_be_drawn(tmp_path):
    history = [SimpleNamespace(evaluations=at, best=best) for at, best in enumerate([-1.7e308, 1.0, 1.79e308])]
    figures.save([figures.progress(history)], tmp_path / "plot.svg")
    assert f"best fitness / {figures.LARGEST:g}" in (tmp_path / "plot.svg").read_text()
