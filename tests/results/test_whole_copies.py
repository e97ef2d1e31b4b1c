"""No copy of a run claims more than its source had, and an error that passes costs nothing."""

import builtins
import errno
import io
import itertools
import os
import shutil
from contextlib import contextmanager, suppress

import pytest
from msgspec.structs import replace

from evoring.launch.folder import RingFolder
from evoring.model import elites, segments
from evoring.model.candidate import Result
from evoring.model.errors import EvoringError, NotFound, Unsure
from evoring.model.gaps import NO_SESSION, Coverage
from evoring.model.history import Store, catalogue
from evoring.model.record import Traits, seal
from evoring.model.search import Fork, Restored, Run
from evoring.peer.archive import catalogue as keys
from evoring.peer.archive.keyset import key_of
from evoring.peer.archive.store import label_of
from evoring.peer.consensus.run_state import Best, Floor, RunState
from evoring.peer.inventory import Held, Inventory
from evoring.peer.storage import leaders, meta
from evoring.peer.storage.archive import Retention
from evoring.results.backup import taking
from evoring.results.backup.folder import Backup
from evoring.results.backup.restoring import restore
from evoring.results.backup.writer import writing
from evoring.results.collect import top_of
from evoring.results.finished import FinishedRing
from evoring.results.fork.part import PARTS_OF_A_BACKUP, Part
from evoring.results.seal.folders import Folders
from evoring.results.seal.merge import Merge
from evoring.system.bundles.copies import on_disks
from tests.results.fixtures.backup import back_up, flip_a_bit
from tests.results.fixtures.export import hill_ring
from tests.results.fixtures.incomplete import ENTRIES, disk
from tests.results.fixtures.unreadable_weights import stored
from tests.ring.harness import refusal

ROWS = "0-1.rows"


def write_history(tmp_path, blocks=5):
    (folder := tmp_path / "ring/peer-0/history").mkdir(exist_ok=True)
    frames = [segments.frame_of(bytes(range(at, 200)), 10 * at, 10, segments.THOROUGH) for at in range(blocks)]
    (folder / ROWS).write_bytes(segments.joined(frames))
    return folder / ROWS


def held_in(path):
    backup = Backup.open(path)
    rows = segments.count_rows(segments.frames_in(catalogue(backup.history()).read(ROWS) or b""))
    return len(list(backup.records(backup.seal.results))), rows


@contextmanager
def failing_once(number, under):
    """Fails one opening or listing in a folder. Gives a list that then has its path."""
    calls, failed = itertools.count(), []

    def failing(real):
        def call(path=".", *rest, **named):
            if str(path).startswith(str(under)) and next(calls) == number:
                failed.append(path)
                raise OSError(errno.ESTALE, "Stale file handle", str(path))
            return real(path, *rest, **named)

        return call

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, "fsync", lambda _: None)
        for module, name in ((io, "open"), (builtins, "open"), (os, "listdir")):
            patch.setattr(module, name, failing(getattr(module, name)))
        yield failed


def test_a_restore_with_any_one_failed_read_is_whole_or_can_be_repeated(tmp_path):
    run = hill_ring(tmp_path, [ENTRIES])
    write_history(tmp_path)
    back_up(run, tmp_path)
    for number in itertools.count():
        new = RingFolder(tmp_path / f"new-{number}")
        with failing_once(number, tmp_path) as failed, suppress(EvoringError):
            restore(tmp_path / "backup", new, 1, partial=False)
        if not new.run_file.exists():
            restore(tmp_path / "backup", new, 1, partial=False)
        assert held_in(new.path / "restored") == (5, 50), failed
        if not failed:
            break


def test_a_backup_with_any_one_failed_read_keeps_what_only_it_has(tmp_path):
    run = hill_ring(tmp_path, [ENTRIES])
    rows = write_history(tmp_path)
    back_up(run, tmp_path)
    rows.unlink()
    with disk(tmp_path) as connection:
        connection.execute("DELETE FROM archive")
    (own := tmp_path / "backup/files/notes.txt").touch()
    for number in itertools.count():
        with failing_once(number, tmp_path / "backup") as failed, suppress(EvoringError):
            back_up(run, tmp_path)
        assert held_in(tmp_path / "backup") == (5, 50) and own.exists(), failed
        if not failed:
            break


