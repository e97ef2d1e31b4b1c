"""A fork waits for another folder of an old peer if its id has moved there, and only then."""

import functools
from contextlib import closing

import pytest

from evoring.model.search import Fork, IslandSettings
from evoring.peer.quorum.folder_versions import FolderVersions
from evoring.peer.saved.manifest import Losses, Session, Stamp, VersionVector
from evoring.peer.saved.residence import Residence
from evoring.proving.faults import FullDisk
from evoring.proving.sim.disk import Medium
from evoring.results.fork.results import OldResults
from tests.peer.watched import calm, events, watch

PEERS = 4


def play(steps):
    """Takes one every 15 s. Each gets the machines, and gives images of their disks by name. So does this."""
    images, left = {}, list(steps)

    def look(stage, machines):
        if left:
            images.update(left.pop(0)(machines) or {})

    scenario = calm(PEERS, IslandSettings(count=1, population=5), duration_s=15 * len(steps) + 1)
    run = watch(scenario, look, every_s=15, must_pass=False)
    assert not left
    return images, run


def awaited(images, folder):
    """By a fork that has read that folder of peer 0, and those of the others."""

    def read(id, image):
        with closing(Medium(image).connection) as connection:
            old = OldResults(connection, Fork("old", PEERS, 5), id)
        own = ((id, old.versions[id]),)
        return FolderVersions(own, tuple((owner, old.versions[owner]) for owner in old.copies), own)

    folders = {0: images[folder]} | {id: images[id] for id in range(1, PEERS)}
    return list(functools.reduce(FolderVersions.merge, map(read, folders, folders.values())).awaited)


def restart(machines, medium=None):
    machines[0].take_down("kill")
    left, machines[0].medium = machines[0].medium.image(), medium or machines[0].medium
    machines[0].launch([machines[1].address], "empty" if medium else "intact")
    return left


def stop(machines):
    for machine in machines:
        machine.take_down("kill")
    return {machine.id: machine.medium.image() for machine in machines}


@pytest.mark.parametrize("is_copied", [False, True])
def test_the_live_folder_is_owed_though_the_abandoned_one_was_started_last(is_copied):
    first = []

    def move(machines):
        first.append(machines[0].medium.image())
        restart(machines, Medium(first[0], mark="copy") if is_copied else Medium())

    def boot_alone(machines):
        images = stop(machines)
        restart(machines, Medium(first[0]))
        return images

    images, run = play([move, boot_alone, lambda machines: {"abandoned": stop(machines)[0]}])
    assert len({each.pid for each in events(run, "restart", 0)}) >= 3
    assert (awaited(images, "abandoned"), awaited(images, 0)) == ([0], [])


def test_no_other_folder_is_owed_of_a_peer_that_restarted_on_a_full_disk():
    def fill(machines):
        machines[0].health.faults.append(FullDisk(victims=(0,)))

    images, run = play([fill, lambda machines: {"before": restart(machines)}, stop])
    assert events(run, "restart", 0)[1].fields["outcome"] == "recovered"
    assert awaited(images, 0) == awaited(images, "before") == []


def test_a_folder_that_its_id_has_returned_to_is_the_live_one():
    first = []

    def move(machines):
        first.append(restart(machines, Medium()))

    images, _ = play([move, lambda machines: {"second": restart(machines, Medium(first[0]))}, stop])
    assert (awaited(images, "second"), awaited(images, 0)) == ([0], [])


def stamp(**fields):
    return Stamp(VersionVector(Session(1, 1, 1, 1)), 0.0, (), **fields)


def test_a_move_is_later_than_the_last_though_the_clock_is_behind():
    residence = Residence(began=10)
    residence.note_merged(stamp(moved_in=50))
    assert residence.since > 50


def test_an_upgrade_is_no_move_but_a_loss_before_it_may_have_been():
    residence, old = Residence(began=90), stamp(losses=Losses(recovered=1, last=20))
    residence.note_own_disk([old])
    residence.note_merged(old)
    assert residence.since == old.last_move == 20
