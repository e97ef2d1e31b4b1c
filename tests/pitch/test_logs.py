import datetime
import re

import numpy as np
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from evoring.model.errors import InvalidInput
from evoring.pitch.logs.flight import reduce_log
from evoring.pitch.logs.log import read_log
from evoring.pitch.options import DataOptions
from tests.pitch.support import cells, text

TABLE = cells(gap_at=120)
PLAIN = text(TABLE)
GARMIN = '#airframe_info, log_version="1.03", name="A, B", \n#yyy-mm-dd, hh:mm:ss, deg\n' + text(
    TABLE, cell="{:>9}".format
)
CUT_ROW = "2024-03-06,00:12:20,1.2"


def number(spell):
    return lambda cell: spell(cell) if re.fullmatch(r"-?\d+\.\d+", cell) else cell


def with_times(spell):
    times = [datetime.datetime.fromisoformat(f"{row[0]} {row[1]}") for row in TABLE[1:]]
    return text(
        [["Timestamp", *TABLE[0][2:]], *([spell(t), *row[2:]] for t, row in zip(times, TABLE[1:], strict=True))]
    )


def swap_marks(cell):
    return cell.translate(str.maketrans(".,", ",."))


SAME = {
    "garmin": GARMIN + CUT_ROW,
    "wrapped names": PLAIN.replace("AltMSL", '"AltMSL\n"').replace("Pitch", '"\nPitch"'),
    "semicolons": text(TABLE, ";"),
    "tabs": text(TABLE, "\t"),
    "decimal commas": text(TABLE, ";", number(swap_marks)),
    "quoted decimal commas": text(TABLE, ",", number(lambda cell: f'"{swap_marks(cell)}"')),
    "thousands commas": text(TABLE, ",", number(lambda cell: f'"{float(cell):,}"')),
    "thousands points": text(TABLE, ";", number(lambda cell: swap_marks(f"{float(cell):,}"))),
    "typographic minus": text(TABLE, ",", number(lambda cell: cell.replace("-", "\N{MINUS SIGN}"))),
    "all quoted": text(TABLE, ", ", '"{}"'.format),
    "byte-order mark": PLAIN.encode("utf-8-sig"),
    "utf-16": text(TABLE, "\t").encode("utf-16"),
    "windows code page": PLAIN.replace("NONE", "côté").encode("cp1252"),
    "windows line ends": PLAIN.replace("\n", "\r\n"),
    "old mac line ends": PLAIN.replace("\n", "\r"),
    "no last line end": PLAIN.rstrip(),
    "empty rows": PLAIN.replace("\n", "\n\n,,,\n  \n", 50) + ",,,,,,\n\n",
    "a title": "sep=,\nPitch\nPitch,and roll\n\n" + PLAIN,
    "cut off": PLAIN + CUT_ROW,
    "cut off, then padded": PLAIN + CUT_ROW + ",,,,\n",
    "cut off by a power loss": PLAIN + CUT_ROW + "\0" * 500,
    "totals": PLAIN + "Total,,55.1,1000,3,x,9\n",
    "columns reversed": text([row[::-1] for row in TABLE]),
    "capitals": PLAIN.upper(),
    "iso times": with_times(lambda time: time.isoformat() + "Z"),
    "american times": with_times(lambda time: f"{time:%m/%d/%Y %I:%M:%S %p}"),
    "german times": with_times(lambda time: f"{time:%d.%m.%Y %H:%M:%S}"),
    "unix times": with_times(lambda time: str(time.replace(tzinfo=datetime.UTC).timestamp())),
    "serial times": with_times(lambda time: str((time - datetime.datetime(1899, 12, 30)) / datetime.timedelta(1))),
}

REFUSED = {
    "it is empty": "",
    "no rows below its header": text(TABLE[:1]),
    "the nearest is 'Pitch_deg'": PLAIN.replace("Pitch", "Pitch_deg"),
    "two columns named 'Pitch'": PLAIN.replace("Roll", "pitch"),
    "if commas are also decimal marks": text(TABLE, ",", number(swap_marks)),
    r"'Pitch' holds text, such as '\(0": text(
        TABLE, ",", number(lambda cell: f"({cell[1:]})" if "-" in cell else cell)
    ),
    "'1,234' may mark decimals or thousands": "Pitch;Roll\n" + "1,234;5\n" * 100,
    "save it with seconds": with_times(lambda time: f"{time:%d/%m/%Y %H:%M}"),
    "runs backward|never advances": text([TABLE[0], *TABLE[:0:-1]]),
    "workbook": b"PK\3\4" + bytes(100),
}


