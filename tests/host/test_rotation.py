"""What the history says of rows that are missing beside those that have made room."""

import pytest

from evoring.host.history.files import Files
from evoring.host.history.folder import find
from tests.host.fixtures.history import add, read, session


def test_a_lost_segment_that_directly_follows_rotated_ones_is_not_called_rotated(tmp_path):
    async def work(log):
        for first in range(1, 20_000, 500):
            add(log, range(first, first + 500))
            await log.sizes()

    session(tmp_path, work, 300_000)
    _, before = read([tmp_path], {0: 20_000})
    assert before.notes == [f"{before.missing:,} rows were rotated away: peer 0"]
    min(tmp_path.glob("*.rows")).unlink()
    rows, after = read([tmp_path], {0: 20_000})
    assert rows and after.missing > before.missing
    assert any("lost" in each for each in after.notes), after.notes


UNSURE = "100 rows were rotated away, or lost with a crash or a failing disk: peer 0"


def four_segments(folder):
    for first in range(1, 400, 100):
        session(folder, lambda log, first=first: add(log, range(first, first + 100)))
    return sorted(folder.glob("*.rows"))


@pytest.mark.parametrize("lost", range(4))
def test_just_the_rows_that_made_room_are_said_to_have(tmp_path, lost):
    four_segments(tmp_path)[lost].unlink()
    Files(tmp_path, 1).make_room()
    assert read([tmp_path], {0: 400})[1].notes == ["300 rows were rotated away: peer 0", UNSURE]


@pytest.mark.parametrize("moved", range(4))
def test_the_marks_of_two_disks_are_merged_as_they_are_copied(tmp_path, moved):
    segment = four_segments(one := tmp_path / "one")[moved]
    (two := tmp_path / "two").mkdir()
    segment.rename(two / segment.name)
    for folder in (one, two):
        Files(folder, 1).make_room()
    sender, holder = (two, Files(one, 1)) if moved == 3 else (one, Files(two, 1))
    for name, size in Files(sender, 1).sizes.items():
        assert holder.keep(name, 0, find(sender, name)[name]) >= size
    assert read([holder.path], {0: 400})[1].notes == ["400 rows were rotated away: peer 0"]
    assert len(holder.sizes) == 2


def test_an_empty_mark_is_copied_and_vouches_for_no_row(tmp_path):
    first, *_ = four_segments(tmp_path)
    first.unlink()
    assert Files(tmp_path, 1e9).keep(first.with_suffix(".rotated").name, 0, b"\n") == 1
    assert read([tmp_path], {0: 400})[1].notes == [UNSURE]
