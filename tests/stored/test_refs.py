"""Refs have grown by a digest, so every stored one is padded."""

import pytest

from evoring.host.folder import DATABASE
from evoring.host.stopped import untouched
from evoring.model.files import load_run
from evoring.peer.island_replication.store import read_everything
from evoring.peer.storage import archive, blobs
from tests.stored.conftest import SAMPLES


@pytest.mark.parametrize("format", SAMPLES)
def test_every_ref_of_a_released_format_still_names_its_record(sample, format):
    found = []
    for database in sample(format).glob(f"*/{DATABASE}"):
        with untouched(database, load_run(database.parents[1] / "run.toml")) as connection:
            found += [archive.get(connection, id).ref == ref for id, ref in archive.refs(connection).items()]
            for owner, manifests in read_everything(connection)[0].items():
                for manifest in manifests.values():
                    head = manifest.head
                    parents = [ref for child in head.waiting for ref in child.parents]
                    refs = [*manifest.refs(), *head.outbox, *head.lineage_bests, *head.to_retry, *parents]
                    found += [blobs.get(connection, owner, ref).ref == ref for ref in refs]
    assert len(found) > 20 and all(found)


@pytest.mark.parametrize("format", SAMPLES)
def test_refs_are_listed_without_reading_any_weights(sample, format):
    """In a row the digest comes after the weights, and SQLite reaches it only through all their pages."""
    database = next(sample(format).glob(f"*/{DATABASE}"))
    with untouched(database, load_run(database.parents[1] / "run.toml")) as connection:
        connection.set_trace_callback((queries := []).append)
        archive.refs(connection)
        connection.set_trace_callback(None)
        ((*_, plan),) = connection.execute(f"EXPLAIN QUERY PLAN {queries[0]}")
        assert "COVERING INDEX" in plan
