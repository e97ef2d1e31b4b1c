"""A log that cannot be written back takes no commit, not even one that would free room. So that never happens."""

import contextlib
import itertools
import resource
import shutil

import pytest

from evoring.host.database import Database
from tests.host.fixtures.disk import create, put, rows


@contextlib.contextmanager
def files_of_at_most(size_bytes):
    before = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size_bytes, before[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, before)


def fill(database):
    """Gives the rows that were committed."""
    numbers, committed = itertools.count(), []
    for size in (500_000, 20_000, 10):
        while not database.write([put(number := next(numbers), size)])[0].error:
            committed.append(number)
            database.checkpoint_if_due()
    return committed


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_database_that_has_filled_its_disk_can_delete_and_go_on(tmp_path, is_killed):
    (folder := tmp_path / "first").mkdir()
    with contextlib.ExitStack() as stack, files_of_at_most(20_000_000):
        database = stack.enter_context(contextlib.closing(Database(folder / "peer.db", lambda: None)))
        database.write([create])
        committed = fill(database)
        if is_killed:
            folder = shutil.copytree(folder, tmp_path / "second")
            database = stack.enter_context(contextlib.closing(Database(folder / "peer.db", lambda: None)))
        assert database.read(rows).value == committed
        assert not database.write([lambda connection: connection.execute("DELETE FROM t WHERE n < 10")])[0].error
        assert not database.write([put(0, 500_000)])[0].error
