"""Gives a disk the archive and the full claim set that it would hold after weeks of search."""

import functools
import sqlite3
from collections.abc import Iterator
from random import Random

from evoring.model.candidate import Result, Structure, canonical, structure_id
from evoring.model.record import Record, seal
from evoring.peer.membership.config import Config
from evoring.peer.membership.place import Place
from evoring.peer.membership.placement import Row, positions
from evoring.peer.search import claims, known
from evoring.peer.storage import archive, meta, schema
from evoring.proving.scenario import RingSettings, Scenario
from evoring.proving.workload import weights_of

_IDS_PER_MB = 20_000  # three weeks leave a peer 100 MB of archive, and 2 million ids of its own
_OVERHEAD_BYTES = 100  # of an entry, beside its weights


def fill(connection: sqlite3.Connection, scenario: Scenario, peer: int) -> None:
    """Each entry goes to its usual holders, and ranks below all that the workload will find."""
    connection.execute("BEGIN")
    schema.create(connection)
    for record in _records(scenario, peer):
        archive.put(connection, record, scenario.search.problem.sign, archive.Retention.ARCHIVED)
    _fill_known(connection, scenario.ring, peer)
    connection.execute("COMMIT")


def _fill_known(connection: sqlite3.Connection, ring: RingSettings, peer: int) -> None:
    first = (positions(ring.peers)[peer] + 1 - claims.REPLICAS) * known.BUCKETS // ring.peers
    span = range(first, first + min(known.BUCKETS, claims.REPLICAS * known.BUCKETS // ring.peers + 2))
    count = int(ring.aged_archive_mb * _IDS_PER_MB * ring.peers / known.BUCKETS)
    on_disk_bytes = max(0, count - known.IN_MEMORY // len(span)) * known.MARK_BYTES
    recent = {}
    for bucket in (each % known.BUCKETS for each in span):
        marks = Random(bucket).randbytes(count * known.MARK_BYTES)
        recent[bucket] = marks[on_disk_bytes:]
        if on_disk_bytes:
            meta.put(connection, known.key_of(bucket), marks[:on_disk_bytes])
    meta.put(connection, known.KEY, (dict.fromkeys(recent, count), recent, False))


def _records(scenario: Scenario, peer: int) -> Iterator[Record]:
    ring, weights_bytes = scenario.ring, scenario.workload.weights_bytes
    copies = min(scenario.search.archive.copies, ring.peers)
    total = int(ring.aged_archive_mb * 1e6 / (weights_bytes + _OVERHEAD_BYTES) * ring.peers / copies)
    for segment, numbers in enumerate(_numbers_by_segment(total, ring.peers)):
        if peer in _usual_holders(ring, copies)[segment]:
            for number in numbers:
                id = structure_id(_structure(number))
                result = Result(scenario.search.problem.sign * (number / total - 2), weights_of(id, weights_bytes))
                yield seal(id, canonical(_structure(number)), (), result)


def _structure(number: int) -> Structure:
    return {"kind": "aged", "n": number}


@functools.lru_cache(maxsize=1)
def _numbers_by_segment(total: int, peers: int) -> list[list[int]]:
    roster = Config.of_roster(peers)
    numbers: list[list[int]] = [[] for _ in range(peers)]
    for number in range(total):
        numbers[roster.spans[roster.span_of(structure_id(_structure(number)))]].append(number)
    return numbers


@functools.lru_cache(maxsize=1)
def _usual_holders(ring: RingSettings, copies: int) -> list[Row]:
    places = {peer: Place.labelled(ring.zone_of(peer), f"host{ring.host_of(peer)}", 1) for peer in range(ring.peers)}
    return [row[:copies] for row in Config.of_roster(ring.peers).placed(places).placement(max(copies, 2)).entries]
