"""systemd deletes a user's files in /dev/shm at their logout, while their search goes on."""

import subprocess
import sys

SEARCH = """
import os, shutil, signal, time, evoring
from pathlib import Path
from evoring.launch.folder import RingFolder
from evoring.optimize import api

class Interrupted(api.Running):
    def __init__(self, task, *rest):
        super().__init__(task, *rest)
        if os.fork() == 0:
            while not os.path.exists("ring/started.json"):
                time.sleep(0.01)
            time.sleep(0.5)
            shutil.rmtree(task.scratch)
            os.kill(RingFolder(Path("ring")).whereabouts(0).pid, signal.SIGKILL)
            os.write(1, b"killed ")
            os._exit(0)

def loss(x):
    time.sleep(0.1)
    return x * x

api.Running = Interrupted
signal.signal(signal.SIGALRM, signal.default_int_handler)
signal.alarm(60)
result = evoring.minimize(loss, evoring.Float(-5, 5), evaluations=40, workers=1, seed=1, dir="ring")
print(result.evaluations >= 40, result.failures)
"""


def test_a_peer_is_started_again_after_the_scratch_folder_has_gone(tmp_path):
    (tmp_path / "search.py").write_text(SEARCH)
    done = subprocess.run([sys.executable, "search.py"], cwd=tmp_path, capture_output=True, text=True)
    assert done.stdout == "killed True 0\n", done.stderr
    assert "FileNotFoundError" not in done.stderr
