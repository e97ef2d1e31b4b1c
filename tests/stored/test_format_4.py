"""A folder of format 4 opens without a write, and takes the present format before anything is stored in it."""

import errno
from pathlib import Path

import pytest

from evoring.peer.ports import DiskDamaged
from evoring.peer.storage import meta, schema
from tests.ring.harness import contents
from tests.stored.fixtures import migration as migration_fixtures
from tests.stored.fixtures.migration import damage, opened, rows, viewed


@pytest.fixture
def data(sample):
    return sample(4) / "peer-1"


def without_the_format(found):
    return {row for row in found if row[:2] != ("meta", schema.FORMAT)}


def test_it_is_read_as_it_is_and_the_first_write_raises_its_format(data):
    before, seen = contents(data), viewed(data)
    assert contents(data) == before and len(seen) > 50
    with opened(data) as database:
        assert database.read(rows).value == seen
        assert database.read(schema.version_of).value == 4
        assert database.write([lambda connection: meta.put(connection, "going", 1)])[0].error is None
        assert database.read(schema.version_of).value == schema.VERSION > 4
    assert (data / f"evoring-v{schema.VERSION}.peer-1.run-stored").exists()


def test_it_opens_on_a_disk_that_has_no_room_for_a_label(data, monkeypatch):
    def touch(path, *_, **__):
        if not path.exists():
            raise OSError(errno.ENOSPC, "No space left on device")

    wanted = viewed(data)
    monkeypatch.setattr(Path, "touch", touch)
    with opened(data) as database:
        assert database.read(rows).value == wanted


def flip_the_number(connection, file):
    file.seek(63)
    file.write(b"\x05")


@pytest.mark.parametrize(
    "how", [migration_fixtures.zero_the_index_of_the_entries, flip_the_number, migration_fixtures.zero_the_number]
)
def test_a_damaged_database_gives_up_every_intact_row(data, how):
    wanted = without_the_format(viewed(data))
    damage(data, how)
    assert without_the_format(viewed(data)) == wanted
    with opened(data) as database:
        assert isinstance(database.read(schema.verify).error, DiskDamaged)
        assert database.rescue().error is None
        assert without_the_format(database.read(rows).value) == wanted
        assert database.read(schema.version_of).value == schema.VERSION
