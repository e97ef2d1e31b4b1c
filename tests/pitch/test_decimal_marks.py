"""A column may spell its decimals otherwise than the rest of its file."""

import polars as pl
import pytest

from evoring.pitch.logs.numbers import read_numbers

VALUES = [0.512, 1.512, -2.25, 12.125] * 50


def spelled(mark):
    return [str(value).replace(".", mark) for value in VALUES]


@pytest.mark.parametrize(("usual", "odd"), [",.", ".,"])
def test_a_column_with_the_other_decimal_mark_is_not_read_as_thousands(usual, odd):
    mixed = spelled(usual)[:100] + spelled(odd)[100:]
    cells = {"a": spelled(usual), "b": spelled(usual), "odd": spelled(odd), "mixed": mixed}
    for name, column in read_numbers(pl.DataFrame(cells)).columns.items():
        assert column.tolist() == pytest.approx(VALUES), name


def test_one_stray_cell_does_not_make_thousands_into_decimals():
    height = [f"1.{200 + row}" for row in range(199)] + ["1.5"]
    columns = read_numbers(pl.DataFrame({"a": spelled(","), "height": height})).columns
    assert columns["height"][:199].tolist() == list(range(1200, 1399))
