"""Ctrl-C or SIGTERM may reach a peer at any moment of its start."""

import os
import signal
import subprocess

import pytest

from evoring.launch.process import PeerCommand, spawn
from tests.ring.harness import PATIENCE_S, evoring, write_search


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_a_peer_that_is_interrupted_before_its_imports_exits_as_having_nothing_to_save(tmp_path, number):
    evoring("init", write_search(tmp_path), "--out", run_file := tmp_path / "run.toml", "--peers", 1)
    (tmp_path / "sitecustomize.py").write_text(f"import os\nos.kill(os.getpid(), {number:d})\n")
    command = PeerCommand(run_file, 0, tmp_path / "peer", "127.0.0.1:0", "127.0.0.1:0")
    usual = signal.signal(signal.SIGINT, signal.default_int_handler)  # a job in the background ignores it
    with spawn(command, log := tmp_path / "log", os.environ | {"PYTHONPATH": str(tmp_path)}) as peer:
        signal.signal(signal.SIGINT, usual)
        try:
            assert peer.wait(PATIENCE_S) == 0, log.read_text()
        finally:
            peer.kill()


def test_so_does_a_peer_without_a_launcher_that_gets_sigterm_during_its_imports(tmp_path):
    evoring("init", write_search(tmp_path), "--out", run_file := tmp_path / "run.toml", "--peers", 1)
    (hook := tmp_path / "hook").mkdir()
    (hook / "sitecustomize.py").write_text(
        "import os, sys\n"
        "sys.addaudithook(lambda event, args: event == 'import' and args[0] == 'msgspec' and os.kill(os.getpid(), 15))"
    )
    command = PeerCommand(run_file, 0, tmp_path / "peer", "127.0.0.1:0", "127.0.0.1:0")
    subprocess.run(command.argv(), env=os.environ | {"PYTHONPATH": str(hook)}, timeout=PATIENCE_S, check=True)


@pytest.mark.parametrize("moment", ["event == 'socket.bind'", "event == 'import' and args[0] == 'uvloop'"])
def test_a_signal_counts_even_if_it_comes_where_python_drops_exceptions(tmp_path, moment):
    evoring("init", write_search(tmp_path), "--out", run_file := tmp_path / "run.toml", "--peers", 1)
    (hook := tmp_path / "hook").mkdir()
    (hook / "sitecustomize.py").write_text(
        "import signal, sys\n"
        "class Finalized:\n    def __del__(self): signal.raise_signal(15)\n"
        "held = [Finalized()] if 'peer' in sys.orig_argv else []\n"
        f"sys.addaudithook(lambda event, args: {moment} and held.clear())"
    )
    command = PeerCommand(run_file, 0, tmp_path / "peer", "127.0.0.1:0", "127.0.0.1:0")
    subprocess.run(command.argv(), env=os.environ | {"PYTHONPATH": str(hook)}, timeout=PATIENCE_S, check=True)
