"""One machine that has the seal of a whole run supplies all the others, though peers crash and lose their disks."""

from contextlib import ExitStack, closing, contextmanager
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from evoring.model.search import ArchiveSettings, Restored
from evoring.peer import inventory
from evoring.peer.archive.budget import floor_for
from evoring.peer.consensus.run_state import Floor
from evoring.peer.storage.archive import Retention
from evoring.proving.faults import FullDisk, Kill
from evoring.proving.history import Evaluation
from evoring.proving.sim import stage
from evoring.proving.sim.disk import Medium
from evoring.proving.sim.old_run import LEADERS, OldFolders, fork_of, old_scenario
from evoring.results.fork.folders import run_before
from evoring.results.fork.part import PARTS_OF_A_BACKUP, Part
from evoring.results.seal.merge import Merge
from tests.peer.fixtures.imports import draw_out, fork, read_before_the_finish
from tests.peer.watched import events, evolving, watch

FAULTS = Kill(at_s=2, for_s=2, victims=(0,)), Kill(at_s=8, for_s=2, victims=(2,), disk="empty")


@pytest.fixture(autouse=True)
def only_place_0_has_a_backup(monkeypatch):
    def look(source):
        return {id: str(id) for id in range(PARTS_OF_A_BACKUP) if source._place == 0}, []

    @contextmanager
    def open(source, id):
        with ExitStack() as held:
            disks = [held.enter_context(closing(Medium(image).connection)) for image in source._old.images]
            merge = Merge(run_before(source._run))
            for peer, disk in enumerate(disks):
                merge.add(str(peer), inventory.take(disk, peer))

            def records(refs):
                return (record for disk in disks for record in inventory.read_records(disk, refs))

            yield Part(SimpleNamespace(seal=merge.seal(), records=records, folders=()), source._run.fork, id)

    monkeypatch.setattr(OldFolders, "look", look)
    monkeypatch.setattr(OldFolders, "open", open)
    draw_out(monkeypatch)


def test_every_peer_of_a_fork_helps_to_score_it_again():
    run = watch(fork(4, 6, *FAULTS, fitness="declared"))
    assert read_before_the_finish(run) == set(range(PARTS_OF_A_BACKUP))  # and the checker demands each entry
    assert {each.peer for each in run.history.all(Evaluation)} == set(range(4))


def test_a_restore_scores_nothing_again(monkeypatch):
    monkeypatch.setattr(stage, "fork_of", lambda new: replace(fork_of(new), restores=Restored((), 0.0, 0)))
    run = watch(fork(4, 6, *FAULTS, archive=ArchiveSettings(size=LEADERS)))
    assert read_before_the_finish(run) == set(range(PARTS_OF_A_BACKUP))
    assert len(run.history.all(Evaluation)) == 1, "the search's own budget"


def test_a_restore_that_is_to_stop_does_not_wait_for_room_on_a_second_machine(monkeypatch):
    monkeypatch.setattr(stage, "fork_of", lambda new: replace(fork_of(new), restores=Restored((), 0.0, 0)))
    scenario = fork(5, 6, FullDisk(at_s=0, for_s=90, victims=(4,)), duration_s=100)
    run = watch(replace(scenario, ring=replace(scenario.ring, hosts=(4, 1))))
    assert events(run, "finished")[0].time < run.zero_s + 90


def test_nor_does_it_archive_its_entries_before_there_is_room(monkeypatch):
    def look(staged, machines):
        if staged.old and len(nodes := evolving(machines[5:])) == 5:
            labels = {each for node in nodes.values() for each in node.archive.ranking}
            alone = [each for each in labels if not nodes[4].archive.label(each.id)]
            seen.update(each.retention for each in alone if staged.now() < 80)

    seen = set()
    monkeypatch.setattr(stage, "fork_of", lambda new: replace(fork_of(new), restores=Restored((), 0.0, 0)))
    scenario = fork(5, 6, FullDisk(at_s=0, for_s=90, victims=(4,)), duration_s=100)
    watch(replace(scenario, ring=replace(scenario.ring, hosts=(4, 1))), look)
    assert max(seen) == Retention.PINNED


@pytest.mark.parametrize("seed", range(14, 18))
def test_a_restore_to_as_many_peers_keeps_all_leaders_that_had_fitted(monkeypatch, seed):
    def with_little_room(new):
        old = old_scenario(new)
        return replace(old, duration_s=30, search=replace(old.search, archive=tight))

    def ranking(run, disks):
        merge = Merge(run)
        for peer, disk in enumerate(disks):
            merge.add(str(peer), inventory.take(disk, peer))
        seal = merge.seal()
        return [seal.results[ref].label(ref, seal.sign)._replace(size_bytes=5150) for ref in seal.entries()]

    def look(staged, machines):
        if staged.old and len(nodes := evolving(machines[5:])) == 5:
            with ExitStack() as held:
                disks = [held.enter_context(closing(Medium(image).connection)) for image in staged.old.images]
                old = {each.id: each for each in ranking(run_before(staged.run), disks)}
            new = {each.id: each for each in ranking(staged.run, [each.medium.connection for each in machines[5:]])}
            both = sorted((old | new).values(), reverse=True)
            fitting = both[: floor_for(nodes[0].ctx, both, Floor(), 5).leaders]
            lacking.append({each.id for each in fitting} - new.keys())

    tight, lacking = ArchiveSettings(size=100, disk_mb=0.1), []
    monkeypatch.setattr(stage, "fork_of", lambda new: replace(fork_of(new), restores=Restored((), 0.0, 0)))
    monkeypatch.setattr("evoring.proving.sim.world.old_scenario", with_little_room)
    plain = fork(5, 5, archive=tight)
    scenario = replace(plain, seed=seed, workload=replace(plain.workload, weights_bytes=5000, trend=0))
    run = watch(scenario, look, must_pass=False)  # the checker takes the old run to have had room for its leaders
    assert not run.errors and not lacking[-1]
