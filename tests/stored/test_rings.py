"""In each format since 2: a ring that had grown and been configured, with three peers killed and one cut off."""

import json
import shutil
import sqlite3
from contextlib import closing

import pytest

from evoring.host import mark
from evoring.host.folder import DATABASE
from evoring.host.stopped import untouched
from evoring.model.errors import Conflict
from evoring.model.export import read_candidate, read_manifest
from evoring.model.files import load_run
from evoring.peer.island_replication.store import read_everything
from evoring.peer.storage import meta
from evoring.results.elites import elites_of
from evoring.results.seal.folders import Folders
from evoring.results.seal.spools import trusted_outcomes
from tests.disks import from_disks
from tests.ring.harness import contents, events, until
from tests.stored.conftest import RELEASED, SAMPLES
from tests.stored.write import answers, await_rest, data_folders, serving

ELITES = {"front", "niches"}


@pytest.fixture(params=SAMPLES[1:])
def folder(sample, request):
    return sample(request.param)


def test_the_ring_resumes_with_everything_that_was_stored_and_goes_on(folder, tmp_path):
    then = json.loads((folder / "answers.json").read_bytes())
    archived, spooled = archived_in(shutil.copytree(folder, tmp_path / "copy")), spooled_in(folder)
    assert len(archived) > 20
    for name in data_folders():
        mark_as_the_original(folder / name)
    with serving(folder, data_folders()) as (_, clients):
        await_rest(clients)
        reports = [until(lambda each=each: each.this_peer().restart, "the restart report") for each in clients]
        assert {(report.outcome, report.unreadable) for report in reports} == {("resumed", 0)}
        until(lambda: clients[0].top(12).exact_to == then["exact_to"], "an exact list", 30)
        await_elites(clients[0], then)
        now = without_recovered_rows(until(lambda: answers(clients), "the answers"), then, spooled)
        for islands in (*now["islands"], *then["islands"]):
            islands[0] = len(islands[0])  # the first takes migrants even at rest, the other does not
        assert now == then
        assert {each.id for each in clients[0].archive() if each.archived} >= archived
        (folder / "go").touch()
        until(lambda: clients[3].best().fitness < then["top"][0][1], "a better result")
    assert [events(folder / name / "events.jsonl", "disk_error") for name in data_folders()] == [[]] * 4


@pytest.mark.parametrize("format", SAMPLES[2:])
def test_a_backup_of_the_ring_has_everything_that_was_stored_after_recover(sample, tmp_path, format):
    """Since format 3 a folder can tell that it is a copy, as the sample's are."""
    folder = sample(format)
    then = json.loads((folder / "answers.json").read_bytes())
    archived, spooled = archived_in(shutil.copytree(folder, tmp_path / "copy")), spooled_in(folder)
    with serving(folder, data_folders()) as (_, clients):
        until(lambda: all(each.status().up == len(clients) for each in clients), "every peer to see all")
        until(lambda: clients[0].recover(confirm=True), "recover")
        await_rest(clients)
        until(lambda: [each.id for each in clients[0].top(12).candidates] == [row[0] for row in then["top"]], "top")
        await_elites(clients[0], then)
        now = without_recovered_rows(until(lambda: answers(clients), "the answers"), then, spooled)
        kept = ("ids", "evaluations", "total", "members", "stop_rules", "settings", "best", "top", "history")
        assert {key: now[key] for key in kept} == {key: then[key] for key in kept}
        assert {each.id for each in clients[0].archive() if each.archived} >= archived


def test_its_disks_give_the_same_leaders_and_stay_as_they_are(folder):
    before, top = contents(folder), json.loads((folder / "answers.json").read_bytes())["top"]
    collected = from_disks(load_run(folder / "run.toml"), [folder / name for name in data_folders()], len(top))
    assert [[each.id, each.fitness] for each in collected.candidates[: len(top)]] == [each[:2] for each in top]
    assert contents(folder) == before


@pytest.mark.parametrize("format", SAMPLES[3:])
def test_its_disks_give_the_same_front_and_niches(sample, format):
    folder = sample(format)
    run, then = load_run(folder / "run.toml"), json.loads((folder / "answers.json").read_bytes())
    with Folders(run, [folder / name for name in data_folders()]) as source:
        for name in ELITES:
            assert [each.id for each in elites_of(run, source, name).candidates] == [row[0] for row in then[name]]


@pytest.mark.parametrize("format", RELEASED[5:])
def test_its_disks_have_the_costs_and_the_paid_children(sample, format):
    folder = sample(format)
    for name in data_folders():
        with untouched(folder / name / DATABASE) as connection:
            heads = [each.head for versions in read_everything(connection)[0].values() for each in versions.values()]
        assert all(head.cost > 0 for head in heads)
        assert {child.receipt.cost for head in heads for child in head.waiting if child.parents} == {0.25}


def test_its_export_is_read_whole(folder):
    export = folder / "export"
    manifest, written = read_manifest(export), json.loads((export / "export.json").read_bytes())
    candidates = [read_candidate(export, entry) for entry in manifest.candidates]
    assert [each.id for each in candidates] == [each["id"] for each in written["candidates"]]
    assert [each.weights for each in candidates] == [
        repr(each.structure["x"]).encode().ljust(int(each.metrics.get("bytes", 0))) for each in candidates
    ]
    assert (len(candidates), manifest.exact_to, manifest.problem.direction) == (3, written["exact_to"], "minimize")


def test_its_ticket_keeps_the_run_from_beginning_again_on_empty_disks(sample):
    folder = sample(3)
    with serving(folder, ["empty-0", "empty-1", "empty-2"]) as (_, clients), pytest.raises(Conflict, match="before"):
        until(lambda: clients[0].start() or True, "an answer")


def spooled_in(folder):
    return {each.id.hex() for name in data_folders() for each in trusted_outcomes(folder / name)}


def without_recovered_rows(now, then, spooled):
    """Up to 0.4.0, a kill cost the last rows of the history. Each may now come back from a spool, once."""
    for id in spooled.intersection(now["history"]).difference(then["history"]):
        now["history"].remove(id)
    return now


def await_elites(client, then):
    """A live front may be 5 s behind, and the peer that was cut off has just delivered its results."""
    for name in ELITES & then.keys():
        read, ids = getattr(client, name), [row[0] for row in then[name]]
        until(lambda read=read, ids=ids: [each.id for each in read().candidates] == ids, f"the {name}")


def mark_as_the_original(data):
    """An upgrade finds the very folders that the last release wrote. Format 2 has no mark to tell them by."""
    with closing(sqlite3.connect(data / mark.DATABASE)) as connection, connection:
        if meta.get(connection, meta.MARK, str):
            mark.prepare(data)
            meta.put(connection, meta.MARK, mark.mark_of(data))


def archived_in(folder):
    ids = set()
    for database in folder.glob("*/peer.db"):
        with closing(sqlite3.connect(database)) as connection:
            ids |= {id.hex() for (id,) in connection.execute("SELECT id FROM archive WHERE retention = 68")}
    return ids
