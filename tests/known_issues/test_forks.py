"""What a fork cannot tell from the old run's files."""

from evoring.model.files import load_run
from evoring.peer.quorum.folder_versions import FolderVersions, Version
from evoring.peer.saved.manifest import Stamp
from evoring.proving.faults import FullDisk
from evoring.proving.sim.disk import Medium
from evoring.results.collect import NOT_IMPORTED, from_disks
from tests.known_issues.verdict import demand, known
from tests.peer.test_abandoned_folders import awaited, play, restart, stop
from tests.ring.test_forks_after_an_edit_nearby import old_run, put
from tests.ring.test_forks_keep_no_wrong_score import rescores
from tests.ring.test_half_imported_forks import fork_of_the_last_release_without_a_folder, upgraded_after_a_drain


@known("no string of the problem shows how the file's name ends")
def test_an_edit_of_data_whose_name_has_no_ending_has_everything_scored_again(tmp_path):
    put(data := tmp_path / "project" / "set_fine", "1")
    old = old_run(tmp_path, 'f"set_{k}"')
    put(data, "2")
    demand(rescores(old, "changed.toml"), "old scores are kept")


@known("a start on a copy counts as the latest move, though no other peer saw it")
def test_the_live_folder_is_owed_though_a_copy_of_the_abandoned_one_was_started_last():
    first = []

    def boot_alone(machines):
        images = stop(machines)
        restart(machines, Medium(first[0], mark="copy"))
        return images

    def move(machines):
        first.append(restart(machines, Medium()))

    images, _ = play([move, boot_alone, lambda machines: {"abandoned": stop(machines)[0]}])
    demand(awaited(images, "abandoned") == [0], "the live folder is not owed")


@known("a folder's version does not say which work it descends from")
def test_a_backup_that_ran_alone_is_older_than_the_copies_of_later_islands():
    backup, copy = Version(moved_in=90, started=90, evaluations=900), Version(moved_in=10, started=20, evaluations=600)
    demand(0 in FolderVersions(own=((0, backup),), copies=((0, copy),)).stale, "the copies are not imported")


@known("in format 2 a start that reported a loss looks like a move")
def test_no_other_folder_is_owed_of_a_peer_of_format_2_that_restarted_on_a_full_disk(monkeypatch):
    def fill(machines):
        machines[0].health.faults.append(FullDisk(victims=(0,)))

    images, _ = play([fill, lambda machines: {"before": restart(machines)}, stop])
    assert awaited(images, 0) == []
    monkeypatch.setattr(Stamp, "moved_in", None)  # as format 2 stores it
    demand(awaited(images, 0) == [], "the fork waits for `fork.without`")


@known("only the folder of the peer that left says that it had ended its import")
def test_an_upgraded_fork_is_whole_without_the_folder_of_a_peer_that_left(tmp_path, release, launch, monkeypatch):
    ring = upgraded_after_a_drain(tmp_path, release, launch, monkeypatch)
    notes = from_disks(load_run(ring.run_file), [ring.data(id) for id in range(3)], 1).notes
    demand(NOT_IMPORTED not in notes, notes)


@known("the last release did not record which old folders there were")
def test_the_disks_show_that_a_fork_of_the_last_release_lacks_an_old_folder(tmp_path, release):
    ring = fork_of_the_last_release_without_a_folder(tmp_path, release)
    notes = from_disks(load_run(ring.run_file), ring.all_data(), 1).notes
    demand(NOT_IMPORTED in notes, notes)
