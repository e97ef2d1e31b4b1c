"""A data folder that an earlier release wrote opens whole. If this fails, mend the code and leave the folder alone."""

import json
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import msgspec
import pytest

from evoring.host.folder import DATABASE
from evoring.model.files import load_run
from evoring.model.record import Body, Record
from evoring.peer.archive import best_copy
from evoring.peer.membership import gossip
from evoring.peer.membership.members import MemberState
from evoring.peer.quorum import stored
from evoring.peer.search import claims
from evoring.peer.snapshots.manifest import Head
from evoring.peer.storage import meta, schema
from evoring.peer.termination import progress
from evoring.results.collect import from_disks, untouched
from tests.ring.harness import events, until
from tests.stored.write import answers, layouts, serving

META_TYPES = {
    best_copy.KEY: Record,
    claims.KEY: dict[int, bytes],
    progress.KEY: progress.ProgressSnapshot,
    stored.FORMAT_1: stored.RunState1,
    gossip.KEY: list[MemberState],
    "head": Head,
    "slots": bytes,
}
RENAMED = {
    "Champion": "Best", "Horizon": "Watermark", "Life": "Session", "Lineage": "VersionVector",
    "Presence": "MemberState",
    "Sheet": "ProgressSnapshot", "boot": "incarnation", "horizon": "watermark", "life": "session", "lineage": "vector",
}  # fmt: skip
STORED = {
    "Best", "Body", "Head", "MemberState", "ProgressSnapshot", "Record", "Row", "Sample", "Session", "Stamp",
    "VersionVector", "Waiting", "Watermark",
}  # fmt: skip
MIGRATED_AWAY = {("ProgressSnapshot", "bar_sample"), ("Row", "fill_percent")}


@pytest.fixture(params=["format-1"])
def folder(request, tmp_path):
    return shutil.copytree(Path(__file__).parent / request.param, tmp_path / "copy")


def test_a_peer_resumes_with_everything_that_was_stored(folder):
    with serving(folder, evaluations=0) as client:
        report = until(lambda: client.this_peer().restart, "the restart report")
        assert (report.outcome, report.source, report.unreadable) == ("resumed", "disk", 0)
        assert answers(client) == json.loads((folder / "answers.json").read_bytes())
    assert events(folder / "events.jsonl", "disk_error") == []


def test_every_named_value_still_decodes(folder):
    """A peer takes a value that it cannot verify for an absent one, and would not complain."""
    with closing(sqlite3.connect(folder / "data" / DATABASE)) as connection:
        schema.create(connection)
        kinds = {key: key.partition("/")[0] for key in meta.keys(connection, "")}
        assert set(kinds.values()) == META_TYPES.keys()
        assert [key for key, kind in kinds.items() if not meta.get(connection, key, META_TYPES[kind])] == []


def test_no_stored_field_has_moved_or_gone(folder):
    """Messages are not stored, and peers of another wire version refuse each other."""
    now, then = layouts(), stored_layouts(folder)
    kept = {name for kind in [*META_TYPES.values(), Body] for name in structs_in(msgspec.inspect.type_info(kind))}
    assert kept >= STORED
    run_state = msgspec.inspect.type_info(stored.RunState1).item_types  # read as tuples, so only their places count
    assert (len(run_state), len(run_state[2].types[0].item_types)) == (len(then["Facts"]), len(then["Rules"]))
    then = {name: then[name] for name in STORED}
    then = {name: [field for field in fields if (name, field) not in MIGRATED_AWAY] for name, fields in then.items()}
    assert {name: now[name][: len(fields)] for name, fields in then.items()} == then


def test_the_migrated_ledger_holds_what_it_did(folder):
    with untouched(folder / "data" / DATABASE) as connection:
        (value,) = connection.execute("SELECT value FROM main.meta WHERE key = 'ledger'").fetchone()
        viewed = meta.get(connection, progress.KEY, progress.ProgressSnapshot)
    with closing(sqlite3.connect(folder / "data" / DATABASE)) as connection:
        schema.create(connection)
        assert meta.get(connection, progress.KEY, progress.ProgressSnapshot) == viewed
    names = stored_layouts(folder)
    sheet = dict(zip(names["ProgressSnapshot"], msgspec.msgpack.decode(value), strict=True))
    row = dict(zip(names["Row"], sheet["rows"][0], strict=True))
    assert (viewed.elapsed_s, len(viewed.history)) == (sheet["elapsed_s"], len(sheet["history"]))
    assert [name for name in row if getattr(viewed.rows[0], name, None) != row[name]] == ["fill_percent"]


def test_the_disks_of_a_stopped_ring_export_all_their_entries_as_they_are(folder):
    before = (folder / "data" / DATABASE).read_bytes()
    collected = from_disks(load_run(folder / "run.toml"), [folder / "data"], 3)
    entries = json.loads((folder / "answers.json").read_bytes())["archive"]
    assert sorted((each.id, each.fitness) for each in collected.candidates) == sorted((e[0], e[1]) for e in entries)
    assert (folder / "data" / DATABASE).read_bytes() == before


def stored_layouts(folder):
    """Under today's names. Only a field's place is stored."""
    then = json.loads((folder / "layouts.json").read_bytes())
    return {RENAMED.get(name, name): [RENAMED.get(each, each) for each in fields] for name, fields in then.items()}


def structs_in(info):
    if isinstance(info, msgspec.inspect.StructType):
        yield info.cls.__name__
    parts = info if isinstance(info, tuple) else msgspec.structs.astuple(info)
    for part in parts:
        if isinstance(part, tuple | msgspec.inspect.Type | msgspec.inspect.Field):
            yield from structs_in(part)
