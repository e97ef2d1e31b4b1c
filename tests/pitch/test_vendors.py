"""Logs laid out as various recorders write them. Each holds the same flight: 4 rows a second, with one gap."""

import datetime
import os

import numpy as np
import pytest

from evoring.evaluate.workers.probe import check_identity
from evoring.model.errors import InvalidInput
from evoring.pitch import PitchProblem
from evoring.pitch.logs.inputs import read_inputs
from evoring.pitch.logs.log import read_log
from evoring.pitch.net.design import Task
from evoring.pitch.options import LogOptions, parse_options
from tests.pitch.fixtures.vendors import (
    GAP_AT,
    ROWS,
    checked,
    read,  # noqa: F401
    save,  # noqa: F401
    walk,
)
from tests.pitch.support import text, write_logs
from tests.ring.harness import evoring

# ruff: noqa: F811

START = datetime.datetime(2024, 3, 5, 23, 59)
SECONDS = [row / 4 + 300 * (row >= GAP_AT) for row in range(ROWS)]
WHOLE = [(0, GAP_AT), (GAP_AT, ROWS)]


def at(seconds):
    return START + datetime.timedelta(seconds=seconds)


def of_day(seconds):
    return (86_340 + seconds) % 86_400


def table(names, spell, seed=0, seconds=SECONDS):
    rows = zip(seconds, walk(seed, len(seconds)), walk(seed + 100, len(seconds)), strict=True)
    return [[*names, "Pitch", "Roll"], *([*spell(time), pitch, roll] for time, pitch, roll in rows)]


def timed(seed=0, seconds=SECONDS):
    return table(["Time"], lambda s: [s], seed, seconds)


CLOCKS = {
    "Session Time|GPS Date & Time|Hobbs Time": lambda s: [s + 0.06, f"{at(s):%F %T}", round(18.1 + s / 3600, 1)],
    "UTC Date (yyyy-mm-dd)|UTC Time (hh:mm:ss)": lambda s: [f"{at(s):%F}", f"{at(s):%T}"],
    "Date (yyyy-mm-dd)|UTC Time (hh:mm:ss)": lambda s: [f"{at(s - 45):%F}", f"{at(s):%T}"],  # a local date
    "timestamp|timestamp_sample": lambda s: [int(1e8 + s * 1e6), int(1e8 + s * 1e6 - 90)],
    "timestamp|TimeUS": lambda s: [1.7e9 + s, int(5e6 + s * 1e6)],
    "TimeUS": lambda s: [int(s * 1e6)],
    "TimeMS": lambda s: [int(s * 1e3)],
    "time_boot_ms": lambda s: [int(s * 1e3)],
    "timeStamp": lambda s: [int(s * 1e3)],
    "time(millisecond)|datetime(utc)": lambda s: [int(s * 1e3), f"{at(s):%F %T}"],
    "Time [µs]": lambda s: [f'"{int(s * 1e6):,}"'],
    "%time": lambda s: [1_700_000_000 * 10**9 + int(s * 1e9)],
    "epoch": lambda s: [int(1.7e12 + s * 1e3)],
    "Elapsed (min)": lambda s: [f"{s / 60:.5f}"],
    "t [s]": lambda s: [s],
    "millis": lambda s: [int(s * 1e3)],
    '"_real,_time"|"_totl,_time"|"_zulu,_time"': lambda s: [s + 33, s, f"{of_day(s) / 3600:.5f}"],
    '"_zulu,_time"': lambda s: [f"{of_day(s) / 3600:.5f}"],
    "Seconds of day|GPS Time of Week (sec)": lambda s: [of_day(s), (604_790 + s) % 604_800],
    "Systime|Date|Time": lambda s: [int(s * 1e3), f"{at(s):%Y%m%d}", f"{at(s):%T}"],
    "mUtcDate|mUtcTime": lambda s: [f"{at(s):%Y%m%d}", f"{at(s):%H%M%S}"],
    "zulu hour|zulu min|zulu sec": lambda s: [at(s).hour, at(s).minute, at(s).second],
    "Year|Month|Day|Hour|Minute|Second": lambda s: [*at(s).timetuple()[:5], s % 60],
    "HH|MM|SS": lambda s: at(s).timetuple()[3:6],
    "Date": lambda s: [1.7e9 + s],
    "IRIG": lambda s: [f"{at(s):%j:%T.%f}"],
    "Elapsed": lambda s: [f"{s} s"],
    "Timer": lambda s: [f"{at(s):%M:%S}"],
    "Time|Aika|Zaehler": lambda s: [s, int(1000 * s + 40 * np.sin(99 * s)), int(s * 16)],
    "Uhr": lambda s: [f"{at(s):%T.%f}"],
    "Heure UTC": lambda s: [f"{at(s):%Hh%Mm%Ss}"],
    "Clock": lambda s: [f"{at(s):%d.%m.%Y %H.%M.%S}"],
    "GPS time": lambda s: [f"{at(s):%Y%m%dT%H%M%S.%f}Z"],
    "Local time": lambda s: [f"{at(s).hour}:{at(s).minute}:{at(s).second}"],
    "CUSTOM.updateTime": lambda s: [f"{at(s):%M:%S.%f}"],
    "Time|UTC": lambda s: [s % 300, f"{at(s):%T}"],  # the first counts only while rows are written
    "Frame|Time|Nr|k": lambda s: [int(s * 8), s, int(s * 4) % 256, int(s * 1000)],
}


