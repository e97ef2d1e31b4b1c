"""The evaluations since the last improvement outlast a migration."""

import sqlite3
from contextlib import closing
from typing import Any

from evoring.host.folder import DATABASE
from evoring.migrate import format2
from evoring.peer.storage import meta
from evoring.peer.termination.progress import KEY, ProgressSnapshot
from evoring.peer.termination.stall import Stall


def test_the_stall_of_format_2_is_taken_over(sample):
    with closing(sqlite3.connect(min(sample(2).glob(f"*/{DATABASE}")))) as connection:
        table, then = meta.get(connection, KEY, list[Any]), meta.get(connection, KEY, ProgressSnapshot)
        assert len(table[6]) == 3
        table[6] = [1.0, sum(row.evaluations for row in then.rows) - 600, 20.0]
        meta.put(connection, KEY, table)
        format2.count_the_stall(connection, None)
        stall = Stall()
        stall.merge(meta.get(connection, KEY, ProgressSnapshot).improvement)
    assert (stall.evaluations, stall.seconds(50.0)) == (600, 30.0)
