"""Damage to the tables' own description."""

import sqlite3

import pytest

from evoring.peer.storage import schema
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
