"""Problems for the workers of these tests."""

import ctypes
import os
import re
import subprocess
import sys
import time
from pathlib import Path

from evoring import Result

hoard = []


class Scripted:
    """A structure is a line of Python to evaluate."""

    def __init__(self, version_file=None, fragile=False):
        self.fragile = fragile
        if version_file:
            self.identity = {"version": Path(version_file).read_text()}

    def random(self, rng):
        return {"b": 1.0, "a": rng.random()}

    def breed(self, parents, rng):
        if self.fragile:
            os.abort()
        parents[0].structure["n"] += 1
        return {"n": parents[0].structure["n"], "weights": [len(parent.weights) for parent in parents]}

    def evaluate(self, structure, parents):
        return eval(structure, globals(), {"parents": parents})


def after(seconds, fitness=1):
    time.sleep(seconds)
    return Result(fitness)


def gate(path):
    """Says that it has begun, and ends when the test lets it."""
    Path(path + ".begun").touch()
    while not os.path.exists(path):
        time.sleep(0.005)
    return Result(0)


def spin_with_child(path):
    child = subprocess.Popen(["sleep", "600"])
    Path(path + ".draft").write_text(f"{os.getpid()} {child.pid}")
    os.rename(path + ".draft", path)
    ctypes.PyDLL(None).pause()  # holds the GIL
    re.match("(a+)+$", "a" * 99 + "b")


def fork_and_exit():
    if (child := os.fork()) == 0:
        sys.exit(0)
    os.waitpid(child, 0)
    return Result(5)


def crash_leaving_a_fork():
    if os.fork() == 0:
        time.sleep(600)
    os._exit(7)


class Count:
    identity = {"version": "1"}  # noqa: RUF012

    def __init__(self, cost_s=0.02, log=None):
        self.cost_s, self.log = cost_s, log

    def random(self, rng):
        return rng.random()

    def breed(self, parents, rng):
        return parents[0].structure + rng.random()

    def evaluate(self, structure, parents):
        time.sleep(self.cost_s)
        if self.log:
            with open(self.log, "a") as log:
                print(os.environ["EVORING_PEER"], os.environ["EVORING_PEER_PID"], os.getpid(), structure, file=log)
        return Result(structure, os.urandom(2000))


class Broken:
    def __init__(self):
        raise ValueError("no such channel:\n  Pitch")
