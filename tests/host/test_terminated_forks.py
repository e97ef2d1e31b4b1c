"""A fork that an evaluation terminates at once ends, as a process pool expects."""

import signal
import subprocess
import sys

SCRIPT = """
import os, signal
from evoring.evaluate.workers import worker_main

os.register_at_fork(after_in_child=lambda: os.kill(os.getpid(), signal.SIGTERM))  # it runs before the worker's
worker_main._leave_signals_to_the_peer()
if os.fork() == 0:
    os._exit(0)
print(os.waitstatus_to_exitcode(os.wait()[1]), len(signal.pthread_sigmask(signal.SIG_BLOCK, [])))
"""


def test_a_signal_in_the_first_moment_of_a_fork_is_not_lost():
    assert subprocess.check_output([sys.executable, "-c", SCRIPT], text=True).split() == [f"{-signal.SIGTERM}", "0"]
