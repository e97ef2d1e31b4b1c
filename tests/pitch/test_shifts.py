"""However the columns change within a file, no value is read under another column's name."""

import math

import numpy as np
import pytest

from evoring.model.errors import InvalidInput
from evoring.pitch.logs.log import read_log
from evoring.pitch.options import LogOptions

HEADER = ["Time", "Batt", "Pitch", "Roll", "Alt"]
ROWS = [
    [
        f"{n / 10:.1f}",
        f"{8 + math.sin(n) / 50:.2f}",
        f"{math.sin(n / 9) / 5:.3f}",
        f"{2 + math.cos(n / 7):.3f}",
        f"{50 + 9 * math.sin(n / 40):.1f}",
    ]
    for n in range(400)
]
CHANGES = {
    "a sensor is gone": lambda t, batt, pitch, roll, alt: [t, pitch, roll, alt],
    "two are gone": lambda t, batt, pitch, roll, alt: [t, roll, alt],
    "the target is gone": lambda t, batt, pitch, roll, alt: [t, batt, roll, alt],
    "one after the target is gone": lambda t, batt, pitch, roll, alt: [t, batt, pitch, alt],
    "gone, and padded by a spreadsheet": lambda t, batt, pitch, roll, alt: [t, pitch, roll, alt, ""],
    "one is new and one gone": lambda t, batt, pitch, roll, alt: [t, "77", batt, pitch, roll],
    "two are exchanged": lambda t, batt, pitch, roll, alt: [t, batt, roll, pitch, alt],
    "all are reversed": lambda t, *rest: [t, *rest[::-1]],
}


@pytest.fixture
def read(tmp_path):
    def read(rows, end="\n", **options):
        (tmp_path / "log.csv").write_text("".join(",".join(row) + end for row in rows))
        return read_log(tmp_path / "log.csv", "Pitch", LogOptions(**options))

    return read


def changed(change, where):
    return [HEADER, *(change(*row) if at in where else row for at, row in enumerate(ROWS))]


def assert_right(log, stretches):
    assert log.stretches == stretches
    for start, end in stretches:
        assert np.array_equal(log.table(HEADER[1:4])[start:end], np.array(ROWS, np.float32)[start:end, 1:4])


@pytest.mark.parametrize("end", ["\n", ",\r\n"])
@pytest.mark.parametrize("name", CHANGES)
def test_rows_after_a_change_are_refused_or_left_out_by_a_run_that_began_so(read, name, end):
    rows = changed(CHANGES[name], range(200, 400))
    with pytest.raises(InvalidInput, match=r"row 201.* as a file of (its|their) own"):
        read(rows, end)
    assert_right(read(rows[:201], end), [(0, 200)])
    log = read(rows, end, reader=2)
    assert_right(log, [(0, 200)])
    assert any("row 201" in each for each in log.remarks.assumptions)


@pytest.mark.parametrize(
    ("where", "stretches"),
    [(range(100), [(100, 400)]), (range(100, 300), [(0, 100), (300, 400)]), ([77], [(0, 77), (78, 400)])],
)
def test_rows_with_all_their_cells_are_kept(read, where, stretches):
    assert_right(read(changed(CHANGES["a sensor is gone"], where), reader=2), stretches)


def test_one_torn_row_is_a_gap_and_many_are_refused(read):
    assert_right(read(changed(CHANGES["a sensor is gone"], [77])), [(0, 77), (78, 400)])
    with pytest.raises(InvalidInput, match=r"100 rows .* from row 1;"):
        read(changed(CHANGES["a sensor is gone"], range(100)))


def test_idle_sensors_at_the_end_hide_no_shift(read):
    rows = [[*HEADER, "Flaps", "Gear"], *([*row, "0", "0"] for row in ROWS)]
    with pytest.raises(InvalidInput, match="seem shifted, from row 201"):
        read([*rows[:201], *(row[:1] + row[2:] for row in rows[201:])])


def test_a_new_sensor_is_refused_or_left_out(read):
    rows = changed(lambda t, *rest: [t, "77", *rest], range(200, 400))
    with pytest.raises(InvalidInput, match="from row 201; if the columns change"):
        read(rows)
    with pytest.raises(InvalidInput, match="seem shifted, from row 201"):
        read(rows, ",\n")  # the new cell finds room under the empty last name


@pytest.mark.parametrize("where", [range(200, 400), range(50), range(1, 399, 3), range(400)])
def test_empty_cells_that_a_writer_omits_at_the_end_move_nothing(read, where):
    assert_right(read(changed(lambda *row: row[:-1], where)), [(0, 400)])


@pytest.mark.parametrize(
    "header",
    [
        ["Time", "Batt", "Pitch", "Alt", "Alt"],
        ["Time", "Batt", "Theta", "Roll", "Alt"],
        ["Time", "Batt"],
        ["time", "", "roll", "pitch", "alt"],
        ["Time", "Amps", "Batt", "Pitch", "Roll", "Alt"],
    ],
)
def test_a_second_header_that_does_not_name_the_cells_below_it_is_refused(read, header):
    with pytest.raises(InvalidInput, match="row 201 is a header with other columns"):
        read([HEADER, *ROWS[:200], header, *ROWS[200:]])


def test_a_second_header_with_other_units_is_refused(read):
    units = ["s", "volts", "deg", "deg", "m"]
    assert len(read([units, HEADER, *ROWS[:200], units, HEADER, *ROWS[200:]]).stretches) == 2
    with pytest.raises(InvalidInput, match="row 201 is a row of other units"):
        read([units, HEADER, *ROWS[:200], ["s", "volts", "rad", "rad", "m"], HEADER, *ROWS[200:]])