def test_a_fork_takes_no_unreadable_weights_or_history_for_missing(tmp_path):
    run, record = hill_ring(tmp_path, [ENTRIES]), stored(tmp_path, 1)
    with failing_once(0, tmp_path), pytest.raises(Unsure, match="Stale"):
        on_disks(record.bundle, [tmp_path / "bundles"]).exist()
    with failing_once(0, tmp_path):
        assert on_disks(record.bundle, [tmp_path / "bundles"] * 2).exist()
    rows = write_history(tmp_path)
    with (
        Folders(run, [rows.parents[1]], is_strict=True) as source,
        failing_once(0, rows),
        pytest.raises(OSError, match="Stale"),
    ):
        catalogue(source.history())


def test_one_bad_byte_costs_one_block_and_a_grown_copy_is_mended(tmp_path):
    run = hill_ring(tmp_path, [ENTRIES])
    write_history(tmp_path)
    back_up(run, tmp_path)
    flip_a_bit(rows := write_history(tmp_path, 7))
    back_up(run, tmp_path)
    assert held_in(tmp_path / "backup") == (5, 70)
    rows.unlink()
    flip_a_bit(next((tmp_path / "backup/files").iterdir()))
    restore(tmp_path / "backup", RingFolder(tmp_path / "new"), 1, partial=True)
    back_up(run, tmp_path)
    assert held_in(tmp_path / "backup") == held_in(tmp_path / "new/restored") == (5, 60)


@pytest.mark.parametrize("is_judged", [True, False])
def test_stopped_disks_know_of_a_lost_entry(tmp_path, is_judged):
    run, key = hill_ring(tmp_path, [ENTRIES[:4]]), key_of(bytes.fromhex(ENTRIES[4].id))
    with disk(tmp_path) as connection:
        meta.put(connection, *(keys.VERDICT_KEY, keys.Verdict(1, (key,))) if is_judged else (keys.PREFIX + "0", [key]))
    back_up(run, tmp_path)
    lacks = (backup := Backup.open(tmp_path / "backup")).contents.lacks
    with writing(tmp_path / "copy", run) as copy:
        assert (
            taking.from_stopped(backup, copy)[1] == lacks == ["the ring has lost every copy of 1 acknowledged entries"]
        )


@pytest.mark.parametrize("doubt", ["is_half_imported", "may_lack_leaders"])
def test_a_partial_restore_is_no_surer_than_its_backup(tmp_path, doubt):
    back_up(run := hill_ring(tmp_path, [ENTRIES]), tmp_path)
    with writing(tmp_path / "backup", run) as writer:
        writer.commit(replace(writer.earlier[0], **{doubt: True}), ["some"])
    restore(tmp_path / "backup", RingFolder(tmp_path / "new"), 1, partial=True)
    restored = Backup.open(tmp_path / "new/restored").seal
    assert restored.board.gap[0] > ENTRIES[0].fitness and restored.board.lacks_elites and not top_of(restored).exact_to


def test_a_backup_keeps_the_most_segments_that_its_ring_has_had(tmp_path):
    run = hill_ring(tmp_path, [ENTRIES])
    with disk(tmp_path) as connection:
        leaders.add_coverage(connection, leaders.Coverage(most_segments=8))
    back_up(run, tmp_path)
    assert restore(tmp_path / "backup", RingFolder(tmp_path / "new"), 1, False)[0].seal.board.most_segments == 8


def test_a_second_restore_backs_up_where_the_first_left_an_incomplete_one(tmp_path):
    back_up(run := hill_ring(tmp_path, [ENTRIES]), tmp_path)
    fork = Fork(run.run_id, restores=Restored((), 0.0, 0))
    for id, lacks in (("a" * 32, ["some"]), ("b" * 32, [])):
        with writing(tmp_path / "backup", replace(run, run_id=id, fork=fork)) as writer:
            writer.commit(writer.earlier[0], lacks)
    assert Backup.open(tmp_path / "backup", latest=True).contents.run_id == "b" * 32


