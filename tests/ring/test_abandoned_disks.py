"""A folder that its id has moved away from does not pass for that member's disk."""

import shutil

from evoring.model.files import load_run
from evoring.results.seal.folders import Folders
from tests.disks import from_disks
from tests.ring.harness import write_search


def members_read(run, folders):
    with Folders(run, folders) as source:
        return source.seal.read, len(source.seal.members)


def test_an_export_says_that_it_lacks_the_folder_which_the_id_moved_to(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 3)
    ring.start()
    ring.await_evaluations(0, 5)
    ring.kill(0)
    shutil.move(ring.data(0), abandoned := tmp_path / "abandoned")
    ring.boot(0)
    ring.await_voting(0)
    ring.await_evaluations(0, 5)
    ring.processes[0].terminate()  # which saves its islands on the others
    assert ring.processes[0].wait(60) == 0
    ring.kill(1, 2)

    run, others = load_run(ring.run_file), [ring.data(1), ring.data(2)]
    notes = from_disks(run, [abandoned, *others], 1).notes
    assert "the disks of 2 of 3 peers" in notes[0] and notes[1].startswith(f"{abandoned} does not count")
    assert members_read(run, [ring.data(0), *others]) == members_read(run, [abandoned, ring.data(0), *others]) == (3, 3)
