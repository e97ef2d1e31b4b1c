"""Damage to the tables' own description."""

import sqlite3

import pytest

from evoring.model.candidate import Result
from evoring.model.record import seal
from evoring.peer.storage import archive, schema
from evoring.peer.storage.salvage import salvage
from evoring.proving.sim.disk import Medium


@pytest.mark.parametrize("name", [b"key TEXT", b"checksum INTEGER, body", b"body BLOB, UNIQUE"])
def test_a_flipped_bit_in_the_name_of_a_column_is_found_before_a_row_is_needed(name):
    connection, damaged = Medium().connection, Medium().connection
    schema.create(connection)
    assert schema.verify(connection)
    image = bytearray(connection.serialize())
    image[image.index(name)] ^= 1
    damaged.deserialize(image)
    with pytest.raises(sqlite3.DatabaseError, match="no such column"):
        schema.verify(damaged)


def test_a_flipped_bit_in_the_type_of_the_fitness_is_found_and_costs_no_whole_number():
    connection, damaged, rebuilt = Medium().connection, Medium().connection, Medium().connection
    schema.create(connection)
    archive.put(connection, record := seal(bytes(16), b"1", (), Result(4.0)), 1.0, archive.Retention.PINNED)
    image = bytearray(connection.serialize())
    image[image.index(b"REAL, size") + 3] ^= 4
    damaged.deserialize(image)
    with pytest.raises(sqlite3.DatabaseError, match=r"type of archive\.fitness"):
        schema.verify(damaged)
    salvage(damaged, rebuilt)
    assert list(archive.read_all(rebuilt)) == [record]
