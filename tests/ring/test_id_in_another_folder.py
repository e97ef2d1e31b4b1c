"""A wiped folder gets its id back, unless a process in another folder of the machine runs with it."""

import shutil
from dataclasses import replace

from tests.ring.harness import events, until, write_search


def test_a_folder_whose_id_runs_beside_it_joins_as_a_new_peer_and_keeps_that_id(tmp_path, new_ring):
    ring = new_ring(write_search(tmp_path), 3)
    ring.start()

    def launch(name, folder, id=None):
        """The process, and the id with which it has begun to search."""
        log = tmp_path / f"{name}.jsonl"
        own = {"listen": ring.free_address(), "http": ring.free_address(), "options": ("--events", str(log))}
        command = replace(ring.command(0), id=id, data=tmp_path / folder, **own)
        process = ring.spawn(command, name)
        until(lambda: process.poll() is not None or events(log, "restart"), f"{name} to start")
        assert process.poll() is None
        return process, events(log, "boot")[-1]["peer"]

    def wipe(process, folder):
        process.terminate()
        process.wait(60)
        shutil.rmtree(tmp_path / folder)

    first, id = launch("first", "a")
    wipe(first, "a")
    moved, _ = launch("moved", "b", id)
    second, new_id = launch("second", "a")
    assert (id, new_id, moved.poll()) == (3, 4, None)
    wipe(second, "a")
    wipe(moved, "b")
    assert launch("third", "a")[1] == new_id
