"""A stored struct is an array, so a field may be appended with a default. Any other change needs a migration."""

import json
import re

import pytest

from evoring.host.folder import DATABASE
from evoring.host.stopped import untouched
from evoring.model.files import load_run
from evoring.peer.storage import meta
from tests.stored.conftest import SAMPLES
from tests.stored.layouts import META_TYPES, layouts

RENAMED = {
    "Champion": "Best", "Horizon": "Watermark", "Life": "Session", "Lineage": "VersionVector",
    "Presence": "MemberState", "term": "rules_version", "period": "continuation",
    "Sheet": "ProgressSnapshot", "boot": "incarnation", "horizon": "watermark", "life": "session", "lineage": "vector",
    "Course": "IslandStats", "courses": "island_stats", "carried": "transferred", "outsiders": "other_refs",
    "moved_in": "folder",
}  # fmt: skip
MIGRATED_AWAY = {
    ("ProgressSnapshot", "bar_sample"),
    ("Row", "fill_percent"),
    ("Proposal", "config"),
    ("Coverage", "ancestry"),
    *(("Imports", field) for field in ("damaged", "copies", "copied", "versions", "heirs")),
}  # each by a step of the migrator, with a test
NO_LONGER_READ = {"FolderVersions", "Reach", "Version"}  # keys in `meta`, and structs that only they held
STORED_IN_FORMAT_1 = {
    "Best", "Body", "Head", "MemberState", "ProgressSnapshot", "Record", "Row", "Sample", "Session", "Stamp",
    "VersionVector", "Waiting", "Watermark",
}  # fmt: skip


@pytest.mark.parametrize("format", SAMPLES)
def test_every_named_value_still_decodes(sample, format):
    """A peer takes a value that it cannot verify for an absent one, and would not complain."""
    databases = list(sample(format).glob(f"*/{DATABASE}"))
    assert databases
    for database in databases:
        with untouched(database, load_run(database.parents[1] / "run.toml")) as connection:
            kinds = {key: re.sub("/.*", "/", key) for key in meta.keys(connection, "")}
            assert {"ledger", "members", "head/", "slots/"} <= set(kinds.values())
            read = {key: META_TYPES[kind] for key, kind in kinds.items() if kind not in NO_LONGER_READ}
            assert [key for key, kind in read.items() if meta.get(connection, key, kind) is None] == []


@pytest.mark.parametrize("format", SAMPLES)
def test_no_stored_field_has_moved_or_gone(sample, format):
    written = json.loads((sample(format) / "layouts.json").read_bytes())
    then = {RENAMED.get(name, name): [RENAMED.get(each, each) for each in fields] for name, fields in written.items()}
    names = (STORED_IN_FORMAT_1 if format == 1 else then.keys()) - NO_LONGER_READ
    then = {name: [field for field in then[name] if (name, field) not in MIGRATED_AWAY] for name in names}
    now = layouts()
    assert {name: now[name][: len(fields)] for name, fields in then.items()} == then