def test_no_new_search_begins_where_a_restore_has_failed(tmp_path):
    back_up(hill_ring(tmp_path, [ENTRIES]), tmp_path)
    shutil.copytree(tmp_path / "backup", tmp_path / "new/restored")
    assert "repeat that `evoring restore`" in refusal("run", tmp_path / "none.toml", "--dir", tmp_path / "new")


def result(fitness, niche):
    return seal(bytes(16), b"1", (), Result(fitness), traits=Traits((), (niche,)))


def backup_of_niches(tmp_path, held, indexed, floor):
    run = hill_ring(tmp_path, [[]], "niches = [9]")
    listed = [Held(each.ref, each.fitness, 1, Retention.LEADER, elites.pack(each.traits)) for each in held]
    index = leaders.Coverage(), [label_of(each, 1.0) for each in indexed]
    (merge := Merge(run)).add("0", Inventory(0, RunState(floor=floor), None, index, listed))
    with writing(tmp_path / "backup", run) as writer:
        writer.add(held, None)
        writer.commit(merge.seal(), ["not judged yet"])
        writer.commit(*taking.from_stopped(Backup.open(tmp_path / "backup"), writer))
    return Backup.open(tmp_path / "backup")


@pytest.mark.parametrize("is_held", [True, False])
def test_a_repeat_is_owed_under_its_own_id_though_an_index_has_the_old_one(tmp_path, is_held):
    repeat = elites.repeat_of(worse := result(1.0, 1), 1.0)
    backup = backup_of_niches(tmp_path, [repeat] * is_held, [worse] * is_held + [repeat], Floor(5.0, bytes(16)))
    assert len(backup.contents.lacks) == (not is_held)


@pytest.mark.parametrize("fitness", [1.0, 2.0])
def test_both_elites_of_one_structure_are_imported(tmp_path, fitness):
    worse, better = result(fitness, 1), result(2.0, 2)
    backup = backup_of_niches(tmp_path, [worse, better], [], Floor())
    parts = [Part(backup, Fork(), id) for id in range(PARTS_OF_A_BACKUP)]
    read = [part.read(item).ref for part in parts for item in part.items]
    assert sorted(read) == sorted([better.ref, elites.repeat_of(worse, 1.0).ref])


def test_rows_without_a_session_count_beside_those_of_a_later_ring():
    coverage = Coverage()
    coverage.add_rows(NO_SESSION, [1, 2, 3], [0, 0, 0])
    coverage.add_rows(7, [1, 2, 3, 4], [1, 2, 3, 4])
    assert coverage.covered(count := coverage.last_count()) + coverage.covered_beside(count) == 7


def test_a_finished_ring_takes_no_unread_disk_for_an_empty_one(tmp_path):
    run, folders = hill_ring(tmp_path, [ENTRIES[:1], ENTRIES]), {id: tmp_path / f"ring/peer-{id}" for id in (0, 1)}
    ring = FinishedRing(run, folders, Best(ENTRIES[0].fitness, bytes.fromhex(ENTRIES[0].id), b"1"), None)
    with failing_once(2, folders[1] / "peer.db"):  # the lookup of the best opens it and its log first
        assert ring.lineages(3).unreachable
    with failing_once(0, folders[1] / "peer.db"), pytest.raises(Unsure):
        ring.get(ENTRIES[1].id)


def test_a_backup_does_without_a_mark_that_a_later_one_has_just_replaced(tmp_path):
    def read(name):
        raise NotFound(name)

    store = Store("peer 0", lambda: {"0-1.rotated": 5, "0-2.rows": 5}, read)
    with writing(tmp_path / "backup", Run(run_id="run", api_token="token")) as writer:
        assert writer.add_history(catalogue([store])) == ["0-2.rows"]