@pytest.fixture
def read(tmp_path):
    def read(content, **options):
        (tmp_path / "log.csv").write_bytes(content.encode() if isinstance(content, str) else content)
        return read_log(tmp_path / "log.csv", "Pitch", **options)

    return read


@pytest.mark.parametrize("variant", SAME)
def test_a_log_saved_another_way_reads_the_same(read, variant):
    log = read(SAME[variant])
    assert (log.stretches, log.step_s) == ([(0, 120), (120, 200)], 1.0)
    assert sorted(log.columns) == ["altmsl", "hal", "pitch", "roll"]
    expected = np.array([row[2:5] for row in TABLE[1:]], np.float32)
    assert np.array_equal(log.table(["Pitch", "AltMSL", "Roll"])[:200], expected)
    options = DataOptions(channels=("Roll",))
    assert reduce_log(log, "", options)[0].digest == reduce_log(read(PLAIN), "", options)[0].digest


@pytest.mark.parametrize("cause", REFUSED)
def test_a_log_that_cannot_be_read_names_the_cause(read, cause):
    with pytest.raises(InvalidInput, match=cause):
        read(REFUSED[cause])


@pytest.mark.parametrize(
    ("clock", "stretches"),
    [
        ([0, 1, 1, 3, 4, 6, 7, 8, 9], [(0, 9)]),  # a tick repeated or skipped
        ([0, 1, 2, None, None, 5, 6, 7, 8], [(0, 9)]),
        ([0, 1, 2, None, None, 25, 26, 27, 28], [(0, 5), (5, 9)]),
        ([5, 6, 7, 8, 4, 5, 6, 7, 8], [(0, 4), (4, 9)]),
        ([0, 0, 0, 1, 1, 1, 9, 9, 9, 10, 10, 10], [(0, 6), (6, 12)]),  # several rows a tick
    ],
)
def test_gaps_in_time(read, clock, stretches):
    rows = [["" if tick is None else f"12:00:{tick:02}", str(row)] for row, tick in enumerate(clock)]
    assert read(text([["Time", "Pitch"], *rows])).stretches == stretches


def test_the_same_time_on_another_day_is_a_gap(read):
    assert read(text(cells()[:151]) + text(cells()[151:]).replace("03-06", "03-09")).stretches == [(0, 150), (150, 200)]


@pytest.mark.parametrize("cell", ["", "n/a", "NaN", "inf", "3.4e38", "#DIV/0!", "ca. 3", "1,2,3"])
def test_a_bad_target_is_a_gap_and_a_bad_input_is_missing(read, cell):
    table = cells()
    table[51][2] = cell
    table[91][4] = cell.replace(",", " or ")
    log = read(text(table))
    assert log.stretches == [(0, 50), (51, 200)]
    assert np.isnan(log.columns["roll"][90])


@settings(max_examples=200, deadline=None, derandomize=True, suppress_health_check=list(HealthCheck))
@given(
    st.lists(
        st.tuples(st.integers(0, 400), st.sampled_from([*'",;\n\0.:-e9*^$ ', "\n" * 200, "Pitch", ""])), max_size=8
    )
)
def test_a_mangled_log_is_read_or_refused(read, edits):
    content = text(cells(rows=6))
    for at, insert in edits:
        content = content[:at] + insert + content[at + 2 :]
    try:
        log = read(content)
    except InvalidInput:
        return
    assert all(np.isfinite(log.columns["pitch"][first:end]).all() for first, end in log.stretches)


def test_column_names_are_only_names(read):
    log = read(PLAIN.replace("AltMSL", "*").replace("Roll", "^.*$"))
    assert np.array_equal(log.table(["*", "^.*$"]), read(PLAIN).table(["AltMSL", "Roll"]))
