"""A backup of stopped folders is whole or says what it lacks, and no failure of one harms the one before."""

import errno
import itertools
import json
import os
import shutil
from unittest.mock import MagicMock

import pytest
from msgspec.structs import replace

from evoring.cli import backup as command
from evoring.launch import resume
from evoring.launch.folder import RingFolder
from evoring.launch.local import LocalRing
from evoring.model.errors import Conflict, InvalidInput, Unsure
from evoring.model.search import Fork, ProblemSettings, StopRules
from evoring.optimize import outcome
from evoring.peer.consensus import stored
from evoring.peer.consensus.run_state import RunState
from evoring.peer.membership.config import Config
from evoring.results.backup import restoring, writer
from evoring.results.backup.folder import Backup
from evoring.results.collect import from_seal
from evoring.results.fork.part import PARTS_OF_A_BACKUP, Part
from evoring.results.seal.seal import Islands
from tests.results.fixtures.backup import back_up, flip_a_bit, read
from tests.results.fixtures.export import hill, hill_ring, put, table
from tests.results.fixtures.incomplete import ENTRIES, damage, disk
from tests.ring.harness import contents, evoring, refusal


def test_it_is_exported_without_the_ring_and_holds_no_key(tmp_path):
    run = hill_ring(tmp_path, [ENTRIES[:3], ENTRIES[2:]])
    evoring("backup", "--dir", tmp_path / "ring", "--out", backup := tmp_path / "backup")
    shutil.rmtree(tmp_path / "ring")
    assert evoring("export", "--dir", backup, "--out", tmp_path / "out").stderr == ""
    assert [row["id"] for row in table(tmp_path / "out" / "archive.csv")] == [each.id for each in ENTRIES]
    assert not any(key.encode() in data for key in (run.secret, run.api_token) for data in contents(backup).values())
    assert "is a backup" in refusal("run", "--dir", backup)


def test_a_second_one_adds_only_what_is_new_and_keeps_what_the_ring_has_lost(tmp_path):
    run = hill_ring(tmp_path, [ENTRIES[1:]])
    first = back_up(run, tmp_path).added_bytes
    assert back_up(run, tmp_path).added_bytes == 0
    with disk(tmp_path) as connection:
        connection.execute("DELETE FROM archive")
        put(connection, ENTRIES[:1])
    assert 0 < back_up(run, tmp_path).added_bytes < first / 3
    assert read(run, tmp_path)[:2] == (ENTRIES, [])


def test_a_second_one_mends_a_damaged_pack(tmp_path):
    back_up(run := hill_ring(tmp_path, [ENTRIES]), tmp_path)
    flip_a_bit(pack := next((tmp_path / "backup" / "packs").iterdir()))
    found = from_seal(run, Backup.open(tmp_path / "backup"), 100)
    assert len(found.candidates) == 4 and found.exact_to < 5 and found.notes[0] == f"{pack} is damaged"
    assert list(back_up(run, tmp_path).damaged.values()) == [f"{pack} is damaged"]
    assert read(run, tmp_path)[:2] == (ENTRIES, [])


@pytest.fixture
def large(tmp_path, monkeypatch):
    """A backup of many packs, which has read back what it wrote."""
    monkeypatch.setattr(writer, "PACK_BYTES", 100)
    run = hill_ring(tmp_path, [[hill(x) for x in range(40)]])
    for _ in range(2):
        back_up(run, tmp_path)
    return run, sorted((tmp_path / "backup" / "packs").iterdir())


def hide_changes(monkeypatch):
    stat = os.stat
    monkeypatch.setattr(os, "stat", lambda *given, **named: os.stat_result((*stat(*given, **named)[:9], 0)))


def test_a_large_one_checks_at_once_what_was_touched_or_removed(tmp_path, large):
    run, packs = large
    for pack in packs[:10]:
        flip_a_bit(pack)
    for pack in packs[10:20]:
        pack.unlink()
    assert len(back_up(run, tmp_path).damaged) == 20
    assert not Backup.open(tmp_path / "backup").damaged()


def test_a_large_one_finds_all_silent_damage_at_once(tmp_path, large, monkeypatch):
    run, packs = large
    for pack in packs:
        flip_a_bit(pack)
    hide_changes(monkeypatch)
    assert len(back_up(run, tmp_path).damaged) == len(packs)
    assert not Backup.open(tmp_path / "backup").damaged()