@pytest.mark.parametrize("names", CLOCKS)
def test_the_clock_shows_the_gap_and_the_rate_and_is_no_input(save, names):
    path = save(table(names.split("|"), CLOCKS[names]))
    log = read_log(path, "Pitch")
    assert (log.stretches, log.flights) == (WHOLE, [0])
    assert log.step_s == pytest.approx(0.25, rel=0.05)
    assert checked(path).channels == ("Pitch", "Roll")


def test_sensors_with_time_in_their_names_stay_inputs(save):
    names = ["Time", "T", "Loop time (us)", "Time to waypoint", "VSpd (ft/min)", "Sat count"]
    noise = iter(np.random.default_rng(0).normal(500, 9, 3 * ROWS))
    path = save(table(names, lambda s: [s, next(noise), next(noise), 900 - s, next(noise), 5 + s // 100]))
    assert {*checked(path).channels} == {"Pitch", "Roll", *names[1:]}


def test_a_counter_is_an_input_if_it_is_asked_for(save):
    path = save(table(["Time", "Frame"], lambda s: [s, int(s * 4)]))
    assert checked(path).unused_channels == {"Frame": "counts time or rows"}
    assert checked(path, channels=("Frame",)).channels == ("Pitch", "Frame")


def test_a_clock_under_an_unknown_name_shows_gaps_and_claims_no_rate(read):
    rows = table(["Aika"], lambda s: [int(s * 1000)])
    log = read(rows)
    assert (log.stretches, log.step_s, log.counters) == (WHOLE, None, {"aika"})
    assert "'Aika' rises steadily" in log.remarks.assumptions[0]
    log = read(rows, time="Aika", time_unit="ms")
    assert (log.stretches, log.step_s, log.remarks.assumptions) == (WHOLE, 0.25, [])


@pytest.mark.parametrize("spell", [int, lambda s: s + 0.04 * np.sin(99 * s)])
def test_so_does_a_coarse_or_jittery_one(read, spell):
    log = read(table(["Aika"], lambda s: [spell(s)]))
    assert (log.stretches, log.counters) == (WHOLE, {"aika"})


def test_a_guessed_unit_is_stated_and_a_row_of_units_settles_it(read):
    rows = table(["Time"], lambda s: [int(s * 4000)])
    assert "taken to count ms" in read(rows).remarks.assumptions[0]
    log = read([rows[0], ["(us)", "(deg)", "(deg)"], *rows[1:]])
    assert (log.step_s, log.remarks.assumptions) == (0.001, [])


def test_clocks_that_disagree_are_refused_until_one_is_named(read):
    rows = table(["Sim time (s)", "Wall time (s)"], lambda s: [s, s / 2])
    with pytest.raises(InvalidInput, match=r"0.25 s apart by 'Sim time \(s\)' and 0.125 s by"):
        read(rows)
    assert read(rows, time="Sim time (s)").step_s == 0.25


@pytest.mark.parametrize("step_s", [0.125, 0.5])
def test_a_part_at_another_rate_is_left_out(read, step_s):
    log = read(timed(seconds=[min(row, 400) / 4 + max(0, row - 400) * step_s for row in range(ROWS)]))
    ((first, end),) = log.stretches
    assert first == 0
    assert 336 <= end <= 401


def test_a_recorder_that_skips_many_ticks_keeps_its_rows(read):
    steps = [1] * 300 + [2, 2, 1] * 40 + [1] * 180
    assert read(timed(seconds=np.cumsum(steps))).stretches == [(0, ROWS)]


def two_sensors(names, spell, offset=0.8):
    return [
        [*names, "Pitch"],
        *(
            [*spell(row / 10, one), f"{pitch + offset * one:.2f}"]
            for row, pitch in enumerate(walk(0))
            for one in (0, 1)
        ),
    ]


INTERLEAVED = {
    "numbered": two_sensors(["timestamp", "C"], lambda s, one: [1.7e9 + s, one]),
    "in agreement": two_sensors(["Time", "Box"], lambda s, one: [s, one], offset=0.01),
    "microseconds apart": two_sensors(["TimeUS", "Box"], lambda s, one: [int(s * 1e6) + 40 * one, one]),
    "evenly spaced": two_sensors(["Time", "Box"], lambda s, one: [s + one / 20, "AB"[one]]),
    "no clock": two_sensors(["Box"], lambda s, one: [one]),
    "no label": two_sensors(["Time"], lambda s, one: [s]),
    "no label, and noise": timed(seconds=[row // 2 / 4 for row in range(ROWS)]),
    "one after the other": [
        ["Time", "Core", "Pitch"],
        *([s, one, p + one] for one in (0, 1) for s, p, _ in timed()[1:]),
    ],
    "each row twice": two_sensors(["Time"], lambda s, one: [s], offset=0),
    "neither clock nor label": two_sensors([], lambda s, one: [], offset=2),
}


@pytest.mark.parametrize("kind", INTERLEAVED)
def test_interleaved_sensors_are_refused(read, kind):
    with pytest.raises(InvalidInput, match=r"alternate between sensors|not successive moments"):
        read(INTERLEAVED[kind])


def test_where_chooses_one_sensor(read):
    with pytest.raises(InvalidInput, match="such as 'C=0'"):
        read(INTERLEAVED["numbered"])
    log = read(INTERLEAVED["numbered"], where="C=0")
    assert (log.stretches, log.step_s) == ([(0, ROWS)], 0.1)
    assert np.allclose(log.columns["pitch"], walk(0))


def test_sensors_that_flicker_on_the_ground_are_not_interleaved(read):
    for seed in range(20):
        rng = np.random.default_rng(seed)
        moves = rng.random(80) < 0.08
        speeds = np.where(moves, 0.1, 0.2 * (rng.random(80) < 0.05))
        pitches = 1 + 0.01 * (moves & (rng.random(80) < 0.9)) + 0.01 * (np.arange(80) // 25)
        assert read([["Time", "Pitch", "GndSpd"], *zip(range(80), pitches, speeds, strict=True)]).stretches == [(0, 80)]


def test_a_coarse_clock_with_a_count_of_subframes_is_not_interleaved(read):
    assert read(table(["Time", "Subframe"], lambda s: [f"{at(s):%T}", int(s * 4) % 4])).stretches == WHOLE


@pytest.mark.parametrize("every", [1, 4, 50])
def test_other_sensors_rows_join_the_next_pitch_and_never_an_earlier_one(read, every):
    rows = [["Time", "Pitch", "Roll", "Alt"]]
    for row, cells in enumerate(timed()[1:]):
        rows += [[*cells, ""]] + [[cells[0] + 0.01, "", "", row**2]] * (row % every == 0)
    log = read(rows)
    assert (log.stretches, log.step_s) == (WHOLE, 0.25)
    assert np.allclose(log.columns["pitch"], walk(0))
    expected = [np.nan if row in (0, GAP_AT) else ((row - 1) // every * every) ** 2 for row in range(ROWS)]
    np.testing.assert_array_equal(log.columns["alt"], expected)
    assert log.rows[:2].tolist() == [1, 3]


def test_rows_between_are_other_sensors_only_if_they_take_no_time(read):
    header, *rows = timed()
    extra = [new for number, row in enumerate(rows) for new in [row, [row[0] + 0.1, "", 1]][: 1 + (number % 10 == 0)]]
    assert read([header, *extra]).stretches == WHOLE
    failing = [[time, pitch if number % 10 else "", roll] for number, (time, pitch, roll) in enumerate(rows)]
    assert read([header, *failing]).stretches[:2] == [(1, 10), (11, 20)]


def test_columns_with_only_a_long_name_are_read_and_nameless_ones_are_listed(save):
    rows = table(["Lcl Time", ""], lambda s: [f"{at(s):%T}", np.sin(s)])
    long = ["Time (hh:mm:ss)", "AP Pitch Command (deg)", "Pitch (deg)", "Roll (deg)"]
    assert checked(save([long, *rows])).channels == ("Pitch", "AP Pitch Command (deg)", "Roll")
    assert checked(save(rows)).unused_channels == {"column 2": "has no name"}


def test_unnamed_trailing_cells_are_passed_over_but_a_leading_one_is_refused(read):
    header, *rows = timed()
    log = read([header, *([*row, "0x0A", 7] for row in rows)])
    assert log.stretches == WHOLE
    assert np.allclose(log.columns["roll"], walk(100))
    with pytest.raises(InvalidInput, match="first column may be the one that lacks a name"):
        read([header, *([number, *row] for number, row in enumerate(rows[:GAP_AT]))])


def flight(seed, names, spell):
    return table(names, spell, seed, [row / 4 for row in range(100 + seed)])


DOWNLOADS = {
    "the clock restarts": lambda n: flight(n, ["Session Time"], lambda s: [s])[n > 0 :],
    "hours pass": lambda n: flight(n, ["Time"], lambda s: [f"{at(s + 7200 * n):%F %T}"])[n > 0 :],
    "a column numbers them": lambda n: flight(n, ["flight_id"], lambda s: [n])[n > 0 :],
    "the header is repeated": lambda n: flight(n, [], lambda s: []),
}


@pytest.mark.parametrize("kind", DOWNLOADS)
def test_the_flights_of_one_file_are_split_whole(save, kind):
    path = save([row for number in range(4) for row in DOWNLOADS[kind](number)])
    data = PitchProblem(data=str(path), test=["log.csv#1"]).data
    lengths = {split: [end - first for first, end in spans] for split, spans in data.layout.stretches.items()}
    assert lengths == {"training": [101, 103], "validation": [102], "test": [100]}
    assert data.channels == ("Pitch", "Roll")
    assert np.allclose(data.rows[201:303, 0], walk(2, 102))


def test_a_flight_in_two_downloads_is_used_once(save, tmp_path):
    for name, numbers in {"a.csv": [0, 1], "b.csv": [0, 1, 2], "c.csv": [0, 3]}.items():
        save([row for number in numbers for row in DOWNLOADS["the clock restarts"](number)], name)
    assert len(PitchProblem(data=str(tmp_path / "*.csv")).data.rows) == 100 + 101 + 102 + 103


def test_a_second_header_with_other_columns_names_the_rows_below_it(read):
    swapped = read(timed() + [[time, roll, pitch] for time, pitch, roll in timed(1)])
    np.testing.assert_equal(swapped.columns, read(timed() + timed(1)).columns)


def test_the_user_names_the_encoding(save):
    path = save(text(timed()).replace("Pitch", "Pitch (°)").encode("cp1252"))
    assert "name its encoding" in checked(path, target="Pitch (°)").files[0].unusable
    assert checked(path, target="Pitch (°)", encoding="cp1252").channels == ("Pitch (°)", "Roll")
    with pytest.raises(InvalidInput, match="'hex' is no encoding"):
        parse_options({"encoding": "hex"})


def test_an_empty_name_for_the_logs_does_not_mean_generated_flights():
    with pytest.raises(InvalidInput, match="the option data is empty"):
        PitchProblem(data="")


def test_an_ascii_locale_gets_escapes_and_no_traceback(save):
    path = save(text(timed()).replace("Roll", "OAT °C"))
    ascii_only = os.environ | {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    assert r"OAT \xb0C" in evoring("data", "check", path, env=ascii_only).stdout
    search = save('[problem.options]\ndata = "vols-été"\n', "search.toml")
    evoring("init", search, "--peers", 3, "--out", path.with_name("run.toml"), env=ascii_only, code=2)


def test_a_network_refuses_another_rate_and_warns_of_an_unknown_one(save):
    def inputs(rows, trained_s, **options):
        return read_inputs(save(rows), Task("Pitch", 1, 1.0, trained_s), ("Pitch",), LogOptions(**options), False)

    microseconds, no_clock = table(["timestamp"], lambda s: [int(s * 1e6)]), table([], lambda s: [])
    with pytest.raises(InvalidInput, match=r"0\.25 s apart, and the training flights' 1 s"):
        inputs(microseconds, 1.0)
    with pytest.raises(InvalidInput, match="1 s apart"):
        inputs(no_clock, 0.25, step_s=1.0)
    assert "only if its rows are 0.25 s apart" in inputs(no_clock, 0.25).remarks.assumptions[-1]
    assert "only if their rows were 0.25 s apart" in inputs(timed(), None).remarks.assumptions[-1]
    assert inputs(microseconds, 250_000.0, reader=1).stretches == WHOLE  # as 0.2.0 stored the rate


def test_run_and_export_repeat_the_assumptions(save, tmp_path):
    for seed in range(3):
        save(table([], lambda s: [], seed), f"{seed}.csv")
    save('[problem.options]\ndata = "*.csv"\n[stop]\nevaluations = 3\n', "search.toml")
    for command in ("run search.toml --peers 1 --dir ring", "run --dir ring", "export --dir ring"):
        assert "'0.csv' and 2 more: no column of times" in evoring(*command.split(), cwd=tmp_path).stderr


def logs_identity(data):
    identity = PitchProblem(data=str(data)).identity
    return {key: value for key, value in identity.items() if key.startswith(("log", "chan"))}


def test_logs_that_0_2_0_read_well_keep_their_identity(tmp_path):
    assert logs_identity(write_logs(tmp_path, 3)) == {
        "log f0.csv": "690e0a4019b62a8d",
        "log f1.csv": "d2f39ab45bf43675",
        "log f2.csv": "a58cdb728f2342eb",
        "channels": "Pitch, AltMSL, Roll",
    }


def test_a_run_on_logs_that_0_2_0_misread_is_refused_with_the_cause(save, tmp_path):
    for seed in range(3):
        save(table(["Session Time"], lambda s: [s], seed), f"{seed}.csv")
    with pytest.raises(InvalidInput, match=r"since 0\.2\.0: clocks and counters are no inputs.*gaps in time"):
        check_identity(
            logs_identity(tmp_path / "*.csv"),
            {
                "log 0.csv": "454071ba3a9ea0c0",
                "log 1.csv": "5da7d9e723cf0355",
                "log 2.csv": "26d33e1ea6b7e88a",
                "channels": "Pitch, Roll, Session Time",
            },
        )
