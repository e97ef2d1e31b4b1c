"""A fork waits for another folder of an old peer if its id has moved there, and only then."""

from contextlib import closing
from types import SimpleNamespace

import pytest

from evoring.migrate import imports as migration
from evoring.migrate.step import Source
from evoring.model.search import Fork, IslandSettings, Run
from evoring.peer import inventory
from evoring.peer.consensus.owed import Imports
from evoring.peer.membership import peerset
from evoring.peer.storage import meta
from evoring.proving.faults import FullDisk
from evoring.proving.sim.disk import Medium
from evoring.results.seal.merge import Merge
from tests.peer.fixtures.imports import part_of
from tests.peer.watched import calm, events, watch

PEERS = 4
OLD = Fork("old", PEERS, 5)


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

    stage, imports = SimpleNamespace(run=Run(run_id="new", api_token="t", fork=OLD)), Imports()
    for id, image in 2 * [(0, images[folder]), *((id, images[id]) for id in range(1, PEERS))]:
        with part_of(stage, id, image) as part:  # an importer looks again at a folder that is still owed
            read = Imports(read=peerset.pack(peerset.of([id])), folders=part.folders(imports))
            imports = imports.merge(part.facts()).merge(read)
    return list(imports.owed(OLD))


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


def test_the_live_folder_is_owed_though_a_copy_of_the_abandoned_one_was_started_last():
    first = []

    def move(machines):
        first.append(restart(machines, Medium()))

    def boot_alone(machines):
        images = stop(machines)
        restart(machines, Medium(first[0], mark="copy"))
        return images

    images, _ = play([move, boot_alone, lambda machines: {"abandoned": stop(machines)[0]}])
    assert (awaited(images, "abandoned"), awaited(images, 0)) == ([0], [])


def test_a_backup_that_ran_alone_for_longer_does_not_hide_the_copies_of_later_islands():
    def boot_alone(machines):
        images = stop(machines)
        restart(machines, Medium(early[0], mark="copy"))
        return images

    def members(*disks):
        merge = Merge(Run(run_id="old", api_token="t", peers=PEERS))
        for name, id in disks:
            with closing(Medium(images[name]).connection) as connection:
                merge.add(str(name), inventory.take(connection, id))
        return {ref for each in merge.seal().islands if each.owner == 0 for island in each.members for ref in island}

    early = []
    steps = [lambda machines: early.append(machines[0].medium.image()), boot_alone, lambda machines: None]
    images, _ = play([*steps, lambda machines: {"backup": stop(machines)[0]}])
    alone, copied = members(("backup", 0)), members((1, 1))
    assert alone - copied and copied - alone and members(("backup", 0), (1, 1)) == alone | copied


def test_no_other_folder_is_owed_of_a_peer_of_format_2_that_restarted_on_a_full_disk(tmp_path):
    def fill(machines):
        machines[0].health.faults.append(FullDisk(victims=(0,)))

    def through_format_2(image):
        with closing((medium := Medium(image)).connection) as connection:
            for key, head in meta.items(connection, "head/", list).items():
                meta.put(connection, key, [head[0][:5], *head[1:]])
            migration.name_folders(connection, Source(tmp_path))
            connection.commit()
            return medium.image()

    images, _ = play([fill, lambda machines: {"before": restart(machines)}, stop])
    assert awaited({name: through_format_2(image) for name, image in images.items()}, 0) == []
