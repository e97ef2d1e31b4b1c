"""Gives a disk the archive and the full claim set that it would hold after weeks of search."""

import functools
import sqlite3
from collections.abc import Iterator
from random import Random

from evoring.model.candidate import Result, Structure, canonical, structure_id
from evoring.model.record import Record, seal
from evoring.peer.evolve import claims, idset
from evoring.peer.ring.placement import ring_order, segment_of
from evoring.peer.storage import archive, meta, schema
from evoring.proving.scenario import RingSettings, Scenario
from evoring.proving.workload import weights_of

_OVERHEAD_BYTES = 100  # of an entry, beside its weights


def fill(connection: sqlite3.Connection, scenario: Scenario, peer: int) -> None:
    """Each entry goes to its usual holders, and ranks below all that the workload will find."""
    connection.execute("BEGIN")
    schema.create(connection)
    archive.put(connection, _records(scenario, peer), scenario.search.problem.sign)
    rng = Random(f"claims/{peer}")
    known = {bucket: rng.randbytes(idset.BUCKET_BYTES) for bucket in range(claims.KNOWN_BUCKETS)}
    meta.put(connection, claims.KEY, known)
    connection.execute("COMMIT")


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
    numbers: list[list[int]] = [[] for _ in range(peers)]
    for number in range(total):
        numbers[segment_of(structure_id(_structure(number)), peers)].append(number)
    return numbers


@functools.lru_cache(maxsize=1)
def _usual_holders(ring: RingSettings, copies: int) -> list[list[int]]:
    """By segment: the first peers clockwise, each on a host of its own while there are such."""
    order, holders = ring_order(ring.peers), []
    for segment in range(ring.peers):
        clockwise = order[segment:] + order[:segment]
        first_of_host: dict[int, int] = {}
        for peer in clockwise:
            first_of_host.setdefault(ring.host_of(peer), peer)
            if len(first_of_host) == copies:
                break
        holders.append(list(dict.fromkeys([*first_of_host.values(), *clockwise[: 2 * copies]]))[:copies])
    return holders
