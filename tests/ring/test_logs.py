"""`evoring logs`, and what a failed evaluation has printed."""

import json
import os
import signal
import subprocess

from evoring.model.candidate import structure_id
from tests.ring.harness import argv, ask, evoring, refusal, until, write_search

PROBLEM = """\
import os, subprocess, time
from evoring import Result

class Hill:
    def random(self, rng):
        return {"x": rng.randrange(100, 10**9) * 7 + rng.choice([0, 2, *[3] * 20])}

    def breed(self, parents, rng):
        return self.random(rng)

    def evaluate(self, structure, parents):
        time.sleep(0.02)
        print("x is", x := structure["x"], end="\\x1b[2J\\n" if x == 1 else "\\n")
        if x % 7 == 0:
            subprocess.run("echo solver diverged >&2; exit 3", shell=True, check=True, capture_output=x % 2)
        if x % 7 == 2:
            print("about to crash", end="")
            os.abort()
        return Result(x)
"""


def rows(*arguments):
    return [json.loads(line) for line in evoring("logs", *arguments, "--json").stdout.splitlines()]


def test_logs_show_each_peers_and_evaluations_output_through_a_kill_and_after_the_end(tmp_path, launch, held):
    search, ring = write_search(project := tmp_path / "project"), tmp_path / "ring"
    (project / "hill.py").write_text(PROBLEM)
    (launcher := launch("run", search, "--peers", 2, dir=ring)).await_evaluations(1, 20)
    launcher.await_evaluations(0, 20)
    printed = [each for each in rows("--dir", ring, "--lines", 10_000) if each["text"].startswith("x is")]
    assert {each["peer"] for each in printed} == {0, 1}
    assert all(each["id"] == structure_id({"x": int(each["text"][5:])}).hex() for each in printed)
    assert {each["peer"] for each in rows("--dir", ring, "--peer", 1)} == {1}
    assert "no peer 5" in refusal("logs", "--dir", ring, "--peer", 5)

    with (tmp_path / "followed").open("wb") as out:
        following = subprocess.Popen(argv("logs", "--dir", ring, "--follow", "--lines", 1), stdout=out, stderr=out)
    held.callback(following.wait)
    held.callback(following.kill)
    until((tmp_path / "followed").read_text, "the first lines")
    for pid in launcher.pids().values():  # the launcher starts them again at once
        os.kill(pid, signal.SIGKILL)
    until(lambda: (tmp_path / "followed").read_text().count("Listening for peers") >= 2, "the restarts")
    id = ask("submit", "--dir", ring, '{"x": 1}', "--wait", 60)["id"]
    shown = evoring("logs", "--dir", ring, "--id", id[:12]).stdout
    assert f"{id}: x is 1\\x1b[2J" in shown and all(id in line for line in shown.splitlines())

    def causes():
        return {each["error"][:9]: each for each in ask("failures", "--dir", ring, "--wait", 30)["causes"]}

    until(lambda: len(causes()) == 2, "both kinds of failure")
    program, crash = (found := causes())["CalledPro"], found["the evalu"]
    assert "> solver diverged" in program["traceback"] and f"> x is {program['structure']['x']}" in program["traceback"]
    assert f"Its last output:\n> x is {crash['structure']['x']}\n> about to crash\n" in crash["traceback"]

    launcher.kill()
    launcher.kill_peers()
    assert {*shown.splitlines()} <= {*evoring("logs", "--dir", ring, "--id", id).stdout.splitlines()}
