"""What 0.2.0 stored: a ring of one."""

import json
import sqlite3
from contextlib import closing

import msgspec
import pytest

from evoring.host.folder import DATABASE
from evoring.host.stopped import untouched
from evoring.model.files import load_run
from evoring.peer.storage import meta
from evoring.peer.termination import progress
from tests.disks import from_disks
from tests.ring.harness import PATIENCE_S, events, until
from tests.stored.write import serving


@pytest.fixture
def folder(sample):
    return sample(1)


def test_a_peer_resumes_with_everything_that_was_stored(folder):
    (folder / "ration").write_text("0")
    with serving(folder, ["data"]) as ((process,), (client,)):
        until(lambda: client.this_peer().voting, "the peer to vote")
        report = until(lambda: client.this_peer().restart, "the restart report")
        assert (report.outcome, report.source, report.unreadable) == ("resumed", "disk", 0)
        assert answers(client) == json.loads((folder / "answers.json").read_bytes())
        process.terminate()
        assert process.wait(PATIENCE_S) == 0
    assert events(folder / "data" / "events.jsonl", "disk_error") == []


def test_the_migrated_ledger_holds_what_it_did(folder):
    with untouched(folder / "data" / DATABASE) as connection:
        viewed = meta.get(connection, progress.KEY, progress.ProgressSnapshot)
    with closing(sqlite3.connect(folder / "data" / DATABASE)) as connection:
        (value,) = connection.execute("SELECT value FROM meta WHERE key = 'ledger'").fetchone()
    names = json.loads((folder / "layouts.json").read_bytes())
    sheet = dict(zip(names["Sheet"], msgspec.msgpack.decode(value), strict=True))
    row = dict(zip(names["Row"], sheet["rows"][0], strict=True))
    row["incarnation"], row["session"] = row.pop("boot"), row.pop("life")
    assert (viewed.elapsed_s, len(viewed.history)) == (sheet["elapsed_s"], len(sheet["history"]))
    assert [name for name in row if getattr(viewed.rows[0], name, None) != row[name]] == ["fill_percent"]


def test_the_disks_of_a_stopped_ring_export_all_their_entries_as_they_are(folder):
    before = (folder / "data" / DATABASE).read_bytes()
    collected = from_disks(load_run(folder / "run.toml"), [folder / "data"], 3)
    entries = json.loads((folder / "answers.json").read_bytes())["archive"]
    assert sorted((each.id, each.fitness) for each in collected.candidates) == sorted((e[0], e[1]) for e in entries)
    assert (folder / "data" / DATABASE).read_bytes() == before


def answers(client):
    entries = [client.get(each.id) for each in client.archive()]
    told = {
        "evaluations": client.this_peer().evaluations,
        "stop_rules": client.status().stop,
        "best": client.best().id,
        "islands": [sorted(each.id for each in island) for island in client.islands().islands],
        "archive": [[e.id, e.fitness, e.structure, e.metrics, e.parents, client.weights(e.id)] for e in entries],
    }
    return msgspec.json.decode(msgspec.json.encode(told))
