"""Dates that end in a colon, and words where numbers should be."""

from datetime import datetime, timedelta

import numpy as np
import polars as pl
import pytest

from evoring.pitch.logs.log import read_log
from evoring.pitch.logs.times import read_times

LAYOUTS = ["%Y:%j:%T", "%Y:%j:%T.%f", "%d/%b/%Y:%T", "[%d/%b/%Y:%T +0100]", "%d/%m/%y:%T", "%Y-%m-%d:%T", "%Y%m%d:%T"]
LAYOUTS += ["%Y:%m:%d %T", "%Y:%m:%d:%T", "%j:%T", "%T:000", "%Y-%m-%d-%T:000", "%Y-%m-%dT%T+01:00"]
LAYOUTS += ["%d%b%y:%T.100", "%d:%m:%Y %T", "%Y:%m:%d_%T", "%m-%d-%T:10", "%Y%m%d%T:10"]


@pytest.mark.parametrize("layout", LAYOUTS)
def test_no_part_of_a_date_is_taken_for_the_hour(layout):
    column = pl.Series("Time", [f"{datetime(2024, 3, 5, 10, 58) + timedelta(seconds=s):{layout}}" for s in range(300)])
    assert set(np.diff(read_times(column, column.to_frame(), None).seconds)) == {1}


@pytest.mark.parametrize("word", ["ERR", "#####"])
def test_a_column_that_is_mostly_words_has_a_caveat(tmp_path, word):
    rows = [f"{s},{np.sin(s / 9):.3f},{word if s % 4 else s % 7},{word if s == 5 else s % 11}" for s in range(400)]
    (tmp_path / "log.csv").write_text("\n".join(["Time,Pitch,Roll,Yaw", *rows]))
    assert read_log(tmp_path / "log.csv", "Pitch").remarks.caveats == {
        "roll": f"'Roll' holds text, such as {word!r}, in 300 of 400 rows, which is taken to mean no data"
    }
