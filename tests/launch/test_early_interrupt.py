"""Ctrl-C may reach a peer at any moment of its start."""

import os
import signal

from evoring.launch.process import PeerCommand, spawn
from tests.ring.harness import PATIENCE_S, evoring, write_search


def test_a_peer_that_is_interrupted_before_its_imports_exits_as_having_nothing_to_save(tmp_path):
    evoring("init", write_search(tmp_path), "--out", run_file := tmp_path / "run.toml", "--peers", 1)
    (tmp_path / "sitecustomize.py").write_text(f"import os\nos.kill(os.getpid(), {signal.SIGINT:d})\n")
    command = PeerCommand(run_file, 0, tmp_path / "peer", "127.0.0.1:0", "127.0.0.1:0")
    usual = signal.signal(signal.SIGINT, signal.default_int_handler)  # a job in the background ignores it
    with spawn(command, log := tmp_path / "log", os.environ | {"PYTHONPATH": str(tmp_path)}) as peer:
        signal.signal(signal.SIGINT, usual)
        try:
            assert peer.wait(PATIENCE_S) == 0, log.read_text()
        finally:
            peer.kill()
