"""A finish on a few disks may be out of date: the other machines may have continued the run."""

import json
import shutil
import signal
import subprocess

from evoring.client import Client
from tests.ring.fixtures.disks_of_some_machines import finished, one_machine  # noqa: F401
from tests.ring.harness import PATIENCE_S, argv, ask, evoring, write_search


def test_a_finish_on_one_disk_of_three_does_not_end_a_watch_that_never_saw_the_run(one_machine):  # noqa: F811
    done = evoring("status", "--watch", "--json", "--dir", one_machine, code=1)
    assert not done.stdout and "may have continued" in done.stderr and "--at" in done.stderr


def test_a_finish_on_most_disks_does(finished):  # noqa: F811
    assert ask("status", "--watch", "--dir", finished.path) == {"state": "finished"}


def test_one_disk_ends_a_watch_that_saw_the_run_before_that_finish(tmp_path, launch):
    ring = launch("run", write_search(tmp_path), "--peers", 3, dir=tmp_path / "ring")
    ring.await_evaluations(0, 1)
    command = argv("status", "--dir", ring.folder.path, "--watch", "--json")
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as watch:
        try:
            assert json.loads(watch.stdout.readline())["state"] == "running"
            watch.send_signal(signal.SIGSTOP)
            ring.ask(0, Client.stop)
            ring.wait()
            for peer in (1, 2):
                shutil.rmtree(ring.folder.data(peer))
            watch.send_signal(signal.SIGCONT)
            assert watch.wait(PATIENCE_S) == 0
            assert json.loads(watch.stdout.readlines()[-1])["state"] == "finished"
        finally:
            watch.kill()