def test_one_of_a_call_is_incomplete_without_the_record_of_what_the_function_reads(tmp_path, monkeypatch):
    hill_ring(tmp_path, [ENTRIES])
    monkeypatch.setattr(ProblemSettings, "is_a_call", True)
    disks = tuple(RingFolder(tmp_path / "ring").all_data())
    with pytest.raises(Unsure, match="lacks the record"):
        command.backup(str(tmp_path / "ring/run.toml"), out=tmp_path / "backup", data=disks)


def test_damage_that_comes_after_the_check_gets_no_new_hash(tmp_path, large, monkeypatch):
    run, packs = large
    for pack in packs:
        flip_a_bit(pack)
    with monkeypatch.context() as patch:
        patch.setattr(Backup, "damaged", lambda _: {})
        patch.setattr(writer, "LEAST_USED_SHARE", 2)
        back_up(run, tmp_path)
    assert len(back_up(run, tmp_path).damaged) == len(packs)


def test_silent_damage_is_not_written_into_a_new_pack(tmp_path, large, monkeypatch):
    run, packs = large
    for pack in packs:
        flip_a_bit(pack)
    hide_changes(monkeypatch)
    monkeypatch.setattr(writer, "LEAST_USED_SHARE", 2)
    for _ in range(8):
        back_up(run, tmp_path)
    assert len(read(run, tmp_path)[0]) == 40


def test_one_that_lacks_an_entry_says_so_and_leaves_the_whole_one(tmp_path):
    back_up(run := hill_ring(tmp_path, [ENTRIES[2:]]), tmp_path)
    with disk(tmp_path) as connection:
        put(connection, ENTRIES[:2])
        damage(connection, ENTRIES[1])
    said = evoring("backup", "--dir", tmp_path / "ring", "--out", tmp_path / "backup", code=1).stderr
    assert "1 entries have no intact copy in reach; the best has the fitness -1.75" in said
    assert read(run, tmp_path)[:2] == (ENTRIES[2:], [])
    assert "holds a later backup" in evoring("export", "--dir", tmp_path / "backup", "--out", tmp_path / "out").stderr
    latest = read(run, tmp_path, latest=True)
    assert (latest.candidates, latest.exact_to) == ([ENTRIES[0], *ENTRIES[2:]], 1)


def test_it_is_not_whole_without_as_many_disks_as_there_are_copies(tmp_path):
    run = hill_ring(tmp_path, [ENTRIES] * 7)
    for peer, lacks in ((0, 0), (1, 0), (2, 1)):
        shutil.rmtree(tmp_path / "ring" / f"peer-{peer}")
        back_up(run, tmp_path)
        said = Backup.open(tmp_path / "backup", latest=True).contents.lacks
        assert sum("may hold every copy of some entries" in each for each in said) == lacks


@pytest.mark.parametrize("lasts", [True, False])
def test_a_failure_at_any_sync_leaves_the_last_backup_or_the_new_one(tmp_path, monkeypatch, lasts):
    monkeypatch.setattr(writer, "PACK_BYTES", 100)
    back_up(run := hill_ring(tmp_path, [ENTRIES]), tmp_path)
    with disk(tmp_path) as connection:
        put(connection, more := [hill(x) for x in range(6, 12)])
    outcomes = []

    def sync(descriptor):
        if (number := next(syncs)) == 0 or (lasts and number > 0):
            raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "fsync", sync)
    for allowed in range(100):
        syncs = itertools.count(-allowed)
        try:
            back_up(run, tmp_path)
        except InvalidInput as error:
            assert "No space left" in str(error)
            outcomes.append(read(run, tmp_path).candidates)
            if not lasts and outcomes[-1] == ENTRIES:
                packs = Backup.open(tmp_path / "backup").contents.packs
                assert sorted(os.listdir(tmp_path / "backup" / "packs")) == packs, "it gives the room back"
        else:
            break
    assert outcomes[0] == ENTRIES and all(each in (ENTRIES, ENTRIES + more) for each in outcomes)
    assert read(run, tmp_path).candidates == ENTRIES + more
    assert len(os.listdir(tmp_path / "backup" / "packs")) == len(Backup.open(tmp_path / "backup").contents.packs)


def test_old_disks_do_not_replace_a_later_backup(tmp_path):
    run = hill_ring(tmp_path, [ENTRIES])
    for elapsed_s in (9000.0, 1000.0):
        with disk(tmp_path) as connection:
            stored.write(connection, RunState(), replace(Config.of_roster(1), epoch=1, finished_after_s=elapsed_s))
        back_up(run, tmp_path)
    assert Backup.open(tmp_path / "backup").seal.progress.elapsed_s == 9000
    assert "has gone back" in Backup.open(tmp_path / "backup", latest=True).contents.lacks[0]


