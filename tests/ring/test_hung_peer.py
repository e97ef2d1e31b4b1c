import os
import signal

from evoring.client import Client
from tests.ring.harness import evoring, until, write_search
from tests.ring.test_changes import ANYWHERE


def test_launch_names_a_hung_peer(tmp_path, launch):
    evoring("init", write_search(tmp_path), "--out", tmp_path / "run.toml")
    launcher = launch("launch", tmp_path / "run.toml", *ANYWHERE, dir=tmp_path / "ring")
    until(lambda: "m0" in launcher.pids() and launcher.ask("m0", Client.this_peer), "an answer")
    os.kill(pid := launcher.pids()["m0"], signal.SIGSTOP)
    try:
        until(lambda: f"kill -9 {pid}" in " ".join(launcher.output.split()), "the launcher to name it")
    finally:
        os.kill(pid, signal.SIGCONT)
