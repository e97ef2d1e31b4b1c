"""No connection to a database is left to the collector, which warns of it from Python 3.13 on."""

import errno
import sqlite3

import pytest

from evoring.host.database import Database


def test_the_empty_database_of_a_full_disk_is_closed_after_each_read(tmp_path):
    def prepare():
        raise OSError(errno.ENOSPC, "full")

    connection = Database(tmp_path / "peer.db", prepare).read(lambda connection: connection).value
    with pytest.raises(sqlite3.ProgrammingError, match="closed"):
        connection.execute("SELECT 1")
