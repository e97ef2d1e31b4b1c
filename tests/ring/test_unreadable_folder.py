"""A peer without a launcher has nobody to start it again."""

import subprocess

from tests.host.fixtures.checkpoint_folders import ordinary  # noqa: F401
from tests.ring.harness import until, write_search


def test_it_waits_for_a_folder_that_it_cannot_read(tmp_path, new_ring, ordinary):  # noqa: F811
    ring = new_ring(write_search(tmp_path / "project"), 1)
    ring.start()
    ring.kill(0)
    ring.data(0).chmod(0)
    with subprocess.Popen([*ordinary, *ring.command(0).argv()], stderr=subprocess.PIPE, text=True) as peer:
        try:
            assert "Permission denied" in peer.stderr.readline()
            ring.data(0).chmod(0o700)
            until(lambda: peer.poll() is not None or ring.evaluations(0), "the peer to resume")
            assert peer.poll() is None
        finally:
            peer.kill()
