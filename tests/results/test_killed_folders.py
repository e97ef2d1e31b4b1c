"""The readers of a killed peer's folder find all that a resume would."""

import errno
import os
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from evoring.evaluate.checks.memory import Memory
from evoring.evaluate.checks.state import Passes, Standing
from evoring.evaluate.protocol import Raised, Scored
from evoring.evaluate.workers.spool import Spool, SpoolWriter
from evoring.launch.folder import RingFolder
from evoring.model.gaps import Count
from evoring.optimize.outcome import stored
from evoring.peer.island_replication.manifest import Head, Session, Stamp, VersionVector
from evoring.peer.membership.totals import Totals
from evoring.peer.storage import meta
from evoring.results.backup.folder import Backup
from evoring.results.elites import elites_of
from evoring.results.fork.part import MAY_PASS
from evoring.results.held import candidates_of, doubted_in
from evoring.results.seal.folders import Folders
from evoring.results.seal.progress import progress_of
from tests.peer.watched import calm, events, evolving, watch
from tests.results.fixtures import backup as backup_fixtures
from tests.results.fixtures.export import hill_ring, record
from tests.results.fixtures.incomplete import ENTRIES, disk, read

BEST, SESSION, LAST_JOB = ENTRIES[0], 7, 1000


def killed(tmp_path, *spooled):
    """It has committed 40 evaluations, 3 of which failed, and has saved no progress table yet."""
    run, folder = hill_ring(tmp_path, [ENTRIES[1:]]), tmp_path / "ring" / "peer-0"
    (folder / f"evoring-v4.peer-0.run-{run.run_id}").touch()
    stamp = Stamp(VersionVector(Session(SESSION, 1, 5, 40)), 0.0, ())
    with disk(tmp_path) as connection:
        meta.put(connection, f"head/0/{SESSION}", Head(stamp, 3, (), (), (), LAST_JOB, tallies={SESSION: (3, 0, 0)}))
        meta.put(connection, f"slots/0/{SESSION}", b"")
    writer = SpoolWriter(os.fsencode(Spool(folder / "spool").new_stem()))
    for entry in spooled:
        writer.append(msgspec.msgpack.encode(entry))
    return run, folder


def test_the_count_is_that_of_the_last_commit(tmp_path):
    run, folder = killed(tmp_path)
    with Folders(run, [folder]) as source:
        assert source.seal.progress.totals == Totals(40, 3)
        assert source.seal.progress.counts == {0: Count(40, SESSION, 40)}
    result = stored(RingFolder(folder.parent))
    assert (result.evaluations, result.failures) == (40, 3)


def test_a_backup_has_the_outcomes_that_are_only_in_the_spool(tmp_path):
    saved = Scored(LAST_JOB, record(ENTRIES[1]), 0.0)
    run, folder = killed(
        tmp_path, saved, Scored(LAST_JOB + 1, record(BEST), 0.0), Raised(LAST_JOB + 2, "", "", 0, True)
    )
    backup_fixtures.back_up(run, tmp_path)
    assert read(run, tmp_path).candidates == backup_fixtures.read(run, tmp_path).candidates == ENTRIES[1:]
    with Folders(run, [folder]) as source:  # the best has had no repeat
        assert doubted_in(source) == doubted_in(Backup.open(tmp_path / "backup")) == [BEST]
    assert Backup.open(tmp_path / "backup").seal.progress.totals == Totals(42, 3, 1)
    assert [each.weights for each in candidates_of([folder], [(BEST.id, BEST.fitness)])] == [BEST.weights]


def test_an_evaluation_that_is_only_in_the_spool_has_a_row(tmp_path):
    _, folder = killed(tmp_path, Scored(LAST_JOB + 1, record(BEST), 0.0))
    result = stored(RingFolder(folder.parent))
    assert result.evaluations == 41
    assert len(result.history()) == 1


def test_no_rank_is_exact_below_a_spooled_result_without_weights(tmp_path):
    fitness = (ENTRIES[2].fitness + ENTRIES[3].fitness) / 2
    run, _ = killed(tmp_path, Scored(LAST_JOB + 1, None, 0.0, is_loser=True, id=bytes(16), fitness=fitness))
    assert read(run, tmp_path).exact_to == 2


@pytest.mark.parametrize("standing", [Standing.IN_DOUBT, Standing.REFUSED])
def test_the_spool_of_a_machine_that_has_not_passed_its_check_is_left_out(tmp_path, standing):
    run, folder = killed(tmp_path, Scored(LAST_JOB + 1, record(BEST), 0.0))
    (memory := Memory(folder)).keep(Passes(standing=standing))
    memory.close()
    assert read(run, tmp_path).candidates == ENTRIES[1:]


def test_the_elapsed_time_is_that_of_the_last_commit():
    seen = []

    def look(stage, machines):
        for id, node in evolving(machines).items():
            heads = [(id, each.head) for each in node.snapshots.of(id)]
            seen.append((stage.now(), progress_of(node.ctx.config, [], heads, 1).elapsed_s))

    began = events(watch(calm(3, warm_up=0, duration_s=15, settle_s=1), look), "started")[0].time
    lags_s = [time - began - elapsed_s for time, elapsed_s in seen if time < 15]
    assert len(lags_s) > 30 and max(map(abs, lags_s)) < 4


@pytest.mark.parametrize(
    ("call", "file"), [("read_bytes", "spool/*"), ("read_bytes", "check.passes"), ("exists", "former-id-*")]
)
def test_a_spool_that_cannot_be_read_does_not_pass_for_an_empty_one(tmp_path, monkeypatch, call, file):
    def failing(path):
        if path.match(file):
            raise OSError(errno.EIO, "Input/output error")
        return works(path)

    run, folder = killed(tmp_path, Scored(LAST_JOB + 1, record(BEST), 0.0))
    works = getattr(Path, call)
    monkeypatch.setattr(Path, call, failing)
    assert read(run, tmp_path).exact_to == 0
    backup_fixtures.back_up(run, tmp_path)
    assert "Input/output error" in Backup.open(tmp_path / "backup").contents.lacks[-1]
    with pytest.raises(MAY_PASS):
        Folders(run, [folder], is_strict=True)


@pytest.mark.parametrize(("spooled", "is_complete"), [(ENTRIES[1], True), (BEST, False)])
def test_the_elites_are_incomplete_while_a_record_has_had_no_repeat(tmp_path, spooled, is_complete):
    run, folder = killed(tmp_path, Scored(LAST_JOB + 1, record(spooled), 0.0))
    with Folders(run, [folder]) as source:
        with_niches = replace(run, problem=replace(run.problem, niches=(2,)))
        assert elites_of(with_niches, source, "niches").complete == is_complete
