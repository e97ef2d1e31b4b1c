# `status --watch` never ends after `run` finishes

**Found by** a model that tested the clients.

**How it showed** `run` stopped its peers between two looks of the watch, which then printed "No answer, trying again" for ever (3 of 3 runs).

**Cause** Only a live peer's answer could end the watch. After such an answer it also connected once more, when the peers might be gone.

**Fix** When nobody answers and no peer of the folder runs, the watch reads the latest config from the disks. A live finish is reported from the connection that saw it.

**Test** `test_a_watch_ends_though_the_peers_exit_between_two_looks` in `tests/ring/test_endings.py`.

**Cost** The last line then says only that the run has finished. A watch with `--at`, on a machine without the ring's folder, cannot tell peers that have exited from peers that are down, and goes on trying.
