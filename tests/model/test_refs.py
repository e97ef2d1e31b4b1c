import itertools
import struct
import zlib
from random import Random

from evoring import Result
from evoring.model.record import parse_ref, seal


def test_two_results_of_one_id_whose_crcs_collide_have_different_refs():
    rng, seen = Random(1), {}
    for _ in itertools.count():
        record = seal(bytes(16), b"1", (), Result(1.0, rng.randbytes(8)))
        crc = zlib.crc32(record.id + struct.pack("<d", record.fitness) + record.body)
        if (other := seen.setdefault(crc, record)) is not record:
            break
    assert other.body != record.body and other.digest != record.digest
    assert parse_ref(record.ref) == (record.id, record.checksum, record.digest)
