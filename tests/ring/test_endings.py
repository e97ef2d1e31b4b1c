"""Whoever misses the finish still ends with the run."""

import json
import signal
import subprocess

from evoring.client import Client
from tests.ring.harness import PATIENCE_S, argv, evoring, until, write_search

ANYWHERE = ("--host", "127.0.0.1", "--port", 0, "--http-port", 0, "--evaluators", 1)


def test_tasks_that_start_after_the_others_have_exited_exit_too(tmp_path, launch):
    run_file, ring = tmp_path / "run.toml", tmp_path / "ring"
    evoring("init", write_search(tmp_path), "--out", run_file)

    def task(number):
        return launch("launch", run_file, *ANYWHERE, "--machine", number, "--exit-when-finished", dir=ring)

    tasks = [task(number) for number in range(3)]
    evoring("start", "--dir", ring, "--min-peers", 3, "--wait", 60)
    until(lambda: all(tasks[0].ask(f"m{number}", Client.this_peer).voting for number in range(3)), "the votes")
    absent = tasks[2].ask("m2", Client.this_peer).id
    tasks[2].process.terminate()
    tasks[2].wait()
    until(lambda: absent in tasks[0].ask("m0", Client.status).down, "its absence")
    evoring("retire", "--dir", ring, absent, "--wait", 60)
    evoring("stop", "--dir", ring, "--wait", 60)
    for each in tasks[:2]:
        each.wait()
    for each in [task(2), task(3)]:  # one that knows only a running ring, and one that knows none
        assert "The run has finished" in each.wait()


def test_a_watch_ends_though_the_peers_exit_between_two_looks(tmp_path, launch):
    ring = launch("run", write_search(tmp_path), "--peers", 1, dir=tmp_path / "ring")
    ring.await_evaluations(0, 1)
    command = argv("status", "--dir", ring.folder.path, "--watch", "--json")
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as watch:
        try:
            assert json.loads(watch.stdout.readline())["state"] == "running"
            watch.send_signal(signal.SIGSTOP)
            ring.ask(0, Client.stop)
            ring.wait()
            watch.send_signal(signal.SIGCONT)
            assert watch.wait(PATIENCE_S) == 0
            assert json.loads(watch.stdout.readlines()[-1])["state"] == "finished"
        finally:
            watch.kill()
