"""A gathered result stands for the disks only while it is of the last finish, and adds to them after that."""

import shutil
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from evoring.cli import run as command
from evoring.launch.folder import RingFolder
from evoring.model.search import Contacts
from evoring.model.views import Listed
from evoring.peer.consensus import stored
from evoring.peer.consensus.run_state import RunState
from evoring.peer.membership.config import Config, Phase
from evoring.results import gathered
from evoring.results.backup import taking
from evoring.results.backup.restoring import restore
from evoring.results.collect import from_seal
from evoring.results.seal.folders import Folders
from tests.results.fixtures.backup import back_up
from tests.results.fixtures.export import hill_ring, put
from tests.results.fixtures.incomplete import ENTRIES, disk
from tests.ring.harness import ask, evoring


def finish(tmp_path, continuation, entries):
    config = replace(Config.of_roster(1), epoch=2 + 2 * continuation, phase=Phase.FINISHED, continuation=continuation)
    with disk(tmp_path) as connection:
        stored.write(connection, RunState(), config)
        connection.execute("DELETE FROM archive")
        put(connection, entries)


@pytest.fixture
def gather(tmp_path, monkeypatch):
    """Gathers from the one disk, which stands in for the live ring."""
    run, folder = hill_ring(tmp_path, [[]]), RingFolder(tmp_path / "ring")

    def gather(unread=()):
        def from_ring(client, writer, *_):
            with Folders(run, folder.all_data()) as source:
                source.seal = replace(source.seal, unread=list(unread), may_lack_entries=bool(unread))
                return taking.from_stopped(source, writer)

        monkeypatch.setattr(taking, "from_ring", from_ring)
        gathered.gather(None, folder, print)
        return folder

    finish(tmp_path, 0, ENTRIES[1:])
    return gather


def test_a_later_finish_is_read_together_with_it(tmp_path, gather):
    folder = gather()
    assert gathered.is_whole(folder)
    finish(tmp_path, 1, ENTRIES[:2])
    assert not gathered.is_whole(folder)
    assert ask("backup", "--dir", folder.path, "--out", tmp_path / "safe")["entries"] == 5
    gathered.outdate(folder)
    with gathered.source_of(run := folder.load_run(), folder) as source:
        assert from_seal(run, source, 5).candidates == ENTRIES
    assert list(gathered.candidates_in(folder, [(each.id, each.fitness) for each in ENTRIES])) == ENTRIES


def test_the_backup_of_an_incomplete_one_is_incomplete_and_of_the_last_finish(tmp_path, gather):
    gather()
    finish(tmp_path, 1, ENTRIES[:1])
    said = ask("backup", "--dir", gather(unread=[1, 2, 3]).path, "--out", tmp_path / "safe", code=1)
    assert said["entries"] == 5 and "peers 1, 2, 3" in said["lacks"][0]


@pytest.mark.parametrize("state", ["finished", "running"])
def test_members_elsewhere_are_asked_whether_the_run_has_gone_on(gather, monkeypatch, state):
    (folder := gather()).note_contacts(Contacts(peers=("far:1",), http=("far:2",)))
    member = SimpleNamespace(status_at_the_finish=lambda _: SimpleNamespace(state=state, epoch=3, evaluations=0))
    monkeypatch.setattr(gathered, "Client", lambda *_, **__: nullcontext(member))
    assert gathered.has_gone_on(folder) == (state == "running") != gathered.is_whole(folder)


def test_a_result_that_came_after_it_is_read_though_no_count_has_risen(tmp_path, gather):
    folder = gather()
    finish(tmp_path, 0, ENTRIES[:2])
    assert not gathered.is_whole(folder)
    with gathered.source_of(run := folder.load_run(), folder) as source:
        assert from_seal(run, source, 5).candidates == ENTRIES
    leaders = SimpleNamespace(candidates=[Listed(each.id, each.fitness, True) for each in ENTRIES])
    ring = SimpleNamespace(top=lambda _: leaders)
    assert gathered.lacks_a_leader(folder, ring)
    assert gathered.is_whole(gather()) and not gathered.lacks_a_leader(folder, ring)


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_copy_that_the_ring_has_gone_on_from_does_not_stand_for_deleted_disks(tmp_path, gather, is_restored):
    gathered.outdate(folder := gather())
    if is_restored:
        back_up(folder.load_run(), tmp_path)
        restore(tmp_path / "backup", folder := RingFolder(tmp_path / "again"), None, False)
    shutil.rmtree(tmp_path / "ring/peer-0")
    folder.launched.touch()
    assert "--at" in evoring("backup", "--dir", folder.path, "--out", tmp_path / "safe", code=1).stderr
    said = ask("export", "--dir", folder.path, "--out", tmp_path / "out", "--partial", "--no-verify")
    assert (said["exact_to"], said["archive_entries"]) == (0, 4) and "may have gone on" in said["notes"][0]


@pytest.mark.parametrize("fault", [None, "incomplete", "outdated", "damaged"])
def test_only_a_whole_and_current_one_stands_for_absent_disks(tmp_path, gather, fault, monkeypatch):
    monkeypatch.setattr(gathered, "id_in", lambda _: 0)  # the disk of this fixture has no label
    folder = gather(unread=[1, 2, 3] * (fault == "incomplete"))
    assert not gathered.stands_for_absent_disks(folder)
    shutil.rmtree(tmp_path / "ring/peer-0")
    if fault == "outdated":
        gathered.outdate(folder)
    if fault == "damaged":
        next((folder.gathered / "packs").iterdir()).unlink()
    assert gathered.stands_for_absent_disks(folder) == (fault is None)


def test_a_ring_that_keeps_serving_is_gathered_again_once_after_a_configure(gather, monkeypatch):
    folder, gatherings, ends = gather(), [], iter([False, False, True])
    before, after = (SimpleNamespace(state="finished", evaluations=4, settings=each) for each in ({}, {"a.b": 9}))
    client = SimpleNamespace(status=lambda: after, top=lambda _: SimpleNamespace(candidates=[]))
    monkeypatch.setattr(gathered, "gather", lambda *_: gatherings.append(1))
    supervisor = SimpleNamespace(idle=SimpleNamespace(wait=lambda _: next(ends)))
    command._serve(SimpleNamespace(connect=lambda: nullcontext(client)), supervisor, folder, before)
    assert len(gatherings) == 1
