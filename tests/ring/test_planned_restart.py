"""What a peer leaves for its successor counts only on the folder as it left it."""

import shutil
from dataclasses import replace

from tests.ring.harness import until, write_search


def test_a_handover_is_taken_on_the_same_folder_but_not_on_one_that_has_changed(tmp_path, new_ring):
    (ring := new_ring(write_search(tmp_path), 3)).start()

    def restart(peer, meanwhile):
        boot, command = ring.clients[peer].this_peer().boot, ring.command(peer)
        ring.processes[peer].terminate()
        assert ring.processes[peer].wait(30) == 0
        meanwhile()
        token = ring.events(peer, "handover")[-1]["token"]
        ring.processes[peer] = ring.spawn(replace(command, options=(*command.options, "--handover", token)), "next")
        ring.await_voting(peer)
        return until(ring.clients[peer].this_peer, "an answer").boot - boot

    def put_a_copy_back():
        shutil.copytree(ring.data(0).rename(tmp_path / "moved"), ring.data(0))

    assert restart(0, lambda: None) == 1
    assert restart(0, put_a_copy_back) > 1
