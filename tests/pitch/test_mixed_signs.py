"""One sign, such as a number in a header or an empty cell, does not outweigh what the rest of the log shows."""

import numpy as np
import pytest

from evoring.model.errors import InvalidInput
from tests.pitch.fixtures.guesses import BOM, lengths, sparse
from tests.pitch.fixtures.misreadings import ROWS, flight, log
from tests.pitch.fixtures.vendors import read, save  # noqa: F401

# ruff: noqa: F811


def exchanged(made):
    return {name: made[name] for name in ("Time", "Roll", "Pitch", "Yaw")}


@pytest.mark.parametrize(("dropout_end", "padding"), [(ROWS - 55, ""), (ROWS - 55, ","), (ROWS, "")])
def test_a_cut_row_is_left_out_though_the_next_column_had_a_dropout(read, dropout_end, padding):
    heights = ["" if dropout_end - 20 <= row < dropout_end else 3000 + row % 7 for row in range(ROWS)]
    found = read(log(flight(0) | {"Alt": heights}).rpartition(",")[0][:-1] + padding)
    assert lengths(found) == [ROWS - 1] and "the last row is incomplete, and left out" in found.remarks.notes


@pytest.mark.parametrize("lost", [0.1, 0.3])
def test_cores_that_lose_rows_still_take_turns(read, lost):
    rng, rows = np.random.default_rng(0), np.arange(2 * ROWS)
    made = {"TimeUS": 10**7 + rows // 2 * 10**5, "C": rows % 2, "Pitch": rng.normal(size=2 * ROWS).round(2)}
    kept = rng.random(2 * ROWS) > lost
    with pytest.raises(InvalidInput, match="C=0"):
        read(log({name: cells[kept] for name, cells in made.items()}))


def test_a_later_header_may_have_a_number_for_a_name(read):
    found = read(log(flight(0)) + log(exchanged(flight(1))).replace("Yaw", "206"))
    assert found.columns["pitch"][-ROWS:] == pytest.approx(flight(1)["Pitch"])


@pytest.mark.parametrize("last", ["", "on", '"on"'])
def test_a_byte_order_mark_begins_a_file_after_any_last_cell(read, last):
    events = {"Event": [last] * ROWS}
    found = read(BOM + log(flight(0) | events).rstrip() + BOM + log(exchanged(flight(1)) | events))
    assert lengths(found) == [ROWS, ROWS]
    assert found.columns["pitch"][-ROWS:] == pytest.approx(flight(1)["Pitch"])


def test_another_clock_s_jitter_is_no_gap_between_stamps_that_show_none(read):
    times = np.arange(ROWS) / 10
    received = (np.maximum.accumulate(times + 500 + 0.25 * (np.arange(ROWS) % 33 == 3)) + times / 1000).round(4)
    stamps = [f"{time:.1f}" if row % 10 == 9 else "" for row, time in enumerate(times)]
    assert lengths(read(log(flight(0) | {"Time": stamps, "Received time (s)": received}))) == [ROWS]


@pytest.mark.parametrize("totals", ["Max,4,5,6,399\n", ",4,5,6,399\n", "Mean,1,2,3,199\nMedian,1,2,3,200\n"])
def test_another_clock_does_not_make_moments_of_totals(read, totals):
    clocks = {"Time": [f"14:{row // 60:02}:{row % 60:02}" for row in range(ROWS)], "Elapsed (s)": np.arange(ROWS)}
    assert lengths(read(log(flight(0) | clocks) + totals)) == [ROWS]


@pytest.mark.parametrize(
    ("first", "pause", "flights"), [(45299.4, 0, [0]), (45299.9999, 0, [0]), (45299.4, 3, [0, 200])]
)
def test_a_date_may_be_a_count_of_days_with_a_fraction(read, first, pause, flights):
    dates = [f"{first + row / 25 / 86400 + pause * (row >= 200):.5f}" for row in range(ROWS)]
    assert read(log(flight(0, step_s=0.04) | {"Date": dates})).flights == flights


def test_a_torn_row_under_differing_headers_is_left_out_with_a_note(read):
    lines = log(flight(0)).split("\n")
    lines[101] = lines[101][:3]
    found = read("\n".join(lines) + log(flight(1) | {"IAS": flight(2)["Yaw"]}))
    assert lengths(found) == [ROWS - 1, ROWS] and "left out: 1, from row 101" in str(found.remarks.notes)


@pytest.mark.parametrize("note", ['"gear down, flaps 10, 90 kt,\nwind 270, gusting"', '"a, 10, 90,\n270, b"'])
def test_a_quoted_note_may_have_two_lines_and_many_commas(read, note):
    assert lengths(read(log(flight(0) | {"Note": sparse({200: note})}))) == [ROWS]


def test_quotes_that_take_in_one_row_are_refused(read):
    with pytest.raises(InvalidInput, match="row 201 takes in later rows"):
        read(log(flight(0) | {"Note": sparse({200: '"', 201: '"'})}))


def test_another_header_on_the_line_of_the_last_row_is_refused(read):
    assert sum(lengths(read(log(flight(0)).rstrip() + log(flight(1))))) == 2 * ROWS - 1
    with pytest.raises(InvalidInput, match="row 400 ends in a header with other columns"):
        read(log(flight(0)).rstrip() + log(exchanged(flight(1))))
