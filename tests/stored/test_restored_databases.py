"""A released version's database opens, whatever the event log beside it says."""

import json
import sqlite3
from contextlib import closing

import pytest

from evoring.host.folder import DataFolder
from evoring.host.owner import owned
from evoring.model.files import load_run
from tests.disks import from_disks
from tests.stored.write import data_folders

LATER = 1_799_200_000.0  # than both samples


def start_the_emptied_ring(data):
    events = [{"event": "boot", "life": 1}, {"event": "restart", "outcome": "new", "life": 1}, {"event": "started"}]
    (data / "events.jsonl").write_text("".join(json.dumps({"time": LATER} | each) + "\n" for each in events))


@pytest.mark.parametrize(("format", "name"), [(1, "data"), (2, "peer-0")])
def test_a_backup_that_is_put_beside_the_log_of_a_later_start_is_taken(sample, format, name):
    start_the_emptied_ring(data := sample(format) / name)
    with closing(DataFolder(data, "stored", None)) as folder, closing(sqlite3.connect(data / "peer.db")) as connection:
        owned(folder, load_run(data.parent / "run.toml")).check(connection)  # which raises a refusal


def test_it_is_read_from_the_stopped_disks_too(sample):
    start_the_emptied_ring((ring := sample(2)) / "peer-0")
    assert from_disks(load_run(ring / "run.toml"), [ring / name for name in data_folders()], 1).candidates