def test_a_dead_disk_from_before_a_recover_brings_results_and_no_settings(tmp_path):
    run = hill_ring(tmp_path, [ENTRIES[1:], ENTRIES[:1]])
    recovered = replace(Config.of_roster(1), epoch=2, generation=7, settings={"archive.size": 50})
    dead = replace(Config.of_roster(3), epoch=9, settings={"archive.size": 2})
    for peer, config in enumerate((recovered, dead)):
        (tmp_path / "ring" / f"peer-{peer}" / f"evoring-v4.peer-{peer}.run-{run.run_id}").touch()
        with disk(tmp_path, peer) as connection:
            stored.write(connection, RunState(), config)
    back_up(run, tmp_path)
    assert (read(run, tmp_path).candidates, read(run, tmp_path).settings) == (ENTRIES, recovered.settings)


def test_an_entry_is_in_the_same_part_of_every_backup(tmp_path):
    def parts():
        return [{item.id for item in Part(backup, Fork(), id).items} for id in range(PARTS_OF_A_BACKUP)]

    back_up(hill_ring(tmp_path, [ENTRIES] * 3), tmp_path)
    backup = Backup.open(tmp_path / "backup")
    before = parts()
    backup.seal = replace(backup.seal, members=[1, 4], islands=[Islands(4, [backup.seal.entries()], [])])
    assert parts() == before and sum(map(len, before)) == len(ENTRIES)


def test_it_writes_into_no_folder_that_is_in_other_use(tmp_path):
    back_up(run := hill_ring(tmp_path, [ENTRIES]), tmp_path)
    before = contents(tmp_path)
    with pytest.raises(InvalidInput, match="other than a backup"), writer.writing(tmp_path / "ring", run):
        pass
    with writer.writing(tmp_path / "backup", run), pytest.raises(Conflict, match="another backup"):
        back_up(run, tmp_path)
    (tmp_path / "other").mkdir()
    with pytest.raises(InvalidInput, match="of another run"):
        back_up(hill_ring(tmp_path / "other", [[]]), tmp_path)
    assert before.items() <= contents(tmp_path).items()


def test_a_restore_that_was_killed_while_it_wrote_a_file_can_be_repeated(tmp_path):
    back_up(hill_ring(tmp_path, [ENTRIES]), tmp_path)
    evoring("restore", "backup", "--dir", "again", cwd=tmp_path)
    (drafts := tmp_path / "again/.evoring-abc").mkdir()
    (tmp_path / "again/run.toml").rename(drafts / "run.toml")
    evoring("restore", "backup", "--dir", "again", cwd=tmp_path)


@pytest.mark.parametrize("was_edited", [False, True])
def test_a_restored_run_keeps_the_operators_changes_until_its_own_rules_are_edited(tmp_path, was_edited):
    run, raised, edited = hill_ring(tmp_path, [ENTRIES]), StopRules(evaluations=400), StopRules(evaluations=200)
    config = replace(Config.of_roster(1), epoch=2, stop=raised, settings={"problem.timeout_s": 60.0})
    (tmp_path / "ring" / "peer-0" / f"evoring-v4.peer-0.run-{run.run_id}").touch()
    with disk(tmp_path, 0) as connection:
        stored.write(connection, RunState(), config)
    resume.remember(RingFolder(tmp_path / "ring"), as_written := edited if was_edited else run.stop)
    evoring("backup", "--dir", "ring", "--out", "backup", cwd=tmp_path)
    restoring.restore(tmp_path / "backup", again := RingFolder(tmp_path / "again"), None, False)
    restored = again.load_run()
    assert (restored.stop, json.loads(restored.fork.settings)) == (raised, config.settings)
    calls = replace(restored, problem=run.problem)
    assert outcome.as_configured(again, calls).problem.timeout_s == 60.0
    ring, client = LocalRing(again, restored, MagicMock(), print), MagicMock()
    assert not ring._apply(client, as_written, MagicMock(stop=raised)) and not client.mock_calls
    lowered = StopRules(evaluations=50)
    assert ring._apply(client, lowered, MagicMock(stop=raised))
    client.set_stop_rules.assert_called_once_with(lowered, confirm=True)
